"""The seconds after a front-end's outage excuse only the time that working writers need to resume."""

import asyncio

import pytest

from runctl.etcd.keys import LOSSES
from runctl.frontend.outages import OUTAGE_MARGIN_S
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds, to_ticks
from tests.simulation.faults import cut_links, fill_disks, list_hosts, pause_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import wait_until
from tests.simulation.virtual_cluster import FRONTEND

MAX_RESUME_DELAY_S = 1.0


def measure_attributed_time(cluster, expiring_tick):
    """Return for how long after `expiring_tick` the losses are `frontend_down`."""
    losses = cluster.read_table(LOSSES).values()
    return to_seconds(max(loss.end_tick for loss in losses if loss.reason is GapReason.FRONTEND_DOWN) - expiring_tick)


def test_loss_to_full_disks_after_an_outage_is_storage_full():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        daemons = [cluster.daemons[name] for name in cluster.list_names(NodeKind.READOUT)]
        for _ in cut_links(cluster, [FRONTEND.host], list_hosts(cluster)):
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            full_disks = fill_disks(cluster, len(cluster.disks))
            next(full_disks)
            await asyncio.sleep(2)
        captures = [capture for daemon in daemons for capture in daemon.slots.captures.values()]
        await wait_until(lambda: not any(capture.frontend_fault for capture in captures))
        expiring_tick = cluster.get_present_tick() - to_ticks(cluster.spec.ring_depth_s)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        next(full_disks, None)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert measure_attributed_time(cluster, expiring_tick) < MAX_RESUME_DELAY_S
        end_tick = expiring_tick + to_ticks(OUTAGE_MARGIN_S)
        reasons = {loss.reason for loss in cluster.read_table(LOSSES).values() if loss.start_tick < end_tick}
        assert reasons == {GapReason.FRONTEND_DOWN, GapReason.STORAGE_FULL}

    run_health_script(play_script)


@pytest.mark.parametrize("pause_s", [2.5, 12])
def test_loss_to_writers_that_are_paused_as_an_outage_ends_is_not_frontend_down(pause_s):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(2)
        pause = pause_nodes(cluster, [*cluster.list_names(NodeKind.READOUT), *cluster.list_names(NodeKind.CONTROLLER)])
        for _ in cut_links(cluster, [FRONTEND.host], list_hosts(cluster)):
            await asyncio.sleep(cluster.spec.ring_depth_s + 4)
            next(pause)
        expiring_tick = cluster.get_present_tick() - to_ticks(cluster.spec.ring_depth_s)
        await asyncio.sleep(pause_s)
        next(pause, None)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert measure_attributed_time(cluster, expiring_tick) < MAX_RESUME_DELAY_S

    run_health_script(play_script)
