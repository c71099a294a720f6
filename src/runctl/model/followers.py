"""Checkpoints of the declared processes that follow slots, and how their replicas share those slots.

Invariant: each followed slot is in at least one checkpoint of its process, because a replica drops a slot only when
the checkpoint of the slot's assigned replica has it. Any of these positions is safe: an older one only repeats data.
"""

import math
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from datetime import datetime

from msgspec import Struct

from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, floor_to_grid, to_ticks

# For each slot, the ticks that have not been processed, in order. The last range ends at MAX_TICK.
UnreadRanges = dict[SlotId, list[TickRange]]
# The state of a follower that has stored none.
EMPTY_STATE = "{}"
# A follower that keeps up can be behind by its checkpoint interval and a few progress reports.
MIN_LAG_LIMIT_S = 3.0
# A position that is further ahead of the cluster clock comes from a clock that has since stepped back.
MAX_POSITION_LEAD_TICKS = to_ticks(1.0)
# No replica follows more than this multiple of an even share of the slots.
MAX_SHARE_FACTOR = 1.25


class FirstStart(Struct, frozen=True):
    """When the first replica of a process began to follow."""

    # The position that every slot had then.
    tick: Tick
    wall_time: datetime


class SuspendedSlots(Struct, frozen=True):
    """The positions of the slots that the good version follows, and a version on trial does not."""

    # That of the good version. The positions lapse when another version has become good.
    version_digest: str
    unread: UnreadRanges


class Checkpoint(Struct, frozen=True):
    stream: Stream
    unread: UnreadRanges
    # The program's own state, as JSON.
    state: str
    # The follower reads the rings, so its position advances with the detector's clock even while no run is open.
    is_live: bool = False
    # The epoch of the replica that stored this checkpoint.
    epoch: int = 0
    # The cluster clock when the follower's loop last stored it, which a running loop does about once a second, with or
    # without data. It is MIN_TICK from a program's start until its loop has come back for a further batch.
    heartbeat_tick: Tick = MIN_TICK
    # `compute_version_digest` of the version that stored it. It is empty in a checkpoint of release 0.3.0 or earlier.
    version_digest: str = ""
    # For each slot, the highest epoch of a fragment that has been processed.
    slot_epochs: dict[SlotId, int] = {}
    # The slots of `unread` that the replica does not follow, and holds until their own replica takes them.
    held_slots: frozenset[SlotId] = frozenset()
    suspended: SuspendedSlots | None = None
    # None in a checkpoint of release 0.3.0 or earlier.
    first_start: FirstStart | None = None
    # The last position of each slot that the process stopped following while this replica had it.
    dropped_ticks: dict[SlotId, Tick] = {}


class FollowerStatus(Struct, frozen=True):
    name: str
    process: str
    slot_count: int
    # The most seconds of saved data that any one of its slots has after the checkpoint.
    lag_s: float


def derive_lag_limit_s(spec: ClusterSpec) -> float:
    """Return the lag beyond which a trigger's alert comes too late for the whole look-back."""
    return max(MIN_LAG_LIMIT_S, spec.ring_depth_s - spec.dump.pretrigger_s)


def find_live_position(checkpoint: Checkpoint, ignored_slots: Container[SlotId] = ()) -> Tick:
    """Return the tick up to which a live follower has read all its rings, or MAX_TICK if it has no slots.

    Older ranges that wait for storage do not count, because an alert for them would be too late anyway. A slot whose
    front-end is down trails by a ring's depth through no fault of the follower; list those in `ignored_slots`.
    """
    open_ranges = [ranges[-1] for slot, ranges in checkpoint.unread.items() if ranges and slot not in ignored_slots]
    return min((start_tick for start_tick, _ in open_ranges), default=MAX_TICK)


def has_future_position(checkpoint: Checkpoint, present_tick: Tick, ignored_slots: Container[SlotId]) -> bool:
    return any(
        ranges[-1][0] > present_tick + MAX_POSITION_LEAD_TICKS
        for slot, ranges in checkpoint.unread.items()
        if ranges and slot not in ignored_slots
    )


def correct_first_positions(
    unread: UnreadRanges, first_start: FirstStart, spec: ClusterSpec, present_tick: Tick, wall_time: datetime
) -> UnreadRanges:
    """Return `unread` as if the clock had been right at `first_start`, if that lies in the future of `present_tick`.

    Only a slot that is still at its first position moves back. It has delivered no record, so none can repeat. A slot
    that has advanced has saved data in the future, and its log takes no earlier tick.
    """
    if first_start.tick <= present_tick + MAX_POSITION_LEAD_TICKS:
        return unread
    elapsed_s = max(0.0, (wall_time - first_start.wall_time).total_seconds())
    start_tick = floor_to_grid(present_tick - to_ticks(elapsed_s + spec.ring_depth_s), spec.grid_ticks)
    first_position = [(first_start.tick, MAX_TICK)]
    return {slot: [(start_tick, MAX_TICK)] if ranges == first_position else ranges for slot, ranges in unread.items()}


def collect_good_positions(checkpoint: Checkpoint | None, good_digest: str) -> UnreadRanges:
    """Return those positions of `checkpoint` that the version with `good_digest` has stored."""
    if checkpoint is None:
        return {}
    if checkpoint.suspended and checkpoint.suspended.version_digest == good_digest:
        return checkpoint.suspended.unread
    return checkpoint.unread if checkpoint.version_digest in (good_digest, "") else {}


def merge_slot_epochs(slots: Iterable[SlotId], sources: Sequence[Mapping[SlotId, int]]) -> dict[SlotId, int]:
    """Return the highest epoch that `sources` have for each of `slots`, if they have any."""
    return {slot: epoch for slot in slots if (epoch := max(source.get(slot, 0) for source in sources))}


def assign_slots(slots: Iterable[SlotId], replica_count: int) -> dict[SlotId, int]:
    """Return each slot's replica index. Neighbours go to different replicas, so each has a part of every module.

    A slot's own number decides, so that adding or removing another moves no slot, which would leave its state behind.
    Only numbers that this would divide unevenly, such as all even ones, go by their position.
    """
    assignment = {slot: slot % replica_count for slot in sorted(slots)}
    largest_count = max(Counter(assignment.values()).values(), default=0)
    if largest_count <= MAX_SHARE_FACTOR * math.ceil(len(assignment) / replica_count):
        return assignment
    return {slot: position % replica_count for position, slot in enumerate(assignment)}


def find_slots_of_other_versions(checkpoints: Mapping[int, Checkpoint], version_digest: str) -> dict[SlotId, int]:
    """Return the slots that a replica of another version follows, with its index.

    That version may select other slots, and so divide them differently. Its replica then keeps following a slot that
    this version assigns to another, which must not take it before the rollout has replaced that replica.
    """
    return {
        slot: index
        for index, checkpoint in checkpoints.items()
        if checkpoint.version_digest not in (version_digest, "")
        for slot in checkpoint.unread.keys() - checkpoint.held_slots
    }


def collect_dropped_ticks(reported: Checkpoint, followed_slots: Container[SlotId]) -> dict[SlotId, Tick]:
    """Return the new `dropped_ticks` of a replica whose process now follows `followed_slots`."""
    ticks = {slot: tick for slot, tick in reported.dropped_ticks.items() if slot not in reported.unread}
    return ticks | {
        slot: ranges[-1][0] for slot, ranges in reported.unread.items() if ranges and slot not in followed_slots
    }


def redistribute_slots(
    stored: Mapping[int, UnreadRanges],
    assignment: Mapping[SlotId, int],
    index: int,
    reported: UnreadRanges,
    initial_tick: Tick,
    dropped_ticks: Sequence[Mapping[SlotId, Tick]] = (),
) -> dict[int, UnreadRanges]:
    """Return the positions of all replicas after replica `index` has reported its own and has taken its share.

    A slot that is added again starts no earlier than its entries in `dropped_ticks`, which are those of all replicas.
    """
    # A slot that no checkpoint has may have been added while the process was down, and so have data since then.
    stored_ticks = (unread[slot][-1][0] for unread in stored.values() for slot in assignment if unread.get(slot))
    start_tick = min([initial_tick, *stored_ticks])
    known = {slot: [(start_tick, MAX_TICK)] for slot in assignment}
    for ticks in dropped_ticks:
        for slot in ticks.keys() & known.keys():
            known[slot] = [(max(known[slot][0][0], ticks[slot]), MAX_TICK)]
    held_slots = {slot for unread in stored.values() for slot in unread}
    for unread in (*stored.values(), stored.get(index, {}), reported):
        known.update(unread)
    # The first replica to start also holds the others' slots, so that one that starts late misses nothing.
    own = {
        slot: known[slot]
        for slot, assigned_index in assignment.items()
        if assigned_index == index or slot in stored.get(index, ()) or slot not in held_slots
    }
    positions = {**stored, index: own}

    def is_handed_over(slot: SlotId, holder_index: int) -> bool:
        assigned_index = assignment.get(slot, holder_index)
        return assigned_index != holder_index and slot in positions.get(assigned_index, ())

    return {
        holder_index: {slot: ranges for slot, ranges in unread.items() if not is_handed_over(slot, holder_index)}
        for holder_index, unread in positions.items()
    }
