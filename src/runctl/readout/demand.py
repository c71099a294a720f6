"""What the schedule asks of one stream of one slot. It does no I/O."""

import copy
from typing import Self

from msgspec.structs import replace

from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.schedule import Schedule, compute_requested_ranges, list_timely_ranges
from runctl.model.spec import SlotSpec
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    intersect_ranges,
    subtract_ranges,
)
from runctl.protocol.storage import Priority


def find_next_range(ranges: list[TickRange], tick: Tick) -> TickRange | None:
    for start_tick, end_tick in ranges:
        if end_tick > tick:
            return max(start_tick, tick), end_tick
    return None


class StreamDemand:
    def __init__(
        self, schedule: Schedule, slot: SlotSpec, stream: Stream, ring_depth_ticks: int, grid_ticks: int
    ) -> None:
        self._windows = [window for window in schedule.windows if window.covers_stream(slot, stream)]
        self._ring_depth_ticks = ring_depth_ticks
        self._grid_ticks = grid_ticks
        self.requested = compute_requested_ranges(schedule, slot, stream)
        dump_windows = tuple(window for window in self._windows if window.is_dump)
        dump_ranges = compute_requested_ranges(replace(schedule, windows=dump_windows), slot, stream)
        # A later alert may request a run's ticks that the ring still holds, so they must not become `storage_full`.
        reachable = [(Tick(start_tick - ring_depth_ticks), end_tick) for start_tick, end_tick in dump_ranges]
        self._dump_ranges = intersect_ranges(self.requested, reachable)
        self._captured = self.requested

    @property
    def first_requested_tick(self) -> Tick:
        return self.requested[0][0] if self.requested else MAX_TICK

    @property
    def lookback_end_tick(self) -> Tick:
        """No tick of a dump from this one on can have been skipped for another window."""
        ticks = [window.accepted_tick for window in self._windows] if self._dump_ranges else [MIN_TICK]
        return ceil_to_grid(max(ticks), self._grid_ticks)

    def derive_backfill(self, skipped: list[TickRange]) -> Self:
        """Return the demand on the backfill log, which captures all of `skipped` up to the last requested tick."""
        backfill = copy.copy(self)
        backfill.requested = intersect_ranges(self.requested, skipped)
        end_tick = backfill.requested[-1][1] if backfill.requested else MIN_TICK
        backfill._captured = backfill._dump_ranges = clip_ranges(skipped, MIN_TICK, end_tick)
        return backfill

    def list_admitted_ranges(self, min_priority: Priority) -> list[TickRange]:
        if min_priority is Priority.RUN:
            return self._captured
        return self._dump_ranges if min_priority is Priority.DUMP else []

    def get_priority(self, start_tick: Tick, end_tick: Tick) -> Priority:
        dump_range = find_next_range(self._dump_ranges, start_tick)
        return Priority.DUMP if dump_range and dump_range[0] < end_tick else Priority.RUN

    def classify_gaps(self, start_tick: Tick, end_tick: Tick, loss_reason: GapReason) -> list[Gap]:
        """Return gap records that tile [start_tick, end_tick), for which there is no data."""
        requested = clip_ranges(self.requested, start_tick, end_tick)
        late = subtract_ranges(requested, list_timely_ranges(self._windows, self._ring_depth_ticks, self._grid_ticks))
        classes = [
            (subtract_ranges([(start_tick, end_tick)], requested), GapReason.NOT_REQUESTED),
            (late, GapReason.ALERT_LATE),
            (subtract_ranges(requested, late), loss_reason),
        ]
        return sorted(Gap(start, end, reason) for ranges, reason in classes for start, end in ranges)

    def measure_lag(self, durable_tick: Tick, present_tick: Tick) -> tuple[int, int]:
        """Return the unsaved age and the ring headroom, in ticks."""
        unsaved = find_next_range(self.requested, durable_tick)
        if unsaved is None or unsaved[0] >= present_tick:
            return 0, self._ring_depth_ticks
        tick = unsaved[0]
        accepted_tick = min([item.accepted_tick for item in self._windows if item.start_tick <= tick < item.stop_tick])
        age_ticks = present_tick - max(tick + self._grid_ticks, accepted_tick)
        return max(0, age_ticks), max(0, tick + self._ring_depth_ticks - present_tick)
