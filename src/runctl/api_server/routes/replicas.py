"""What a replica of a declared process stores about itself. Each write compares its record, and so its epoch."""

from collections.abc import Awaitable, Callable, Iterable

from fastapi import APIRouter
from msgspec.structs import replace

from runctl.api.errors import (
    CommandRefusedError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from runctl.api.schemas.base import NormalizedName
from runctl.api.schemas.replicas import (
    CheckpointInfo,
    CheckpointRequest,
    FirstStartInfo,
    ReplicaAlarmRequest,
    RewindInfo,
    SlotShare,
)
from runctl.api.schemas.tokens import Principal, ReplicaPrincipal
from runctl.api.targets import parse_slots_argument
from runctl.api_server.auth import AnyRole, Viewer
from runctl.api_server.checkpoint_handover import (
    correct_checkpoint,
    fetch_initial_tick,
    list_withheld_slots,
    plan_handover,
)
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.departed_slots import find_finished_slots, find_missed_slots
from runctl.api_server.replica_epochs import read_current_replica
from runctl.api_server.store_guard import StoreGuard
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.replica_tables import CHECKPOINTS, REPLICA_ALARMS
from runctl.etcd.store import Outcome, Transaction, compute_prefix_end
from runctl.model.departures import find_latest_departure_tick
from runctl.model.followers import (
    EMPTY_STATE,
    Checkpoint,
    Rewind,
    assign_slots,
    find_end_ticks,
    list_unknown_slots,
    merge_slot_epochs,
)
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.processes import ReplicaRecord, compute_version_digest, find_process_modules
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.model.spec import ClusterSpec, ProcessSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick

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
        stream, version_digest = Stream(request.stream), compute_version_digest(replica.process)
        spec, seen_tick = context.spec, old.departure_tick if old else MIN_TICK
        slots = _select_slots(spec, replica.process.name, replica.process.partition or "", request.slots)
        requested_slots = None if request.slots is None else set(parse_slots_argument(request.slots))

        def list_end_ticks(held_slots: Iterable[SlotId], checkpoint: Checkpoint | None) -> dict[SlotId, Tick]:
            is_same_version = checkpoint is not None and checkpoint.version_digest == version_digest
            return find_end_ticks(spec, held_slots, slots, requested_slots, is_same_version)

        end_ticks = list_end_ticks(unread, old)
        # The stored position decides, so that the request that reaches the end of a slot is stored, even if no other
        # selected slot exists. Otherwise each restart would deliver that slot's last records again.
        for slot in await find_finished_slots(context, unread | stored_unread, end_ticks, stream, request.live):
            del end_ticks[slot]
        # A removed replica sends no further checkpoint, and no assignment names its departed slots.
        orphaned_slots: dict[SlotId, Tick] = {}
        if replica.index == 0 and requested_slots != slots:
            for checkpoint in await _read_removed_checkpoints(context, replica.process.name):
                orphaned_slots |= list_end_ticks(checkpoint.unread, checkpoint)
        is_partition_share = requested_slots is None and replica.process.partition is not None
        missed_slots, peer_compares = await find_missed_slots(
            context, spec, replica.process.name, is_partition_share, seen_tick, slots | unread.keys()
        )
        orphaned_slots |= list_end_ticks(missed_slots, None)
        end_ticks |= orphaned_slots
        assignment = _assign_slots(context.spec, replica.process.name, slots, request.slots, bool(end_ticks))
        assignment |= dict.fromkeys(end_ticks, replica.index)
        share = {slot for slot, index in assignment.items() if index == replica.index}
        rewinds = {slot: rewind for slot, rewind in (old.rewinds if old else {}).items() if slot not in request.unread}
        rewinds |= {slot: Rewind(**dict(rewind)) for slot, rewind in request.rewinds.items() if slot in request.unread}
        new = Checkpoint(
            stream=stream,
            unread=unread,
            rewinds=rewinds,
            slot_epochs=merge_slot_epochs(unread, [old.slot_epochs if old else {}, request.epochs]),
            state=state,
            is_live=request.live,
            epoch=replica.epoch,
            version_digest=version_digest,
            heartbeat_tick=MIN_TICK if is_starting else context.clock.get_present_tick() or MIN_TICK,
            first_start=old.first_start if old else None,
            suspended=old.suspended if old else None,
            dropped_ticks=old.dropped_ticks if old else {},
            end_ticks=end_ticks,
            departure_tick=max(seen_tick, find_latest_departure_tick(spec)),
        )
        is_handover = not (old and old.unread.keys() == new.unread.keys() == share) or bool(orphaned_slots)
        if is_handover:
            new, transaction = await plan_handover(context, replica, assignment, new)
        else:
            new = correct_checkpoint(context, new)
            transaction = Transaction({}, {} if new == old else {key: CHECKPOINTS.encode(new)})
        # An older store's configuration and positions may not match `state`. A checkpoint with unchanged slots that
        # comes wholly from the request or wholly from the store is consistent in any store, and needs no controller.
        if is_handover or not (is_starting or request.unread.keys() == share):
            await context.get_service(StoreGuard).verify_store()
        followed_slots = new.unread.keys() - new.held_slots - list_withheld_slots(context, new)
        reply.unread = {slot: new.unread[slot] for slot in sorted(followed_slots)}
        reply.rewinds = {slot: RewindInfo.model_validate(rewind) for slot, rewind in new.rewinds.items()}
        reply.unknown_slots = sorted(followed_slots.intersection(list_unknown_slots(new)) - request.unread.keys())
        if new.first_start:
            age_s = (context.node_context.read_wall_clock() - new.first_start.wall_time).total_seconds()
            reply.first_start = FirstStartInfo(tick=new.first_start.tick, age_s=max(0.0, age_s))
        reply.state = state
        reply.epochs = new.slot_epochs
        reply.end_ticks = {slot: end_ticks[slot] for slot in end_ticks.keys() & reply.unread.keys()}
        return replace(transaction, compares={**transaction.compares, **peer_compares, key: revision})

    await _commit_as_replica(context, principal, build_transaction)
    return reply


@router.get("/replica/share")
async def get_slot_share(context: Context, principal: AnyRole, slots: str | None = None) -> SlotShare:
    """Return the calling replica's share of the slots as on a first start. This needs no etcd, and stores nothing."""
    caller = _require_replica(principal)
    process_name, _, index = caller.replica.rpartition("-")
    selected_slots = _select_slots(context.spec, process_name, caller.partition, slots)
    assignment = _assign_slots(context.spec, process_name, selected_slots, slots)
    initial_tick = await fetch_initial_tick(context)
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
    return CheckpointInfo(
        unread=checkpoint.unread, state=checkpoint.state, epochs=checkpoint.slot_epochs, end_ticks=checkpoint.end_ticks
    )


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


def _get_declaration(spec: ClusterSpec, process_name: str) -> ProcessSpec:
    process = next((process for process in spec.processes if process.name == process_name), None)
    if process is None or not process.replicas:
        raise UnavailableError(f"generation {spec.generation} declares no replica of process {process_name}")
    return process


def _select_slots(spec: ClusterSpec, process_name: str, partition: str, selection: str | None) -> set[SlotId]:
    """`partition` is that of the running version, as in `ReplicaClaims`. In a rollout, the declared one may differ."""
    if selection is not None:
        return spec.slots_by_id.keys() & parse_slots_argument(selection)
    modules = find_process_modules(spec, [replace(_get_declaration(spec, process_name), partition=partition or None)])
    return {slot.slot for slot in spec.slots if modules is None or slot.module in modules}


def _assign_slots(
    spec: ClusterSpec, process_name: str, slots: set[SlotId], selection: str | None, has_departed_slots: bool = False
) -> dict[SlotId, int]:
    replica_count = _get_declaration(spec, process_name).replicas
    if selection is not None and not (slots or has_departed_slots):
        raise NotFoundError(f"none of slots {selection[:100]} exists; the slots are {format_slots(spec.slots_by_id)}")
    return assign_slots(slots, replica_count)


async def _read_removed_checkpoints(context: ApiContext, process_name: str) -> list[Checkpoint]:
    start_key = CHECKPOINTS.build_key(process_name, _get_declaration(context.spec, process_name).replicas)
    snapshot = await context.store.get_range(start_key, compute_prefix_end(CHECKPOINTS.build_key(process_name, "")))
    return [CHECKPOINTS.decode(value) for _, value, _ in snapshot.entries if value]
