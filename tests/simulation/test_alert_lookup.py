"""An API server that is cut off from etcd learns of old alert IDs and mutes from the controller."""

import asyncio
from contextlib import contextmanager
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from runctl.agent.alerts import HeldAlerts
from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.etcd.store import Snapshot
from runctl.protocol.runs import AlertLookup, LookUpAlert
from runctl.runs import dumps
from runctl.runs.tables import CONTROL, DUMPS
from tests.simulation import faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.store import STORE_HOST


@contextmanager
def cut_api_server_from_store(cluster):
    """Yield the dispatcher of a server whose run controller is a standby."""
    active_name = cluster.read_term(None).node
    pairs = zip(get_api_servers(cluster), cluster.spec.list_controllers(), strict=True)
    server, node = next((server, node) for server, node in pairs if node.name != active_name)
    with contextmanager(faults.cut_links)(cluster, [node.address.host], [STORE_HOST]):
        yield server.dispatcher


def test_repeated_alert_id_starts_no_second_dump():
    async def play_script(cluster, operator):
        first = operator.build_alert(0)
        await get_api_servers(cluster)[0].dispatcher.dispatch_alert(first)
        with cut_api_server_from_store(cluster) as dispatcher:
            await asyncio.sleep(6)
            acknowledgement = await dispatcher.dispatch_alert(replace(operator.build_alert(0), id=first.id))
        await asyncio.sleep(3)
        assert (acknowledgement.dump_number, cluster.read_control().last_dump_number) == (1, 1)

    run_script(play_script)


def test_source_that_was_muted_meanwhile_starts_no_dump():
    async def play_script(cluster, operator):
        with cut_api_server_from_store(cluster) as dispatcher:
            await operator.commit_change(lambda change: dumps.mute_source(change, "source", "false alerts"))
            await asyncio.gather(dispatcher.dispatch_alert(operator.build_alert(0)), return_exceptions=True)
        await asyncio.sleep(3)
        assert cluster.read_control().last_dump_number == 0
        with cut_api_server_from_store(cluster) as dispatcher:
            await operator.commit_change(lambda change: dumps.unmute_source(change, "source"))
            assert not (await dispatcher.dispatch_alert(operator.build_alert(0))).unconfirmed_slots

    run_script(play_script)


def test_controller_reports_no_mute_from_a_store_that_is_older_than_its_mirror():
    async def play_script(cluster, operator):
        await operator.commit_change(lambda change: dumps.mute_source(change, "source", "false alerts"))
        [muted_entry], revision = await cluster.store.get_keys([CONTROL.prefix])
        await operator.commit_change(lambda change: dumps.unmute_source(change, "source"))
        await asyncio.sleep(1)
        alert, get_keys = operator.build_alert(0), cluster.store.get_keys

        async def get_older_keys(keys, *arguments):
            entries, _ = await get_keys(keys, *arguments)
            return Snapshot([muted_entry if entry.key == CONTROL.prefix else entry for entry in entries], revision)

        controller = get_api_servers(cluster)[0].dispatcher._context.controller
        with patch.object(cluster.store, "get_keys", get_older_keys):
            assert await controller.call(LookUpAlert(alert)) == AlertLookup(None, False)

    run_script(play_script)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_duplicate_reaches_no_agent_while_the_control_plane_is_silent(has_restarted):
    """An agent tells its processes of a dump as soon as it gets an alert."""

    async def play_script(cluster, operator):
        if not has_restarted:
            get_api_servers(cluster)
        first = operator.build_alert(0)
        await operator.record_alert(first)
        await wait_until(lambda: not cluster.read_control().dumps)
        dispatcher = get_api_servers(cluster)[0].dispatcher
        await asyncio.sleep(0.5)
        with contextmanager(faults.pause_control_plane)(cluster), patch.object(HeldAlerts, "add_alert") as add_alert:
            add_alert.return_value = None
            acknowledgement = await dispatcher.dispatch_alert(replace(operator.build_alert(0), id=first.id))
        assert (acknowledgement.alert, acknowledgement.dump_number, add_alert.called) == (first, 1, False)
        await asyncio.sleep(3)
        assert cluster.read_control().last_dump_number == 1

    run_script(play_script)


