"""A failover's event has the lowest ring headroom of its slots."""

import asyncio

import pytest

from runctl.etcd.keys import EVENTS
from tests.simulation import faults
from tests.simulation.health_checks import run_health_script
from tests.simulation.virtual_cluster import use_two_replicas

STALL_DURATION_S = 0.5
LOST_REPORT = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the event omits the stall"),
    reason="a writer reports each minimum only once; see journal/bugs/failover-headroom-lost-with-controller.md",
)


@pytest.mark.parametrize("are_controllers_down", [False, pytest.param(True, marks=LOST_REPORT)])
def test_event_has_the_headroom_of_a_stall_before_the_takeover(are_controllers_down):
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(5)
        owner, *other_writers = (lease.writer.node for lease in cluster.read_slot_record(0).list_valid_leases())
        controllers = cluster.list_controllers(0) if are_controllers_down else []
        for _ in faults.pause_nodes(cluster, [owner]):
            for _ in faults.kill_nodes(cluster, controllers):
                for _ in faults.pause_nodes(cluster, other_writers):
                    await asyncio.sleep(STALL_DURATION_S)
                await asyncio.sleep(2)
            await asyncio.sleep(15)
        events = [event for event in cluster.read_table(EVENTS).values() if event.kind == "failover"]
        [headroom_s, *_] = [event.min_ring_headroom_s for event in events if 0 in event.slots]
        assert (
            are_controllers_down and headroom_s is None
        ) or headroom_s < cluster.spec.ring_depth_s - STALL_DURATION_S, f"the event omits the stall: {headroom_s=}"

    run_health_script(play_script, edit_spec=use_two_replicas)
