"""Lets any number of followers wait for newly saved data at the cost of one periodic query to the controller."""

import asyncio
import contextlib

from runctl.archive.source import DataSource, SavedLog
from runctl.model.blocks import LogRange
from runctl.node.signals import Signal
from runctl.transport.errors import TransportError

_POLL_INTERVAL_S = 0.2


class SavedTickWatcher:
    """Call `run` in a task."""

    def __init__(self, source: DataSource) -> None:
        self.source = source
        self._waiters: dict[asyncio.Future[SavedLog], tuple[LogRange, bool]] = {}
        self._waiter_added = Signal()

    async def wait_for_data(
        self, log_range: LogRange, timeout_s: float, include_pending: bool = False
    ) -> SavedLog | None:
        """Return the log once the start of `log_range` is saved, or None after `timeout_s`.

        With `include_pending`, the start may also be pending, if a later tick is saved.
        """
        future: asyncio.Future[SavedLog] = asyncio.get_running_loop().create_future()
        self._waiters[future] = log_range, include_pending
        self._waiter_added.notify()
        try:
            await asyncio.wait([future], timeout=timeout_s)
        finally:
            del self._waiters[future]
        return future.result() if future.done() else None

    async def run(self) -> None:
        while True:
            while not self._waiters:
                await self._waiter_added.wait()
            waiters = dict(self._waiters)
            with contextlib.suppress(TransportError):
                logs = await self.source.open_logs([log_range for log_range, _ in waiters.values()])
                for future, ((slot, stream, start_tick, _), include_pending) in waiters.items():
                    if log := logs.get((slot, stream)):
                        end_tick = (
                            log.layout.saved_tick if include_pending else log.layout.find_readable_end(start_tick)
                        )
                        if end_tick > start_tick and not future.done():
                            future.set_result(log)
            await asyncio.sleep(_POLL_INTERVAL_S)