@pytest.mark.parametrize("missed_change", ["alert", "mute"])
def test_server_that_cannot_know_of_a_duplicate_or_mute_gets_a_dump_of_its_own(missed_change):
    """The server cannot tell this alert from a supernova. Its dump is complete, and changes no other record."""

    async def play_script(cluster, operator):
        dispatcher, node = get_api_servers(cluster)[0].dispatcher, cluster.spec.list_controllers()[0]
        await asyncio.sleep(0.5)
        first = operator.build_alert(0)
        with (
            contextmanager(faults.cut_links)(cluster, [node.address.host], [STORE_HOST]),
            patch.object(AlertDispatcher, "_look_up_alert", AsyncMock(return_value=AlertLookup(None, False))),
        ):
            if missed_change == "alert":
                await operator.record_alert(first)
                await wait_until(lambda: not cluster.read_control().dumps)
            else:
                await operator.commit_change(lambda change: dumps.mute_source(change, "source", "false alerts"))
            earlier_dumps = cluster.read_table(DUMPS)
            alert = (await dispatcher.dispatch_alert(replace(operator.build_alert(0), id=first.id))).alert
        await wait_until(lambda: cluster.read_control().last_dump_number > len(earlier_dumps))
        await wait_until(lambda: not cluster.read_control().dumps)
        *other_dumps, dump = cluster.read_table(DUMPS).values()
        assert other_dumps == list(earlier_dumps.values())
        expected_id = f"{first.id}@{alert.accepted_tick}" if missed_change == "alert" else first.id
        assert dump.alerts == (replace(alert, id=expected_id),) and dump.stop_tick == alert.stop_tick

    run_script(play_script)


@pytest.mark.parametrize("missed_change", ["alert", "mute"])
def test_server_without_a_control_plane_captures_a_duplicate_or_muted_alert(missed_change):
    """`run_script` checks that the dump is complete."""

    async def play_script(cluster, operator):
        first = operator.build_alert(0)
        with cut_api_server_from_store(cluster) as dispatcher:
            if missed_change == "alert":
                await operator.record_alert(first)
                await wait_until(lambda: not cluster.read_control().dumps)
            else:
                await operator.commit_change(lambda change: dumps.mute_source(change, "source", "false alerts"))
            expected_number = cluster.read_control().last_dump_number + 1
            with contextmanager(faults.pause_control_plane)(cluster):
                alert = replace(operator.build_alert(0), id=first.id)
                assert await dispatcher.dispatch_alert(alert) == (alert, None, [])
        await asyncio.sleep(5)
        assert cluster.read_control().last_dump_number == expected_number
        dump = cluster.read_table(DUMPS)[DUMPS.build_key(expected_number)]
        assert (dump.start_tick, dump.stop_tick) == (alert.start_tick, alert.stop_tick)

    run_script(play_script)


@pytest.mark.xfail(
    reason="without etcd and a controller, an API server knows only the alert IDs that it has seen",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the repeated ID has started a dump"),
)
def test_server_without_a_control_plane_ignores_a_duplicate_alert():
    async def play_script(cluster, operator):
        first = operator.build_alert(0)
        with cut_api_server_from_store(cluster) as dispatcher:
            await operator.record_alert(first)
            await wait_until(lambda: not cluster.read_control().dumps)
            expected_number = cluster.read_control().last_dump_number
            with contextmanager(faults.pause_control_plane)(cluster):
                await dispatcher.dispatch_alert(replace(operator.build_alert(0), id=first.id))
        await asyncio.sleep(5)
        assert cluster.read_control().last_dump_number == expected_number, "the repeated ID has started a dump"

    run_script(play_script)
