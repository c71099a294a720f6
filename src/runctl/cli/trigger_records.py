"""Commands that read trigger records."""

import gc
import re
from pathlib import Path
from typing import Annotated, Any

import typer
from pydantic import ValidationError

from runctl.api.errors import BadInputError, describe_validation_errors
from runctl.api.schemas.data import DataSelection
from runctl.api.schemas.trigger_records import RecordFilter, TriggerRecordInfo
from runctl.cli.options import GLOBAL_OPTIONS, parse_optional_tick
from runctl.cli.output import Column, print_notice, print_result, print_table
from runctl.cli.progress import show_transfer_progress
from runctl.client.trigger_records import TriggerRecordMethods
from runctl.model.formatting import format_count
from runctl.model.record_states import RecordState
from runctl.node.memory import retain_freed_memory

# With the default of 700, the collector would scan the rows and fragments in memory many times.
_GC_THRESHOLD = 200_000
_TIME_HELP = "A tick, an ISO 8601 time, Unix seconds, or an age such as 5m."
FromOption = Annotated[str | None, typer.Option("--from", metavar="T", help=_TIME_HELP)]
ToOption = Annotated[str | None, typer.Option("--to", metavar="T", help=_TIME_HELP)]

RECORD_COLUMNS: list[Column[TriggerRecordInfo]] = [
    *("number", "id", "type", "start_tick", "end_tick", "slots", "state"),
    ("missing", lambda row: "; ".join(dict.fromkeys(f"slots {part.slots}: {part.reason}" for part in row.missing))),
]


def _build_filter(numbers: str, **fields: Any) -> RecordFilter:
    if numbers != "all":
        if not (match := re.fullmatch(r"([0-9]{1,18})(?:-([0-9]{1,18}))?", numbers)):
            raise BadInputError(f"invalid --triggers {numbers!r}: expected a number, a range such as 1-100, or `all`")
        fields |= {"first_number": int(match[1]), "last_number": int(match[2] or match[1])}
    try:
        return RecordFilter(**{name: value for name, value in fields.items() if value is not None})
    except ValidationError as error:
        raise BadInputError(describe_validation_errors(error.errors())) from None


def list_triggers(
    run: Annotated[int, typer.Option(metavar="N", min=1, help="The run number.")],
    triggers: Annotated[str, typer.Option(metavar="A-B|all", help="Only the records with these numbers.")] = "all",
    trigger_id: Annotated[str | None, typer.Option("--id", metavar="ID", help="Only this trigger.")] = None,
    trigger_type: Annotated[str | None, typer.Option("--type", metavar="T", help="Only this type.")] = None,
    state: Annotated[RecordState | None, typer.Option(help="Only records in this state.")] = None,
    start: FromOption = None,
    end: ToOption = None,
    limit: Annotated[int | None, typer.Option(metavar="N", min=1, help="Only the first N records.")] = None,
) -> None:
    """List a run's trigger records in the order of their ticks, each with what it lacks."""
    ticks = {"start_tick": parse_optional_tick(start), "end_tick": parse_optional_tick(end)}
    selection = _build_filter(triggers, id=trigger_id, type=trigger_type, state=state, **ticks)
    client = TriggerRecordMethods.from_file(GLOBAL_OPTIONS.config_path)
    gc.set_threshold(_GC_THRESHOLD)
    print_table(client.list_triggers(run, selection, limit=limit), RECORD_COLUMNS)


def export_triggers(data: DataSelection, numbers: str, output_directory: Path, wait: bool) -> None:
    """`export --triggers`."""
    assert data.run is not None
    selection = _build_filter(numbers, start_tick=data.start_tick, end_tick=data.end_tick)
    client = TriggerRecordMethods.from_file(GLOBAL_OPTIONS.config_path)
    retain_freed_memory()
    gc.set_threshold(_GC_THRESHOLD)
    with show_transfer_progress("Exporting") as on_progress:
        report = client.export_triggers(
            data.run, output_directory, selection, on_progress, slots=data.slots, module=data.module, wait=wait
        )
    print_result(report, "\n".join(report.files))
    if report.incomplete_count:
        print_notice(
            f"{report.incomplete_count} of {format_count(report.record_count, 'record')} lack data; "
            f"`runctl get triggers --run {data.run} --state incomplete` gives the reasons."
        )
    if report.corrupt_fragment_count:
        print_notice(
            f"Wrong CRC-32C in {format_count(report.corrupt_fragment_count, 'fragment')}; `runctl verify` locates them."
        )
    if report.pending_count or not report.is_final:
        print_notice(
            f"The file has {format_count(report.record_count, 'record')}, and more data may follow; use --wait for all."
        )
