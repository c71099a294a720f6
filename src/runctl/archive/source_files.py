"""Reads the ticks of a rewrite from the archive files that its task names."""

from collections import defaultdict

from runctl.archive.source import ARCHIVE_READ_BYTES
from runctl.log.reader import READ_TIMEOUT_S, UnreadableRangeError
from runctl.model.archive import iterate_log_ranges
from runctl.model.blocks import Block, LogRange, compute_blocks_checksum
from runctl.model.identifiers import SlotId
from runctl.model.ticks import Tick
from runctl.protocol.archive import FileSource, ReadArchivedBlocks, WriteTask
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool


class SourceFiles:
    def __init__(self, task: WriteTask, peers: PeerPool) -> None:
        self._peers = peers
        self._parts: defaultdict[SlotId, list[tuple[LogRange, FileSource]]] = defaultdict(list)
        for source in task.sources:
            for part in iterate_log_ranges(task.stream, source.ranges):
                self._parts[part.slot].append((part, source))

    async def read_blocks(self, slot: SlotId, start_tick: Tick, end_tick: Tick) -> list[Block]:
        """Return a non-empty prefix of [start_tick, end_tick), or raise UnreadableRangeError."""
        [(part, source)] = (item for item in self._parts[slot] if item[0].start_tick <= start_tick < item[0].end_tick)
        part = part._replace(start_tick=start_tick, end_tick=min(end_tick, part.end_tick))
        request, failures = ReadArchivedBlocks(source.name, part, ARCHIVE_READ_BYTES), []
        for address in source.addresses:
            try:
                reply = await self._peers.call(address, request, READ_TIMEOUT_S)
            except TransportError as error:
                failures.append(f"{address}: {error}")
            else:
                if compute_blocks_checksum(reply.blocks) == reply.checksum:
                    return reply.blocks
                failures.append(f"{address}: the reply is corrupt")
        raise UnreadableRangeError(f"no copy of archive file {source.name} returned {part} ({'; '.join(failures)})")
