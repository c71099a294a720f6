"""Writers capture a window from the moment at which it is sent to etcd, and stop if etcd never applies it."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from runctl.api.errors import UnavailableError
from runctl.api_server.control_commands import propose_windows
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Outcome, TransactionResult
from runctl.model.control import RunSettings
from runctl.model.identifiers import NodeKind
from runctl.runs import exclusions, transitions
from runctl.runs.change import ControlChange
from runctl.runs.proposals import PROPOSAL_TIMEOUT_S
from runctl.runs.tables import CONTROL, RUNS
from tests.simulation import control_faults, faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_direct_path import OUTAGE_S, exclude_slot, include_slot
from tests.simulation.test_shared_windows import READOUT_HOSTS, pause_agents
from tests.simulation.virtual_cluster import PARTITION


def queue_raw_run(change):
    transitions.enqueue_run(change, PARTITION, RunSettings(is_raw=True, duration_s=100.0))


def start_next_run(change):
    transitions.start_next_run(change, PARTITION, None, [])


COMMAND_PAIRS = [
    (control_faults.stop_run, control_faults.start_run),
    (control_faults.pause_run, control_faults.resume_run),
    (exclude_slot, include_slot),
    (queue_raw_run, start_next_run),
]


@contextmanager
def pause_control_plane_in_commit(cluster, is_target=lambda control: True):
    """The next transaction with such a control record is applied after an outage. Yield the event of its end."""
    commit_transaction, started, applied = cluster.store.commit, asyncio.Event(), asyncio.Event()

    async def commit_after_outage(transaction):
        value = transaction.puts.get(CONTROL.prefix)
        if started.is_set() or not value or not is_target(CONTROL.decode(value)):
            return await commit_transaction(transaction)
        started.set()
        with contextmanager(faults.pause_control_plane)(cluster):
            await asyncio.sleep(OUTAGE_S)
            result = await commit_transaction(transaction)
        assert result.outcome is Outcome.APPLIED
        applied.set()
        return result

    with patch.object(cluster.store, "commit", commit_after_outage):
        yield applied


def list_captures(cluster):
    writers = [cluster.daemons[name] for name in cluster.list_names(NodeKind.READOUT)]
    return [capture for writer in writers for capture in writer.slots.captures.values()]


@pytest.mark.parametrize(("prepare", "open_window"), COMMAND_PAIRS)
def test_window_that_etcd_applies_after_an_outage_is_captured(prepare, open_window):
    async def play_script(cluster, _operator):
        api_server = get_api_servers(cluster)[0]
        await api_server.commit_change(prepare)
        await asyncio.sleep(2)
        with pause_control_plane_in_commit(cluster) as applied:
            assert not await api_server.commit_change(open_window)
            await wait_until(applied.is_set, 2 * OUTAGE_S)

    run_script(play_script, max_age_s=0.5)


def test_alert_gets_the_slot_whose_return_to_dumps_etcd_applies_after_an_outage():
    def exclude_slot_from_runs(change):
        exclusions.exclude_slots(change, frozenset([1]), False, "test")

    async def play_script(cluster, operator):
        api_server = get_api_servers(cluster)[0]
        await api_server.commit_change(exclude_slot)
        await asyncio.sleep(2)
        with pause_control_plane_in_commit(cluster) as applied:
            command = asyncio.create_task(api_server.commit_change(exclude_slot_from_runs))
            await asyncio.sleep(0.5)
            await api_server.dispatcher.dispatch_alert(operator.build_alert(0))
            assert not await command
            await wait_until(applied.is_set, 2 * OUTAGE_S)
        await wait_until(lambda: cluster.read_control().last_dump_number and not cluster.read_control().dumps)
        assert not cluster.read_table(LOSSES)

    run_script(play_script)


def test_rollover_that_etcd_applies_after_an_outage_is_captured():
    async def play_script(cluster, operator):
        await operator.stop_run()
        await asyncio.sleep(2)
        await operator.start_run(duration_s=2.0)
        await operator.commit_change(queue_raw_run)
        with pause_control_plane_in_commit(cluster, lambda control: control.last_run_number == 3) as applied:
            await wait_until(applied.is_set, 2 * OUTAGE_S)
        assert cluster.read_table(RUNS)[RUNS.build_key(3)].settings.is_raw

    run_script(play_script, max_age_s=0.5)


def test_proposal_reaches_a_writer_whose_agent_hangs_and_one_that_restarts():
    async def play_script(cluster, operator):
        api_server = get_api_servers(cluster)[0]
        await operator.stop_run()
        await asyncio.sleep(2)
        with pause_agents(cluster, READOUT_HOSTS[:1]), pause_control_plane_in_commit(cluster) as applied:
            assert not await api_server.commit_change(control_faults.start_run)
            faults.restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
            await wait_until(applied.is_set, 2 * OUTAGE_S)

    run_script(play_script)


@pytest.mark.parametrize(("prepare", "open_window"), COMMAND_PAIRS)
def test_proposal_of_a_lost_transaction_is_withdrawn_and_the_transaction_cannot_apply(prepare, open_window):
    async def play_script(cluster, _operator):
        def list_requests():
            return [[log.request.ranges for log in capture.logs.values()] for capture in list_captures(cluster)]

        api_server = get_api_servers(cluster)[0]
        await api_server.commit_change(prepare)
        await asyncio.sleep(3)
        expected = list_requests()
        with patch.object(api_server._mirror, "commit", return_value=TransactionResult(Outcome.UNKNOWN, 0)) as commit:
            assert not await api_server.commit_change(open_window)
        await asyncio.sleep(1)
        assert list_requests() != expected
        await asyncio.sleep(PROPOSAL_TIMEOUT_S)
        assert list_requests() == expected
        assert (await cluster.store.commit(*commit.call_args.args)).outcome is Outcome.REFUSED
        assert await api_server.commit_change(open_window)
        await asyncio.sleep(1)

    run_script(play_script)


def test_server_that_stalls_before_its_proposal_commits_nothing():
    async def play_script(cluster, operator):
        delivery = get_api_servers(cluster)[0]._delivery
        await operator.stop_run()
        await asyncio.sleep(2)
        change = ControlChange(cluster.read_control(), cluster.spec, cluster.get_present_tick(), "operator")
        decision_time = cluster.loop.time()
        control_faults.start_run(change)
        await asyncio.sleep(2)
        with pytest.raises(UnavailableError, match=r"stalled for 2\.0 s"):
            await propose_windows(delivery, change, decision_time)
        await asyncio.sleep(2 * PROPOSAL_TIMEOUT_S)

    run_script(play_script)
