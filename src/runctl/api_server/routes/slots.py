"""Servers, slots and their placement."""

import asyncio
from collections.abc import Iterable
from typing import Annotated, Any
from unicodedata import normalize

from fastapi import APIRouter, Query, Response
from msgspec.structs import asdict, replace

from runctl.api.errors import UnavailableError
from runctl.api.schemas.base import PARTIAL_HEADER, CommandRequest, ResponseModel
from runctl.api.schemas.slots import MoveRequest, MoveResult, ServerDescription, ServerInfo, SlotDescription, SlotInfo
from runctl.api.schemas.tokens import Principal
from runctl.api.targets import check_slots_exist, list_slot_partitions, resolve_server
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import (
    SLOW_COMMAND_TIMEOUT_S,
    Decision,
    build_command_key,
    commit_command,
    complete_command,
)
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.history import HistoryRange, read_history
from runctl.api_server.locks import check_control_lock
from runctl.api_server.slot_statuses import SlotStatusCache, describe_slot_status, encode_snapshots
from runctl.etcd.keys import EVENTS, SLOTS
from runctl.model.identifiers import Epoch, SlotId
from runctl.protocol.membership import GetLeadership
from runctl.protocol.queries import GetServers, MoveSlots, RebalanceSlots, SlotOrigin

router = APIRouter()

_DESCRIBED_EVENTS = HistoryRange(limit=100)

WaitQuery = Annotated[float | None, Query(ge=0, le=30)]


class _MovePlan(ResponseModel):
    # The server and the epoch of each slot, from which a controller sees that an earlier attempt has moved it.
    leases: dict[SlotId, tuple[str | None, Epoch]] = {}
    # Releases up to 0.3.0 stored the result instead.
    moves: list[dict[str, Any]] | None = None


@router.get("/servers")
async def list_servers(context: Context, _: Viewer) -> list[ServerInfo]:
    """List the servers as the active controller sees them."""
    return list(map(ServerInfo.model_validate, (await context.controller.call(GetServers())).servers))


@router.get("/slots", response_model=list[SlotInfo])
async def list_slots(context: Context, _: Viewer, wait_s: WaitQuery = None) -> Response:
    """List the slots with their owners, progress and rates.

    If a cell's controller does not answer within `wait_s`, or by default 0.6 s, its slots have an `age_s` above 0.
    """
    snapshots = await context.get_service(SlotStatusCache).read_snapshots(wait_s)
    headers = {PARTIAL_HEADER: "1"} if all(snapshot.is_partial for snapshot in snapshots) else None
    return Response(encode_snapshots(snapshots), headers=headers, media_type="application/json")


