"""Long computations, which must neither block the event loop nor outlive their request."""

import asyncio
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


async def consume_in_thread(function: Callable[[Iterable[ItemT]], ResultT], items: Iterable[ItemT]) -> ResultT:
    """Return `function(items)`. A thread cannot be cancelled, so a cancellation makes its next item raise instead."""
    is_cancelled = threading.Event()

    def iterate_items() -> Iterator[ItemT]:
        for item in items:
            if is_cancelled.is_set():
                raise InterruptedError("the request was cancelled")
            yield item

    try:
        return await asyncio.to_thread(function, iterate_items())
    finally:
        is_cancelled.set()
