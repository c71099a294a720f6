"""Wake-ups: level-triggered ones for loops that reconcile from state, and futures that need no task."""

import asyncio
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import TypeVar

InputT = TypeVar("InputT")
ResultT = TypeVar("ResultT")


class Signal:
    """Notifications that arrive while the one waiter is busy are merged into one."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self, *_: object) -> None:
        """Accepts and ignores arguments, so that it can serve as any callback."""
        self._event.set()

    async def wait(self, timeout_s: float | None = None) -> None:
        """Return when notified since the previous return, or after `timeout_s`."""
        timer = None if timeout_s is None else asyncio.get_running_loop().call_later(timeout_s, self._event.set)
        try:
            if self._event.is_set():
                await asyncio.sleep(0)
            await self._event.wait()
        finally:
            if timer:
                timer.cancel()
        self._event.clear()


class Broadcast:
    """Wakes any number of tasks, each waiting for its own predicate."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self, *_: object) -> None:
        self._event.set()
        self._event.clear()

    async def wait_until(self, predicate: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Return whether `predicate` became true within `timeout_s`."""
        try:
            async with asyncio.timeout(timeout_s):
                while not predicate():
                    await self._event.wait()
        except TimeoutError:
            return False
        return True


@contextmanager
def prefetch_result(coroutine: Coroutine[object, None, ResultT]) -> Iterator[asyncio.Task[ResultT]]:
    """Run `coroutine` during the block. Its exception is raised only where the block awaits it."""
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        if not task.cancel() and not task.cancelled():
            task.exception()


def map_future(future: asyncio.Future[InputT], convert: Callable[[InputT], ResultT]) -> asyncio.Future[ResultT]:
    """Return a future of `convert(future.result())`. It costs less than a task, and cancelling it leaves `future`."""
    mapped: asyncio.Future[ResultT] = future.get_loop().create_future()

    def set_result(future: asyncio.Future[InputT]) -> None:
        if future.cancelled():
            mapped.cancel()
        elif not mapped.done():
            try:
                mapped.set_result(convert(future.result()))
            except Exception as error:
                mapped.set_exception(error)

    future.add_done_callback(set_result)
    return mapped
