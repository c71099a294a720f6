"""Keeps one cell's slow controller from delaying a follower's data of other cells, or that which the writers locate."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from runctl.archive.source import SavedLog
from runctl.model.blocks import LogId, LogRange
from runctl.model.identifiers import CellId
from runctl.transport.errors import TransportError, UnreachableError

QUERY_WAIT_S = 1.0
# A late answer is discarded this long after its query began.
MAX_ANSWER_AGE_S = 10.0

CellLogs = dict[LogId, SavedLog]


class _Query(NamedTuple):
    ranges: Sequence[LogRange]
    start_time: float
    task: asyncio.Task[CellLogs | TransportError]


class SlowQueries:
    """A query that takes over QUERY_WAIT_S goes on in the background, and a later call for its cell gets the answer."""

    def __init__(self, open_logs: Callable[[Sequence[LogRange]], Awaitable[CellLogs]]) -> None:
        self._open_logs = open_logs
        self._queries: dict[CellId, _Query] = {}

    async def open_logs(self, cell: CellId, ranges: Sequence[LogRange]) -> CellLogs:
        """Return those logs of `ranges` that the answer covers. Raise TransportError if there is no answer yet."""
        now, query = asyncio.get_running_loop().time(), self._queries.pop(cell, None)
        if query is None or now - query.start_time > MAX_ANSWER_AGE_S:
            query = _Query(ranges, now, asyncio.create_task(self._run_query(ranges)))
            await asyncio.wait([query.task], timeout=QUERY_WAIT_S)
        if not query.task.done():
            self._queries[cell] = query
            raise UnreachableError(f"the controller of cell={cell} has not answered within {QUERY_WAIT_S:g} s")
        if isinstance(logs := query.task.result(), TransportError):
            raise logs
        # A layout shows the ticks before its query's start as not requested.
        query_tick = min(log_range.start_tick for log_range in query.ranges)
        log_ids = {(slot, stream) for slot, stream, start_tick, _ in ranges if start_tick >= query_tick}
        return {log_id: logs[log_id] for log_id in log_ids & logs.keys()}

    async def _run_query(self, ranges: Sequence[LogRange]) -> CellLogs | TransportError:
        try:
            return await self._open_logs(ranges)
        except TransportError as error:
            return error
