"""A cell whose leases and data are on other cells' servers: after an upgrade, a rollback, or the loss of a disk."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import CELL_TERMS, DIRECTIVES, EXTENTS, LOANS, LOSSES, SLOTS, SPEC, TRIMS, parse_log_key
from runctl.etcd.store import Snapshot, Transaction
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import SKIPPED_EPOCH_COUNT
from runctl.protocol.maintenance import CheckDeclareLost, DrainState, GetDrainStatus
from tests.simulation import scenario
from tests.simulation.commands import Operator, update_directives
from tests.simulation.faults import cut_power, kill_nodes, pause_nodes
from tests.simulation.lending import (
    divide_into_cells,
    monitor_capacity,
    power_off_servers,
    read_loans,
    read_owner_servers,
    run_lending_script,
    wait_until,
)
from tests.simulation.test_store_rollback import roll_back_store


def run_scenario(play_scenario, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", lambda cluster, oracle, *_: play_scenario(cluster, oracle))
    result = scenario.run_seed(1, is_tolerated=True, edit_spec=divide_into_cells)
    assert not result.failure, result.failure


async def start_run(cluster):
    operator = Operator(cluster)
    await scenario.wait_until_capturing(cluster, operator)
    await operator.start_run()
    await asyncio.sleep(3)
    return operator


async def check_complete_logs(cluster, oracle, operator):
    await scenario.wait_until_capturing(cluster, operator)
    await scenario.settle_runs(cluster, operator)
    await asyncio.sleep(0.5)
    assert await oracle.check_stored_logs(operator) == 0
    await scenario.wait_until_repaired(cluster, oracle)


def list_extent_nodes(cluster, cell):
    return {
        replica.node
        for key, page in cluster.read_table(EXTENTS).items()
        if cluster.spec.find_slot_cell(parse_log_key(EXTENTS, key)[0]) == cell
        for extent in page
        for replica in extent.replicas
    }


def list_foreign_extent_nodes(cluster, cell):
    return sorted(node for node in list_extent_nodes(cluster, cell) if not node.startswith(f"storage-s{cell}"))


def fill_first_cell(cluster):
    for disk in [disk for name, disk in cluster.disks.items() if name.startswith("storage-s0")]:
        disk.total_bytes = disk.used_bytes


async def record_run_on_borrowed_disks(cluster, operator):
    fill_first_cell(cluster)
    await asyncio.sleep(5)
    await scenario.settle_runs(cluster, operator)
    await asyncio.sleep(cluster.spec.ring_depth_s + 2)
    assert list_foreign_extent_nodes(cluster, 0)


def test_store_of_a_release_without_cells_opens_whole(monkeypatch):
    """One cell with all servers writes the store. The power fails in a run, so only fences can find the newest data."""

    async def play_upgrade(cluster, oracle):
        new_spec, all_nodes = cluster.spec, cluster.nodes
        cluster.spec = replace(new_spec, assigned_cells=())
        cluster.nodes = {name: node for name, node in all_nodes.items() if name in cluster.spec.nodes_by_name}
        cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(cluster.spec)}))
        await cluster.boot()
        await scenario.settle_runs(cluster, await start_run(cluster))
        await start_run(cluster)
        await asyncio.sleep(1.5 * new_spec.ring_depth_s)
        for _ in cut_power(cluster, list(cluster.nodes)):
            cluster.spec, cluster.nodes = new_spec, all_nodes
            puts = {SPEC.prefix: SPEC.encode(new_spec)}
            cluster.store.apply_transaction(Transaction({}, puts, [CELL_TERMS.build_key(0)]))
            assert list_foreign_extent_nodes(cluster, 0)
            assert list_foreign_extent_nodes(cluster, 1)
        monitor_capacity(cluster)
        for name in all_nodes:
            cluster.start_node(name)
        await asyncio.sleep(15)
        await check_complete_logs(cluster, oracle, Operator(cluster))
        assert max(record.last_epoch for record in cluster.read_table(SLOTS).values()) < SKIPPED_EPOCH_COUNT
        assert [server[1] for server in read_owner_servers(cluster)] == list("000111")
        assert list_foreign_extent_nodes(cluster, 0) == list_foreign_extent_nodes(cluster, 1) == []

    run_scenario(play_upgrade, monkeypatch)


def test_writer_of_another_cell_hands_over_a_slot_for_which_there_is_no_loan():
    async def play_script(cluster, _operator):
        for _ in power_off_servers(cluster, "r00"):
            await asyncio.sleep(6)
        await asyncio.sleep(5)
        cluster.store.apply_transaction(Transaction({}, deletes=[LOANS.prefix]))
        await asyncio.sleep(2)
        assert sorted(read_owner_servers(cluster)[:3]) == ["r00", "r01", "r02"]
        assert not read_loans(cluster)

    run_lending_script(play_script)


@pytest.mark.parametrize("are_controllers_restarted", [False, True])
@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("loan_age_s", [0.0, 0.1, 15.0])
def test_rollback_that_forgets_the_loans_loses_nothing(loan_age_s, is_wiped, are_controllers_restarted, monkeypatch):
    async def play_rollback(cluster, oracle):
        monitor_capacity(cluster)
        await cluster.boot()
        operator = await start_run(cluster)
        snapshot = Snapshot([], 1) if is_wiped else cluster.store.take_snapshot()
        fill_first_cell(cluster)
        for _ in power_off_servers(cluster, "r00"):
            await wait_until(lambda: any(entry.shares for entry in read_loans(cluster).values()), interval_s=0.001)
            await asyncio.sleep(loan_age_s)
            for _ in kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER) if are_controllers_restarted else []):
                roll_back_store(cluster, oracle, snapshot)
            await asyncio.sleep(15)
            await check_complete_logs(cluster, oracle, operator)

    run_scenario(play_rollback, monkeypatch)


def test_drain_of_a_lent_disk_waits_for_the_cell_that_borrowed_it():
    async def play_script(cluster, operator):
        await record_run_on_borrowed_disks(cluster, operator)
        node = list_foreign_extent_nodes(cluster, 0)[0]
        request = GetDrainStatus(cluster.nodes[node].server.name, 0)
        for _ in pause_nodes(cluster, [controller.name for controller in cluster.spec.list_controllers(0)]):
            update_directives(cluster, draining_servers=(request.server,))
            await asyncio.sleep(8)
            blockers = (await operator.controller.call(request)).blockers
            assert blockers == ["the controller of cell 0 has not confirmed the drain"]
        async with asyncio.timeout(15):
            while (await operator.controller.call(request)).state is not DrainState.DRAINED:
                await asyncio.sleep(0.01)
        assert node not in list_extent_nodes(cluster, 0)

    run_lending_script(play_script)


def test_declaration_lasts_until_the_borrowing_cell_has_recorded_its_losses(monkeypatch):
    async def play_loss(cluster, _oracle):
        await cluster.boot()
        operator = await start_run(cluster)
        await record_run_on_borrowed_disks(cluster, operator)
        cluster.damaged_nodes = nodes = ["storage-s10", "storage-s11", "storage-s12"]
        pause = pause_nodes(cluster, [controller.name for controller in cluster.spec.list_controllers(0)])
        for _ in kill_nodes(cluster, nodes):
            await asyncio.sleep(3)
            estimates = [await operator.controller.call(CheckDeclareLost(f"s1{rack}")) for rack in range(3)]
            assert {slot for estimate in estimates for slot in estimate.slots} == set(range(6))
            next(pause)
            update_directives(cluster, lost_nodes=tuple(nodes))
            for node in nodes:
                cluster.disks[node].restore_snapshot({})
        await asyncio.sleep(8)
        assert cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix].lost_nodes == tuple(nodes)
        next(pause, None)
        await wait_until(lambda: not cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix].lost_nodes)
        losses = cluster.read_table(LOSSES)
        lost_slots = {parse_log_key(LOSSES, key)[0] for key in losses if losses[key].reason is GapReason.STORAGE_LOST}
        assert lost_slots == set(range(6))

    run_scenario(play_loss, monkeypatch)


def test_lent_disk_learns_the_trims_of_the_borrowing_cell(monkeypatch):
    async def play_trim(cluster, _oracle):
        await cluster.boot()
        await record_run_on_borrowed_disks(cluster, await start_run(cluster))
        record = cluster.read_slot_record(1)
        log, tick = (1, Stream.REDUCED), record.logs[Stream.REDUCED].final_tick
        indexes = [cluster.daemons[node].service.log.index for node in list_foreign_extent_nodes(cluster, 0)]
        index = next(index for index in indexes if log in index.locations)
        cluster.store.apply_transaction(Transaction({}, {TRIMS.build_key(*log): TRIMS.encode(tick)}))
        await wait_until(lambda: index.describe_log(log).trimmed_tick == tick)

    run_scenario(play_trim, monkeypatch)
