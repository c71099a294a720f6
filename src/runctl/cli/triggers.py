"""The `trigger` command, and the text of a run's trigger statistics."""

from typing import Annotated

import typer

from runctl.api.errors import CommandRefusedError, OutcomeUnknownError
from runctl.api.schemas.triggers import TriggerDisposition, TriggerStatistics
from runctl.cli.options import GLOBAL_OPTIONS, create_client, parse_optional_tick
from runctl.cli.output import print_json, print_notice, print_result
from runctl.model.health import format_slots
from runctl.model.ticks import to_seconds


def send_trigger(
    trigger_type: Annotated[str, typer.Option("--type", metavar="T", help="A name from `trigger_types`.")],
    tick: Annotated[
        str | None, typer.Option(metavar="X", help="A tick, an ISO 8601 time, or an age such as 2s. Default: now.")
    ] = None,
    slots: Annotated[str | None, typer.Option(metavar="S", help="Such as 0-3,7. Default: the type's slots.")] = None,
    trigger_id: Annotated[
        str | None, typer.Option("--id", metavar="ID", help="Repeating an ID makes no second record.")
    ] = None,
) -> None:
    """Read out one trigger type's window of raw data, as a trigger record of the open run."""
    result = create_client().send_trigger(trigger_type, parse_optional_tick(tick), slots, trigger_id)
    if not result.disposition.has_record:
        if GLOBAL_OPTIONS.is_json:
            print_json(result)
        if not result.disposition.is_refusal:
            raise OutcomeUnknownError(f"the outcome of the trigger is unknown: {result.message}")
        raise CommandRefusedError(f"trigger {result.id} was refused ({result.disposition}): {result.message}")
    verb = "is a duplicate" if result.disposition is TriggerDisposition.DUPLICATE else "was accepted"
    window_ms = 1000 * to_seconds((result.end_tick or 0) - (result.start_tick or 0))
    print_result(
        result,
        f"Trigger {result.id} {verb}: {window_ms:g} ms of slots {result.slots}, from tick {result.start_tick}.\n"
        f"List its record with `runctl get triggers --run {result.run_number}`.",
    )
    if result.unconfirmed_slots:
        slots = format_slots(result.unconfirmed_slots)
        print_notice(f"Warning: the front-end of slots {slots} has not confirmed it yet; see `runctl status`")


def describe_statistics(statistics: TriggerStatistics) -> dict[str, str]:
    reasons = (
        f"{reason} {entry.fraction:.2%} ({entry.refused_count} refused, {entry.dead_s:.1f} s)"
        for reason, entry in statistics.dead_time.items()
    )
    return {
        "trigger_rate": f"{statistics.rate_hz:.2f} Hz now, {statistics.mean_rate_hz:.2f} Hz on average",
        "trigger_records": f"{statistics.complete_count} complete, {statistics.incomplete_count} incomplete, "
        f"{statistics.pending_count} pending; {statistics.prescaled_count} triggers were prescaled",
        "trigger_dead_time": "; ".join(reasons) or "none",
    }
