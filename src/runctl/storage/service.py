"""Answers appends, fences and reads. Every answer comes from the index, which holds only what is synced."""

import asyncio
import logging
from collections.abc import Awaitable, Iterable
from functools import partial
from operator import attrgetter

from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.identifiers import Epoch, Incarnation, SlotId
from runctl.model.ticks import MIN_TICK, Tick
from runctl.model.timing import JITTER_S
from runctl.node.signals import map_future
from runctl.protocol.clock import ClusterTime
from runctl.protocol.storage import (
    Append,
    AppendEntry,
    AppendReply,
    AppendResult,
    ClaimAnswer,
    ClaimEpochs,
    ClaimReply,
    Fence,
    FenceReply,
    GetInventory,
    Inventory,
    LogData,
    LogInventory,
    Priority,
    ReadLog,
    Trim,
)
from runctl.protocol.windows import CheckEpochs, EpochStatus
from runctl.storage.batch import CommitBatch, are_chunks_valid, count_payload_bytes
from runctl.storage.disk import Disk, DiskFailedError, NoSpaceError
from runctl.storage.fences import FenceTable
from runctl.storage.group_commit import LAST_RANK, MAX_DEFERRED_BYTES, GroupCommitter, Rank
from runctl.storage.log_files import LogFiles
from runctl.storage.reader import read_chunks
from runctl.storage.records import TrimRecord
from runctl.storage.space import SpaceAccount
from runctl.storage.version_1 import DumpStreams
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

_get_start_tick, _get_priority = attrgetter("start_tick"), attrgetter("priority")


def _measure_write(entries: list[AppendEntry], is_urgent: bool) -> tuple[int, Rank]:
    """Return the payload size and the rank of the write of `entries`."""
    chunks = [chunk for entry in entries for chunk in entry.chunks]
    payload_bytes = count_payload_bytes(chunks)
    rank = Rank(not is_urgent, min(map(_get_start_tick, chunks))) if chunks else LAST_RANK
    # A run's ticks are seconds later than a look-back's. They would wait that long, and their writer would treat
    # its slots as stalled and this node as slow. Small appends cost the dump almost nothing.
    if payload_bytes < MAX_DEFERRED_BYTES and max(map(_get_priority, entries)) is Priority.RUN:
        rank = min(rank, Rank(True, MIN_TICK))
    return payload_bytes, rank


