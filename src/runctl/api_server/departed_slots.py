"""Slots that an `apply` has taken out of a follower's share.

Such a slot has an end tick, which is that of the `apply`. It stays in the checkpoint, and is handed over like any
other, until no unread tick before its end tick can have a record.
"""

import asyncio
from collections.abc import Mapping, Set

from runctl.api_server.context import ApiContext
from runctl.api_server.removed_slots import REMOVED_SLOTS_TIMEOUT_S, fetch_layouts, list_unsettled_ranges
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.store import build_prefix_range
from runctl.model.departures import list_departed_slots
from runctl.model.followers import UnreadRanges
from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, clip_ranges, intersect_ranges, to_ticks
from runctl.transport.errors import TransportError


async def find_missed_slots(
    context: ApiContext,
    spec: ClusterSpec,
    process_name: str,
    is_partition_share: bool,
    seen_tick: Tick,
    known_slots: Set[SlotId],
) -> tuple[set[SlotId], dict[str, int]]:
    """Return the departed slots that no checkpoint of the process has had, and the revisions of those checkpoints.

    These slots joined while their replica was down. The first replica that learns of their departure takes them.
    `seen_tick` is the caller's `departure_tick`, and `known_slots` are those that it selects or holds.
    """
    name = process_name if is_partition_share else None
    if not list_departed_slots(spec, name, seen_tick) - known_slots:
        return set(), {}
    entries = (await context.store.get_range(*build_prefix_range(CHECKPOINTS.build_key(process_name, "")))).entries
    checkpoints = [CHECKPOINTS.decode(entry.value) for entry in entries if entry.value]
    # A process without a checkpoint has missed nothing.
    seen_tick = max((checkpoint.departure_tick for checkpoint in checkpoints), default=MAX_TICK)
    slots = list_departed_slots(spec, name, seen_tick).difference(known_slots, *(item.unread for item in checkpoints))
    return slots, {entry.key: entry.revision for entry in entries if slots}


async def find_finished_slots(
    context: ApiContext, unread: UnreadRanges, end_ticks: Mapping[SlotId, Tick], stream: Stream, is_live: bool
) -> set[SlotId]:
    """Return the slots of `end_ticks` of which the follower can get no further record."""
    remaining = {slot: clip_ranges(unread[slot], MIN_TICK, end_tick) for slot, end_tick in end_ticks.items()}
    # A live read returns a record for every tick before a recorded departure. A log can end earlier.
    candidates = [
        slot
        for slot, ranges in remaining.items()
        if ranges
        and not (is_live and slot in context.spec.departure_ticks)
        and not intersect_ranges(ranges, list_unsettled_ranges(context, slot))
        and not _is_within_lookback(context, slot, end_ticks[slot])
    ]
    read_slots = await _find_slots_without_saved_ticks(context, remaining, candidates, stream)
    return read_slots | {slot for slot, ranges in remaining.items() if not ranges}


def _is_within_lookback(context: ApiContext, slot: SlotId, end_tick: Tick) -> bool:
    """A slot that has only moved still has its ring, from which an alert can save ticks before `end_tick`."""
    expired_tick = (context.clock.get_present_tick() or MIN_TICK) - to_ticks(context.spec.ring_depth_s)
    return slot in context.spec.slots_by_id and expired_tick < end_tick


async def _find_slots_without_saved_ticks(
    context: ApiContext, ranges: UnreadRanges, slots: list[SlotId], stream: Stream
) -> set[SlotId]:
    """Return those of `slots` whose log ends before their `ranges`, or none if no controller answers."""
    try:
        async with asyncio.timeout(REMOVED_SLOTS_TIMEOUT_S):
            layouts = await fetch_layouts(context, slots, stream)
    except (TransportError, TimeoutError):
        return set()
    return {slot for slot in slots if slot not in layouts or layouts[slot].saved_tick <= ranges[slot][0][0]}
