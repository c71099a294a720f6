"""The real daemons on a store that goes back in time after seeded faults and commands."""

import asyncio

import pytest

from runctl.etcd.keys import LOSSES, SLOTS, TERM
from runctl.etcd.store import Snapshot
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.runs.tables import DUMPS, RUNS
from tests.simulation import scenario
from tests.simulation.commands import Operator


def read_epochs(world):
    return [record.epoch for record in world.read_table(SLOTS).values()]


def read_start_ticks(world):
    return {key: record.start_tick for table in (RUNS, DUMPS) for key, record in world.read_table(table).items()}


def count_requested_ticks(gap, record):
    """Return how many ticks of `gap` the run or dump `record` was capturing."""
    start_tick, end_tick = max(gap.start_tick, record.start_tick), min(gap.end_tick, record.stop_tick)
    paused_ticks = sum(
        max(0, min(end_tick, pause_end_tick) - max(start_tick, pause_start_tick))
        for pause_start_tick, pause_end_tick in getattr(record, "pauses", ())
    )
    return max(0, end_tick - start_tick) - paused_ticks


async def play_rollback(world, oracle, faults, _is_tolerated):
    operator, random = Operator(world), world.random
    await world.boot()
    await scenario.wait_until_capturing(world, operator)
    await operator.start_run()
    await asyncio.sleep(random.random())
    snapshot = random.choice([world.store.take_snapshot(), world.store.take_snapshot(), Snapshot([], 1)])
    await asyncio.gather(
        scenario.inject_single_faults(world, operator, faults), operator.send_commands(world.loop.time() + 5)
    )
    run_count = len(operator.started_run_numbers)
    while len(operator.started_run_numbers) == run_count:
        await operator.stop_run()
        await operator.start_run()
    await operator.send_commands(world.loop.time() + 1)
    # Simulated controllers have no disk, so after a restart only the other daemons know that the store is older.
    are_controllers_restarted = random.random() < 0.3
    if are_controllers_restarted:
        await scenario.settle_runs(world, operator)
    await asyncio.sleep(0.5)

    epochs, start_ticks, term = read_epochs(world), read_start_ticks(world), world.read_table(TERM)[TERM.prefix].term
    captures = [record for table in (RUNS, DUMPS) for record in world.read_table(table).values()]
    # The oracle's checks of single transactions assume one history. Its checks of the stored data still apply.
    oracle._check_transaction = lambda _: oracle._listed_segment_ids.update(
        chain.open_segment.id for record in world.read_table(SLOTS).values() for chain in record.chains.values()
    )
    world.store.restore_snapshot(snapshot)
    controllers = world.list_names(NodeKind.CONTROLLER)
    if not are_controllers_restarted:
        # One crash at a random moment often interrupts the recovery.
        await asyncio.sleep(random.uniform(0.3, 0.6))
        controllers = [name for name in controllers if world.daemons[name].active]
    for name in controllers:
        world.kill_node(name)
        world.start_node(name)
    async with asyncio.timeout(scenario.SETTLE_TIMEOUT_S):
        while not (read_epochs(world) and min(read_epochs(world)) > max(epochs)):
            await asyncio.sleep(0.1)

    await scenario.wait_until_capturing(world, operator)
    await scenario.settle_runs(world, operator)
    await operator.start_run()
    await asyncio.sleep(0.5)
    await scenario.settle_runs(world, operator)
    await oracle.check_stored_logs(operator)
    # If no controller remembers that a run has stopped, it is open again, and its idle ticks count as requested late.
    expected_reasons = {GapReason.ALERT_LATE} if are_controllers_restarted else set()
    losses = world.read_table(LOSSES).values()
    assert {loss.reason for loss in losses} <= expected_reasons
    assert [loss for loss in losses if any(count_requested_ticks(loss, record) for record in captures)] == []
    assert operator.started_run_numbers == sorted(operator.started_run_numbers)
    assert world.read_table(TERM)[TERM.prefix].term > term
    assert are_controllers_restarted or start_ticks.items() <= read_start_ticks(world).items()


@pytest.mark.parametrize("seed", range(30))
def test_rollback_loses_no_data_and_reuses_no_number(seed, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    assert scenario.run_seed(seed, is_tolerated=True).failure == ""


def test_recovery_that_ignores_the_inventories_is_caught(monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", play_rollback)
    monkeypatch.setattr(
        "runctl.controller.store.chain_rebuilder.rebuild_log", lambda _, start_tick, __: ([], [], start_tick)
    )
    assert any(
        "P1" in (failure := scenario.run_seed(seed, is_tolerated=True).failure) or "P2" in failure for seed in range(5)
    )
