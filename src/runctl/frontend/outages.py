"""Which lost ticks count as `frontend_down`, although the front-end has sent no gap for them. It does no I/O.

They are those that left the ring while there was evidence of an outage: an unusable reply, or silence that other
servers confirm. A writer's own timeouts are no evidence, because they look the same when the writer is cut off.
"""

import math
from collections.abc import Iterable

from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, ceil_to_grid, floor_to_grid, to_ticks

# An outage begins up to this long before its first evidence, but not before the last usable reply. Reads resume up to
# this long after its last evidence.
OUTAGE_MARGIN_S = 3.0
# A writer that can read again needs this long for the oldest ticks, which may be of a dump that full disks still take.
RESUME_DELAY_S = 0.5


class OutageTracker:
    """Keeps the latest outage of a whole front-end, or of one of its slots."""

    def __init__(self) -> None:
        # The ticks that left the ring between the first and the last evidence, with the margins.
        self._start_tick = self._end_tick = MIN_TICK
        self._evidence_time = -math.inf

    def record_evidence(self, expiring_tick: Tick, grid_ticks: int, time: float, usable_time: float) -> None:
        """The front-end was down at `time`, when `expiring_tick` was leaving the ring. It worked at `usable_time`."""
        margin_ticks = to_ticks(OUTAGE_MARGIN_S)
        if time - self._evidence_time >= 2 * OUTAGE_MARGIN_S:
            lead_ticks = to_ticks(min(OUTAGE_MARGIN_S, max(0.0, time - usable_time)))
            self._start_tick = floor_to_grid(max(0, expiring_tick - lead_ticks), grid_ticks)
        if time >= self._evidence_time:
            self._end_tick, self._evidence_time = ceil_to_grid(expiring_tick + margin_ticks, grid_ticks), time

    def find_range(self, now: float) -> TickRange | None:
        """Return the ticks of the latest outage. They end at MAX_TICK while it may still last."""
        if self._evidence_time == -math.inf:
            return None
        return self._start_tick, MAX_TICK if now - self._evidence_time < OUTAGE_MARGIN_S else self._end_tick


def select_latest_outage(ranges: Iterable[TickRange | None]) -> TickRange | None:
    """Return the range that ends last, and of several such the longest."""
    return max(filter(None, ranges), key=lambda ticks: (ticks[1], -ticks[0]), default=None)


class OutageLimit:
    """Ends an outage early for a writer that can read the front-end again, and could not save for another cause.

    The margin after an outage is for writers to resume. Without this, it would also excuse full or failed storage.
    """

    def __init__(self) -> None:
        self._end_tick = MAX_TICK

    def record_state(self, has_frontend_fault: bool, can_save: bool, expiring_tick: Tick, grid_ticks: int) -> None:
        if has_frontend_fault:
            self._end_tick = MAX_TICK
        elif not can_save:
            self._end_tick = min(self._end_tick, ceil_to_grid(expiring_tick + to_ticks(RESUME_DELAY_S), grid_ticks))

    def limit_range(self, outage_range: TickRange | None) -> TickRange | None:
        # A limit before the outage is from an earlier one.
        if outage_range is None or self._end_tick <= outage_range[0]:
            return outage_range
        return outage_range[0], min(outage_range[1], self._end_tick)
