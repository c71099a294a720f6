"""What the webhooks are told of dumps."""

from datetime import datetime
from types import SimpleNamespace

import pytest

from runctl.api.errors import ApiError
from runctl.api_server.notifications import delivery, dump_notifier
from runctl.api_server.notifications.dumps import DumpOutcome, add_record, add_unrecorded_alert, build_dump_notification
from runctl.etcd.shift_tables import DELIVERED_NOTIFICATIONS
from runctl.frontend.clock import DetectorClock
from runctl.model.control import Alert, DumpRecord
from runctl.model.extents import Extent
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, to_ticks
from runctl.protocol.following import GetLeasedSlots, GetLogTails, LeasedSlots, LogTail, LogTailList
from tests.support.api_server import SCRIPTED_ADDRESSES
from tests.support.waiting import wait_until
from tests.support.webhooks import start_receiver


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(dump_notifier, "SLOW_POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(delivery, "RETRY_INTERVAL_S", 0.05)
    monkeypatch.setattr(delivery, "UNDELIVERED_ALARM_DELAY_S", 0.1)


@pytest.fixture
def saved_slots(api, monkeypatch):
    """The slots whose writers have saved everything."""
    slots, writer = set(api.spec.slots_by_id), api.spec.list_nodes(NodeKind.READOUT)[0]
    monkeypatch.setattr("tests.support.api_server.SCRIPTED_ADDRESSES", (*SCRIPTED_ADDRESSES, writer.address))

    def list_tails(_, request):
        extent = Extent(MIN_TICK, MAX_TICK, 1, ())
        tails = [
            LogTail(slot, stream, [], [extent] if slot in slots else [], 0, [], [], [], MIN_TICK)
            for slot, stream, _ in request.logs
        ]
        return LogTailList(tails)

    api.router.add(GetLeasedSlots, lambda *_: LeasedSlots(list(api.spec.slots_by_id)))
    api.router.add(GetLogTails, list_tails)
    return slots


@pytest.fixture
def webhook(api, saved_slots):
    with start_receiver(api) as receiver:
        dump = {"pretrigger_s": 1, "duration_s": 1}
        api.apply_edit(lambda config: config.update(notifications=[{"url": receiver.url}], dump=dump))
        wait_until_ready(api.client)
        yield receiver


def wait_until_ready(client):
    """Until a server has the harness's clock and the applied spec, an alert gets a window that is days old or long."""
    wait_until(lambda: client.get_clock().present_tick)
    wait_until(lambda: client.get_status().generation == client.get_config().generation)


def count_recorded_deliveries(api):
    prefix, prefix_end = DELIVERED_NOTIFICATIONS.prefix, DELIVERED_NOTIFICATIONS.prefix_end
    entries = api.run_coroutine(api.store.get_range(prefix, prefix_end)).entries
    return sum(len(DELIVERED_NOTIFICATIONS.decode(entry.value)) for entry in entries)


def test_dump_is_complete_only_when_every_slot_has_saved_it(api, webhook, saved_slots):
    saved_slots.remove(0)
    result = api.client.send_alert()
    wait_until(lambda: webhook.list_dump_events() == ["started", "pending"])
    saved_slots.add(0)
    wait_until(lambda: webhook.list_dump_events() == ["started", "pending", "complete"])
    started, pending, _ = webhook.bodies
    assert (started["severity"], started["dump"]["number"]) == ("critical", result.number)
    assert int(pending["dump"]["pending_ticks"]) == result.stop_tick - result.start_tick


def test_refused_notification_raises_an_alarm_and_is_delivered_by_the_next_server(api, webhook):
    webhook.status = 500
    api.client.send_alert()
    (alarm,) = wait_until(api.client.list_alarms)
    assert alarm.key.startswith("notification_undelivered/") and "HTTP status 500" in alarm.cause
    api.stop_server(api.endpoint)
    webhook.status = 200
    api.start_server("first")
    wait_until(lambda: sorted(set(webhook.list_dump_events())) == ["complete", "started"])


@pytest.mark.xfail(
    reason="a new server skips dumps that precede the latest apply; see journal/bugs/apply-drops-dump-notification.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the refused notifications are dropped"),
)
def test_refused_notification_is_delivered_by_the_next_server_after_an_apply(api, webhook):
    webhook.status = 500
    stop_tick = api.client.send_alert().stop_tick
    wait_until(lambda: webhook.request_count and api.client.get_clock().present_tick > stop_tick + to_ticks(1))
    api.apply_edit(lambda config: config["dump"].update(duration_s=2))
    api.stop_server(api.endpoint)
    client = api.create_client(endpoints=[api.start_server("second")])
    webhook.status = 200
    wait_until_ready(client)
    # The outcome of this drill follows the new server's notifications of earlier dumps.
    client.send_alert(is_drill=True)
    wait_until(lambda: any(body["key"].startswith("drill_complete/") for body in webhook.bodies))
    assert any(body["key"].startswith("dump_") for body in webhook.bodies), "the refused notifications are dropped"


