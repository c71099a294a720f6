"""However long the control plane is down, a writer's reports stay small and all that it saves enters the log."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.etcd.keys import LOSSES
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import to_ticks
from runctl.readout.core.progress import build_progress
from runctl.sim.faults import FaultKind
from tests.simulation import faults
from tests.simulation.scenario import run_script, settle_runs, wait_until

# A lower limit stands for a longer outage.
MAX_EXTENT_COUNT = EXACT_LOSS_COUNT = 8


@pytest.mark.parametrize("restarts_writers", [False, True])
def test_extents_that_the_writers_forget_in_an_outage_enter_the_log(restarts_writers):
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        owner = cluster.read_slot_record(1).owner.node
        outage_tick = cluster.get_present_tick() + to_ticks(MAX_EXTENT_COUNT)
        for _ in faults.pause_control_plane(cluster):
            # The standby saves a range in each pause, and the owner then starts another extent.
            for _ in range(3 * MAX_EXTENT_COUNT):
                for _ in faults.pause_nodes(cluster, [owner]):
                    await asyncio.sleep(0.5)
                await asyncio.sleep(0.5)
            progress = build_progress(cluster.daemons[owner].slots.captures[1], cluster.loop.time())
            assert max(len(log.extents) for log in progress.streams) == MAX_EXTENT_COUNT
        if restarts_writers:
            faults.restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
        await wait_until(lambda: cluster.read_slot_record(1).logs[Stream.REDUCED].final_tick > outage_tick)

    with patch("runctl.log.writer.MAX_EXTENT_COUNT", MAX_EXTENT_COUNT):
        run_script(play_script, max_age_s=10)


def test_losses_that_the_writers_join_in_an_outage_enter_the_log_with_their_reason():
    fault_count = 5 * EXACT_LOSS_COUNT

    async def play_script(cluster, operator):
        owner = cluster.daemons[cluster.read_slot_record(1).owner.node]
        for _ in faults.pause_control_plane(cluster):
            for _ in range(fault_count):
                for _ in faults.hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN, slots=[1]):
                    await asyncio.sleep(0.1)
                await asyncio.sleep(0.4)
            await asyncio.sleep(cluster.spec.ring_depth_s)
            writer = owner.slots.captures[1].writers[Stream.REDUCED]
            assert len(writer.losses) <= EXACT_LOSS_COUNT + 1 and len(writer.saved_ranges) <= EXACT_LOSS_COUNT + 2
        await settle_runs(cluster, operator)
        assert [loss.reason for loss in cluster.read_table(LOSSES).values()] == [GapReason.FRONTEND_DOWN] * fault_count

    with patch.multiple("runctl.log.writer", MAX_EXTENT_COUNT=MAX_EXTENT_COUNT, EXACT_LOSS_COUNT=EXACT_LOSS_COUNT):
        run_script(play_script, is_tolerated=False)
