"""The alarm reconciler and the history pruner, observed through the API."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.api_server.notifications import outage_alarm
from runctl.etcd.keys import EVENTS, LIVE_PREFIX, SPEC
from runctl.etcd.mirror import Mirror
from runctl.etcd.shift_tables import COMMAND_INDEX, COMMANDS
from runctl.etcd.store import build_prefix_range
from runctl.health.run import alarm_delivery, alarms
from runctl.model import consequences
from runctl.model.health import Condition, Health
from runctl.reconciliation.term_store import TermStore
from runctl.run_control import history_retention
from tests.support.waiting import wait_until
from tests.support.webhooks import start_receiver

CONDITION = Condition(key="rack_down/r1", health=Health.AT_RISK, cause="rack r1 is down", remedy="restore power")


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(alarms, "SCAN_INTERVAL_S", 0.02)
    monkeypatch.setattr(alarm_delivery, "SCAN_INTERVAL_S", 0.02)
    monkeypatch.setattr(alarm_delivery, "WEBHOOK_RETRY_INTERVAL_S", 0.02)
    monkeypatch.setattr(outage_alarm, "POLL_INTERVAL_S", 0.1)
    monkeypatch.setattr(history_retention, "PAGE_SIZE", 3)


@pytest.fixture
def webhook(api):
    with start_receiver(api) as receiver:
        api.apply_edit(lambda config: config.update(alarm_webhook_url=receiver.url))
        yield receiver


class MonotonicClock:
    @property
    def time(self):
        return time.monotonic()


@contextlib.contextmanager
def run_alarm_reconciler(api):
    async def run_term():
        mirror = Mirror(api.store, build_prefix_range(LIVE_PREFIX))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(mirror.run())
            await mirror.wait_for_revision(1)
            timing = SimpleNamespace(agent_timeout_s=0.1, progress_interval_s=0.0)
            membership = SimpleNamespace(spec=mirror.get_view(SPEC).get(), timing=timing, clock=MonotonicClock())
            membership.is_silence_conclusive = lambda: True
            store = TermStore(mirror, 1, "controller")
            summary = SimpleNamespace(
                has_all_reports=True, is_silence_conclusive=True, conditions=[], loss_conditions=[]
            )
            cells = SimpleNamespace(cell_ids=[0], list_current_summaries=lambda: {0: summary}, join_losses=dict)
            watchdog = SimpleNamespace(monitor_pass=contextlib.nullcontext)
            await alarms.AlarmReconciler(store, membership, cells, watchdog, lambda: api.conditions).run()

    async def start_term():
        return asyncio.create_task(run_term())

    task = api.run_coroutine(start_term())
    yield
    assert not task.done(), task
    task.get_loop().call_soon_threadsafe(task.cancel)
    wait_until(task.done)


def list_states(api):
    return [alarm.state for alarm in api.client.list_alarms()]


def test_alarm_is_raised_acknowledged_cleared_and_kept_in_the_history(api, webhook):
    with run_alarm_reconciler(api):
        api.conditions = [CONDITION]
        (alarm,) = wait_until(api.client.list_alarms)
        assert (alarm.state, alarm.severity, alarm.remedy) == ("active", "warning", "restore power")
        assert api.client.acknowledge_alarm(alarm.key).state == "acknowledged"
        wait_until(lambda: webhook.accepted)
        api.conditions = []
        wait_until(lambda: webhook.accepted == [(alarm.key, "raised"), (alarm.key, "cleared")])
    assert list_states(api) == []
    (past,) = api.client.list_alarm_history()
    assert (past.raised_time, past.acknowledged_by, past.state) == (alarm.raised_time, "admin", "cleared")


def test_etcd_member_of_a_lost_rack_raises_an_alarm_only_if_it_does_not_rejoin(api, monkeypatch):
    monkeypatch.setattr(consequences, "MEMBER_REJOIN_DELAY_S", 150 * alarms.SCAN_INTERVAL_S)
    member = Condition(key="store_members_missing", health=Health.AT_RISK, cause="s1 does not vote", remedy="none")
    api.conditions = [CONDITION, member]
    with run_alarm_reconciler(api):
        wait_until(api.client.list_alarms)
        api.conditions = [member]
        (rack_alarm,) = wait_until(api.client.list_alarm_history)
        wait_until(lambda: list_states(api) == ["active", "cleared"])
        delay = api.client.list_alarms()[0].raised_time - rack_alarm.cleared_time
        assert delay.total_seconds() > 100 * alarms.SCAN_INTERVAL_S


def test_next_controller_delivers_what_the_webhook_rejected(api, webhook, caplog):
    webhook.status = 500
    api.conditions = [CONDITION]
    with run_alarm_reconciler(api):
        wait_until(lambda: webhook.request_count >= 2)
    raised = api.client.list_alarms()
    webhook.status = 200
    with run_alarm_reconciler(api):
        wait_until(lambda: webhook.accepted)
    assert api.client.list_alarms() == raised
    assert "HTTP status 500" in caplog.text and "secret" not in caplog.text


def test_webhook_that_is_down_delays_no_other_raises_an_alarm_and_catches_up(api, monkeypatch):
    monkeypatch.setattr(alarm_delivery, "UNDELIVERED_ALARM_DELAY_S", 0.1)
    with start_receiver(api) as failing, start_receiver(api) as working:
        failing.status = 503
        api.apply_edit(lambda config: config.update(notifications=[{"url": failing.url}, {"url": working.url}]))
        api.conditions = [CONDITION]
        with run_alarm_reconciler(api):
            wait_until(lambda: len(working.accepted) == 2)
            key = working.accepted[1][0]
            assert key.startswith("alarm_undelivered/")
            assert "HTTP status 503" in working.bodies[1]["cause"] and "secret" not in str(working.bodies)
            failing.status = 200
            expected = [(CONDITION.key, "raised"), (key, "raised"), (key, "cleared")]
            wait_until(lambda: working.accepted == expected and sorted(failing.accepted) == sorted(expected))


def test_webhook_gets_only_its_severities_and_the_clearing_of_an_alarm_that_has_become_less_severe(api):
    with start_receiver(api) as receiver:
        entry = {"url": receiver.url, "min_severity": "critical", "headers": {"Authorization": "Bearer key"}}
        api.apply_edit(lambda config: config.update(notifications=[entry]))
        api.conditions = [replace(CONDITION, key="minor"), replace(CONDITION, health=Health.DEGRADED)]
        with run_alarm_reconciler(api):
            wait_until(lambda: receiver.accepted)
            api.conditions = [CONDITION]
            wait_until(lambda: {alarm.severity for alarm in api.client.list_alarms()} == {"warning"})
            api.conditions = []
            wait_until(lambda: len(receiver.accepted) == 2)
    assert receiver.accepted == [(CONDITION.key, "raised"), (CONDITION.key, "cleared")]
    assert receiver.headers["Authorization"] == "Bearer key"


def test_shelved_alarm_recurs_silently_until_unshelved(api, webhook):
    api.conditions = [CONDITION]
    with run_alarm_reconciler(api):
        wait_until(lambda: webhook.accepted)
        api.client.shelve_alarm(CONDITION.key, 3600, "the rack is being replaced")
        api.conditions = []
        wait_until(api.client.list_alarm_history)
        api.conditions = [CONDITION]
        wait_until(lambda: api.client.list_alarms()[0].cleared_time is None)
        assert (list_states(api), len(webhook.accepted)) == (["shelved"], 1)
        assert api.client.get_status().unacknowledged_alarm_count == 0
        api.client.unshelve_alarm(CONDITION.key)
        wait_until(lambda: len(webhook.accepted) == 2)
        assert list_states(api) == ["active"]


def build_frontend_condition(slots):
    return Condition(key="slots_frontend_unreachable", health=Health.DEGRADED, cause="no data", remedy="r", slots=slots)


@pytest.mark.parametrize("is_shelved", [False, True])
def test_alarm_that_grows_is_new(api, webhook, is_shelved):
    api.conditions = [build_frontend_condition((0, 1))]
    with run_alarm_reconciler(api):
        [(key, _)] = wait_until(lambda: webhook.accepted)
        api.client.acknowledge_alarm(key)
        if is_shelved:
            api.client.shelve_alarm(key, 3600, "module m1 is being repaired")
        api.conditions = [build_frontend_condition((0,))]
        wait_until(lambda: api.client.list_alarms()[0].slots == [0])
        assert list_states(api) == ["shelved" if is_shelved else "acknowledged"]
        notification_count = len(webhook.accepted)
        api.conditions = [build_frontend_condition((0, 4))]
        wait_until(lambda: api.client.list_alarms()[0].slots == [0, 4])
        assert list_states(api) == ["active"]
        wait_until(lambda: len(webhook.accepted) > notification_count)


def test_shelved_alarm_that_becomes_more_severe_is_new(api):
    api.conditions = [replace(CONDITION, health=Health.HEALTHY)]
    with run_alarm_reconciler(api):
        wait_until(api.client.list_alarms)
        api.client.shelve_alarm(CONDITION.key, 3600, "one server is being repaired")
        api.conditions = [CONDITION]
        wait_until(lambda: api.client.list_alarms()[0].severity == "warning")
        assert list_states(api) == ["active"]


def test_acknowledged_alarm_is_new_when_its_shelving_expires(api, webhook):
    api.conditions = [CONDITION]
    with run_alarm_reconciler(api):
        wait_until(lambda: webhook.accepted)
        api.client.acknowledge_alarm(CONDITION.key)
        api.client.shelve_alarm(CONDITION.key, 0.3, "a short repair")
        wait_until(lambda: list_states(api) == ["active"] and len(webhook.accepted) > 1, 10)


def test_api_notifies_the_webhook_when_no_controller_is_left(api, webhook):
    api.stop_controller()
    wait_until(lambda: webhook.accepted == [("controller_unavailable", "raised")])
    api.start_controller()
    wait_until(lambda: webhook.accepted[1:] == [("controller_unavailable", "cleared")])


def test_outage_that_ends_before_the_webhook_accepts_a_request_is_delivered_later(api, webhook):
    webhook.status = 503
    api.stop_controller()
    wait_until(lambda: webhook.request_count)
    api.start_controller()
    wait_until(lambda: api.client.list_alarms() == [])
    request_count = webhook.request_count
    wait_until(lambda: webhook.request_count > request_count + 1, 10)
    webhook.status = 200
    wait_until(lambda: webhook.accepted == [("controller_unavailable", "cleared")])


def test_api_server_that_restarts_in_an_outage_delivers_its_end(api, webhook):
    api.stop_controller()
    wait_until(lambda: webhook.accepted == [("controller_unavailable", "raised")])
    api.stop_server(api.endpoint)
    endpoint = api.start_server("second")
    wait_until(lambda: len(webhook.accepted) == 2)
    api.stop_server(endpoint)
    api.start_controller()
    api.start_server("second")
    wait_until(lambda: webhook.accepted[2:] == [("controller_unavailable", "cleared")])


def test_stored_outage_alarms_are_readable(api, webhook):
    directory = api.directory / "second"
    directory.mkdir()
    shutil.copy(Path(__file__).parent / "samples/outage_alarms.json", directory / outage_alarm.STATE_FILE_NAME)
    api.start_server("second")
    wait_until(lambda: webhook.accepted == [("store_unavailable", "cleared")])


def test_pruner_keeps_the_newest_events_and_command_results(api):
    for index in range(5):
        lock = api.client.acquire_lock(request_id=f"r{index}")
        api.client.release_lock()
    events = api.client.list_events()
    pruner = history_retention.HistoryPruner(SimpleNamespace(etcd=api.store, commit=api.store.commit))
    for table in (EVENTS, COMMAND_INDEX):
        api.run_coroutine(pruner.prune_table(table, 4))
    assert api.client.list_events() == events[-4:]
    assert sum(key.startswith(COMMANDS.prefix) for key in api.store.entries) == 4
    assert api.client.acquire_lock(request_id="r4") == lock


def raise_and_clear_alarm(api):
    api.conditions = [CONDITION]
    wait_until(lambda: [alarm for alarm in api.client.list_alarms() if alarm.cleared_time is None])
    api.conditions = []
    wait_until(lambda: api.client.list_alarms()[0].cleared_time)


def test_webhook_gets_the_raising_of_an_alarm_that_cleared_before_its_delivery(api, webhook):
    webhook.status = 503
    with run_alarm_reconciler(api):
        raise_and_clear_alarm(api)
        webhook.status = 200
        wait_until(lambda: (CONDITION.key, "cleared") in webhook.accepted)
    assert list(dict.fromkeys(webhook.accepted)) == [(CONDITION.key, "raised"), (CONDITION.key, "cleared")]


def test_webhook_does_not_get_a_raising_that_was_shelved(api, webhook):
    with run_alarm_reconciler(api):
        raise_and_clear_alarm(api)
        wait_until(lambda: (CONDITION.key, "cleared") in webhook.accepted)
        api.client.shelve_alarm(CONDITION.key, 3600, "the rack is being replaced")
        raise_and_clear_alarm(api)
        webhook.bodies.clear()
        api.client.unshelve_alarm(CONDITION.key)
        wait_until(lambda: webhook.accepted)
    assert set(webhook.accepted) == {(CONDITION.key, "cleared")}
