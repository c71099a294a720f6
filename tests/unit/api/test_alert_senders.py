"""An API server whose mirror lacks a revocation or a mute, or has a mute that has ended."""

import time

import pytest
from msgspec.structs import replace

from runctl.api_server import alert_dispatch
from runctl.etcd.store import STORE_RETRY_INTERVAL_S, Entry
from runctl.model.control import ControlRecord
from runctl.model.ticks import to_ticks
from runctl.protocol.membership import GetMarks, HighWaterMarks
from runctl.protocol.runs import AlertLookup, LookUpAlert
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt
from runctl.runs.restoration import is_superseded_branch
from runctl.runs.tables import CONTROL
from runctl.transport.errors import RefusedError
from tests.unit.api.test_every_command import Command
from tests.unit.api.test_store_backup import roll_back_store


@pytest.fixture
def command(api, monkeypatch):
    # On a busy machine, a slow read would count as an outage of etcd.
    monkeypatch.setattr(alert_dispatch, "DIRECT_PATH_DELAY_S", 30.0)
    return Command(api, "/logbook")


def check_alert_id_is_unused(api):
    reply = api.create_http_client(api.expert_token).post("/api/v1/alerts", json={"id": "a1"}).json()
    assert (reply["disposition"], reply["number"]) == ("accepted", 1)


def test_revoked_token_starts_no_dump(api, command):
    command.revoke_token_unnoticed()
    assert command.http.post("/api/v1/alerts", json={"id": "a1"}).status_code == 401
    check_alert_id_is_unused(api)


def test_muted_source_starts_no_dump(api, command):
    key, control = CONTROL.build_key(), ControlRecord(muted_sources={"caller": "stuck"})
    api.store.revision += 1
    api.store.entries[key] = Entry(key, CONTROL.encode(control), api.store.revision)
    assert command.http.post("/api/v1/alerts", json={"id": "a1"}).json()["disposition"] == "muted"
    check_alert_id_is_unused(api)


def lose_store_contact(api):
    api.store.is_available = False
    api.store.count_discontinuities = lambda: 1


def refuse_request(*_):
    raise RefusedError("no controller is active")


def forget_unmute(api):
    """Return when the mirror has had time to adopt a store in which `admin` is still muted."""
    api.client.mute_source("admin", "stuck")
    snapshot = api.store.take_snapshot()
    api.client.unmute_source("admin")
    control = CONTROL.decode(api.store.entries[CONTROL.prefix].value)
    api.marks = HighWaterMarks(schedule_version=control.schedule_version)
    roll_back_store(api, snapshot)
    time.sleep(2 * STORE_RETRY_INTERVAL_S)


@pytest.mark.parametrize("is_server_new", [False, True])
@pytest.mark.parametrize("has_controller", [False, True])
def test_mute_in_a_store_that_is_older_than_the_cluster_ignores_no_alert(api, is_server_new, has_controller):
    api.router.add(DeliverWindows, lambda _, request: DeliveryReceipt(request.alert, api.held_slots, True))
    forget_unmute(api)
    if not has_controller:
        api.router.add(GetMarks, refuse_request)
    client = api.create_client(endpoints=[api.start_server("second")]) if is_server_new else api.client
    result = client.send_alert("a1")
    assert (result.disposition, result.number) == ("accepted", None)


@pytest.mark.parametrize("is_muted", [False, True])
def test_server_that_is_cut_off_from_etcd_asks_the_controller_whether_a_mute_has_ended(api, monkeypatch, is_muted):
    monkeypatch.setattr(alert_dispatch, "DIRECT_PATH_DELAY_S", 2.0)
    api.router.add(DeliverWindows, lambda _, request: DeliveryReceipt(request.alert, api.held_slots, True))
    api.router.add(LookUpAlert, lambda *_: AlertLookup(None, is_muted))
    api.client.mute_source("admin", "stuck")
    lose_store_contact(api)
    assert api.client.send_alert("a1").disposition == ("muted" if is_muted else "accepted")


def test_mute_holds_while_the_control_plane_is_down(api):
    api.client.mute_source("admin", "stuck")
    api.stop_controller()
    lose_store_contact(api)
    assert api.client.send_alert("a1").disposition == "muted"


@pytest.mark.xfail(
    reason="the server asks only etcd and the run controller whether a mute has ended",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the alert of an unmuted source is ignored"),
)
def test_server_that_has_missed_an_unmute_accepts_an_alert_without_the_control_plane(api):
    api.client.mute_source("admin", "stuck")
    api.stop_controller()
    lose_store_contact(api)
    key = CONTROL.build_key()
    control = CONTROL.decode(api.store.entries[key].value)
    control = replace(control, muted_sources={}, schedule_version=control.schedule_version + 1)
    api.store.revision += 1
    api.store.entries[key] = Entry(key, CONTROL.encode(control), api.store.revision)
    assert api.client.send_alert("a1").disposition == "accepted", "the alert of an unmuted source is ignored"


def test_server_that_has_not_noticed_its_loss_of_etcd_ignores_no_alert_for_a_mute_that_has_ended(api, monkeypatch):
    monkeypatch.setattr(alert_dispatch, "DIRECT_PATH_DELAY_S", 2.0)
    api.router.add(DeliverWindows, lambda _, request: DeliveryReceipt(request.alert, api.held_slots, True))
    api.router.add(LookUpAlert, lambda *_: AlertLookup(None, False))
    api.client.mute_source("admin", "stuck")
    assert api.client.send_alert("a1").disposition == "muted"
    api.store.is_available = False
    assert api.client.send_alert("a2").disposition == "accepted"


def test_unmute_supersedes_the_record_of_an_earlier_installation(api):
    api.client.mute_source("admin", "stuck")
    muted = CONTROL.decode(api.store.entries[CONTROL.prefix].value)
    earlier = replace(muted, schedule_version=50, last_tick=api.client.get_status().present_tick - to_ticks(60))
    earlier = replace(earlier, last_command_tick=earlier.last_tick)
    api.client.unmute_source("admin")
    stored = CONTROL.decode(api.store.entries[CONTROL.prefix].value)
    assert is_superseded_branch(earlier, stored)
    assert not is_superseded_branch(stored, muted)
