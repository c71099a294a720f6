"""Runs blocking calls for an event loop, at two thirds of the CPU time per call of `run_in_executor`."""

import asyncio
import contextlib
from collections.abc import Callable
from queue import SimpleQueue
from threading import Thread
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


def _run_call(call: Callable[[], object]) -> tuple[object, Exception | None]:
    """An error refers to this frame. If the frame referred to the future, that cycle would keep the call's buffers."""
    try:
        return call(), None
    except Exception as error:
        return None, error


class ThreadPool:
    """Threads start on demand. Only the event loop's thread may call the methods."""

    def __init__(self, max_thread_count: int, name: str) -> None:
        self._max_thread_count = max_thread_count
        self._name = name
        self._calls: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]] | None] = SimpleQueue()
        self._threads: list[Thread] = []
        self._pending_count = 0

    def submit_call(self, call: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
        """Cancelling the result does not cancel `call`."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._pending_count += 1
        if len(self._threads) < min(self._pending_count, self._max_thread_count):
            self._threads.append(Thread(target=self._run_calls, name=self._name, daemon=True))
            self._threads[-1].start()
        self._calls.put((call, future))
        return future

    def close(self) -> None:
        """Wait for the submitted calls."""
        for _ in self._threads:
            self._calls.put(None)
        while self._threads:
            self._threads.pop().join()

    def _run_calls(self) -> None:
        while submitted := self._calls.get():
            call, future = submitted
            outcome = _run_call(call)
            # The loop may have been closed.
            with contextlib.suppress(RuntimeError):
                future.get_loop().call_soon_threadsafe(self._finish_call, future, *outcome)
            # An idle thread must not keep the call's buffers.
            del submitted, call, future, outcome

    def _finish_call(self, future: asyncio.Future[Any], result: object, error: Exception | None) -> None:
        self._pending_count -= 1
        if future.cancelled():
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(error)
