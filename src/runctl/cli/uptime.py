"""The report of uptime and supernova live time."""

from runctl.api.schemas.runs import DeadIntervalInfo, UptimeInfo, UptimeReport
from runctl.cli.options import create_client, parse_optional_tick
from runctl.cli.output import Column, format_table, print_result
from runctl.cli.runs import FromOption, ToOption
from runctl.model.formatting import format_duration, format_tick

LISTED_INTERVAL_COUNT = 10


def report_uptime(start: FromOption = None, end: ToOption = None) -> None:
    """Report uptime and supernova live time, with their causes. The default period starts with the first run."""
    client = create_client()
    report = client.report_uptime(parse_optional_tick(start), parse_optional_tick(end))
    columns: list[Column[UptimeInfo]] = [
        ("module", lambda row: row.module or "(detector)"),
        ("live_slot_time", lambda row: f"{'~' if row.is_estimated else ''}{row.live_fraction:.3%}"),
        ("all_slots_live", lambda row: f"{row.all_live_fraction:.3%}"),
        (f"meets_{report.goal:.0%}", lambda row: row.meets_goal),
        ("downtime_slot_s", lambda row: [f"{cause}={seconds:.1f}" for cause, seconds in row.downtime_slot_s.items()]),
    ]
    utc_offset_s = client.get_clock().utc_offset_s
    period = " to ".join(format_tick(tick, utc_offset_s) for tick in (report.start_tick, report.end_tick))
    table = format_table([*report.modules, report.detector], columns)
    print_result(report, f"Uptime from {period}\n\n{table}\n\n{_format_live_time(report, utc_offset_s)}")


def _format_live_time(report: UptimeReport, utc_offset_s: int) -> str:
    lines = [f"Supernova live time: {report.supernova_live_fraction:.3%} ({format_duration(report.supernova_live_s)})"]
    if report.supernova_unwatched_s:
        lines.append(
            f"For {format_duration(report.supernova_unwatched_s)} of that no required follower was declared, "
            "so a dump needed an alert from elsewhere."
        )
    if intervals := report.supernova_dead_intervals[-LISTED_INTERVAL_COUNT:]:
        causes = (f"{cause} {format_duration(dead_s)}" for cause, dead_s in report.supernova_dead_s.items())
        columns: list[Column[DeadIntervalInfo]] = [
            ("start", lambda row: format_tick(row.start_tick, utc_offset_s)),
            ("dead_time", lambda row: format_duration(row.dead_s)),
            "cause",
            "subject",
        ]
        lines += [f"Dead time: {', '.join(causes)}", "", format_table(intervals, columns)]
        if len(intervals) < len(report.supernova_dead_intervals):
            lines.append(f"These are the latest {len(intervals)} intervals; --json lists more.")
    return "\n".join(lines)
