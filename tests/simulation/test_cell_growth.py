"""Servers, modules and whole cells are added and removed during a run, and no other slot is affected."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, SPEC
from runctl.etcd.store import Transaction
from runctl.model.cells import assign_cells
from runctl.model.identifiers import NodeKind
from runctl.model.live_time import LiveState
from runctl.model.spec import PartitionSpec
from runctl.model.ticks import to_ticks
from runctl.protocol.queries import GetHealth, GetServers, GetSlots
from runctl.runs import exclusions
from runctl.runs.change import ControlChange
from runctl.runs.live_time_records import LIVE_TIME
from runctl.runs.spec_change import apply_spec_change
from runctl.runs.tables import CONTROL
from tests.simulation.commands import update_directives
from tests.simulation.faults import restart_nodes
from tests.simulation.health_checks import ignore_triggers, restart_active_controllers, run_health_script
from tests.simulation.scenario import MAX_FAILOVER_AGE_S, run_script, settle_runs
from tests.simulation.test_rack_detection import list_move_counts
from tests.simulation.virtual_cluster import PARTITION, replicate_cell, scale_spec, use_two_cells, use_two_replicas


async def apply_spec(cluster, operator, spec, cells=None):
    """Commit `spec` as `runctl apply` does, and return it. `cells` overrides the cells that its size would give it."""
    saved_ticks = {status.slot: status.saved_ticks for status in (await operator.controller.call(GetSlots())).slots}
    old_spec = cluster.read_table(SPEC)[SPEC.prefix]
    partitions = (PartitionSpec(PARTITION, tuple(sorted({slot.module for slot in spec.slots}))),)
    cells = cells or assign_cells(spec, old_spec.cells)
    spec = replace(spec, generation=old_spec.generation + 1, partitions=partitions, assigned_cells=cells)
    change = ControlChange(cluster.read_control(), spec, cluster.get_present_tick(), "operator")
    apply_spec_change(change, old_spec, saved_ticks)
    transaction = change.build_transaction(cluster.store.get_entry(CONTROL.prefix).revision)
    puts = {**transaction.puts, SPEC.prefix: SPEC.encode(spec)}
    cluster.store.apply_transaction(Transaction(transaction.compares, puts))
    return spec


async def remove_module(cluster, operator, module):
    slots = frozenset(slot.slot for slot in cluster.spec.slots if slot.module == module)
    await operator.commit_change(lambda change: exclusions.exclude_slots(change, slots, True, "removal"))
    await asyncio.sleep(1)
    kept_slots = tuple(slot for slot in cluster.spec.slots if slot.slot not in slots)
    return await apply_spec(cluster, operator, replace(cluster.spec, slots=kept_slots))


async def remove_servers(cluster, operator, spec, names):
    update_directives(cluster, draining_servers=names)
    async with asyncio.timeout(30):
        while await fetch_server_states(operator, names) != {"drained"}:
            await asyncio.sleep(0.25)
    servers = tuple(server for server in spec.servers if server.name not in names)
    await apply_spec(cluster, operator, replace(spec, servers=servers))
    update_directives(cluster, draining_servers=())
    for name, node in cluster.nodes.items():
        if node.server.name in names:
            cluster.kill_server(name)


async def fetch_server_states(operator, names):
    return {server.state for server in (await operator.controller.call(GetServers())).servers if server.name in names}


async def check_cluster_is_healthy(cluster, operator):
    await asyncio.sleep(8)
    assert [condition.cause for condition in (await operator.controller.call(GetHealth())).conditions] == []
    assert "store_older" not in [event.kind for event in cluster.read_table(EVENTS).values()]


@pytest.mark.parametrize("listing_delay_s", [0, 0.3])
def test_added_module_and_servers_join_the_existing_cells(listing_delay_s, monkeypatch):
    """With a slow listing of the store, a cell grants the leases of a new slot before its mirror has listed it."""

    async def play_script(cluster, operator):
        get_ranges, terms = cluster.store.get_ranges, cluster.read_terms()

        async def get_ranges_slowly(*arguments, **options):
            snapshot = await get_ranges(*arguments, **options)
            await asyncio.sleep(listing_delay_s)
            return snapshot

        monkeypatch.setattr(cluster.store, "get_ranges", get_ranges_slowly)
        spec = replicate_cell(use_two_replicas(cluster.spec), 4)
        await cluster.extend_cluster(await apply_spec(cluster, operator, spec))
        assert {cluster.spec.cells_by_slot[slot] for slot in range(6, 12)} == {0, 1}
        await check_cluster_is_healthy(cluster, operator)
        assert not any(list_move_counts(cluster))
        assert cluster.read_terms() == terms

    run_script(play_script, max_age_s=2, edit_spec=use_two_cells)


def test_added_cell_joins_the_run():
    async def play_script(cluster, operator):
        spec = replicate_cell(use_two_replicas(cluster.spec), 3)
        await cluster.extend_cluster(await apply_spec(cluster, operator, spec, spec.cells))
        await check_cluster_is_healthy(cluster, operator)
        assert list_move_counts(cluster) == [0] * 9
        await operator.send_alert()

    run_script(play_script, max_age_s=2, edit_spec=use_two_cells)


@pytest.mark.parametrize("name", ["r1x1", "s1x1"])
def test_server_is_drained_and_removed(name):
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        expected_leases = [cluster.read_slot_record(slot).leases for slot in range(3)]
        await remove_servers(cluster, operator, cluster.spec, (name,))
        await check_cluster_is_healthy(cluster, operator)
        assert [cluster.read_slot_record(slot).leases for slot in range(3)] == expected_leases

    def add_spare_capacity(spec):
        return replicate_cell(scale_spec(use_two_replicas(spec), 3, slot_capacity=3), 2)

    run_script(play_script, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=add_spare_capacity)


def test_only_module_of_a_cell_is_removed_and_added_again():
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        await remove_module(cluster, operator, "module1")
        restart_active_controllers(cluster, [1])
        await check_cluster_is_healthy(cluster, operator)
        assert (await apply_spec(cluster, operator, cluster.spec)).cells == cluster.spec.cells
        await check_cluster_is_healthy(cluster, operator)

    run_script(play_script, max_age_s=2, edit_spec=use_two_cells)


def test_cell_without_slots_and_servers_affects_neither_health_nor_runs(monkeypatch):
    ignore_triggers(monkeypatch)

    async def play_script(cluster, operator):
        spec = await remove_module(cluster, operator, "module1")
        await remove_servers(cluster, operator, spec, spec.cells[1].servers)
        cluster.spec = cluster.read_table(SPEC)[SPEC.prefix]
        await operator.start_run()
        await check_cluster_is_healthy(cluster, operator)
        restart_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER))
        await check_cluster_is_healthy(cluster, operator)
        assert (await operator.controller.call(GetHealth())).min_ring_headroom_s > 9
        [segments] = cluster.read_table(LIVE_TIME).values()
        assert segments[-1].tick_counts.keys() == {LiveState.LIVE}
        assert segments[-1].end_tick > cluster.get_present_tick() - to_ticks(3)
        await settle_runs(cluster, operator)

    run_health_script(play_script, edit_spec=use_two_cells)
