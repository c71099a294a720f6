"""The change of a process's checkpoints when a replica first starts, or when its share of the slots changes."""

import time

from msgspec.structs import replace

from runctl.api.errors import (
    UnavailableError,
)
from runctl.api_server.context import ApiContext
from runctl.api_server.control_commands import fetch_present_tick
from runctl.etcd.process_tables import ROLLOUTS
from runctl.etcd.replica_tables import CHECKPOINTS, RECOVERED_PROCESSES, parse_replica_key
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import ABSENT_REVISION, MAX_TRANSACTION_BYTES, Transaction, compute_prefix_end
from runctl.model.alarms import advance_alarm
from runctl.model.followers import (
    Checkpoint,
    FirstStart,
    SuspendedSlots,
    UnreadRanges,
    choose_unconfirmed_tick,
    collect_dropped_ticks,
    collect_good_positions,
    correct_first_positions,
    find_slots_of_other_versions,
    list_disputed_slots,
    merge_slot_epochs,
    redistribute_slots,
)
from runctl.model.formatting import format_tick
from runctl.model.health import Condition, Health
from runctl.model.identifiers import SlotId
from runctl.model.processes import ReplicaRecord, compute_version_digest
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, Tick, floor_to_grid, to_ticks


async def fetch_initial_tick(context: ApiContext) -> Tick:
    if (present_tick := await fetch_present_tick(context)) is None:
        raise UnavailableError("no front-end has given the present tick, at which a new follower starts")
    return floor_to_grid(present_tick - to_ticks(context.spec.ring_depth_s), context.spec.grid_ticks)


def correct_checkpoint(context: ApiContext, checkpoint: Checkpoint) -> Checkpoint:
    if not checkpoint.first_start:
        return checkpoint
    present_tick = context.clock.get_confirmed_tick()
    if present_tick is None and checkpoint.is_live:
        clock_tick, wall_tick = context.clock.get_present_tick(), context.clock.get_wall_tick()
        present_tick = choose_unconfirmed_tick(checkpoint.first_start, clock_tick, wall_tick)
    if not present_tick:
        return checkpoint
    wall_time = context.node_context.read_wall_clock()
    unread = correct_first_positions(checkpoint.unread, checkpoint.first_start, context.spec, present_tick, wall_time)
    return replace(checkpoint, unread=unread)


def list_withheld_slots(context: ApiContext, checkpoint: Checkpoint) -> set[SlotId]:
    """Return the slots whose first position may be corrected once the clock is confirmed, unless they advance before.

    A live follower gets all its slots, because a trigger must not wait. `correct_checkpoint` decides for it at once.
    """
    if checkpoint.is_live or context.clock.get_confirmed_tick():
        return set()
    earliest_tick = min(context.clock.get_present_tick() or MAX_TICK, context.clock.get_wall_tick())
    return list_disputed_slots(checkpoint, context.spec, earliest_tick, context.node_context.read_wall_clock())


async def _plan_loss_alarm(context: ApiContext, name: str, first_start: FirstStart) -> Transaction:
    start_time = format_tick(first_start.tick, context.spec.utc_offset_s)
    condition = Condition(
        key=f"checkpoint_lost/{name}",
        health=Health.HEALTHY,
        cause=f"process {name} has no checkpoint after a recovery of etcd, so it began at {start_time} with no state",
        remedy="if it had unprocessed data before that time, process that from `runctl export`",
        subjects=(name,),
        problem_keys=(str(first_start.tick),),
        is_latched=True,
    )
    old, revision = await context.read_record(ALARMS, condition.key)
    alarm = advance_alarm(old, condition, time.time(), bool(context.spec.webhooks))
    assert alarm
    return Transaction(
        {ALARMS.build_key(condition.key): revision}, {ALARMS.build_key(condition.key): ALARMS.encode(alarm)}
    )


async def plan_restore_alarms(context: ApiContext, backup_spec: ClusterSpec, backup_tick: Tick) -> Transaction:
    """Raise the alarm for each process of a backup that began anew on this installation before the restore."""
    entries, _ = await context.store.get_range(CHECKPOINTS.prefix, CHECKPOINTS.prefix_end)
    first_starts = {
        parse_replica_key(CHECKPOINTS, key)[0]: CHECKPOINTS.decode(value).first_start
        for key, value, _ in entries
        if value
    }
    compares, puts = dict[str, int](), dict[str, bytes]()
    for process in backup_spec.processes:
        first_start = first_starts.get(process.name)
        if first_start and first_start.tick + to_ticks(context.spec.ring_depth_s) > backup_tick:
            alarm = await _plan_loss_alarm(context, process.name, first_start)
            compares.update(alarm.compares)
            puts.update(alarm.puts)
    return Transaction(compares, puts)


