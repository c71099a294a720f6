"""The benchmark's comparison of replies with records."""

import pytest

from runctl.api.schemas.trigger_records import TriggerRecordInfo
from runctl.api.schemas.triggers import TriggerResult
from runctl.sim.bench.trigger_load import Reply
from runctl.sim.bench.triggers import check_records

WINDOW = {"id": "a", "start_tick": 10, "end_tick": 20, "slots": "0-9"}


def build_reply(disposition="accepted", type_name="beam"):
    return Reply(type_name, 15, 0.01, TriggerResult(disposition=disposition, **WINDOW))


def build_record(**changes):
    fields = {"number": 1, "type": "beam", "tick": 15, "state": "complete", "missing": [], "recorded_tick": 30}
    return TriggerRecordInfo(**WINDOW | fields | changes)


@pytest.mark.parametrize(
    ("replies", "records", "expected_defect"),
    [
        ([build_reply()], [build_record()], None),
        ([build_reply("rate_limited", "flood")], [], None),
        ([build_reply("rate_limited")], [], "were refused as rate_limited"),
        ([build_reply("rate_limited", "flood")], [build_record()], "are rate_limited, and have 1 records"),
        ([build_reply()], [], "are accepted, and have 0 records"),
        ([build_reply()], [build_record()] * 2, "are accepted, and have 2 records"),
        ([build_reply()], [build_record(state="incomplete")], "have a record that is incomplete"),
        ([build_reply()], [build_record(slots="0-8")], "have a record whose window or slots differ"),
        ([], [build_record()], "have a record, but no reply"),
        ([Reply("beam", 15, 5.0, "no server answered")], [], "got no reply"),
    ],
)
def test_each_defect_is_named(replies, records, expected_defect):
    messages = list(check_records(replies, records))
    assert [expected_defect in message for message in messages] == [True] * bool(expected_defect)
