"""Shares the event loop between the writers' reports and everything else.

An etcd request takes about ten iterations of the loop, and times out if each of them applies every writer's report. A
writer awaits the reply before it sends another report, so a queue that grows also lowers their rate.
"""

import asyncio
from collections import deque
from collections.abc import Callable

from runctl.controller.servers.detector import ObserverClock
from runctl.protocol.leases import ReportProgress

# One iteration of the event loop applies this fraction of the queue, so that a report waits for few iterations too.
SLICE_FRACTION = 0.1
MIN_SLICE_SIZE = 6


class ReportQueue:
    def __init__(self, clock: ObserverClock, apply_report: Callable[[ReportProgress, float], None]) -> None:
        """`apply_report` also gets the time of the report's arrival."""
        self._clock = clock
        self._apply_report = apply_report
        self._loop = asyncio.get_running_loop()
        self._entries: deque[tuple[float, ReportProgress, asyncio.Future[None]]] = deque()

    def add_report(self, message: ReportProgress) -> asyncio.Future[None]:
        if not self._entries:
            self._loop.call_soon(self._apply_slice)
        self._entries.append((self._clock.time, message, self._loop.create_future()))
        return self._entries[-1][2]

    def get_applied_time(self) -> float:
        """Return the time before which every report that arrived has been applied."""
        return self._entries[0][0] if self._entries else self._clock.time

    def _apply_slice(self) -> None:
        slice_size = max(MIN_SLICE_SIZE, round(SLICE_FRACTION * len(self._entries)))
        entries = [self._entries.popleft() for _ in range(min(slice_size, len(self._entries)))]
        if self._entries:
            self._loop.call_soon(self._apply_slice)
        for arrival_time, message, reply in entries:
            reply.set_result(None)
            self._apply_report(message, arrival_time)
