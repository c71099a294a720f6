"""The real daemons on a store that goes back in time after seeded faults and commands."""

import asyncio
from functools import partial
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from runctl.controller.daemon import create_controller
from runctl.etcd.keys import CELL_RECOVERIES, EXTENTS, LOSSES, RECOVERY, SLOTS
from runctl.etcd.store import MAX_OPERATION_COUNT, Snapshot, Transaction
from runctl.model.control import RunState
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import SKIPPED_EPOCH_COUNT, WriterRole
from runctl.model.ticks import to_ticks
from runctl.protocol.runs import GetLogProgress
from runctl.recovery.rollback_detector import ObservedState
from runctl.runs.dumps import build_alert, record_alert
from runctl.runs.tables import DUMPS, REBUILD, RUNS
from runctl.slot_control.logs.fences import FenceSender
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.health_checks import run_health_script


def read_epochs(cluster):
    return [record.epoch for record in cluster.read_table(SLOTS).values()]


def read_start_ticks(cluster):
    return {key: record.start_tick for table in (RUNS, DUMPS) for key, record in cluster.read_table(table).items()}


def roll_back_store(cluster, oracle, snapshot):
    oracle.is_store_rolled_back = True
    cluster.store.restore_snapshot(snapshot)


async def play_rollback(cluster, oracle, faults, _is_tolerated):
    operator, random = Operator(cluster), cluster.random
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    await operator.start_run()
    await asyncio.sleep(random.random())
    snapshot = random.choice([cluster.store.take_snapshot(), cluster.store.take_snapshot(), Snapshot([], 1)])
    await asyncio.gather(
        scenario.inject_single_faults(cluster, operator, faults), operator.send_commands(cluster.loop.time() + 5)
    )
    run_count = len(operator.started_run_numbers)
    while len(operator.started_run_numbers) == run_count:
        await operator.stop_run()
        await operator.start_run()
    await operator.send_commands(cluster.loop.time() + 1)
    # Simulated controllers have no disk, so after a restart only the other daemons know that the store is older.
    are_controllers_restarted = random.random() < 0.3
    if are_controllers_restarted:
        await scenario.settle_runs(cluster, operator)
    await asyncio.sleep(0.5)

    epochs, start_ticks, terms = read_epochs(cluster), read_start_ticks(cluster), cluster.read_terms()
    roll_back_store(cluster, oracle, snapshot)
    controllers = cluster.list_names(NodeKind.CONTROLLER)
    if not are_controllers_restarted:
        # One crash at a random moment often interrupts the recovery.
        await asyncio.sleep(random.uniform(0.3, 0.6))
        controllers = [name for name in controllers if cluster.daemons[name].active]
    for name in controllers:
        cluster.kill_node(name)
        cluster.start_node(name)
    async with asyncio.timeout(scenario.SETTLE_TIMEOUT_S):
        while not (read_epochs(cluster) and min(read_epochs(cluster)) > max(epochs)):
            await asyncio.sleep(0.1)

    await scenario.wait_until_capturing(cluster, operator)
    await scenario.settle_runs(cluster, operator)
    await operator.start_run()
    await asyncio.sleep(0.5)
    await scenario.settle_runs(cluster, operator)
    assert await oracle.check_stored_logs(operator) == 0
    await scenario.wait_until_repaired(cluster, oracle)
    assert operator.started_run_numbers == sorted(operator.started_run_numbers)
    assert all(new.term > old.term for old, new in zip(terms, cluster.read_terms(), strict=True))
    assert start_ticks.items() <= read_start_ticks(cluster).items(), f"{start_ticks} became {read_start_ticks(cluster)}"


