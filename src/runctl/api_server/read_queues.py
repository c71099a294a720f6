"""Bounds the reads that run at once, so that their load does not delay alerts and commands, which never queue."""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Iterator

from starlette.types import ASGIApp, Receive, Scope, Send

from runctl.api.errors import UnavailableError
from runctl.api.schemas.base import API_PREFIX
from runctl.api_server.context import ApiContext
from runctl.node.signals import Broadcast

ALERT_PATHS = frozenset({f"{API_PREFIX}/alerts", f"{API_PREFIX}/alerts/notice"})
MAX_QUEUE_LENGTH = 200
# A read yields to alerts for at most this long, so that a stream of them does not starve it.
MAX_ALERT_WAIT_S = 0.5
# The first five cost almost nothing. The others wait or run for long, so their routes queue the costly part.
_UNQUEUED_PATH_PATTERN = re.compile(
    rf"{API_PREFIX}/(identity|clock|status|slots|replica/share|verify|data|slots/[^/]+/log|files/[^/]+/content)"
)


class AlertPriority:
    def __init__(self) -> None:
        self._alert_count = 0
        self._alert_ended = Broadcast()

    @contextlib.contextmanager
    def track_alert(self) -> Iterator[None]:
        self._alert_count += 1
        try:
            yield
        finally:
            self._alert_count -= 1
            self._alert_ended.notify()

    async def wait_for_alerts(self) -> None:
        await self._alert_ended.wait_until(lambda: not self._alert_count, MAX_ALERT_WAIT_S)


class ReadQueue:
    def __init__(self, name: str, concurrency: int, timeout_s: float, priority: AlertPriority) -> None:
        self._name = name
        self._semaphore = asyncio.Semaphore(concurrency)
        self._timeout_s = timeout_s
        self._priority = priority
        self._waiting_count = 0

    @contextlib.asynccontextmanager
    async def admit_read(self) -> AsyncIterator[None]:
        if self._waiting_count >= MAX_QUEUE_LENGTH:
            raise UnavailableError(f"{MAX_QUEUE_LENGTH} {self._name} are already queued; try again later")
        self._waiting_count += 1
        try:
            async with asyncio.timeout(self._timeout_s):
                await self._semaphore.acquire()
        except TimeoutError:
            raise UnavailableError(f"waited {self._timeout_s:g} s for other {self._name}; try again later") from None
        finally:
            self._waiting_count -= 1
        try:
            await self._priority.wait_for_alerts()
            yield
        finally:
            self._semaphore.release()


class ReadQueues:
    def __init__(self, _context: ApiContext) -> None:
        self.priority = AlertPriority()
        self.queries = ReadQueue("queries", 32, 30.0, self.priority)
        self.log_reads = ReadQueue("log reads", 16, 30.0, self.priority)
        # A trigger's reads do not queue behind exports.
        self.live_reads = ReadQueue("live reads", 32, 30.0, self.priority)
        self.verifications = ReadQueue("verifications", 2, 600.0, self.priority)


class ReadQueueMiddleware:
    """Queues each GET, and cancels it when its client disconnects."""

    def __init__(self, app: ASGIApp, queues: ReadQueues) -> None:
        self._app = app
        self._queues = queues

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["path"] in ALERT_PATHS:
            with self._queues.priority.track_alert():
                await self._app(scope, receive, send)
        elif scope["method"] == "GET" and "user" in scope:
            async with asyncio.TaskGroup() as group:
                read = group.create_task(self._run_read(scope, receive, send))
                # The server also reports a disconnection when the response is complete.
                while (await receive())["type"] != "http.disconnect":
                    pass
                read.cancel()
        else:
            await self._app(scope, receive, send)

    async def _run_read(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_unqueued = _UNQUEUED_PATH_PATTERN.fullmatch(scope["path"])
        async with contextlib.nullcontext() if is_unqueued else self._queues.queries.admit_read():
            await self._app(scope, receive, send)
