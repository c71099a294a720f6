"""The promise check explains a follower's epochs by the writers' traces, so those must have every save."""

import asyncio

from runctl.model.identifiers import NodeKind, Stream
from runctl.protocol.queries import GetLogLayouts
from runctl.readout.trace import SaveTrace
from tests.promise_check.follower_epochs import LogSaves
from tests.simulation import faults
from tests.simulation.scenario import run_script, settle_runs
from tests.simulation.test_fencing_rules import cut_nodes
from tests.simulation.test_followers import Follower, hold_fault
from tests.simulation.virtual_cluster import use_two_replicas

SLOT = 1


def test_trace_explains_the_epoch_of_ticks_that_a_successor_has_saved_again(monkeypatch):
    saves = []

    def record_save(_trace, slot, stream_code, epoch, start_tick, end_tick):
        saves.append([slot, stream_code, start_tick, end_tick, epoch])

    async def fetch_extents(operator):
        return (await operator.controller.call(GetLogLayouts(slots=[SLOT], stream=Stream.REDUCED))).layouts[0].extents

    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        follower = Follower(cluster, live=False)
        await asyncio.sleep(1)
        extent = (await fetch_extents(operator))[-1]
        faults.restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
        await asyncio.sleep(2)
        # Storage nodes that are only late look the same, as on a saturated machine.
        with (
            cut_nodes(cluster, cluster.disks, cluster.disks),
            hold_fault(faults.pause_nodes, cluster, [replica.node for replica in extent.replicas]),
        ):
            await asyncio.sleep(2)
            await follower.read_slots(12)
        await settle_runs(cluster, operator)
        extents, log_saves = await fetch_extents(operator), LogSaves({"saves": saves}, SLOT, Stream.REDUCED.code)
        differing_records = [
            record
            for record in follower.records[SLOT]
            for extent in extents
            if extent.start_tick <= record.start_tick < extent.end_tick and record.epoch != extent.epoch
        ]
        assert differing_records
        assert all(record.epoch in log_saves.list_possible_epochs(record.start_tick) for record in differing_records)

    monkeypatch.setattr(SaveTrace, "record_save", record_save)
    run_script(play_script, edit_spec=use_two_replicas)
