"""What the slots must capture, as windows of detector time. Owners know nothing else about runs and dumps."""

from collections.abc import Iterable

from msgspec import Struct

from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK, Tick, TickRange, ceil_to_grid, merge_ranges, subtract_ranges

# An older trigger time is clamped to this age, or to the ring's depth if that is greater.
MAX_TRIGGER_AGE_S = 60.0
# Ticks that had less than this fraction of the ring left when their window was accepted count as requested too late.
LATE_FRACTION = 0.1


class Window(Struct, frozen=True, kw_only=True):
    """One unpaused interval of a run on one stream, or the interval of one alert."""

    stream: Stream
    start_tick: Tick
    stop_tick: Tick = MAX_TICK
    # The present tick when the command or alert was accepted. A look-back starts before it.
    accepted_tick: Tick
    # None means every module.
    modules: tuple[str, ...] | None = None
    is_dump: bool = False
    # A drill's data has the priority of a run's, so it cannot use the dump reserve. Releases up to 0.3.0 stored none.
    is_drill: bool = False
    # How long before `accepted_tick` its alert was sent. What left the ring meanwhile was requested in time.
    delay_ticks: int = 0

    def covers_stream(self, slot: SlotSpec, stream: Stream) -> bool:
        is_served = slot.resolve_stream(self.stream) is stream and stream in slot.streams
        return is_served and (self.modules is None or slot.module in self.modules)


class Exclusion(Struct, frozen=True, kw_only=True):
    slots: frozenset[SlotId]
    start_tick: Tick
    stop_tick: Tick = MAX_TICK
    applies_to_dumps: bool = True
    operator: str = ""
    reason: str = ""


class Schedule(Struct, frozen=True, kw_only=True):
    """A window stays listed until every slot that it covers has saved it."""

    version: int = 0
    windows: tuple[Window, ...] = ()
    exclusions: tuple[Exclusion, ...] = ()
    # Daemons remember the highest numbers that they have seen, which exposes a store restored from a backup.
    last_run_number: int = 0
    last_dump_number: int = 0

    def has_same_requests(self, other: "Schedule") -> bool:
        return set(self.windows) == set(other.windows) and self.exclusions == other.exclusions


class Proposal(Struct, frozen=True):
    """What a transaction that is being sent to etcd adds to the schedule with `base_version`."""

    base_version: int
    tick: Tick
    windows: tuple[Window, ...]
    # The slots whose exclusions end at `tick`.
    included_slots: frozenset[SlotId]
    # The slots that return to dumps at `tick`, and stay excluded from runs.
    dump_slots: frozenset[SlotId]


def compute_requested_ranges(schedule: Schedule, slot: SlotSpec, stream: Stream) -> list[TickRange]:
    """Return the ticks of `stream` that some window requests from `slot`."""
    exclusions = [exclusion for exclusion in schedule.exclusions if slot.slot in exclusion.slots]
    requested: list[TickRange] = []
    for window in schedule.windows:
        if window.covers_stream(slot, stream):
            excluded = [
                (exclusion.start_tick, exclusion.stop_tick)
                for exclusion in exclusions
                if exclusion.applies_to_dumps or not window.is_dump
            ]
            interval = [(window.start_tick, window.stop_tick)]
            requested += subtract_ranges(interval, excluded) if excluded else interval
    return merge_ranges(requested)


def list_timely_ranges(windows: Iterable[Window], ring_depth_ticks: int, grid_ticks: int) -> list[TickRange]:
    """Return the ticks of `windows` whose loss cannot be attributed to a late alert."""
    reach_ticks = int(ring_depth_ticks * (1 - LATE_FRACTION))
    return merge_ranges(
        (
            max(window.start_tick, ceil_to_grid(window.accepted_tick - window.delay_ticks - reach_ticks, grid_ticks)),
            window.stop_tick,
        )
        for window in windows
    )


def compute_max_lookback_s(spec: ClusterSpec) -> float:
    return max(MAX_TRIGGER_AGE_S, spec.ring_depth_s) + spec.dump.pretrigger_s
