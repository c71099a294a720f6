"""Reads that outlive the follower's request which started them, so that a slow source delays no other data.

A follower repeats its unread ranges in each request. A later request therefore finds the read by the starts of its
ranges, and takes the result.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from runctl.model.blocks import Block, LogId, LogRange
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick, TickRange, subtract_ranges
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# Bounds the memory of results that no request has taken.
MAX_READ_COUNT = 64
RESULT_RETENTION_S = 60.0

RangeStarts = frozenset[tuple[SlotId, Stream, Tick]]
BlockReader = Callable[[], Awaitable[list[Block]]]


@dataclass(eq=False)
class _Read:
    task: asyncio.Task[list[Block]]
    # Requests wait for `task` until this time.
    wait_deadline: float


class BackgroundReads:
    def __init__(self, wait_s: float, max_read_count: int = MAX_READ_COUNT) -> None:
        """Requests wait for the first `wait_s` of a read, and not at all for a retry."""
        self._wait_s = wait_s
        self._max_read_count = max_read_count
        self._reads: dict[RangeStarts, _Read] = {}

    def close(self) -> None:
        while self._reads:
            self._reads.popitem()[1].task.cancel()

    def has_read(self, log_range: LogRange) -> bool:
        """Return whether a read of `log_range` alone is in progress, or has a result that no request has taken."""
        return frozenset([(log_range.slot, log_range.stream, log_range.start_tick)]) in self._reads

    async def take_blocks(self, ranges: Sequence[LogRange], read_blocks: BlockReader) -> list[Block]:
        """Return the blocks of `ranges` that are ready. Call `read_blocks` unless a read of them is in progress."""
        if not ranges:
            return []
        starts = frozenset((slot, stream, start_tick) for slot, stream, start_tick, _ in ranges)
        key = next((other for other in self._reads if other <= starts), starts)
        read = self._reads.get(key)
        if read is None or (read.task.done() and not read.task.exception() and not read.task.result()):
            self._reads.pop(key, None)
            key, read = starts, self._start_read(starts, read_blocks, 0.0 if read else self._wait_s)
        await asyncio.wait([read.task], timeout=max(0.0, read.wait_deadline - asyncio.get_running_loop().time()))
        if not read.task.done() or read.task.cancelled():
            return []
        if read.task.exception() or read.task.result():
            self._discard_read(key, read.wait_deadline)
        return _select_blocks(read.task.result(), ranges)

    def _start_read(self, key: RangeStarts, read_blocks: BlockReader, wait_s: float) -> _Read:
        async def run_read() -> list[Block]:
            try:
                return await read_blocks()
            except TransportError as error:
                logger.debug("a follower cannot locate its data yet: %s", error)
                return []
            finally:
                loop.call_later(RESULT_RETENTION_S, self._discard_read, key, wait_deadline)

        if len(self._reads) >= self._max_read_count:
            self._reads.pop(next(iter(self._reads))).task.cancel()
        loop = asyncio.get_running_loop()
        wait_deadline = loop.time() + wait_s
        read = self._reads[key] = _Read(asyncio.create_task(run_read()), wait_deadline)
        return read

    def _discard_read(self, key: RangeStarts, wait_deadline: float) -> None:
        """`wait_deadline` identifies the read. A timer that held the read itself would keep its blocks in memory."""
        if key in self._reads and self._reads[key].wait_deadline == wait_deadline:
            del self._reads[key]


def _select_blocks(blocks: list[Block], ranges: Sequence[LogRange]) -> list[Block]:
    """Another follower may have started the read, with ranges that end later."""
    unread: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    for slot, stream, start_tick, end_tick in ranges:
        unread[slot, stream].append((start_tick, end_tick))
    return [
        block
        for block in blocks
        if not subtract_ranges([(block.start_tick, block.end_tick)], unread[block.slot, block.stream])
    ]
