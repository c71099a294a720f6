"""Scripted scenarios for the repair reconciler, on the real daemons in virtual time."""

import asyncio
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES, EXTENTS, LOSSES, SPEC, TRIMS
from runctl.etcd.store import MAX_OPERATION_COUNT, Transaction
from runctl.frontend.cluster_clock import ClusterClock
from runctl.log.commit import MAX_CHANGE_COUNT
from runctl.log.reader import LogReader
from runctl.model.extents import Extent, clip_extents, list_extent_ranges
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.ticks import MAX_TICK, clip_ranges, to_ticks
from runctl.protocol.maintenance import CheckDeclareLost
from runctl.protocol.queries import GetHealth, GetLogLayouts, MoveSlots
from tests.simulation import scenario
from tests.simulation.commands import Operator, update_directives
from tests.simulation.test_fencing_rules import cut_nodes
from tests.simulation.virtual_cluster import FRONTEND, build_payload, use_two_replicas

LOG = (0, Stream.RAW)
# A run of 10,000 fragments would take minutes, so two tests divide the limits of a transaction by this.
LIMIT_DIVISOR = 200


def list_nodes(extent):
    return [replica.node for replica in extent.replicas]


def read_values(cluster, table, log=LOG):
    return [value for key, value in cluster.read_table(table).items() if key.startswith(table.build_key(*log))]


def read_extents(cluster):
    return [extent for page in read_values(cluster, EXTENTS) for extent in page]


def read_parts(cluster, extent):
    return clip_extents(read_extents(cluster), extent.start_tick, extent.end_tick)


def read_listed_nodes(cluster, extent):
    return {node for part in read_parts(cluster, extent) for node in list_nodes(part)}


def list_held_ranges(cluster, node, extent):
    held = cluster.daemons[node].service.log.index.describe_log(LOG).held
    return clip_ranges(list_extent_ranges(held), extent.start_tick, extent.end_tick)


def remove_duplicated_tail(cluster, extent):
    """During a move, the new owner may also save the last ticks of `extent`, on other nodes."""
    other_nodes = cluster.disks.keys() - list_nodes(extent)
    start_ticks = [start_tick for node in other_nodes for start_tick, _ in list_held_ranges(cluster, node, extent)]
    return replace(extent, end_tick=min([extent.end_tick, *start_ticks]))


def restart_with_disk(cluster, node, files):
    cluster.kill_node(node)
    cluster.damaged_nodes.append(node)
    cluster.disks[node].restore_snapshot(files)
    cluster.start_node(node)


def trim_log(cluster, tick):
    cluster.store.apply_transaction(Transaction({}, {TRIMS.build_key(*LOG): TRIMS.encode(tick)}))


async def fetch_last_extent(operator):
    return (await operator.controller.call(GetLogLayouts(slots=[0]))).layouts[0].extents[-1]


async def get_storage_conditions(operator):
    conditions = (await operator.controller.call(GetHealth())).conditions
    return {condition.key for condition in conditions if condition.key.startswith("storage_")}


async def lose_committed_extent(cluster, operator, extent):
    """With one replica wiped and the other down, only a declaration turns the extent into a gap."""
    wiped_node, down_node = list_nodes(extent)
    lost_end_tick = remove_duplicated_tail(cluster, extent).end_tick
    cluster.kill_node(down_node)
    restart_with_disk(cluster, wiped_node, {})
    await asyncio.sleep(15)
    assert "storage_unreadable" in await get_storage_conditions(operator)
    assert down_node in read_listed_nodes(cluster, extent)
    assert not cluster.read_table(LOSSES)

    update_directives(cluster, lost_nodes=(down_node,))
    await asyncio.sleep(5)
    loss = read_values(cluster, LOSSES)[0]
    expected_end_tick = lost_end_tick if lost_end_tick < extent.end_tick else max(loss.end_tick, extent.end_tick)
    assert loss == Gap(extent.start_tick, expected_end_tick, GapReason.STORAGE_LOST)
    assert not await get_storage_conditions(operator)

    cluster.start_node(down_node)
    await asyncio.sleep(3)
    assert cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix].lost_nodes == ()


