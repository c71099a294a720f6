"""Queries on a record that several checks share."""

from statistics import median

TICKS_PER_SECOND = 62_500_000
PRETRIGGER_S = 5
REPLICA_COUNT = 2
LOSS_REASONS = {
    "ring_overrun",
    "no_capacity",
    "frontend_down",
    "alert_late",
    "storage_full",
    "storage_lost",
    "cause_unknown",
}


def list_calls(record, path):
    """Return the successful calls of `path`, in the order of their responses."""
    calls = [call for call in record["calls"] if call["path"] == path and call["status"] == 200]
    return sorted(calls, key=lambda call: call["end_time"])


def list_windows(record):
    """Return the label, the captured stream and the final description of each run and dump."""
    runs = [(f"run={run['number']}", "reduced", run) for run in record["runs"]]
    return runs + [(f"dump={dump['number']}", "raw", dump) for dump in record["dumps"]]


def list_logs(window):
    return [log for file in window["files"] for log in file["logs"]]


def iterate_logs(record):
    for label, _, window in list_windows(record):
        for log in list_logs(window):
            yield f"{label} slot={log['slot']} stream={log['stream']}", log


def list_losses(log):
    return [gap for gap in log["gaps"] if gap[2] in LOSS_REASONS]


def compute_clock_offset(record):
    """Return detector time minus monotonic time, in seconds."""
    calls = [call for call in list_calls(record, "/status") if call["response"]["present_tick"]]
    return median(int(call["response"]["present_tick"]) / TICKS_PER_SECOND - call["end_time"] for call in calls)
