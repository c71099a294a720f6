"""A level-triggered wake-up for loops that reconcile from state."""

import asyncio
from collections.abc import Callable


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
