"""What alert sources send: other kinds of event, VOEvents, unreadable content, and every form of time."""

import json
from datetime import UTC, datetime
from pathlib import Path

import pytest

from runctl.api.errors import BadInputError
from runctl.model.ticks import convert_time_to_tick, to_ticks
from tests.support.waiting import wait_until

SAMPLES_DIRECTORY = Path(__file__).parents[1] / "runs" / "samples"
VOEVENT = (SAMPLES_DIRECTORY / "snews_voevent.xml").read_bytes()


def build_notice(**fields):
    return json.dumps(json.loads((SAMPLES_DIRECTORY / "gcn.json").read_bytes()) | fields).encode()


def test_notice_of_another_kind_is_only_logged_unless_the_configuration_adds_it(api):
    notices = [
        build_notice(messenger="EM"),
        build_notice(alert_tense="archival"),
        build_notice(messenger="GW", alert_tense="planned"),
        VOEVENT.replace(b"SNEWS", b"SWIFT").replace(b'"149"', b'"61"'),
        VOEVENT.replace(b"observation", b"utility"),
    ]
    assert [api.client.send_notice(notice).disposition for notice in notices] == ["unrelated"] * 5
    assert (api.client.list_dumps(), len(api.client.list_events(kind="alert_ignored"))) == ([], 5)
    api.apply_edit(lambda config: config.update(dump={"notice_kinds": ["em", "gw"]}))
    assert [api.client.send_notice(notice).number for notice in notices] == [1, None, None, 1, None]


def test_notice_that_could_be_a_supernova_starts_a_dump(api):
    for index, messenger in enumerate(["Neutrino", None, "unknown", ["EM", "Neutrino"], []]):
        assert api.client.send_notice(build_notice(id=f"n{index}", messenger=messenger)).disposition == "accepted"


def test_classic_snews_voevent_starts_a_dump_unless_it_is_a_test_or_a_retraction(api):
    edits = [
        (b'role="observation"', b'role="test"', "test"),
        (b'"Test" value="false"', b'"Test" value="true"', "test"),
        (b'"Retraction" value="false"', b'"Retraction" value="true"', "retraction"),
        (b"<?xml", b"\n<?xml", "accepted"),
        (b"_42-1", b"_42-2", "duplicate"),
    ]
    for old, new, expected in edits:
        assert api.client.send_notice(VOEVENT.replace(old, new)).disposition == expected
    [alert] = api.client.get_dump(1).alerts
    assert alert.trigger_tick == convert_time_to_tick(datetime(2030, 3, 4, 5, 6, 7, 500_000, UTC))


def test_each_refused_alert_raises_the_alarm_of_its_source(api):
    http = api.create_http_client(api.client.create_token("snews", "alert").token)
    requests = [
        ("alerts/notice", b"TITLE: GCN/SNEWS EVENT NOTICE", "not valid JSON"),
        ("alerts/notice", VOEVENT[:200], "not valid XML"),
        ("alerts/notice", b"<!DOCTYPE VOEvent []><VOEvent/>", "DOCTYPE"),
        ("alerts/notice", bytes(2**20 + 1), "exceeds the limit"),
        ("alerts", b'{"trigger_time": "noon"}', "trigger_time"),
    ]
    for path, content, cause in requests:
        response = http.post(f"/api/v1/{path}", content=content, headers={"Content-Type": "application/json"})
        assert response.is_client_error
        [alarm] = api.client.list_alarms()
        assert (alarm.key, alarm.state, cause in alarm.cause) == ("alert_refused/snews", "active", True)
        api.client.acknowledge_alarm(alarm.key)
    assert len(api.client.list_events(kind="alert_refused")) == len(requests)


def test_alarm_for_an_alert_that_was_refused_without_etcd_is_raised_when_it_returns(api):
    api.store.is_available = False
    with pytest.raises(BadInputError):
        api.client.send_notice(b"{}")
    api.store.is_available = True
    wait_until(lambda: "alert_refused/admin" in [alarm.key for alarm in api.client.list_alarms()], 10)


@pytest.mark.parametrize(
    "text",
    [
        "2016-12-31T23:59:60.25Z",
        "2016-12-31t15:59:60.250000000-08:00",
        "2017-01-01 00:00:00.25z",
        "2017-01-01T00:00:00.25",
    ],
)
def test_every_entry_point_reads_a_time_in_the_same_way(api, run_command, text):
    http = api.create_http_client(api.expert_token)
    run_command("alert", "--trigger-time", text, "--json").parse_json()
    http.post("/api/v1/alerts", json={"trigger_time": text}).raise_for_status()
    http.get("/api/v1/events", params={"since": text}).raise_for_status()
    api.client.send_notice(build_notice(trigger_time=text))
    api.client.send_notice(VOEVENT.replace(b">2030-03-04T05:06:07.50", f">{text}".encode()))
    expected_tick = convert_time_to_tick(datetime(2017, 1, 1, 0, 0, 0, 250_000, UTC))
    assert [alert.trigger_tick for alert in api.client.get_dump(1).alerts] == [expected_tick] * 4


def test_trigger_age_and_tick_are_in_detector_time(api, run_command):
    result = run_command("alert", "--trigger-time", "3s", "--json").parse_json()
    tick = int(result["accepted_tick"]) - to_ticks(3)
    run_command("alert", "--trigger-time", tick + 1, "--json").parse_json()
    by_age, by_tick = api.client.get_dump(1).alerts
    assert (by_age.is_clamped, by_age.trigger_tick <= tick, by_tick.trigger_tick) == (False, True, tick + 1)
