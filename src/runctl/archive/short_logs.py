"""Reads one range of many logs for a single response, because a request costs more than reading a short log."""

import asyncio
from collections.abc import Sequence

from runctl.archive.source import READ_BYTES, SavedLog
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import Block
from runctl.model.ticks import Tick

CONCURRENT_LOG_COUNT = 8
# An unfinished log is abandoned at this size, which a single full read exceeds.
_MAX_LOG_BYTES = READ_BYTES // 2
# No read starts later than this, so the timeouts of an unresponsive copy do not add up within one request.
_START_TIMEOUT_S = 2.0


async def read_complete_logs(logs: Sequence[SavedLog], start_tick: Tick, end_tick: Tick, max_bytes: int) -> list[Block]:
    """Return the blocks of [start_tick, end_tick) of each log that is short, saved and readable, and omit the others.

    No read starts after `max_bytes` have been read.
    """
    loop = asyncio.get_running_loop()
    deadline = loop.time() + _START_TIMEOUT_S
    total_bytes = 0

    async def read_complete_log(log: SavedLog) -> list[Block]:
        nonlocal total_bytes
        blocks: list[Block] = []
        position, log_bytes = start_tick, 0
        while position < end_tick:
            is_over_limit = log_bytes >= _MAX_LOG_BYTES or total_bytes >= max_bytes or loop.time() > deadline
            if is_over_limit or log.layout.find_readable_end(position) < end_tick:
                return []
            try:
                new_blocks = await log.read_blocks(position, end_tick)
            except UnreadableRangeError:
                return []
            new_bytes = sum(block.size_bytes for block in new_blocks)
            log_bytes += new_bytes
            total_bytes += new_bytes
            blocks += new_blocks
            position = blocks[-1].end_tick
        return blocks

    # If the first log is long, the others probably are too, and reading their prefixes would be wasted.
    if not logs or not (result := await read_complete_log(logs[0])):
        return []
    for index in range(1, len(logs), CONCURRENT_LOG_COUNT):
        for blocks in await asyncio.gather(*map(read_complete_log, logs[index : index + CONCURRENT_LOG_COUNT])):
            result += blocks
    return result
