"""What an API server reports about alerts that arrive while etcd is unavailable."""

import re

import pytest

from runctl.api_server import alert_log
from tests.support.waiting import wait_until


def list_ignored_alert_ids(client):
    return sorted(re.match(r"ignored alert (\w+)", row.message)[1] for row in client.list_events(kind="alert_ignored"))


def read_dump_state(api, run_command):
    metrics = api.client.get_bytes("/metrics").decode()
    samples = re.findall(r"^runctl_dump_in_progress (\S+)", metrics, re.MULTILINE)
    return samples, re.search(r"Dump in progress:? +(.*)", run_command("status").stdout)[1].strip()


def test_dump_state_without_etcd_is_unknown_until_this_server_acknowledges_an_alert(api, run_command):
    assert read_dump_state(api, run_command) == (["0.0"], "-")
    api.store.is_available = False
    assert read_dump_state(api, run_command) == ([], "unknown")
    api.client.send_alert()
    assert read_dump_state(api, run_command) == (["1.0"], "yes, without a number until etcd records it")


def test_ignored_alert_is_logged_once_when_etcd_returns(api):
    api.client.mute_source("admin", "stuck")
    second_endpoint = api.start_server("second")
    assert api.create_client(endpoints=[second_endpoint]).send_alert("before").disposition == "muted"
    api.store.is_available = False
    client = api.create_client(endpoints=[api.endpoint, second_endpoint])
    assert client.send_alert("during").disposition == "muted"
    api.store.is_available = True
    [event] = wait_until(lambda: api.client.list_events(kind="alert_ignored")[1:])
    assert event.message.startswith("ignored alert during: muted")


def test_ignored_alert_is_logged_although_its_server_restarts_before_etcd_returns(api, monkeypatch):
    monkeypatch.setattr(alert_log, "WRITE_TIMEOUT_S", 60)
    api.client.mute_source("admin", "stuck")
    api.store.is_available = False
    assert api.client.send_alert("first").disposition == "muted"
    api.stop_server(api.endpoint)
    api.store.is_available = True
    client = api.create_client(endpoints=[api.start_server("first")])
    assert client.send_alert("second").disposition == "muted"
    wait_until(lambda: list_ignored_alert_ids(client) == ["first", "second"])


@pytest.mark.parametrize("content", [b"", b"[", b"\xff", b'{"format_version": 2}', None])
def test_unusable_queue_file_prevents_no_event(api, content):
    path = api.directory / "second" / alert_log.QUEUE_FILE_NAME
    (path if content is None else path.parent).mkdir(parents=True)
    if content is not None:
        path.write_bytes(content)
    api.client.mute_source("admin", "stuck")
    client = api.create_client(endpoints=[api.start_server("second")])
    assert client.send_alert("before").disposition == "muted"
    api.store.is_available = False
    assert client.send_alert("during").disposition == "muted"
    api.store.is_available = True
    wait_until(lambda: list_ignored_alert_ids(client) == ["before", "during"])
