"""The command that prints processes' output."""

import sys
import time
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import BadInputError, UnavailableError
from runctl.api.schemas.processes import DEFAULT_LINE_COUNT, ProcessOutput
from runctl.cli.options import GLOBAL_OPTIONS, SinceOption, UntilOption, create_client, parse_optional_time
from runctl.cli.output import escape_controls, print_json, print_notice, remove_color_codes

if TYPE_CHECKING:
    from runctl.client.client import Client

POLL_INTERVAL_S = 0.25


def print_logs(
    processes: Annotated[list[str], typer.Argument(help="Names from `runctl get processes`, or agent-SERVER.")],
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Keep printing, also across restarts.")] = False,
    line_count: Annotated[
        int | None,
        typer.Option(
            "--lines", "-n", metavar="N", min=0, help=f"The last N lines. Without a range: {DEFAULT_LINE_COUNT}."
        ),
    ] = None,
    since: SinceOption = None,
    until: UntilOption = None,
) -> None:
    """Print processes' standard output and standard error.

    Several processes are merged by the times with which their lines start. A line without one has the previous line's.
    """
    if follow and GLOBAL_OPTIONS.is_json:
        raise BadInputError("--json prints one value, so it cannot be combined with --follow")
    if line_count is None and not (since or until):
        line_count = DEFAULT_LINE_COUNT
    client, names = create_client(), list(dict.fromkeys(processes))
    if len(names) == 1 and line_count is not None and not (since or until):
        _print_output(client, names[0], line_count, follow)
        return
    if follow:
        raise BadInputError("--follow takes one process, and neither --since nor --until")
    lines = client.list_output_lines(names, parse_optional_time(since), parse_optional_time(until))
    lines = lines if line_count is None else lines[max(0, len(lines) - line_count) :]
    if GLOBAL_OPTIONS.is_json:
        print_json(lines)
        return
    width = max(map(len, names))
    text = "".join(f"{line.process:{width}}  {line.text}\n" if names[1:] else f"{line.text}\n" for line in lines)
    _write_output(ProcessOutput(text=text, cursor=""))


def _print_output(client: "Client", name: str, line_count: int, follow: bool) -> None:
    page = client.read_process_output(name, line_count=line_count)
    if GLOBAL_OPTIONS.is_json:
        print_json(page)
        return
    _write_output(page)
    while follow:
        time.sleep(POLL_INTERVAL_S)
        try:
            page = client.read_process_output(name, cursor=page.cursor)
            _write_output(page)
        except UnavailableError as error:
            print_notice(f"Retrying: {error}")


def _write_output(page: ProcessOutput) -> None:
    """A pipe or a file gets the process's exact bytes. A terminal gets no colors, and other controls as escapes."""
    if sys.stdout.isatty():
        sys.stdout.write(escape_controls(remove_color_codes(page.text).replace("\r\n", "\n")))
    else:
        sys.stdout.buffer.write(page.to_bytes())
    sys.stdout.flush()
