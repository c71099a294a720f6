"""The `status` command."""

import sys
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Annotated

import typer

from runctl.api.errors import UnavailableError
from runctl.api.schemas.status import ClusterStatus
from runctl.cli.options import GLOBAL_OPTIONS, create_client
from runctl.cli.output import format_fields, format_table, format_value, print_json, print_notice
from runctl.cli.triggers import describe_statistics
from runctl.model.formatting import format_bytes
from runctl.model.health import Health, format_slots

_WATCH_INTERVAL_S = 1.0
_RACK_COUNTS: dict[int | None, str] = {0: "no further rack", 1: "any one rack, but not two", 2: "any two racks"}
_COLORS = {Health.HEALTHY: "green", Health.AT_RISK: "yellow", Health.DEGRADED: "red"}


def show_status(
    watch: Annotated[bool, typer.Option("--watch", "-w", help="Refresh every second until interrupted.")] = False,
) -> None:
    """Show whether data is safe, and what to do if it is not."""
    if not watch:
        _print_status(create_client().get_status())
    elif sys.stdout.isatty() and not GLOBAL_OPTIONS.is_json:
        _watch_in_terminal()
    else:
        for result in _poll_status():
            if isinstance(result, ClusterStatus):
                _print_status(result)
            else:
                print_notice(f"error: {result}")


def _print_status(status: ClusterStatus) -> None:
    if GLOBAL_OPTIONS.is_json:
        print_json(status)
    else:
        typer.echo(format_status(status))


def _poll_status() -> Iterator[ClusterStatus | UnavailableError]:
    client = create_client()
    client.failover_timeout_s = _WATCH_INTERVAL_S
    while True:
        try:
            yield client.get_status()
        except UnavailableError as error:
            yield error
        time.sleep(_WATCH_INTERVAL_S)


def _watch_in_terminal() -> None:
    from rich.live import Live
    from rich.text import Text

    text = Text()
    with Live(auto_refresh=False, screen=True) as live:
        for result in _poll_status():
            if isinstance(result, ClusterStatus):
                text = Text.from_ansi(f"{format_value(datetime.now(UTC))}  {format_status(result)}")
                live.update(text, refresh=True)
            else:
                banner = (f"STALE: {format_value(result)}", "bold white on red")
                live.update(Text.assemble(banner, "\n\n", (text.plain, "dim")), refresh=True)


def _describe_dump(status: ClusterStatus) -> int | str | None:
    if status.is_dump_in_progress():
        return status.dump_number or "yes, without a number until etcd records it"
    return None if status.is_store_available else "unknown"


def format_status(status: ClusterStatus) -> str:
    """Return text with ANSI colours. Every value from the cluster is escaped."""
    lines = [f"{format_value(status.name)}: {typer.style(status.health, fg=_COLORS[status.health], bold=True)}"]
    for condition in status.conditions:
        label = "notice" if condition.health is Health.HEALTHY else condition.health
        lines.append(f"  {typer.style(label, fg=_COLORS[condition.health])}: {format_value(condition.cause)}")
        lines.append(f"    remedy: {format_value(condition.remedy)}")
    lines += ["", format_table(status.partitions, ["name", "state", "health", "run_number", "modules"]), ""]
    for partition in status.partitions:
        if partition.triggers:
            descriptions = describe_statistics(partition.triggers).items()
            labelled = {f"Run {partition.run_number} {name.replace('_', ' ')}": text for name, text in descriptions}
            lines += [format_fields(labelled), ""]
    if status.followers:
        lines += [format_table(status.followers, ["name", "slot_count", "lag_s"]), ""]
    exclusions = (
        f"{format_slots(exclusion.slots)} ({exclusion.operator}: {exclusion.reason})" for exclusion in status.exclusions
    )
    rings = [f"{format_slots(entry.slots)} ({entry.server})" for entry in status.server_rings]
    fields = {
        "Dump in progress": _describe_dump(status),
        "Excluded slots": "; ".join(exclusions),
        **({"Rings lost with a server": "; ".join(rings)} if rings else {}),
        "Data rate": None if status.bytes_per_s is None else f"{format_bytes(status.bytes_per_s)}/s",
        "Unsaved age (s)": status.max_unsaved_age_s,
        "Ring headroom (s)": status.min_ring_headroom_s,
        "Survives the loss of": _RACK_COUNTS.get(status.tolerated_rack_loss_count),
        "Unacknowledged alarms": status.unacknowledged_alarm_count,
        "Active controller": status.active_controller,
        "Cell controllers": ", ".join(server or "none" for server in status.cell_controllers) or None,
        "etcd leader": status.store_leader,
        "Generation": status.generation,
    }
    return "\n".join([*lines, format_fields(fields)])
