"""What the schedule asks of one log. It does no I/O."""

from collections.abc import Iterable
from functools import cached_property

from msgspec.structs import replace

from runctl.model.gaps import Gap, GapReason, select_gaps
from runctl.model.identifiers import Stream
from runctl.model.schedule import Exclusion, Schedule, Window, compute_requested_ranges, list_timely_ranges
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MIN_TICK, Tick, TickRange, clip_ranges, intersect_ranges, subtract_ranges
from runctl.protocol.storage import Priority

# Of several that apply to a tick, the first is its reason.
_UNSAVABLE_REASONS = (GapReason.FRONTEND_DOWN, GapReason.NO_CAPACITY, GapReason.STORAGE_FULL, GapReason.CAUSE_UNKNOWN)


class LogRequest:
    def __init__(
        self, schedule: Schedule, slot: SlotSpec, stream: Stream, ring_depth_ticks: int, grid_ticks: int
    ) -> None:
        self._windows = [window for window in schedule.windows if window.covers_stream(slot, stream)]
        self._windows.sort(key=lambda window: window.accepted_tick)
        self._exclusions = [exclusion for exclusion in schedule.exclusions if slot.slot in exclusion.slots]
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

    @cached_property
    def boundaries(self) -> list[Tick]:
        """The sorted ticks at which a window or an exclusion starts or ends."""
        periods: list[Window | Exclusion] = [*self._windows, *self._exclusions]
        return sorted({tick for period in periods for tick in (period.start_tick, period.stop_tick)})

    def list_admitted_ranges(self, min_priority: Priority) -> list[TickRange]:
        if min_priority is Priority.RUN:
            return self.ranges
        return self._dump_ranges if min_priority is Priority.DUMP else []

    def list_unsavable_ranges(self, outages: Iterable[Gap], min_priority: Priority, refusal_tick: Tick) -> list[Gap]:
        """Return the ticks whose loss has an explanation, with the reason. The loss of any other tick is an overrun.

        `outages` are those of `SlotProgress`. Full disks have refused the ticks below `min_priority` that precede
        `refusal_tick`.
        """
        gaps = []
        for outage in outages:
            gaps.append(outage)
            if outage.reason is GapReason.NO_CAPACITY:
                # A look-back is older than the shortage, but had not waited for a writer before its alert.
                earlier = [window for window in self._windows if window.accepted_tick < outage.start_tick]
                waiting = [(window.start_tick, window.stop_tick) for window in earlier]
                lookbacks = subtract_ranges(clip_ranges(self.ranges, MIN_TICK, outage.end_tick), waiting)
                gaps += [Gap(*tick_range, outage.reason) for tick_range in lookbacks]
        refused = subtract_ranges(
            clip_ranges(self.ranges, MIN_TICK, refusal_tick), self.list_admitted_ranges(min_priority)
        )
        gaps += [Gap(*tick_range, GapReason.STORAGE_FULL) for tick_range in refused]
        return select_gaps(sorted(gaps, key=lambda gap: _UNSAVABLE_REASONS.index(gap.reason)))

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
