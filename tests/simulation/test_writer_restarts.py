"""All writers restart after a rack's loss without a control plane."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from runctl.model.identifiers import NodeKind
from runctl.protocol.queries import GetSlots
from runctl.transport.errors import TransportError
from tests.simulation import faults
from tests.simulation.commands import Operator
from tests.simulation.shared_dump import record_dump
from tests.simulation.test_sharing import SMALL

LOAD = replace(
    SMALL, rack_count=6, servers_per_rack=4, slot_count=128, slot_capacity=8, offered_bytes_per_s=50e6, duration_s=14
)
RESTART_DURATION_S = 2.0


async def restart_writers_under_a_busy_controller(world, work_item_cost_s=0.006):
    lost_nodes = [name for name, node in world.nodes.items() if node.server.rack == "r0"]
    writers = [name for name in world.list_names(NodeKind.READOUT) if name not in lost_nodes]
    await asyncio.sleep(0.3)
    for _ in faults.cut_power(world, lost_nodes):
        for _ in faults.pause_control_plane(world):
            await asyncio.sleep(5)
            for name in writers:
                world.kill_node(name)
                world.report_exit(name)
            world.work_item_cost_s = work_item_cost_s
        for name in world.random.sample(writers, len(writers)):
            await asyncio.sleep(RESTART_DURATION_S / len(writers))
            world.start_node(name)
    await asyncio.sleep(12)
    world.work_item_cost_s = 0.0


def test_busy_controller_places_slots_without_an_owner_first():
    assert record_dump(LOAD, restart_writers_under_a_busy_controller).metrics.lost_s == {}


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="a busy controller does not place the slots of restarted writers in the order of their unsaved age",
)
def test_busy_controller_places_the_slot_with_the_oldest_ticks_in_time():
    load = replace(LOAD, seed=LOAD.seed + 303)
    assert record_dump(load, restart_writers_under_a_busy_controller).metrics.lost_s == {}


async def restart_writers_while_a_client_polls(world):
    """Each slot of a query costs as much as a lease here, so the oldest items' budget alone slows the controller."""
    operator, restart = Operator(world), asyncio.create_task(restart_writers_under_a_busy_controller(world, 0.0052))
    while not restart.done():
        with contextlib.suppress(TransportError):
            await operator.controller.call(GetSlots())
        await asyncio.sleep(0.01)
    await restart


def test_queries_do_not_delay_slots_without_an_owner():
    assert record_dump(LOAD, restart_writers_while_a_client_polls).metrics.lost_s == {}
