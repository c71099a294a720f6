"""Scripted scenarios for the storage reconcilers, on the real daemons in virtual time."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.etcd.keys import DIRECTIVES, LOSSES, SEGMENTS, SLOTS, TRIMS, build_segment_key
from runctl.etcd.store import Transaction
from runctl.log.reader import LogReader
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.queries import GetHealth, GetLogLayouts, MoveSlots
from tests.simulation import scenario
from tests.simulation.commands import Operator, update_directives
from tests.simulation.world import FRONTEND, build_payload


def list_nodes(segment):
    return [replica.node for replica in segment.replicas]


def read_segment(world, segment):
    return world.read_table(SEGMENTS).get(build_segment_key(segment))


def read_open_segment(world):
    return world.read_table(SLOTS)[SLOTS.build_key(0)].chains[Stream.RAW].open_segment


def list_held_ranges(world, node, segment):
    return world.daemons[node].service.log.index.list_readable_ranges(segment.id)


async def get_storage_conditions(operator):
    conditions = (await operator.controller.call(GetHealth())).conditions
    return {condition.key for condition in conditions if condition.key.startswith("storage_")}


async def lose_sealed_segment(world, operator, segment):
    """With one replica wiped and the other down, only a declaration turns the segment into a gap."""
    wiped_node, down_node = list_nodes(segment)
    for node in (wiped_node, down_node):
        world.kill_node(node)
    world.disks[wiped_node].restore_snapshot({})
    world.start_node(wiped_node)
    await asyncio.sleep(15)
    assert "storage_unreadable" in await get_storage_conditions(operator)
    assert down_node in list_nodes(read_segment(world, segment))
    assert not world.read_table(LOSSES)

    update_directives(world, lost_nodes=(down_node,))
    await asyncio.sleep(5)
    loss = world.read_table(LOSSES)[LOSSES.build_key(0, Stream.RAW, segment.start_tick)]
    assert loss == Gap(segment.start_tick, max(loss.end_tick, segment.end_tick), GapReason.STORAGE_LOST)
    assert not await get_storage_conditions(operator)

    world.start_node(down_node)
    await asyncio.sleep(3)
    assert world.read_table(DIRECTIVES)[DIRECTIVES.prefix].lost_nodes == ()


async def keep_segment_on_failed_disk(world, operator, segment):
    """A node whose disk fails at start-up lists no segments, but may still hold them (S4)."""
    lost_node, failed_node = list_nodes(segment)
    for node in (lost_node, failed_node):
        world.kill_node(node)
    world.disks[failed_node].is_sync_failing = True
    world.start_node(failed_node)
    update_directives(world, lost_nodes=(lost_node,))
    await asyncio.sleep(5)
    assert not world.read_table(LOSSES)
    update_directives(world, lost_nodes=(lost_node, failed_node))
    await asyncio.sleep(3)
    assert world.read_table(LOSSES)[LOSSES.build_key(0, Stream.RAW, 0)].reason is GapReason.STORAGE_LOST


async def recover_from_replaced_replica(world, operator, segment):
    replaced_node = list_nodes(segment)[0]
    world.kill_node(replaced_node)
    await asyncio.sleep(3)
    assert await get_storage_conditions(operator) == {"storage_copy_missing"}
    assert read_segment(world, segment) == segment
    await asyncio.sleep(7)
    listed_nodes = list_nodes(read_segment(world, segment))
    assert replaced_node not in listed_nodes

    world.start_node(replaced_node)
    for node in listed_nodes:
        world.kill_node(node)
    await asyncio.sleep(10)
    repaired_nodes = list_nodes(read_segment(world, segment))
    assert len(repaired_nodes) == world.spec.replica_count and set(repaired_nodes).isdisjoint(listed_nodes)


async def salvage_partial_copy(world, operator, segment):
    """A copy of a damaged replica is readable, but is not a replica until the other one returns to complete it."""
    damaged_node, down_node = list_nodes(segment)
    damaged_tick = segment.end_tick - 10 * world.spec.grid_ticks
    for node in (damaged_node, down_node):
        world.kill_node(node)
    disk, payload = world.disks[damaged_node], build_payload(0, Stream.RAW, damaged_tick)
    disk.restore_snapshot({name: data.partition(payload)[0] for name, data in disk.take_snapshot().items()})
    world.start_node(damaged_node)
    await asyncio.sleep(10)
    [new_node] = [
        node for node in world.disks.keys() - {damaged_node, down_node} if list_held_ranges(world, node, segment)
    ]
    assert read_segment(world, segment).replicas == segment.replicas

    world.kill_node(damaged_node)
    layouts = await operator.controller.call(GetLogLayouts())
    chunks = await LogReader(operator.peers).read_chunks(layouts, layouts.layouts[0], 0, damaged_tick, 2**20)
    assert any(chunk.fragment_count for chunk in chunks)

    world.start_node(down_node)
    await asyncio.sleep(10)
    repaired = read_segment(world, segment)
    assert (list_nodes(repaired), repaired.partial_nodes) == ([down_node, new_node], ())
    assert list_held_ranges(world, new_node, segment) == [(segment.start_tick, segment.end_tick)]


async def keep_unlisted_segment_until_trimmed(world, operator, segment):
    key = build_segment_key(segment)
    world.store.apply_transaction(Transaction({}, deletes=[key]))
    await asyncio.sleep(10)
    assert all(list_held_ranges(world, node, segment)[0][0] == segment.start_tick for node in list_nodes(segment))

    puts = {key: SEGMENTS.encode(segment), TRIMS.build_key(0, Stream.RAW): TRIMS.encode(segment.end_tick)}
    # A node that is down during the trim gets it later.
    late_node = list_nodes(segment)[0]
    world.kill_node(late_node)
    world.store.apply_transaction(Transaction({}, puts))
    await asyncio.sleep(3)
    world.start_node(late_node)
    await asyncio.sleep(3)
    assert read_segment(world, segment) is None
    for node in list_nodes(segment):
        assert all(start_tick >= segment.end_tick for start_tick, _ in list_held_ranges(world, node, segment))


async def lose_partly_archived_open_segment(world, operator, segment, declaration_delay_s=3):
    open_segment = read_open_segment(world)
    trimmed_tick = open_segment.start_tick + 2 * world.spec.grid_ticks
    world.store.apply_transaction(Transaction({}, {TRIMS.build_key(0, Stream.RAW): TRIMS.encode(trimmed_tick)}))
    await asyncio.sleep(world.spec.ring_depth_s)
    for node in [*list_nodes(open_segment), world.read_table(SLOTS)[SLOTS.build_key(0)].owner.node]:
        world.kill_node(node)
    failure_tick = world.get_present_tick()
    await asyncio.sleep(declaration_delay_s)
    update_directives(world, lost_nodes=tuple(list_nodes(open_segment)))
    await asyncio.sleep(5)
    losses = [gap for key, gap in world.read_table(LOSSES).items() if key.startswith(LOSSES.build_key(0, Stream.RAW))]
    assert [(gap.start_tick, gap.reason) for gap in losses] == [(trimmed_tick, GapReason.STORAGE_LOST)]
    assert losses[0].end_tick < failure_tick - to_ticks(world.spec.ring_depth_s - 2)


async def lose_open_segment_while_ring_reads_are_slow(world, operator, segment):
    """The spool's first ticks leave the ring before they are read. They had been saved, so they are no overrun."""
    for name in world.list_names(NodeKind.READOUT):
        world.fabric.extra_delays_s[world.nodes[name].address.host, FRONTEND.host] = 0.2
    await lose_partly_archived_open_segment(world, operator, segment)


