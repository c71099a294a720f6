"""The `demo` command."""

import shlex
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.cli.console import format_console_instructions
from runctl.cli.output import format_fields, print_notice, print_result
from runctl.model.formatting import format_bytes

if TYPE_CHECKING:
    from runctl.sim.demo import DemoReport


def show_demo(
    profile: Annotated[str, typer.Option(metavar="NAME", help="small, lab or large.")] = "small",
    keep: Annotated[bool, typer.Option("--keep", help="Leave the cluster running.")] = False,
    directory: Annotated[
        Path | None,
        typer.Option(metavar="DIR", exists=True, file_okay=False, help="The parent of the cluster's directory."),
    ] = None,
) -> None:
    """Take a run and a dump on a simulated lab through a rack loss and a paused owner, and audit the stored data."""
    from runctl.sim.demo import run_demo

    start_time = time.monotonic()

    def report_progress(message: str) -> None:
        print_notice(f"[{time.monotonic() - start_time:5.1f} s] {message}")

    report = run_demo(profile, directory or Path(tempfile.gettempdir()), report_progress, keep=keep)
    print_result(report, _format_report(report))
    if not report.ok:
        raise typer.Exit(1)


def _format_report(report: "DemoReport") -> str:
    fields = {
        "Audit": f"{'passed' if report.audit_ok else 'FAILED'} ({format_bytes(report.audited_bytes)} compared)",
        "Dump": report.dump_state,
        "Lost ticks": report.lost_ticks,
        "Rejected stale writes": report.rejected_stale_writes,
        "Peak unsaved age": f"{report.peak_unsaved_age_s:.2f} s",
        "Least ring headroom": f"{report.min_ring_headroom_s:.2f} s",
    }
    directory = shlex.quote(str(report.directory or Path(tempfile.gettempdir(), "runctl-lab")))
    activation_path = Path(sys.prefix, "bin", "activate")
    needs_activation = activation_path.exists() and not shutil.which("runctl")
    commands = [
        *([f". {shlex.quote(str(activation_path))}"] if needs_activation else []),
        *([] if report.directory else [f"runctl sim up --profile small --directory {directory}"]),
        f"export RUNCTL_CONFIG={directory}/client.yaml",
        "runctl run start",
        f"runctl sim fault power-loss rack/r2 --directory {directory}",
        "runctl status",
        "runctl run stop",
        f"runctl sim audit --directory {directory}",
        f"runctl sim down --directory {directory}",
    ]
    lines = ["", format_fields(fields), *report.audit_violations, "", "Try next:"]
    lines += [f"  {command}" for command in commands]
    if report.console_url:
        lines += ["", format_console_instructions(report.console_url)]
    return "\n".join(lines)
