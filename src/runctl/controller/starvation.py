"""Tells whether this process is starved of CPU time. Nothing here does I/O.

A controller with 2% of a core still sends its heartbeats in time, so its peers see nothing wrong, while a command takes
it seconds. Only the controller itself can tell. Its timers fire late, and its own CPU time does not explain the delay.
A controller that is merely busy is late too, but its CPU time explains that, and a successor would be just as busy.

A standby needs little CPU time, so its timers can be on time under a limit that would starve it as the active one.
Controllers that are all limited would then pass the term around forever. So while any of them is starved, the others
probe: they compute for a moment, and measure what share of a core they get.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from runctl.model.timing import STALL_TOLERANCE_S

WINDOW_S = 1.0
# A process is starved if it waits for over this fraction of the window, and computes for under the second one.
MIN_WAIT_FRACTION = 0.6
MAX_CPU_FRACTION = 0.15
# A probe computes for about 40 ms, in steps between which other tasks run. It fails if it has not finished after the
# timeout, and got less than this fraction of a core.
PROBE_STEP_COUNT = 100
PROBE_STEP_ADDITION_COUNT = 20_000
PROBE_TIMEOUT_S = 0.2
MIN_PROBE_CPU_FRACTION = 0.25
PROBE_INTERVAL_S = 2.0
# A process has recovered once it has not been starved for this long, and has passed the probes of that time.
RECOVERY_DELAY_S = 6.0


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

    async def probe_cpu_share(self, read_cpu_time: Callable[[], float]) -> None:
        """A failed probe sets `was_recently_starved` with the next sample."""
        get_time = asyncio.get_running_loop().time
        start_time, start_cpu_time_s = get_time(), read_cpu_time()
        for _ in range(PROBE_STEP_COUNT):
            sum(range(PROBE_STEP_ADDITION_COUNT))
            await asyncio.sleep(0)
            if (duration_s := get_time() - start_time) > PROBE_TIMEOUT_S:
                if read_cpu_time() - start_cpu_time_s < MIN_PROBE_CPU_FRACTION * duration_s:
                    self._starved_time = get_time()
                return

    def _add_interval(self, duration_s: float, cpu_time_s: float) -> None:
        wait_s = max(0.0, duration_s - self._sample_interval_s - cpu_time_s)
        # A process that wakes from one long pause is not starved, so no single interval may fill the window.
        weight = min(1.0, STALL_TOLERANCE_S / duration_s)
        self._intervals.append(Interval(weight * duration_s, weight * cpu_time_s, weight * wait_s))
        excess_s = sum(interval.duration_s for interval in self._intervals) - WINDOW_S
        while excess_s >= self._intervals[0].duration_s:
            excess_s -= self._intervals.popleft().duration_s
