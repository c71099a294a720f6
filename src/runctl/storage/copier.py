"""Copies missing or damaged ticks between nodes, for the log reconciler, repair and evacuation.

An extent can be as short as one flush. So one read and one disk sync serve as many ranges, of any logs, as fit in
READ_BYTES, and the source reads the next part while the target syncs the previous one.
"""

import asyncio
import logging
from collections import deque
from itertools import islice

from runctl.model.blocks import LogRange
from runctl.model.chunks import Chunk
from runctl.model.identifiers import Address
from runctl.model.ticks import TickSet
from runctl.protocol.storage import (
    AppendResult,
    CopyProgress,
    CopyRanges,
    GetInventory,
    Priority,
    RangeData,
    ReadLog,
    ReadRanges,
)
from runctl.storage.batch import CommitBatch, are_chunks_valid, count_payload_bytes
from runctl.storage.group_commit import FIRST_RANK, LAST_RANK
from runctl.storage.reader import MAX_READ_CHUNK_COUNT, read_chunks
from runctl.storage.service import StorageService
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

READ_BYTES = 4 * 2**20
MAX_READ_RANGE_COUNT = 128
READ_TIMEOUT_S = 3.0
STEP_DURATION_S = 0.25

# A range, and the chunks that a source has returned for a prefix of it.
ReadResult = tuple[LogRange, list[Chunk]]


async def read_ranges(service: StorageService, request: ReadRanges) -> RangeData:
    """The source's side of a copy."""
    await service.committer.yield_to_backlog()
    results = []
    remaining_bytes, chunk_count = request.max_bytes, 0
    for log_range in request.ranges:
        chunks = await read_chunks(service.log, ReadLog(*log_range, remaining_bytes))
        results.append(chunks)
        remaining_bytes -= count_payload_bytes(chunks)
        chunk_count += len(chunks)
        if remaining_bytes <= 0 or chunk_count >= MAX_READ_CHUNK_COUNT:
            break
    return RangeData(results)


class RangeCopier:
    """The target's side of a copy."""

    def __init__(self, service: StorageService, peers: PeerPool) -> None:
        self._service = service
        self._peers = peers
        self._loop = asyncio.get_running_loop()

    async def copy_ranges(self, request: CopyRanges) -> CopyProgress:
        """Raise RefusedError if this node cannot store the copy."""
        copied_ticks = 0
        for source in request.sources:
            if copied_ticks or not self._list_missing(request):
                break
            try:
                copied_ticks = await self._copy_from_source(request, source)
            except UnreachableError as error:
                logger.warning("cannot copy %d ranges from source=%s: %s", len(request.ranges), source, error)
        self._service.check_disk()
        return CopyProgress(self._service.boot_id, copied_ticks, self._list_missing(request))

    def _list_missing(self, request: CopyRanges) -> list[LogRange]:
        return [
            LogRange(slot, stream, *missing)
            for slot, stream, start_tick, end_tick in request.ranges
            for missing in self._service.log.index.list_missing_ranges((slot, stream), start_tick, end_tick)
        ]

    async def _fetch_available_ranges(self, request: CopyRanges, source: Address) -> list[LogRange]:
        """The source may have holes too, so ask what it holds: two incomplete copies can complete each other."""
        logs = sorted({(log_range.slot, log_range.stream) for log_range in request.ranges})
        inventory = await self._peers.call(source, GetInventory(logs), READ_TIMEOUT_S)
        held_ticks = {
            (log.slot, log.stream): TickSet((held.start_tick, held.end_tick) for held in log.held)
            for log in inventory.logs
        }
        return [
            LogRange(slot, stream, *available)
            for slot, stream, start_tick, end_tick in self._list_missing(request)
            for available in held_ticks[slot, stream].list_present_ranges(start_tick, end_tick)
        ]

    async def _copy_from_source(self, request: CopyRanges, source: Address) -> int:
        """Return the number of ticks copied."""
        deadline = self._loop.time() + READ_TIMEOUT_S
        previous: list[LogRange] = []
        # A read that returns nothing may have revealed damage to the source, which can still serve the ticks after it.
        while (available := await self._fetch_available_ranges(request, source)) != previous:
            copied_ticks = await self._transfer_ranges(deque(available), source, request.priority)
            if copied_ticks or self._loop.time() > deadline:
                return copied_ticks
            previous = available
        return 0

    async def _transfer_ranges(self, unread: deque[LogRange], source: Address, priority: Priority) -> int:
        """Copy for about STEP_DURATION_S, and return the number of ticks copied."""
        deadline = self._loop.time() + STEP_DURATION_S
        copied_ticks = 0
        results: list[ReadResult] = []
        while unread and self._loop.time() < deadline:
            tick_count, results = await asyncio.gather(
                self._store_results(results, priority), self._read_next_ranges(unread, source)
            )
            copied_ticks += tick_count
        return copied_ticks + await self._store_results(results, priority)

    async def _read_next_ranges(self, unread: deque[LogRange], source: Address) -> list[ReadResult]:
        """Remove from `unread` the ticks that are returned, and the ranges that the source cannot read."""
        request = ReadRanges(list(islice(unread, MAX_READ_RANGE_COUNT)), READ_BYTES)
        reply = await self._peers.call(source, request, READ_TIMEOUT_S)
        results, remainders = [], []
        for chunks in reply.results:
            log_range = unread.popleft()
            if chunks and are_chunks_valid(chunks):
                results.append((log_range, chunks))
                if chunks[-1].end_tick < log_range.end_tick:
                    remainders.append(log_range._replace(start_tick=chunks[-1].end_tick))
        unread.extendleft(reversed(remainders))
        return results

    async def _store_results(self, results: list[ReadResult], priority: Priority) -> int:
        """Return the number of ticks synced."""
        if not results:
            return 0

        def add_results(batch: CommitBatch) -> list[AppendResult]:
            return [
                batch.add_chunks((slot, stream), chunks, max(chunk.epoch for chunk in chunks), priority)
                for (slot, stream, _, _), chunks in results
            ]

        payload_bytes = sum(count_payload_bytes(chunks) for _, chunks in results)
        rank = FIRST_RANK if priority is Priority.ESSENTIAL else LAST_RANK
        outcomes = await self._service.committer.submit_write(add_results, payload_bytes, rank)
        for ((slot, stream, _, _), _), outcome in zip(results, outcomes, strict=True):
            if outcome is not AppendResult.SYNCED:
                raise RefusedError(f"the copy of slot={slot} stream={stream} was refused: {outcome}", outcome)
        return sum(chunks[-1].end_tick - chunks[0].start_tick for _, chunks in results)
