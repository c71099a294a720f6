"""`declare-lost` never turns into a loss what a working node holds."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES, LOSSES, SPEC
from runctl.etcd.store import Transaction
from runctl.model.extents import Extent
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.spec import FIRST_CELL
from runctl.model.ticks import floor_to_grid
from runctl.slot_control.logs.reconciler import LogReconciler
from runctl.transport.errors import RefusedError
from tests.simulation import faults, scenario
from tests.simulation.commands import Operator, update_directives
from tests.simulation.test_fencing_rules import cut_nodes, cut_power, cut_writers, is_listed, wait_until
from tests.simulation.test_storage_repair import (
    check_copies,
    get_storage_conditions,
    list_nodes,
    read_listed_nodes,
    read_values,
    remove_duplicated_tail,
    run_storage_script,
)
from tests.simulation.virtual_cluster import GRID_TICKS, use_two_replicas


def read_directives(cluster):
    return cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix]


async def fail_copyset_with_unreported_ticks(cluster, has_failed_disk=False):
    """Return slot 1's lease, its two failed nodes, and a tick up to which they have acknowledged the slot's data."""
    lease, (_, *nodes) = cluster.read_slot_record(1).find_lease(WriterRole.OWNER), faults.list_slot_nodes(cluster)
    with cut_writers(cluster, NodeKind.CONTROLLER):
        await asyncio.sleep(0.3)
        saved_tick = floor_to_grid(cluster.get_present_tick(), GRID_TICKS)
        await asyncio.sleep(0.3)
        cluster.disks[nodes[0]].is_sync_failing = has_failed_disk
        await asyncio.sleep(0.3)
        for node in nodes[has_failed_disk:]:
            cluster.kill_node(node)
        with cut_power(cluster, cluster.list_names(NodeKind.READOUT)):
            faults.restart_nodes(cluster, cluster.list_controllers(FIRST_CELL))
            await asyncio.sleep(cluster.spec.ring_depth_s + 1)
    await asyncio.sleep(8)
    assert is_listed(cluster, lease)
    return lease, nodes, saved_tick


def list_acknowledged_losses(cluster, saved_tick):
    losses = [gap for key, gap in cluster.read_table(LOSSES).items() if key.startswith(LOSSES.build_key(1))]
    return [gap for gap in losses if gap.start_tick < saved_tick]


async def check_ticks_are_committed(cluster, lease, saved_tick):
    await asyncio.sleep(15)
    assert not list_acknowledged_losses(cluster, saved_tick)
    assert not is_listed(cluster, lease)


async def copy_from_declared_node(cluster, _operator):
    lease, (returning_node, destroyed_node), saved_tick = await fail_copyset_with_unreported_ticks(cluster)
    update_directives(cluster, lost_nodes=(returning_node,))
    await asyncio.sleep(2)
    cluster.start_node(returning_node)
    await asyncio.sleep(2)
    update_directives(cluster, lost_nodes=(returning_node, destroyed_node))
    await check_ticks_are_committed(cluster, lease, saved_tick)
    assert read_directives(cluster).lost_nodes == (destroyed_node,)


async def copy_from_declared_failed_disk(cluster, _operator):
    lease, nodes, saved_tick = await fail_copyset_with_unreported_ticks(cluster, has_failed_disk=True)
    update_directives(cluster, lost_nodes=tuple(nodes))
    await check_ticks_are_committed(cluster, lease, saved_tick)


async def stop_returned_node_before_its_copy(cluster):
    lease, nodes, saved_tick = await fail_copyset_with_unreported_ticks(cluster)
    update_directives(cluster, lost_nodes=(nodes[0],))
    with cut_nodes(cluster, cluster.disks, cluster.disks):
        cluster.start_node(nodes[0])
        await asyncio.sleep(2)
        update_directives(cluster, lost_nodes=tuple(nodes))
        await asyncio.sleep(8)
        assert "storage_copy_failed" in await get_storage_conditions(Operator(cluster))
        cluster.kill_node(nodes[0])
        faults.restart_nodes(cluster, cluster.list_controllers(FIRST_CELL))
        await asyncio.sleep(15)
    assert not list_acknowledged_losses(cluster, saved_tick)
    return lease, nodes[0], saved_tick


async def wait_for_returned_node_across_terms(cluster, _operator):
    lease, returned_node, saved_tick = await stop_returned_node_before_its_copy(cluster)
    cluster.start_node(returned_node)
    await check_ticks_are_committed(cluster, lease, saved_tick)


async def declare_returned_node_again(cluster, _operator, _extent):
    lease, returned_node, saved_tick = await stop_returned_node_before_its_copy(cluster)
    for node in read_directives(cluster).lost_nodes:
        cluster.damaged_nodes.append(node)
        cluster.disks[node].restore_snapshot({})
    update_directives(cluster, returned_nodes=read_directives(cluster).declare_lost([returned_node]).returned_nodes)
    await asyncio.sleep(5)
    assert {gap.reason for gap in list_acknowledged_losses(cluster, saved_tick)} == {GapReason.STORAGE_LOST}
    assert not is_listed(cluster, lease)


async def copy_from_renamed_rack(cluster, _operator):
    lease, nodes, saved_tick = await fail_copyset_with_unreported_ticks(cluster)
    servers = tuple(replace(server, rack=f"renamed-{server.rack}") for server in cluster.spec.servers)
    spec = replace(cluster.spec, generation=2, servers=servers)
    cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))
    # The drain keeps the node out of new leases, which would have the new name.
    update_directives(cluster, lost_nodes=(nodes[1],), draining_servers=(cluster.nodes[nodes[0]].server.name,))
    cluster.start_node(nodes[0])
    await check_ticks_are_committed(cluster, lease, saved_tick)


def run_script(play_script):
    async def play_and_start_nodes(cluster, operator):
        await play_script(cluster, operator)
        for node in cluster.disks:
            cluster.start_node(node)

    scenario.run_script(play_and_start_nodes, is_tolerated=False, edit_spec=use_two_replicas)


@pytest.mark.parametrize(
    "play_script",
    [
        copy_from_declared_node,
        copy_from_declared_failed_disk,
        wait_for_returned_node_across_terms,
        copy_from_renamed_rack,
    ],
)
def test_unreported_ticks_on_one_node(play_script):
    run_script(play_script)


def test_a_second_declaration_gives_up_a_returned_node():
    run_storage_script(declare_returned_node_again)


@pytest.mark.parametrize("unreachable_index", [0, 1])
def test_a_failed_copy_is_repeated_with_another_target(unreachable_index):
    async def play_script(cluster, _operator):
        lease, nodes, saved_tick = await fail_copyset_with_unreported_ticks(cluster)
        with cut_nodes(cluster, nodes, [sorted(cluster.disks.keys() - nodes)[unreachable_index]]):
            cluster.start_node(nodes[0])
            update_directives(cluster, lost_nodes=(nodes[1],))
            await check_ticks_are_committed(cluster, lease, saved_tick)

    run_script(play_script)


def test_a_copy_that_fails_after_it_became_unnecessary_raises_no_alarm():
    async def play_script(cluster, operator):
        with patch.object(LogReconciler, "_check_slot", autospec=True, side_effect=LogReconciler._check_slot) as check:
            await operator.start_run()
            await wait_until(lambda: check.called)
        reconciler = check.call_args.args[0]
        await asyncio.sleep(2)

        # The slot needs no decision when this copy fails, as if its writer had reported the extent in the meantime.
        reconciler._copying_slots.add(1)
        await reconciler._copy_extents(1, [(Stream.REDUCED, Extent(0, GRID_TICKS, 1, ()))])

        assert 1 in reconciler._copy_failure_times
        for _ in range(10):
            await asyncio.sleep(0.5)
            assert "storage_copy_failed" not in await get_storage_conditions(operator)

    run_script(play_script)


def test_reboot_of_declared_failed_disks_loses_nothing_that_they_still_served():
    async def play_script(cluster, _operator, extent):
        nodes = tuple(list_nodes(extent))
        with cut_nodes(cluster, cluster.disks, cluster.disks):
            for node in nodes:
                cluster.daemons[node].service.committer.mark_disk_failed(OSError("injected failure"))
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            update_directives(cluster, lost_nodes=nodes)
            await asyncio.sleep(0.1)
            with cut_power(cluster, nodes):
                await asyncio.sleep(6)
        await asyncio.sleep(10)
        assert not cluster.read_table(LOSSES)
        check_copies(cluster, extent, 2)

    run_storage_script(play_script)


def test_no_loss_is_recorded_while_a_working_node_gives_no_inventory():
    async def play_script(cluster, _operator, extent):
        replaced_node, extent = list_nodes(extent)[0], remove_duplicated_tail(cluster, extent)
        cluster.kill_node(replaced_node)
        await asyncio.sleep(cluster.spec.ring_depth_s + 2)
        listed_nodes = tuple(sorted(read_listed_nodes(cluster, extent)))
        cluster.start_node(replaced_node)
        await asyncio.sleep(2)
        service = cluster.daemons[replaced_node].service
        with patch.object(service, "get_inventory", side_effect=RefusedError("injected failure")):
            for node in listed_nodes:
                cluster.kill_node(node)
            update_directives(cluster, lost_nodes=listed_nodes)
            await asyncio.sleep(5)
        await asyncio.sleep(5)
        assert not [gap for gap in read_values(cluster, LOSSES) if gap.start_tick < extent.end_tick]
        check_copies(cluster, extent, 2)

    run_storage_script(play_script)
