"""What a replica of a declared process stores about itself. Each write compares its record, and so its epoch."""

from collections.abc import Awaitable, Callable, Set

from fastapi import APIRouter
from msgspec.structs import replace

from runctl.api.errors import (
    CommandRefusedError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from runctl.api.schemas.base import NormalizedName
from runctl.api.schemas.replicas import CheckpointInfo, CheckpointRequest, ReplicaAlarmRequest, SlotShare
from runctl.api.schemas.tokens import Principal, ReplicaPrincipal
from runctl.api.targets import parse_slots_argument
from runctl.api_server.auth import AnyRole, Viewer
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import fetch_present_tick
from runctl.api_server.moved_slots import find_unread_moved_slots
from runctl.api_server.removed_slots import find_orphaned_slots, find_unread_removed_slots
from runctl.api_server.replica_epochs import read_current_replica
from runctl.api_server.store_guard import StoreGuard
from runctl.etcd.process_tables import REPLICAS, ROLLOUTS
from runctl.etcd.replica_tables import CHECKPOINTS, REPLICA_ALARMS, parse_replica_key
from runctl.etcd.store import ABSENT_REVISION, MAX_TRANSACTION_BYTES, Outcome, Transaction, compute_prefix_end
from runctl.model.followers import (
    EMPTY_STATE,
    Checkpoint,
    FirstStart,
    SuspendedSlots,
    UnreadRanges,
    assign_slots,
    collect_dropped_ticks,
    collect_good_positions,
    correct_first_positions,
    find_slots_of_other_versions,
    merge_slot_epochs,
    redistribute_slots,
)
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.processes import ReplicaRecord, compute_version_digest, find_process_modules
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, floor_to_grid, to_ticks

router = APIRouter()

_MAX_ATTEMPT_COUNT = 5


@router.post("/replica/checkpoint")
async def save_checkpoint(context: Context, principal: AnyRole, request: CheckpointRequest) -> CheckpointInfo:
    """Store the calling replica's position and state, and return its share of the slots with their positions."""
    reply = CheckpointInfo(unread={}, state=EMPTY_STATE)

    async def build_transaction(replica: ReplicaRecord) -> Transaction:
        key = CHECKPOINTS.build_key(replica.process.name, replica.index)
        old, revision = await context.read_record(CHECKPOINTS, replica.process.name, replica.index)
        state = request.state or (old.state if old else EMPTY_STATE)
        is_starting = request.state is None and not request.unread
        stored_unread = old.unread if old else {}
        unread = stored_unread | request.unread
        removed_slots: set[SlotId] = set()
        orphaned_slots: set[SlotId] = set()
        if not request.live:
            # The stored position decides, so that the request that reaches the end of a removed slot is stored, even
            # if no other selected slot exists. Otherwise each restart would deliver that slot's last records again.
            positions = request.unread | stored_unread
            removed_slots = await find_unread_removed_slots(context, positions, Stream(request.stream))
            if request.slots is None:
                removed_slots |= await find_unread_moved_slots(context, replica.process, unread, Stream(request.stream))
            if replica.index == 0:
                orphaned_slots = await find_orphaned_slots(context, replica.process.name, request.slots)
                removed_slots |= orphaned_slots
        partition = replica.process.partition or ""
        assignment = _assign_selected_slots(context.spec, replica.process.name, partition, request.slots, removed_slots)
        assignment |= dict.fromkeys(removed_slots, replica.index)
        share = {slot for slot, index in assignment.items() if index == replica.index}
        first_start = old.first_start if old else None
        if first_start and not request.live and (present_tick := context.clock.get_confirmed_tick()):
            wall_time = context.node_context.read_wall_clock()
            unread = correct_first_positions(unread, first_start, context.spec, present_tick, wall_time)
        new = Checkpoint(
            stream=Stream(request.stream),
            unread=unread,
            slot_epochs=merge_slot_epochs(unread, [old.slot_epochs if old else {}, request.epochs]),
            state=state,
            is_live=request.live,
            epoch=replica.epoch,
            version_digest=compute_version_digest(replica.process),
            heartbeat_tick=MIN_TICK if is_starting else context.clock.get_present_tick() or MIN_TICK,
            first_start=first_start,
            suspended=old.suspended if old else None,
            dropped_ticks=old.dropped_ticks if old else {},
        )
        is_handover = not (old and old.unread.keys() == new.unread.keys() == share) or bool(orphaned_slots)
        if is_handover:
            new, transaction = await _plan_handover(context, replica, assignment, new)
        else:
            transaction = Transaction({}, {} if new == old else {key: CHECKPOINTS.encode(new)})
        # An older store's configuration and positions may not match `state`. A checkpoint with unchanged slots that
        # comes wholly from the request or wholly from the store is consistent in any store, and needs no controller.
        if is_handover or not (is_starting or request.unread.keys() == share):
            await context.get_service(StoreGuard).verify_store()
        reply.unread = {slot: new.unread[slot] for slot in sorted(new.unread.keys() - new.held_slots)}
        reply.state = state
        reply.epochs = new.slot_epochs
        return replace(transaction, compares={**transaction.compares, key: revision})

    await _commit_as_replica(context, principal, build_transaction)
    return reply


@router.get("/replica/share")
async def get_slot_share(context: Context, principal: AnyRole, slots: str | None = None) -> SlotShare:
    """Return the calling replica's share of the slots as on a first start. This needs no etcd, and stores nothing."""
    caller = _require_replica(principal)
    process_name, _, index = caller.replica.rpartition("-")
    assignment = _assign_selected_slots(context.spec, process_name, caller.partition, slots)
    initial_tick = await _fetch_initial_tick(context)
    unread = {slot: [(initial_tick, MAX_TICK)] for slot in assignment if assignment[slot] == int(index)}
    present_tick = context.clock.get_confirmed_tick()
    return SlotShare(unread=unread, state=EMPTY_STATE, present_tick=present_tick, grid_ticks=context.spec.grid_ticks)


@router.get("/processes/{name}/checkpoint")
async def get_checkpoint(context: Context, _: Viewer, name: NormalizedName) -> CheckpointInfo:
    """Return the stored position and state of a replica that follows slots."""

    async def read_checkpoint() -> Checkpoint | None:
        replica, _revision = await context.read_record(REPLICAS, name)
        return (await context.read_record(CHECKPOINTS, replica.process.name, replica.index))[0] if replica else None

    checkpoint = await context.get_service(StoreGuard).read_verified(read_checkpoint)
    if checkpoint is None:
        raise NotFoundError(f"process {name[:100]!r} has no checkpoint; `runctl status` lists the followers")
    return CheckpointInfo(unread=checkpoint.unread, state=checkpoint.state, epochs=checkpoint.slot_epochs)


@router.post("/replica/alarm")
async def set_replica_alarm(context: Context, principal: AnyRole, request: ReplicaAlarmRequest) -> None:
    """Raise or clear the calling replica's alarm."""

    async def build_transaction(replica: ReplicaRecord) -> Transaction:
        key = REPLICA_ALARMS.build_key(replica.process.name, replica.index)
        old, revision = await context.read_record(REPLICA_ALARMS, replica.process.name, replica.index)
        new = ReplicaAlarm(
            epoch=replica.epoch,
            cause=request.cause,
            remedy=request.remedy,
            is_feed_silent=request.is_feed_silent and bool(request.cause),
            sender_id=request.sender_id,
            sequence_number=request.sequence_number,
        )
        is_same_sender = old and (old.epoch, old.sender_id) == (new.epoch, new.sender_id)
        if old and is_same_sender and old.sequence_number > new.sequence_number:
            new = old
        return Transaction({key: revision}, {} if new == old else {key: REPLICA_ALARMS.encode(new)})

    await _commit_as_replica(context, principal, build_transaction)


def _require_replica(principal: Principal) -> ReplicaPrincipal:
    if not isinstance(principal, ReplicaPrincipal):
        raise CommandRefusedError(
            f"token {principal.name!r} is not that of a declared process; declare the program under `processes`"
        )
    return principal


async def _fetch_initial_tick(context: ApiContext) -> Tick:
    if (present_tick := await fetch_present_tick(context)) is None:
        raise UnavailableError("no front-end has given the present tick, at which a new follower starts")
    return floor_to_grid(present_tick - to_ticks(context.spec.ring_depth_s), context.spec.grid_ticks)


async def _commit_as_replica(
    context: ApiContext, principal: Principal, build_transaction: Callable[[ReplicaRecord], Awaitable[Transaction]]
) -> None:
    principal = _require_replica(principal)
    for _ in range(_MAX_ATTEMPT_COUNT):
        replica, revision = await read_current_replica(context, principal.replica, principal.epoch)
        transaction = await build_transaction(replica)
        if not (transaction.puts or transaction.deletes):
            return
        compares = {**transaction.compares, REPLICAS.build_key(replica.name): revision}
        outcome = (await context.store.commit(replace(transaction, compares=compares))).outcome
        if outcome is Outcome.APPLIED:
            return
    raise OutcomeUnknownError(f"etcd did not confirm the write of process {principal.replica}; it is safe to repeat it")


def _assign_selected_slots(
    spec: ClusterSpec,
    process_name: str,
    partition: str | None,
    selection: str | None,
    unread_removed_slots: Set[SlotId] = frozenset(),
) -> dict[SlotId, int]:
    """`partition` is that of the running version, as in `ReplicaClaims`. In a rollout, the declared one may differ."""
    process = next((process for process in spec.processes if process.name == process_name), None)
    if process is None or not process.replicas:
        raise UnavailableError(f"generation {spec.generation} declares no replica of process {process_name}")
    if selection is None:
        version = process if partition is None else replace(process, partition=partition or None)
        modules = find_process_modules(spec, [version])
        slots = {slot.slot for slot in spec.slots if modules is None or slot.module in modules}
    elif not (slots := spec.slots_by_id.keys() & parse_slots_argument(selection)) and not unread_removed_slots:
        raise NotFoundError(f"none of slots {selection[:100]} exists; the slots are {format_slots(spec.slots_by_id)}")
    return assign_slots(slots, process.replicas)


async def _plan_handover(
    context: ApiContext, replica: ReplicaRecord, assignment: dict[SlotId, int], reported: Checkpoint
) -> tuple[Checkpoint, Transaction]:
    """Return the replica's new checkpoint, and the transaction that also updates those of its process's others."""
    name, initial_tick = replica.process.name, await _fetch_initial_tick(context)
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
    if old:
        first_start = next(filter(None, (checkpoint.first_start for checkpoint in old.values())), None)
    else:
        first_start = FirstStart(initial_tick, context.node_context.read_wall_clock())
    new[replica.index] = replace(
        new[replica.index],
        held_slots=frozenset(slot for slot in positions[replica.index] if assignment[slot] != replica.index),
        slot_epochs=merge_slot_epochs(positions[replica.index], all_epochs),
        first_start=first_start,
        suspended=SuspendedSlots(good_digest, suspended) if suspended and is_on_trial else None,
        dropped_ticks=collect_dropped_ticks(reported, assignment),
    )
    puts: dict[str, bytes] = {}
    # A checkpoint that does not fit keeps its slots until a later handover. Removed replicas store none, so go first.
    for index in sorted(new, key=lambda index: (index != replica.index, -index)):
        if new[index] != old.get(index) and sum(map(len, puts.values())) < MAX_TRANSACTION_BYTES // 2:
            puts[CHECKPOINTS.build_key(name, index)] = CHECKPOINTS.encode(new[index])
    # A slot is dropped because another checkpoint has it, so that one must not change meanwhile either.
    dropped_slots = {slot for index in stored for slot in stored[index].keys() - positions[index].keys()}
    keys = {*puts, *(CHECKPOINTS.build_key(name, assignment[slot]) for slot in dropped_slots & assignment.keys())}
    revisions = {entry.key: entry.revision for entry in entries}
    return new[replica.index], Transaction({key: revisions.get(key, ABSENT_REVISION) for key in keys}, puts)
