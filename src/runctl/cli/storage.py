"""Commands for disks, drains and lost storage servers."""

import contextlib
import time
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import CommandFailedError, UnavailableError, translate_late_refusals
from runctl.api.schemas.storage import CapacityInfo, DiskInfo, DrainInfo
from runctl.cli.options import RequestIdOption, create_client
from runctl.cli.output import Column, print_notice, print_result, print_table
from runctl.model.formatting import format_bytes
from runctl.model.health import format_names, format_slots

if TYPE_CHECKING:
    from runctl.client.client import Client

POLL_INTERVAL_S = 0.5

ReasonOption = Annotated[str, typer.Option(help="Recorded in the event log.")]


def _format_time_to_full(disk: DiskInfo) -> str | None:
    if disk.time_to_full_s is None:
        return None
    for unit, unit_s in (("d", 86_400), ("h", 3600), ("min", 60)):
        if disk.time_to_full_s >= unit_s:
            return f"{disk.time_to_full_s / unit_s:.1f} {unit}"
    return f"{disk.time_to_full_s:.0f} s"


def _format_size(disk: DiskInfo, byte_count: int) -> str | None:
    """The sizes of a disk that does not report are unknown."""
    return None if disk.write_bytes_per_s is None else format_bytes(byte_count)


def list_storage() -> None:
    """List the disks of both sites, with their backlog and their time to full if nothing is freed."""
    columns: list[Column[DiskInfo]] = [
        ("server", lambda disk: disk.name),
        "site",
        "state",
        ("used", lambda disk: _format_size(disk, disk.used_bytes)),
        ("free", lambda disk: _format_size(disk, disk.free_bytes)),
        ("dump_reserve", lambda disk: format_bytes(disk.dump_reserve_bytes) if disk.dump_reserve_bytes else None),
        ("backlog", lambda disk: _format_size(disk, disk.backlog_bytes)),
        ("rate", lambda disk: None if disk.write_bytes_per_s is None else f"{format_bytes(disk.write_bytes_per_s)}/s"),
        ("time_to_full", _format_time_to_full),
    ]
    print_table(create_client().list_storage(), columns)


def list_capacity() -> None:
    """Compare the measured rates with those that a dump requires after a rack loss, the bottleneck first."""
    columns: list[Column[CapacityInfo]] = [
        "resource",
        "name",
        ("margin", lambda row: f"{row.margin:.2f}"),
        ("measured", lambda row: f"{format_bytes(row.measured_bytes_per_s)}/s"),
        ("required", lambda row: f"{format_bytes(row.required_bytes_per_s)}/s"),
        "lost_rack",
    ]
    print_table(create_client().list_capacity(), columns)


def drain_server(
    server: str,
    reason: ReasonOption = "",
    wait: Annotated[bool, typer.Option(help="Wait until the server can be rebooted.")] = True,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what redundancy the drain costs.")] = False,
    request_id: RequestIdOption = None,
) -> None:
    """Move slots, data, processes and leadership off a server, with no gap. Repeat it to see the progress."""
    client = create_client()
    if dry_run:
        drain = client.get_drain(server)
        print_result(drain, _describe_warnings(drain) or f"The cluster keeps its redundancy without server {server}.")
        return
    # A repeated command must also work during an outage of the controllers.
    with contextlib.suppress(UnavailableError):
        if warnings := _describe_warnings(client.get_drain(server)):
            print_notice(warnings)
    drain = client.drain_server(server, reason, request_id=request_id)
    drain = _poll_drain(client, drain)
    description = ""
    while wait and not drain.can_reboot:
        if drain.state == "in_service":
            raise CommandFailedError(f"the drain of server {server} was cancelled; `runctl get events` says by whom")
        if description != _describe_drain(drain):
            description = _describe_drain(drain)
            print_notice(description)
        time.sleep(POLL_INTERVAL_S)
        drain = _poll_drain(client, drain)
    print_result(drain, _describe_drain(drain))


def _poll_drain(client: "Client", previous: DrainInfo) -> DrainInfo:
    """The drain is recorded and goes on, so an outage of the control plane is only one more reason to wait."""
    with translate_late_refusals(f"the drain of server {previous.server} is recorded"):
        try:
            return client.get_drain(previous.server)
        except UnavailableError as error:
            return previous.model_copy(update={"blockers": [str(error)]})


def _describe_warnings(drain: DrainInfo) -> str:
    return "\n".join(f"Warning: without server {drain.server}, {warning}." for warning in drain.warnings)


def _describe_drain(drain: DrainInfo) -> str:
    if drain.can_reboot:
        text = f"Server {drain.server} is drained and can be rebooted."
        if drain.remaining_processes:
            text += f" That interrupts the optional processes pinned to it: {format_names(drain.remaining_processes)}."
        return f"{text} Afterwards: runctl undrain {drain.server}"
    return f"The drain of server {drain.server} is not finished: {'; '.join(drain.blockers) or 'it is starting'}."


def undrain_server(server: str, reason: ReasonOption = "", request_id: RequestIdOption = None) -> None:
    """Cancel a drain, or return a drained server to service."""
    drain = create_client().undrain_server(server, reason, request_id=request_id)
    print_result(drain, f"Server {drain.server} is in service. `runctl rebalance` gives it slots again.")


def declare_lost(
    server: Annotated[str, typer.Argument(help="A server, or the name of one disk, as `get storage` shows it.")],
    reason: ReasonOption = "",
    request_id: RequestIdOption = None,
) -> None:
    """Declare one disk, or a server's failed disks, lost. Ticks with no other copy become gaps, permanently."""
    declaration = create_client().declare_lost(server, reason, request_id=request_id)
    text = f"Declared the storage of {declaration.server} lost."
    if declaration.affected_slots:
        text += f" Slots {format_slots(declaration.affected_slots)} may lose data; see `runctl get gaps`."
    print_result(declaration, text)
