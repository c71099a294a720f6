"""Applies every check to a record."""

import json

from tests.promise_check import data_checks, final_reads, follower_epochs, reply_checks, run_checks, trigger_checks
from tests.promise_check.record import TICKS_PER_SECOND, compute_clock_offset, iterate_logs, list_calls, list_losses

MAX_LISTED_VIOLATION_COUNT = 5
REPORT_NAME = "report.json"


def check_steps(record):
    """Every step reached its end."""
    yield from record["step_errors"]


CHECKS = {
    "steps": [check_steps],
    "P1": [
        data_checks.check_payloads,
        data_checks.check_gap_reports,
        data_checks.check_losses,
        data_checks.check_loss_reasons,
        data_checks.check_ring_headroom,
        data_checks.check_saved_ticks,
        data_checks.check_archive_copies,
        data_checks.check_interim_reports,
        data_checks.check_followers,
    ],
    "P2": [data_checks.check_epochs, final_reads.check_final_epochs, follower_epochs.check_follower_epochs],
    "P3": [run_checks.check_linearizability, run_checks.check_retries, run_checks.check_registry],
    "P4": [data_checks.check_tiling],
    "P5": [
        data_checks.check_resume_times,
        data_checks.check_capacity_shortages,
        reply_checks.check_health,
        reply_checks.check_alarms,
        reply_checks.check_control_plane_outages,
    ],
    "P6": [
        run_checks.check_alerts,
        reply_checks.check_alert_windows,
        reply_checks.check_unconfirmed_slots,
        reply_checks.check_present_ticks,
        run_checks.check_deferred_stops,
        run_checks.check_run_boundaries,
        data_checks.check_intended_gaps,
    ],
    "triggers": [
        trigger_checks.check_record_counts,
        trigger_checks.check_record_states,
        trigger_checks.check_run_statistics,
        trigger_checks.check_dead_time,
    ],
}


def build_report(record, max_violation_count=MAX_LISTED_VIOLATION_COUNT):
    """A scenario that did not finish is a failure, and its incomplete record is not checked."""
    if record["errors"]:
        return {"ok": False, "errors": [*check_steps(record), *record["errors"]], "faults": record["faults"]}
    violations = {
        check.__name__: {"promise": promise, "count": len(messages), "first": messages[:max_violation_count]}
        for promise, checks in CHECKS.items()
        for check in checks
        if (messages := list(check(record)))
    }
    return {"ok": not violations, "violations": violations, "coverage": measure_coverage(record)}


def assert_promises(record, output_directory):
    """Return the report. `output_directory` is that of `record_scenario`, and gets the report with every violation."""
    report = build_report(record, max_violation_count=None)
    (output_directory / REPORT_NAME).write_text(json.dumps(report, indent=2))
    if not report["ok"]:
        summary = json.dumps(build_report(record), indent=2)
        raise AssertionError(f"{summary}\nThe full report, the record and the logs are in {output_directory}")
    return report


def measure_coverage(record):
    logs = [log for _, log in iterate_logs(record)]
    return {
        "call_count": len(record["calls"]),
        "retried_call_count": sum(bool(call["failures"]) for call in record["calls"]),
        "run_command_count": len(run_checks.group_run_commands(record)),
        "run_count": len(record["runs"]),
        "dump_count": len(record["dumps"]),
        "trigger_dispositions": trigger_checks.count_dispositions(record),
        "slot_outage_count": len(reply_checks.list_outages(record)),
        "fragment_count": sum(log["fragment_count"] for log in logs),
        "final_fragment_count": final_reads.count_final_fragments(record),
        "followed_epoch_counts": follower_epochs.count_followed_epochs(record),
        "payload_bytes": sum(log["payload_bytes"] for log in logs),
        "loss_reasons": sorted({reason for log in logs for _, _, reason in list_losses(log)}),
        "starts_before_outages": [
            {
                "tick": tick,
                "before_outage_s": round(fault["time"] + compute_clock_offset(record) - tick / TICKS_PER_SECOND, 2),
                "loss_count": sum(start_tick == tick for log in logs for start_tick, _, _ in list_losses(log)),
            }
            for tick, fault in data_checks.list_starts_before_outages(record).items()
        ],
        "stale_write_count": max(call["response"]["stale_write_count"] or 0 for call in list_calls(record, "/status")),
        "faults": [
            f"{fault['name']}: resume_s={data_checks.measure_resume_time(record, fault):.1f} "
            f"load_average={fault['load_average']:.0f}"
            for fault in record["faults"]
        ],
    }