class StorageService:
    """Await `load_log`, then run `committer.run` in a task."""

    def __init__(self, disk: Disk, space: SpaceAccount, boot_id: Incarnation, dump_streams: DumpStreams) -> None:
        self.boot_id = boot_id
        self.log = LogFiles(disk, space, dump_streams)
        self.committer = GroupCommitter(self.log)
        self.stale_write_count = 0
        self.fences = FenceTable(boot_id)
        # The highest epochs that requests have named since the start. `maintain_files` makes them durable.
        self._seen_epochs: dict[SlotId, Epoch] = {}
        # The epoch of each slot's latest append.
        self._appending_epochs: dict[SlotId, Epoch] = {}

    async def load_log(self) -> None:
        try:
            await self.log.load_files()
        except (OSError, DiskFailedError) as error:
            self.committer.mark_disk_failed(error)
        for log_id, tick in self.log.index.trims.items():
            self.fences.raise_fence_tick(log_id, tick)

    def append_entries(self, request: Append) -> Awaitable[AppendReply]:
        """The entries are checked against the fences and queued in one step, before this returns (F2)."""
        entries = request.entries
        refusals = [self._check_entry(entry) for entry in entries]
        admitted = [entry for entry, refusal in zip(entries, refusals, strict=True) if not refusal]

        def add_entries(batch: CommitBatch) -> list[AppendResult]:
            return [
                batch.add_chunks((entry.slot, entry.stream), entry.chunks, entry.epoch, entry.priority)
                for entry in admitted
            ]

        loop, committer = asyncio.get_running_loop(), self.committer
        build_reply = partial(
            self._build_append_reply, entries, refusals, loop.time(), committer.incomplete_flush_count
        )
        if admitted:
            payload_bytes, rank = _measure_write(admitted, request.is_urgent)
            return map_future(committer.submit_write(add_entries, payload_bytes, rank), build_reply)
        reply: asyncio.Future[AppendReply] = loop.create_future()
        reply.set_result(build_reply([]))
        return reply

    def _check_entry(self, entry: AppendEntry) -> AppendResult | None:
        """Return the reason to refuse `entry`, or None."""
        # A writer that takes over brings ticks that are late already.
        if self._appending_epochs.get(entry.slot) != entry.epoch:
            self._appending_epochs[entry.slot] = entry.epoch
            self._record_epoch(entry.slot, entry.epoch)
            self.committer.expedite_commit()
        refusal = self.fences.find_refusal(entry)
        if refusal is AppendResult.STALE_EPOCH:
            self.stale_write_count += 1
            logger.info("slot=%d epoch=%d: rejected a write because of its stale epoch", entry.slot, entry.epoch)
        # Verifying on arrival overlaps with the commit in progress.
        return refusal or (None if are_chunks_valid(entry.chunks) else AppendResult.BAD_CHECKSUM)

    def _record_epoch(self, slot: SlotId, epoch: Epoch) -> None:
        if epoch > self._seen_epochs.get(slot, 0):
            self._seen_epochs[slot] = epoch

    def _find_unsynced_epochs(self) -> dict[SlotId, Epoch]:
        synced_epochs = self.log.index.epochs
        return {slot: epoch for slot, epoch in self._seen_epochs.items() if epoch > synced_epochs.get(slot, 0)}

    def _build_append_reply(
        self,
        entries: list[AppendEntry],
        refusals: list[AppendResult | None],
        start_time: float,
        incomplete_flush_count: int,
        admitted_results: list[AppendResult],
    ) -> AppendReply:
        write_results = iter(admitted_results)
        results = [refusal or next(write_results) for refusal in refusals]
        # A fence's answer may have omitted this append, so the ticks that it fenced must never count as saved (F2).
        if incomplete_flush_count != self.committer.incomplete_flush_count:
            results = [
                self.fences.find_refusal(entry) or result for entry, result in zip(entries, results, strict=True)
            ]
        fence_ticks = {
            index: self.fences.get_fence_tick((entries[index].slot, entries[index].stream))
            for index, result in enumerate(results)
            if result is AppendResult.BELOW_FENCE
        }
        boot_id = None if self.committer.is_disk_failed else self.boot_id
        reply = AppendReply(results, boot_id, self.log.space.min_priority, fence_ticks, self.committer.is_busy)
        if entries:
            reply.disk_s = asyncio.get_running_loop().time() - start_time
        else:
            reply.sync_latency_s = self.committer.get_sync_latency()
            reply.disk_s = max(reply.sync_latency_s, self.committer.measure_backlog_age())
        if reply.disk_s > JITTER_S:
            drain_s = max(reply.sync_latency_s, self.committer.estimate_drain_time())
            reply.overtaken_s = max(0.0, reply.disk_s - drain_s)
        return reply

    def check_epochs(self, request: CheckEpochs) -> EpochStatus:
        retired_epochs = [entry for entry in request.epochs if self.fences.is_retired(entry.slot, entry.epoch)]
        return EpochStatus(None if self.committer.is_disk_failed else self.boot_id, retired_epochs)

    def claim_epochs(self, request: ClaimEpochs, cluster_time: ClusterTime | None) -> ClaimReply:
        """A failed disk still votes, because claims need no disk, but it lists no ticks."""
        answers = []
        for claim in request.claims:
            logs = {
                stream: self.log.index.describe_log((claim.slot, stream), tick)
                for stream, tick in claim.first_ticks.items()
                if not self.committer.is_disk_failed
            }
            result = self.fences.claim_epoch(claim.slot, claim.lease, claim.epoch, request.incarnation)
            answers.append(ClaimAnswer(result, self.fences.get_granted_epoch(claim.slot, claim.lease), logs))
        return ClaimReply(self.boot_id, answers, cluster_time)

    def fence_slots(self, request: Fence) -> Awaitable[FenceReply]:
        """The fences take effect before this returns. An undeclared, failed disk's result raises RefusedError."""
        for entry in request.entries:
            self.fences.add_fence(entry)
            for _, end_epoch in entry.retired_epochs:
                self._record_epoch(entry.slot, Epoch(end_epoch - 1))
        return self._build_fence_reply(request)

    async def _build_fence_reply(self, request: Fence) -> FenceReply:
        await self.committer.flush_writes()
        if not request.is_declared_lost:
            self.check_disk()
        results = [
            [
                self._describe_fenced_log((entry.slot, stream), entry.final_ticks.get(stream, MIN_TICK))
                for stream in entry.fence_ticks
            ]
            for entry in request.entries
        ]
        return FenceReply(self.boot_id, results)

    def _describe_fenced_log(self, log_id: LogId, final_tick: Tick) -> LogInventory:
        inventory = self.log.index.describe_log(log_id, final_tick)
        return replace(
            inventory,
            admitted=self.log.index.admissions.list_ranges(log_id, final_tick),
            stored_gap_ranges=self.log.index.list_stored_gap_ranges(log_id, final_tick),
        )

    def check_disk(self) -> None:
        """Raise RefusedError after a failure, because the disk's content may then differ from the index."""
        if self.committer.is_disk_failed:
            raise RefusedError("the disk has failed", AppendResult.DISK_FAILED)

    async def read_log(self, request: ReadLog) -> LogData:
        await self.committer.yield_to_backlog()
        return LogData(await read_chunks(self.log, request))

    async def get_inventory(self, request: GetInventory) -> Inventory:
        index = self.log.index
        logs = []
        for log_id in sorted({*index.locations, *index.trims}) if request.logs is None else request.logs:
            logs.append(index.describe_log(log_id))
            await asyncio.sleep(0)
        return Inventory(self.boot_id, index.epochs | self._find_unsynced_epochs(), logs)

    def apply_trims(self, trims: Iterable[Trim]) -> None:
        """Trims are durable in etcd, so the node stores them only in the checkpoint that precedes a deletion."""
        for trim in trims:
            self.log.index.apply_record(TrimRecord((trim.slot, trim.stream), trim.tick))
            self.fences.raise_fence_tick((trim.slot, trim.stream), trim.tick)
        self.log.index.drop_trimmed()

    async def maintain_files(self) -> None:
        """Store new epochs, free trimmed files, measure the disk and index closed files. Calls must not overlap."""
        if self.committer.is_disk_failed:
            return
        try:
            if epochs := self._find_unsynced_epochs():
                await self.committer.submit_write(lambda batch: batch.add_epochs(epochs))
            if self.committer.needs_latency_sample() and self.log.space.min_priority is Priority.RUN:
                await self.committer.submit_write(CommitBatch.add_checkpoint)
            await self._delete_unused_files()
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
            outcome = await self.committer.submit_write(CommitBatch.add_checkpoint)
            files = [file for file in files if outcome is AppendResult.SYNCED or not file.log_size]
        for file in files:
            await self.log.delete_log_file(file.file_number)
