"""Disks, drains and lost storage servers. Each command changes the Directives record, and the controller follows."""

from collections.abc import Mapping

from fastapi import APIRouter
from msgspec.structs import asdict, replace

from runctl.api.errors import UnavailableError
from runctl.api.schemas.storage import CapacityInfo, DiskInfo, DrainInfo, LossDeclaration, ServerRequest
from runctl.api.targets import resolve_server
from runctl.api_server.auth import Expert, Operator, Viewer
from runctl.api_server.commands import Decision, ResponseT, commit_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.locks import check_all_control_locks
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.process_tables import RESTART
from runctl.model.directives import Directives
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.capacity import GetMargins
from runctl.protocol.maintenance import CheckDeclareLost, CheckDrain, DrainState, GetDisks, GetDrainStatus
from runctl.transport.errors import UnreachableError

router = APIRouter()


async def _read_directives(context: ApiContext) -> tuple[Directives, int]:
    directives, revision = await context.read_record(DIRECTIVES)
    return directives or Directives(), revision


async def _check_with_controller(context: ApiContext, check: Request[ReplyT]) -> ReplyT:
    try:
        return await context.controller.call(check)
    except UnreachableError as error:
        raise UnavailableError(f"{error}; `runctl status` shows which servers are down") from error


def _build_decision(
    response: ResponseT,
    message: str,
    request: ServerRequest,
    directives: Directives,
    revision: int,
    lock_compares: Mapping[str, int] = {},
) -> Decision[ResponseT]:
    key = DIRECTIVES.build_key()
    message += f": {request.reason}" if request.reason else ""
    return Decision(response, message, {**lock_compares, key: revision}, {key: DIRECTIVES.encode(directives)})


@router.get("/storage")
async def list_storage(context: Context, _: Viewer) -> list[DiskInfo]:
    """List the disks of the storage nodes and the archivers, with backlog and time to full."""
    return [DiskInfo.model_validate(disk) for disk in (await context.controller.call(GetDisks())).disks]


@router.get("/capacity")
async def list_capacity(context: Context, _: Viewer) -> list[CapacityInfo]:
    """Compare the measured rates with those that a dump requires after a rack loss, the bottleneck first."""
    return [CapacityInfo.model_validate(margin) for margin in (await context.controller.call(GetMargins())).margins]


@router.get("/drains/{server}")
async def get_drain(context: Context, _: Viewer, server: str) -> DrainInfo:
    """Say what redundancy a drain of the server costs, and whether the server can be rebooted."""
    # A drain that an operator takes over from a reboot changes only RESTART.
    entries = (await context.store.get_keys([DIRECTIVES.prefix, RESTART.prefix])).entries
    revision = max(entry.revision for entry in entries)
    status = await context.controller.call(GetDrainStatus(resolve_server(context.spec, server).name, revision))
    return DrainInfo(**asdict(status), can_reboot=status.state is DrainState.DRAINED)


@router.post("/servers/drain")
async def drain_server(context: Context, principal: Operator, request: ServerRequest) -> DrainInfo:
    """Request that a server give up its work. The drain starts once no dump is in progress."""

    async def decide_drain() -> Decision[DrainInfo]:
        server = resolve_server(context.spec, request.server).name
        old, revision = await _read_directives(context)
        other_servers = [*old.draining_servers, *old.pending_drains]
        response = DrainInfo(
            server=server, state=DrainState.DRAINING if server in old.draining_servers else DrainState.PENDING
        )
        if server in other_servers:
            return await _decide_repeated_drain(context, response, request.reason, revision)
        await _check_with_controller(context, CheckDrain(server, other_servers))
        new = replace(old, pending_drains=(*old.pending_drains, server))
        return _build_decision(response, f"requested a drain of server {server}", request, new, revision)

    return await commit_command(context, principal, "drain_requested", request, DrainInfo, decide_drain)


async def _decide_repeated_drain(
    context: ApiContext, drain: DrainInfo, reason: str, revision: int
) -> Decision[DrainInfo]:
    """Take over a drain that a rolling reboot has requested, because the reboot would undo it."""
    restart, restart_revision = await context.read_record(RESTART)
    compares = {DIRECTIVES.build_key(): revision, RESTART.build_key(): restart_revision}
    if restart is None or not restart.has_drained_server(drain.server):
        return Decision(drain, compares=compares)
    restart = replace(restart, drained_servers=tuple(name for name in restart.drained_servers if name != drain.server))
    message = f"requested a drain of server {drain.server}, which now outlasts the rolling reboot"
    message += f": {reason}" if reason else ""
    return Decision(drain, message, compares, {RESTART.build_key(): RESTART.encode(restart)})


@router.post("/servers/undrain")
async def undrain_server(context: Context, principal: Operator, request: ServerRequest) -> DrainInfo:
    """Cancel a drain, or return a drained server to service. No slot moves."""

    async def decide_undrain() -> Decision[DrainInfo]:
        server = resolve_server(context.spec, request.server).name
        old, revision = await _read_directives(context)
        new = old.remove_drains([server])
        response = DrainInfo(server=server, state=DrainState.IN_SERVICE)
        if new == old:
            return Decision(response)
        return _build_decision(response, f"returned server {server} to service", request, new, revision)

    return await commit_command(context, principal, "undrained", request, DrainInfo, decide_undrain)


@router.post("/servers/declare-lost")
async def declare_lost(context: Context, principal: Expert, request: ServerRequest) -> LossDeclaration:
    """Declare one disk, or a server's failed disks, lost. Ticks with no other copy become `storage_lost` gaps."""

    async def decide_declaration() -> Decision[LossDeclaration]:
        lock_compares = await check_all_control_locks(context, principal)
        old, revision = await _read_directives(context)
        estimate = await _check_with_controller(context, CheckDeclareLost(request.server))
        new = old.declare_lost(estimate.nodes)
        response = LossDeclaration(server=request.server, affected_slots=list(estimate.slots))
        return _build_decision(
            response, f"declared the storage of server {request.server} lost", request, new, revision, lock_compares
        )

    return await commit_command(context, principal, "declared_lost", request, LossDeclaration, decide_declaration)