async def plan_handover(
    context: ApiContext, replica: ReplicaRecord, assignment: dict[SlotId, int], reported: Checkpoint
) -> tuple[Checkpoint, Transaction]:
    """Return the replica's new checkpoint, and the transaction that also updates those of its process's others."""
    name, initial_tick = replica.process.name, await fetch_initial_tick(context)
    prefix = CHECKPOINTS.build_key(name, "")
    entries = (await context.store.get_range(prefix, compute_prefix_end(prefix))).entries
    old = {parse_replica_key(CHECKPOINTS, key)[1]: CHECKPOINTS.decode(value) for key, value, _ in entries if value}
    stored: dict[int, UnreadRanges] = {index: checkpoint.unread for index, checkpoint in old.items()}
    replica_count = next((process.replicas for process in context.spec.processes if process.name == name), 0)
    peers = {index: checkpoint for index, checkpoint in old.items() if replica.index != index < replica_count}
    followed = find_slots_of_other_versions(peers, reported.version_digest)
    assignment = {
        slot: followed.get(slot, index) if index == replica.index else index for slot, index in assignment.items()
    }
    rollout, _ = await context.read_record(ROLLOUTS, name)
    good_digest = compute_version_digest(rollout.good_version) if rollout and rollout.good_version else ""
    good_positions = collect_good_positions(old.get(replica.index), good_digest)
    dropped_ticks = [checkpoint.dropped_ticks for checkpoint in old.values()]
    positions = redistribute_slots(
        stored, assignment, replica.index, good_positions | reported.unread, initial_tick, dropped_ticks
    )
    suspended = {slot: ranges for slot, ranges in good_positions.items() if slot not in assignment}
    is_on_trial = good_digest not in ("", reported.version_digest)
    new = {
        index: replace(checkpoint, unread=positions[index])
        for index, checkpoint in (old | {replica.index: reported}).items()
    }
    all_epochs = [checkpoint.slot_epochs for checkpoint in new.values()]
    alarm = Transaction({}, {})
    if old:
        first_start = next(filter(None, (checkpoint.first_start for checkpoint in old.values())), None)
    else:
        is_recovered, _ = await context.read_record(RECOVERED_PROCESSES, name)
        first_start = FirstStart(initial_tick, context.node_context.read_wall_clock(), bool(is_recovered))
        if is_recovered:
            alarm = await _plan_loss_alarm(context, name, first_start)
    # A slot's rewind goes with its position.
    rewinds = {
        slot: rewind
        for checkpoint in old.values()
        for slot, rewind in checkpoint.rewinds.items()
        if slot not in reported.unread
    }
    new[replica.index] = replace(
        new[replica.index],
        held_slots=frozenset(slot for slot in positions[replica.index] if assignment[slot] != replica.index),
        slot_epochs=merge_slot_epochs(positions[replica.index], all_epochs),
        rewinds={
            slot: rewind for slot, rewind in (rewinds | reported.rewinds).items() if slot in positions[replica.index]
        },
        first_start=first_start,
        suspended=SuspendedSlots(good_digest, suspended) if suspended and is_on_trial else None,
        dropped_ticks=collect_dropped_ticks(reported, assignment),
    )
    new[replica.index] = correct_checkpoint(context, new[replica.index])
    puts: dict[str, bytes] = {}
    # A checkpoint that does not fit keeps its slots until a later handover. Removed replicas store none, so go first.
    for index in sorted(new, key=lambda index: (index != replica.index, -index)):
        if new[index] != old.get(index) and sum(map(len, puts.values())) < MAX_TRANSACTION_BYTES // 2:
            puts[CHECKPOINTS.build_key(name, index)] = CHECKPOINTS.encode(new[index])
    # A slot is dropped because another checkpoint has it, so that one must not change meanwhile either.
    dropped_slots = {slot for index in stored for slot in stored[index].keys() - positions[index].keys()}
    keys = {*puts, *(CHECKPOINTS.build_key(name, assignment[slot]) for slot in dropped_slots & assignment.keys())}
    revisions = {entry.key: entry.revision for entry in entries}
    compares = {key: revisions.get(key, ABSENT_REVISION) for key in keys}
    return new[replica.index], Transaction({**compares, **alarm.compares}, {**puts, **alarm.puts})
