"""Storage nodes return with empty or older disks, one after the other, while no controller can repair."""

import asyncio
from collections import defaultdict
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.log.refill import collect_epoch_ranges, list_common_ranges
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MIN_TICK, clip_ranges, subtract_ranges, to_ticks
from runctl.protocol.queries import MoveSlots
from runctl.protocol.storage import CopyProgress
from runctl.storage.copier import RangeCopier
from runctl.storage.refill import DiskRefiller
from runctl.transport.errors import RefusedError
from tests.simulation import faults
from tests.simulation.lending import divide_into_cells, run_lending_script
from tests.simulation.restarts import list_rack_nodes
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_lease_succession import cut_store
from tests.simulation.test_leases import use_six_racks
from tests.simulation.test_storage_repair import LOG, fetch_last_extent, list_nodes, restart_with_disk
from tests.simulation.virtual_cluster import add_archivers, scale_spec, use_two_cells, use_two_replicas

FAULT_INTERVAL_S = 15.0


def use_six_racks_with_few_slots(spec):
    return scale_spec(use_six_racks(spec), 6, 9)


def use_two_disks_per_rack(spec):
    spec = use_two_replicas(spec)
    storage_servers = [server for server in spec.servers if NodeKind.STORAGE in server.roles]
    added = [replace(server, name=f"{server.name}b", host=f"{server.host}b") for server in storage_servers]
    return replace(spec, servers=(*spec.servers, *added))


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


def list_leased_nodes(cluster, slots):
    leases = [lease for slot in slots for lease in cluster.read_slot_record(slot).list_valid_leases()]
    return {replica.node for lease in leases for replica in lease.nodeset}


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


def test_wiped_disk_takes_no_copies_for_a_silent_node_of_another_nodeset():
    async def play_script(cluster, operator):
        silent_node, _ = await save_dump(operator)
        lease = cluster.read_slot_record(LOG[0]).list_valid_leases()[0]
        wiped_node = min(cluster.disks.keys() - {replica.node for replica in lease.nodeset})
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.pause_nodes(cluster, [silent_node]):
                await restore_snapshots_in_turn(cluster, [wiped_node], {wiped_node: {}})
                held = cluster.daemons[wiped_node].service.log.index.describe_log(LOG).held
                assert not [part for part in held if part.epoch in lease.epochs]

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


def find_duplicate_holders(cluster):
    """For a tick that two writers have saved on three nodes, return those nodes, and last the one that both used.

    The second is outside the nodeset of the epoch whose chunk the last one stores.
    """
    for shared_node in cluster.disks:
        index = cluster.daemons[shared_node].service.log.index
        for record in index.admissions.list_records():
            epochs = {
                node: location.sequence.epoch
                for node in cluster.disks
                if (location := cluster.daemons[node].service.log.index.find_location(record.log_id, record.start_tick))
            }
            stored_epoch = epochs.pop(shared_node)
            if sorted(epochs.values()) == sorted([stored_epoch, record.epoch]):
                first_node, second_node = sorted(epochs, key=lambda node: epochs[node] != stored_epoch)
                leases = cluster.read_slot_record(record.log_id[0]).list_valid_leases()
                if any(
                    lease.epoch == stored_epoch and all(replica.node != second_node for replica in lease.nodeset)
                    for lease in leases
                ):
                    return [first_node, second_node, shared_node]
    return None


def list_unreplicated_ranges(cluster, log_id, end_tick):
    """Return the ticks before `end_tick` that an epoch has on only one node, counting its admissions."""
    range_lists = defaultdict(list)
    for node in cluster.disks:
        index = cluster.daemons[node].service.log.index
        inventory = replace(index.describe_log(log_id), admitted=index.admissions.list_ranges(log_id, MIN_TICK))
        for epoch, ranges in collect_epoch_ranges(inventory).items():
            range_lists[epoch].append(clip_ranges(ranges, MIN_TICK, end_tick))
    return [
        tick_range
        for lists in range_lists.values()
        for tick_range in subtract_ranges(list_common_ranges(lists, 1), list_common_ranges(lists, 2))
    ]


def test_all_disks_with_a_tick_that_two_writers_have_saved_lose_their_data_in_turn():
    async def play_script(cluster, operator):
        for _ in faults.pause_control_plane(cluster):
            async with asyncio.timeout(120):
                while not (nodes := find_duplicate_holders(cluster)):
                    # The standby takes over for a moment, and a paused storage node varies the copysets.
                    owner = cluster.read_slot_record(cluster.random.choice(cluster.spec.slots).slot).owner.node
                    for _ in faults.pause_nodes(cluster, [owner, cluster.random.choice(sorted(cluster.disks))]):
                        await asyncio.sleep(0.4)
                    await asyncio.sleep(1)
            end_tick = cluster.get_present_tick()
            await restore_snapshots_in_turn(cluster, nodes, take_snapshots(cluster, is_empty=True))
            for log_id in {log_id for node in nodes for log_id in cluster.daemons[node].service.log.index.locations}:
                assert not list_unreplicated_ranges(cluster, log_id, end_tick)

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


