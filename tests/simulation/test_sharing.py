"""Writers share a slot's work by progress. The cluster has the servers and slots of the `small` profile."""

import asyncio
import math
from dataclasses import replace
from functools import partial
from itertools import combinations

import pytest

from runctl.etcd.keys import SLOTS
from runctl.model.leases import WriterRole
from tests.simulation.faults import cut_links, cut_power, get_host, pause_control_plane
from tests.simulation.loaded_dump import Load
from tests.simulation.shared_dump import drop_packets, record_dump

SMALL = Load(
    offered_bytes_per_s=100e6,
    duration_s=16,
    pretrigger_s=2,
    rack_count=4,
    servers_per_rack=3,
    storage_nodes_per_rack=2,
    slot_count=24,
    slot_capacity=3,
    busy_slot_count=1,
    link_bytes_per_s=1e9,
)
# The look-back is saved by then.
FAULT_TIME_S = 2.0


def list_owned_slots(world, node):
    return {slot.slot for slot in world.spec.slots if world.read_slot_record(slot.slot).owner.node == node}


def list_frontend_hosts(world):
    return {slot.frontend.host for slot in world.spec.slots}


async def pause_until_dump_end(world, elapsed_s):
    for _ in pause_control_plane(world):
        await asyncio.sleep(world.load.duration_s - elapsed_s)


def test_healthy_cluster_shares_nothing_and_changes_no_copyset():
    record = record_dump(replace(SMALL, offered_bytes_per_s=30e6, pretrigger_s=5, duration_s=12))
    assert len({(save.slot, save.writer, save.nodes) for save in record.saves}) == SMALL.slot_count
    assert (record.metrics.lost_s, record.compute_duplicate_fraction()) == ({}, 0)


async def drop_packets_to_frontends(world):
    await asyncio.sleep(FAULT_TIME_S)
    owner = world.read_slot_record(0).owner.node
    drop_packets(world, {get_host(world, owner)}, list_frontend_hosts(world), world.random.uniform(0.1, 0.15))
    peers, reports = world.daemons[owner].shell.peers, []
    relay_report = peers.relay_report
    peers.relay_report = lambda report, nodes: (reports.append(report), relay_report(report, nodes))
    await pause_until_dump_end(world, FAULT_TIME_S)
    return reports


def test_lossy_frontend_link_loses_nothing_without_a_control_plane():
    record = record_dump(replace(SMALL, duration_s=20), drop_packets_to_frontends)
    assert record.metrics.lost_s == {}
    assert record.find_peak_age() < 3
    assert {report.bottleneck for report in record.script_result} - {None} == {"reads"}


async def limit_link_of_one_server(world):
    """A server without storage receives each byte once and sends it twice."""
    await asyncio.sleep(FAULT_TIME_S)
    slots = list_owned_slots(world, "readout-r1-s2-0")
    rates = {slot.slot: slot.raw_bytes_per_s for slot in world.spec.slots}
    bytes_per_s = world.load.offered_bytes_per_s * sum(map(rates.get, slots)) / sum(rates.values())
    world.fabric.links["r1-s2"].bytes_per_s = 3 * bytes_per_s / 4
    leased_slots = {
        record.slot
        for record in world.read_table(SLOTS).values()
        if any(lease.writer.node == "readout-r1-s2-0" for lease in record.list_valid_leases())
    }
    return slots, leased_slots


def test_standbys_save_what_a_slow_link_cannot_and_no_other_slot_is_affected():
    record = record_dump(SMALL, limit_link_of_one_server)
    slots, leased_slots = record.script_result
    assert record.metrics.lost_s == {}
    assert record.find_peak_age(FAULT_TIME_S) < 2
    for slot in slots:
        first_help = next(save for save in record.saves if save.slot == slot and save.writer != "readout-r1-s2-0")
        assert first_help.time_s - FAULT_TIME_S < 1
    assert record.find_peak_age(FAULT_TIME_S, set(range(SMALL.slot_count)) - slots) < 0.3
    assert record.compute_duplicate_fraction() < 0.05
    # Each other slot of which the slow server is a writer may also get a new dormant lease.
    saving_writers = {(save.slot, save.writer) for save in record.saves}
    dormant_slots = {slot for slot, node in record.metrics.new_auxiliary_writers if (slot, node) not in saving_writers}
    assert record.metrics.new_epoch_count - len(dormant_slots & (leased_slots - slots)) <= 3 * len(slots)


@pytest.mark.xfail(
    reason="the slow server's other slots get new dormant leases too",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^over three new leases per owned slot"),
)
def test_slow_link_costs_at_most_three_leases_for_each_slot_of_its_server():
    record = record_dump(SMALL, limit_link_of_one_server)
    slots, _ = record.script_result
    lease_count = record.metrics.new_epoch_count
    assert lease_count <= 3 * len(slots), f"over three new leases per owned slot: {lease_count=}, {slots=}"


