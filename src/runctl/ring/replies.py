"""The part of a front-end's server that does not depend on where its chunks come from."""

import os
from collections.abc import Callable, Iterable, Sequence

from runctl.model.chunks import Chunk
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.ticks import Tick
from runctl.protocol.frontend import ReadRings, RingRead, SubmitDecisions
from runctl.ring.directory import RingError
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.frames import MAX_FRAME_BYTES
from runctl.transport.network import Listener
from runctl.transport.tcp import FrontendNetwork

# Reads after this many bytes of a reply get no chunks, so the reply always fits in a frame.
MAX_REPLY_BYTES = MAX_FRAME_BYTES // 2

# Given start_tick, end_tick and max_bytes, it returns consecutive chunks from start_tick, up to the fragment that
# reaches end_tick or max_bytes.
ChunkSource = Callable[[Tick, Tick, int], list[Chunk]]


async def listen_for_readers(
    address: Address,
    keys: Sequence[bytes],
    read_rings: Callable[[Connection, ReadRings], HandlerResult],
    submit_decisions: Callable[[Connection, SubmitDecisions], HandlerResult],
) -> Listener:
    router = Router(tolerates_idle_peers=True)
    router.add(ReadRings, read_rings)
    router.add(SubmitDecisions, submit_decisions)
    try:
        return await FrontendNetwork(keys, is_relay=True).listen(address, router)
    except OSError as error:
        cause = os.strerror(error.errno) if error.errno and error.errno > 0 else str(error)
        raise RingError(f"cannot listen on {address}: {cause}") from error


def build_results(
    reads: Iterable[RingRead],
    oldest_tick: Tick,
    newest_tick: Tick,
    find_source: Callable[[SlotId, Stream], ChunkSource | None],
) -> list[list[Chunk] | None]:
    results: list[list[Chunk] | None] = []
    free_bytes = MAX_REPLY_BYTES
    for read in reads:
        start_tick, end_tick = max(read.start_tick, oldest_tick), min(read.end_tick, newest_tick)
        if (read_chunks := find_source(read.slot, read.stream)) is None:
            results.append(None)
        elif start_tick >= end_tick or free_bytes <= 0:
            results.append([])
        else:
            results.append(chunks := read_chunks(start_tick, end_tick, min(read.max_bytes, free_bytes)))
            for chunk in chunks:
                free_bytes -= len(chunk.data)
    return results
