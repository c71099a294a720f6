"""Storage nodes return with empty or older disks, one after the other, while no controller can repair."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.model.identifiers import NodeKind
from runctl.protocol.storage import CopyProgress
from runctl.storage.copier import RangeCopier
from runctl.storage.refill import DiskRefiller
from runctl.transport.errors import RefusedError
from tests.simulation import faults
from tests.simulation.restarts import list_rack_nodes
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_lease_succession import cut_store
from tests.simulation.test_leases import use_six_racks
from tests.simulation.test_storage_repair import LOG, fetch_last_extent, list_nodes, restart_with_disk
from tests.simulation.virtual_cluster import add_archivers, scale_spec, use_two_cells, use_two_replicas

FAULT_INTERVAL_S = 15.0
UNREADABLE_RANGE = pytest.RaisesExc(AssertionError, match="no replica returned")


def use_six_racks_with_few_slots(spec):
    return scale_spec(use_six_racks(spec), 6, 9)


def take_snapshots(cluster, is_empty):
    return {name: {} if is_empty else disk.take_snapshot() for name, disk in cluster.disks.items()}


async def save_dump(operator):
    """Return the copyset of one of the dump's extents."""
    await operator.send_alert()
    await asyncio.sleep(3)
    return list_nodes(await fetch_last_extent(operator))


async def restore_snapshots_in_turn(cluster, nodes, snapshots):
    for node in nodes:
        restart_with_disk(cluster, node, snapshots[node])
        await asyncio.sleep(FAULT_INTERVAL_S)


def find_other_nodeset_member(cluster, nodes):
    leases = cluster.read_slot_record(0).list_valid_leases()
    return next(replica.node for replica in leases[0].nodeset if replica.node not in nodes)


@pytest.mark.parametrize("outage", [faults.pause_control_plane, cut_store])
@pytest.mark.parametrize("is_empty", [True, False])
def test_both_disks_of_a_copyset_lose_their_data_in_turn(is_empty, outage):
    async def play_script(cluster, operator):
        snapshots = take_snapshots(cluster, is_empty)
        nodes = await save_dump(operator)
        for _ in outage(cluster):
            await restore_snapshots_in_turn(cluster, nodes, snapshots)

    run_script(play_script, max_age_s=0.5, edit_spec=use_two_replicas)


def test_extents_of_dropped_leases_are_refilled_in_each_cell():
    async def play_script(cluster, operator):
        await save_dump(operator)
        faults.restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
        await asyncio.sleep(5)
        for _ in faults.pause_control_plane(cluster):
            for rack in sorted({cluster.nodes[name].server.rack for name in cluster.disks})[:3]:
                for node in list_rack_nodes(cluster, rack, [NodeKind.STORAGE]):
                    restart_with_disk(cluster, node, {})
                await asyncio.sleep(FAULT_INTERVAL_S)

    run_script(play_script, edit_spec=use_two_cells)


@pytest.mark.parametrize("is_empty", [True, False])
def test_every_rack_loses_power_and_its_data_in_turn(is_empty):
    """The writers lose their extents too, so only fences can find what was saved during the outage."""

    async def play_script(cluster, operator):
        snapshots = take_snapshots(cluster, is_empty)
        await save_dump(operator)
        for _ in faults.pause_control_plane(cluster):
            for node in cluster.random.sample(sorted(snapshots), len(snapshots)):
                for _ in faults.cut_power(cluster, list_rack_nodes(cluster, cluster.nodes[node].server.rack)):
                    cluster.damaged_nodes.append(node)
                    cluster.disks[node].restore_snapshot(snapshots[node])
                    await asyncio.sleep(1)
                await asyncio.sleep(FAULT_INTERVAL_S)

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


