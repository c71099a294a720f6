"""Fetches missing or damaged ticks from other nodes, for the log reconciler, repair and evacuation."""

import asyncio
import logging

from runctl.model.identifiers import Address
from runctl.model.ticks import TickRange, intersect_ranges, merge_ranges
from runctl.protocol.storage import AppendResult, CopyProgress, CopyRange, GetInventory, Priority, ReadLog
from runctl.storage.batch import are_chunks_valid, count_payload_bytes
from runctl.storage.group_commit import FIRST_RANK, LAST_RANK
from runctl.storage.service import StorageService
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

READ_BYTES = 2 * 2**20
READ_TIMEOUT_S = 3.0
STEP_DURATION_S = 0.25


class RangeCopier:
    def __init__(self, service: StorageService, peers: PeerPool) -> None:
        self._service = service
        self._peers = peers
        self._loop = asyncio.get_running_loop()

    async def copy_range(self, request: CopyRange) -> CopyProgress:
        """Raise RefusedError if this node cannot store the copy."""
        copied_ticks = 0
        for source in request.sources:
            if copied_ticks or not self._list_missing(request):
                break
            try:
                copied_ticks = await self._copy_from_source(request, source)
            except UnreachableError as error:
                logger.warning(
                    "cannot copy slot=%d stream=%s from source=%s: %s", request.slot, request.stream, source, error
                )
        self._service.check_disk()
        return CopyProgress(self._service.boot_id, copied_ticks, self._list_missing(request))

    def _list_missing(self, request: CopyRange) -> list[TickRange]:
        log_id = request.slot, request.stream
        return self._service.log.index.list_missing_ranges(log_id, request.start_tick, request.end_tick)

    async def _fetch_held_ranges(self, request: CopyRange, source: Address) -> list[TickRange]:
        inventory = await self._peers.call(source, GetInventory([(request.slot, request.stream)]), READ_TIMEOUT_S)
        return merge_ranges((held.start_tick, held.end_tick) for log in inventory.logs for held in log.held)

    async def _copy_from_source(self, request: CopyRange, source: Address) -> int:
        # The source may have holes too, so ask what it holds: two incomplete copies can complete each other.
        held = await self._fetch_held_ranges(request, source)
        deadline = self._loop.time() + STEP_DURATION_S
        copied_ticks = 0
        while (available := intersect_ranges(held, self._list_missing(request))) and self._loop.time() < deadline:
            start_time = self._loop.time()
            tick_count = await self._copy_prefix(request, available[0], source)
            if not tick_count:
                # The read may have revealed damage to the source, which can still serve the ticks after it.
                previous, held = held, await self._fetch_held_ranges(request, source)
                if held == previous:
                    break
            copied_ticks += tick_count
            if request.priority is not Priority.ESSENTIAL:
                # Leave both disks idle at least half of the time. A busy disk answers slowly, so the pause is longer.
                await asyncio.sleep(self._loop.time() - start_time)
        return copied_ticks

    async def _copy_prefix(self, request: CopyRange, tick_range: TickRange, source: Address) -> int:
        """Return the number of ticks copied."""
        log_id = request.slot, request.stream
        chunks = (await self._peers.call(source, ReadLog(*log_id, *tick_range, READ_BYTES), READ_TIMEOUT_S)).chunks
        if not chunks or not are_chunks_valid(chunks):
            return 0
        epoch = max(chunk.epoch for chunk in chunks)
        result = await self._service.committer.submit_write(
            lambda batch: batch.add_chunks(log_id, chunks, epoch, request.priority),
            count_payload_bytes(chunks),
            FIRST_RANK if request.priority is Priority.ESSENTIAL else LAST_RANK,
        )
        if result is not AppendResult.SYNCED:
            raise RefusedError(f"the copy of slot={request.slot} stream={request.stream} was refused: {result}", result)
        return chunks[-1].end_tick - chunks[0].start_tick
