"""Chaos and the promise check each find every way in which the triggers' promise can break."""

import pytest

from runctl.api.schemas.trigger_records import TriggerRecordInfo
from runctl.api.schemas.triggers import TriggerDisposition, TriggerResult
from runctl.sim.properties.triggers import SentTrigger, iterate_dead_time_violations, iterate_record_violations
from tests.promise_check.report import CHECKS

WINDOW = {"start_tick": "100", "end_tick": "200", "slots": "0-3"}
ACCEPTED = {"id": "a", "disposition": "accepted", "run_number": 1, "unconfirmed_slots": [3], **WINDOW}
REFUSED = {"id": "b", "disposition": "rate_limited", "slots": "", "unconfirmed_slots": []}
RECORD = {"number": 1, "id": "a", "type": "t", "tick": "150", "state": "complete", "missing": [], **WINDOW}


def build_incomplete_record(slots):
    return RECORD | {"state": "incomplete", "missing": [WINDOW | {"slots": slots, "reason": "frontend_down"}]}


def check_like_chaos(records, refused_count, attempt_count):
    sent = [SentTrigger(result["id"], TriggerResult(**result), attempt_count) for result in (ACCEPTED, REFUSED)]
    if attempt_count > 1:
        sent[1].result.disposition = TriggerDisposition.OUTCOME_UNKNOWN
    infos = [TriggerRecordInfo(**record, recorded_tick=None) for record in records]
    return [
        *iterate_record_violations(sent, {1: infos}, lambda *_: False),
        *iterate_dead_time_violations(sent, {"rate_limited": refused_count}),
    ]


def check_like_promise_check(records, refused_count, attempt_count):
    call = {"status": 200, "start_time": 0, "end_time": 0, "failures": ["ReadTimeout"] * (attempt_count - 1)}
    states = [record["state"] for record in records]
    statistics = {f"{state}_count": states.count(state) for state in ("complete", "incomplete", "pending")}
    statistics |= {"prescaled_count": 0, "dead_time": {"rate_limited": {"refused_count": refused_count}}}
    record = {
        "faults": [],
        "calls": [
            call | {"path": "/status", "response": {"present_tick": "1"}},
            call | {"path": "/triggers", "response": {"results": [ACCEPTED, REFUSED]}},
        ],
        "trigger_runs": [{"number": 1, "records": records, "statistics": statistics}],
    }
    return [violation for check in CHECKS["triggers"] for violation in check(record)]


@pytest.mark.parametrize("list_violations", [check_like_chaos, check_like_promise_check])
@pytest.mark.parametrize(
    ("records", "refused_count", "attempt_count", "is_valid"),
    [
        pytest.param([RECORD], 1, 1, True, id="complete"),
        pytest.param([build_incomplete_record("3")], 1, 1, True, id="an unconfirmed slot is missing"),
        pytest.param([RECORD, RECORD | {"number": 2, "id": "b"}], 2, 2, True, id="an unanswered attempt was accepted"),
        pytest.param([], 1, 1, False, id="no record"),
        pytest.param([RECORD, RECORD | {"number": 2}], 1, 2, False, id="two records"),
        pytest.param([RECORD, RECORD | {"number": 2, "id": "b"}], 1, 1, False, id="a refusal has a record"),
        pytest.param([RECORD, RECORD | {"number": 2, "id": "c"}], 1, 2, False, id="nobody sent a record's trigger"),
        pytest.param([RECORD | {"end_tick": "199"}], 1, 1, False, id="another window"),
        pytest.param([RECORD | {"number": 2}], 1, 1, False, id="a number is skipped"),
        pytest.param([RECORD | {"state": "incomplete"}], 1, 1, False, id="nothing is named as missing"),
        pytest.param([RECORD | {"state": "pending"}], 1, 1, False, id="pending"),
        pytest.param([build_incomplete_record("2-3")], 1, 1, False, id="a confirmed slot is missing"),
        pytest.param([RECORD], 0, 1, False, id="a refusal is not counted"),
        pytest.param([RECORD], 2, 1, False, id="a refusal is counted twice"),
    ],
)
def test_verdict(list_violations, records, refused_count, attempt_count, is_valid):
    assert (list_violations(records, refused_count, attempt_count) == []) is is_valid