async def lose_open_segment_before_takeover(world, operator, segment):
    await lose_partly_archived_open_segment(world, operator, segment, declaration_delay_s=0)


async def repair_loss_record(world, operator, segment):
    """After a rollback of etcd, the log is the only record of a loss."""
    await lose_partly_archived_open_segment(world, operator, segment)
    [bridge] = [
        item
        for item in world.read_table(SEGMENTS).values()
        if (item.id.slot, item.id.stream, item.start_tick) == (0, Stream.RAW, segment.end_tick)
    ]
    node = list_nodes(bridge)[0]
    expected_ranges = list_held_ranges(world, node, bridge)
    world.kill_node(node)
    world.disks[node].restore_snapshot({})
    world.start_node(node)
    await asyncio.sleep(5)
    assert list_held_ranges(world, node, bridge) == expected_ranges != []


async def replace_failed_disk(world, operator, segment):
    failed_node = list_nodes(read_open_segment(world))[0]
    world.disks[failed_node].is_sync_failing = True
    await asyncio.sleep(8)
    assert await get_storage_conditions(operator) == {"storage_failed"}
    for listed in [read_open_segment(world), *world.read_table(SEGMENTS).values()]:
        assert failed_node not in list_nodes(listed)


async def avoid_slow_disk(world, operator, segment):
    """The disk is slow, but within the append timeout."""
    slow_node = list_nodes(read_open_segment(world))[0]
    world.disks[slow_node].get_latency = lambda: 0.06
    await asyncio.sleep(5)
    assert await get_storage_conditions(operator) == {"storage_slow"}
    assert slow_node not in list_nodes(read_open_segment(world))


@pytest.mark.parametrize(
    "play_script",
    [
        lose_sealed_segment,
        keep_segment_on_failed_disk,
        recover_from_replaced_replica,
        salvage_partial_copy,
        keep_unlisted_segment_until_trimmed,
        lose_partly_archived_open_segment,
        lose_open_segment_while_ring_reads_are_slow,
        lose_open_segment_before_takeover,
        repair_loss_record,
        replace_failed_disk,
        avoid_slow_disk,
    ],
)
def test_storage_scenario(play_script):
    async def play_scenario(world, *_):
        assert world.spec.replica_count == 2
        operator = Operator(world)
        await world.boot()
        await scenario.wait_until_capturing(world, operator)
        await operator.start_run()
        await asyncio.sleep(2)
        await operator.controller.call(MoveSlots([0], None, "operator"))
        await asyncio.sleep(1)
        [segment] = [segment for segment in world.read_table(SEGMENTS).values() if segment.id.slot == 0]
        await play_script(world, operator, segment)

    result = scenario.run_seed(
        1, is_tolerated=True, mutate=patch.object(scenario, "play_scenario", play_scenario).start
    )
    assert not result.failure, result.failure
