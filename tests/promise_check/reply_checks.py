"""P5 and P6: replies about health, alarms, run starts and alerts are true. Each check yields its violations."""

from collections import defaultdict

from tests.promise_check.record import (
    PRETRIGGER_S,
    TICKS_PER_SECOND,
    compute_clock_offset,
    iterate_logs,
    list_calls,
    list_losses,
)
from tests.promise_check.run_checks import group_run_commands, parse_tick

DETECTION_LIMIT_S = 3.0
CLOCK_TOLERANCE_S = 0.5
CONTROL_PLANE_KEYS = {"store_unavailable", "controller_unavailable"}


def merge_ranges(ranges):
    merged = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def list_outages(record):
    """Return each slot and interval of monotonic time, longer than 3 s, of which a stream saved no requested tick."""
    offset_s, lost_ranges = compute_clock_offset(record), defaultdict(list)
    for _, log in iterate_logs(record):
        # `storage_lost` ticks were saved at the time.
        lost_ranges[log["slot"], log["stream"]] += [
            gap[:2] for gap in list_losses(log) if gap[2] not in ("alert_late", "storage_lost")
        ]
    return [
        (slot, start_tick / TICKS_PER_SECOND - offset_s, end_tick / TICKS_PER_SECOND - offset_s)
        for (slot, stream), ranges in lost_ranges.items()
        for first_tick, end_tick in merge_ranges(ranges)
        if end_tick - (start_tick := find_request_tick(record, stream, first_tick))
        > DETECTION_LIMIT_S * TICKS_PER_SECOND
    ]


def find_request_tick(record, stream, tick):
    """A look-back is requested only when its alert is accepted."""
    alerts = [call["response"] for call in list_calls(record, "/alerts")] if stream == "raw" else []
    accepted_ticks = [int(alert["accepted_tick"]) for alert in alerts if tick < int(alert["stop_tick"])]
    return max(tick, min(accepted_ticks, default=tick))


def check_health(record):
    """From 3 s into an outage, every status is `degraded` and no run starts."""
    claims = [
        (f"health={call['response']['health']}", call)
        for call in list_calls(record, "/status")
        if call["response"]["health"] != "degraded"
    ]
    claims += [
        (f"run={call['response']['number']} started", call)
        for call, *_ in group_run_commands(record)
        if call["path"] in ("/runs/start", "/runs/next") and call["status"] == 200
    ]
    for slot, start_time, end_time in list_outages(record):
        for description, call in claims:
            if start_time + DETECTION_LIMIT_S < call["start_time"] and call["end_time"] < end_time:
                yield f"{description} when slot={slot} had saved nothing for {call['start_time'] - start_time:.1f} s"


def check_alarms(record):
    """From 3 s into an outage, every list of alarms has a critical one that has not cleared."""
    calls = [
        call
        for call in list_calls(record, "/alarms")
        if not any(alarm["severity"] == "critical" and alarm["state"] != "cleared" for alarm in call["response"])
    ]
    for slot, start_time, end_time in list_outages(record):
        for call in calls:
            if start_time + DETECTION_LIMIT_S < call["start_time"] and call["end_time"] < end_time:
                yield f"no critical alarm {call['start_time'] - start_time:.1f} s into an outage of slot={slot}"


def list_calls_in_fault(record, path, fault, delay_s=0):
    start_time, end_time = fault["time"] + delay_s, fault["restore_time"]
    return [call for call in list_calls(record, path) if start_time < call["start_time"] < call["end_time"] < end_time]


def check_control_plane_outages(record):
    """From 3 s into an outage of the control plane, the status and the alarms are available, and name it."""
    for fault in [fault for fault in record["faults"] if fault.get("stops_control_plane")]:
        for path in ("/status", "/alarms"):
            if not (calls := list_calls_in_fault(record, path, fault, DETECTION_LIMIT_S)):
                yield f"{path} has no reply during {fault['name']}"
            for call in calls:
                rows = call["response"]["conditions"] if path == "/status" else call["response"]
                if not CONTROL_PLANE_KEYS & {row["key"] for row in rows if row.get("state") != "cleared"}:
                    yield f"{path} omits the control plane's outage after {call['start_time'] - fault['time']:.1f} s"


def check_unconfirmed_slots(record):
    """An alert's reply names a slot that has no writer."""
    for fault in [fault for fault in record["faults"] if "slot_without_writers" in fault]:
        slot, calls = fault["slot_without_writers"], list_calls_in_fault(record, "/alerts", fault)
        if not calls or any(slot not in call["response"]["unconfirmed_slots"] for call in calls):
            yield f"during {fault['name']}, an alert had no reply with slot={slot} in unconfirmed_slots"


def check_present_ticks(record):
    """No wall clock or single front-end moves the detector time that the status shows."""
    offset_s = compute_clock_offset(record)
    for call in list_calls(record, "/status"):
        if present_tick := call["response"]["present_tick"]:
            shown_time = int(present_tick) / TICKS_PER_SECOND - offset_s
            if not call["start_time"] - DETECTION_LIMIT_S < shown_time < call["end_time"] + CLOCK_TOLERANCE_S:
                yield f"present_tick={present_tick} is wrong by {shown_time - call['end_time']:.1f} s"


def check_alert_windows(record):
    """Every slot's export has fragments or losses for the whole window of each acknowledged alert."""
    accounted_ranges = defaultdict(list)
    for _, log in iterate_logs(record):
        if log["stream"] == "raw":
            accounted_ranges[log["slot"]] += [row[:2] for row in log["spans"] + list_losses(log)]
    for alert_id, start_tick, stop_tick in iterate_alert_windows(record):
        if slots := [
            slot
            for slot in record["slots"]
            if not any(start <= start_tick and stop_tick <= end for start, end in merge_ranges(accounted_ranges[slot]))
        ]:
            yield f"[{start_tick}, {stop_tick}) of alert={alert_id} is neither stored nor lost on slots={slots[:10]}"


def iterate_alert_windows(record):
    """A wrong clock also shifts a reply's window, so it is widened to what the client's own times require."""
    offset_s, first_calls = compute_clock_offset(record), {}
    for call in list_calls(record, "/alerts"):
        reply, first_call = call["response"], first_calls.setdefault(call["body"]["id"], call)
        trigger_tick = int((first_call["end_time"] + offset_s + CLOCK_TOLERANCE_S) * TICKS_PER_SECOND)
        if "trigger_time" in first_call["body"]:
            trigger_tick = parse_tick(first_call["body"]["trigger_time"])
        stop_s = first_call["start_time"] + offset_s - CLOCK_TOLERANCE_S + record["dump_duration_s"]
        stop_tick = max(int(reply["stop_tick"]), int(stop_s * TICKS_PER_SECOND))
        if reply["number"] in record["cancelled_drills"]:
            stop_tick = int(reply["accepted_tick"])
        yield (
            call["body"]["id"],
            min(int(reply["start_tick"]), trigger_tick - PRETRIGGER_S * TICKS_PER_SECOND),
            stop_tick,
        )
