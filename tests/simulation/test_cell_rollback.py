"""An older or empty store is recovered in every cell, also in one whose controllers miss the recovery."""

import asyncio

import pytest

from runctl.etcd.keys import CELL_RECOVERIES, EVENTS, RECOVERY, SLOTS, SPEC
from runctl.etcd.store import Outcome, Snapshot, Transaction
from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL
from runctl.protocol.queries import MoveSlots
from runctl.runs.tables import REBUILD, RUNS
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import kill_nodes, pause_nodes, restart_nodes
from tests.simulation.health_checks import list_health_changes, sample_health
from tests.simulation.scenario import wait_until
from tests.simulation.store import RemoteStore
from tests.simulation.test_cell_growth import apply_spec
from tests.simulation.test_store_rollback import play_rollback, read_epochs, roll_back_store
from tests.simulation.virtual_cluster import replicate_cell, use_two_cells, use_two_replicas
from tests.simulation.virtual_loop import CURRENT_PROCESS

LATE_CELL = 1


def run_rollback(monkeypatch, play_scenario, seed=1):
    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(seed, is_tolerated=True, edit_spec=use_two_cells)
    assert not result.failure, result.failure


def read_cell_epochs(cluster, cell):
    records = cluster.read_table(SLOTS).values()
    return [record.epoch for record in records if cluster.spec.cells_by_slot[record.slot] == cell]


def count_recoveries(cluster):
    return [event.kind for event in cluster.read_table(EVENTS).values()].count("store_older")


async def start_second_run(cluster, operator, is_wiped):
    """Return a snapshot that lacks both runs, and the leases that a move of each slot has granted."""
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    snapshot = Snapshot([], 1) if is_wiped else cluster.store.take_snapshot()
    await operator.start_run()
    await operator.controller.call(MoveSlots([1, 4], None, "operator"))
    await asyncio.sleep(1)
    await scenario.settle_runs(cluster, operator)
    await operator.start_run()
    await asyncio.sleep(1)
    return snapshot


async def check_recovered_cluster(cluster, oracle, operator, old_epoch):
    await wait_until(lambda: sum(epoch > old_epoch for epoch in read_epochs(cluster)) == len(cluster.spec.slots))
    await scenario.wait_until_capturing(cluster, operator)
    await scenario.settle_runs(cluster, operator)
    await operator.start_run()
    await asyncio.sleep(0.5)
    await scenario.settle_runs(cluster, operator)
    await wait_until(lambda: not any(map(cluster.read_table, (RECOVERY, CELL_RECOVERIES, REBUILD))))
    assert await oracle.check_stored_logs(operator) == 0
    assert [run.number for run in cluster.read_table(RUNS).values()] == operator.started_run_numbers
    assert count_recoveries(cluster) == 1
    assert (await sample_health(cluster, operator, 5))[-1].health == "healthy"


@pytest.mark.parametrize("seed", range(8))
def test_rollback_after_seeded_faults_loses_no_data_and_reuses_no_number(seed, monkeypatch):
    run_rollback(monkeypatch, play_rollback, seed)


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("fail_nodes", [kill_nodes, pause_nodes])
def test_cell_without_a_controller_is_recovered_later_and_delays_no_other_cell(fail_nodes, is_wiped, monkeypatch):
    async def play_scenario(cluster, oracle, *_):
        operator = Operator(cluster)
        snapshot = await start_second_run(cluster, operator, is_wiped)
        old_epoch = max(read_epochs(cluster))
        for _ in fail_nodes(cluster, cluster.list_controllers(LATE_CELL)):
            roll_back_store(cluster, oracle, snapshot)
            samples = await sample_health(cluster, operator, cluster.spec.ring_depth_s + 1)
            assert list_health_changes(samples, after_s=3) == ["degraded"]
            assert min(read_cell_epochs(cluster, FIRST_CELL)) > old_epoch
            assert list(cluster.read_table(CELL_RECOVERIES)) == [CELL_RECOVERIES.build_key(LATE_CELL)]
            assert cluster.read_table(REBUILD)
        await check_recovered_cluster(cluster, oracle, operator, old_epoch)

    run_rollback(monkeypatch, play_scenario)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_cells_change_no_slot_until_a_run_controller_has_restored_the_schedule(is_wiped, monkeypatch):
    async def play_scenario(cluster, oracle, *_):
        operator = Operator(cluster)
        snapshot = await start_second_run(cluster, operator, is_wiped)
        old_epoch = max(read_epochs(cluster))
        for _ in kill_nodes(cluster, cluster.list_controllers(None)):
            roll_back_store(cluster, oracle, snapshot)
            expected_records = cluster.read_table(SLOTS)
            await asyncio.sleep(cluster.spec.ring_depth_s + 1)
            assert cluster.read_table(SLOTS) == expected_records
        await check_recovered_cluster(cluster, oracle, operator, old_epoch)

    run_rollback(monkeypatch, play_scenario)


