"""A small valid record passes, and each check rejects it after one change."""

import copy
import struct
from functools import reduce
from operator import getitem
from unittest.mock import Mock

import pytest
from crc32c import crc32c

from tests.promise_check.data_formats import summarize_fragments
from tests.promise_check.record import TICKS_PER_SECOND as SECOND
from tests.promise_check.recorder import ScenarioError
from tests.promise_check.report import CHECKS, build_report
from tests.promise_check.scenario import Scenario

CHECKS_BY_NAME = {check.__name__.removeprefix("check_"): check for checks in CHECKS.values() for check in checks}
FRAGMENT = [10 * SECOND, 11 * SECOND, 1, 16, 99]
# The path of slot 1's log in run 1.
LOG = "runs.0.files.0.logs.1"


def build_call(start_time, path, response, status=200, parameters=None, **body):
    fields = {"parameters": parameters, "start_time": start_time, "end_time": start_time + 0.5}
    return {"path": path, "body": body, "status": status, "response": response, "failures": [], **fields}


def build_run(number, state):
    start_tick = str(10 * number * SECOND)
    return {"number": number, "state": state, "deferred_action": None, "start_tick": start_tick, "stop_tick": None}


def build_slots(saved_s):
    fields = {"epoch": 1, "process": "readout", "pid": 5}
    return [{"slot": slot, "saved_ticks": {"reduced": saved_s * SECOND}, **fields} for slot in (0, 1)]


def build_window(number, state, stream, start_s, stop_s):
    ticks = {"start_tick": start_s * SECOND, "stop_tick": stop_s * SECOND}
    log = {"stream": stream, "spans": [[*ticks.values(), 1]], "gaps": [], "corrupt_ticks": [], "fragments": []}
    logs = [{"slot": slot, "fragment_count": 1, "payload_bytes": 16, **copy.deepcopy(log)} for slot in (0, 1)]
    window = {"number": number, "state": state, "lost_ticks": "0", "pending_ticks": "0", "gaps": [], "is_drill": False}
    window.update(files=[{"logs": logs, **ticks}], verification={"ok": True, "violations": []})
    return window | {key: str(tick) for key, tick in ticks.items()}


def build_archive_file():
    return {"name": "file", "sha256": "00", "copies": [{"server": server, "is_reachable": True} for server in "ab"]}


