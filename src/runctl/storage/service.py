"""Answers appends, fences and reads. Every answer comes from the index, which holds only what is synced."""

import asyncio
from collections.abc import Awaitable, Iterable

from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.identifiers import Epoch, Incarnation, SlotId
from runctl.model.ticks import MIN_TICK, Tick
from runctl.model.timing import JITTER_S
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


class StorageService:
    """Await `load_log`, then run `committer.run` in a task."""

    def __init__(self, disk: Disk, space: SpaceAccount, boot_id: Incarnation, dump_streams: DumpStreams) -> None:
        self.boot_id = boot_id
        self.log = LogFiles(disk, space, dump_streams)
        self.committer = GroupCommitter(self.log)
        self.stale_write_count = 0
        self._fences = FenceTable(boot_id)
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
            self._fences.raise_fence_tick(log_id, tick)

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

        payload_bytes = sum([count_payload_bytes(entry.chunks) for entry in admitted])
        ranks = [Rank(not request.is_urgent, entry.chunks[0].start_tick) for entry in admitted if entry.chunks]
        # A run's ticks are seconds later than a look-back's. They would wait that long, and their writer would treat
        # its slots as stalled and this node as slow. Small appends cost the dump almost nothing.
        if payload_bytes < MAX_DEFERRED_BYTES and all(entry.priority is Priority.RUN for entry in admitted):
            ranks.append(Rank(True, MIN_TICK))
        write = (
            self.committer.submit_write(add_entries, payload_bytes, min(ranks, default=LAST_RANK)) if admitted else None
        )
        return self._build_append_reply(entries, refusals, write, self.committer.incomplete_flush_count)

    def _check_entry(self, entry: AppendEntry) -> AppendResult | None:
        """Return the reason to refuse `entry`, or None."""
        # A writer that takes over brings ticks that are late already.
        if self._appending_epochs.get(entry.slot) != entry.epoch:
            self._appending_epochs[entry.slot] = entry.epoch
            self._record_epoch(entry.slot, entry.epoch)
            self.committer.expedite_commit()
        refusal = self._fences.find_refusal(entry)
        if refusal is AppendResult.STALE_EPOCH:
            self.stale_write_count += 1
        # Verifying on arrival overlaps with the commit in progress.
        return refusal or (None if are_chunks_valid(entry.chunks) else AppendResult.BAD_CHECKSUM)

    def _record_epoch(self, slot: SlotId, epoch: Epoch) -> None:
        if epoch > self._seen_epochs.get(slot, 0):
            self._seen_epochs[slot] = epoch

    def _find_unsynced_epochs(self) -> dict[SlotId, Epoch]:
        synced_epochs = self.log.index.epochs
        return {slot: epoch for slot, epoch in self._seen_epochs.items() if epoch > synced_epochs.get(slot, 0)}

    async def _build_append_reply(
        self,
        entries: list[AppendEntry],
        refusals: list[AppendResult | None],
        write: Awaitable[list[AppendResult]] | None,
        incomplete_flush_count: int,
    ) -> AppendReply:
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        write_results = iter(await write if write else ())
        results = [refusal or next(write_results) for refusal in refusals]
        # A fence's answer may have omitted this append, so the ticks that it fenced must never count as saved (F2).
        if incomplete_flush_count != self.committer.incomplete_flush_count:
            results = [
                self._fences.find_refusal(entry) or result for entry, result in zip(entries, results, strict=True)
            ]
        fence_ticks = {
            index: self._fences.get_fence_tick((entries[index].slot, entries[index].stream))
            for index, result in enumerate(results)
            if result is AppendResult.BELOW_FENCE
        }
        boot_id = None if self.committer.is_disk_failed else self.boot_id
        reply = AppendReply(results, boot_id, self.log.space.min_priority, fence_ticks, self.committer.is_busy)
        if entries:
            reply.disk_s = loop.time() - start_time
        else:
            reply.sync_latency_s = self.committer.get_sync_latency()
            reply.disk_s = max(reply.sync_latency_s, self.committer.measure_backlog_age())
        if reply.disk_s > JITTER_S:
            drain_s = max(reply.sync_latency_s, self.committer.estimate_drain_time())
            reply.overtaken_s = max(0.0, reply.disk_s - drain_s)
        return reply

    def check_epochs(self, request: CheckEpochs) -> EpochStatus:
        retired_epochs = [entry for entry in request.epochs if self._fences.is_retired(entry.slot, entry.epoch)]
        return EpochStatus(None if self.committer.is_disk_failed else self.boot_id, retired_epochs)

    def claim_epochs(self, request: ClaimEpochs) -> ClaimReply:
        """A failed disk still votes, because claims need no disk, but it lists no ticks."""
        answers = []
        for claim in request.claims:
            logs = {
                stream: self.log.index.describe_log((claim.slot, stream), tick)
                for stream, tick in claim.first_ticks.items()
                if not self.committer.is_disk_failed
            }
            answers.append(ClaimAnswer(self._fences.claim_epoch(claim.slot, claim.epoch, request.incarnation), logs))
        return ClaimReply(self.boot_id, answers)

    def fence_slots(self, request: Fence) -> Awaitable[FenceReply]:
        """The fences take effect before this returns. An undeclared, failed disk's result raises RefusedError."""
        for entry in request.entries:
            self._fences.add_fence(entry)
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
        return replace(inventory, admitted=self.log.index.admissions.list_ranges(log_id, final_tick))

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
            self._fences.raise_fence_tick((trim.slot, trim.stream), trim.tick)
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