async def keep_extent_on_failed_disk(cluster, operator, extent):
    """A node whose disk fails at start-up lists no ticks, but may still hold them."""
    lost_node, failed_node = list_nodes(extent)
    for node in (lost_node, failed_node):
        cluster.kill_node(node)
    cluster.disks[failed_node].is_sync_failing = True
    cluster.start_node(failed_node)
    update_directives(cluster, lost_nodes=(lost_node,))
    await asyncio.sleep(cluster.spec.ring_depth_s + 1)
    assert not cluster.read_table(LOSSES)
    update_directives(cluster, lost_nodes=(lost_node, failed_node))
    await asyncio.sleep(3)
    assert cluster.read_table(LOSSES)[LOSSES.build_key(*LOG, extent.start_tick)].reason is GapReason.STORAGE_LOST


async def recover_from_replaced_replica(cluster, operator, extent):
    replaced_node, extent = list_nodes(extent)[0], remove_duplicated_tail(cluster, extent)
    # No copy can be made while the storage nodes cannot reach each other.
    with cut_nodes(cluster, cluster.disks, cluster.disks):
        cluster.kill_node(replaced_node)
        await asyncio.sleep(3)
        assert await get_storage_conditions(operator) == {"storage_copy_missing"}
        conditions = (await operator.controller.call(GetHealth())).conditions
        assert ("storage_copy_missing", Health.AT_RISK) in [(item.key, item.health) for item in conditions]
        assert read_parts(cluster, extent) == [extent]
    await asyncio.sleep(7)
    listed_nodes = read_listed_nodes(cluster, extent)
    assert replaced_node not in listed_nodes

    cluster.start_node(replaced_node)
    for node in sorted(listed_nodes):
        cluster.kill_node(node)
    await asyncio.sleep(10)
    repaired_nodes = read_listed_nodes(cluster, extent)
    assert len(repaired_nodes) == cluster.spec.replica_count and repaired_nodes.isdisjoint(listed_nodes)


async def salvage_partial_copy(cluster, operator, extent):
    """What a damaged replica has is copied. For the rest, the other replica stays listed until it returns."""
    damaged_node, down_node = list_nodes(extent)
    damaged_tick = extent.end_tick - 10 * cluster.spec.grid_ticks
    cluster.kill_node(down_node)
    files, payload = cluster.disks[damaged_node].take_snapshot(), build_payload(*LOG, damaged_tick)
    restart_with_disk(cluster, damaged_node, {name: data.partition(payload)[0] for name, data in files.items()})
    await asyncio.sleep(10)
    [damaged_part] = clip_extents(read_parts(cluster, extent), damaged_tick, damaged_tick + 1)
    assert damaged_part.replicas == extent.replicas

    cluster.kill_node(damaged_node)
    layouts, reader = await operator.controller.call(GetLogLayouts()), LogReader(operator.peers)
    chunks = await reader.read_chunks(layouts, layouts.layouts[0], extent.start_tick, damaged_tick, 2**20)
    assert any(chunk.fragment_count for chunk in chunks)

    cluster.start_node(down_node)
    await asyncio.sleep(10)
    assert damaged_node not in read_listed_nodes(cluster, extent)
    check_copies(cluster, extent, 2)


def check_copies(cluster, extent, expected_count):
    parts = read_parts(cluster, extent)
    assert sum(part.end_tick - part.start_tick for part in parts) == extent.end_tick - extent.start_tick
    for part in parts:
        held = [list_held_ranges(cluster, node, part) for node in list_nodes(part)]
        assert held == [[(part.start_tick, part.end_tick)]] * expected_count


async def refill_wiped_replica_of_uncommitted_extent(cluster, operator, _extent):
    extent = await fetch_last_extent(operator)
    restart_with_disk(cluster, list_nodes(extent)[0], {})
    await asyncio.sleep(5)
    check_copies(cluster, extent, 2)


async def raise_replica_count(cluster, operator, extent):
    last_extent, spec = await fetch_last_extent(operator), replace(cluster.spec, generation=2, replica_count=3)
    cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))
    await asyncio.sleep(5)
    check_copies(cluster, replace(extent, end_tick=last_extent.end_tick), 3)


