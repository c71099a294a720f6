"""A slot whose owner and standby are both slow gets a third writer that is not. The cluster is that of `small`."""

import asyncio
from dataclasses import replace

import pytest

from runctl.etcd.keys import SLOTS
from runctl.model.leases import WriterRole
from tests.simulation.faults import cut_power
from tests.simulation.shared_dump import drop_packets, record_dump
from tests.simulation.test_sharing import FAULT_TIME_S, SMALL, list_frontend_hosts

# Two racks have room for every slot.
ROOMY = replace(SMALL, duration_s=20, slot_capacity=6)
LOSSY_RACKS = {"r2", "r3"}
# The busiest slot has 11.5 MB/s, and each of its writers has other slots too.
SLOW_BYTES_PER_S = 3e6


def list_writer_racks(world, record):
    return [world.nodes[lease.writer.node].server.rack for lease in record.list_valid_leases()]


async def drop_packets_of_two_racks(world):
    """Return the rack of the first auxiliary writer of each slot that had no writer outside the lossy racks."""
    await asyncio.sleep(FAULT_TIME_S)
    records = world.read_table(SLOTS).values()
    slots = [record.slot for record in records if LOSSY_RACKS.issuperset(list_writer_racks(world, record))]
    hosts = {server.host for server in world.spec.servers}
    lossy_hosts = {server.host for server in world.spec.servers if server.rack in LOSSY_RACKS}
    drop_packets(world, lossy_hosts, hosts | list_frontend_hosts(world), 0.15)
    racks = {}
    for _ in range(4 * round(world.load.duration_s - FAULT_TIME_S)):
        await asyncio.sleep(0.25)
        for slot in slots:
            if writer := world.read_slot_record(slot).find_writer(WriterRole.AUXILIARY):
                racks.setdefault(slot, world.nodes[writer.node].server.rack)
    return set(racks.values())


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.usefixtures("no_dormant_leases")
def test_two_lossy_racks_lose_nothing_when_the_others_have_room(seed):
    record = record_dump(replace(ROOMY, seed=seed), drop_packets_of_two_racks)
    assert record.metrics.lost_s == {}
    assert record.find_peak_age() < 5
    assert record.script_result and record.script_result.isdisjoint(LOSSY_RACKS)


@pytest.mark.parametrize("seed", range(2))
def test_two_lossy_racks_lose_nothing_with_dormant_writers(seed):
    record = record_dump(replace(ROOMY, seed=seed), drop_packets_of_two_racks)
    assert record.metrics.lost_s == {}
    assert record.find_peak_age() < 5


async def drop_packets_with_saturated_controller(world):
    world.work_item_cost_s = 0.01
    racks = await drop_packets_of_two_racks(world)
    world.work_item_cost_s = 0.0
    return racks


@pytest.mark.usefixtures("no_dormant_leases")
def test_controller_whose_reports_queue_up_still_grants_auxiliary_writers():
    record = record_dump(ROOMY, drop_packets_with_saturated_controller)
    assert record.metrics.lost_s == {}
    assert record.script_result


def test_two_lossy_racks_lose_nothing_with_dormant_writers_and_a_controller_whose_reports_queue_up():
    assert record_dump(ROOMY, drop_packets_with_saturated_controller).metrics.lost_s == {}


async def slow_down_three_writers(world):
    """Slow down the busiest slot's owner and standby, and then its first auxiliary writer."""
    await asyncio.sleep(FAULT_TIME_S)
    slot = max(world.spec.slots, key=lambda spec: spec.raw_bytes_per_s).slot
    for role in (WriterRole.OWNER, WriterRole.STANDBY, WriterRole.AUXILIARY):
        async with asyncio.timeout(5):
            while (writer := world.read_slot_record(slot).find_writer(role)) is None:
                await asyncio.sleep(0.01)
        world.fabric.cpus[writer.node].bytes_per_s = SLOW_BYTES_PER_S


def test_slow_auxiliary_writer_is_replaced_before_anything_is_lost():
    record = record_dump(ROOMY, slow_down_three_writers)
    assert record.metrics.lost_s == {}
    assert record.metrics.min_ring_headroom_s > 2


async def slow_down_one_nodeset(world):
    """Leave slot 0 one fast storage node. Every rack has another node, which is fast too."""
    await asyncio.sleep(FAULT_TIME_S)
    for replica in world.read_slot_record(0).find_lease(WriterRole.OWNER).nodeset[1:]:
        world.disk_limiters[replica.node].bytes_per_s = SLOW_BYTES_PER_S


def test_auxiliary_writer_bypasses_a_nodeset_without_a_fast_copyset():
    record = record_dump(ROOMY, slow_down_one_nodeset)
    assert record.metrics.lost_s == {}
    assert record.metrics.min_ring_headroom_s > 0


async def lose_both_writers_of_one_slot(world):
    """Return the time from the power loss to the grant of an auxiliary lease."""
    await asyncio.sleep(0.5)
    record, fault_time = world.read_slot_record(0), world.loop.time()
    for _ in cut_power(world, [record.owner.node, record.find_writer(WriterRole.STANDBY).node]):
        while world.read_slot_record(0).last_epoch == record.last_epoch:
            await asyncio.sleep(0.01)
        grant_delay_s = world.loop.time() - fault_time
        await asyncio.sleep(5)
    return grant_delay_s


def test_slot_without_writers_gets_one_within_1_s_while_every_process_is_behind_in_a_lookback(has_dormant_leases):
    load = replace(ROOMY, pretrigger_s=5, duration_s=8, busy_slot_count=0, link_bytes_per_s=100e6)
    record = record_dump(load, lose_both_writers_of_one_slot)
    # A dormant writer has its lease already.
    assert has_dormant_leases or record.script_result < 1
    assert record.metrics.lost_s == {}