@pytest.mark.parametrize(
    "is_empty",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=UNREADABLE_RANGE,
                reason="a node cannot tell a copy that its older disk lacks from one on the node that is down",
            ),
        ),
    ],
)
def test_both_disks_of_a_copyset_lose_their_data_while_another_node_is_down(is_empty):
    async def play_script(cluster, operator):
        snapshots = take_snapshots(cluster, is_empty)
        nodes = await save_dump(operator)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, [find_other_nodeset_member(cluster, nodes)]):
                await restore_snapshots_in_turn(cluster, nodes, snapshots)

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


def test_older_disk_is_refilled_once_the_other_node_has_returned():
    async def play_script(cluster, operator):
        snapshots = take_snapshots(cluster, is_empty=False)
        nodes = await save_dump(operator)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, [find_other_nodeset_member(cluster, nodes)]):
                await restore_snapshots_in_turn(cluster, nodes[:1], snapshots)
            await asyncio.sleep(FAULT_INTERVAL_S)
            await restore_snapshots_in_turn(cluster, nodes[1:], snapshots)

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


def test_archived_ticks_that_a_refill_has_copied_are_deleted_again():
    """The older disk has ticks that were trimmed, and no other node knows that trim any more."""

    async def play_script(cluster, operator):
        def holds_first_tick(node):
            return cluster.daemons[node].service.log.index.find_location(LOG, extent.start_tick) is not None

        await operator.send_alert()
        await asyncio.sleep(0.5)
        extent = await fetch_last_extent(operator)
        older_node, other_node = list_nodes(extent)
        snapshot = cluster.disks[older_node].take_snapshot()
        await wait_until(lambda: not any(map(holds_first_tick, cluster.disks)))
        for _ in faults.pause_control_plane(cluster):
            await restore_snapshots_in_turn(cluster, [older_node, other_node], {older_node: snapshot, other_node: {}})
            assert holds_first_tick(older_node) and holds_first_tick(other_node)
        await wait_until(lambda: not any(map(holds_first_tick, cluster.disks)))

    run_script(play_script, edit_spec=lambda spec: add_archivers(use_two_replicas(spec)))


@pytest.mark.parametrize("is_partner_down", [False, True])
def test_restart_with_an_intact_disk_copies_nothing(is_partner_down):
    """The syncs are slow enough for a scan to find appends that only one node has synced yet."""

    async def play_script(cluster, operator):
        cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, 0.08))
        nodes = await save_dump(operator)
        restarted_node = find_other_nodeset_member(cluster, nodes)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, nodes[:1] if is_partner_down else []):
                with patch.object(RangeCopier, "copy_ranges", return_value=CopyProgress(0, 0, [])) as copy_ranges:
                    faults.restart_nodes(cluster, [restarted_node])
                    await asyncio.sleep(FAULT_INTERVAL_S)
                assert not copy_ranges.called

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


def test_refill_does_not_start_while_a_controller_works():
    async def play_script(cluster, operator):
        nodes = await save_dump(operator)
        with patch.object(DiskRefiller, "_scan_peers") as scan_peers:
            await restore_snapshots_in_turn(cluster, nodes, take_snapshots(cluster, is_empty=True))
        assert not scan_peers.called

    run_script(play_script, edit_spec=use_two_replicas)


@pytest.mark.xfail(strict=True, raises=UNREADABLE_RANGE, reason="only a rejoined lease starts a refill")
def test_control_plane_fails_after_it_has_replaced_the_leases_but_before_it_has_repaired():
    async def play_script(cluster, operator):
        snapshots = take_snapshots(cluster, is_empty=True)
        nodes = await save_dump(operator)
        with patch.object(RangeCopier, "copy_ranges", side_effect=RefusedError("the test delays the repair")):
            await restore_snapshots_in_turn(cluster, nodes[:1], snapshots)
        for _ in faults.pause_control_plane(cluster):
            await asyncio.sleep(FAULT_INTERVAL_S)
            await restore_snapshots_in_turn(cluster, nodes[1:], snapshots)

    run_script(play_script, edit_spec=use_two_replicas)
