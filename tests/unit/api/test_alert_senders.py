"""An API server whose mirror lacks a revocation or a mute, while etcd answers."""

import pytest

from runctl.api_server import alert_dispatch
from runctl.etcd.store import Entry
from runctl.model.control import ControlRecord
from runctl.runs.tables import CONTROL
from tests.unit.api.test_every_command import Command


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
