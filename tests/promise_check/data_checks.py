"""P1, P2, P4 and P5: stored data, ownership and recovery. Each check yields its violations."""

import math
from collections import defaultdict
from itertools import pairwise

from tests.promise_check.record import (
    LOSS_REASONS,
    REPLICA_COUNT,
    TICKS_PER_SECOND,
    compute_clock_offset,
    iterate_logs,
    list_calls,
    list_logs,
    list_losses,
    list_windows,
)
from tests.promise_check.reply_checks import merge_ranges

RESUME_LIMIT_S = 10.0
# A fault that exceeds the design may also lose what was produced this long before it and was not saved yet.
UNSAVED_MARGIN_S = 2.0
# A start or resume counts as just before an outage if it is this close to it.
SCHEDULE_DELAY_S = 1.0
TRIGGER_STREAMS = ("triggered", "decisions")


def check_tiling(record):
    """Every slot's rows are in order, and tile the same range: that of the run or dump."""
    for label, stream, window in list_windows(record):
        start_tick, stop_tick = int(window["start_tick"]), int(window["stop_tick"])
        if any((file["start_tick"], file["stop_tick"]) != (start_tick, stop_tick) for file in window["files"]):
            yield f"{label} has a file whose range is not [{start_tick}, {stop_tick})"
        logs = list_logs(window)
        if sorted((log["slot"], log["stream"]) for log in logs) != [(slot, stream) for slot in record["slots"]]:
            yield f"{label} does not have exactly one {stream} log per slot"
        for log in logs:
            rows = sorted(row[:2] for row in log["spans"] + log["gaps"])
            is_tiled = [start_tick, *(end for _, end in rows)] == [*(start for start, _ in rows), stop_tick]
            is_ordered = all(log[key] == sorted(log[key]) for key in ("spans", "gaps"))
            if not is_tiled or not is_ordered or any(start >= end for start, end in rows):
                yield f"{label} slot={log['slot']} is not tiled in order: spans={log['spans']} gaps={log['gaps']}"


def check_payloads(record):
    for label, log in iterate_logs(record):
        if log["corrupt_ticks"]:
            yield f"{label} has a wrong checksum or prefix at ticks={log['corrupt_ticks'][:3]}"


def check_gap_reports(record):
    """`get gaps`, the tick counts, the dump's state and `verify` agree with the files."""
    for label, stream, window in list_windows(record):
        logs = list_logs(window)
        exported = merge_gap_rows([log["slot"], log["stream"], *gap] for log in logs for gap in log["gaps"])
        rows = merge_gap_rows(map(parse_gap_row, window["gaps"]))
        # The export of a run has no trigger stream. `trigger_checks` judges what the records lack.
        listed = {row for row in rows if row[1] not in TRIGGER_STREAMS}
        if exported != listed:
            yield f"{label}: the files and `get gaps` differ in {sorted(exported ^ listed)[:4]}"
        lost_ticks = sum(end - start for log in logs for start, end, _ in list_losses(log))
        lost_ticks += sum(end - start for _, _, start, end, reason in rows - listed if reason in LOSS_REASONS)
        if (int(window["lost_ticks"]), int(window["pending_ticks"])) != (lost_ticks, 0):
            counts = f"lost_ticks={window['lost_ticks']} pending_ticks={window['pending_ticks']}"
            yield f"{label} reports {counts}, but its files have lost_ticks={lost_ticks}"
        if stream == "raw" and window["state"] != ("incomplete" if lost_ticks else "complete"):
            yield f"{label} has state={window['state']} with lost_ticks={lost_ticks}"
        if not window["verification"]["ok"]:
            yield f"{label} fails `verify`: {window['verification']['violations'][:3]}"


def parse_gap_row(gap):
    return [gap["slot"], gap["stream"], int(gap["start_tick"]), int(gap["end_tick"]), gap["reason"]]


def merge_gap_rows(rows):
    merged = []
    for slot, stream, start_tick, end_tick, reason in sorted(rows):
        if merged and merged[-1][:2] == (slot, stream) and merged[-1][3:] == (start_tick, reason):
            start_tick = merged.pop()[2]
        merged.append((slot, stream, start_tick, end_tick, reason))
    return set(merged)


