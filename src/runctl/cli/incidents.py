"""The command that explains failovers, delays and losses."""

from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import BadInputError
from runctl.api.schemas.incidents import Incident
from runctl.cli.options import SinceOption, UntilOption, create_client, parse_optional_time
from runctl.cli.output import print_notice, print_result
from runctl.model.formatting import format_duration
from runctl.model.health import format_names, format_slots
from runctl.model.ticks import MAX_TICK, convert_tick_to_time

if TYPE_CHECKING:
    from runctl.client.client import Client

DEFAULT_INCIDENT_COUNT = 5
# A fault delays the ticks of a run or dump for up to a ring's depth after its end.
END_MARGIN = timedelta(seconds=10)


def explain_incidents(
    run_number: Annotated[int | None, typer.Option("--run", metavar="N", help="Those during this run.")] = None,
    dump_number: Annotated[int | None, typer.Option("--dump", metavar="N", help="Those during this dump.")] = None,
    since: SinceOption = None,
    until: UntilOption = None,
) -> None:
    """Show the timeline and the cause of failovers, delays and losses. The default is the latest five.

    It needs no control plane, except to look up a run or a dump.
    """
    selection_count = (run_number is not None) + (dump_number is not None) + bool(since or until)
    if selection_count > 1:
        raise BadInputError("pass only one of --run, --dump and a range of --since and --until")
    client, period = create_client(), (parse_optional_time(since), parse_optional_time(until))
    if run_number is not None:
        run = client.get_run_record(run_number)
        period = _convert_ticks(client, run.start_tick, run.stop_tick)
    elif dump_number is not None:
        dump = client.get_dump_record(dump_number)
        period = _convert_ticks(client, dump.start_tick, dump.stop_tick)
    report = client.report_incidents(*period)
    if not selection_count:
        report = report.model_copy(update={"incidents": report.incidents[-DEFAULT_INCIDENT_COUNT:]})
    text = "\n\n".join(map(_format_incident, report.incidents))
    print_result(report, text or "The running writers remember no failover, delay or loss in that period.")
    if report.unreachable_servers:
        print_notice(f"The histories of {format_names(report.unreachable_servers)} are missing: they do not answer.")


def _convert_ticks(client: "Client", start_tick: int, stop_tick: int | None) -> tuple[datetime, datetime | None]:
    utc_offset_s = client.get_clock().utc_offset_s
    start_time = convert_tick_to_time(start_tick, utc_offset_s)
    if stop_tick is None or stop_tick == MAX_TICK:
        return start_time, None
    return start_time, convert_tick_to_time(stop_tick, utc_offset_s) + END_MARGIN


def _format_incident(incident: Incident) -> str:
    time = incident.fault_time.astimezone(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    lines = [f"{time}  fault; limiting resource: {incident.limiting_resource}{' (ongoing)' * incident.is_ongoing}"]
    lines += [f"  {cause.description}" for cause in incident.causes]
    takeover = f"; slots {format_slots(incident.taken_over_slots)} taken over" if incident.taken_over_slots else ""
    steps = {f"detected{takeover}": incident.detection_s, "first save": incident.first_save_s}
    steps["caught up"] = incident.catch_up_s
    lines += [f"  {delay_s:+7.2f} s  {step}" for step, delay_s in steps.items() if delay_s is not None]
    if incident.worst_slot is not None and incident.min_ring_headroom_s is not None:
        lines.append(
            f"  worst slot: {incident.worst_slot}, unsaved for {format_duration(incident.peak_unsaved_age_s)}; "
            f"least ring headroom: {format_duration(max(0.0, incident.min_ring_headroom_s))}"
        )
    if incident.overrun_slots:
        lines.append(f"  ticks of slots {format_slots(incident.overrun_slots)} left the ring; see `runctl get gaps`")
    return "\n".join(lines)