@router.get("/servers/{name}")
async def describe_server(context: Context, _: Viewer, name: str) -> ServerDescription:
    """Return a server with its slots and its latest events."""
    server = resolve_server(context.spec, name)
    server_list, slots, events = await asyncio.gather(
        context.controller.call(GetServers()),
        context.get_service(SlotStatusCache).list_statuses(),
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
async def describe_slot(
    context: Context, _: Viewer, response: Response, slot: SlotId, wait_s: WaitQuery = None
) -> SlotDescription:
    """Return a slot with the latest decisions about it and their reasons."""
    spec = context.spec
    check_slots_exist(spec, [slot])
    (snapshot,), events = await asyncio.gather(
        context.get_service(SlotStatusCache).read_snapshots(wait_s, spec.cells_by_slot[slot]),
        read_history(context.store, EVENTS, _DESCRIBED_EVENTS, lambda event: slot in event.slots),
    )
    status = next((status for status in snapshot.statuses if status.slot == slot), None)
    if status is None:
        raise UnavailableError(f"the controller has not observed slot {slot} yet")
    if snapshot.is_partial:
        response.headers[PARTIAL_HEADER] = "1"
    details = {"frontend": str(spec.slots_by_id[slot].frontend), "events": events}
    return SlotDescription.model_validate(describe_slot_status(status, snapshot.age_s) | details)


@router.post("/slots/move")
async def move_slots(context: Context, principal: Operator, request: MoveRequest) -> MoveResult:
    """Hand slots over to another server, with no gap."""
    target = None if request.target_server is None else normalize("NFC", request.target_server)

    def build_message(plan: _MovePlan) -> MoveSlots:
        origins = [SlotOrigin(slot, *lease) for slot, lease in plan.leases.items()]
        return MoveSlots(sorted(set(request.slots)), target, principal.name, origins=origins)

    async def decide_moves() -> Decision[_MovePlan]:
        check_slots_exist(context.spec, request.slots)
        if target is not None:
            resolve_server(context.spec, target)
        compares = await check_control_lock(context, principal, list_slot_partitions(context.spec, request.slots))
        await _check_cell_controllers(context, request.slots)
        plan = await _read_origins(context, request.slots)
        # Every cell must accept its part before any cell moves a slot.
        await context.controller.call(replace(build_message(plan), is_dry_run=True), SLOW_COMMAND_TIMEOUT_S)
        return Decision(plan, compares=compares, is_delegated=True)

    plan = await commit_command(context, principal, "move", request, _MovePlan, decide_moves)
    message = replace(build_message(plan), command_key=build_command_key(request))
    return await _complete_moves(context, principal, request, plan, message)


@router.post("/slots/rebalance")
async def rebalance_slots(context: Context, principal: Operator, request: CommandRequest) -> MoveResult:
    """Spread the slots evenly over the usable servers, with no gap."""

    async def decide_moves() -> Decision[_MovePlan]:
        partitions = list_slot_partitions(context.spec, context.spec.slots_by_id)
        compares = await check_control_lock(context, principal, partitions)
        await _check_cell_controllers(context, context.spec.slots_by_id)
        return Decision(_MovePlan(), compares=compares, is_delegated=True)

    plan = await commit_command(context, principal, "rebalance", request, _MovePlan, decide_moves)
    message = RebalanceSlots(principal.name, build_command_key(request))
    return await _complete_moves(context, principal, request, plan, message)


async def _check_cell_controllers(context: ApiContext, slots: Iterable[SlotId]) -> None:
    """A command that waited for a controller's return would act on a state that its operator has not seen."""
    client = context.controller.cells
    cells = set(map(client.find_cell, slots))
    if silent_cells := cells - (await client.call_available_cells(cells, GetLeadership())).keys():
        raise UnavailableError(
            f"no active controller of cell {min(silent_cells)} answers, so no slot was moved; see `runctl status`"
        )


async def _complete_moves(
    context: ApiContext,
    principal: Principal,
    request: CommandRequest,
    plan: _MovePlan,
    message: MoveSlots | RebalanceSlots,
) -> MoveResult:
    async def send_message() -> MoveResult:
        # A repeat can come long after the command's transaction.
        slots = context.spec.slots_by_id.keys()
        moved_slots = slots & message.slots if isinstance(message, MoveSlots) else slots
        await check_control_lock(context, principal, list_slot_partitions(context.spec, moved_slots))
        return MoveResult.model_validate(await context.controller.call(message, SLOW_COMMAND_TIMEOUT_S))

    if plan.moves is not None:
        return MoveResult.model_validate(plan)
    return await complete_command(context, request, MoveResult, send_message)


async def _read_origins(context: ApiContext, slots: list[SlotId]) -> _MovePlan:
    slot_keys = {SLOTS.build_key(slot) for slot in slots}
    plan = _MovePlan(leases=dict.fromkeys(slots, (None, Epoch(0))))
    for entry in (await context.store.get_range(SLOTS.prefix, SLOTS.prefix_end)).entries:
        if entry.value and entry.key in slot_keys:
            record = SLOTS.decode(entry.value)
            node = context.spec.nodes_by_name.get(record.owner.node) if record.owner else None
            plan.leases[record.slot] = node.server.name if node else None, record.epoch
    return plan
