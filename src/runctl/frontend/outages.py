"""Which lost ticks an outage explains, although the front-end has sent no gap for them. It does no I/O.

They are those that left the ring while there was evidence of the outage: an unusable reply, or silence that other
servers confirm. A writer's own timeouts are no evidence, because they look the same when the writer is cut off. They
only continue a confirmed outage until the next confirmation is due, and only while the writer has not been paused.
"""

import math
from typing import NamedTuple

from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, ceil_to_grid, floor_to_grid, to_ticks

# An outage begins up to this long before its first evidence, but not before the last usable reply. Without further
# evidence, it lasts at most this long.
OUTAGE_MARGIN_S = 3.0
# When a fault ends, a writer needs this long to read the ticks that are about to leave the ring.
RESUME_DELAY_S = 0.5


class RingObservation(NamedTuple):
    time: float
    # The tick that was leaving the ring at `time`.
    expiring_tick: Tick
    grid_ticks: int

    @property
    def resume_tick(self) -> Tick:
        """The first tick that a writer can save if its fault ends at `time`."""
        return ceil_to_grid(self.expiring_tick + to_ticks(RESUME_DELAY_S), self.grid_ticks)


class OutageTracker:
    """Keeps the latest outage of a whole front-end, or of one of its slots."""

    def __init__(self, reason: GapReason) -> None:
        self._reason = reason
        self._start_tick = self._end_tick = MIN_TICK
        self.is_open = False
        self.evidence_time = -math.inf

    def record_evidence(self, observation: RingObservation, usable_time: float) -> None:
        """The front-end was down at the time of `observation`. It worked at `usable_time`."""
        time, expiring_tick, grid_ticks = observation
        if time - self.evidence_time >= 2 * OUTAGE_MARGIN_S:
            lead_ticks = to_ticks(min(OUTAGE_MARGIN_S, max(0.0, time - usable_time)))
            self._start_tick = self._end_tick = floor_to_grid(max(0, expiring_tick - lead_ticks), grid_ticks)
        if time >= self.evidence_time:
            self._end_tick = max(self._end_tick, observation.resume_tick)
            self.evidence_time, self.is_open = time, True

    def update_end(self, observation: RingObservation, has_recovered: bool, running_time: float) -> None:
        """Extend an open outage to `observation`. This process has run without a pause since `running_time`."""
        self.is_open &= running_time <= self.evidence_time > observation.time - OUTAGE_MARGIN_S
        if self.is_open:
            self._end_tick, self.is_open = observation.resume_tick, not has_recovered

    def list_gaps(self) -> list[Gap]:
        """Return the ticks of the latest outage, if there was one. They end at MAX_TICK while it lasts."""
        end_tick = MAX_TICK if self.is_open else self._end_tick
        return [Gap(self._start_tick, end_tick, self._reason)] if self._start_tick < end_tick else []