def check_intended_gaps(record):
    """The only intended gaps are acknowledged pauses, and they are the same on every slot."""
    paused_labels = {f"run={call['response']['number']}" for call in list_calls(record, "/runs/pause")}
    for label, _, window in list_windows(record):
        logs = list_logs(window)
        variants = {tuple(tuple(gap) for gap in log["gaps"] if gap[2] not in LOSS_REASONS) for log in logs}
        reasons = {reason for gaps in variants for _, _, reason in gaps}
        if len(variants) > 1 or reasons - ({"paused"} if label in paused_labels else set()):
            yield f"{label} has unrequested or unequal intended gaps={sorted(variants)[:2]}"


def list_starts_before_outages(record):
    """Return the first tick of each start or resume that a control plane outage followed at once, and that fault."""
    offset_s = compute_clock_offset(record)
    ticks = {int(call["response"]["start_tick"]) for call in list_calls(record, "/runs/start")}
    ticks |= {end for _, log in iterate_logs(record) for _, end, reason in log["gaps"] if reason == "paused"}
    return {
        tick: fault
        for fault in record["faults"]
        for tick in ticks
        if fault.get("stops_control_plane")
        and fault["request_time"] - SCHEDULE_DELAY_S < tick / TICKS_PER_SECOND - offset_s < fault["time"]
    }


def check_losses(record):
    """Ticks are lost only during a fault that exceeds the design."""
    offset_s = compute_clock_offset(record)
    outages = [
        (
            fault["request_time"] + offset_s - UNSAVED_MARGIN_S - fault.get("lost_lookback_s", 0),
            fault["recovery_time"] + offset_s,
        )
        for fault in record["faults"]
        if not fault["is_tolerated"]
    ]
    for label, log in iterate_logs(record):
        for start_tick, end_tick, reason in list_losses(log):
            start_s, end_s = start_tick / TICKS_PER_SECOND, end_tick / TICKS_PER_SECOND
            if not any(first_s <= start_s and end_s <= last_s for first_s, last_s in outages):
                yield f"{label} lost [{start_tick}, {end_tick}) with reason={reason} outside any outage"


def check_loss_reasons(record):
    """A fault with an `expected_reason` loses ticks, with the reason that docs/guarantees.md gives and no other."""
    offset_s = compute_clock_offset(record)
    losses = [gap for _, log in iterate_logs(record) for gap in list_losses(log)]
    for fault in [fault for fault in record["faults"] if "expected_reason" in fault]:
        reasons = {
            reason
            for _, end_tick, reason in losses
            if fault["request_time"] < end_tick / TICKS_PER_SECOND - offset_s < fault["recovery_time"]
        }
        if reasons != {fault["expected_reason"]}:
            yield f"{fault['name']} caused losses with reasons={sorted(reasons)}, not {fault['expected_reason']}"


def check_ring_headroom(record):
    """Headroom runs out only during a fault that exceeds the design."""
    outages = [
        (fault["request_time"], fault["recovery_time"]) for fault in record["faults"] if not fault["is_tolerated"]
    ]
    for call in list_calls(record, "/status"):
        headroom_s = call["response"]["min_ring_headroom_s"]
        is_in_outage = any(start <= call["end_time"] and call["start_time"] <= end for start, end in outages)
        if headroom_s is not None and headroom_s <= 0 and not is_in_outage:
            yield f"min_ring_headroom_s={headroom_s} at present_tick={call['response']['present_tick']}"


