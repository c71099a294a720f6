"""Listing and restarting supervised processes, and reading their output."""

import time
from collections.abc import Mapping
from typing import Annotated

from fastapi import APIRouter, Query
from msgspec.structs import asdict, replace

from runctl.api.errors import CommandRefusedError, NotFoundError, UnavailableError
from runctl.api.schemas.base import CommandRequest, NormalizedName
from runctl.api.schemas.processes import (
    DEFAULT_LINE_COUNT,
    CancelRestartRequest,
    ProcessInfo,
    ProcessOutput,
    RebootRequest,
    ReplicaAddress,
    RestartProcessRequest,
    RollingRestartInfo,
)
from runctl.api.schemas.tokens import Principal
from runctl.api_server.auth import Expert, Operator, Viewer
from runctl.api_server.commands import Decision, build_command_key, commit_command, complete_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import read_control_for_change
from runctl.api_server.locks import check_all_control_locks, check_control_lock
from runctl.api_server.release_check import check_installed_releases
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.process_tables import REPLICAS, RESTART
from runctl.model.events import Event
from runctl.model.identifiers import NodeKind
from runctl.model.names import describe_unknown_name
from runctl.model.processes import RestartRecord, resolve_partition
from runctl.protocol.processes import GetProcesses, GetReplicas, ProcessState, ProcessStatus, ReadOutput, RestartProcess
from runctl.transport.errors import UnreachableError

router = APIRouter()

READ_TIMEOUT_S = 3.0
# The server comes first, because a position is meaningless once the process has moved.
CURSOR_PATTERN = r"^[^/]{1,63}/[0-9]{1,20}:[0-9]{1,18}$"


def _describe_process(status: ProcessStatus) -> ProcessInfo:
    state = status.run_state
    run_fields = {"run_state": state.state if state else None, "run_number": state.run_number if state else None}
    return ProcessInfo.model_validate({**asdict(status), **run_fields})


async def _fetch_status(context: ApiContext, name: str) -> ProcessStatus:
    return (await context.controller.call(GetProcesses(name))).processes[0]


@router.get("/processes")
async def list_processes(context: Context, _: Viewer) -> list[ProcessInfo]:
    """List the built-in daemons and the replicas of declared processes."""
    return [_describe_process(status) for status in (await context.controller.call(GetProcesses())).processes]


@router.get("/processes/{name}")
async def get_process(context: Context, _: Viewer, name: NormalizedName) -> ProcessInfo:
    """Return one process."""
    return _describe_process(await _fetch_status(context, name))


@router.get("/processes/{name}/addresses")
async def resolve_process(
    context: Context, _: Viewer, name: NormalizedName, port_name: str | None = None
) -> list[ReplicaAddress]:
    """List the current addresses of a declared process's ready replicas, in order of index."""
    spec = context.spec
    processes = {process.name: process for process in spec.processes}
    if name not in processes:
        raise NotFoundError(describe_unknown_name("declared process", name, processes))
    statuses = (await context.controller.call(GetReplicas(name))).processes
    if unknown := {status.server for status in statuses if status.state is ProcessState.RUNNING} - {
        *spec.servers_by_name
    }:
        raise UnavailableError(
            f"process {name} runs on server {unknown.pop()}, which generation {spec.generation} lacks"
        )
    # A replica that still runs another version may have other ports.
    if not (port_names := sorted({*processes[name].ports, *(port for status in statuses for port in status.ports)})):
        raise NotFoundError(f"process {name} has no addresses; list port names in its `ports`")
    if port_name not in (None, *port_names):
        raise NotFoundError(describe_unknown_name("port", str(port_name), port_names))
    return [
        ReplicaAddress(
            replica=status.name,
            index=index,
            epoch=status.epoch or 0,
            server=server.name,
            port_name=key,
            host=server.host,
            port=port,
        )
        for index, status in enumerate(statuses)
        if status.state is ProcessState.RUNNING and (server := spec.servers_by_name.get(status.server or ""))
        for key, port in status.ports.items()
        if port_name in (None, key)
    ]


