"""A slot that leaves the configuration keeps its log, so a follower keeps the slot until it has read that."""

import asyncio

from runctl.api_server.context import ApiContext
from runctl.archive.source import DataSource
from runctl.model.blocks import LogRange
from runctl.model.followers import UnreadRanges
from runctl.model.identifiers import SlotId, Stream
from runctl.model.names import MAX_SLOT_ID
from runctl.model.ticks import MAX_TICK
from runctl.transport.errors import TransportError

# A checkpoint waits this long for the controller.
_QUERY_TIMEOUT_S = 0.5


async def find_unread_removed_slots(context: ApiContext, unread: UnreadRanges, stream: Stream) -> set[SlotId]:
    """Return the slots of `unread` that the configuration lacks, except those known to have no unread saved tick."""
    start_ticks = {
        slot: unread[slot][0][0]
        for slot in unread.keys() - context.spec.slots_by_id.keys()
        if unread[slot] and 0 <= slot <= MAX_SLOT_ID
    }
    if not start_ticks:
        return set()
    try:
        async with asyncio.timeout(_QUERY_TIMEOUT_S):
            logs = await DataSource(context.controller, context.peers).open_logs(
                [LogRange(slot, stream, MAX_TICK, MAX_TICK) for slot in start_ticks]
            )
    except (TransportError, TimeoutError):
        return set(start_ticks)
    return {slot for (slot, _), log in logs.items() if start_ticks[slot] < log.layout.saved_tick}