def test_restarted_server_does_not_repeat_what_was_delivered(api, webhook):
    api.client.send_alert()
    wait_until(
        lambda: count_recorded_deliveries(api) == len(webhook.bodies) and "complete" in webhook.list_dump_events()
    )
    api.stop_server(api.endpoint)
    webhook.bodies.clear()
    client = api.create_client(endpoints=[api.start_server("first")])
    wait_until_ready(client)
    client.send_alert(is_drill=True)
    wait_until(lambda: "complete" in webhook.list_dump_events())
    assert {(body["dump"]["is_drill"], body["severity"]) for body in webhook.bodies} == {(True, "notice")}


def test_dump_whose_window_is_days_old_by_a_wrong_clock_is_announced(api, webhook, monkeypatch):
    api.client.send_alert(is_drill=True)
    wait_until(lambda: "complete" in webhook.list_dump_events())
    webhook.bodies.clear()
    wall_clock = SimpleNamespace(now=lambda zone: datetime.fromtimestamp(1.799e9, zone))
    monkeypatch.setattr("runctl.api_server.routes.alerts.datetime", wall_clock)
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: None)
    reply = api.create_http_client(api.expert_token).post("/api/v1/alerts", json={}).json()
    assert int(reply["stop_tick"]) < to_ticks(1.7991e9)
    wait_until(lambda: "started" in webhook.list_dump_events())


@pytest.mark.parametrize(
    ("entries", "cause"),
    [
        ([{"url": "ftp://host/secret"}], "url"),
        ([{"url": "http://:80/secret"}], "needs a host"),
        ([{"url": "http://host/secret"}] * 2, "same URL"),
        ([{"url": "http://host/secret", "headers": {"Key": "secret\nOther: 1"}}], "headers"),
        ([{"url": "http://host/secret", "min_severity": "high"}], "min_severity"),
    ],
)
def test_invalid_webhook_is_refused(api, entries, cause):
    with pytest.raises(ApiError, match=cause):
        api.apply_edit(lambda config: config.update(notifications=entries))


def test_changes_do_not_show_a_webhook(api):
    entry = {"url": "http://127.0.0.1:9/secret", "headers": {"Key": "secret"}}
    assert api.apply_edit(lambda config: config.update(notifications=[entry])).changes == ["notifications changed"]


def build_alert(alert_id, start_s, is_drill=False):
    ticks = {"trigger_tick": start_s, "accepted_tick": start_s, "start_tick": start_s, "stop_tick": start_s + 100}
    return Alert(
        id=alert_id, source="feed", is_drill=is_drill, **{key: to_ticks(value) for key, value in ticks.items()}
    )


def test_overlapping_alerts_and_their_later_record_are_one_dump():
    first, second, dumps = build_alert("a", 0), build_alert("b", 50), []
    for alert in (second, first, build_alert("drill", 0, is_drill=True), build_alert("later", 150)):
        add_unrecorded_alert(dumps, alert)
    ticks = {"start_tick": first.start_tick, "stop_tick": second.stop_tick}
    record = DumpRecord(number=7, alerts=(first, second), alert_count=2, windows=(), slot_groups=(), **ticks)
    add_record(dumps, record)
    add_record(dumps, record)
    assert [(dump.first_alert.id, dump.record) for dump in dumps] == [("b", record), ("drill", None), ("later", None)]
    notification = build_dump_notification(ClusterSpec(name="lab"), dumps[0], DumpOutcome(to_ticks(2), 1), 0.0)
    assert notification.text.startswith("supernova dump 7 of alert b is incomplete: it has lost at least 2")
