"""What must wait for a dump also waits for an alert that only the agents hold."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.agent.alerts import HeldAlerts
from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.etcd.process_tables import REPLICAS, RESTART
from runctl.etcd.store import Transaction
from runctl.model.control import DeferredAction
from runctl.model.identifiers import NodeKind
from runctl.model.processes import RestartRecord
from runctl.model.spec import ProcessSpec
from runctl.model.ticks import to_ticks
from runctl.process_control.agents import AgentTable
from runctl.protocol.windows import DeliverWindows
from runctl.run_control.alerts import MAX_QUERY_AGE_S
from runctl.runs.tables import ALERTS, DUMPS, RUNS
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


@pytest.mark.parametrize("is_reboot", [False, True])
def test_rolling_restart_waits_for_an_unrecorded_alert(delayed_reports, is_reboot):
    async def play_script(cluster, operator):
        await operator.deliver_alert(operator.build_alert(0))
        racks = (cluster.spec.servers[-1].rack,)
        record = RestartRecord(operator="o", start_time=1.0, rack_count=1, remaining_racks=racks, is_reboot=is_reboot)
        cluster.store.apply_transaction(Transaction({}, {RESTART.prefix: RESTART.encode(record)}))
        await wait_until(lambda: cluster.read_table(RESTART)[RESTART.prefix] != record)
        expected = replace(record, waiting_for="the end of the dump in progress")
        assert cluster.read_table(RESTART)[RESTART.prefix] == expected
        cluster.store.apply_transaction(Transaction({}, deletes=[RESTART.prefix]))
        delayed_reports.set()

    run_script(play_script)


def test_rollout_waits_for_an_unrecorded_alert(delayed_reports):
    def declare_processes(cluster, *processes):
        spec = cluster.read_table(SPEC)[SPEC.prefix]
        spec = replace(spec, generation=spec.generation + 1, processes=processes)
        cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))

    async def play_script(cluster, operator):
        def list_commands():
            return [replica.process.command for replica in cluster.read_table(REPLICAS).values()]

        declare_processes(cluster, ProcessSpec(name="dqm", command=("old",)))
        await wait_until(list_commands)
        await asyncio.sleep(2)
        alert = operator.build_alert(0)
        await operator.deliver_alert(alert)
        # Agents hold an alert for this long before it is acknowledged without etcd.
        await asyncio.sleep(MAX_QUERY_AGE_S)
        declare_processes(cluster, ProcessSpec(name="dqm", command=("new",)))
        await wait_until(lambda: list_commands() == [("new",)])
        assert cluster.get_present_tick() >= alert.stop_tick
        delayed_reports.set()

    # A simulated agent runs no declared process, and reports none.
    with patch.object(AgentTable, "has_reported", AgentTable.is_reachable):
        run_script(play_script)


UNDEFERRED_STOP = pytest.mark.xfail(
    reason="a stop cannot wait for an alert that no reachable agent holds",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: is_deferred=False"),
)


@pytest.mark.parametrize("expects_deferral", [False, pytest.param(True, marks=UNDEFERRED_STOP)])
def test_stop_that_misses_an_alert_leaves_the_dump_complete_and_the_run_whole(delayed_reports, expects_deferral):
    """`run_script` checks that each slot has saved exactly the ticks that the run and the dump request."""

    async def play_script(cluster, operator):
        dispatcher, alert = get_api_servers(cluster)[0].dispatcher, operator.build_alert(0)
        await operator.deliver_alert(alert)
        agent_processes = [process for process, _ in cluster._agents.values()]
        for process in agent_processes:
            process.is_paused = True
        batch, unchecked_servers = await dispatcher.fetch_held_alerts()
        assert not batch.alerts
        assert set(unchecked_servers) == {node.server.name for node in cluster.spec.list_nodes(NodeKind.STORAGE)}
        await operator.stop_run()
        await asyncio.sleep(0.5)
        for process in agent_processes:
            process.resume()
        delayed_reports.set()
        await wait_until(lambda: cluster.read_control().last_dump_number and not cluster.read_control().dumps)
        await wait_until(lambda: not cluster.read_control().runs)
        [run], [dump] = cluster.read_table(RUNS).values(), cluster.read_table(DUMPS).values()
        assert (dump.start_tick, dump.stop_tick, run.is_settled) == (alert.start_tick, alert.stop_tick, True)
        is_deferred = run.stop_tick >= dump.stop_tick
        assert is_deferred == expects_deferral, f"{is_deferred=}"

    run_script(play_script)


@pytest.mark.parametrize("recorder", ["controller", "api"])
@pytest.mark.parametrize("was_recorded", [True, False])
def test_alert_that_is_held_beyond_the_retention_of_its_id_has_one_dump(delayed_reports, recorder, was_recorded):
    async def play_script(cluster, operator):
        dispatcher, alert = get_api_servers(cluster)[0].dispatcher, operator.build_alert(0)
        await operator.deliver_alert(alert)
        if was_recorded:
            await operator.record_alert(alert)
            await wait_until(lambda: not cluster.read_control().dumps)
            cluster.store.apply_transaction(Transaction({}, deletes=list(cluster.read_table(ALERTS))))
            # The controller that has closed the dump remembers its alert.
            faults.restart_nodes(cluster, [cluster.read_term(None).node])
        await wait_until(lambda: cluster.get_present_tick() > alert.stop_tick + to_ticks(1))
        with patch("runctl.runs.alert_commit.ALERT_ID_RETENTION_S", 0.5):
            if recorder == "api":
                await dispatcher.record_held_alerts()
            delayed_reports.set()
            await asyncio.sleep(5)
        assert cluster.read_control().last_dump_number == 1

    run_script(play_script)
