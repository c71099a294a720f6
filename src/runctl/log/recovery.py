"""Fences an earlier owner's segment and finds an end that includes everything it saved.

A saved chunk is on every replica, and a fenced replica admits no more. So the end of one fenced replica is enough,
provided that its disk cannot have lost anything: it has not restarted and can read its whole tail (S4, S5).
Otherwise only the longest of all replicas is safe.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from runctl.log.replication import Replicator, SlowDiskCallback
from runctl.model.chunks import Chunk, clip_chunk, is_chunk_intact
from runctl.model.gaps import Gap
from runctl.model.identifiers import Epoch
from runctl.model.segments import Replica, Segment
from runctl.model.ticks import MAX_TICK, Tick
from runctl.protocol.storage import FenceEntry, Presence, ReadSegment
from runctl.transport.errors import TransportError, UnreachableError

RETRY_INTERVAL_S = 0.1


@dataclass(frozen=True)
class SegmentEnd:
    # Every replica has synced the segment up to this tick. `tail` follows it, and must be copied.
    replicated_tick: Tick
    tail: list[Chunk] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)
    is_authoritative: bool = False
    # A replica was declared lost, so saved data may be missing after the tail.
    is_declared_lost: bool = False

    @property
    def end_tick(self) -> Tick:
        return self.tail[-1].end_tick if self.tail else self.replicated_tick


def decide_segment_end(answers: Sequence[SegmentEnd], replica_count: int) -> SegmentEnd | None:
    """Return None while the replicas' `answers` do not prove where the segment ends."""
    for answer in answers:
        if answer.is_authoritative:
            return answer
    if len(answers) < replica_count:
        return None
    longest = max(answers, key=lambda answer: answer.end_tick)
    return replace(longest, is_declared_lost=any(answer.is_declared_lost for answer in answers))


async def recover_segment(
    replicator: Replicator, segment: Segment, epoch: Epoch, on_slow_disk: SlowDiskCallback
) -> SegmentEnd:
    """Wait for as long as it takes."""
    queries = [
        asyncio.create_task(_query_replica(replicator, segment, item, epoch, on_slow_disk)) for item in segment.replicas
    ]
    try:
        while True:
            answers = [query.result() for query in queries if query.done()]
            if end := decide_segment_end(answers, len(queries)):
                return end
            await asyncio.wait([query for query in queries if not query.done()], return_when=asyncio.FIRST_COMPLETED)
    finally:
        for query in queries:
            query.cancel()


async def _query_replica(
    replicator: Replicator, segment: Segment, replica: Replica, epoch: Epoch, on_slow_disk: SlowDiskCallback
) -> SegmentEnd:
    while True:
        try:
            return await _fence_replica(replicator, segment, replica, epoch, on_slow_disk)
        except TransportError:
            node = replicator.selector.nodes.get(replica.node)
            if node and node.is_declared_lost:
                return SegmentEnd(segment.start_tick, is_declared_lost=True)
            await asyncio.sleep(RETRY_INTERVAL_S)


async def _fence_replica(
    replicator: Replicator, segment: Segment, replica: Replica, epoch: Epoch, on_slow_disk: SlowDiskCallback
) -> SegmentEnd:
    boot_id, result = await replicator.fence_segment(replica.node, FenceEntry(segment.id, epoch), on_slow_disk)
    # In a chain that was rebuilt from storage, a segment can start after the first tick that its writer stored.
    tail = [part for chunk in result.tail if (part := clip_chunk(chunk, segment.start_tick, MAX_TICK))]
    answer = SegmentEnd(max(result.replicated_tick, segment.start_tick), tail, result.gaps)
    while answer.end_tick < result.end_tick:
        data = await replicator.call_node(replica.node, ReadSegment(segment.id, answer.end_tick, result.end_tick))
        if data.presence is Presence.ABSENT:
            raise UnreachableError(f"{replica.node} trimmed the tail of segment {segment.id} after the fence")
        if data.presence is Presence.UNKNOWN:
            break
        answer.tail.extend(data.chunks)
    if not all(map(is_chunk_intact, [*result.tail, *answer.tail[len(tail) :]])):
        raise UnreachableError(f"the tail of segment {segment.id} was damaged on its way from {replica.node}")
    return replace(answer, is_authoritative=boot_id == replica.boot_id and answer.end_tick >= result.end_tick)
