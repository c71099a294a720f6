"""Reads one long log with several requests at once.

A page ends wherever its size limit falls, so the next request has to wait for it. But no fragment crosses a multiple of
`grid_ticks`, so the slices between such ticks can be read independently.
"""

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future

from runctl.client.log_reads import LogReader
from runctl.model.blocks import Block, LogRange
from runctl.model.ticks import ceil_to_grid

SLICE_BYTES = 8 * 2**20
# A slice is at least one grid interval, and the rate may rise in it. The rest of a larger one is read page by page.
MAX_SLICE_BYTES = 64 * 2**20


class SliceReader:
    def __init__(
        self, read_logs: LogReader, executor: Executor, grid_ticks: int, get_slice_count: Callable[[], int]
    ) -> None:
        """`get_slice_count` returns how many slices of one log may be in memory now."""
        self._read_logs = read_logs
        self._executor = executor
        self._grid_ticks = grid_ticks
        self._get_slice_count = get_slice_count

    def iterate_pages(self, log_range: LogRange, previous_page: list[Block]) -> Iterator[list[Block]]:
        """Yield a prefix of `log_range`, which follows `previous_page`. It ends when reading ahead no longer pays."""
        slices: deque[tuple[LogRange, Future[list[Block]]]] = deque()
        next_tick, slice_ticks = log_range.start_tick, _estimate_slice_ticks(previous_page)
        while True:
            slice_count = self._get_slice_count()
            while slice_ticks and slice_count > max(1, len(slices)) and next_tick < log_range.end_tick:
                end_tick = min(log_range.end_tick, ceil_to_grid(next_tick + slice_ticks, self._grid_ticks))
                part = log_range._replace(start_tick=next_tick, end_tick=end_tick)
                slices.append((part, self._executor.submit(self._read_slice, part)))
                next_tick = end_tick
            if not slices:
                return
            part, future = slices.popleft()
            page = future.result()
            yield page
            while page[-1].end_tick < part.end_tick:
                page = self._read_logs([part._replace(start_tick=page[-1].end_tick)])
                yield page
            slice_ticks = _estimate_slice_ticks(page)

    def _read_slice(self, part: LogRange) -> list[Block]:
        blocks = self._read_logs([part])
        while blocks[-1].end_tick < part.end_tick and sum(len(block.payload) for block in blocks) < MAX_SLICE_BYTES:
            blocks += self._read_logs([part._replace(start_tick=blocks[-1].end_tick)])
        return blocks


def _estimate_slice_ticks(blocks: list[Block]) -> int:
    """Return the ticks that hold SLICE_BYTES at the rate of `blocks`, or 0 if they have no payload."""
    data_blocks = [block for block in blocks if not block.gap_reason]
    payload_bytes = sum(len(block.payload) for block in data_blocks)
    tick_count = sum(block.end_tick - block.start_tick for block in data_blocks)
    return -(-tick_count * SLICE_BYTES // payload_bytes) if payload_bytes else 0
