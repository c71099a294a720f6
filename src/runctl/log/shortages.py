"""Which lost ticks a lack of readout capacity explains. It does no I/O.

Invariant: a tick is `no_capacity` only if the shortage lasted from its request until it left the ring. A tick that had
waited before, or that a writer could read afterwards, was lost because capture was too slow. For example, on starved
servers a slot can be without a writer for one second of a ten-second backlog.
"""

from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, ceil_to_grid, floor_to_grid, to_ticks
from runctl.model.timing import STALL_TIMEOUT_S


def find_shortage_start(present_tick: Tick, detection_delay_s: float) -> Tick:
    """Return the first tick that a shortage can have kept unsaved, if it took `detection_delay_s` to notice it."""
    return Tick(max(MIN_TICK, present_tick - to_ticks(detection_delay_s + STALL_TIMEOUT_S)))


def list_shortage_gaps(start_tick: Tick, end_tick: Tick, ring_depth_ticks: int, grid_ticks: int) -> list[Gap]:
    """Return the ticks that were produced and left the ring between `start_tick` and `end_tick`, as zero or one gap.

    `end_tick` is MAX_TICK while the shortage lasts. A writer that then gets the slot may take STALL_TIMEOUT_S to start.
    """
    if end_tick < MAX_TICK:
        end_tick = ceil_to_grid(end_tick - ring_depth_ticks + to_ticks(STALL_TIMEOUT_S), grid_ticks)
    start_tick = floor_to_grid(start_tick, grid_ticks)
    return [Gap(start_tick, end_tick, GapReason.NO_CAPACITY)] if start_tick < end_tick else []


class ShortageTracker:
    """Keeps the latest period in which a writer had no room for a slot, and heard nobody who could take it."""

    def __init__(self) -> None:
        self._start_tick = self._end_tick = MIN_TICK

    def record_state(self, lacks_capacity: bool, present_tick: Tick) -> None:
        """`present_tick` is MIN_TICK while the clock is unknown."""
        if self._end_tick == MAX_TICK and not lacks_capacity:
            self._end_tick = present_tick
        elif self._end_tick < MAX_TICK and lacks_capacity and present_tick:
            self._start_tick, self._end_tick = find_shortage_start(present_tick, STALL_TIMEOUT_S), MAX_TICK

    def discard_shortage(self) -> None:
        """Call this on hearing a preceding writer, which may only be starved, or a controller, which knows better."""
        if self._end_tick == MAX_TICK:
            self._end_tick = MIN_TICK

    def list_gaps(self, ring_depth_ticks: int, grid_ticks: int) -> list[Gap]:
        return (
            list_shortage_gaps(self._start_tick, self._end_tick, ring_depth_ticks, grid_ticks) if self._end_tick else []
        )
