"""What must wait for a dump also waits for an alert that only the agents hold."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from runctl.agent.alerts import HeldAlerts
from runctl.etcd.keys import DIRECTIVES
from runctl.model.control import DeferredAction
from runctl.protocol.windows import DeliverWindows
from runctl.runs.tables import RUNS
from tests.simulation import faults
from tests.simulation.alert_path import get_api_servers, list_relay_nodes
from tests.simulation.commands import update_directives
from tests.simulation.scenario import run_script, wait_until


@pytest.fixture
def delayed_reports():
    """No report of an agent arrives before the controller decides."""
    original, reports_allowed = HeldAlerts._report_alerts, asyncio.Event()

    async def report_later(self):
        await reports_allowed.wait()
        await original(self)

    with patch.object(HeldAlerts, "_report_alerts", report_later):
        yield reports_allowed


def test_timed_stop_waits_for_an_alert_from_a_freeze_of_the_control_plane(delayed_reports):
    async def play_script(cluster, operator):
        await operator.stop_run()
        await asyncio.sleep(2)
        await operator.start_run(duration_s=2.0, rolls_over=False)
        await asyncio.sleep(1.5)
        with contextmanager(faults.pause_control_plane)(cluster):
            alert = operator.build_alert(0)
            await operator.deliver_alert(alert)
            await asyncio.sleep(0.7)
        await asyncio.sleep(2)
        delayed_reports.set()
        await wait_until(lambda: not cluster.read_control().runs)
        assert cluster.read_table(RUNS)[RUNS.build_key(2)].stop_tick >= alert.stop_tick

    run_script(play_script)


def test_drain_waits_for_an_unrecorded_alert(delayed_reports):
    async def play_script(cluster, operator):
        alert = operator.build_alert(0)
        await operator.deliver_alert(alert)
        update_directives(cluster, pending_drains=("r0",))
        await asyncio.sleep(0.5)
        delayed_reports.set()
        await wait_until(lambda: cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix].draining_servers)
        assert cluster.get_present_tick() >= alert.stop_tick
        update_directives(cluster, draining_servers=())

    run_script(play_script)


def test_stop_waits_for_an_alert_whose_writer_and_agent_are_unreachable(delayed_reports):
    async def play_script(cluster, operator):
        api_server, agent = get_api_servers(cluster)[0], list_relay_nodes(cluster)[0]
        with contextmanager(faults.cut_links)(cluster, [agent.address.host], ["c0", "c1", "c2", "r1", "r2"]):
            alert = operator.build_alert(0)
            assert (await operator.peers.call(agent.address, DeliverWindows(alert, needs_sync=True), 1.0)).slots
            await asyncio.sleep(0.1)
            await api_server.dispatcher.record_held_alerts()
            await operator.stop_run()
            assert cluster.read_control().runs[1].deferred_action is DeferredAction.STOP
        delayed_reports.set()

    run_script(play_script)