@router.get("/processes/{name}/logs")
async def read_process_output(
    context: Context,
    _: Viewer,
    name: NormalizedName,
    cursor: Annotated[str | None, Query(pattern=CURSOR_PATTERN)] = None,
    line_count: Annotated[int, Query(ge=0, le=100_000)] = DEFAULT_LINE_COUNT,
) -> ProcessOutput:
    """Return up to 1 MiB of the output of a process or an agent: what follows `cursor`, or else the last lines."""
    node = context.spec.nodes_by_name.get(name)
    server = node.server.name if node else (await _fetch_status(context, name)).server
    agent = context.spec.nodes_by_name.get(f"{NodeKind.AGENT}-{server}")
    if server is None or agent is None:
        raise CommandRefusedError(f"process {name} has no server, and so no output; `runctl status` says why")
    if cursor:
        cursor_server, _separator, position = cursor.partition("/")
        cursor = position if cursor_server == server else "0:0"
    try:
        page = await context.peers.call(agent.address, ReadOutput(name, cursor, line_count), READ_TIMEOUT_S)
    except UnreachableError as error:
        raise UnavailableError(f"the output of {name} is on server {server}, which is unreachable: {error}") from error
    return ProcessOutput.from_bytes(page.data, f"{server}/{page.cursor}")


@router.post("/processes/{name}/restart")
async def restart_process(
    context: Context, principal: Operator, name: NormalizedName, request: RestartProcessRequest
) -> ProcessInfo:
    """Restart one process on its server, and return its status before the restart."""

    async def check_no_dump() -> None:
        control, _ = await read_control_for_change(context)
        if control and control.is_dump_in_progress:
            raise CommandRefusedError(f"a dump is in progress; restart {name} when it has ended")

    async def check_locks() -> dict[str, int]:
        replica, _ = await context.read_record(REPLICAS, name)
        if replica and (partition := resolve_partition(context.spec, replica.process)):
            return await check_control_lock(context, principal, [partition])
        return await check_all_control_locks(context, principal)

    async def decide_restart() -> Decision[ProcessInfo]:
        status = await _fetch_status(context, name)
        compares = await check_locks()
        await check_no_dump()
        if status.pid is None:
            raise CommandRefusedError(f"process {name} is not running: its state is {status.state}")
        if request.pid not in (None, status.pid):
            raise CommandRefusedError(
                f"process {name} has already restarted: its PID is {status.pid}, not {request.pid}"
            )
        message = f"requested a restart of process {name}"
        return Decision(
            _describe_process(status), message, compares, event_kind="process_restart_requested", is_delegated=True
        )

    process = await commit_command(
        context, principal, "process_restarted", request, ProcessInfo, decide_restart, path_parameters=[name]
    )

    async def send_restart() -> ProcessInfo:
        assert process.pid is not None
        await check_locks()
        await check_no_dump()
        # A retry sends this again. The agent ignores it if the process no longer has that PID.
        await context.controller.call(RestartProcess(name, process.pid, build_command_key(request)))
        return process

    def build_event() -> Event:
        return Event(
            time=time.time(), kind="process_restarted", actor=principal.name, message=f"restarted process {name}"
        )

    return await complete_command(context, request, ProcessInfo, send_restart, build_event=build_event)


@router.get("/restart")
async def get_rolling_restart(context: Context, _: Viewer) -> RollingRestartInfo:
    """Return the progress of the latest rolling restart."""
    record, _revision = await context.read_record(RESTART)
    if record is None:
        raise CommandRefusedError("there has been no rolling restart; `runctl restart cluster` starts one")
    return _describe_restart(record)


@router.post("/restart")
async def start_rolling_restart(context: Context, principal: Expert, request: CommandRequest) -> RollingRestartInfo:
    """Restart every agent and process, one rack at a time."""
    return await _start_restart(context, principal, request)