async def keep_unlisted_ticks_until_trimmed(cluster, operator, extent):
    key = EXTENTS.build_key(*LOG, extent.start_tick)
    page = cluster.store.entries[key].value
    cluster.store.apply_transaction(Transaction({}, deletes=[key]))
    await asyncio.sleep(10)
    for node in list_nodes(extent):
        assert list_held_ranges(cluster, node, extent) == [(extent.start_tick, extent.end_tick)]

    cluster.store.apply_transaction(Transaction({}, {key: page}))
    # A node that is down during the trim gets it later.
    late_node = list_nodes(extent)[0]
    cluster.kill_node(late_node)
    trim_log(cluster, extent.end_tick)
    await asyncio.sleep(3)
    cluster.start_node(late_node)
    await asyncio.sleep(3)
    assert read_parts(cluster, extent) == []
    assert not any(list_held_ranges(cluster, node, extent) for node in list_nodes(extent))


async def lose_partly_archived_copyset_with_its_owner(cluster, operator, extent, declaration_delay_s=3):
    lost_nodes = list_nodes(await fetch_last_extent(operator))
    trimmed_tick = cluster.read_slot_record(0).logs[Stream.RAW].final_tick
    trim_log(cluster, trimmed_tick)
    await asyncio.sleep(cluster.spec.ring_depth_s)
    for node in [*lost_nodes, cluster.read_slot_record(0).owner.node]:
        cluster.kill_node(node)
    failure_tick = cluster.get_present_tick()
    await asyncio.sleep(declaration_delay_s)
    update_directives(cluster, lost_nodes=tuple(lost_nodes))
    await asyncio.sleep(5)
    losses = read_values(cluster, LOSSES)
    assert [(gap.start_tick, gap.reason) for gap in losses] == [(trimmed_tick, GapReason.STORAGE_LOST)]
    assert losses[0].end_tick < failure_tick - to_ticks(cluster.spec.ring_depth_s - 2)


async def lose_copyset_while_ring_reads_are_slow(cluster, operator, extent):
    """Some ticks leave the ring before they are read again. They had been saved, so they are no overrun."""
    for name in cluster.list_names(NodeKind.READOUT):
        cluster.fabric.extra_delays_s[cluster.nodes[name].address.host, FRONTEND.host] = 0.2
    await lose_partly_archived_copyset_with_its_owner(cluster, operator, extent)


async def lose_copyset_before_takeover(cluster, operator, extent):
    await lose_partly_archived_copyset_with_its_owner(cluster, operator, extent, declaration_delay_s=0)


async def keep_declaration_while_a_retired_lease_is_undecided(cluster, operator, _extent):
    lease = cluster.read_slot_record(0).find_lease(WriterRole.OWNER)
    declared_node, down_node, *_ = (replica.node for replica in lease.nodeset)
    for node in (declared_node, down_node):
        cluster.kill_node(node)
    # No other node could replace these two, so only a move retires the lease.
    await operator.controller.call(MoveSlots([0], None, "operator"))
    await asyncio.sleep(5)
    assert 0 in (await operator.controller.call(CheckDeclareLost(cluster.nodes[declared_node].server.name))).slots
    update_directives(cluster, lost_nodes=(declared_node,))
    for node, expected_nodes in ((declared_node, (declared_node,)), (down_node, ())):
        cluster.start_node(node)
        await asyncio.sleep(5)
        assert cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix].lost_nodes == expected_nodes
    assert not cluster.read_table(LOSSES)


async def replace_failed_disk(cluster, operator, _extent):
    failed_node = list_nodes(await fetch_last_extent(operator))[0]
    cluster.disks[failed_node].is_sync_failing = True
    await asyncio.sleep(8)
    assert await get_storage_conditions(operator) == {"storage_failed"}
    for layout in (await operator.controller.call(GetLogLayouts())).layouts:
        assert not any(failed_node in list_nodes(extent) for extent in layout.extents)


async def avoid_slow_disk(cluster, operator, _extent):
    slow_node = list_nodes(await fetch_last_extent(operator))[0]
    cluster.disks[slow_node].get_latency = lambda: 0.06
    await asyncio.sleep(5)
    assert await get_storage_conditions(operator) == {"storage_slow"}
    assert slow_node not in list_nodes(await fetch_last_extent(operator))


@pytest.mark.parametrize(
    "play_script",
    [
        lose_committed_extent,
        keep_extent_on_failed_disk,
        recover_from_replaced_replica,
        salvage_partial_copy,
        refill_wiped_replica_of_uncommitted_extent,
        raise_replica_count,
        keep_unlisted_ticks_until_trimmed,
        lose_partly_archived_copyset_with_its_owner,
        lose_copyset_while_ring_reads_are_slow,
        lose_copyset_before_takeover,
        keep_declaration_while_a_retired_lease_is_undecided,
        replace_failed_disk,
        avoid_slow_disk,
    ],
)
def test_storage_scenario(play_script):
    run_storage_script(play_script)