def build_record(path="errors", value=()):
    """Return the valid record, with `value` at the dotted `path`. In `path`, a call is selected by its name."""
    alert = {"number": 1, "accepted_tick": 22 * SECOND, "start_tick": 17 * SECOND, "stop_tick": 30 * SECOND}
    alert["unconfirmed_slots"] = [1]
    block = {"start_tick": 10 * SECOND, "end_tick": 11 * SECOND, "fragments": [FRAGMENT], "corrupt_ticks": []}
    next_block = {**block, "start_tick": 11 * SECOND, "end_tick": 12 * SECOND, "fragments": []}
    pending_gap = {"slot": 0, "stream": "raw", "start_tick": 17 * SECOND, "end_tick": 18 * SECOND, "reason": "pending"}
    status = {"health": "healthy", "present_tick": 15 * SECOND, "min_ring_headroom_s": 9, "stale_write_count": 0}
    alarm = {"key": "store_unavailable", "severity": "critical", "state": "active"}
    outage_status = status | {"health": "degraded", "present_tick": None, "conditions": [{"key": alarm["key"]}]}
    fault = {"name": "kill", "request_time": 14, "time": 14, "is_tolerated": True, "load_average": 1}
    hidden_fields = {"hides_progress": True, "save_time": 22}
    trigger = {"id": "t", "start_tick": str(SECOND), "end_tick": str(2 * SECOND), "slots": "0-1"}
    statistics = {f"{state}_count": 0 for state in ("incomplete", "pending", "prescaled")}
    trigger_run = {"number": 1, "statistics": statistics | {"complete_count": 1, "dead_time": {}}}
    trigger_run["records"] = [trigger | {"number": 1, "state": "complete", "missing": []}]
    result = trigger | {"disposition": "accepted", "run_number": 1, "unconfirmed_slots": []}
    calls = {
        "triggers": build_call(12, "/triggers", {"results": [result]}),
        "status": build_call(14.5, "/status", status),
        "alarms": build_call(14.5, "/alarms", [{"severity": "critical", "state": "cleared"}]),
        "start": build_call(10, "/runs/start", build_run(1, "running"), request_id="a"),
        "racing_start": build_call(9.9, "/runs/start", {"message": "run 1 is running"}, 409, request_id="b"),
        "retry": build_call(11, "/runs/start", build_run(1, "running"), request_id="a"),
        "follow": build_call(12, "/slots/0/log", [block, next_block], parameters={"stream": "reduced", "min_epoch": 0}),
        "final_follow": build_call(
            19,
            "/slots/0/log",
            [{"fragments": [list(FRAGMENT)]}],
            parameters={"stream": "reduced", "end_tick": 11 * SECOND},
        ),
        "slots_before": build_call(13, "/slots", build_slots(13)),
        "slots_after": build_call(16, "/slots", build_slots(16)),
        "next": build_call(20, "/runs/next", build_run(2, "running"), request_id="c", run_number=1),
        "read": build_call(21, "/runs", [build_run(2, "running")]),
        "alert": build_call(22, "/alerts", alert, id="x"),
        "duplicate_alert": build_call(23, "/alerts", dict(alert), id="x"),
        "dumps": build_call(23, "/dumps", [{"number": 1, "state": "capturing", "lost_ticks": "0"}]),
        "gaps": build_call(23, "/gaps", [pending_gap], parameters={"dump": 1}),
        "stop": build_call(24, "/runs/stop", build_run(2, "stopping"), request_id="d"),
        "final_read": build_call(31, "/runs", [build_run(2, "stopped")]),
        "outage_status": build_call(44, "/status", outage_status),
        "outage_alarms": build_call(44, "/alarms", [alarm]),
    }
    record = {
        "calls": calls,
        "slots": [0, 1],
        "trigger_runs": [trigger_run],
        "saves": [[0, "reduced", 10 * SECOND, 12 * SECOND, 1], [0, "reduced", 11 * SECOND, 12 * SECOND, 2]],
        "dump_duration_s": 8,
        "cancelled_drills": [],
        "step_errors": [],
        "faults": [
            fault,
            fault | {"time": 21, "restore_time": 24, "slot_without_writers": 1} | hidden_fields,
            fault | {"time": 40, "restore_time": 45, "stops_control_plane": True} | hidden_fields,
        ],
        "checkpoints": [{"slots": build_slots(13), "gaps": []}],
        "capacity_shortages": [{"health": "degraded", "next": 409, "stop": 200, "start": 409}],
        "archive_files_before_wipe": [build_archive_file()],
        "final_archive_files": [build_archive_file()],
        "runs": [build_window(1, "stopped", "reduced", 10, 20), build_window(2, "stopped", "reduced", 20, 30)],
        "dumps": [build_window(1, "complete", "raw", 17, 30)],
    }
    record["runs"][0]["files"][0]["logs"][0]["fragments"] = [list(FRAGMENT)]
    *parent_keys, key = [int(key) if key.isdigit() else key for key in path.split(".")]
    reduce(getitem, parent_keys, record)[key] = value
    return {**record, "calls": list(calls.values())}


