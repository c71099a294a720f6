"""SNEWS 2.0 alerts and GCN notices."""

import codecs
from datetime import UTC, datetime
from pathlib import Path

import pytest

from runctl.runs.notices import decode_notice, parse_notice

SAMPLES_DIRECTORY = Path(__file__).parent / "samples"
TRIGGER_TIME = datetime(2030, 3, 4, 5, 6, 7, 500_000, UTC)


def parse_sample(name, **overrides):
    content = codecs.BOM_UTF8 + (SAMPLES_DIRECTORY / f"{name}.json").read_bytes()
    return parse_notice(decode_notice(content) | overrides)


@pytest.mark.parametrize(
    ("name", "overrides", "is_test", "is_retraction"),
    [
        ("snews", {}, False, False),
        ("snews", {"alert_type": "UPDATE"}, False, False),
        ("snews", {"alert_type": "TEST COINC_MSG"}, True, False),
        ("snews", {"alert_type": "TEST_COINC_MSG"}, True, False),
        ("snews", {"alert_type": "RETRACTION"}, False, True),
        ("snews", {"alert_type": "TEST RETRACTION"}, True, True),
        ("gcn", {}, False, False),
        ("gcn", {"trigger_time": "2030-03-04T14:06:07.5+09:00"}, False, False),
        ("gcn", {"alert_tense": "test"}, True, False),
        ("gcn", {"alert_tense": "injection"}, True, False),
        ("gcn", {"alert_type": "retraction"}, False, True),
    ],
)
def test_kind_and_earliest_time_are_recognized(name, overrides, is_test, is_retraction):
    notice = parse_sample(name, **overrides)
    assert (notice.trigger_time, notice.is_test, notice.is_retraction) == (TRIGGER_TIME, is_test, is_retraction)
    assert notice.warnings == []


def test_gcn_update_is_a_duplicate_but_another_detection_or_mission_is_not():
    assert parse_sample("gcn").id == parse_sample("gcn", alert_type="update", id=["SN.42", "x"]).id == "Sample/SN.42"
    assert parse_sample("gcn", alert_type="subsequent").id != "Sample/SN.42"
    assert parse_sample("gcn", mission="Other").id != "Sample/SN.42"
    assert parse_sample("gcn", id=None).id != parse_sample("gcn", id=None, n_events=1).id


@pytest.mark.parametrize("value", [None, "04/03/2030", 12, {}, []])
def test_unreadable_time_gives_a_warning_and_no_rejection(value):
    notice = parse_sample("gcn", trigger_time=value)
    assert notice.trigger_time is None
    assert "no ISO 8601 trigger time" in notice.warnings[0]


@pytest.mark.parametrize("content", [b"", b"[]", b'{"name": "lab"}', b'{"alert_type": ', b"\xff", b"[" * 2000])
def test_other_content_is_rejected(content):
    with pytest.raises(ValueError, match="JSON"):
        decode_notice(content)


@pytest.mark.parametrize("identifier", [[0], [""], [None], [" "], " "])
def test_notices_with_a_blank_id_are_not_duplicates(identifier):
    first, repeated, second = (
        parse_sample("gcn", mission="SK", id=identifier, trigger_time=f"2030-03-0{day}T05:06:07Z") for day in (4, 4, 5)
    )
    assert first.id == repeated.id != second.id
