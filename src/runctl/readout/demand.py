"""What the schedule asks of one stream of one slot. It does no I/O."""

from msgspec.structs import replace

from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.schedule import Schedule, compute_requested_ranges
from runctl.model.spec import SlotSpec
from runctl.model.ticks import Tick, TickRange, ceil_to_grid, clip_ranges, subtract_ranges
from runctl.protocol.storage import Priority

# Ticks that had less than this fraction of the ring left when their window was accepted count as requested too late.
LATE_FRACTION = 0.1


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
        self._dump_ranges = compute_requested_ranges(replace(schedule, windows=dump_windows), slot, stream)

    def list_admitted_ranges(self, min_priority: Priority) -> list[TickRange]:
        if min_priority is Priority.RUN:
            return self.requested
        return self._dump_ranges if min_priority is Priority.DUMP else []

    def get_priority(self, start_tick: Tick, end_tick: Tick) -> Priority:
        dump_range = find_next_range(self._dump_ranges, start_tick)
        return Priority.DUMP if dump_range and dump_range[0] < end_tick else Priority.RUN

    def classify_gaps(self, start_tick: Tick, end_tick: Tick, loss_reason: GapReason) -> list[Gap]:
        """Return gap records that tile [start_tick, end_tick), for which there is no data."""
        requested = clip_ranges(self.requested, start_tick, end_tick)
        reach_ticks = int(self._ring_depth_ticks * (1 - LATE_FRACTION))
        timely = [
            (
                max(window.start_tick, ceil_to_grid(window.accepted_tick - reach_ticks, self._grid_ticks)),
                window.stop_tick,
            )
            for window in self._windows
        ]
        late = subtract_ranges(requested, timely)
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
