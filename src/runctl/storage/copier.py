"""Fetches missing or damaged ticks from other replicas. Repair, refill after a rollback and evacuation all use it."""

import asyncio
import logging
from functools import partial

from runctl.model.identifiers import Address
from runctl.model.segments import SegmentId
from runctl.model.ticks import TickRange, clip_ranges, subtract_ranges
from runctl.protocol.storage import AppendResult, CopyProgress, CopySegment, GetInventory, ReadSegment
from runctl.storage.admission import Batch, verify_chunks
from runctl.storage.service import StorageService
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

READ_BYTES = 2 * 2**20
READ_TIMEOUT_S = 3.0
STEP_DURATION_S = 0.25


class SegmentCopier:
    def __init__(self, service: StorageService, peers: PeerPool) -> None:
        self._service = service
        self._peers = peers
        self._loop = asyncio.get_running_loop()

    async def copy_segment(self, request: CopySegment) -> CopyProgress:
        """Raise RefusedError if this node cannot store the copy."""
        copied_ticks = 0
        for source in request.sources:
            if copied_ticks or not self._list_missing(request):
                break
            try:
                copied_ticks = await self._copy_from_source(request, source)
            except UnreachableError as error:
                logger.warning("cannot copy segment=%s from source=%s: %s", request.segment_id, source, error)
        return CopyProgress(copied_ticks)

    def _list_missing(self, request: CopySegment) -> list[TickRange]:
        index = self._service.log.index
        start_tick = max(request.start_tick, index.get_trimmed_tick(request.segment_id))
        return subtract_ranges([(start_tick, request.end_tick)], index.list_readable_ranges(request.segment_id))

    async def _copy_from_source(self, request: CopySegment, source: Address) -> int:
        # The source may have holes too, so ask what it holds: two incomplete copies can complete each other.
        inventory = await self._peers.call(source, GetInventory([request.segment_id]), READ_TIMEOUT_S)
        held = [held_range for segment in inventory.segments for held_range in segment.ranges]
        deadline = self._loop.time() + STEP_DURATION_S
        copied_ticks = 0
        while (start_time := self._loop.time()) < deadline:
            available = [part for missing in self._list_missing(request) for part in clip_ranges(held, *missing)]
            tick_count = await self._copy_prefix(request.segment_id, available[0], source) if available else 0
            if not tick_count:
                break
            copied_ticks += tick_count
            # Leave both disks idle at least half of the time. A busy disk answers slowly, which lengthens the pause.
            await asyncio.sleep(self._loop.time() - start_time)
        return copied_ticks

    async def _copy_prefix(self, segment_id: SegmentId, tick_range: TickRange, source: Address) -> int:
        """Return the number of ticks copied."""
        reply = await self._peers.call(source, ReadSegment(segment_id, *tick_range, READ_BYTES), READ_TIMEOUT_S)
        chunks = reply.chunks
        if not chunks or verify_chunks(chunks):
            return 0
        admit = partial(Batch.admit_copy, segment_id=segment_id, chunks=chunks)
        result = await self._service.committer.submit_write(admit, sum(len(chunk.data) for chunk in chunks))
        if result is not AppendResult.SYNCED:
            raise RefusedError(f"the copy of segment={segment_id} was refused: {result}", result)
        return chunks[-1].end_tick - chunks[0].start_tick