@pytest.mark.parametrize("seed", range(30))
def test_rollback_loses_no_data_and_reuses_no_number(seed, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    result = scenario.run_seed(seed, is_tolerated=True)
    assert not result.failure, result.failure


def test_recovery_that_ignores_the_inventories_is_caught(monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    monkeypatch.setattr("runctl.log.commit.list_found_extents", lambda *_: [])
    assert any(
        "P1" in (failure := scenario.run_seed(seed, is_tolerated=True).failure) or "P2" in failure for seed in range(5)
    )


async def play_delayed_fence(cluster, oracle, _faults, _is_tolerated):
    operator, is_fence_allowed, fence_node = Operator(cluster), asyncio.Event(), FenceSender._fence_node

    async def fence_node_later(*arguments):
        await is_fence_allowed.wait()
        await fence_node(*arguments)

    async def collect_fence_flags():
        [progress] = await operator.controller.cells.call_all_cells(GetLogProgress(0))
        return {log.awaits_fence for log in progress.logs}

    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = cluster.store.take_snapshot()
    await operator.start_run()
    await asyncio.sleep(1)
    await scenario.settle_runs(cluster, operator)
    assert await collect_fence_flags() == {False}

    epochs, storage_node = read_epochs(cluster), cluster.list_names(NodeKind.STORAGE)[0]
    cluster.kill_node(storage_node)
    with patch.object(FenceSender, "_fence_node", fence_node_later):
        roll_back_store(cluster, oracle, snapshot)
        async with asyncio.timeout(scenario.SETTLE_TIMEOUT_S):
            while min(read_epochs(cluster)) < max(epochs) + SKIPPED_EPOCH_COUNT // 10:
                await asyncio.sleep(0.1)
        assert await collect_fence_flags() == {True}
        is_fence_allowed.set()
    async with asyncio.timeout(scenario.SETTLE_TIMEOUT_S):
        while await collect_fence_flags() != {False}:
            await asyncio.sleep(0.1)
    assert cluster.read_table(REBUILD), "the absent storage node has not delayed the rebuild"
    cluster.start_node(storage_node)
    await scenario.wait_until_repaired(cluster, oracle)


def test_rebuilt_log_awaits_the_fence_but_not_an_absent_storage_node(monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_delayed_fence)
    result = scenario.run_seed(0, is_tolerated=True)
    assert not result.failure, result.failure


async def play_blackout_after_stop(cluster, oracle, _faults, _is_tolerated, *, are_agents_killed):
    """Power fails at the moment that `run stop` would return. Only the active controller's disk is quick enough."""
    operator, files = Operator(cluster), {}

    async def write_file(_function, name, content):
        await asyncio.sleep(0.1 if cluster.daemons[name].active else 2.0)
        files[name] = content

    def restore_controller(context, store, _state):
        return create_controller(context, store, msgspec.json.decode(files[context.node.name], type=ObservedState))

    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    with patch("asyncio.to_thread", write_file):
        for name in cluster.list_names(NodeKind.CONTROLLER):
            cluster.loop.create_task(
                cluster.daemons[name].rollback_detector.save_changes(name), context=cluster.processes[name].context
            )
        await operator.start_run()
        await asyncio.sleep(5)
        snapshot = cluster.store.take_snapshot()
        await operator.stop_run()
        while (run := cluster.read_table(RUNS)[RUNS.build_key(1)]).state is not RunState.STOPPED:
            await asyncio.sleep(0.001)
        # A simulated agent has no disk, so one that survives stands for a real one that has cached the run state.
        kill_node = cluster.kill_server if are_agents_killed else cluster.kill_node
        for name in cluster.nodes:
            kill_node(name)
    roll_back_store(cluster, oracle, snapshot)
    with patch("tests.simulation.virtual_cluster.create_controller", restore_controller):
        for name in cluster.nodes:
            cluster.start_node(name)
        await scenario.wait_until_capturing(cluster, operator)
    # Capture resumes before the logs are rebuilt.
    await asyncio.sleep(0.5)
    assert list(cluster.read_table(RUNS).values()) == [replace(run, is_settled=True)]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("are_agents_killed", [False, True])
def test_finished_stop_survives_a_blackout_with_a_rollback(are_agents_killed, seed, monkeypatch):
    play_scenario = partial(play_blackout_after_stop, are_agents_killed=are_agents_killed)
    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(seed, is_tolerated=True)
    assert not result.failure, result.failure


async def play_rollback_after_late_alert(cluster, oracle, _faults, _is_tolerated):
    """A second alert reaches back over ticks that are committed as `not_requested`."""
    operator = Operator(cluster)

    def record_late_alert(change):
        trigger_tick = change.present_tick - to_ticks(25)
        record_alert(change, build_alert(change.spec, "late", "source", trigger_tick, change.present_tick, False))

    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = cluster.store.take_snapshot()
    await operator.send_alert()
    await asyncio.sleep(cluster.spec.ring_depth_s + 1)
    await operator.commit_change(record_late_alert)
    await scenario.settle_runs(cluster, operator)
    expected_losses = cluster.read_table(LOSSES)
    assert expected_losses

    roll_back_store(cluster, oracle, snapshot)
    for name in cluster.list_names(NodeKind.CONTROLLER):
        cluster.kill_node(name)
        cluster.start_node(name)
    while not (dumps := cluster.read_table(DUMPS).values()):
        await asyncio.sleep(0.001)
    assert cluster.read_table(REBUILD)[REBUILD.prefix] <= min(dump.start_tick for dump in dumps)
    await scenario.wait_until_capturing(cluster, operator)
    await asyncio.sleep(0.5)
    assert cluster.read_table(LOSSES) == expected_losses
    await asyncio.sleep(3)
    assert not cluster.read_table(REBUILD)


async def play_rollback_after_many_losses(cluster, oracle, _faults, _is_tolerated):
    """The controllers remember more losses of one log than fit in a transaction. All precede the first run."""
    operator = Operator(cluster)
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = cluster.store.take_snapshot()
    oracle.is_store_rolled_back = True
    gaps = [Gap(tick, tick + 1, GapReason.FRONTEND_DOWN) for tick in range(2, 2 + 2 * MAX_OPERATION_COUNT, 2)]
    expected_losses = {LOSSES.build_key(0, Stream.RAW, gap.start_tick): gap for gap in gaps}
    cluster.store.apply_transaction(Transaction({}, {key: LOSSES.encode(gap) for key, gap in expected_losses.items()}))
    await operator.start_run()
    await asyncio.sleep(1)

    roll_back_store(cluster, oracle, snapshot)
    async with asyncio.timeout(30):
        while not cluster.read_table(RUNS) or cluster.read_table(RECOVERY) or cluster.read_table(CELL_RECOVERIES):
            await asyncio.sleep(0.5)
    assert cluster.read_table(LOSSES) == expected_losses
    await scenario.wait_until_capturing(cluster, operator)


def test_recovery_restores_more_losses_than_one_transaction_holds(monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback_after_many_losses)
    result = scenario.run_seed(0, is_tolerated=True)
    assert not result.failure, result.failure


def test_settled_dump_keeps_its_late_ticks_when_the_controllers_forget_them(monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback_after_late_alert)
    result = scenario.run_seed(0, is_tolerated=True)
    assert not result.failure, result.failure


async def play_rollback_without_a_storage_node(cluster, oracle, _faults, _is_tolerated):
    """The data can be read before the node returns, and no hole is decided without its answer."""
    operator = Operator(cluster)
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = cluster.store.take_snapshot()
    await operator.start_run()
    await asyncio.sleep(cluster.spec.ring_depth_s + 1)
    node = cluster.read_slot_record(1).find_lease(WriterRole.OWNER).nodeset[0].node
    cluster.kill_node(node)
    roll_back_store(cluster, oracle, snapshot)
    await asyncio.sleep(10)
    await scenario.settle_runs(cluster, operator)
    assert await oracle.check_stored_logs(operator) == 0
    assert cluster.read_slot_record(1).logs[Stream.REDUCED].final_tick == 0

    cluster.start_node(node)
    await asyncio.sleep(3)
    [run] = cluster.read_table(RUNS).values()
    assert cluster.read_slot_record(1).logs[Stream.REDUCED].final_tick >= run.stop_tick
    assert await oracle.check_stored_logs(operator) == 0


@pytest.mark.parametrize("seed", range(3))
def test_logs_are_rebuilt_while_a_storage_node_is_down(seed, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback_without_a_storage_node)
    result = scenario.run_seed(seed, is_tolerated=True)
    assert not result.failure, result.failure


@pytest.mark.parametrize("answer_delay_s", [2, 3600])
def test_rebuild_waits_for_the_last_storage_node_until_the_eviction_timeout(answer_delay_s):
    async def play_script(cluster, operator):
        snapshot, fence_node, fence_sent = cluster.store.take_snapshot(), FenceSender._fence_node, asyncio.Event()

        async def fence_with_delay(sender, node, fences):
            if node == cluster.list_names(NodeKind.STORAGE)[0]:
                fence_sent.set()
                await asyncio.sleep(answer_delay_s)
            await fence_node(sender, node, fences)

        await operator.start_run()
        await asyncio.sleep(2)
        # Killed writers report no extents, so only the fences can find them.
        for name in cluster.list_names(NodeKind.READOUT):
            cluster.kill_node(name)
        patch.object(FenceSender, "_fence_node", fence_with_delay).start()
        cluster.store.restore_snapshot(snapshot)
        await asyncio.wait_for(fence_sent.wait(), 30)
        await asyncio.sleep(1.5)
        assert not any(cluster.read_table(EXTENTS).values())
        await asyncio.sleep(3)
        assert any(cluster.read_table(EXTENTS).values())

    run_health_script(play_script)
