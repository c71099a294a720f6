"""A rollback is noticed even if the forgotten commands have raised no run number, dump number or generation."""

import asyncio

import pytest

from runctl.etcd.command_history import read_command_history
from runctl.model.control import QueuedRun
from runctl.model.history import HistoryPosition
from runctl.model.identifiers import NodeKind
from runctl.protocol.membership import GetMarks
from runctl.runs.tables import CONTROL
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.test_store_rollback import roll_back_store
from tests.simulation.virtual_cluster import PARTITION


def restart_controllers(cluster):
    for name in cluster.list_names(NodeKind.CONTROLLER):
        cluster.kill_node(name)
        cluster.start_node(name)


@pytest.mark.parametrize("are_controllers_restarted", [False, True])
def test_unmute_and_queued_run_survive_a_rollback(monkeypatch, are_controllers_restarted):
    queue = (QueuedRun(queue_number=1),)

    async def play_rollback(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.commit_change(lambda change: change.update_control(muted_sources={"source": "false alerts"}))
        await asyncio.sleep(1)
        snapshot = cluster.store.take_snapshot()
        await operator.commit_change(lambda change: change.update_control(muted_sources={}))
        await operator.commit_change(lambda change: change.update_partition(PARTITION, queue=queue))
        await asyncio.sleep(0.5)
        roll_back_store(cluster, oracle, snapshot)
        if are_controllers_restarted:
            restart_controllers(cluster)
        await asyncio.sleep(10)
        [control] = cluster.read_table(CONTROL).values()
        assert (control.muted_sources, control.get_partition(PARTITION).queue) == ({}, queue)

    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure


def test_rollback_of_a_command_that_changes_no_run_state_moves_the_horizon(monkeypatch):
    async def advance_history(cluster):
        history = await read_command_history(cluster.store)
        cluster.store.apply_transaction(history.build_advance(history.head.compute_next_index_time()))
        await asyncio.sleep(0.5)
        return history.position

    async def play_rollback(cluster, oracle, _faults, _is_tolerated):
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, Operator(cluster))
        await advance_history(cluster)
        snapshot = cluster.store.take_snapshot()
        position = await advance_history(cluster)
        assert (await read_command_history(cluster.store)).has_results_after(position)
        roll_back_store(cluster, oracle, snapshot)
        restart_controllers(cluster)
        await asyncio.sleep(10)
        history = await read_command_history(cluster.store)
        assert history.position.recovery_count == 1
        assert not history.has_results_after(position)
        assert history.has_results_after(history.position)

    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure


def test_position_that_only_an_api_server_has_seen_starts_a_recovery(monkeypatch):
    async def play_rollback(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        oracle.is_store_rolled_back = True
        lost_position = HistoryPosition(0, cluster.store.revision + 1)
        marks = (await operator.controller.call(GetMarks(lost_position))).marks
        assert marks.history_position == lost_position
        await asyncio.sleep(10)
        assert (await read_command_history(cluster.store)).position.recovery_count == 1

    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure
