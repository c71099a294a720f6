"""Checkpoints of the declared processes that follow slots, and how their replicas share those slots.

Invariant: each followed slot is in at least one checkpoint of its process, because a replica drops a slot only when
the checkpoint of the slot's assigned replica has it. Any of these positions is safe: an older one only repeats data.
"""

import math
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from datetime import UTC, datetime

from msgspec import Struct

from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, ceil_to_grid, clip_ranges, floor_to_grid, to_ticks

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
    # A recovery of the store came first, so the process may have had checkpoints that are lost.
    is_after_recovery: bool = False


class Rewind(Struct, frozen=True):
    """A step back of the clock has moved a live follower's position from `end_tick` to `start_tick`."""

    start_tick: Tick
    end_tick: Tick
    # When the clock showed `start_tick`. A checkpoint has it in seconds since the Unix epoch.
    start_time: float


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
    # For each slot of `unread` that an `apply` has taken out of the share, the tick up to which it is still read.
    end_ticks: dict[SlotId, Tick] = {}
    # The rewinds whose `end_tick` the position has not reached again.
    rewinds: dict[SlotId, Rewind] = {}
    # The process's checkpoints account for every departure of a slot up to this `order_tick`.
    departure_tick: Tick = MIN_TICK


class FollowerStatus(Struct, frozen=True):
    name: str
    process: str
    slot_count: int
    # The most seconds of saved data that any one of its slots has after the checkpoint.
    lag_s: float


def derive_lag_limit_s(spec: ClusterSpec) -> float:
    """Return the lag beyond which a trigger's alert comes too late for the whole look-back."""
    return max(MIN_LAG_LIMIT_S, spec.ring_depth_s - spec.dump.pretrigger_s)


def find_end_ticks(
    spec: ClusterSpec,
    slots: Iterable[SlotId],
    selected_slots: Container[SlotId],
    requested_slots: Container[SlotId] | None,
    is_same_version: bool,
) -> dict[SlotId, Tick]:
    """Return the tick of the `apply`, for each of a checkpoint's `slots` that one has taken from the process.

    The process follows `selected_slots` now. It asks for `requested_slots`, or with None for those of its partition.
    Releases up to 0.3.1 recorded no departures, so a slot that they removed is read to the end of its log, and one
    that they moved up to the latest `apply`. A slot that only a new version omits has no end tick.
    """
    end_ticks = {}
    for slot in slots:
        if slot in selected_slots or (requested_slots is not None and slot not in requested_slots):
            continue
        if slot in spec.departure_ticks:
            end_ticks[slot] = spec.departure_ticks[slot]
        elif slot not in spec.slots_by_id:
            end_ticks[slot] = MAX_TICK
        elif is_same_version and spec.applied_time:
            applied_tick = spec.convert_time_to_tick(datetime.fromtimestamp(spec.applied_time, UTC))
            end_ticks[slot] = ceil_to_grid(applied_tick, spec.grid_ticks)
    return end_ticks


def clip_unread(unread: UnreadRanges, end_ticks: Mapping[SlotId, Tick]) -> UnreadRanges:
    """Return the ticks that remain to be read. A slot of `end_ticks` may have none."""
    return unread | {slot: clip_ranges(unread[slot], MIN_TICK, end_ticks[slot]) for slot in end_ticks.keys() & unread}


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
    """Return `unread` as if the clock had been right at `first_start`, if the elapsed time shows that it was ahead.

    Only a slot that is still at its first position moves back. It has delivered no record, so none can repeat. A slot
    that has advanced has saved data in the future, and its log takes no earlier tick. No position moves forward, so a
    wrong wall clock skips nothing.
    """
    elapsed_s = max(0.0, (wall_time - first_start.wall_time).total_seconds())
    start_tick = floor_to_grid(max(MIN_TICK, present_tick - to_ticks(elapsed_s + spec.ring_depth_s)), spec.grid_ticks)
    if first_start.tick <= start_tick + MAX_POSITION_LEAD_TICKS:
        return unread
    first_position = [(first_start.tick, MAX_TICK)]
    return {slot: [(start_tick, MAX_TICK)] if ranges == first_position else ranges for slot, ranges in unread.items()}


def choose_unconfirmed_tick(first_start: FirstStart, clock_tick: Tick | None, wall_tick: Tick) -> Tick | None:
    """Return the present tick that corrects a live follower's first positions while `clock_tick` is unconfirmed.

    Once both clocks have passed the first start, the follower can advance, and no later correction is possible. So the
    earlier clock counts. If that one is late by a constant, the follower reads extra ticks for less than its downtime.
    Before that, the later clock counts, because a late wall clock alone could move the positions back without a bound.
    """
    earliest_tick = min(clock_tick or MAX_TICK, wall_tick)
    if earliest_tick >= first_start.tick:
        return earliest_tick
    return clock_tick and max(clock_tick, wall_tick)


def list_disputed_slots(
    checkpoint: Checkpoint, spec: ClusterSpec, earliest_tick: Tick, wall_time: datetime
) -> set[SlotId]:
    """Return the slots that `correct_first_positions` would move back if `earliest_tick` were the present tick."""
    if checkpoint.first_start is None:
        return set()
    corrected = correct_first_positions(checkpoint.unread, checkpoint.first_start, spec, earliest_tick, wall_time)
    return {slot for slot, ranges in checkpoint.unread.items() if corrected[slot] != ranges}


def list_unknown_slots(checkpoint: Checkpoint) -> list[SlotId]:
    """Return the slots whose earlier position a recovery may have lost, while the state reflects none of their gaps."""
    first_start = checkpoint.first_start
    if not (first_start and first_start.is_after_recovery and checkpoint.state == EMPTY_STATE):
        return []
    slots = sorted(checkpoint.unread.keys() - checkpoint.held_slots)
    return [slot for slot in slots if any(start <= first_start.tick for start, _ in checkpoint.unread[slot][-1:])]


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
