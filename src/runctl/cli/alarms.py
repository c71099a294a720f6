"""Commands for alarms."""

from typing import Annotated

import typer

from runctl.cli.options import (
    RequestIdOption,
    SearchOption,
    SinceOption,
    create_client,
    parse_duration,
    parse_optional_time,
)
from runctl.cli.output import format_value, print_result, print_table

_KeyArgument = Annotated[str, typer.Argument(help="The alarm's key, as `get alarms` shows it.")]


def list_alarms(
    history: Annotated[
        bool, typer.Option("--history", help="List past alarms. Implied by --since and --search.")
    ] = False,
    since: SinceOption = None,
    search: SearchOption = None,
) -> None:
    """List the alarms with their causes and remedies."""
    client = create_client()
    if history or since is not None or search is not None:
        alarms = client.list_alarm_history(parse_optional_time(since), search=search)
        print_table(alarms, ["key", "severity", "raised_time", "cleared_time", "cause"])
    else:
        print_table(client.list_alarms(), ["key", "severity", "state", "raised_time", "cause", "remedy"])


def acknowledge_alarm(key: _KeyArgument, request_id: RequestIdOption = None) -> None:
    """Acknowledge an alarm, until it recurs or grows in scope or severity."""
    print_result(create_client().acknowledge_alarm(key, request_id=request_id), f"Acknowledged alarm {key}.")


def shelve_alarm(
    key: _KeyArgument,
    reason: Annotated[str, typer.Option(help="Recorded in the event log.")],
    duration: Annotated[str, typer.Option(metavar="D", help="For example 30m or 2d.")] = "8h",
    request_id: RequestIdOption = None,
) -> None:
    """Suppress an alarm and its recurrences for a limited time."""
    alarm = create_client().shelve_alarm(key, parse_duration(duration), reason, request_id=request_id)
    print_result(alarm, f"Shelved alarm {key} until {format_value(alarm.shelved_until)}.")


def unshelve_alarm(key: _KeyArgument, request_id: RequestIdOption = None) -> None:
    """End an alarm's suppression."""
    print_result(create_client().unshelve_alarm(key, request_id=request_id), f"Unshelved alarm {key}.")
