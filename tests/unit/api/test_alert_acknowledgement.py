"""An alert succeeds only when writers hold it, and its trigger is the time at which the sender acted."""

import time
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from runctl.api.errors import NotFoundError, OutcomeUnknownError
from runctl.client import arrival_time
from runctl.client.alerts import ClockOffset
from runctl.model.ticks import to_seconds, to_ticks
from runctl.protocol import runs
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt
from runctl.runs.dumps import build_alert
from runctl.runs.tables import CONTROL, build_alert_key
from tests.support.waiting import wait_until
from tests.unit.api.test_run_commands import store_configured_partition


def test_alert_that_no_writer_holds_has_an_unknown_outcome_until_one_does(api):
    slots, api.held_slots = api.held_slots, []
    with pytest.raises(OutcomeUnknownError, match=r"no slot's writer confirmed it.*--id burst") as error:
        api.create_client(failover_timeout_s=0).send_alert("burst")
    assert error.value.exit_code == 3
    api.held_slots = slots
    assert api.client.send_alert("burst").number == 1


def test_reply_names_the_included_slots_that_no_writer_confirmed(api, run_command):
    api.client.exclude_slots([15], "broken")
    api.held_slots = list(range(12))
    result = run_command("alert", "--json")
    assert result.parse_json()["unconfirmed_slots"] == [12, 13, 14]
    assert "slots 12-14" in result.stderr


def test_server_keeps_delivering_after_its_client_has_given_up(api):
    delivered = []
    api.router.add(DeliverWindows, lambda _, request: delivered.append(request) or DeliveryReceipt(request.alert))
    api.stop_controller()
    api.store.is_available = False
    with pytest.raises(OutcomeUnknownError):
        api.create_client(failover_timeout_s=0).send_alert("burst")
    api.store.is_available = True
    api.start_controller()
    wait_until(lambda: any(request.alert for request in delivered) and api.client.list_dumps(), 10)


def test_alert_sent_to_every_server_is_accepted_and_recorded_once(api):
    client = api.create_client(endpoints=[api.endpoint, api.start_server("second"), api.start_server("third")])
    assert [client.send_alert(f"burst-{index}").disposition for index in range(10)] == ["accepted"] * 10
    assert client.send_alert("burst-0").disposition == "duplicate"
    assert client.get_dump(1).alert_count == 10
    client.mute_source("admin", "stuck")
    assert client.send_alert().disposition == "muted"
    assert len(client.list_events(kind="alert_ignored")) == 1


def test_delayed_request_keeps_the_trigger_time_of_the_call(api):
    client = api.create_client()
    client._http.event_hooks["request"] = [lambda request: request.method == "POST" and time.sleep(1.5)]
    result = client.send_alert()
    assert to_seconds(result.accepted_tick - result.start_tick) >= api.spec.dump.pretrigger_s + 1.4
    assert to_seconds(result.stop_tick - result.accepted_tick) >= api.spec.dump.duration_s


def test_client_that_is_slow_to_read_the_clock_keeps_its_trigger(api):
    client, delays_s = api.create_client(), [4]
    client._http.event_hooks["response"] = [lambda _: delays_s and time.sleep(delays_s.pop())]
    call_tick = api._get_present_tick()
    assert to_seconds(call_tick - client.send_alert().start_tick) < api.spec.dump.pretrigger_s + 2


def test_client_that_is_slow_to_read_every_reply_keeps_its_trigger(api):
    client = api.create_client()
    client._http.event_hooks["response"] = [lambda response: response.url.path.endswith("/clock") and time.sleep(4)]
    call_tick = api._get_present_tick()
    lookback_s = to_seconds(call_tick - client.send_alert().start_tick)
    assert api.spec.dump.pretrigger_s - 2 < lookback_s < api.spec.dump.pretrigger_s + 2


@pytest.mark.xfail(
    reason="only Linux says when a reply has arrived",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the trigger has moved back"),
)
def test_client_that_is_slow_to_read_every_reply_keeps_its_trigger_off_linux(api, monkeypatch):
    monkeypatch.setattr(arrival_time, "sys", SimpleNamespace(platform="darwin"))
    client = api.create_client()
    client._http.event_hooks["response"] = [lambda response: response.url.path.endswith("/clock") and time.sleep(4)]
    call_tick = api._get_present_tick()
    lookback_s = to_seconds(call_tick - client.send_alert().start_tick)
    assert lookback_s < api.spec.dump.pretrigger_s + 2, "the trigger has moved back"


def test_earlier_readings_of_the_clock_narrow_a_slow_one_until_the_clock_steps():
    offset = ClockOffset()
    assert offset.add_reading(to_ticks(1000), 0, 1) == (to_ticks(999), to_ticks(1000))
    assert offset.add_reading(to_ticks(1002), 2, 7) == (to_ticks(999), to_ticks(1000))
    assert offset.add_reading(to_ticks(908), 8, 10) == (to_ticks(898), to_ticks(900))
    assert offset.add_reading(to_ticks(1000), 100, 105) == (to_ticks(895), to_ticks(900))


@pytest.mark.parametrize("command", ["stop_run", "pause_run"])
def test_command_that_ends_capture_names_the_agents_that_it_could_not_ask(api, command):
    store_configured_partition(api)
    api.client.start_run(wait=False)
    [warning] = getattr(api.client, command)(wait=False).warnings
    assert warning.startswith("the agents of s1, s2, s3 did not answer")
    assert [event.message for event in api.client.list_events(kind="alerts_unchecked")] == [warning]


def test_command_records_held_alerts_in_its_own_transaction(api):
    alert = build_alert(api.spec, "burst", "snews", None, api._get_present_tick(), False)
    api.router.add(runs.GetUnrecordedAlerts, lambda *_: runs.UnrecordedAlerts([alert]))
    api.client.mute_source("admin", "stuck")
    assert api.store.entries[build_alert_key(*alert.key)].revision == api.store.entries[CONTROL.prefix].revision


def test_commands_wait_for_the_dump_of_an_alert_that_only_the_agents_hold(api):
    store_configured_partition(api)
    tick = api.client.start_run(wait=False).start_tick
    alert = build_alert(api.spec, "burst", "snews", None, tick - to_ticks(1), False)
    api.router.add(runs.GetUnrecordedAlerts, lambda *_: runs.UnrecordedAlerts([alert]))
    assert api.client.stop_run(wait=False).deferred_action == "stop"
    assert api.client.exclude_slots([0], "noisy")[0].start_tick is None
    assert [(dump.stop_tick, dump.alert_count) for dump in api.client.list_dumps()] == [(alert.stop_tick, 1)]


def test_reply_without_etcd_waits_only_once_for_unconfirmed_slots(api):
    synced_connections = []

    def hold_alert(connection, request):
        if request.needs_sync:
            synced_connections.append(connection)
        return DeliveryReceipt(request.alert, slots=list(range(12)), is_synced=request.needs_sync)

    api.router.add(DeliverWindows, hold_alert)
    api.store.is_available = False
    result = api.client.send_alert("burst")
    assert (result.number, result.unconfirmed_slots) == (None, [12, 13, 14, 15])
    assert synced_connections and len(synced_connections) == len(set(synced_connections))


def test_captured_alert_is_not_refused_if_its_dump_cannot_be_described(api):
    api.client.send_alert("first")
    with patch("runctl.api_server.routes.alerts.describe_dump", side_effect=NotFoundError("unknown dump 1")):
        assert api.client.send_alert("second").number == 1
