"""What the schedule asks of one log. It does no I/O."""

from functools import cached_property

from msgspec.structs import replace

from runctl.model.gaps import Gap, GapReason, select_gaps
from runctl.model.identifiers import Stream
from runctl.model.schedule import Schedule, compute_requested_ranges, list_timely_ranges
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, clip_ranges, intersect_ranges, subtract_ranges
from runctl.protocol.leases import CaptureState
from runctl.protocol.storage import Priority


class LogRequest:
    def __init__(
        self, schedule: Schedule, slot: SlotSpec, stream: Stream, ring_depth_ticks: int, grid_ticks: int
    ) -> None:
        self._windows = [window for window in schedule.windows if window.covers_stream(slot, stream)]
        self._windows.sort(key=lambda window: window.accepted_tick)
        self._ring_depth_ticks = ring_depth_ticks
        self._grid_ticks = grid_ticks
        self.ranges = compute_requested_ranges(schedule, slot, stream)
        dump_windows = tuple(window for window in self._windows if window.is_dump and not window.is_drill)
        self._dump_ranges = compute_requested_ranges(replace(schedule, windows=dump_windows), slot, stream)

    @cached_property
    def timely_ranges(self) -> list[TickRange]:
        """The requested ticks whose loss cannot be attributed to a late alert."""
        return intersect_ranges(
            self.ranges, list_timely_ranges(self._windows, self._ring_depth_ticks, self._grid_ticks)
        )

    def list_admitted_ranges(self, min_priority: Priority) -> list[TickRange]:
        if min_priority is Priority.RUN:
            return self.ranges
        return self._dump_ranges if min_priority is Priority.DUMP else []

    def list_unsavable_ranges(
        self, state: CaptureState, min_priority: Priority, outage_range: TickRange | None
    ) -> list[Gap]:
        """Return what a writer in `state` cannot save, with the reason. The loss of any other tick is an overrun.

        `outage_range` has the ticks that leave the ring during an outage of the front-end.
        """
        gaps = [Gap(*outage_range, GapReason.FRONTEND_DOWN)] if outage_range else []
        if state is CaptureState.NO_CAPACITY:
            gaps.append(Gap(MIN_TICK, MAX_TICK, GapReason.NO_CAPACITY))
        elif state is CaptureState.STORAGE_FULL:
            refused = subtract_ranges(self.ranges, self.list_admitted_ranges(max(min_priority, Priority.DUMP)))
            gaps += [Gap(*tick_range, GapReason.STORAGE_FULL) for tick_range in refused]
        return select_gaps(gaps)

    def get_priority(self, start_tick: Tick, end_tick: Tick) -> Priority:
        return Priority.DUMP if clip_ranges(self._dump_ranges, start_tick, end_tick) else Priority.RUN

    def find_accepted_tick(self, tick: Tick) -> Tick:
        """Return when `tick` was first requested."""
        for window in self._windows:
            if window.start_tick <= tick < window.stop_tick:
                return window.accepted_tick
        return tick

    def measure_lag(self, unsaved_tick: Tick, present_tick: Tick) -> tuple[int, int]:
        """Return the unsaved age and the ring headroom of `unsaved_tick`, in ticks."""
        if unsaved_tick >= present_tick:
            return 0, self._ring_depth_ticks
        age_ticks = present_tick - max(unsaved_tick + self._grid_ticks, self.find_accepted_tick(unsaved_tick))
        return max(0, age_ticks), unsaved_tick + self._ring_depth_ticks - present_tick
