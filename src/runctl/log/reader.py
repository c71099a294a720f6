"""Reads the saved part of a log from any replica that has an intact copy.

Gaps come only from the layout. A timeout, a bad checksum or an empty reply says nothing about the data, so the reader
never turns one into a gap.
"""

import asyncio
from collections import Counter

from msgspec.structs import replace

from runctl.model.chunks import Chunk, build_gap_chunk, is_chunk_intact
from runctl.model.extents import Extent, clip_extents
from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.ticks import Tick, find_first_overlap
from runctl.protocol.queries import LogLayout, LogLayoutList
from runctl.protocol.storage import ReadLog
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

READ_TIMEOUT_S = 10.0
CONNECT_TIMEOUT_S = 2.0
# For this long after a failed call, a node is tried only after the other replicas.
SUSPICION_S = 30.0


class UnreadableRangeError(Exception):
    """No copy of a saved range can be read now."""


class LogReader:
    def __init__(self, peers: PeerPool) -> None:
        self._peers = peers
        self._suspected_until: dict[str, float] = {}
        # By node. Of equally available replicas, the one with the fewest reads in progress is tried first.
        self._read_counts: Counter[str] = Counter()
        # The timeout for each replica but the last.
        self.failover_timeout_s = READ_TIMEOUT_S

    def is_suspected(self, node: str) -> bool:
        return self._suspected_until.get(node, 0) > asyncio.get_running_loop().time()

    async def read_chunks(
        self,
        layouts: LogLayoutList,
        layout: LogLayout,
        start_tick: Tick,
        end_tick: Tick,
        max_bytes: int,
        is_header_only: bool = False,
    ) -> list[Chunk]:
        """Return consecutive chunks that cover a non-empty prefix of [start_tick, end_tick).

        Both ticks must be on the grid or at a record boundary, and inside the range for which `layout` was requested.
        `layouts` supplies the addresses. `is_header_only` is as in ReadLog.
        """
        record = find_first_record(layout, start_tick, end_tick)
        if isinstance(record, Gap):
            return [build_gap_chunk(record)]
        request = ReadLog(layout.slot, layout.stream, start_tick, record.end_tick, max_bytes, is_header_only)
        chunks = await self._read_any_replica(layouts, record, layout.fallback_nodes, request)
        return [replace(chunk, epoch=record.epoch) for chunk in chunks]

    async def _read_any_replica(
        self, layouts: LogLayoutList, extent: Extent, fallback_nodes: list[str], request: ReadLog
    ) -> list[Chunk]:
        """All copies of a tick are equal, so a node that `extent` does not list can answer too."""
        loop, listed_nodes = asyncio.get_running_loop(), [replica.node for replica in extent.replicas]
        nodes = [node for node in dict.fromkeys(listed_nodes + fallback_nodes) if node in layouts.storage_addresses]
        nodes.sort(
            key=lambda node: (
                node in layouts.unavailable_nodes,
                node not in listed_nodes,
                self.is_suspected(node),
                self._read_counts[node],
            )
        )
        failures = []
        for node in nodes:
            address = layouts.storage_addresses[node]
            timeout_s = READ_TIMEOUT_S if node == nodes[-1] else self.failover_timeout_s
            self._read_counts[node] += 1
            try:
                connection = await self._peers.connect(address, min(timeout_s, CONNECT_TIMEOUT_S))
                reply = await connection.call(request, timeout_s)
            except TransportError as error:
                self._suspected_until[node] = loop.time() + SUSPICION_S
                failures.append(f"{node}: {error}")
                continue
            finally:
                self._read_counts[node] -= 1
            if _is_intact_prefix(reply.chunks, request):
                return reply.chunks
            failures.append(f"{node}: {'the reply is corrupt' if reply.chunks else 'no intact copy'}")
        position = f"slot={request.slot} stream={request.stream} tick={request.start_tick}"
        raise UnreadableRangeError(f"no replica returned {position} ({'; '.join(failures)})")


def find_first_record(layout: LogLayout, start_tick: Tick, end_tick: Tick) -> Extent | Gap:
    """Return the extent or gap that covers a prefix of [start_tick, end_tick), clipped to that prefix."""
    end_tick = min(end_tick, layout.find_readable_end(start_tick))
    if not layout.trimmed_tick <= start_tick < end_tick:
        state = "trimmed" if start_tick < layout.trimmed_tick else "pending"
        raise UnreadableRangeError(f"slot={layout.slot} stream={layout.stream} tick={start_tick} is {state}")
    losses = clip_gaps(layout.losses[find_first_overlap(layout.losses, start_tick, end_tick)], start_tick, end_tick)
    extents = layout.extents[find_first_overlap(layout.extents, start_tick, end_tick)]
    # In order of precedence.
    records: list[Extent | Gap] = [
        *(gap for gap in losses if gap.reason is GapReason.STORAGE_LOST),
        *clip_extents(extents, start_tick, end_tick),
        *losses,
    ]
    for record in records:
        if record.start_tick == start_tick:
            return replace(record, end_tick=min(end_tick, record.end_tick))
        end_tick = min(end_tick, record.start_tick)
    return Gap(start_tick, end_tick, GapReason.NOT_REQUESTED)


def _is_intact_prefix(chunks: list[Chunk], request: ReadLog) -> bool:
    position = request.start_tick
    for chunk in chunks:
        if chunk.start_tick != position or chunk.gap_reason or not is_chunk_intact(chunk):
            return False
        position = chunk.end_tick
    return request.start_tick < position <= request.end_tick
