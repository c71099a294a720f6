"""Builds the batches of live followers: from the rings, and for ticks that have left them from storage or as gaps.

A raw stream can fill a front-end's link, which a dump's look-back needs too. So a slot's raw ring is not read while its
writers are behind. Reduced streams are a small fraction of the link and are always read, so that a failure of storage
does not stop the trigger as well.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable

from runctl.followers.background_reads import BackgroundReads
from runctl.followers.following import BATCH_BYTES, SavedBatch, SavedBatchReader, has_unlocated_range, sort_blocks
from runctl.followers.ring_reader import RingBatch, RingReader
from runctl.followers.saved_source import FollowerSource
from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.frontend.replies import RingGeometry
from runctl.frontend.routes import build_routes
from runctl.model.blocks import Block, LogId, LogRange, build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    clip_ranges,
    floor_to_grid,
    intersect_ranges,
    subtract_ranges,
    to_ticks,
)
from runctl.node.context import NodeContext
from runctl.protocol.following import BACKLOG_AGE_TICKS
from runctl.protocol.frontend import MAX_LATENCY_TICKS
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

# The rings' data waits at most this long for that of other sources.
STORAGE_WAIT_S = 0.05
# Once one front-end has been read, the others get further requests for this long.
FRONTEND_WAIT_S = 0.2
# The next API server may be down, which delays the rings' data. So followers are sent on only this often.
REDIRECT_INTERVAL_S = 2.0


class LiveSource:
    def __init__(
        self, context: NodeContext, get_spec: Callable[[], ClusterSpec], clock: ProcessClock, saved: FollowerSource
    ) -> None:
        self._server_name = context.node.server.name
        self._get_spec = get_spec
        self._clock = clock
        self._saved = saved
        self._frontend_peers = PeerPool(context.frontend_network)
        # The readers are rebuilt when the spec changes, because it gives their routes.
        self._readers: dict[Address, RingReader] = {}
        self._readers_spec: ClusterSpec | None = None
        self._saved_reader = SavedBatchReader()
        self._expired_reads = BackgroundReads(STORAGE_WAIT_S)
        self._gap_reads = BackgroundReads(STORAGE_WAIT_S)
        # The logs whose latest read from storage was partial.
        self._failed_logs: set[LogId] = set()
        self._redirect_time = -math.inf

    def close(self) -> None:
        self._frontend_peers.close()
        self._saved_reader.close()
        self._expired_reads.close()
        self._gap_reads.close()

    async def read_batch(self, unread: list[LogRange]) -> SavedBatch:
        """Return parts of `unread`, by slot and tick. Raise UnreachableError if this server can read no ring."""
        if (present_tick := self._clock.get_present_tick()) is None:
            raise UnreachableError(f"no front-end has answered the API server on {self._server_name} yet")
        spec = self._get_spec()
        geometry = RingGeometry(to_ticks(spec.ring_depth_s), spec.grid_ticks)
        groups: defaultdict[RingReader, list[LogRange]] = defaultdict(list)
        readers = self._get_readers(spec)
        raw_logs = {(slot, stream) for slot, stream, _, _ in unread if stream is Stream.RAW}
        backlog_tick = Tick(present_tick - BACKLOG_AGE_TICKS - to_ticks(spec.flush_interval_s))
        backlogged_logs = await self._saved.find_backlogged_logs(raw_logs, backlog_tick) if raw_logs else set()
        deferred = []
        for log_range in unread:
            if (log_range.slot, log_range.stream) in backlogged_logs:
                deferred.append(log_range)
            elif slot := spec.slots_by_id.get(log_range.slot):
                groups[readers[slot.frontend]].append(log_range)
        ring_batches = await _read_frontends(groups, geometry)
        blocks: list[Block] = []
        empty_batch = RingBatch([], self._estimate_oldest_tick(geometry))
        expired = _list_expired_ranges(deferred, empty_batch)
        for ranges, ring_batch in zip(groups.values(), ring_batches, strict=True):
            ring_batch = ring_batch or empty_batch
            blocks += ring_batch.blocks
            expired += _list_expired_ranges(ranges, ring_batch)
        if groups and not any(ring_batches):
            # The fault may be this server's link. The error sends the client to another API server.
            raise UnreachableError(f"the API server on {self._server_name} cannot read the ring of any followed slot")
        gaps = {
            LogRange(block.slot, block.stream, block.start_tick, block.end_tick): block.gap_reason
            for block in blocks
            if block.gap_reason
        }
        expired_blocks, gap_blocks = await asyncio.gather(
            self._expired_reads.take_blocks(expired, lambda: self._read_expired_ranges(expired)),
            self._gap_reads.take_blocks(list(gaps), lambda: self._resolve_ring_gaps(gaps)),
        )
        blocks = sort_blocks([*(block for block in blocks if not block.gap_reason), *expired_blocks, *gap_blocks])
        return SavedBatch(blocks, self._decide_redirect([*expired, *gaps]))

    def _decide_redirect(self, stored_ranges: list[LogRange]) -> bool:
        """Return whether a follower that needs `stored_ranges` from storage should try another API server."""
        has_failed = any((slot, stream) in self._failed_logs for slot, stream, _, _ in stored_ranges)
        if is_due := has_failed and get_monotonic_time() >= self._redirect_time + REDIRECT_INTERVAL_S:
            self._redirect_time = get_monotonic_time()
        return is_due

    def _get_readers(self, spec: ClusterSpec) -> dict[Address, RingReader]:
        if spec is not self._readers_spec:
            self._readers_spec = spec
            self._readers = {
                frontend: RingReader(frontend, list(routes), self._clock, self._frontend_peers, self._saved.peers)
                for frontend, routes in build_routes(spec, self._server_name, always_relay=True).items()
            }
        return self._readers

    def _estimate_oldest_tick(self, geometry: RingGeometry) -> Tick:
        """Return a tick before which a front-end that was not read certainly holds nothing."""
        passed_tick = self._clock.get_passed_tick() or MIN_TICK
        return floor_to_grid(passed_tick - geometry.depth_ticks - MAX_LATENCY_TICKS, geometry.grid_ticks)

    async def _resolve_ring_gaps(self, gaps: dict[LogRange, GapReason]) -> list[Block]:
        """A front-end that has restarted reports its whole ring as a gap, also the ticks that a writer read before."""
        start_ticks = {(slot, stream): start_tick for slot, stream, start_tick, _ in sorted(gaps, reverse=True)}
        unsaved = await self._saved.find_unsaved_ranges(start_ticks)
        blocks, possibly_saved = [], []
        for (slot, stream, start_tick, end_tick), reason in gaps.items():
            confirmed = clip_ranges(unsaved.get((slot, stream), []), start_tick, end_tick)
            blocks += [build_gap_block(slot, stream, Gap(*part, reason)) for part in confirmed]
            # The rest of a partly confirmed gap waits for the next batch. In a lasting gap it is the newest part,
            # which the writers are about to confirm too.
            if not confirmed:
                possibly_saved.append(LogRange(slot, stream, start_tick, end_tick))
        if possibly_saved:
            with contextlib.suppress(TransportError):
                blocks += await self._read_expired_ranges(possibly_saved)
        return blocks

    async def _read_expired_ranges(self, expired: list[LogRange]) -> list[Block]:
        """A requested tick that is not saved yet stays unread, because a writer may still hold it in memory."""
        log_ids = {(slot, stream) for slot, stream, _, _ in expired}
        try:
            logs = await self._saved.open_logs(expired)
        except TransportError:
            self._failed_logs |= log_ids
            raise
        blocks = []
        for slot, stream, start_tick, end_tick in expired:
            if log := logs.get((slot, stream)):
                undecided = clip_ranges([*log.layout.pending, (log.layout.saved_tick, MAX_TICK)], start_tick, end_tick)
                unrequested = intersect_ranges(undecided, log.unrequested_ranges)
                blocks += [build_gap_block(slot, stream, Gap(*part, GapReason.NOT_REQUESTED)) for part in unrequested]
        batch = await self._saved_reader.read_batch(logs, expired)
        if batch.is_partial or has_unlocated_range(logs, expired):
            self._failed_logs |= log_ids
        else:
            self._failed_logs -= log_ids
        return blocks + batch.blocks


async def _read_frontends(groups: dict[RingReader, list[LogRange]], geometry: RingGeometry) -> list[RingBatch | None]:
    """A front-end behind a slow link never catches up, so it must not be read until it has."""
    deadline = math.inf

    async def read_frontend(reader: RingReader, ranges: list[LogRange]) -> RingBatch | None:
        nonlocal deadline
        batch = await reader.read_ranges(ranges, geometry, max_bytes, lambda: get_monotonic_time() > deadline)
        if batch:
            deadline = min(deadline, get_monotonic_time() + FRONTEND_WAIT_S)
        return batch

    max_bytes = BATCH_BYTES // max(1, len(groups))
    return await asyncio.gather(*map(read_frontend, groups, groups.values()))


def _list_expired_ranges(ranges: list[LogRange], ring_batch: RingBatch) -> list[LogRange]:
    """Return the parts of `ranges` that left the ring before they were read."""
    old_ranges = [log_range for log_range in ranges if log_range.start_tick < ring_batch.oldest_tick]
    if not old_ranges:
        return []
    read_ranges: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    for block in ring_batch.blocks:
        read_ranges[block.slot, block.stream].append((block.start_tick, block.end_tick))
    return [
        LogRange(slot, stream, *part)
        for slot, stream, start_tick, end_tick in old_ranges
        for part in subtract_ranges([(start_tick, min(end_tick, ring_batch.oldest_tick))], read_ranges[slot, stream])
    ]
