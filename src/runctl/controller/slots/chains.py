"""Commits the segment changes that owners ask for."""

import asyncio

from runctl.controller.batching import merge_transactions
from runctl.controller.context import STORE_PROBE_TIMEOUT_S, ActiveContext
from runctl.etcd.keys import SEGMENTS, SLOTS, build_segment_key
from runctl.etcd.store import Outcome, Transaction
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MIN_TICK, subtract_ranges
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.leases import ChainChange, ChangeChains, ChangeChainsReply, CheckStore, RecordVersion
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError


class ChainService:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._probe_requested = Signal()
        self._probe_succeeded = Broadcast()
        self._successful_probe_count = 0
        context.router.add(ChangeChains, self._change_chains)
        context.router.add(CheckStore, self._check_store)

    async def run(self) -> None:
        """Serve all concurrent CheckStore requests with one read."""
        while True:
            await self._probe_requested.wait()
            if await self._context.probe_store():
                self._successful_probe_count += 1
                self._probe_succeeded.notify()

    async def _check_store(self, _connection: Connection, _request: CheckStore) -> None:
        count = self._successful_probe_count
        self._probe_requested.notify()
        if not await self._probe_succeeded.wait_until(
            lambda: self._successful_probe_count > count, STORE_PROBE_TIMEOUT_S
        ):
            raise RefusedError("the controller cannot reach a quorum of etcd")

    async def _change_chains(self, _: Connection, request: ChangeChains) -> ChangeChainsReply:
        undecided = [change for change in request.changes if self._find_later_version(change) is None]
        await asyncio.gather(*map(self._submit_change, undecided))
        return ChangeChainsReply([self._find_later_version(change) for change in request.changes])

    def _submit_change(self, change: ChainChange) -> asyncio.Future[Outcome]:
        """A slot has one change in the queue at most, so the owners' retries add no load to a slow store."""
        pending, slot = self._context.progress.pending_changes, change.record.slot
        if slot not in pending:
            pending[slot] = self._context.batches.submit(self._build_transaction(change))
            pending[slot].add_done_callback(lambda _: pending.pop(slot))
        return pending[slot]

    def _find_later_version(self, change: ChainChange) -> RecordVersion | None:
        record = self._context.slot_records.get(change.record.slot)
        revision = self._context.slots.get_revision(change.record.slot)
        return RecordVersion(record, revision) if record and revision > change.revision else None

    def _build_transaction(self, change: ChainChange) -> Transaction:
        slot = change.record.slot
        key = SLOTS.build_key(slot)
        puts = {build_segment_key(segment): SEGMENTS.encode(segment) for segment in change.sealed}
        update = Transaction({key: change.revision}, {key: SLOTS.encode(change.record), **puts})
        insertions = [
            self._context.losses.build_insertion(slot, stream, self._remove_archived_ticks(slot, stream, losses))
            for stream, losses in change.losses.items()
            if losses
        ]
        return merge_transactions([update, *insertions])

    def _remove_archived_ticks(self, slot: SlotId, stream: Stream, losses: list[Gap]) -> list[Gap]:
        """An owner reports a whole segment as `storage_lost`, because it cannot know what the archive holds."""
        remaining = []
        for gap in losses:
            tick_range, archived = (gap.start_tick, gap.end_tick), []
            if gap.reason is GapReason.STORAGE_LOST:
                archived = [(MIN_TICK, self._context.get_trimmed_tick(slot, stream))]
                archived += self._context.list_archived_ranges(slot, stream, tick_range) or []
            remaining += [Gap(*part, gap.reason) for part in subtract_ranges([tick_range], archived)]
        return remaining
