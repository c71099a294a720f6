"""Reads the saved part of a log from any replica that has an intact copy.

A timeout, a refusal or a bad checksum says nothing about the data (S4), and neither does one replica's ABSENT, because
the layout may be out of date. So the reader never invents a gap: it returns saved records or raises.
"""

import asyncio

from msgspec.structs import replace

from runctl.model.chunks import Chunk, build_gap_chunk, is_chunk_intact
from runctl.model.gaps import GapReason, clip_gaps
from runctl.model.ticks import Tick
from runctl.protocol.queries import LogLayout, LogLayoutList
from runctl.protocol.storage import Presence, ReadSegment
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

    async def read_chunks(
        self, layouts: LogLayoutList, layout: LogLayout, start_tick: Tick, end_tick: Tick, max_bytes: int
    ) -> list[Chunk]:
        """Return consecutive chunks that cover a non-empty prefix of [start_tick, end_tick).

        Both ticks must be on the grid or at a record boundary. `layouts` supplies the addresses for `layout`.
        """
        chunks: list[Chunk] = []
        for chunk in await self._read_own_chunks(layouts, layout, start_tick, end_tick, max_bytes):
            if chunk.gap_reason is not GapReason.NOT_REQUESTED:
                chunks.append(chunk)
                continue
            if chunks:
                break
            chunks = await self._read_backfill(layouts, layout, chunk, max_bytes)
            if chunks[-1].end_tick < chunk.end_tick or any(item.data for item in chunks):
                break
        return chunks

    async def _read_backfill(
        self, layouts: LogLayoutList, layout: LogLayout, skipped: Chunk, max_bytes: int
    ) -> list[Chunk]:
        """Return what replaces a prefix of `skipped`, in its epoch, so that epochs never decrease along the log."""
        start_tick, end_tick = skipped.start_tick, min(skipped.end_tick, layout.find_readable_end(skipped.start_tick))
        if end_tick <= start_tick:
            raise UnreadableRangeError(f"slot={layout.slot} stream={layout.stream} tick={start_tick} is pending")
        if layout.backfill is None or layout.backfill.saved_tick <= start_tick:
            return [skipped]
        chunks = await self._read_own_chunks(layouts, layout.backfill, start_tick, end_tick, max_bytes)
        return [replace(chunk, epoch=skipped.epoch) for chunk in chunks]

    async def _read_own_chunks(
        self, layouts: LogLayoutList, layout: LogLayout, start_tick: Tick, end_tick: Tick, max_bytes: int
    ) -> list[Chunk]:
        for gap in clip_gaps(layout.losses, start_tick, end_tick):
            if gap.reason is GapReason.STORAGE_LOST:
                if gap.start_tick == start_tick:
                    return [build_gap_chunk(gap)]
                end_tick = min(end_tick, gap.start_tick)
        position = f"slot={layout.slot} stream={layout.stream} tick={start_tick}"
        segment = next((item for item in layout.segments if item.start_tick <= start_tick < item.end_tick), None)
        if segment is None:
            raise UnreadableRangeError(f"no segment holds {position}")

        loop = asyncio.get_running_loop()
        request = ReadSegment(segment.id, start_tick, min(end_tick, segment.end_tick), max_bytes)
        nodes = [node for node in segment.list_nodes() if node in layouts.storage_addresses]
        nodes.sort(
            key=lambda node: (node in layouts.unavailable_nodes, self._suspected_until.get(node, 0) > loop.time())
        )
        failures = []
        for node in nodes:
            try:
                connection = await self._peers.connect(layouts.storage_addresses[node], CONNECT_TIMEOUT_S)
                reply = await connection.call(request, READ_TIMEOUT_S)
            except TransportError as error:
                self._suspected_until[node] = loop.time() + SUSPICION_S
                failures.append(f"{node}: {error}")
                continue
            if reply.presence is not Presence.PRESENT:
                failures.append(f"{node}: {reply.presence}")
            elif _is_intact_prefix(reply.chunks, request):
                return reply.chunks
            else:
                failures.append(f"{node}: the reply is corrupt or does not start at the requested tick")
        for gap in clip_gaps(layout.losses, start_tick, request.end_tick):
            if gap.start_tick == start_tick:
                return [build_gap_chunk(gap)]
        raise UnreadableRangeError(f"no replica of segment {segment.id} returned {position} ({'; '.join(failures)})")


def _is_intact_prefix(chunks: list[Chunk], request: ReadSegment) -> bool:
    position = request.start_tick
    for chunk in chunks:
        if chunk.start_tick != position or not is_chunk_intact(chunk):
            return False
        position = chunk.end_tick
    return request.start_tick < position <= request.end_tick
