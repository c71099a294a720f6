"""Writers share a slot's work by progress. The cluster has the servers and slots of the `small` profile."""

import asyncio
from dataclasses import replace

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
    peers, reports = world.daemons[owner].slots.peers, []
    relay_report = peers.relay_report
    peers.relay_report = lambda report: (reports.append(report), relay_report(report))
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
    return slots


def test_standbys_save_what_a_slow_link_cannot_and_no_other_slot_is_affected():
    record = record_dump(SMALL, limit_link_of_one_server)
    slots = record.script_result
    assert record.metrics.lost_s == {}
    assert record.find_peak_age(FAULT_TIME_S) < 2
    for slot in slots:
        first_help = next(save for save in record.saves if save.slot == slot and save.writer != "readout-r1-s2-0")
        assert first_help.age_s < 1.5
    assert record.find_peak_age(FAULT_TIME_S, set(range(SMALL.slot_count)) - slots) < 0.3
    assert record.compute_duplicate_fraction() < 0.05
    assert record.metrics.new_epoch_count <= 3 * len(slots)


async def cut_spare_node_then_lose_rack(world):
    """Without the owner's rack, the first node that the standby would turn to is the one that it cannot reach."""
    record = world.read_slot_record(0)
    standby, rack = record.find_lease(WriterRole.STANDBY), world.nodes[record.owner.node].server.rack
    spare = next(replica for replica in standby.nodeset[standby.replica_count :] if replica.rack != rack)
    for _ in cut_links(world, [get_host(world, standby.writer.node)], [get_host(world, spare.node)]):
        await asyncio.sleep(4)
        for _ in cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == rack]):
            await pause_until_dump_end(world, 4)


def test_standby_avoids_a_spare_node_that_it_cannot_reach():
    record = record_dump(replace(SMALL, offered_bytes_per_s=30e6), cut_spare_node_then_lose_rack)
    assert record.metrics.lost_s == {}
    assert record.find_peak_age(FAULT_TIME_S) < 0.6


async def lose_and_restore_rack(world):
    await asyncio.sleep(FAULT_TIME_S)
    for _ in cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == "r0"]):
        await asyncio.sleep(5)


def test_no_server_saves_more_slots_than_its_capacity():
    record = record_dump(replace(SMALL, offered_bytes_per_s=30e6, slot_capacity=2), lose_and_restore_rack)
    assert (record.count_peak_slots(), record.metrics.lost_s) == (2, {})
