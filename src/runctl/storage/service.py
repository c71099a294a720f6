"""Answers appends, fences and reads. Every answer comes from the index, which holds only what is synced."""

import asyncio
from collections.abc import Awaitable, Iterable

from runctl.model.identifiers import Epoch, Incarnation
from runctl.model.ticks import MIN_TICK
from runctl.model.timing import STALL_TOLERANCE_S
from runctl.node.pacing import FailoverPacer
from runctl.protocol.storage import (
    Append,
    AppendReply,
    AppendResult,
    Fence,
    FenceEntry,
    FenceReply,
    FenceResult,
    GetInventory,
    GetSyncProgress,
    Inventory,
    Presence,
    ReadSegment,
    SegmentData,
    SyncProgress,
    Trim,
    WriterStatus,
)
from runctl.storage.admission import Batch, verify_chunks
from runctl.storage.compaction import GapCompactor
from runctl.storage.disk import Disk, DiskFailedError, NoSpaceError
from runctl.storage.group_commit import GroupCommitter
from runctl.storage.log_files import LogFiles
from runctl.storage.log_format import TrimRecord
from runctl.storage.reader import MAX_READ_BYTES, read_chunks
from runctl.storage.space import SpaceAccount
from runctl.transport.errors import RefusedError


class StorageService:
    """Await `load_log`, then run `committer.run` in a task."""

    def __init__(self, disk: Disk, space: SpaceAccount, boot_id: Incarnation) -> None:
        self.boot_id = boot_id
        self.log = LogFiles(disk, space)
        self.committer = GroupCommitter(self.log)
        self._compactor = GapCompactor(self.log, self.committer)
        self.pacer = FailoverPacer()
        self.stale_write_count = 0
        self.appended_bytes = 0
        self._writers: dict[Incarnation, WriterStatus] = {}
        # When the latest append of each writer with unanswered appends arrived.
        self._arrival_times: dict[Incarnation, float] = {}
        self._loop = asyncio.get_running_loop()
        # A slow disk syncs appends long after their writer has died, so one that is silent this long is not reported.
        self.writer_timeout_s = STALL_TOLERANCE_S

    async def load_log(self) -> None:
        try:
            await self.log.load_files()
        except (OSError, DiskFailedError) as error:
            self.committer.mark_disk_failed(error)

    def append_entries(self, request: Append) -> Awaitable[AppendReply]:
        # Verifying on arrival overlaps with the commit in progress.
        refusals = [verify_chunks(entry.chunks) for entry in request.entries]
        sizes = [sum([len(chunk.data.view) for chunk in entry.chunks]) for entry in request.entries]
        if any(entry.chunks and entry.segment_id not in self.log.index.segments for entry in request.entries):
            self.pacer.record_failover()
            self.committer.expedite_commit()
        arrival_time = self._loop.time()
        if request.writer:
            self._arrival_times[request.writer.incarnation] = arrival_time

        def admit_entries(batch: Batch) -> AppendReply:
            pairs = zip(request.entries, refusals, strict=True)
            return AppendReply([refusal or batch.admit_append(entry, self.boot_id) for entry, refusal in pairs])

        def count_results(future: asyncio.Future[AppendReply]) -> None:
            if future.cancelled():
                return
            results = future.result().results
            synced_sizes = [size for size, result in zip(sizes, results, strict=True) if result is AppendResult.SYNCED]
            self.stale_write_count += results.count(AppendResult.STALE_EPOCH)
            self.appended_bytes += sum(synced_sizes)
            if request.writer:
                self._record_writer(request.writer, arrival_time, is_synced=len(synced_sizes) == len(results))

        future = self.committer.submit_write(admit_entries, sum(sizes))
        future.add_done_callback(count_results)
        return future

    def _record_writer(self, writer: WriterStatus, arrival_time: float, is_synced: bool) -> None:
        latest_time = self._arrival_times.pop(writer.incarnation, arrival_time)
        if latest_time > arrival_time:
            self._arrival_times[writer.incarnation] = latest_time
        if is_synced and self._loop.time() - latest_time < self.writer_timeout_s:
            self._writers[writer.incarnation] = writer

    def collect_writers(self) -> tuple[WriterStatus, ...]:
        """Return the writers whose appends were all synced since the previous call."""
        writers, self._writers = self._writers, {}
        return tuple(writers.values())

    def fence_segments(self, request: Fence) -> Awaitable[FenceReply]:
        self.pacer.record_failover()
        admitted = asyncio.Event()

        def admit_fences(batch: Batch) -> AppendResult:
            admitted.set()
            return batch.admit_fences(request.entries)

        synced = self.committer.submit_write(admit_fences, is_metadata=True, is_fence=True)
        return self._build_fence_reply(request, admitted, synced)

    async def _build_fence_reply(
        self, request: Fence, admitted: asyncio.Event, synced: Awaitable[AppendResult]
    ) -> FenceReply:
        max_bytes = MAX_READ_BYTES // max(1, len(request.entries))
        # The commit in progress can extend the tails, so they are read during the fence's own sync.
        await admitted.wait()
        early_results = await asyncio.gather(*(self._build_fence_result(entry, max_bytes) for entry in request.entries))
        outcome = await synced
        if outcome is not AppendResult.SYNCED:
            raise RefusedError(f"the fence could not be synced: {outcome}", outcome)
        pairs = zip(request.entries, early_results, strict=True)
        results = await asyncio.gather(*(self._build_fence_result(entry, max_bytes, early) for entry, early in pairs))
        # Each tail may exceed its share by one chunk, and the reply must fit in a frame.
        tail_bytes = 0
        for result in results:
            tail_bytes += sum(len(chunk.data) for chunk in result.tail)
            if tail_bytes > 2 * MAX_READ_BYTES:
                result.tail = []
        return FenceReply(self.boot_id, results)

    async def _build_fence_result(
        self, entry: FenceEntry, max_bytes: int, early: FenceResult | None = None
    ) -> FenceResult:
        index, segment_id = self.log.index, entry.segment_id
        epoch = index.epochs.get(segment_id.slot, Epoch(0))
        segment = index.segments.get(segment_id)
        trimmed_tick = index.get_trimmed_tick(segment_id)
        if segment is None or segment.end_tick < trimmed_tick:
            return FenceResult(epoch=epoch, end_tick=trimmed_tick, replicated_tick=trimmed_tick)
        result = FenceResult(
            epoch=epoch,
            end_tick=segment.end_tick,
            replicated_tick=segment.replicated_tick,
            gaps=index.list_gaps(segment_id),
        )
        tail = ReadSegment(segment_id, max(segment.start_tick, segment.replicated_tick), segment.end_tick, max_bytes)
        if early and (early.replicated_tick, early.end_tick) == (result.replicated_tick, result.end_tick):
            result.tail = early.tail
        else:
            result.tail = await read_chunks(self.log, tail, bypass_cache=True)
        return result

    def get_sync_progress(self, request: GetSyncProgress) -> SyncProgress:
        segments = map(self.log.index.segments.get, request.segment_ids)
        ticks = [segment.replicated_tick if segment else MIN_TICK for segment in segments]
        return SyncProgress(self.boot_id, self.committer.get_peak_latency(), ticks)

    async def read_segment(self, request: ReadSegment) -> SegmentData:
        if chunks := await read_chunks(self.log, request):
            return SegmentData(Presence.PRESENT, chunks)
        # After a failed sync, the disk may hold a commit that the index lacks.
        is_absent = self.log.index.is_absent(request.segment_id, request.start_tick)
        return SegmentData(Presence.ABSENT if is_absent and not self.committer.is_disk_failed else Presence.UNKNOWN)

    async def get_inventory(self, request: GetInventory) -> Inventory:
        index = self.log.index
        segments = []
        for segment_id in list(index.segments) if request.segment_ids is None else request.segment_ids:
            if segment_id in index.segments:
                segments.append(index.describe_segment(segment_id))
            await asyncio.sleep(0)
        epochs = dict(index.epochs)
        for segment_id in index.segments:
            epochs[segment_id.slot] = max(segment_id.epoch, epochs.get(segment_id.slot, segment_id.epoch))
        trims = [Trim(slot, stream, tick) for (slot, stream), tick in index.trims.items()]
        return Inventory(self.boot_id, epochs, segments, trims)

    def apply_trims(self, trims: Iterable[Trim]) -> None:
        """Trims are durable in etcd, so the node stores them only in the checkpoint that precedes a deletion."""
        for trim in trims:
            self.log.index.apply_record(TrimRecord(trim.slot, trim.stream, trim.tick))
        self.log.index.drop_trimmed()

    async def maintain_files(self) -> None:
        """Free trimmed files, measure the free space and index the closed files. Calls must not overlap."""
        if self.committer.is_disk_failed:
            return
        try:
            await self._delete_unused_files()
            if self._compactor.is_due():
                await self._compactor.compact_files()
                await self._delete_unused_files()
                self._compactor.record_compacted_size()
            await self.log.sample_space()
            await self.log.replenish_reserve()
            await self.log.write_index_files()
        except NoSpaceError:
            # A copy-on-write file system can refuse even a deletion. The next call tries again.
            return
        except (OSError, DiskFailedError) as error:
            self.committer.mark_disk_failed(error)

    async def _delete_unused_files(self) -> None:
        self.log.close_trimmed_file()
        files = self.log.list_unused_files()
        if any(file.log_size for file in files):
            outcome = await self.committer.submit_write(Batch.admit_checkpoint, is_metadata=True)
            files = [file for file in files if outcome is AppendResult.SYNCED or not file.log_size]
        for file in files:
            await self.log.delete_log_file(file.file_number)
