"""Servers, slots and their placement."""

import asyncio

from fastapi import APIRouter
from msgspec.structs import asdict

from runctl.api.errors import UnavailableError
from runctl.api.schemas.base import CommandRequest, ResponseModel
from runctl.api.schemas.slots import MoveRequest, MoveResult, ServerDescription, ServerInfo, SlotDescription, SlotInfo
from runctl.api.schemas.tokens import Principal
from runctl.api.targets import check_slots_exist, list_slot_partitions, resolve_server
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import SLOW_COMMAND_TIMEOUT_S, Decision, commit_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.history import HistoryRange, read_history
from runctl.api_server.locks import check_control_lock
from runctl.api_server.slot_statuses import fetch_slot_statuses
from runctl.etcd.keys import EVENTS, SLOTS
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.ticks import MIN_TICK
from runctl.protocol.queries import GetServers, MoveSlots, RebalanceSlots, SlotOrigin, SlotStatus

router = APIRouter()

_DESCRIBED_EVENTS = HistoryRange(limit=100)


class _StoredOrigins(ResponseModel):
    # The server and the epoch of each slot.
    leases: dict[SlotId, tuple[str | None, Epoch]]


def _build_slot_info(status: SlotStatus) -> SlotInfo:
    fields = {"state": status.state or "unknown", "saved_tick": max(status.saved_ticks.values(), default=MIN_TICK)}
    return SlotInfo.model_validate(asdict(status) | fields)


@router.get("/servers")
async def list_servers(context: Context, _: Viewer) -> list[ServerInfo]:
    """List the servers as the active controller sees them."""
    return list(map(ServerInfo.model_validate, (await context.controller.call(GetServers())).servers))


@router.get("/slots")
async def list_slots(context: Context, _: Viewer) -> list[SlotInfo]:
    """List the slots with their owners, progress and rates."""
    return list(map(_build_slot_info, await fetch_slot_statuses(context)))


@router.get("/servers/{name}")
async def describe_server(context: Context, _: Viewer, name: str) -> ServerDescription:
    """Return a server with its slots and its latest events."""
    server = resolve_server(context.spec, name)
    server_list, slots, events = await asyncio.gather(
        context.controller.call(GetServers()),
        fetch_slot_statuses(context),
        read_history(context.store, EVENTS, _DESCRIBED_EVENTS, lambda event: server.name in event.servers),
    )
    status = next((status for status in server_list.servers if status.name == server.name), None)
    if status is None:
        raise UnavailableError(f"the controller has not observed server {server.name} yet")
    details = {
        "owned_slots": [slot.slot for slot in slots if slot.server == server.name],
        "stored_slots": [slot.slot for slot in slots if server.name in slot.storage_servers],
        "events": events,
    }
    return ServerDescription.model_validate(asdict(server) | asdict(status) | details)


@router.get("/slots/{slot}")
async def describe_slot(context: Context, _: Viewer, slot: SlotId) -> SlotDescription:
    """Return a slot with the latest decisions about it and their reasons."""
    spec = context.spec
    check_slots_exist(spec, [slot])
    slots, events = await asyncio.gather(
        fetch_slot_statuses(context, slot),
        read_history(context.store, EVENTS, _DESCRIBED_EVENTS, lambda event: slot in event.slots),
    )
    status = next((status for status in slots if status.slot == slot), None)
    if status is None:
        raise UnavailableError(f"the controller has not observed slot {slot} yet")
    details = {"frontend": str(spec.slots_by_id[slot].frontend), "events": events}
    return SlotDescription.model_validate(dict(_build_slot_info(status)) | details)


@router.post("/slots/move")
async def move_slots(context: Context, principal: Operator, request: MoveRequest) -> MoveResult:
    """Hand slots over to another server, with no gap."""
    check_slots_exist(context.spec, request.slots)
    target = None if request.target_server is None else resolve_server(context.spec, request.target_server).name

    async def decide_moves() -> Decision[MoveResult]:
        await check_control_lock(context, principal, list_slot_partitions(context.spec, request.slots))
        origins = await _record_origins(context, principal, request)
        message = MoveSlots(sorted(set(request.slots)), target, principal.name, origins=origins)
        return Decision(MoveResult.model_validate(await context.controller.call(message, SLOW_COMMAND_TIMEOUT_S)))

    return await commit_command(context, principal, "move", request, MoveResult, decide_moves)


@router.post("/slots/rebalance")
async def rebalance_slots(context: Context, principal: Operator, request: CommandRequest) -> MoveResult:
    """Spread the slots evenly over the usable servers, with no gap."""

    async def decide_moves() -> Decision[MoveResult]:
        # A retry is harmless, because a balanced placement yields no moves.
        await check_control_lock(context, principal, list_slot_partitions(context.spec, context.spec.slots_by_id))
        moves = await context.controller.call(RebalanceSlots(principal.name), SLOW_COMMAND_TIMEOUT_S)
        return Decision(MoveResult.model_validate(moves))

    return await commit_command(context, principal, "rebalance", request, MoveResult, decide_moves)


async def _record_origins(context: ApiContext, principal: Principal, request: MoveRequest) -> list[SlotOrigin]:
    """Return the slots' leases as they were at the first attempt of `request`.

    The controller commits the moves before the API stores the result. A retry in between sends the same origins, from
    which the controller sees that the slots have already moved.
    """
    slot_keys = {SLOTS.build_key(slot) for slot in request.slots}

    async def decide_origins() -> Decision[_StoredOrigins]:
        origins = _StoredOrigins(leases=dict.fromkeys(request.slots, (None, Epoch(0))))
        for entry in (await context.store.get_range(SLOTS.prefix, SLOTS.prefix_end)).entries:
            if entry.value and entry.key in slot_keys:
                record = SLOTS.decode(entry.value)
                node = context.spec.nodes_by_name.get(record.owner.node) if record.owner else None
                origins.leases[record.slot] = node.server.name if node else None, record.epoch
        return Decision(origins)

    origin_request = request.model_copy(update={"request_id": f"origins/{request.request_id}"})
    stored = await commit_command(context, principal, "move_origins", origin_request, _StoredOrigins, decide_origins)
    return [SlotOrigin(slot, *lease) for slot, lease in stored.leases.items()]
