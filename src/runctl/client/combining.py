"""Combines the concurrent calls of many threads into a few requests."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from runctl.api.errors import OutcomeUnknownError

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


@dataclass(eq=False)
class _Call(Generic[ItemT, ResultT]):
    items: list[ItemT]
    size: int
    results: Future[list[ResultT]] = field(default_factory=Future)


class CallCombiner(Generic[ItemT, ResultT]):
    """It has no thread: the caller that is first in the queue sends the others' items with its own."""

    def __init__(self, send_items: Callable[[list[ItemT]], list[ResultT]], max_size: int, concurrency: int) -> None:
        """`send_items` returns one result for each item. The sizes of the calls in one request sum to `max_size`."""
        self._send_items = send_items
        self._max_size = max_size
        self._free_count = concurrency
        self._queue: deque[_Call[ItemT, ResultT]] = deque()
        self._changed = threading.Condition()

    def submit_items(self, items: list[ItemT], size: int) -> list[ResultT]:
        call: _Call[ItemT, ResultT] = _Call(items, size)
        if calls := self._wait_for_turn(call):
            try:
                results = iter(self._send_items([item for other in calls for item in other.items]))
                for other in calls:
                    other.results.set_result([next(results) for _ in other.items])
            except BaseException as error:
                shared_error = error if isinstance(error, Exception) else OutcomeUnknownError("it was interrupted")
                for other in (other for other in calls if not other.results.done()):
                    other.results.set_exception(shared_error)
                raise
            finally:
                with self._changed:
                    self._free_count += 1
                    self._changed.notify_all()
        return call.results.result()

    def _wait_for_turn(self, call: _Call[ItemT, ResultT]) -> list[_Call[ItemT, ResultT]]:
        """Return the calls that this thread must send, or none if another thread has taken `call`."""
        with self._changed:
            self._queue.append(call)
            calls: list[_Call[ItemT, ResultT]] = []
            try:
                self._changed.wait_for(lambda: call.results.running() or call.results.done() or self._is_next(call))
                size = 0
                while (calls or self._is_next(call)) and self._queue:
                    size += self._queue[0].size
                    if calls and size > self._max_size:
                        break
                    calls.append(self._queue.popleft())
                    calls[-1].results.set_running_or_notify_cancel()
            except BaseException:
                if call in self._queue:
                    self._queue.remove(call)
                self._changed.notify_all()
                raise
            if calls:
                self._free_count -= 1
                self._changed.notify_all()
            return calls

    def _is_next(self, call: _Call[ItemT, ResultT]) -> bool:
        return bool(self._free_count and self._queue and self._queue[0] is call)
