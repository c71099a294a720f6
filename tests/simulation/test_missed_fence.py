"""What a retired writer appends to a node that missed its fence stays out of the log."""

import asyncio

import pytest
from crc32c import crc32c
from msgspec.structs import replace

from runctl.etcd.keys import EXTENTS
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.extents import clip_extents
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.ticks import floor_to_grid
from runctl.protocol.queries import MoveSlots
from runctl.protocol.storage import Append, AppendEntry, AppendResult, Priority
from tests.simulation import scenario
from tests.simulation.faults import restart_nodes
from tests.simulation.test_fencing_rules import cut_nodes, is_listed, wait_until
from tests.simulation.virtual_cluster import GRID_TICKS, build_payload, use_two_replicas


@pytest.mark.parametrize("stream", [Stream.REDUCED, Stream.RAW])
@pytest.mark.parametrize("restart_count", [0, 1, 2, 4])
def test_append_of_a_dropped_epoch_between_runs_is_not_committed(stream, restart_count):
    async def play_script(cluster, operator):
        lease, log = cluster.read_slot_record(1).find_lease(WriterRole.OWNER), (1, stream)
        replica = lease.nodeset[0]
        # The node would also learn the fence from its peers.
        peers = [name for name in cluster.disks if name != replica.node]
        with cut_nodes(cluster, [replica.node], [*cluster.list_names(NodeKind.CONTROLLER), *peers]):
            await asyncio.sleep(1)
            await operator.controller.call(MoveSlots([1], None, "operator"))
            await wait_until(lambda: not is_listed(cluster, lease))
            await operator.stop_run()
            await asyncio.sleep(3)
            tick = floor_to_grid(cluster.get_present_tick(), GRID_TICKS) - GRID_TICKS
            payload = build_payload(*log, tick)
            chunk = build_data_chunk([Fragment(tick, tick + GRID_TICKS, crc32c(payload), payload)])
            entry = AppendEntry(*log, lease.epoch, replica.boot_id, Priority.RUN, [replace(chunk, epoch=lease.epoch)])
            reply = await operator.peers.call(cluster.nodes[replica.node].address, Append([entry]), 1.0)
            assert reply.results == [AppendResult.SYNCED]
        await asyncio.sleep(5)
        restart_nodes(cluster, [other.node for other in lease.nodeset[:restart_count]])
        await operator.start_run(is_raw=stream is Stream.RAW)
        # The final tick of a dump's stream passes only the unrequested ticks that no alert can reach any more.
        await asyncio.sleep(2 * cluster.spec.ring_depth_s if stream is Stream.RAW else 1)
        await operator.controller.call(MoveSlots([1], None, "operator"))
        await wait_until(lambda: cluster.read_slot_record(1).logs[stream].final_tick > tick)
        pages = [page for key, page in cluster.read_table(EXTENTS).items() if key.startswith(EXTENTS.build_key(*log))]
        assert not clip_extents([extent for page in pages for extent in page], tick, tick + GRID_TICKS)

    scenario.run_script(play_script, edit_spec=use_two_replicas)
