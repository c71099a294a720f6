"""Tokens after etcd has returned to an older state."""

import pytest

from runctl.api.errors import UnauthenticatedError
from runctl.api.schemas.tokens import Role
from runctl.api_server.context import ApiContext
from runctl.api_server.token_registry import CACHE_FILE
from runctl.etcd.shift_tables import TOKENS
from runctl.etcd.store import StoreUnavailableError
from tests.support.waiting import wait_until
from tests.unit.api.test_access import is_token_accepted


def roll_back_store(api, snapshot):
    async def restore_snapshot():
        api.store.restore_snapshot(snapshot)

    api.run_coroutine(restore_snapshot())


def test_forgotten_token_is_not_valid_while_its_lookup_times_out(api, monkeypatch):
    snapshot, read_record = api.store.take_snapshot(), ApiContext.read_record
    token = api.client.create_token("former", Role.EXPERT).token
    roll_back_store(api, snapshot)
    wait_until(lambda: not is_token_accepted(api, token, api.endpoint))

    def time_out_lookup(context, table, *parts, **options):
        if table is TOKENS and "timeout_s" in options:
            raise StoreUnavailableError("no leader")
        return read_record(context, table, *parts, **options)

    monkeypatch.setattr(ApiContext, "read_record", time_out_lookup)
    with pytest.raises(UnauthenticatedError):
        api.create_client(token, [api.start_server("second")]).create_token("successor", Role.EXPERT)
    assert not is_token_accepted(api, token, api.endpoint)


def test_revocation_that_etcd_has_lost_reaches_a_new_server(api):
    token = api.client.create_token("former", Role.EXPERT).token
    snapshot = api.store.take_snapshot()
    api.client.revoke_token("former")
    roll_back_store(api, snapshot)
    endpoint = api.start_server("second")
    wait_until(lambda: not is_token_accepted(api, token, endpoint))


def test_forgotten_token_is_not_valid_on_a_server_that_restarts_without_etcd(api):
    snapshot, cache_path = api.store.take_snapshot(), api.directory / "first" / CACHE_FILE
    token = api.client.create_token("former", Role.EXPERT).token
    wait_until(lambda: cache_path.exists() and b"former" in cache_path.read_bytes())
    roll_back_store(api, snapshot)
    wait_until(lambda: b"former" not in cache_path.read_bytes())
    api.stop_server(api.endpoint)
    api.store.is_available = False
    assert not is_token_accepted(api, token, api.start_server("first"))
