"""Commands for alerts, drills and dumps."""

import time
from pathlib import Path
from typing import Annotated

import typer

from runctl.api.errors import BadInputError
from runctl.api.schemas.dumps import AlertResult, Disposition, DumpInfo, DumpState
from runctl.cli.options import (
    BeforeNumberOption,
    LimitOption,
    RequestIdOption,
    SearchOption,
    create_client,
    is_age,
    is_tick,
    parse_duration,
    parse_optional_time,
    parse_tick,
)
from runctl.cli.output import (
    Column,
    build_tick_formatter,
    format_fields,
    format_table,
    print_notice,
    print_result,
    print_table,
)
from runctl.cli.runs import format_lost_ticks, format_missing_data
from runctl.model.formatting import format_slot_time
from runctl.model.health import format_slots
from runctl.model.ticks import to_seconds

MAX_NOTICE_BYTES = 2**20
_PROGRESS_INTERVAL_S = 1.0


def _format_state(dump: DumpInfo) -> str:
    return "unreadable" if dump.is_unreadable and dump.state is DumpState.CAPTURING else dump.state


_DUMP_COLUMNS: list[Column[DumpInfo]] = [
    "number",
    ("state", _format_state),
    ("drill", lambda dump: dump.is_drill),
    "start_time",
    ("length_s", lambda dump: to_seconds(dump.stop_tick - dump.start_tick)),
    ("progress", lambda dump: None if dump.progress is None else f"{dump.progress:.1%}"),
    (
        "system_lost_ticks",
        lambda dump: format_lost_ticks(dump.system_lost_ticks, dump.is_loss_known, dump.is_loss_estimated),
    ),
    "alert_late_ticks",
    "pending_ticks",
    ("clamped", lambda dump: dump.is_clamped),
]

SourceArgument = Annotated[
    str, typer.Argument(help="The name of the source's token, or process/REPLICA for a declared process.")
]


def send_alert(
    alert_id: Annotated[
        str | None, typer.Option("--id", metavar="ID", help="Repeating an ID returns its first dump.")
    ] = None,
    trigger_time: Annotated[
        str | None, typer.Option(metavar="T", help="An ISO 8601 time, a tick, or an age such as 3s. Default: now.")
    ] = None,
    file: Annotated[
        Path | None, typer.Option(exists=True, dir_okay=False, help="A SNEWS 2.0 alert, a GCN notice or a VOEvent.")
    ] = None,
    is_drill: Annotated[bool, typer.Option("--drill", help="Mark the data as a drill, and defer nothing.")] = False,
) -> None:
    """Start or extend a supernova dump."""
    if file is None and trigger_time and is_tick(trigger_time):
        result = create_client().send_alert(alert_id, is_drill=is_drill, trigger_tick=parse_tick(trigger_time))
    elif file is None and trigger_time and is_age(trigger_time):
        result = create_client().send_alert(alert_id, is_drill=is_drill, trigger_age_s=parse_duration(trigger_time))
    elif file is None:
        parsed_time = parse_optional_time(trigger_time)
        result = create_client().send_alert(alert_id, parsed_time, is_drill)
    elif alert_id is not None or trigger_time is not None:
        raise BadInputError("--file provides the ID and the trigger time; omit --id and --trigger-time")
    else:
        with file.open("rb") as stream:
            content = stream.read(MAX_NOTICE_BYTES + 1)
        if len(content) > MAX_NOTICE_BYTES:
            raise BadInputError(f"{file} exceeds the limit of {MAX_NOTICE_BYTES} bytes; use --id and --trigger-time")
        result = create_client().send_notice(content, is_drill)
    print_result(result, _describe_alert_result(result))
    if result.unconfirmed_slots:
        slots = format_slots(result.unconfirmed_slots)
        print_notice(f"Warning: no writer of slots {slots} has confirmed the alert yet; see `runctl status`")
    for warning in result.warnings:
        print_notice(f"Warning: {warning}")


def list_dumps(limit: LimitOption = None, before: BeforeNumberOption = None, search: SearchOption = None) -> None:
    """List the dumps with their progress, oldest first."""
    print_table(create_client().list_dumps(limit=limit, before=before, search=search), _DUMP_COLUMNS)


def describe_dump(
    number: int,
    wait: Annotated[bool, typer.Option("--wait", help="Show progress until the dump has ended.")] = False,
) -> None:
    """Show the completeness report of a dump."""
    client = create_client()
    while (dump := client.get_dump(number)).state is DumpState.CAPTURING and wait and not dump.is_unreadable:
        progress = "progress unknown" if dump.progress is None else f"{dump.progress:.1%} captured"
        loss = f"{format_slot_time(dump.lost_ticks)} lost" if dump.is_loss_known else "loss unknown"
        print_notice(f"Dump {number}: {progress}, {loss}")
        time.sleep(_PROGRESS_INTERVAL_S)
    fields = dump.model_dump(exclude={"alerts", "exclusions", "losses"}) | {"state": _format_state(dump)}
    fields["run_types"] = [f"{module}={run_type or 'no run'}" for module, run_type in dump.run_types.items()]
    format_dump_tick = build_tick_formatter(dump.start_tick, dump.start_time)
    alerts = format_table(
        dump.alerts,
        [
            "id",
            "source",
            ("trigger", lambda alert: format_dump_tick(alert.trigger_tick)),
            ("accepted", lambda alert: format_dump_tick(alert.accepted_tick)),
            "is_clamped",
        ],
    )
    missing_data = format_missing_data(dump.exclusions, dump.losses)
    print_result(dump, f"{format_fields(fields)}\n\nAlerts:\n{alerts}{missing_data}")


def cancel_drill(number: int, request_id: RequestIdOption = None) -> None:
    """End a drill now. Any other dump cannot be cancelled."""
    print_result(create_client().cancel_drill(number, request_id=request_id), f"Cancelled drill {number}.")


def mute_source(
    source: SourceArgument,
    reason: Annotated[str, typer.Option(help="Shown in the status until the source is unmuted.")],
    request_id: RequestIdOption = None,
) -> None:
    """Ignore the future alerts of a faulty source. A dump in progress goes on."""
    print_result(create_client().mute_source(source, reason, request_id=request_id), f"Muted {source}.")


def unmute_source(source: SourceArgument, request_id: RequestIdOption = None) -> None:
    """Accept the alerts of a muted source again."""
    print_result(create_client().unmute_source(source, request_id=request_id), f"Unmuted {source}.")


def _describe_alert_result(result: AlertResult) -> str:
    if result.start_tick is None or result.stop_tick is None:
        return f"Alert {result.alert_id} was logged and starts no dump: {result.disposition}."
    verb = "is a duplicate" if result.disposition is Disposition.DUPLICATE else "was accepted"
    name = f"{'Drill' if result.is_drill else 'Dump'} {result.number or '(not numbered yet)'}"
    text = f"Alert {result.alert_id} {verb}. {name} covers {to_seconds(result.stop_tick - result.start_tick):.1f} s"
    hint = f"\nFollow it with `runctl describe dump {result.number} --wait`." if result.number else ""
    return f"{text} and is {result.state}.{hint}"
