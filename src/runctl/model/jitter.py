"""How late another process may be before this one does its work again. Time is passed in; there is no I/O.

Repeated work makes an overloaded cluster later still. So the allowance doubles with each recent false alarm.
"""

import math

from runctl.model.timing import JITTER_S, STALL_TIMEOUT_S

# Up to this many recent false alarms change nothing, so that an occasional one does not slow a failover.
TOLERATED_ALARM_COUNT = 3
ALARM_DECAY_S = 20.0
_MAX_ALARM_COUNT = TOLERATED_ALARM_COUNT + math.log2(STALL_TIMEOUT_S / JITTER_S)


class JitterEstimator:
    def __init__(self) -> None:
        self.min_allowance_s = JITTER_S
        self._alarm_count, self._alarm_time = 0.0, -math.inf

    def set_min_allowance(self, min_allowance_s: float) -> None:
        self.min_allowance_s = min_allowance_s

    def get_allowance(self, now: float) -> float:
        if self._alarm_count <= TOLERATED_ALARM_COUNT:
            return self.min_allowance_s
        factor = math.exp2(max(0.0, self._count_alarms(now) - TOLERATED_ALARM_COUNT))
        return min(factor * self.min_allowance_s, STALL_TIMEOUT_S)

    def record_late_answer(self, due_time: float, now: float) -> None:
        """The alarm was false if an allowance could have prevented it. A stall of this process counts only once."""
        if now - due_time < STALL_TIMEOUT_S and now - self._alarm_time > JITTER_S:
            self._alarm_count, self._alarm_time = min(self._count_alarms(now) + 1, _MAX_ALARM_COUNT), now

    def _count_alarms(self, now: float) -> float:
        return self._alarm_count * math.exp((self._alarm_time - now) / ALARM_DECAY_S)
