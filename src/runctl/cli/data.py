"""Commands that read saved data."""

import contextlib
import itertools
import json
import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from runctl.api.errors import BadInputError
from runctl.api.schemas.data import DataSelection
from runctl.api.targets import parse_slots_argument
from runctl.cli.options import GLOBAL_OPTIONS, parse_duration, parse_optional_tick
from runctl.cli.output import print_notice, print_result, print_text
from runctl.cli.progress import show_transfer_progress
from runctl.model.control import MAX_RUN_DURATION_S
from runctl.model.formatting import format_count, format_slot_time
from runctl.model.gaps import Gap
from runctl.model.health import format_slots
from runctl.model.identifiers import Stream, StreamName

if TYPE_CHECKING:
    from runctl.client.data import DataMethods

_TIME_HELP = "A tick, an ISO 8601 time, Unix seconds, or an age such as 5m."

RunOption = Annotated[int | None, typer.Option("--run", metavar="N", help="The run number.")]
DumpOption = Annotated[int | None, typer.Option("--dump", metavar="N", help="The dump number.")]
DumpOrLatestOption = Annotated[str | None, typer.Option("--dump", metavar="N", help="The dump number, or `latest`.")]
SlotsOption = Annotated[str | None, typer.Option("--slots", metavar="S", help="Only these slots, such as 0-3,7.")]
ModuleOption = Annotated[str | None, typer.Option("--module", metavar="M", help="Only this module.")]
FromOption = Annotated[str | None, typer.Option("--from", metavar="T", help=_TIME_HELP)]
FirstOption = Annotated[
    str | None,
    typer.Option("--first", metavar="D", help="Only this duration from the start of the run or dump, such as 8s."),
]
ToOption = Annotated[str | None, typer.Option("--to", metavar="T", help=_TIME_HELP)]


def _create_data_client() -> "DataMethods":
    """The whole client would also import the schemas of every other topic."""
    from runctl.client.data import DataMethods

    return DataMethods.from_file(GLOBAL_OPTIONS.config_path)


def _parse_dump(text: str) -> int | Literal["latest"]:
    try:
        return "latest" if text == "latest" else int(text)
    except ValueError:
        raise BadInputError(f"invalid --dump {text!r}: expected a number or `latest`") from None


def _parse_first(text: str) -> float:
    if not 0 < (duration_s := parse_duration(text)) <= MAX_RUN_DURATION_S:
        raise BadInputError(f"invalid --first {text!r}: expected a duration above 0 and of at most 366d")
    return duration_s


def _build_selection(
    run: int | None,
    dump: str | None,
    slots: str | None,
    module: str | None,
    start: str | None,
    end: str | None,
    first: str | None,
) -> DataSelection:
    is_range = run is None and dump is None and start is not None and end is not None
    if (run is None) == (dump is None) and not is_range:
        raise BadInputError("give exactly one of --run N and --dump N, or else both --from T and --to T")
    return DataSelection(
        run=run,
        dump=None if dump is None else _parse_dump(dump),
        slots=None if slots is None else format_slots(parse_slots_argument(slots)),
        module=module,
        start_tick=parse_optional_tick(start),
        end_tick=parse_optional_tick(end),
        first_s=None if first is None else _parse_first(first),
    )


def _warn_of_missing_ticks(lost_ticks: int, pending_ticks: int, remedy: str = "later") -> None:
    if lost_ticks:
        print_notice(f"Data was lost: {format_slot_time(lost_ticks)}; `runctl get gaps` lists the ranges.")
    if pending_ticks:
        print_notice(f"Data is still pending: {format_slot_time(pending_ticks)}; repeat the command {remedy}.")


def verify_data(
    run: RunOption = None,
    dump: DumpOrLatestOption = None,
    slots: SlotsOption = None,
    module: ModuleOption = None,
    start: FromOption = None,
    end: ToOption = None,
    first: FirstOption = None,
) -> None:
    """Read every stored byte of a run, a dump or a time range, and check it."""
    selection = _build_selection(run, dump, slots, module, start, end, first)
    with show_transfer_progress("Verifying") as on_progress:
        report = _create_data_client().verify_data(selection, on_progress)
    print_result(report, "\n".join([report.summary, *report.violations]))
    _warn_of_missing_ticks(report.lost_ticks, report.pending_ticks)
    if report.released_ticks:
        print_notice(f"Released files were not read: {format_slot_time(report.released_ticks)}.")
    if not report.ok:
        raise typer.Exit(1)


def export_data(
    output: Annotated[Path, typer.Option(metavar="DIR", help="The output directory. No file in it is overwritten.")],
    run: RunOption = None,
    dump: DumpOrLatestOption = None,
    slots: SlotsOption = None,
    module: ModuleOption = None,
    start: FromOption = None,
    end: ToOption = None,
    first: FirstOption = None,
    wait: Annotated[bool, typer.Option("--wait", help="Wait until each selected tick is saved or lost.")] = False,
    triggers: Annotated[
        str | None, typer.Option(metavar="A-B|all", help="Write the run's trigger records with these numbers instead.")
    ] = None,
) -> None:
    """Write a run, a dump, a time range or trigger records as HDF5 files on this machine."""
    if triggers is not None and (run is None or first is not None):
        raise BadInputError("--triggers needs --run N, and cannot be combined with --dump or --first")
    selection = _build_selection(run, dump, slots, module, start, end, first)
    # NumPy would otherwise start a spinning thread per core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if triggers is not None:
        from runctl.cli.trigger_records import export_triggers

        export_triggers(selection, triggers, output, wait)
        return
    with show_transfer_progress("Exporting") as on_progress:
        report = _create_data_client().export_data(selection, output, on_progress, can_fork=True, wait=wait)
    print_result(report, "\n".join(report.files))
    _warn_of_missing_ticks(report.lost_ticks, report.pending_ticks, "with --wait")
    if report.corrupt_fragment_count:
        mismatch = "does not match its" if report.corrupt_fragment_count == 1 else "do not match their"
        print_notice(
            f"{format_count(report.corrupt_fragment_count, 'fragment')} of slots {format_slots(report.corrupt_slots)} "
            f"{mismatch} CRC-32C checksum. "
            "The files hold them as they were received; `runctl verify` locates them."
        )
    if report.omits_trigger_records:
        print_notice("The files have no trigger records; export those with --run N --triggers all.")
    if not report.is_final:
        noun = "run" if run else "dump" if dump else "time range"
        print_notice(f"The {noun} has not ended; the files stop at tick {report.stop_tick}.")


def follow_slot(
    slot: int,
    stream: StreamName = "reduced",
    start: FromOption = None,
    count: Annotated[int | None, typer.Option(min=1, metavar="N", help="Exit after this many records.")] = None,
) -> None:
    """Print a slot's fragments and gap records as they are saved. With --json, one object per line."""
    with contextlib.suppress(KeyboardInterrupt):
        for record in itertools.islice(
            _create_data_client().follow_slot(slot, Stream(stream), parse_optional_tick(start)), count
        ):
            fields: dict[str, object] = {"start_tick": str(record.start_tick), "end_tick": str(record.end_tick)}
            if isinstance(record, Gap):
                fields["reason"] = record.reason
            else:
                fields |= {"epoch": record.epoch, "size": len(record.payload)}
            text = " ".join(f"{name}={value}" for name, value in fields.items())
            print_text(json.dumps(fields) if GLOBAL_OPTIONS.is_json else text)