@router.post("/reboot")
async def start_rolling_reboot(context: Context, principal: Expert, request: RebootRequest) -> RollingRestartInfo:
    """Rack by rack, drain the servers, run `reboot_command` on each, wait for their return and undrain them."""
    return await _start_restart(context, principal, request)


async def _start_restart(context: ApiContext, principal: Principal, request: CommandRequest) -> RollingRestartInfo:
    async def decide_start() -> Decision[RollingRestartInfo]:
        old, revision = await context.read_record(RESTART)
        if old and old.state == "running":
            raise CommandRefusedError(f"{old.operator} has started a rolling restart; see `runctl restart status`")
        compares = await check_all_control_locks(context, principal)
        racks = tuple(dict.fromkeys(server.rack for server in context.spec.servers))
        if isinstance(request, RebootRequest):
            if not context.spec.reboot_command:
                raise CommandRefusedError("the configuration has no reboot_command; add it and use `runctl apply`")
            if unknown_racks := [rack for rack in request.racks if rack not in racks]:
                raise NotFoundError(describe_unknown_name("rack", unknown_racks[0], racks))
            racks = tuple(dict.fromkeys(request.racks)) or racks
        await check_installed_releases(context, racks)
        new = RestartRecord(
            operator=principal.name,
            start_time=time.time(),
            rack_count=len(racks),
            remaining_racks=racks,
            is_reboot=isinstance(request, RebootRequest),
        )
        message = f"started a rolling {'reboot' if new.is_reboot else 'restart'}"
        return _build_decision(new, message, {**compares, RESTART.build_key(): revision})

    return await commit_command(context, principal, "restart_started", request, RollingRestartInfo, decide_start)


@router.post("/restart/cancel")
async def cancel_rolling_restart(
    context: Context, principal: Operator, request: CancelRestartRequest
) -> RollingRestartInfo:
    """Stop the rolling restart or reboot where it is, and undrain the servers that it has drained."""

    async def decide_cancellation() -> Decision[RollingRestartInfo]:
        old, revision = await context.read_record(RESTART)
        if old is None or old.state != "running":
            raise CommandRefusedError("no rolling restart is running")
        running_id = _describe_restart(old).id
        if request.restart_id is None:
            raise CommandRefusedError(
                f"a cancellation must name its restart; {old.operator} has started {running_id}, a rolling "
                f"{'reboot' if old.is_reboot else 'restart'}; "
                f"to cancel that one, use `runctl restart cancel --id {running_id}`"
            )
        if request.restart_id != running_id:
            raise CommandRefusedError(
                f"{old.operator} has since started another rolling restart; see `runctl restart status`"
            )
        compares = await check_all_control_locks(context, principal)
        new = replace(old, is_cancelled=True)
        puts = {}
        if old.drained_servers:
            directives, compares[DIRECTIVES.build_key()] = await context.read_record(DIRECTIVES)
            if directives:
                puts[DIRECTIVES.build_key()] = DIRECTIVES.encode(directives.remove_drains(old.drained_servers))
        return _build_decision(new, "cancelled the rolling restart", {**compares, RESTART.build_key(): revision}, puts)

    return await commit_command(
        context, principal, "restart_cancelled", request, RollingRestartInfo, decide_cancellation
    )


def _describe_restart(record: RestartRecord) -> RollingRestartInfo:
    restart_id = f"r{round(1000 * record.start_time):x}"
    return RollingRestartInfo.model_validate(record).model_copy(update={"id": restart_id})


def _build_decision(
    record: RestartRecord, message: str, compares: dict[str, int], other_puts: Mapping[str, bytes] = {}
) -> Decision[RollingRestartInfo]:
    puts = {**other_puts, RESTART.build_key(): RESTART.encode(record)}
    return Decision(_describe_restart(record), message, compares, puts)
