"""For each safety rule, an order of events in which only that rule protects the log. `test_mutations.py` uses them too.

These outages outlast the ring, so they may cost data that was never saved.
"""

import asyncio
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import pytest

from runctl.etcd.keys import EXTENTS, LOSSES
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.schedule import Window
from runctl.model.ticks import MAX_TICK, MIN_TICK, floor_to_grid, to_ticks
from runctl.protocol.storage import Fence, FenceEntry, ReadLog
from runctl.protocol.windows import SetWindows
from runctl.slot_control.logs.fences import FenceSender
from tests.simulation import faults, scenario
from tests.simulation.faults import restart_nodes
from tests.simulation.virtual_cluster import GRID_TICKS, build_payload

cut_power = contextmanager(faults.cut_power)


@contextmanager
def cut_nodes(cluster, names, other_names):
    yield from faults.cut_links(
        cluster, *([faults.get_host(cluster, name) for name in side] for side in (names, other_names))
    )


def cut_writers(cluster, kind):
    return cut_nodes(cluster, cluster.list_names(NodeKind.READOUT), cluster.list_names(kind))


def is_listed(cluster, lease):
    return lease.epoch in [other.epoch for other in cluster.read_slot_record(1).leases]


async def wait_until(condition, timeout_s=15):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


async def deliver_appends_after_their_loss_is_committed(cluster, operator):
    """No writer can be replaced, so only the fence's tick refuses the appends."""
    with cut_writers(cluster, NodeKind.CONTROLLER):
        with cut_writers(cluster, NodeKind.STORAGE):
            await wait_until(lambda: cluster.read_table(LOSSES))
        await asyncio.sleep(4)


async def grant_new_epoch_to_writer_that_holds_lost_ticks(cluster, operator):
    """The restarted nodes have forgotten the fence, so only the epoch's first tick keeps the ticks from being saved."""
    with cut_writers(cluster, NodeKind.CONTROLLER), cut_writers(cluster, NodeKind.STORAGE):
        await asyncio.sleep(0.5)
        await operator.stop_run()
        await asyncio.sleep(cluster.spec.ring_depth_s + 3)
        assert cluster.read_table(LOSSES)
        restart_nodes(cluster, cluster.disks)
    await asyncio.sleep(4)


async def deliver_old_fence_before_retired_owner_returns(cluster, operator):
    record = cluster.read_slot_record(1)
    lease, ticks = record.find_lease(WriterRole.OWNER), dict.fromkeys(record.logs, MIN_TICK)
    with cut_nodes(cluster, [record.owner.node], [name for name in cluster.nodes if name not in cluster.disks]):
        with cut_nodes(cluster, [record.owner.node], cluster.disks):
            await wait_until(lambda: not is_listed(cluster, lease))
            for name in cluster.disks:
                fence = Fence([FenceEntry(1, record.list_retired_epochs(), ticks, ticks)])
                await operator.peers.call(cluster.nodes[name].address, fence, 1.0)
        await asyncio.sleep(4)
    assert any(cluster.daemons[name].service.stale_write_count for name in cluster.disks)


async def restart_copyset_of_retired_owner(cluster, reaches_fenced_nodes):
    """The owner then reaches only the restarted nodes, and no controller repeats the fence."""
    lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
    owner, *copyset = faults.list_slot_nodes(cluster)
    fenced_nodes = [name for name in cluster.disks if name not in copyset]
    with cut_nodes(cluster, [owner], [name for name in cluster.nodes if name not in copyset]):
        with cut_nodes(cluster, [owner], copyset):
            await wait_until(lambda: not is_listed(cluster, lease))
        with cut_nodes(cluster, copyset, cluster.list_names(NodeKind.CONTROLLER)):
            with cut_nodes(cluster, copyset, [] if reaches_fenced_nodes else fenced_nodes):
                restart_nodes(cluster, copyset)
                await asyncio.sleep(5)
            await asyncio.sleep(2)


async def restart_copyset_before_retired_owner_returns(cluster, operator):
    await restart_copyset_of_retired_owner(cluster, reaches_fenced_nodes=False)


async def rejoin_copyset_before_retired_owner_returns(cluster, operator):
    await restart_copyset_of_retired_owner(cluster, reaches_fenced_nodes=True)


async def rejoin_between_the_answers_to_a_fence(cluster, operator):
    """One node answers, restarts and rejoins before the fence reaches the others. Its copyset then gets no more."""
    owner, *copyset = faults.list_slot_nodes(cluster)
    first_node = copyset[0]
    lease, fence_node = cluster.read_slot_record(1).find_lease(WriterRole.OWNER), FenceSender._fence_node
    has_rejoined, has_ended = asyncio.Event(), asyncio.Event()

    async def fence_in_order(sender, node, fences):
        if node != first_node or get_fences() is not first_table:
            await (has_ended if node in copyset else has_rejoined).wait()
        await fence_node(sender, node, fences)

    def get_fences():
        return cluster.daemons[first_node].service.fences

    first_table = get_fences()
    other_names = [name for name in cluster.nodes if name not in copyset]
    with patch.object(FenceSender, "_fence_node", fence_in_order), ExitStack() as cuts:
        cuts.enter_context(cut_nodes(cluster, [owner], other_names))
        with cut_nodes(cluster, [owner], copyset):
            await wait_until(lambda: get_fences().is_retired(1, lease.epoch))
            await asyncio.sleep(0.02)
            restart_nodes(cluster, [first_node])
            await asyncio.sleep(3)
            # The copyset would otherwise learn the fence from its peers.
            cuts.enter_context(cut_nodes(cluster, copyset, [name for name in cluster.disks if name not in copyset]))
            has_rejoined.set()
            await asyncio.sleep(1)
        await asyncio.sleep(4)
        has_ended.set()


