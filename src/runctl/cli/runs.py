"""Commands that read the run registry and gaps."""

from typing import Annotated

import typer

from runctl.api.schemas.runs import ExclusionInfo, GapInfo, ProcessAbsenceInfo, RunInfo, SlotLoss, TagChoice
from runctl.api.targets import parse_slots_argument
from runctl.cli.exclusions import EXCLUSION_COLUMNS
from runctl.cli.options import BeforeNumberOption, RequestIdOption, SearchOption, create_client, parse_optional_tick
from runctl.cli.output import (
    Column,
    build_tick_formatter,
    format_fields,
    format_table,
    print_notice,
    print_result,
    print_table,
)
from runctl.cli.triggers import describe_statistics
from runctl.model.control import UNKNOWN_GENERATION
from runctl.model.formatting import format_count, format_duration
from runctl.model.ticks import to_seconds


def format_lost_ticks(tick_count: int, is_loss_known: bool, is_estimated: bool) -> int | str:
    if is_estimated:
        return f"{'' if is_loss_known else '>='}~{tick_count}"
    if is_loss_known:
        return tick_count
    return f">={tick_count}" if tick_count else "unknown"


RUN_COLUMNS: list[Column[RunInfo]] = [
    "number",
    "partition",
    "state",
    ("type", lambda run: run.run_type),
    "start_time",
    ("length_s", lambda run: run.stop_tick and to_seconds(run.stop_tick - run.start_tick)),
    ("lost_ticks", lambda run: format_lost_ticks(run.lost_ticks, run.is_loss_known, run.is_loss_estimated)),
    "pending_ticks",
    "tag",
    "operator",
    "comment",
]
_TIME_HELP = "A tick, an ISO 8601 time, or an age such as 2h."

FromOption = Annotated[str | None, typer.Option("--from", "--since", metavar="T", help=_TIME_HELP)]
ToOption = Annotated[str | None, typer.Option("--to", "--until", metavar="T", help=_TIME_HELP)]


def list_partitions() -> None:
    """List the partitions and their states."""
    print_table(create_client().list_partitions(), ["name", "state", "run_number", "modules", "configure_failure"])


def list_runs(
    partition: Annotated[str | None, typer.Option(metavar="NAME", help="Only this partition's runs.")] = None,
    limit: Annotated[int | None, typer.Option(metavar="N", min=1, help="Only the latest N runs.")] = None,
    before: BeforeNumberOption = None,
    search: SearchOption = None,
    tag: Annotated[TagChoice | None, typer.Option(help="Only runs with this tag; `none` is untagged.")] = None,
    run_type: Annotated[str | None, typer.Option("--type", metavar="T", help="Only runs of this type.")] = None,
    start: FromOption = None,
    end: ToOption = None,
) -> None:
    """List the runs, oldest first."""
    runs = create_client().list_runs(
        partition,
        limit=limit,
        before=before,
        search=search,
        tag=tag,
        run_type=run_type,
        start_tick=parse_optional_tick(start),
        end_tick=parse_optional_tick(end),
    )
    print_table(runs, RUN_COLUMNS)


def tag_run(
    tag: Annotated[TagChoice, typer.Argument(metavar="good|bad|none", help="`none` removes the tag.")],
    number: Annotated[int, typer.Option("--run", metavar="N", help="The run number.")],
    reason: Annotated[str, typer.Option(help="Shown with the tag, such as 'HV trip'.")],
    request_id: RequestIdOption = None,
) -> None:
    """Tag a run as good or bad for analysis."""
    run = create_client().tag_run(number, tag, reason, request_id=request_id)
    print_result(run, f"Run {run.number} is {f'tagged as {run.tag}' if run.tag else 'untagged'}.")


def describe_run(number: int) -> None:
    """Show a run's registry entry, with its exclusions and lost ticks per slot."""
    client = create_client()
    run = client.get_run(number)
    format_run_tick = build_tick_formatter(run.start_tick, run.start_time)
    fields = run.model_dump(exclude={"exclusions", "losses", "process_absences", "triggers"})
    fields |= describe_statistics(run.triggers) if run.triggers else {}
    fields["pauses"] = [f"{format_run_tick(start)} to {format_run_tick(stop) or 'now'}" for start, stop in run.pauses]
    fields["config_changes"] = [
        f"generation {change.generation} at {format_run_tick(change.tick)}" for change in run.config_changes
    ]
    is_known = run.config_generation != UNKNOWN_GENERATION
    fields["configuration"] = f"runctl get config --generation {run.config_generation}" if is_known else "unknown"
    print_result(run, format_fields(fields) + _format_absences(run) + format_missing_data(run.exclusions, run.losses))


def _format_absences(run: RunInfo) -> str:
    format_run_tick = build_tick_formatter(run.start_tick, run.start_time)
    columns: list[Column[ProcessAbsenceInfo]] = [
        "process",
        ("start", lambda absence: format_run_tick(absence.start_tick)),
        (
            "length",
            lambda absence: (
                format_duration(to_seconds(absence.end_tick - absence.start_tick)) if absence.end_tick else "continuing"
            ),
        ),
        "cause",
    ]
    table = format_table(run.process_absences, columns)
    return f"\n\nAbsences of required processes:\n{table}" if run.process_absences else ""


def format_missing_data(exclusions: list[ExclusionInfo], losses: list[SlotLoss]) -> str:
    text = f"\n\nExclusions:\n{format_table(exclusions, EXCLUSION_COLUMNS)}" if exclusions else ""
    columns: list[Column[SlotLoss]] = ["slot", "stream", "reason", "lost_ticks"]
    table = format_table(losses, [*columns, ("lost_s", lambda loss: to_seconds(loss.lost_ticks))])
    return text + (f"\n\nLosses:\n{table}" if losses else "")


def list_gaps(
    run: Annotated[int | None, typer.Option(metavar="N", help="The gaps of one run.")] = None,
    dump: Annotated[int | None, typer.Option(metavar="N", help="The gaps of one dump.")] = None,
    slots: Annotated[str | None, typer.Option(metavar="S", help="Slot numbers and ranges, such as 0-3,7.")] = None,
    start: FromOption = None,
    end: ToOption = None,
    is_grouped: Annotated[bool, typer.Option("--grouped", help="One row for slots that have the same gap.")] = False,
) -> None:
    """List the tick ranges that hold no saved data, each with its reason."""
    slot_ids = None if slots is None else parse_slots_argument(slots)
    start_tick, end_tick = parse_optional_tick(start), parse_optional_tick(end)
    if is_grouped:
        groups = create_client().list_gap_groups(run, dump, slots=slot_ids, start_tick=start_tick, end_tick=end_tick)
        print_table(groups, ["start_tick", "end_tick", "reason", "is_open", "streams", "slots"])
        return
    gaps = create_client().list_gaps(run, dump, slots=slot_ids, start_tick=start_tick, end_tick=end_tick)
    columns: list[Column[GapInfo]] = ["slot", "stream", "start_tick", "end_tick", "reason"]
    print_table(gaps, [*columns, ("length_s", lambda gap: to_seconds(gap.missing_ticks)), "is_open"])
    if count := sum(gap.is_estimated for gap in gaps):
        print_notice(
            f"length_s is an estimate in {format_count(count, 'packet_loss row')}, because only a part of a total is "
            "listed; `runctl export` has the exact gaps."
        )
    if (run, dump, start) == (None, None, None) and all(gap.start_tick for gap in gaps):
        print_notice("Only the period of the latest runs and dumps is listed; use --from or --to for earlier ones.")