DEFECTS = [
    ("steps", "step_errors", ["timeout"]),
    ("tiling", f"{LOG}.spans", [[10 * SECOND, 12 * SECOND, 1], [12 * SECOND + 1, 20 * SECOND, 1]]),
    ("tiling", f"{LOG}.spans", [[10 * SECOND, 12 * SECOND, 1], [12 * SECOND - 1, 20 * SECOND, 1]]),
    ("tiling", f"{LOG}.spans", [[12 * SECOND, 20 * SECOND, 1], [10 * SECOND, 12 * SECOND, 1]]),
    ("tiling", f"{LOG}.spans.0.1", 19 * SECOND),
    ("tiling", f"{LOG}.gaps", [[11 * SECOND, 12 * SECOND, "paused"]]),
    ("tiling", f"{LOG}.slot", 0),
    ("tiling", "dumps.0.files.0.stop_tick", 29 * SECOND),
    ("payloads", f"{LOG}.corrupt_ticks", [10 * SECOND]),
    ("gap_reports", f"{LOG}.gaps", [[11 * SECOND, 12 * SECOND, "paused"]]),
    ("gap_reports", "runs.0.lost_ticks", "1"),
    ("gap_reports", "dumps.0.state", "incomplete"),
    ("gap_reports", "dumps.0.verification.ok", False),
    ("intended_gaps", f"{LOG}.gaps", [[11 * SECOND, 12 * SECOND, "paused"]]),
    ("losses", f"{LOG}.gaps", [[15 * SECOND, 16 * SECOND, "ring_overrun"]]),
    ("saved_ticks", f"{LOG}.gaps", [[13 * SECOND - 1, 16 * SECOND, "ring_overrun"]]),
    ("archive_copies", "final_archive_files", []),
    ("archive_copies", "final_archive_files.0.sha256", "01"),
    ("archive_copies", "final_archive_files.0.copies.1.server", "a"),
    ("archive_copies", "final_archive_files.0.copies.1.is_reachable", False),
    ("followers", "runs.0.files.0.logs.0.fragments.0.4", 98),
    ("followers", "runs.0.files.0.logs.0.fragments", []),
    ("final_epochs", "calls.final_follow.response.0.fragments.0.2", 2),
    ("followers", "calls.follow.response.1.start_tick", 10 * SECOND),
    ("follower_epochs", "calls.follow.response.0.fragments", [[10 * SECOND, 11 * SECOND, 2, 16, 99]]),
    ("follower_epochs", "calls.follow.response.0.fragments", [[10 * SECOND, 11 * SECOND, 0, 16, 99]]),
    ("followers", "calls.follow.response", []),
    ("followers", "runs.1.files.0.logs.0.fragments", [[20 * SECOND, 21 * SECOND, 1, 16, 99]]),
    ("interim_reports", "calls.dumps.response.0.state", "incomplete"),
    ("interim_reports", "calls.dumps.response.0.lost_ticks", "1"),
    ("interim_reports", "calls.gaps.response.0.reason", "alert_late"),
    ("epochs", "calls.slots_after.response.0.pid", 6),
    ("epochs", f"{LOG}.spans.0.2", 2),
    ("epochs", "calls.follow.response.1.fragments", [[11 * SECOND, 12 * SECOND, 0, 16, 99]]),
    ("resume_times", "calls.slots_after.end_time", 24.1),
    ("resume_times", "faults.1.save_time", 35),
    ("resume_times", "faults.1.save_time", None),
    ("resume_times", "calls.slots_after.response.1.saved_ticks.reduced", 14 * SECOND),
    ("capacity_shortages", "capacity_shortages.0.start", 200),
    ("capacity_shortages", "capacity_shortages.0.health", "at_risk"),
    ("linearizability", "calls.racing_start", build_call(10, "/runs/start", build_run(1, "running"), request_id="b")),
    ("linearizability", "calls.racing_start.end_time", 9.95),
    ("linearizability", "calls.read.response.0.number", 1),
    ("linearizability", "calls.read.response.0.state", "paused"),
    ("linearizability", "calls.final_read.response.0.state", "running"),
    ("linearizability", "calls.stop.body.run_number", 1),
    ("retries", "calls.retry.response.number", 2),
    ("registry", "calls.next.response.number", 1),
    ("registry", "calls.read.response.0.start_tick", "1"),
    ("registry", "runs.0.stop_tick", str(19 * SECOND)),
    ("run_boundaries", "runs.0.stop_tick", str(21 * SECOND)),
    ("run_boundaries", "runs.1.state", "stopping"),
    ("alerts", "calls.alert.status", 409),
    ("alerts", "calls.duplicate_alert.response.accepted_tick", 23 * SECOND),
    ("alerts", "dumps.0.stop_tick", str(30 * SECOND - 1)),
    ("alerts", "dumps.0.start_tick", str(17 * SECOND + 1)),
    ("alerts", "calls.alert.body.trigger_time", "1970-01-01T00:00:21.999999+00:00"),
    ("alerts", "dumps.0.is_drill", True),
    ("ring_headroom", "calls.status.response.min_ring_headroom_s", 0),
    ("health", f"{LOG}.gaps", [[11 * SECOND, 16 * SECOND, "frontend_down"]]),
    ("health", f"{LOG}.gaps", [[16 * SECOND, 21 * SECOND, "ring_overrun"]]),
    ("alarms", f"{LOG}.gaps", [[11 * SECOND, 16 * SECOND, "frontend_down"]]),
    ("control_plane_outages", "calls.outage_status.response.conditions", []),
    ("control_plane_outages", "calls.outage_alarms.response.0.state", "cleared"),
    ("control_plane_outages", "calls.outage_alarms.end_time", 46),
    ("unconfirmed_slots", "calls.alert.response.unconfirmed_slots", []),
    ("present_ticks", "calls.wrong_status", build_call(15, "/status", {"present_tick": 45 * SECOND})),
    ("loss_reasons", "faults.0", {"name": "x", "request_time": 14, "recovery_time": 19, "expected_reason": "y"}),
    ("alert_windows", "dumps.0.files.0.logs.1.spans.0.1", 29 * SECOND),
    ("alert_windows", "calls.alert.end_time", 21),
    ("deferred_stops", "runs.1.stop_tick", str(25 * SECOND)),
    ("record_counts", "trigger_runs.0.records", []),
    ("record_states", "trigger_runs.0.records.0.state", "pending"),
    ("run_statistics", "trigger_runs.0.statistics.complete_count", 2),
    ("dead_time", "calls.triggers.response.results.0.disposition", "rate_limited"),
]


def test_valid_record_passes():
    assert build_report(build_record())["violations"] == {}


