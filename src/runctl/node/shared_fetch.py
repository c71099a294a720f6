"""Lets many clients that poll the same thing cost no more than one."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Generic, TypeVar
from weakref import WeakValueDictionary

import msgspec

from runctl.transport.connection import Connection, MessageT

ResultT = TypeVar("ResultT")


class SharedFetch(Generic[ResultT]):
    """Runs `fetch` for any number of callers, one run at a time. The runs start at least `interval_s` apart."""

    def __init__(self, fetch: Callable[[], Coroutine[None, None, ResultT]], interval_s: float = 0.0) -> None:
        self._fetch = fetch
        self._interval_s = interval_s
        self._earliest_time = float("-inf")
        self._lock = asyncio.Lock()
        self._next_task: asyncio.Task[ResultT] | None = None
        self._started_task: asyncio.Task[ResultT] | None = None

    def join_fetch(self) -> asyncio.Task[ResultT]:
        """Return the task of the run in progress, or else of a new run."""
        return self._started_task if self._started_task and not self._started_task.done() else self.request_fetch()

    def request_fetch(self) -> asyncio.Task[ResultT]:
        """Return the task of a run that has not started yet."""
        if self._next_task is None:
            self._next_task = asyncio.create_task(self._run_fetch())
        return self._next_task

    async def _run_fetch(self) -> ResultT:
        get_time = asyncio.get_running_loop().time
        async with self._lock:
            if (delay_s := self._earliest_time - get_time()) > 0:
                await asyncio.sleep(delay_s)
            self._earliest_time = get_time() + self._interval_s
            self._started_task, self._next_task = self._next_task, None
            return await self._fetch()


def share_replies(
    build_reply: Callable[[MessageT], Coroutine[None, None, ResultT]],
) -> Callable[[Connection, MessageT], Awaitable[ResultT]]:
    """Return a handler with which equal requests share a reply. It is begun after all of them have arrived."""
    # By encoded request, while anyone waits for its reply.
    fetches: WeakValueDictionary[bytes, SharedFetch[ResultT]] = WeakValueDictionary()

    def handle_request(_: Connection, request: MessageT) -> Awaitable[ResultT]:
        fetch = fetches.setdefault(msgspec.msgpack.encode(request), SharedFetch(partial(build_reply, request)))
        return asyncio.shield(fetch.request_fetch())

    return handle_request