def test_disks_that_are_in_no_nodeset_any_more_lose_their_data_in_turn():
    async def play_script(cluster, operator):
        nodes = await save_dump(operator)
        # Otherwise the owner would save the dump again.
        await asyncio.sleep(cluster.spec.ring_depth_s)
        with patch.object(RangeCopier, "copy_ranges", side_effect=RefusedError("the test delays the repair")):
            for _ in faults.kill_nodes(cluster, nodes):
                await asyncio.sleep(5)
        for _ in faults.pause_control_plane(cluster):
            assert list_leased_nodes(cluster, cluster.spec.slots_by_id).isdisjoint(nodes)
            await restore_snapshots_in_turn(cluster, nodes, take_snapshots(cluster, is_empty=True))

    run_script(play_script, edit_spec=use_two_disks_per_rack)


def test_all_nodes_restart_at_once_and_then_both_disks_of_a_copyset_lose_their_data_in_turn():
    """No node can rejoin, because no peer is ready."""

    async def play_script(cluster, operator):
        nodes = await save_dump(operator)
        await operator.stop_run()
        await asyncio.sleep(3)
        for _ in faults.pause_control_plane(cluster):
            faults.restart_nodes(cluster, cluster.disks)
            await restore_snapshots_in_turn(cluster, nodes, take_snapshots(cluster, is_empty=True))

    run_script(play_script, edit_spec=use_two_replicas)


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


@pytest.mark.parametrize("is_empty", [True, False])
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
def test_restart_with_an_intact_disk_copies_only_ticks_of_a_node_that_is_down(is_partner_down):
    """The syncs are slow enough for a scan to find appends that only one node has synced yet."""

    async def play_script(cluster, operator):
        cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, 0.08))
        nodes = await save_dump(operator)
        restarted_node = find_other_nodeset_member(cluster, nodes)
        down_tick = cluster.get_present_tick() - to_ticks(1)
        for _ in faults.pause_control_plane(cluster):
            for _ in faults.cut_power(cluster, nodes[:1] if is_partner_down else []):
                with patch.object(RangeCopier, "copy_ranges", return_value=CopyProgress(0, 0, [])) as copy_ranges:
                    faults.restart_nodes(cluster, [restarted_node])
                    await asyncio.sleep(FAULT_INTERVAL_S)
                assert copy_ranges.called == is_partner_down
                index = cluster.daemons[nodes[0]].service.log.index
                for call in copy_ranges.call_args_list:
                    for slot, stream, start_tick, end_tick in call.args[0].ranges:
                        # The power loss may have cut the last appends short.
                        end_tick = min(end_tick, down_tick)
                        assert not index.list_missing_ranges((slot, stream), start_tick, end_tick)

    run_script(play_script, edit_spec=use_six_racks_with_few_slots)


def test_refill_does_not_start_while_a_controller_works():
    async def play_script(cluster, operator):
        nodes = await save_dump(operator)
        with patch.object(DiskRefiller, "_scan_peers") as scan_peers:
            await restore_snapshots_in_turn(cluster, nodes, take_snapshots(cluster, is_empty=True))
        assert not scan_peers.called

    run_script(play_script, edit_spec=use_two_replicas)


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


@pytest.mark.parametrize(
    "is_loan_ending",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="no replica returned"),
                reason="a restarted node that is in no nodeset of another cell cannot know that it was on loan",
            ),
        ),
    ],
)
def test_lent_disks_with_extents_of_dropped_leases_lose_their_data_in_turn(is_loan_ending):
    async def play_script(cluster, operator):
        own_disks = [disk for name, disk in cluster.disks.items() if name.startswith("storage-s0")]
        total_bytes = own_disks[0].total_bytes
        for disk in own_disks:
            disk.total_bytes = disk.used_bytes
        await asyncio.sleep(10)
        nodes = await save_dump(operator)
        assert all(node.startswith("storage-s1") for node in nodes)
        with patch.object(RangeCopier, "copy_ranges", side_effect=RefusedError("the test delays the evacuation")):
            if is_loan_ending:
                for disk in own_disks:
                    disk.total_bytes = total_bytes
                await wait_until(lambda: not list_leased_nodes(cluster, range(3)).intersection(nodes), 60)
            else:
                await operator.controller.call(MoveSlots([0], None, "operator"))
                await asyncio.sleep(5)
        for _ in faults.pause_control_plane(cluster):
            await restore_snapshots_in_turn(cluster, nodes, take_snapshots(cluster, is_empty=True))

    run_lending_script(play_script, edit_spec=lambda spec: divide_into_cells(use_two_replicas(spec), (2, 2)))
