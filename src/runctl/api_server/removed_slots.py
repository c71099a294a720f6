"""A slot that leaves the configuration keeps its log, so a follower keeps the slot until it has read that."""

import asyncio
from collections.abc import Collection, Iterable

from runctl.api.targets import parse_slots_argument
from runctl.api_server.context import ApiContext
from runctl.archive.source import DataSource
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.store import compute_prefix_end
from runctl.model.blocks import LogRange
from runctl.model.followers import UnreadRanges
from runctl.model.identifiers import FRONTEND_STREAMS, SlotId, Stream
from runctl.model.names import MAX_SLOT_ID
from runctl.model.ticks import MAX_TICK, Tick
from runctl.protocol.queries import LogLayout
from runctl.transport.errors import TransportError

# A checkpoint or a follower's read waits this long for the controller.
REMOVED_SLOTS_TIMEOUT_S = 0.5


async def find_unread_removed_slots(context: ApiContext, unread: UnreadRanges, stream: Stream) -> set[SlotId]:
    """Return the slots of `unread` that the configuration lacks, except those known to have no unread saved tick."""
    start_ticks = {slot: unread[slot][0][0] for slot in _select_removed_slots(context, unread) if unread[slot]}
    saved_ticks = await fetch_saved_ticks(context, start_ticks, stream)
    return {slot for slot, saved_tick in saved_ticks.items() if start_ticks[slot] < saved_tick}


async def fetch_saved_ticks(context: ApiContext, slots: Collection[SlotId], stream: Stream) -> dict[SlotId, Tick]:
    """Return the `saved_tick` of each slot that has a log, or MAX_TICK for all `slots` if no controller answers."""
    try:
        async with asyncio.timeout(REMOVED_SLOTS_TIMEOUT_S):
            layouts = await _fetch_layouts(context, slots, stream)
    except (TransportError, TimeoutError):
        return dict.fromkeys(slots, MAX_TICK)
    return {slot: layout.saved_tick for slot, layout in layouts.items()}


async def find_orphaned_slots(context: ApiContext, process_name: str, selection: str | None) -> set[SlotId]:
    """Return the removed slots of `selection` that are in the checkpoints of the process's removed replicas.

    No replica is assigned such a slot, and a removed replica sends no further checkpoint, so another must take it.
    """
    selected_slots = None if selection is None else _select_removed_slots(context, parse_slots_argument(selection))
    replica_count = next((process.replicas for process in context.spec.processes if process.name == process_name), 0)
    if selected_slots == [] or not replica_count:
        return set()
    start_key = CHECKPOINTS.build_key(process_name, replica_count)
    snapshot = await context.store.get_range(start_key, compute_prefix_end(CHECKPOINTS.build_key(process_name, "")))
    slots = {slot for _, value, _ in snapshot.entries if value for slot in CHECKPOINTS.decode(value).unread}
    return slots.intersection(_select_removed_slots(context, slots) if selected_slots is None else selected_slots)


async def resolve_removed_streams(context: ApiContext, slots: Iterable[SlotId], stream: Stream) -> dict[SlotId, Stream]:
    """Return the stream that served `stream`, for each of `slots` that the configuration lacks and that has a log."""
    layouts = await _fetch_layouts(context, _select_removed_slots(context, slots), stream)
    return {slot: layout.stream for slot, layout in layouts.items()}


def _select_removed_slots(context: ApiContext, slots: Iterable[SlotId]) -> list[SlotId]:
    return [slot for slot in slots if slot not in context.spec.slots_by_id and 0 <= slot <= MAX_SLOT_ID]


async def _fetch_layouts(context: ApiContext, slots: Iterable[SlotId], stream: Stream) -> dict[SlotId, LogLayout]:
    """Return each slot's log of `stream`, or else its only log: a front-end with one stream uses it for both."""
    if not (ranges := [LogRange(slot, other, MAX_TICK, MAX_TICK) for slot in slots for other in FRONTEND_STREAMS]):
        return {}
    logs = await DataSource(context.controller, context.peers).open_logs(ranges)
    return {slot: log.layout for (slot, other), log in logs.items() if other is stream or (slot, stream) not in logs}
