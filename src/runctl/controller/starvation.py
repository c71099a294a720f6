"""Tells whether this process is starved of CPU time. Times are passed in; nothing here does I/O.

A controller with 2% of a core still sends its heartbeats in time, so its peers see nothing wrong, while a command takes
it seconds. Only the controller itself can tell. Its timers fire late, and its own CPU time does not explain the delay.
A controller that is merely busy is late too, but its CPU time explains that, and a successor would be just as busy.
"""

import math
from collections import deque
from typing import NamedTuple

from runctl.model.timing import STALL_TOLERANCE_S

WINDOW_S = 1.0
# A process is starved if it waits for over this fraction of the window, and computes for under the second one.
MIN_WAIT_FRACTION = 0.6
MAX_CPU_FRACTION = 0.15
# A standby needs little CPU time, so it can seem well under a limit that starved it when it was active. Without this
# delay, controllers that are all limited would pass the term around forever.
RECOVERY_DELAY_S = 30.0


class Interval(NamedTuple):
    duration_s: float
    cpu_time_s: float
    # The time for which the process was due to run and did not.
    wait_s: float


class StarvationDetector:
    def __init__(self, sample_interval_s: float) -> None:
        """The caller's timer calls `record_sample` every `sample_interval_s`. Further calls are allowed."""
        self._sample_interval_s = sample_interval_s
        self._intervals: deque[Interval] = deque()
        self._sample_time: float | None = None
        self._cpu_time_s = 0.0
        self._starved_time = -math.inf
        self.is_starved = False
        self.was_recently_starved = False

    def record_sample(self, now: float, cpu_time_s: float) -> None:
        if self._sample_time is not None and now > self._sample_time:
            self._add_interval(now - self._sample_time, cpu_time_s - self._cpu_time_s)
        self._sample_time, self._cpu_time_s = now, cpu_time_s
        self.is_starved = (
            sum(interval.wait_s for interval in self._intervals) > MIN_WAIT_FRACTION * WINDOW_S
            and sum(interval.cpu_time_s for interval in self._intervals) < MAX_CPU_FRACTION * WINDOW_S
        )
        if self.is_starved:
            self._starved_time = now
        self.was_recently_starved = now - self._starved_time < RECOVERY_DELAY_S

    def _add_interval(self, duration_s: float, cpu_time_s: float) -> None:
        wait_s = max(0.0, duration_s - self._sample_interval_s - cpu_time_s)
        # A process that wakes from one long pause is not starved, so no single interval may fill the window.
        weight = min(1.0, STALL_TOLERANCE_S / duration_s)
        self._intervals.append(Interval(weight * duration_s, weight * cpu_time_s, weight * wait_s))
        excess_s = sum(interval.duration_s for interval in self._intervals) - WINDOW_S
        while excess_s >= self._intervals[0].duration_s:
            excess_s -= self._intervals.popleft().duration_s
