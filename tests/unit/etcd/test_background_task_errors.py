"""An unexpected exception in a background task must end its daemon, which the agent then restarts."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest

from runctl.config import load_config
from runctl.etcd import client
from runctl.etcd_supervisor import daemon
from tests.simulation.virtual_loop import run_on_virtual_time
from tests.support.api_server import CONFIG_TEXT

DAEMON_LIFETIME_S = 60

pytestmark = pytest.mark.xfail(
    reason="nothing awaits the task's result",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the daemon has outlived its failed task"),
)


class InjectedError(Exception):
    pass


def assert_error_propagates(coroutine, failing_function):
    errors = []
    try:
        run_on_virtual_time(coroutine)
    except* InjectedError as group:
        errors += group.exceptions
    failing_function.assert_awaited()
    assert errors, "the daemon has outlived its failed task"


def test_error_in_the_monitor_of_etcd_ends_the_user_of_the_store(tmp_path, monkeypatch):
    run_monitor = AsyncMock(side_effect=InjectedError)
    monkeypatch.setattr(client, "RpcClient", Mock())
    monkeypatch.setattr(client.EtcdMonitor, "run", run_monitor)

    async def use_store():
        async with client.connect_store(load_config(CONFIG_TEXT), tmp_path):
            await asyncio.sleep(DAEMON_LIFETIME_S)

    assert_error_propagates(use_store(), run_monitor)


def test_error_in_following_the_agents_ends_the_supervisor(monkeypatch):
    supervisor = Mock(run=lambda: asyncio.sleep(DAEMON_LIFETIME_S), follow_agents=AsyncMock(side_effect=InjectedError))
    monkeypatch.setattr(daemon, "open_store", lambda _: nullcontext())
    monkeypatch.setattr(daemon, "EtcdSupervisor", lambda *_: supervisor)
    assert_error_propagates(daemon.run_member(Mock(), daemon.EtcdSettings()), supervisor.follow_agents)
