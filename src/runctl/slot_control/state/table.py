"""The slots' records, extents and losses as etcd has them, and the only way to change them.

Invariant: while a slot is not busy, this table shows all its keys at one revision. Every change compares and rewrites
the slot's record, so a decision that was made from an outdated table is refused.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from runctl.etcd.keys import EXTENTS, LOSSES, SLOTS, TRIMS, parse_log_key
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Outcome, Transaction
from runctl.log.skipped import list_forgotten_skips
from runctl.model.extents import Extent, list_extent_ranges
from runctl.model.gaps import Gap, list_gap_ranges
from runctl.model.identifiers import SlotId, Stream
from runctl.model.leases import LogState, SlotRecord, Writer
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, find_overlap, intersect_ranges, subtract_ranges
from runctl.reconciliation.batching import BatchCommitter, EventPart, merge_transactions
from runctl.slot_control.state.archived_skips import ArchivedSkips
from runctl.slot_control.state.log_index import ExtentIndex, LossIndex

_EMPTY_LOG = LogState()


class AwaitedRanges(NamedTuple):
    stream: Stream
    ranges: list[TickRange]


class SlotTable:
    def __init__(self, mirror: Mirror, batches: BatchCommitter) -> None:
        self._mirror = mirror
        self._batches = batches
        self._view = mirror.get_view(SLOTS)
        self._trims = mirror.get_view(TRIMS)
        self._last_commits: dict[SlotId, asyncio.Future[Outcome]] = {}
        self._uncommitted_ranges: defaultdict[SlotId, dict[Stream, list[TickRange]]] = defaultdict(dict)
        self.records: dict[SlotId, SlotRecord] = {}
        # The slots for which a readout node has a valid lease, in any role and any of its incarnations.
        self.slots_by_node: defaultdict[str, set[SlotId]] = defaultdict(set)
        self.slots_by_owner: dict[Writer | None, set[SlotId]] = {}
        self.extents = ExtentIndex(mirror.get_view(EXTENTS), lambda slot: self._uncommitted_ranges[slot].clear())
        self.losses = LossIndex(mirror.get_view(LOSSES), lambda slot: self._uncommitted_ranges[slot].clear())
        # The owner in each slot's latest commit of leases, if a command has asked for it.
        self.planned_owners: dict[SlotId, Writer | None] = {}
        # Each is called with the old and the new record when a slot's valid leases change.
        self.lease_listeners: list[Callable[[SlotRecord, SlotRecord], None]] = []
        # The same, for any change.
        self.record_listeners: list[Callable[[SlotRecord, SlotRecord], None]] = []
        # The slots whose reported extents the log reconciler must commit now.
        self.due_slots: set[SlotId] = set()
        # Their lease changes wait for a commit in flight, and go before the next commit of their logs.
        self.reserved_slots: set[SlotId] = set()
        # The slots that are being rebuilt, and for which etcd has all the trims that their fences have found.
        self.examined_slots: set[SlotId] = set()
        # Each entry causes one commit, when all its ticks are saved or can be decided as gaps.
        self.awaited_ranges: dict[SlotId, list[AwaitedRanges]] = {}
        # Each is called with a log when a reader has asked for ticks in one of its holes.
        self.reader_listeners: list[Callable[[SlotId, Stream], None]] = []
        # Each is called with the slots that `request_commit` or `await_ranges` has named.
        self.request_listeners: list[Callable[[list[SlotId]], None]] = []
        # Called with a slot whose record lists trimmed extents, which its next commit removes.
        self.on_trim: Callable[[SlotId], None] = lambda slot: self.request_commit([slot])
        self.archived_skips = ArchivedSkips()
        self._trimmed_ticks = {parse_log_key(TRIMS, key): tick for key, tick in self._trims.values.items()}
        self._trims.listeners.append(self._index_trim)
        self._view.listeners.append(self._index_record)
        for key, record in self._view.values.items():
            self._index_record(key, None, record)

    def get_record(self, slot: SlotId) -> SlotRecord:
        return self.records.get(slot) or SlotRecord(slot)

    def get_log_state(self, slot: SlotId, stream: Stream) -> LogState:
        return self.get_record(slot).logs.get(stream, _EMPTY_LOG)

    def get_trimmed_tick(self, slot: SlotId, stream: Stream) -> Tick:
        """A damaged trim is replaced by the highest tick below which the log has no data to delete."""
        if not self._is_trim_damaged(slot, stream):
            return self._trimmed_ticks.get((slot, stream), MIN_TICK)
        first_ticks = [extent.start_tick for extent in self.extents.list_values(slot, stream)[:1]]
        return min([self.get_log_state(slot, stream).final_tick, *first_ticks])

    def _is_trim_damaged(self, slot: SlotId, stream: Stream) -> bool:
        """No commit puts a trim beyond the final tick (F8). This table has no final tick for another cell's slot."""
        state = self.records[slot].logs.get(stream) if slot in self.records else None
        return state is not None and self._trimmed_ticks.get((slot, stream), MIN_TICK) > state.final_tick

    def list_skipped_ranges(self, slot: SlotId, stream: Stream, requested: list[TickRange]) -> list[TickRange]:
        """Return the `requested` ticks that are final and have no data, but are not committed as losses yet."""
        state = self.get_log_state(slot, stream)
        skipped = intersect_ranges(requested, state.skipped)
        if not requested or requested[0][0] >= state.forgotten_tick:
            return skipped
        records = self.extents.list_values(slot, stream), self.losses.list_losses(slot, stream)
        archived = self.archived_skips.list_skipped_ranges((slot, stream))
        return list_forgotten_skips(state, requested, self.get_trimmed_tick(slot, stream), *records, archived) + skipped

    def list_uncommitted_ranges(self, slot: SlotId, stream: Stream) -> list[TickRange]:
        """Return the ticks for which etcd has neither an extent nor a gap. The last range ends at MAX_TICK."""
        cached = self._uncommitted_ranges[slot]
        if stream not in cached:
            final_tick, extents = self.get_log_state(slot, stream).final_tick, self.extents.list_values(slot, stream)
            decided = list_extent_ranges(extents[find_overlap(extents, final_tick, MAX_TICK)])
            decided += list_gap_ranges(self.losses.list_losses(slot, stream, final_tick))
            cached[stream] = subtract_ranges([(final_tick, MAX_TICK)], decided)
        return cached[stream]

    def request_commit(self, slots: Iterable[SlotId]) -> None:
        slots = sorted(slots)
        self.due_slots.update(slots)
        self._notify_request(slots)

    def await_ranges(self, slot: SlotId, stream: Stream, ranges: list[TickRange]) -> None:
        """Request one commit that decides all of `ranges`, as soon as that is possible."""
        if (awaited := AwaitedRanges(stream, ranges)) in self.awaited_ranges.get(slot, ()):
            return
        if intersect_ranges(ranges, self.list_uncommitted_ranges(slot, stream)):
            self.awaited_ranges.setdefault(slot, []).append(awaited)
            self._notify_request([slot])

    def list_awaited_ranges(self, slot: SlotId, stream: Stream) -> list[list[TickRange]]:
        """Return the uncommitted ticks of each call of `await_ranges`, and forget the calls that have none."""
        remainders = []
        for awaited in self.awaited_ranges.pop(slot, ()):
            if awaited.stream is stream:
                if not (remainder := intersect_ranges(awaited.ranges, self.list_uncommitted_ranges(slot, stream))):
                    continue
                remainders.append(remainder)
            self.awaited_ranges.setdefault(slot, []).append(awaited)
        return remainders

    def record_waiting_reader(self, slot: SlotId, stream: Stream) -> None:
        for listener in self.reader_listeners:
            listener(slot, stream)

    def _notify_request(self, slots: list[SlotId]) -> None:
        for listener in self.request_listeners:
            listener(slots)

    def is_busy(self, slot: SlotId) -> bool:
        """After a commit that is not known to have applied, the slot's keys must first be listed again."""
        commit = self._last_commits.get(slot)
        if commit is None or (commit.done() and not commit.cancelled() and commit.result() is Outcome.APPLIED):
            return False
        return not commit.done() or not self._mirror.is_complete

    def reserve_slots(self, slots: set[SlotId]) -> None:
        """The leases of `slots` must change, so their queued commits go first, and their logs start no further ones."""
        self.reserved_slots = slots
        if commits := {self._last_commits[slot] for slot in slots & self._last_commits.keys()}:
            self._batches.prioritize_commits(commits)

    async def wait_for_commits(self, slots: Collection[SlotId]) -> None:
        """Wait until none of `slots` has a commit in flight."""
        while commits := [commit for slot in slots if (commit := self._last_commits.get(slot)) and not commit.done()]:
            await asyncio.wait(commits)

    def commit_change(
        self,
        record: SlotRecord,
        extents: Mapping[Stream, list[Extent]] = {},
        losses: Mapping[Stream, list[Gap]] = {},
        trimmed_ticks: Mapping[Stream, Tick] = {},
        event_part: EventPart | None = None,
        totals: Mapping[Stream, list[Gap]] = {},
    ) -> asyncio.Future[Outcome]:
        """Replace the record and the given logs' `extents` and `totals`, and add `losses`.

        The slot must not be busy, and the arguments must derive from this iteration of the event loop.
        """
        slot, key = record.slot, SLOTS.build_key(record.slot)
        compares = {key: self._view.get_revision(slot)}
        puts = {key: SLOTS.encode(replace(record, version=record.version + 1))}
        # A damaged trim that stayed in etcd would be believed once the final tick has passed it.
        damaged_streams = [stream for stream in record.logs if self._is_trim_damaged(slot, stream)]
        repaired_ticks = {stream: self.get_trimmed_tick(slot, stream) for stream in damaged_streams}
        for stream, tick in {**repaired_ticks, **trimmed_ticks}.items():
            compares[TRIMS.build_key(slot, stream)] = self._trims.get_revision(slot, stream)
            puts[TRIMS.build_key(slot, stream)] = TRIMS.encode(tick)
        parts = [Transaction(compares, puts)]
        parts += [self.extents.build_replacement(slot, stream, values) for stream, values in extents.items()]
        parts += [self.losses.build_insertion(slot, stream, gaps) for stream, gaps in losses.items() if gaps]
        parts += [self.losses.build_totals_replacement(slot, stream, values) for stream, values in totals.items()]
        is_grant = record.last_epoch > self.get_record(slot).last_epoch
        transaction = merge_transactions(parts)
        self._last_commits[slot] = self._batches.submit(transaction, is_urgent=is_grant, event_part=event_part)
        return self._last_commits[slot]

    def _index_trim(self, key: str, _old: Tick | None, tick: Tick | None) -> None:
        slot, stream = parse_log_key(TRIMS, key)
        self._trimmed_ticks[slot, stream] = trimmed_tick = tick or MIN_TICK
        extents = self.extents.list_values(slot, stream)
        if extents and extents[0].end_tick <= trimmed_tick:
            self.on_trim(slot)

    def _index_record(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        if not (record := new or old):
            return
        slot = record.slot
        self._uncommitted_ranges[slot].clear()
        if new:
            self.records[slot] = new
        else:
            del self.records[slot]
        old, new = old or SlotRecord(slot), new or SlotRecord(slot)
        old_leases, new_leases = old.list_valid_leases(), new.list_valid_leases()
        if old_leases != new_leases:
            for writer in filter(None, (lease.writer for lease in old_leases)):
                self.slots_by_node[writer.node].discard(slot)
            for writer in filter(None, (lease.writer for lease in new_leases)):
                self.slots_by_node[writer.node].add(slot)
            if old.owner:
                self.slots_by_owner[old.owner].discard(slot)
                if not self.slots_by_owner[old.owner]:
                    del self.slots_by_owner[old.owner]
            if new.owner:
                self.slots_by_owner.setdefault(new.owner, set()).add(slot)
            for listener in self.lease_listeners:
                listener(old, new)
        for listener in self.record_listeners:
            listener(old, new)
