"""Commands for supervised processes."""

import contextlib
import time
from operator import attrgetter
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import (
    CommandFailedError,
    OutcomeUnknownError,
    UnavailableError,
    translate_late_refusals,
)
from runctl.api.schemas.processes import RollingRestartInfo
from runctl.cli.options import RequestIdOption, create_client
from runctl.cli.output import print_notice, print_result, print_table
from runctl.model.health import format_names
from runctl.model.identifiers import NodeKind

if TYPE_CHECKING:
    from runctl.client.client import Client

POLL_INTERVAL_S = 0.25
END_STATES_BY_EVENT_KIND = {
    "restart_finished": "finished",
    "restart_cancelled": "cancelled",
    "restart_failed": "failed",
}
DEFAULT_KINDS = [NodeKind.READOUT, NodeKind.STORAGE, NodeKind.ARCHIVER, NodeKind.DECLARED]


def list_processes(
    kind: Annotated[NodeKind | None, typer.Option(help="Only processes of this kind.")] = None,
    includes_all: Annotated[bool, typer.Option("--all", help="Also controllers, API servers and etcd.")] = False,
) -> None:
    """List the readout, storage and archiver daemons, and the replicas of declared processes."""
    kinds = [kind] if kind else list(NodeKind) if includes_all else DEFAULT_KINDS
    processes = [process for process in create_client().list_processes() if process.kind in kinds]
    print_table(processes, ["name", "kind", "server", "pid", "state", "run_state", "restart_count", "last_error"])


def resolve_process(
    process: Annotated[str, typer.Argument(help="The name of a declared process.")],
    port_name: Annotated[str | None, typer.Option("--port", metavar="NAME", help="Only this named port.")] = None,
) -> None:
    """List the current addresses of a process's ready replicas."""
    print_table(create_client().resolve_process(process, port_name), ["replica", "server", "port_name", "host", "port"])


def restart_process(
    name: Annotated[str, typer.Argument(help="A name from `runctl get processes`.")],
    pid: Annotated[int | None, typer.Option(metavar="N", help="Refuse unless the process still has this PID.")] = None,
    request_id: RequestIdOption = None,
) -> None:
    """Restart one process on its server."""
    process = create_client().restart_process(name, pid, request_id=request_id)
    print_result(process, f"Restarting {name} on server {process.server}.")


def restart_cluster(
    wait: Annotated[bool, typer.Option(help="Wait until the restart has finished.")] = True,
    request_id: RequestIdOption = None,
) -> None:
    """Restart every agent and process, one rack at a time, to load new software or credentials."""
    _follow_restart(create_client().start_rolling_restart(request_id=request_id), wait)


def reboot_servers(
    racks: Annotated[
        list[str] | None, typer.Option("--rack", metavar="NAME", help="Only this rack. Repeatable.")
    ] = None,
    wait: Annotated[bool, typer.Option(help="Wait until the reboot has finished.")] = True,
    request_id: RequestIdOption = None,
) -> None:
    """Drain, reboot and undrain the servers, one rack at a time, with the configured reboot_command."""
    _follow_restart(create_client().start_rolling_reboot(racks or (), request_id=request_id), wait)


def _follow_restart(restart: RollingRestartInfo, wait: bool) -> None:
    client = create_client()
    printed_text = ""
    while wait and restart.state == "running":
        if (text := _describe_restart(restart)) != printed_text:
            print_notice(printed_text := text)
        time.sleep(POLL_INTERVAL_S)
        with translate_late_refusals("the command has begun"), contextlib.suppress(UnavailableError):
            latest = client.get_rolling_restart()
            restart = latest if latest.id == restart.id else _fetch_replaced_restart(client, restart)
    print_result(restart, _describe_restart(restart))
    if restart.state in ("cancelled", "failed"):
        raise typer.Exit(CommandFailedError.exit_code)


def _fetch_replaced_restart(client: "Client", restart: RollingRestartInfo) -> RollingRestartInfo:
    """Return `restart` in its final state. Only the latest restart has a record, so this reads the event log."""
    kinds = ["restart_started", *END_STATES_BY_EVENT_KIND]
    events = [event for kind in kinds for event in client.list_events(restart.start_time, kind=kind)]
    events.sort(key=attrgetter("time"))
    # The first event is normally its own start. After any further start, an end may be that of another restart.
    event = next(iter(events[1:] if events and events[0].kind == "restart_started" else events), None)
    if event is None or event.kind not in END_STATES_BY_EVENT_KIND:
        raise OutcomeUnknownError(f"{restart.id} has ended and another has begun; the event log no longer shows how")
    state = END_STATES_BY_EVENT_KIND[event.kind]
    remaining_racks = [] if state == "finished" else restart.remaining_racks
    print_notice(f"A later restart has replaced the record of {restart.id}. Its last event: {event.message}.")
    return restart.model_copy(update={"state": state, "remaining_racks": remaining_racks, "waiting_for": ""})


def show_restart() -> None:
    """Show the progress of the latest rolling restart or reboot."""
    restart = create_client().get_rolling_restart()
    print_result(restart, f"{_describe_restart(restart)} Its ID is {restart.id}.")


def cancel_restart(
    restart_id: Annotated[
        str | None, typer.Option("--id", metavar="ID", help="The restart to cancel, from `restart status`.")
    ] = None,
    request_id: RequestIdOption = None,
) -> None:
    """Stop the rolling restart or reboot where it is. Without --id, it is refused and gives the ID."""
    restart = create_client().cancel_rolling_restart(restart_id=restart_id, request_id=request_id)
    print_result(restart, _describe_restart(restart))


def _describe_restart(restart: RollingRestartInfo) -> str:
    done_count = restart.rack_count - len(restart.remaining_racks)
    noun = "reboot" if restart.is_reboot else "restart"
    text = f"The rolling {noun} is {restart.state}: {done_count} of {restart.rack_count} racks are done"
    if restart.state == "running" and restart.waiting_for:
        text += f"; waiting for {restart.waiting_for}"
    if restart.failure:
        text += f"; {restart.failure}"
    if restart.skipped_servers:
        text += f"; unreachable and not restarted: {format_names(restart.skipped_servers)}"
    return f"{text}."