def check_saved_ticks(record):
    """What was reported as saved before a fault is not lost afterwards.

    A hole that was listed as `pending` and ended at or before the saved tick was not reported as saved.
    """
    losses = [(label, log, gap) for label, log in iterate_logs(record) for gap in list_losses(log)]
    for checkpoint in record["checkpoints"]:
        saved_ticks = {slot["slot"]: slot["saved_ticks"] for slot in checkpoint["slots"]}
        known_losses = defaultdict(list)
        for slot, stream, start_tick, end_tick, reason in merge_gap_rows(map(parse_gap_row, checkpoint["gaps"])):
            is_hole = reason == "pending" and end_tick <= int(saved_ticks[slot][stream])
            known_losses[slot, stream, "hole" if is_hole else reason].append((start_tick, end_tick))
        for label, log, (start_tick, end_tick, reason) in losses:
            end_tick = min(end_tick, int(saved_ticks[log["slot"]][log["stream"]]))
            ranges = merge_ranges(
                tick_range for key in (reason, "hole") for tick_range in known_losses[log["slot"], log["stream"], key]
            )
            if start_tick < end_tick and not any(start <= start_tick and end_tick <= end for start, end in ranges):
                yield f"{label}: [{start_tick}, {end_tick}) was reported as saved, and now has reason={reason}"


def check_archive_copies(record):
    """Each file that was fully replicated before an archiver's wipe is so at the end, with the same SHA-256."""
    for file in record.get("archive_files_before_wipe", []):
        servers = {
            copy["server"]
            for final_file in record["final_archive_files"]
            if (final_file["name"], final_file["sha256"]) == (file["name"], file["sha256"])
            for copy in final_file["copies"]
            if copy["is_reachable"]
        }
        if len(servers) < REPLICA_COUNT:
            yield f"file={file['name']} with sha256={file['sha256']} has copies only on servers={sorted(servers)}"


def check_interim_reports(record):
    """What a dump's reports showed earlier changes only from `pending`: no gap becomes data, and no result changes."""
    dumps = {dump["number"]: dump for dump in record["dumps"]}
    for interim in [dump for call in list_calls(record, "/dumps") for dump in call["response"] if dump["number"]]:
        final = dumps[interim["number"]]
        has_other_result = interim["state"] in ("complete", "incomplete") and interim["state"] != final["state"]
        if has_other_result or int(interim["lost_ticks"]) > int(final["lost_ticks"]):
            yield f"dump={final['number']} had state={interim['state']} lost_ticks={interim['lost_ticks']} earlier"
    for call in [call for call in list_calls(record, "/gaps") if "dump" in call["parameters"]]:
        number = call["parameters"]["dump"]
        final_rows = merge_gap_rows(map(parse_gap_row, dumps[number]["gaps"]))
        for slot, stream, start_tick, end_tick, reason in map(parse_gap_row, call["response"]):
            ranges = [row[2:4] for row in final_rows if (*row[:2], row[4]) == (slot, stream, reason)]
            is_final = reason not in ("pending", "unknown")
            if is_final and not any(start <= start_tick and end_tick <= end for start, end in ranges):
                yield f"dump={number} slot={slot} no longer lists [{start_tick}, {end_tick}) with reason={reason}"


def check_followers(record):
    """A follower received each tick once and in order, and the exports hold the same fragments."""
    followed_blocks = defaultdict(list)
    for slot in record["slots"]:
        for call in list_calls(record, f"/slots/{slot}/log"):
            if "end_tick" not in call["parameters"]:
                followed_blocks[slot, call["parameters"]["stream"], "min_epoch" in call["parameters"]] += call[
                    "response"
                ]
    for (slot, stream, has_min_epoch), blocks in followed_blocks.items():
        is_contiguous = all(earlier["end_tick"] == later["start_tick"] for earlier, later in pairwise(blocks))
        is_missing = not blocks and any(window_stream == stream for _, window_stream, _ in list_windows(record))
        if is_missing or not is_contiguous or any(block["corrupt_ticks"] for block in blocks):
            yield f"the follower of slot={slot} stream={stream} received no data, a discontinuity or a corrupt fragment"
            continue
        rows = [row for block in blocks for row in block["fragments"]]
        if any(later[2] < earlier[2] for earlier, later in pairwise(rows)):
            yield f"the follower of slot={slot} stream={stream} received a decreasing epoch"
        if not has_min_epoch and any(row[2] for row in rows):
            yield f"the follower of slot={slot} stream={stream} received an epoch other than 0 without min_epoch"
        # Two writers can save one tick, and a read without an end may show either's epoch. See `follower_epochs`.
        followed = {(*row[:2], *row[3:]) for row in rows}
        for label, log in iterate_logs(record):
            if (log["slot"], log["stream"]) == (slot, stream):
                requested = log["spans"] + list_losses(log)
                expected = {row for row in followed if any(start <= row[0] < end for start, end, _ in requested)}
                if differences := sorted(expected ^ {(*row[:2], *row[3:]) for row in log["fragments"]}):
                    yield f"{label}: the follower and the export differ in {differences[:2]}"


