"""An API server whose mirror lacks a revocation still refuses the token's reads."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from runctl.api_server.revocation_check import RevocationCheck
from runctl.api_server.token_registry import CACHE_FILE
from runctl.etcd.shift_tables import TOKENS
from runctl.etcd.store import StoreUnavailableError
from tests.support.waiting import wait_until
from tests.unit.api.test_access import list_endpoints
from tests.unit.api.test_every_command import Command

# They return only the detector time and what the token itself contains, and an alert's sender waits for them.
UNCONFIRMED_PATHS = {"/api/v1/clock", "/api/v1/identity"}


def revoke_token_while_stopped(api):
    """Return the token, which the cache on the stopped server's disk has as valid."""
    token = api.client.create_token("former", "expert").token
    cache_path = api.directory / "first" / CACHE_FILE
    wait_until(lambda: cache_path.exists() and b"former" in cache_path.read_bytes())
    api.stop_server(api.endpoint)
    api.create_client(endpoints=[api.start_server("second")]).revoke_token("former")
    return token


@pytest.mark.parametrize("path", ["/api/v1/status", "/api/v1/events", "/metrics"])
def test_server_whose_watch_lags_refuses_reads(api, path):
    command = Command(api, "/logbook")
    command.revoke_token_unnoticed()
    assert command.http.get(path).status_code == 401


def test_restarted_server_waits_for_its_first_read_of_etcd(api):
    token = revoke_token_while_stopped(api)
    api.store.get_delay_s = lambda: 0.5
    http = api.create_http_client(token, api.start_server("first"))
    paths = {path for method, path, _ in list_endpoints() if method == "GET"} - UNCONFIRMED_PATHS
    with ThreadPoolExecutor(len(paths)) as executor:
        assert set(executor.map(lambda path: http.get(path).status_code, paths)) == {401}


def test_read_during_which_etcd_returns_is_refused(api):
    command = Command(api, "/logbook")
    get_range, failed_keys = api.store.get_range, []

    async def refuse_read(keys, *_):
        failed_keys.extend(keys)
        raise StoreUnavailableError("etcd has no reachable quorum")

    async def reconnect_and_read(*arguments, **options):
        del api.store.get_keys
        api.store.member_servers = ["s1"]
        return await get_range(*arguments, **options)

    api.store.get_keys = refuse_read
    wait_until(lambda: failed_keys.count(TOKENS.build_key()) >= 2)
    command.revoke_token_unnoticed()
    api.store.get_range = reconnect_and_read
    assert command.http.get("/api/v1/events").status_code == 401


def test_alert_does_not_wait_for_the_first_read_and_status_needs_no_etcd(api, monkeypatch):
    api.stop_server(api.endpoint)
    api.store.is_available = False
    client = api.create_client(endpoints=[api.start_server("first")])
    assert not client.get_status().is_store_available

    async def wait_forever(_):
        await asyncio.Future()

    monkeypatch.setattr(RevocationCheck, "wait_for_recent_attempt", wait_forever)
    assert client.send_alert().disposition == "accepted"
