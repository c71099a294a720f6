"""Limits the time that read-only queries take from the event loop, so that clients cannot delay a failover."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

import msgspec

from runctl.protocol.base import Message

RequestT = TypeVar("RequestT", bound=Message)
ResultT = TypeVar("ResultT")

# Each kind of query gets this fraction of the time, averaged over BURST_INTERVAL_S.
MAX_LOOP_FRACTION = 0.1
BURST_INTERVAL_S = 0.5
# Below the timeouts of the API's calls.
MAX_DELAY_S = 0.4


class QueryThrottle(Generic[RequestT, ResultT]):
    """A handler whose replies are computed after their requests arrive. Equal requests that wait share one reply."""

    def __init__(self, compute_reply: Callable[[RequestT], ResultT]) -> None:
        self._compute_reply = compute_reply
        self._loop = asyncio.get_running_loop()
        self._lock = asyncio.Lock()
        # By encoded request.
        self._batch: dict[bytes, tuple[RequestT, asyncio.Future[ResultT]]] = {}
        self._latest_task: asyncio.Task[None] | None = None
        self._ready_time = float("-inf")

    def __call__(self, _connection: object, request: RequestT) -> Awaitable[ResultT]:
        if not self._batch:
            self._latest_task = asyncio.create_task(self._answer_batch())
        _, reply = self._batch.setdefault(msgspec.msgpack.encode(request), (request, self._loop.create_future()))
        return asyncio.shield(reply)

    async def _answer_batch(self) -> None:
        async with self._lock:
            if (delay_s := self._ready_time - self._loop.time()) > 0:
                await asyncio.sleep(delay_s)
            batch, self._batch = self._batch, {}
            start_time = self._loop.time()
            for request, reply in batch.values():
                try:
                    reply.set_result(self._compute_reply(request))
                except Exception as error:
                    reply.set_exception(error)
                await asyncio.sleep(0)
            # This includes the loop's other work, so queries also yield to that.
            cost_s = self._loop.time() - start_time
            ready_time = max(self._ready_time, start_time - BURST_INTERVAL_S) + cost_s / MAX_LOOP_FRACTION
            self._ready_time = min(ready_time, self._loop.time() + MAX_DELAY_S)
