"""Each accepted trigger gives exactly one record, which is complete or names what is missing and why. Each refused one
is counted, with its reason, as dead time. Each check yields its violations.
"""

from collections import Counter, defaultdict

from tests.promise_check.record import LOSS_REASONS, TICKS_PER_SECOND, compute_clock_offset, list_calls

RECORDED_DISPOSITIONS = ("accepted", "duplicate")
# A trigger gets these only in an open run.
IN_RUN_REFUSALS = ("prescaled", "rate_limited", "busy")
RING_DEPTH_S = 10


def parse_slots(text):
    bounds = (part.split("-") for part in text.split(",") if part)
    return {slot for pair in bounds for slot in range(int(pair[0]), int(pair[-1]) + 1)}


def list_results(record):
    """Return each decision's result with its call."""
    return [(result, call) for call in list_calls(record, "/triggers") for result in call["response"]["results"]]


def iterate_records(record):
    for run in record.get("trigger_runs", []):
        for row in run["records"]:
            yield run["number"], row


def is_in_outage(record, offset_s, start_s, end_s):
    """Return whether data of this detector time may have been in memory in a fault that exceeds the design."""
    return any(
        fault["request_time"] + offset_s - RING_DEPTH_S < end_s and start_s < fault["recovery_time"] + offset_s
        for fault in record["faults"]
        if not fault["is_tolerated"]
    )


def check_record_counts(record):
    """An accepted trigger has one record, as its reply described it. A trigger that was only refused has none."""
    rows, results = defaultdict(list), defaultdict(list)
    for run_number, row in iterate_records(record):
        rows[row["id"]].append([run_number, row["start_tick"], row["end_tick"], row["slots"]])
    for result, call in list_results(record):
        results[result["id"]].append((result, call))
    offset_s = compute_clock_offset(record)
    for trigger_id in sorted(rows.keys() | results.keys()):
        accepted = [result for result, _ in results[trigger_id] if result["disposition"] in RECORDED_DISPOSITIONS]
        for result in accepted:
            expected = [result[field] for field in ("run_number", "start_tick", "end_tick", "slots")]
            time_s = int(result["start_tick"]) / TICKS_PER_SECOND
            is_lost = not rows[trigger_id] and is_in_outage(record, offset_s, time_s, time_s)
            if rows[trigger_id] != [expected] and not is_lost:
                yield f"trigger={trigger_id} was accepted as {expected}, and has records={rows[trigger_id]}"
        max_count = any(call["failures"] for _, call in results[trigger_id])
        if not accepted and len(rows[trigger_id]) > max_count:
            yield f"trigger={trigger_id} was never accepted, and has records={rows[trigger_id]}"


def check_record_states(record):
    """Slots that a reply has confirmed lack data only in a fault that exceeds the design."""
    confirmed_slots = defaultdict(set)
    for result, _ in list_results(record):
        confirmed_slots[result["id"]] |= parse_slots(result["slots"]) - set(result["unconfirmed_slots"])
    offset_s = compute_clock_offset(record)
    for run_number, row in iterate_records(record):
        label = f"run={run_number} trigger={row['id']}"
        if row["state"] != ("incomplete" if row["missing"] else "complete"):
            yield f"{label} has state={row['state']} with missing={row['missing']}"
        for missing in row["missing"]:
            start_s, end_s = (int(missing[field]) / TICKS_PER_SECOND for field in ("start_tick", "end_tick"))
            is_confirmed = confirmed_slots[row["id"]] & parse_slots(missing["slots"])
            if missing["reason"] not in LOSS_REASONS:
                yield f"{label} names no cause for missing={missing}"
            elif is_confirmed and not is_in_outage(record, offset_s, start_s, end_s):
                yield f"{label} has missing={missing} outside any outage"


def check_run_statistics(record):
    for run in record.get("trigger_runs", []):
        states = Counter(row["state"] for row in run["records"])
        if any(run["statistics"][f"{state}_count"] != states[state] for state in ("complete", "incomplete", "pending")):
            yield f"run={run['number']} has statistics={run['statistics']}, and records with states={dict(states)}"
        if [row["number"] for row in run["records"]] != list(range(1, len(run["records"]) + 1)):
            yield f"run={run['number']} does not number its records from 1 without a gap"


def check_dead_time(record):
    """An attempt that got no reply may have added any refusal."""
    counts = Counter()
    for run in record.get("trigger_runs", []):
        counts["prescaled"] += run["statistics"]["prescaled_count"]
        counts.update({reason: entry["refused_count"] for reason, entry in run["statistics"]["dead_time"].items()})
    results, offset_s = list_results(record), compute_clock_offset(record)
    unseen_count = sum(len(call["failures"]) for _, call in results)
    for reason in sorted({*counts, *IN_RUN_REFUSALS}):
        refusals = [(result["id"], call) for result, call in results if result["disposition"] == reason]
        certain_ids = {
            trigger_id
            for trigger_id, call in refusals
            if not is_in_outage(record, offset_s, call["start_time"] + offset_s, call["end_time"] + offset_s)
        }
        min_count, max_count = len(certain_ids) * (reason in IN_RUN_REFUSALS), len(refusals) + unseen_count
        if not min_count <= counts[reason] <= max_count:
            yield f"the runs count {counts[reason]} triggers as {reason}; expected {min_count} to {max_count}"


def count_dispositions(record):
    return dict(Counter(result["disposition"] for result, _ in list_results(record)))
