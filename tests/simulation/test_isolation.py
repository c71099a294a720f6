"""Slots whose common owner crashes repeatedly are isolated together, and still get the processes that are empty."""

import asyncio

from runctl.controller.slots.eviction import CRASH_WINDOW_S
from runctl.model.identifiers import NodeKind
from runctl.model.leases import Role
from runctl.protocol.queries import MoveSlots
from tests.simulation.health_checks import read_alarms
from tests.simulation.scenario import run_script, wait_until_capturing
from tests.simulation.world import scale_spec


def test_more_isolated_slots_than_processes_lose_nothing_and_get_standbys_afterwards():
    async def play_script(world, operator):
        for _ in range(4):
            for name in world.list_names(NodeKind.READOUT):
                world.kill_node(name)
                world.start_node(name)
            await asyncio.sleep(2)
        await wait_until_capturing(world, operator)
        assert "slots_isolated" in read_alarms(world)
        await asyncio.sleep(CRASH_WINDOW_S)
        assert all(world.read_slot_record(slot).find_writer(Role.STANDBY) for slot in world.spec.slots_by_id)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))


def test_isolated_slot_gets_an_owner_although_no_process_is_empty():
    async def play_script(world, operator):
        for _ in range(2):
            name = world.read_slot_record(0).owner.node
            world.kill_node(name)
            world.start_node(name)
            await asyncio.sleep(2)
        await asyncio.sleep(10)
        for slot, name in enumerate(world.list_names(NodeKind.READOUT), 1):
            if world.read_slot_record(slot).owner.node != name:
                await operator.controller.call(MoveSlots([slot], world.nodes[name].server.name, "operator"))
        await asyncio.sleep(1)
        world.kill_node(name := world.read_slot_record(0).owner.node)
        world.report_exit(name)
        await asyncio.sleep(2)
        assert "slots_isolated" in read_alarms(world)
        world.kill_node(name := world.read_slot_record(0).owner.node)
        world.report_exit(name)
        await asyncio.sleep(world.spec.ring_depth_s + 2)
        for name in world.list_names(NodeKind.READOUT):
            world.start_node(name)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))
