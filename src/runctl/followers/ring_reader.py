"""Reads the rings of one front-end for live followers: directly if this server is cabled to it, or else by a relay.

Saves come first. A read is small, it is sent by one route at a time, and an API server has one in flight per front-end,
however many followers it serves. So a writer's read never queues behind much live data.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from runctl.archive.tables import convert_chunks
from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.frontend.replies import ReplyChecker, RingGeometry
from runctl.model.blocks import Block, LogRange
from runctl.model.identifiers import Address
from runctl.model.ticks import MAX_TICK, TICKS_PER_SECOND, Tick, ceil_to_grid
from runctl.protocol.following import RelayRingReads
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

# The limits of one request to a front-end.
READ_BYTES = 2**20
READ_TICKS = TICKS_PER_SECOND // 2
READ_TIMEOUT_S = 0.6
PROBE_TIMEOUT_S = 0.3
# Batches wait this long for a first or a new route. After that they omit the front-end until one is found.
ROUTE_WAIT_S = 0.2


class RingBatch(NamedTuple):
    blocks: list[Block]
    # Earlier ticks have left the ring.
    oldest_tick: Tick


class RingReader:
    def __init__(
        self,
        frontend: Address,
        routes: Sequence[Address],
        clock: ProcessClock,
        frontend_peers: PeerPool,
        relay_peers: PeerPool,
    ) -> None:
        """`routes` are in order of preference. Each is `frontend` itself, or a readout process that is cabled to it."""
        self._frontend = frontend
        self._routes = routes
        self._clock = clock
        self._frontend_peers = frontend_peers
        self._relay_peers = relay_peers
        self._checker = ReplyChecker(frontend, clock.state)
        self._lock = asyncio.Lock()
        self._route: Address | None = routes[0] if routes else None
        self._failure_time = -math.inf
        self._search: asyncio.Task[None] | None = None

    async def read_ranges(
        self, ranges: list[LogRange], geometry: RingGeometry, max_bytes: int, is_overdue: Callable[[], bool]
    ) -> RingBatch | None:
        """Return about `max_bytes` of what the rings hold of `ranges`, or None if the front-end cannot be read now.

        No further request is sent once `is_overdue`.
        """
        batch, newest_tick = None, MAX_TICK
        blocks: list[Block] = []
        while ranges and max_bytes > 0 and (data := await self._read_rings(ranges, geometry, is_overdue)):
            # What the rings get during this call is left for the next one.
            newest_tick = min(newest_tick, data.newest_tick)
            batch = RingBatch(blocks, data.oldest_tick)
            remainders = []
            for log_range, chunks in zip(ranges, data.results, strict=True):
                if chunks:
                    blocks += convert_chunks(log_range.slot, log_range.stream, chunks)
                    max_bytes -= sum(len(chunk.data) for chunk in chunks)
                    if chunks[-1].end_tick < min(log_range.end_tick, newest_tick):
                        remainders.append(log_range._replace(start_tick=chunks[-1].end_tick))
            ranges = remainders
        return batch

    async def _read_rings(
        self, ranges: list[LogRange], geometry: RingGeometry, is_overdue: Callable[[], bool]
    ) -> RingData | None:
        async with self._lock:
            if is_overdue() or (route := await self._wait_for_route()) is None:
                return None
            reads, request_time = self._plan_reads(ranges, geometry), get_monotonic_time()
            try:
                reply = await self._send_reads(route, reads, READ_TIMEOUT_S)
            except TransportError:
                self._route, self._failure_time = None, get_monotonic_time()
                self._start_search([other for other in self._routes if other != route])
                return None
            return self._checker.check_reply(reads, reply, geometry, request_time, get_monotonic_time())

    def _plan_reads(self, ranges: list[LogRange], geometry: RingGeometry) -> list[RingRead]:
        oldest_tick = (self._clock.get_present_tick() or 0) - geometry.depth_ticks
        reads = []
        for slot, stream, start_tick, end_tick in ranges:
            limit_tick = ceil_to_grid(max(start_tick, oldest_tick) + READ_TICKS, geometry.grid_ticks)
            reads.append(RingRead(slot, stream, start_tick, min(end_tick, limit_tick), READ_BYTES // len(ranges)))
        return reads

    async def _send_reads(self, route: Address, reads: list[RingRead], timeout_s: float) -> RingData:
        if route == self._frontend:
            return await self._frontend_peers.call(route, ReadRings(reads, is_live=True), timeout_s)
        return await self._relay_peers.call(route, RelayRingReads(self._frontend, reads), timeout_s)

    async def _wait_for_route(self) -> Address | None:
        if self._route is None:
            wait_s = max(0, self._failure_time + ROUTE_WAIT_S - get_monotonic_time())
            await asyncio.wait([self._start_search(self._routes)], timeout=wait_s)
        elif self._route != self._frontend and self._frontend in self._routes:
            # A relay costs a writer CPU time, so it is left as soon as the direct route works again.
            self._start_search([self._frontend])
        return self._route

    def _start_search(self, routes: Sequence[Address]) -> asyncio.Task[None]:
        if self._search is None or self._search.done():
            self._search = asyncio.create_task(self._search_route(routes))
        return self._search

    async def _search_route(self, routes: Sequence[Address]) -> None:
        for route in routes:
            with contextlib.suppress(TransportError):
                await self._send_reads(route, [], PROBE_TIMEOUT_S)
                self._route = route
                return