def run_storage_script(play_script):
    async def play_scenario(cluster, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.start_run()
        while not cluster.read_slot_record(0).logs[Stream.RAW].final_tick > cluster.get_oldest_tick():
            await asyncio.sleep(2)
        await operator.controller.call(MoveSlots([0], None, "operator"))
        await asyncio.sleep(1)
        await play_script(cluster, operator, read_extents(cluster)[0])

    result = scenario.run_seed(
        1,
        is_tolerated=True,
        mutate=patch.object(scenario, "play_scenario", play_scenario).start,
        edit_spec=use_two_replicas,
    )
    assert not result.failure, result.failure


def split_into_keys(cluster, extent):
    """Store each fragment of the log's first extent under its own key, as format version 2 could."""
    grid_ticks, page = cluster.spec.grid_ticks, read_values(cluster, EXTENTS)[0]
    # The order of the replicas alternates, so that no two parts can be merged.
    parts = [
        Extent(tick, tick + grid_ticks, extent.epoch, extent.replicas[:: -1 if index % 2 else 1])
        for index, tick in enumerate(range(extent.start_tick, extent.end_tick, grid_ticks))
    ]
    assert len(parts) > MAX_OPERATION_COUNT // LIMIT_DIVISOR
    parts += clip_extents(page, extent.end_tick, MAX_TICK)
    puts = {EXTENTS.build_key(*LOG, part.start_tick): msgspec.json.encode(part) for part in parts}
    cluster.store.apply_transaction(Transaction({}, puts))


async def repair_extents(cluster, extent):
    cluster.kill_node(list_nodes(extent)[0])
    await asyncio.sleep(8)
    assert list_nodes(extent)[0] not in read_listed_nodes(cluster, extent)
    check_copies(cluster, extent, 2)


async def declare_extents_lost(cluster, extent):
    for node in list_nodes(extent):
        cluster.kill_node(node)
    update_directives(cluster, lost_nodes=tuple(list_nodes(extent)))
    await asyncio.sleep(8)
    loss = read_values(cluster, LOSSES)[0]
    assert (loss.start_tick, loss.reason) == (extent.start_tick, GapReason.STORAGE_LOST)
    assert loss.end_tick >= extent.end_tick and not read_parts(cluster, extent)


def test_declaration_without_a_trusted_clock_gives_up_no_tick_that_the_ring_holds(monkeypatch):
    async def play_script(cluster, operator, _extent):
        monkeypatch.setattr(ClusterClock, "get_passed_tick", lambda *_: None)
        extent = await fetch_last_extent(operator)
        for node in [*list_nodes(extent), *cluster.list_names(NodeKind.READOUT)]:
            cluster.kill_node(node)
        update_directives(cluster, lost_nodes=tuple(list_nodes(extent)))
        for _ in range(round(20 * cluster.spec.ring_depth_s)):
            await asyncio.sleep(0.1)
            assert all(loss.end_tick <= cluster.get_oldest_tick() for loss in read_values(cluster, LOSSES))
        assert {loss.reason for loss in read_values(cluster, LOSSES)} == {GapReason.STORAGE_LOST}
        for node in cluster.list_names(NodeKind.READOUT):
            cluster.start_node(node)
        monkeypatch.undo()

    run_storage_script(play_script)


@pytest.mark.parametrize("change_extents", [repair_extents, declare_extents_lost])
def test_more_extents_change_than_one_transaction_holds(change_extents, monkeypatch):
    async def play_script(cluster, _operator, extent):
        split_into_keys(cluster, extent)
        extent = remove_duplicated_tail(cluster, extent)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        monkeypatch.setattr("runctl.etcd.store.MAX_OPERATION_COUNT", MAX_OPERATION_COUNT // LIMIT_DIVISOR)
        for module in ("runctl.log.commit", "runctl.slot_control.storage.inventory"):
            monkeypatch.setattr(f"{module}.MAX_CHANGE_COUNT", MAX_CHANGE_COUNT // LIMIT_DIVISOR)
        await change_extents(cluster, extent)

    run_storage_script(play_script)
