"""Tells whether this process is starved of CPU time. Nothing here does I/O.

A controller with 2% of a core still sends its heartbeats in time, so its peers see nothing wrong, while a command takes
it seconds. Only the controller itself can tell. Its timers fire late, and its own CPU time does not explain the delay.
A controller that is merely busy is late too, but its CPU time explains that, and a successor would be just as busy.

A standby needs little CPU time, so its timers can be on time under a limit that would starve it as the active one.
Controllers that are all limited would then pass the term around forever. So while the active one is starved, all of
them probe: they compute for a moment, and measure what share of a core they get. A standby that is limited too is
still the better controller if its share is several times as large.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from operator import add, sub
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
# A limited successor needs this fraction of a core, and this multiple of the active controller's. Two probes under the
# same limit can differ by a factor of 2, because they last only two periods of a cgroup's quota.
MIN_SUCCESSOR_CPU_FRACTION = 0.05
MIN_SUCCESSOR_CPU_RATIO = 3.0


class Interval(NamedTuple):
    duration_s: float
    cpu_time_s: float
    # The time for which the process was due to run and did not.
    wait_s: float


class ProbeResult(NamedTuple):
    end_time: float
    cpu_fraction: float


class StarvationDetector:
    def __init__(self, sample_interval_s: float) -> None:
        """The caller's timer calls `record_sample` every `sample_interval_s`. Further calls are allowed."""
        self._sample_interval_s = sample_interval_s
        self._intervals: deque[Interval] = deque()
        self._total = Interval(0.0, 0.0, 0.0)
        self._sample_time: float | None = None
        self._cpu_time_s = 0.0
        self._starved_time = -math.inf
        # Those of the last RECOVERY_DELAY_S.
        self._probes: deque[ProbeResult] = deque()
        self.is_starved = False
        self.was_recently_starved = False

    def record_sample(self, now: float, cpu_time_s: float) -> None:
        if self._sample_time is not None and now > self._sample_time:
            self._add_interval(now - self._sample_time, cpu_time_s - self._cpu_time_s)
        self._sample_time, self._cpu_time_s = now, cpu_time_s
        total = self._total
        self.is_starved = total.wait_s > MIN_WAIT_FRACTION * WINDOW_S and total.cpu_time_s < MAX_CPU_FRACTION * WINDOW_S
        if self.is_starved:
            self._starved_time = now
        self.was_recently_starved = now - self._starved_time < RECOVERY_DELAY_S
        while self._probes and now - self._probes[0].end_time > RECOVERY_DELAY_S:
            self._probes.popleft()

    def compute_cpu_fraction(self) -> float:
        """Return the mean fraction of a core that the recent probes got, or 0 if there was no probe."""
        return sum(probe.cpu_fraction for probe in self._probes) / max(1, len(self._probes))

    def compute_successor_cpu_fraction(self) -> float:
        """Return the fraction of a core with which a limited peer would serve the term better than this process."""
        if not self._probes:
            return math.inf
        return max(MIN_SUCCESSOR_CPU_FRACTION, MIN_SUCCESSOR_CPU_RATIO * self.compute_cpu_fraction())

    async def probe_cpu_share(self, read_cpu_time: Callable[[], float]) -> None:
        """A failed probe sets `was_recently_starved` with the next sample."""
        get_time = asyncio.get_running_loop().time
        start_time, start_cpu_time_s = get_time(), read_cpu_time()
        for _ in range(PROBE_STEP_COUNT):
            sum(range(PROBE_STEP_ADDITION_COUNT))
            await asyncio.sleep(0)
            if (duration_s := get_time() - start_time) > PROBE_TIMEOUT_S:
                break
        cpu_fraction = (read_cpu_time() - start_cpu_time_s) / duration_s if duration_s else 1.0
        self._probes.append(ProbeResult(get_time(), cpu_fraction))
        if duration_s > PROBE_TIMEOUT_S and cpu_fraction < MIN_PROBE_CPU_FRACTION:
            self._starved_time = get_time()

    def _add_interval(self, duration_s: float, cpu_time_s: float) -> None:
        wait_s = max(0.0, duration_s - self._sample_interval_s - cpu_time_s)
        # A process that wakes from one long pause is not starved, so no single interval may fill the window.
        weight = min(1.0, STALL_TOLERANCE_S / duration_s)
        self._intervals.append(Interval(weight * duration_s, weight * cpu_time_s, weight * wait_s))
        self._total = Interval(*map(add, self._total, self._intervals[-1]))
        while self._total.duration_s - WINDOW_S >= self._intervals[0].duration_s:
            self._total = Interval(*map(sub, self._total, self._intervals.popleft()))