async def cut_node_then_lose_rack(world, node_index=2):
    """Cut an idle standby off from the node at `node_index` of its nodeset, and later make it take over.

    Return that node, and those that the standby considered unreachable before it needed any.
    """
    record = world.read_slot_record(0)
    standby, rack = record.find_lease(WriterRole.STANDBY), world.nodes[record.owner.node].server.rack
    host = get_host(world, standby.writer.node)
    replicas = standby.nodeset[node_index:] + standby.nodeset
    node = next(replica.node for replica in replicas if replica.rack != rack and get_host(world, replica.node) != host)
    for _ in cut_links(world, [host], [get_host(world, node)]):
        await asyncio.sleep(4)
        unreachable_nodes = world.daemons[standby.writer.node].shell.core.router.monitor.list_unreachable_nodes()
        for _ in cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == rack]):
            await pause_until_dump_end(world, 4)
    return node, unreachable_nodes


# The cut also hides an owner from the standby, which then saves that slot too, unless an orphan needs the room.
@pytest.mark.parametrize(
    ("node_index", "slot_capacity"),
    [
        pytest.param(0, 6, id="preferred"),
        pytest.param(2, 3, id="spare"),
        pytest.param(0, 3, id="preferred_without_room"),
    ],
)
def test_standby_avoids_a_node_that_it_cannot_reach(node_index, slot_capacity):
    script = partial(cut_node_then_lose_rack, node_index=node_index)
    record = record_dump(replace(SMALL, offered_bytes_per_s=30e6, slot_capacity=slot_capacity), script)
    cut_node, unreachable_nodes = record.script_result
    assert unreachable_nodes == [cut_node]
    assert record.metrics.lost_s == {}
    assert record.find_peak_age(FAULT_TIME_S) < 0.6


async def slow_down_one_nodeset(world):
    """Leave slot 0 a single fast disk. Return the slots that keep a fast copyset."""
    await asyncio.sleep(FAULT_TIME_S)
    records = world.read_table(SLOTS).values()
    nodesets = {record.slot: record.find_lease(WriterRole.OWNER).nodeset for record in records}
    slow_nodes = {replica.node for replica in nodesets[0][1:]}
    for node in slow_nodes:
        world.disk_limiters[node].bytes_per_s = 1e6
    await pause_until_dump_end(world, FAULT_TIME_S)
    for node in slow_nodes:
        world.disk_limiters[node].bytes_per_s = math.inf
    fast_counts = {slot: sum(replica.node not in slow_nodes for replica in nodesets[slot]) for slot in nodesets}
    return {slot for slot, fast_count in fast_counts.items() if fast_count >= world.spec.replica_count}


def test_helping_a_slot_with_slow_storage_does_not_hold_back_the_helpers_own_slots():
    record = record_dump(replace(SMALL, duration_s=10), slow_down_one_nodeset)
    assert record.script_result and record.find_peak_age(FAULT_TIME_S, record.script_result) < 3


async def lose_and_restore_rack(world):
    await asyncio.sleep(FAULT_TIME_S)
    for _ in cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == "r0"]):
        await asyncio.sleep(5)


def test_no_server_saves_more_slots_than_its_capacity():
    record = record_dump(replace(SMALL, offered_bytes_per_s=30e6, slot_capacity=2), lose_and_restore_rack)
    assert (record.count_peak_slots(), record.metrics.lost_s) == (2, {})


@pytest.mark.parametrize("seed_increment", [0, 303])
def test_slots_that_a_server_gives_up_count_against_its_capacity_until_their_claims_are_saved(seed_increment):
    """The links are saturated, so claims last long enough to overlap. With the second seed, a lease ends during one."""
    load = replace(SMALL, seed=SMALL.seed + seed_increment, link_bytes_per_s=80e6, pretrigger_s=5, duration_s=10)
    record = record_dump(load, lose_and_restore_rack)
    assert (record.count_peak_concurrent_slots(), record.metrics.lost_s) == (load.slot_capacity, {})


async def hide_one_owner_and_lose_another(world):
    """A standby with room for one more slot hears neither owner, and turns first to the one that is alive."""
    await asyncio.sleep(FAULT_TIME_S)
    hidden, lost = next(
        (first, second)
        for first, second in combinations(world.read_table(SLOTS).values(), 2)
        if first.find_writer(WriterRole.STANDBY) == second.find_writer(WriterRole.STANDBY)
        and first.owner != second.owner
    )
    hosts = [get_host(world, writer.node) for writer in (hidden.owner, hidden.find_writer(WriterRole.STANDBY))]
    for _ in pause_control_plane(world):
        for _ in cut_links(world, hosts[:1], hosts[1:]):
            await asyncio.sleep(1)
            for _ in cut_power(world, [lost.owner.node]):
                await asyncio.sleep(world.load.duration_s - FAULT_TIME_S - 1)


def test_full_standby_turns_to_an_orphan_before_it_overruns():
    record = record_dump(replace(SMALL, offered_bytes_per_s=30e6), hide_one_owner_and_lose_another)
    assert record.metrics.lost_s == {}
    assert record.metrics.min_ring_headroom_s > 2


async def lose_rack_without_control_plane(world):
    await asyncio.sleep(FAULT_TIME_S)
    for _ in cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == "r0"]):
        await pause_until_dump_end(world, FAULT_TIME_S)


def test_standby_without_room_still_saves_ticks_that_are_about_to_leave_the_ring():
    load = replace(SMALL, offered_bytes_per_s=30e6, slot_capacity=2, duration_s=20)
    record = record_dump(load, lose_rack_without_control_plane)
    assert record.metrics.lost_s == {}
    assert 2 < record.metrics.min_ring_headroom_s < 3.5