def test_duplicate_explains_a_followers_higher_epoch():
    record = build_record("calls.follow.response.0.fragments", [[10 * SECOND, 11 * SECOND, 2, 16, 99]])
    record["saves"].append([0, "reduced", 10 * SECOND, 11 * SECOND, 2])
    assert not any(CHECKS_BY_NAME["follower_epochs"](record))


@pytest.mark.parametrize(("epoch", "expected_count"), [(1, 0), (0, 1)])
def test_followers_epoch_must_not_decrease_from_one_page_to_the_next(epoch, expected_count):
    record = build_record()
    block = {"start_tick": 12 * SECOND, "end_tick": 13 * SECOND, "corrupt_ticks": []}
    block["fragments"] = [[12 * SECOND, 13 * SECOND, epoch, 16, 99]]
    record["runs"][0]["files"][0]["logs"][0]["fragments"] += block["fragments"]
    record["calls"].append(build_call(13, "/slots/0/log", [block], parameters={"stream": "reduced", "min_epoch": 1}))
    violations = list(CHECKS_BY_NAME["followers"](record))
    assert ["decreasing epoch" in violation for violation in violations] == expected_count * [True]


@pytest.mark.parametrize(("epoch", "expected_count"), [(0, 0), (1, 1)])
def test_follower_without_min_epoch_must_get_epoch_0(epoch, expected_count):
    record = build_record()
    blocks = next(call for call in record["calls"] if "min_epoch" in (call["parameters"] or {}))["response"]
    blocks = [block | {"fragments": [[*row[:2], epoch, *row[3:]] for row in block["fragments"]]} for block in blocks]
    record["calls"].append(build_call(13, "/slots/0/log", blocks, parameters={"stream": "reduced"}))
    violations = list(CHECKS_BY_NAME["followers"](record))
    assert ["without min_epoch" in violation for violation in violations] == expected_count * [True]


@pytest.mark.parametrize(("start_s", "end_s", "expected_count"), [(11, 12, 0), (11.5, 12, 1), (11, 14, 1)])
def test_only_a_listed_hole_before_the_saved_tick_may_become_a_loss(start_s, end_s, expected_count):
    record = build_record(f"{LOG}.gaps", [[11 * SECOND, 12 * SECOND, "no_capacity"]])
    bounds = {"start_tick": start_s * SECOND, "end_tick": end_s * SECOND}
    record["checkpoints"][0]["gaps"] = [{"slot": 1, "stream": "reduced", "reason": "pending", **bounds}]
    assert len(list(CHECKS_BY_NAME["saved_ticks"](record))) == expected_count


def test_unfinished_scenario_fails():
    assert not build_report(build_record("errors", ["timeout"]))["ok"]


def test_failed_step_ends_its_faults_and_fails_the_report():
    record, restored_fault, active_fault = build_record(), {"recovery_time": 1}, {}
    scenario = Mock(_record={"faults": [restored_fault, active_fault], "step_errors": record["step_errors"]})
    Scenario.run_step(scenario, Mock(__name__="pause_owner", side_effect=ScenarioError("timeout")))
    scenario._run_command.assert_called_once_with("sim", "restore", "all")
    assert "restore_time" in active_fault and "restore_time" not in restored_fault
    report = build_report(record)
    assert not report["ok"] and report["violations"]["check_steps"]["first"] == ["pause_owner: timeout"]


def test_every_check_has_a_defect():
    assert {name for name, _, _ in DEFECTS} == set(CHECKS_BY_NAME)


@pytest.mark.parametrize(("check_name", "path", "value"), DEFECTS)
def test_defect_is_rejected(check_name, path, value):
    assert list(CHECKS_BY_NAME[check_name](build_record(path, value)))


@pytest.mark.parametrize(("fault_s", "loss_s"), [(10.5, 10), (11.5, 10), (10.5, 11)])
def test_control_plane_outage_excuses_no_loss(fault_s, loss_s):
    record = build_record(f"{LOG}.gaps", [[loss_s * SECOND, 13 * SECOND, "ring_overrun"]])
    record["faults"][2].update(request_time=fault_s, time=fault_s, recovery_time=25)
    assert any(CHECKS_BY_NAME["losses"](record))


def test_payload_of_another_slot_stream_or_tick_or_with_a_changed_byte_is_corrupt():
    payload = struct.pack("<IIQ", 3, 1, 100) + b"data"

    def list_corrupt_ticks(slot=3, stream_code=1, start_tick=100, stored=payload):
        row = start_tick, 200, 1, 0, len(payload), crc32c(payload)
        return summarize_fragments(slot, stream_code, [row], stored)["corrupt_ticks"]

    assert not list_corrupt_ticks()
    for change in ({"slot": 4}, {"stream_code": 0}, {"start_tick": 101}, {"stored": payload[:-1] + b"x"}):
        assert list_corrupt_ticks(**change)