def check_epochs(record):
    """An epoch has one owner, and no log has data of an older epoch after that of a newer one."""
    owners, epochs = defaultdict(set), defaultdict(set)
    for call in list_calls(record, "/slots"):
        for slot in call["response"]:
            if slot["pid"] is not None:
                owners[slot["slot"], slot["epoch"]].add((slot["process"], slot["pid"]))
    for (slot, epoch), processes in owners.items():
        if len(processes) > 1:
            yield f"slot={slot} epoch={epoch} has several owners={sorted(processes)}"
    for slot in record["slots"]:
        for call in list_calls(record, f"/slots/{slot}/log"):
            page_epochs = [row[2] for block in call["response"] for row in block["fragments"]]
            if page_epochs != sorted(page_epochs):
                yield f"the page of slot={slot} with parameters={call['parameters']} has a decreasing epoch"
    for _, log in iterate_logs(record):
        epochs[log["slot"], log["stream"]].update((start_tick, epoch) for start_tick, _, epoch in log["spans"])
    for (slot, stream), spans in epochs.items():
        for (_, earlier_epoch), (tick, epoch) in pairwise(sorted(spans)):
            if epoch < earlier_epoch:
                yield f"slot={slot} stream={stream} has epoch={epoch} after epoch={earlier_epoch} at tick={tick}"


def find_resume_tick(record, fault):
    """Return the first tick that a run requested after `fault`."""
    fault_tick = round((fault["time"] + compute_clock_offset(record)) * TICKS_PER_SECOND)
    logs = [log for run in record["runs"] for log in list_logs(run)[:1]]
    requested = [row for log in logs for row in log["spans"] + list_losses(log)]
    return min((max(start, fault_tick) for start, end, _ in requested if end > fault_tick), default=fault_tick)


def measure_resume_time(record, fault):
    """Return the seconds until clients had seen every slot save the first tick that a run requested after `fault`.

    It is an upper bound, because it includes the polling interval and the clients' own failover. Clients see no
    progress without a controller, so such a fault has the time of that save from the writers' traces.
    """
    offset_s, tick = compute_clock_offset(record), find_resume_tick(record, fault)
    if fault.get("hides_progress"):
        return (fault["save_time"] or math.inf) + offset_s - tick / TICKS_PER_SECOND
    waiting_slots = set(record["slots"])
    for call in list_calls(record, "/slots"):
        if call["end_time"] > fault["time"]:
            waiting_slots -= {slot["slot"] for slot in call["response"] if int(slot["saved_ticks"]["reduced"]) > tick}
            if not waiting_slots:
                return call["end_time"] + offset_s - tick / TICKS_PER_SECOND
    return math.inf


def _accompanies_untolerated_fault(record, fault):
    """Return whether `fault` is the control plane's part of a combination that exceeds the design."""
    return fault.get("hides_progress") and any(
        other["time"] < fault["time"] + RESUME_LIMIT_S and fault["time"] < other.get("restore_time", other["time"])
        for other in record["faults"]
        if not other["is_tolerated"]
    )


def check_resume_times(record):
    for fault in [fault for fault in record["faults"] if not _accompanies_untolerated_fault(record, fault)]:
        if fault["is_tolerated"] and (resume_s := measure_resume_time(record, fault)) > RESUME_LIMIT_S:
            yield f"resume_s={resume_s:.1f} after {fault['name']}, at load_average={fault['load_average']:.0f}"


def check_capacity_shortages(record):
    expected = {"health": "degraded", "next": 409, "stop": 200, "start": 409}
    for observation in record["capacity_shortages"]:
        if observation != expected:
            yield f"without spare capacity, observed={observation} and expected={expected}"
