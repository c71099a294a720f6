"""Keeps background disk work out of the seconds of a failover."""

import asyncio
import math

QUIET_PERIOD_S = 2.0
# Continuous failovers must not stop repair, because that is when a missing copy matters most.
MAX_DEFERRAL_S = 10.0
# Between two slices of a long computation, so that the event loop handles messages meanwhile.
SLICE_INTERVAL_S = 0.005


class FailoverPacer:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        # The bounds of the latest series of failovers that had no quiet period between them.
        self._first_failover_time = self._last_failover_time = -math.inf

    def record_failover(self) -> None:
        now = self._loop.time()
        if now - self._last_failover_time > QUIET_PERIOD_S:
            self._first_failover_time = now
        self._last_failover_time = now

    def compute_deferral(self) -> float:
        """Return the time for which background work must still wait."""
        resume_time = min(self._last_failover_time + QUIET_PERIOD_S, self._first_failover_time + MAX_DEFERRAL_S)
        return max(0.0, resume_time - self._loop.time())

    async def wait_until_quiet(self) -> None:
        while (remaining_s := self.compute_deferral()) >= 0.001:
            await asyncio.sleep(remaining_s)


def measure_iteration() -> asyncio.Future[float]:
    """Return the future duration of the event loop's current iteration, the caller's own work included."""
    loop = asyncio.get_running_loop()
    start_time = loop.time()

    async def compute_duration() -> float:
        return loop.time() - start_time

    return loop.create_task(compute_duration())
