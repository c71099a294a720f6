"""Copies are in distinct power rows while enough rows have storage."""

import asyncio

from msgspec.structs import replace

from runctl.model.extents import clip_extents
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, to_ticks
from runctl.protocol.queries import GetHealth, GetLogLayouts
from tests.simulation import scenario
from tests.simulation.test_fencing_rules import cut_nodes
from tests.simulation.virtual_cluster import use_two_cells, use_two_replicas


def use_two_rows(spec):
    spec = use_two_replicas(spec)
    return replace(
        spec, servers=tuple(replace(server, row="a" if server.rack < "rack2" else "b") for server in spec.servers)
    )


def use_one_row_per_cell(spec):
    spec = use_two_cells(spec)
    servers = [
        replace(server, rack=f"{server.rack}b", row="b")
        if server.name in spec.cells[1].servers
        else replace(server, row="a")
        for server in spec.servers
    ]
    return replace(spec, servers=tuple(servers))


async def list_single_row_extents(cluster, operator, start_tick, end_tick):
    layouts = (await operator.controller.call(GetLogLayouts())).layouts
    extents = clip_extents([extent for layout in layouts for extent in layout.extents], start_tick, end_tick)
    assert extents
    return [extent for extent in extents if len({cluster.nodes[copy.node].server.row for copy in extent.replicas}) == 1]


async def get_condition_keys(operator):
    return {condition.key for condition in (await operator.controller.call(GetHealth())).conditions}


def test_writer_replaces_a_slow_disk_with_one_of_the_same_row():
    async def play_script(cluster, operator):
        # No repair can hide the writers' choice.
        with cut_nodes(cluster, cluster.disks, cluster.disks):
            for replica in cluster.read_slot_record(0).find_lease(WriterRole.OWNER).nodeset[:2]:
                start_tick = cluster.get_present_tick() + to_ticks(1)
                cluster.disks[replica.node].get_latency = lambda: 0.2
                await asyncio.sleep(4)
                assert not await list_single_row_extents(cluster, operator, start_tick, MAX_TICK)
                cluster.disks[replica.node].get_latency = lambda: 0.001
                await asyncio.sleep(12)

    scenario.run_script(play_script, edit_spec=use_two_rows)


def test_copies_that_writers_cannot_separate_are_reported_and_repaired():
    async def play_script(cluster, operator):
        with cut_nodes(cluster, cluster.list_names(NodeKind.READOUT), ["storage-s0", "storage-s1"]):
            await asyncio.sleep(12)
            assert "storage_row_shared" in await get_condition_keys(operator)
            assert not await list_single_row_extents(
                cluster, operator, MIN_TICK, cluster.get_present_tick() - to_ticks(4)
            )
        await asyncio.sleep(15)
        assert not await get_condition_keys(operator)

    scenario.run_script(play_script, edit_spec=use_two_rows)


def test_cell_in_one_row_borrows_storage_in_another():
    async def play_script(cluster, operator):
        await asyncio.sleep(10)
        assert not await list_single_row_extents(cluster, operator, MIN_TICK, MAX_TICK)
        epoch = cluster.read_slot_record(0).last_epoch
        await asyncio.sleep(8)
        assert (cluster.read_slot_record(0).last_epoch, await get_condition_keys(operator)) == (epoch, set())

    scenario.run_script(play_script, edit_spec=use_one_row_per_cell)


def test_lent_disks_reserve_space_for_the_dumps_of_both_cells(monkeypatch):
    async def play_script(cluster, _operator):
        await asyncio.sleep(10)
        assert {cluster.daemons[node].service.log.space.dump_reserve_bytes for node in cluster.disks} == {2000}

    monkeypatch.setattr(ClusterSpec, "compute_dump_reserve", lambda *_: 1000)
    monkeypatch.setattr(ClusterSpec, "is_dump_size_unknown", False)
    scenario.run_script(play_script, edit_spec=use_one_row_per_cell)