@pytest.mark.parametrize("is_watch_stalled", [False, True])
def test_cell_that_has_noticed_nothing_commits_nothing_until_it_is_recovered(is_watch_stalled, monkeypatch):
    """The snapshot lacks only a move in the first cell, and has the current term and records of LATE_CELL."""
    stalled_names, get_ranges = [], RemoteStore.get_ranges

    async def get_ranges_unless_stalled(*arguments, **options):
        while (process := CURRENT_PROCESS.get()) and process.name in stalled_names:
            await asyncio.sleep(0.1)
        return await get_ranges(*arguments, **options)

    async def play_scenario(cluster, oracle, *_):
        operator = Operator(cluster)
        await start_second_run(cluster, operator, is_wiped=False)
        snapshot, term = cluster.store.take_snapshot(), cluster.get_active_term(LATE_CELL)
        await operator.controller.call(MoveSlots([1], None, "operator"))
        await asyncio.sleep(0.5)
        old_epoch, revision = max(read_epochs(cluster)), cluster.store.revision
        if is_watch_stalled:
            stalled_names.extend(cluster.list_controllers(LATE_CELL))
        # Other clients have written meanwhile, so the store's revision does not show the rollback.
        roll_back_store(cluster, oracle, Snapshot(snapshot.entries, revision))
        await wait_until(lambda: CELL_RECOVERIES.build_key(LATE_CELL) in cluster.read_table(CELL_RECOVERIES))
        if is_watch_stalled:
            assert cluster.get_active_term(LATE_CELL) is term
            assert list_health_changes(await sample_health(cluster, operator, 5), after_s=3) == ["degraded"]
            assert (await term.store.commit(Transaction({}, deletes=[SLOTS.build_key(4)]))).outcome is Outcome.REFUSED
            assert cluster.read_table(REBUILD)
            stalled_names.clear()
        await check_recovered_cluster(cluster, oracle, operator, old_epoch)

    monkeypatch.setattr(RemoteStore, "get_ranges", get_ranges_unless_stalled)
    run_rollback(monkeypatch, play_scenario)


@pytest.mark.parametrize("are_controllers_restarted", [False, True])
def test_cell_that_the_older_store_has_never_had_is_recovered(are_controllers_restarted, monkeypatch):
    async def play_scenario(cluster, oracle, *_):
        operator = Operator(cluster)
        snapshot = await start_second_run(cluster, operator, is_wiped=False)
        spec = replicate_cell(use_two_replicas(cluster.spec), 3)
        await cluster.extend_cluster(await apply_spec(cluster, operator, spec, spec.cells))
        await asyncio.sleep(3)
        old_epoch = max(read_epochs(cluster))
        roll_back_store(cluster, oracle, snapshot)
        if are_controllers_restarted:
            restart_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER))
        await check_recovered_cluster(cluster, oracle, operator, old_epoch)
        assert cluster.read_table(SPEC)[SPEC.prefix] == cluster.spec

    run_rollback(monkeypatch, play_scenario)
