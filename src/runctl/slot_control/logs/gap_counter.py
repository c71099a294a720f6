"""Adds the totals of stored gaps to the loss index.

Invariant: each committed stored gap is in one total, or in its log's `uncounted` ranges, which count as pending and
hold back the final tick. The counts come from the storage nodes, so they do not depend on any writer's memory.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

from msgspec.structs import replace

from runctl.etcd.store import Outcome
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import StorageReplica, clip_extents
from runctl.model.gap_totals import subtract_totals, sum_gaps
from runctl.model.gaps import Gap, list_gap_ranges
from runctl.model.identifiers import SlotId
from runctl.model.leases import SlotRecord
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    clip_ranges,
    floor_to_grid,
    subtract_ranges,
    to_ticks,
)
from runctl.model.timing import DISK_CALL_TIMEOUT_S, SCAN_INTERVAL_S
from runctl.protocol.storage import CountStoredGaps
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# One commit counts at most this many ticks of a log, in at most this many ranges.
MAX_COUNTED_TICKS, MAX_RANGE_COUNT = to_ticks(60), 64
# A total is extended over at most this many ticks without a stored gap.
MAX_DISTANCE_TICKS = to_ticks(10)


def split_ranges(ranges: Iterable[TickRange], boundaries: list[Tick]) -> list[TickRange]:
    return [
        part
        for start_tick, end_tick in ranges
        for part in pairwise([start_tick, *(tick for tick in boundaries if start_tick < tick < end_tick), end_tick])
    ]


class GapCounter:
    def __init__(
        self, table: SlotTable, progress: ProgressTable, requests: RequestIndex, membership: Membership
    ) -> None:
        self._table = table
        self._progress = progress
        self._requests = requests
        self._membership = membership
        self._busy_slots: set[SlotId] = set()
        # The ticks between the two boundaries around each log's latest total. The schedule may have forgotten those.
        self._open_periods: dict[LogId, TickRange] = {}
        table.record_listeners.append(self._observe_record)
        requests.listeners.append(lambda *_: self._start_slots(table.losses.list_slots_with_totals()))

    async def run(self) -> None:
        for record in self._table.records.values():
            self._observe_record(record, record)
        self._start_slots(self._table.losses.list_slots_with_totals())

    def _observe_record(self, _old: SlotRecord, record: SlotRecord) -> None:
        if any(state.uncounted for state in record.logs.values()):
            self._start_slots([record.slot])

    def _start_slots(self, slots: Iterable[SlotId]) -> None:
        for slot in sorted(set(slots) - self._busy_slots):
            self._busy_slots.add(slot)
            self._progress.work.start_task(self._count_slot(slot))

    async def _count_slot(self, slot: SlotId) -> None:
        """Each step starts from the table, so a refused commit is simply repeated."""
        try:
            while steps := [
                (step, (slot, stream))
                for stream, state in self._table.get_record(slot).logs.items()
                for step, has_work in (
                    (self._count_ranges, state.uncounted),
                    (self._split_total, self._find_split((slot, stream))),
                )
                if has_work
            ]:
                outcomes = []
                for step, log in steps:
                    try:
                        outcomes.append(await step(log))
                    except TransportError as error:
                        logger.warning("cannot count the stored gaps of slot=%d stream=%s: %s", *log, error)
                        await asyncio.sleep(self._membership.timing.eviction_timeout_s)
                if not any(outcomes):
                    await asyncio.sleep(SCAN_INTERVAL_S)
        finally:
            self._busy_slots.remove(slot)

    def _list_boundaries(self, log: LogId) -> list[Tick]:
        request = self._requests.find_request(*log)
        return request.boundaries if request else []

    async def _count_ranges(self, log: LogId) -> bool:
        """Return whether the first of the log's `uncounted` ranges have been replaced with their totals."""
        await self._table.wait_for_commits([log[0]])
        if not (uncounted := self._table.get_log_state(*log).uncounted[:MAX_RANGE_COUNT]):
            return True
        end_tick = floor_to_grid(uncounted[0][0] + MAX_COUNTED_TICKS, self._membership.spec.grid_ticks)
        ranges, old_totals = clip_ranges(uncounted, MIN_TICK, end_tick), self._table.losses.list_totals(*log)
        # A recovery can have restored totals for ticks that the rebuilt log has committed again.
        parts = split_ranges(subtract_ranges(ranges, list_gap_ranges(old_totals)), self._list_boundaries(log))
        added = [total for totals in await self._fetch_totals(log, parts) for total in totals]
        if not await self._can_commit(log, old_totals):
            return False
        record = self._table.records[log[0]]
        state = replace(record.logs[log[1]], uncounted=tuple(subtract_ranges(record.logs[log[1]].uncounted, ranges)))
        open_ranges = [*state.uncounted, *self._table.list_uncommitted_ranges(*log)]
        totals = self._extend_totals(log, old_totals, added, open_ranges)
        if not await self._commit_totals(replace(record, logs=record.logs | {log[1]: state}), log, totals):
            return False
        # The next decision advances the final tick. While stored gaps keep coming, one follows anyway.
        if not self._progress.list_uncounted_ranges(*log):
            self._table.request_commit([log[0]])
        return True

    def _extend_totals(self, log: LogId, old: list[Gap], added: list[Gap], open_ranges: list[TickRange]) -> list[Gap]:
        """Join neighbours, so that the index does not grow with the duration of a loss."""
        totals, boundaries = list(old), self._list_boundaries(log)
        for total in added:
            start_tick, end_tick = self._open_periods.get(log, (MAX_TICK, MAX_TICK))
            start_tick = max([start_tick, *(tick for tick in boundaries if tick < total.end_tick)])
            if (
                totals
                and start_tick <= totals[-1].start_tick
                and total.end_tick <= end_tick
                and 0 <= total.start_tick - totals[-1].end_tick <= MAX_DISTANCE_TICKS
                and not clip_ranges(open_ranges, totals[-1].end_tick, total.start_tick)
            ):
                [total] = sum_gaps([totals.pop(), total])
            totals = sorted([*totals, total])
            if total is totals[-1]:
                next_tick = min([MAX_TICK, *(tick for tick in boundaries if tick >= total.end_tick)])
                self._open_periods[log] = total.start_tick, next_tick
        return totals

    def _find_split(self, log: LogId) -> tuple[Gap, Tick] | None:
        """Return a total that a later boundary divides, such as the start of a look-back, and that boundary."""
        trimmed_tick = self._table.get_trimmed_tick(*log)
        totals = [total for total in self._table.losses.list_totals(*log) if total.end_tick > trimmed_tick]
        if totals:
            for tick in reversed(self._list_boundaries(log)):
                for total in totals:
                    if total.start_tick < tick < total.end_tick and tick >= trimmed_tick:
                        return total, tick
        return None

    async def _split_total(self, log: LogId) -> bool:
        """The ticks before the boundary may be trimmed, so their count is the difference."""
        if (split := self._find_split(log)) is None:
            return True
        (total, tick), old_totals = split, self._table.losses.list_totals(*log)
        [later] = await self._fetch_totals(log, [(tick, total.end_tick)])
        lost_ticks = total.lost_ticks - sum(gap.lost_ticks for gap in later)
        earlier = subtract_totals(replace(total, end_tick=tick, lost_ticks=lost_ticks), [])
        totals = sorted([*(other for other in old_totals if other != total), *earlier, *later])
        if tick < self._table.get_trimmed_tick(*log) or not await self._can_commit(log, old_totals):
            return False
        return await self._commit_totals(self._table.records[log[0]], log, totals)

    async def _can_commit(self, log: LogId, old_totals: list[Gap]) -> bool:
        table, slot = self._table, log[0]
        await table.wait_for_commits([slot])
        is_free = slot in table.records and not table.is_busy(slot) and slot not in table.reserved_slots
        return is_free and table.losses.list_totals(*log) == old_totals

    async def _commit_totals(self, record: SlotRecord, log: LogId, totals: list[Gap]) -> bool:
        return await asyncio.shield(self._table.commit_change(record, totals={log[1]: totals})) is Outcome.APPLIED

    async def _fetch_totals(self, log: LogId, ranges: list[TickRange]) -> list[list[Gap]]:
        """Return no or one total for each of `ranges`. Ticks without an extent are lost as a whole, or trimmed."""
        extents = clip_extents(self._table.extents.list_values(*log), self._table.get_trimmed_tick(*log), MAX_TICK)
        parts: defaultdict[tuple[StorageReplica, ...], list[tuple[int, LogRange]]] = defaultdict(list)
        for index, tick_range in enumerate(ranges):
            for extent in clip_extents(extents, *tick_range):
                parts[extent.replicas].append((index, LogRange(*log, extent.start_tick, extent.end_tick)))
        gaps: list[list[Gap]] = [[] for _ in ranges]
        for replicas, entries in parts.items():
            results = await self._call_any_replica(replicas, CountStoredGaps([log_range for _, log_range in entries]))
            for (index, _), totals in zip(entries, results, strict=True):
                gaps[index] += totals
        return list(map(sum_gaps, gaps))

    async def _call_any_replica(self, replicas: Iterable[StorageReplica], request: CountStoredGaps) -> list[list[Gap]]:
        for replica in replicas:
            if replica.node in self._membership.alive_nodes:
                with contextlib.suppress(TransportError):
                    return (await self._membership.call_member(replica.node, request, DISK_CALL_TIMEOUT_S)).totals
        raise TransportError(f"no replica has answered for {request.ranges[0]}")