async def fence_owner_during_its_syncs(cluster, operator):
    lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
    with cut_nodes(cluster, [lease.writer.node], [name for name in cluster.nodes if name not in cluster.disks]):
        with patch.dict(cluster.disk_latencies_s, dict.fromkeys(cluster.disks, 0.3)):
            await wait_until(lambda: not is_listed(cluster, lease))
        await asyncio.sleep(1)


async def recover_unreported_ticks(cluster, disturb_replicas):
    """Writers save ticks that they never report, and exit. `disturb_replicas` returns the nodes that then fail."""
    _, *replicas = faults.list_slot_nodes(cluster)
    with cut_writers(cluster, NodeKind.CONTROLLER):
        await asyncio.sleep(0.3)
        saved_tick = floor_to_grid(cluster.get_present_tick(), GRID_TICKS)
        await asyncio.sleep(0.3)
        with (
            cut_nodes(cluster, cluster.disks, cluster.list_names(NodeKind.CONTROLLER)),
            cut_power(cluster, cluster.list_names(NodeKind.READOUT)),
        ):
            await asyncio.sleep(cluster.spec.ring_depth_s + 1)
            failed_nodes = await disturb_replicas(replicas, saved_tick)
    with cut_power(cluster, failed_nodes):
        await asyncio.sleep(6)


async def recover_ticks_from_one_replica(cluster, operator):
    """The fence must not wait for the others, and the ticks must be copied before they are committed."""

    async def fail_other_replicas(replicas, _):
        return replicas[1:]

    lease = cluster.read_slot_record(1).find_lease(WriterRole.OWNER)
    await recover_unreported_ticks(cluster, fail_other_replicas)
    assert cluster.spec.replica_count > 2 or not is_listed(cluster, lease), "P5: the fence waits for a failed node"


async def recover_ticks_while_all_replicas_are_down(cluster, operator):
    async def fail_all_replicas(replicas, _):
        return replicas

    await recover_unreported_ticks(cluster, fail_all_replicas)


async def recover_ticks_while_only_a_wiped_replica_answers(cluster, operator):
    async def wipe_first_replica(replicas, _):
        cluster.damaged_nodes.append(replicas[0])
        cluster.disks[replicas[0]].restore_snapshot({})
        restart_nodes(cluster, replicas[:1])
        return replicas[1:]

    await recover_unreported_ticks(cluster, wipe_first_replica)


async def recover_ticks_while_only_a_damaged_replica_answers(cluster, operator):
    async def damage_first_replica(replicas, saved_tick):
        disk, payload = cluster.disks[replicas[0]], build_payload(1, Stream.REDUCED, saved_tick)
        [(file_name, data)] = [item for item in disk.files.items() if payload in item[1]]
        disk.flip_byte(file_name, data.index(payload))
        cluster.damaged_nodes.append(replicas[0])
        request = ReadLog(1, Stream.REDUCED, saved_tick, MAX_TICK)
        assert not (await operator.peers.call(cluster.nodes[replicas[0]].address, request, 1.0)).chunks
        return replicas[1:]

    await recover_unreported_ticks(cluster, damage_first_replica)


async def save_window_that_etcd_never_records(cluster, operator):
    """A later dump makes the controller decide the window's ticks, of which it has had no report."""
    tick = floor_to_grid(cluster.get_present_tick(), GRID_TICKS)
    window = Window(stream=Stream.RAW, start_tick=tick, stop_tick=tick + to_ticks(1), accepted_tick=tick, is_dump=True)
    await operator.stop_run()
    await asyncio.sleep(1)
    with cut_writers(cluster, NodeKind.CONTROLLER):
        for name in cluster.list_names(NodeKind.READOUT):
            await operator.peers.call(cluster.nodes[name].address, SetWindows([window]), 1.0)
        await asyncio.sleep(3)
        await operator.send_alert()
        await asyncio.sleep(2 * cluster.spec.ring_depth_s)
        pages = [
            page
            for key, page in cluster.read_table(EXTENTS).items()
            if key.startswith(EXTENTS.build_key(1, Stream.RAW))
        ]
        assert tick in [extent.start_tick for page in pages for extent in page]


@pytest.mark.parametrize("seed", [1, 5])
@pytest.mark.parametrize(
    "play_script",
    [
        deliver_appends_after_their_loss_is_committed,
        grant_new_epoch_to_writer_that_holds_lost_ticks,
        deliver_old_fence_before_retired_owner_returns,
        restart_copyset_before_retired_owner_returns,
        rejoin_copyset_before_retired_owner_returns,
        rejoin_between_the_answers_to_a_fence,
        fence_owner_during_its_syncs,
        recover_ticks_from_one_replica,
        recover_ticks_while_all_replicas_are_down,
        recover_ticks_while_only_a_wiped_replica_answers,
        recover_ticks_while_only_a_damaged_replica_answers,
        save_window_that_etcd_never_records,
    ],
)
def test_saved_ticks_reach_the_log_and_gaps_stay_empty(play_script, seed):
    scenario.run_script(play_script, seed, is_tolerated=False)
