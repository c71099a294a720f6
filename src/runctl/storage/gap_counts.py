"""Sums the stored gaps of a range from the index tables, without reading any chunk."""

import asyncio
from itertools import takewhile

from runctl.model.blocks import LogRange
from runctl.model.chunks import is_stored_gap_row
from runctl.model.gap_totals import sum_gaps
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import Tick
from runctl.protocol.storage import CountStoredGaps, GapTotals
from runctl.storage.log_files import LogFiles
from runctl.storage.node_index import Location
from runctl.storage.reader import iterate_rows
from runctl.transport.errors import RefusedError


async def count_stored_gaps(log: LogFiles, request: CountStoredGaps) -> GapTotals:
    return GapTotals([await _count_range(log, log_range) for log_range in request.ranges])


async def _count_range(log: LogFiles, log_range: LogRange) -> list[Gap]:
    gaps, position = [], log_range.start_tick
    while position < log_range.end_tick:
        if (location := log.index.find_location((log_range.slot, log_range.stream), position)) is None:
            raise RefusedError(f"the node lacks tick={position} of {log_range}")
        end_tick = min(location.end_tick, log_range.end_tick)
        if location.sequence.has_stored_gaps:
            gaps += await _count_location(log, location, position, end_tick)
            await asyncio.sleep(0)
        position = end_tick
    return sum_gaps(gaps)


async def _count_location(log: LogFiles, location: Location, start_tick: Tick, end_tick: Tick) -> list[Gap]:
    try:
        table = await log.read_table(location.sequence)
    except OSError as error:
        raise RefusedError(f"cannot read the index table of tick={start_tick}: {error}") from error
    rows = list(takewhile(lambda row: row.start_tick < end_tick, iterate_rows(table, start_tick)))
    if not rows or rows[-1].end_tick < end_tick:
        raise RefusedError(f"the index table of tick={start_tick} is incomplete")
    return sum_gaps(
        Gap(row.start_tick, row.end_tick, GapReason.PACKET_LOSS)
        for row in rows
        if is_stored_gap_row(row.size, row.end_tick, row.checksum)
    )
