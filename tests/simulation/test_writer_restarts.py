"""All writers restart after a rack's loss without a control plane."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MIN_TICK
from runctl.protocol.runs import GetLogProgress
from runctl.transport.errors import TransportError
from tests.simulation import faults
from tests.simulation.commands import Operator
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.shared_dump import record_dump
from tests.simulation.test_sharing import SMALL
from tests.simulation.virtual_cluster import scale_spec

LOAD = replace(
    SMALL, rack_count=6, servers_per_rack=4, slot_count=128, slot_capacity=8, offered_bytes_per_s=50e6, duration_s=14
)
RESTART_DURATION_S = 2.0
WORK_ITEM_COST_S = 0.006


@pytest.fixture(autouse=True)
def reserve_no_epochs(monkeypatch):
    """The restarted writers then depend on the controller, as they do when they have used all their epochs."""
    monkeypatch.setattr("runctl.slot_control.placement.grants.SUCCESSOR_EPOCH_COUNT", 0)


async def restart_writers_under_a_busy_controller(world):
    lost_nodes = [name for name, node in world.nodes.items() if node.server.rack == "r0"]
    writers = [name for name in world.list_names(NodeKind.READOUT) if name not in lost_nodes]
    await asyncio.sleep(0.3)
    for _ in faults.cut_power(world, lost_nodes):
        for _ in faults.pause_control_plane(world):
            await asyncio.sleep(5)
            for name in writers:
                world.kill_node(name)
                world.report_exit(name)
            world.work_item_cost_s = WORK_ITEM_COST_S
        for name in world.random.sample(writers, len(writers)):
            await asyncio.sleep(RESTART_DURATION_S / len(writers))
            world.start_node(name)
    await asyncio.sleep(12)
    world.work_item_cost_s = 0.0


def test_busy_controller_places_slots_without_an_owner_first():
    assert record_dump(LOAD, restart_writers_under_a_busy_controller).metrics.lost_s == {}


def test_busy_controller_places_the_slot_with_the_oldest_ticks_in_time():
    load = replace(LOAD, seed=LOAD.seed + 303)
    assert record_dump(load, restart_writers_under_a_busy_controller).metrics.lost_s == {}


async def restart_writers_while_a_client_polls(world):
    """Each log of a query costs as much as a lease here."""
    operator, restart = Operator(world), asyncio.create_task(restart_writers_under_a_busy_controller(world))
    while not restart.done():
        with contextlib.suppress(TransportError):
            await operator.controller.cells.call_all_cells(GetLogProgress(MIN_TICK))
        await asyncio.sleep(0.01)
    await restart


@pytest.mark.parametrize("seed_offset", [0, 3])
def test_queries_do_not_delay_slots_without_an_owner(seed_offset):
    assert (
        record_dump(replace(LOAD, seed=LOAD.seed + seed_offset), restart_writers_while_a_client_polls).metrics.lost_s
        == {}
    )


@pytest.mark.parametrize("first_index", range(3))
def test_restarted_writer_gets_the_slots_with_the_oldest_ticks(first_index):
    """No process has spare capacity, and only one has returned at first."""

    async def play_script(cluster, _operator):
        names = cluster.list_names(NodeKind.READOUT)
        first_name = names.pop(first_index)
        oldest_slots = list_owned_slots(cluster, first_name)
        for _ in faults.kill_nodes(cluster, [first_name]):
            await asyncio.sleep(1.5)
            for _ in faults.kill_nodes(cluster, names):
                await asyncio.sleep(0.5)
                cluster.start_node(names[0])
                await wait_until(lambda: len(cluster.daemons[names[0]].slots.captures) == len(oldest_slots))
                await asyncio.sleep(0.1)
                assert list_owned_slots(cluster, names[0]) == oldest_slots

    run_script(play_script, is_tolerated=False, edit_spec=lambda spec: scale_spec(spec, 60, 20))


def list_owned_slots(cluster, name):
    owners = {slot: cluster.read_slot_record(slot).owner for slot in cluster.spec.slots_by_id}
    return [slot for slot, owner in owners.items() if owner and owner.node == name]
