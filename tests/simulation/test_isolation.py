"""Slots whose common owner crashes repeatedly are isolated together, and still get the processes that are empty."""

import asyncio

from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.protocol.queries import MoveSlots
from runctl.slot_control.placement.eviction import CRASH_WINDOW_S
from tests.simulation.faults import cut_power, restart_nodes
from tests.simulation.health_checks import read_alarms
from tests.simulation.scenario import run_script, wait_until_capturing
from tests.simulation.test_cell_growth import apply_spec
from tests.simulation.virtual_cluster import scale_spec


def test_more_isolated_slots_than_processes_lose_nothing_and_get_standbys_afterwards():
    async def play_script(cluster, operator):
        for _ in range(4):
            for name in cluster.list_names(NodeKind.READOUT):
                cluster.kill_node(name)
                cluster.start_node(name)
            await asyncio.sleep(2)
        await wait_until_capturing(cluster, operator)
        assert "slots_isolated" in read_alarms(cluster)
        await asyncio.sleep(CRASH_WINDOW_S)
        assert all(cluster.read_slot_record(slot).find_writer(WriterRole.STANDBY) for slot in cluster.spec.slots_by_id)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))


def test_isolated_slot_gets_an_owner_although_no_process_is_empty():
    async def play_script(cluster, operator):
        for _ in range(2):
            name = cluster.read_slot_record(0).owner.node
            cluster.kill_node(name)
            cluster.start_node(name)
            await asyncio.sleep(2)
        await asyncio.sleep(10)
        for slot, name in enumerate(cluster.list_names(NodeKind.READOUT), 1):
            if cluster.read_slot_record(slot).owner.node != name:
                await operator.controller.call(MoveSlots([slot], cluster.nodes[name].server.name, "operator"))
        await asyncio.sleep(1)
        cluster.kill_node(name := cluster.read_slot_record(0).owner.node)
        cluster.report_exit(name)
        await asyncio.sleep(2)
        assert "slots_isolated" in read_alarms(cluster)
        cluster.kill_node(name := cluster.read_slot_record(0).owner.node)
        cluster.report_exit(name)
        await asyncio.sleep(cluster.spec.ring_depth_s + 2)
        for name in cluster.list_names(NodeKind.READOUT):
            cluster.start_node(name)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))


def test_slots_that_catch_up_between_the_exits_of_all_writers_go_on_sharing_processes():
    async def play_script(cluster, _operator):
        for _ in range(8):
            restart_nodes(cluster, cluster.list_names(NodeKind.READOUT))
            await asyncio.sleep(4)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        assert all(cluster.read_slot_record(slot).owner for slot in cluster.spec.slots_by_id)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))


def test_power_cycles_of_its_owners_isolate_no_slot():
    async def play_script(cluster, _operator):
        for _ in range(4):
            for _ in cut_power(cluster, [cluster.read_slot_record(0).owner.node]):
                await asyncio.sleep(1.5)
            await asyncio.sleep(6)
            assert cluster.read_slot_record(0).find_writer(WriterRole.STANDBY)
        assert "slots_isolated" not in read_alarms(cluster)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))


def test_ordered_stops_of_its_owners_isolate_no_slot():
    async def play_script(cluster, _operator):
        for _ in range(4):
            name = cluster.read_slot_record(0).owner.node
            cluster.daemons[name].announce_stop()
            restart_nodes(cluster, [name])
            await asyncio.sleep(6)
            assert cluster.read_slot_record(0).find_writer(WriterRole.STANDBY)
        assert "slots_isolated" not in read_alarms(cluster)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))


def test_removals_of_its_owners_from_the_configuration_isolate_no_slot():
    async def play_script(cluster, operator):
        for _ in range(4):
            name = cluster.read_slot_record(0).owner.node
            servers = tuple(server for server in cluster.spec.servers if server != cluster.nodes[name].server)
            await apply_spec(cluster, operator, replace(cluster.spec, servers=servers))
            await asyncio.sleep(3)
            assert cluster.read_slot_record(0).owner.node != name
            assert cluster.read_slot_record(0).find_writer(WriterRole.STANDBY)
            await apply_spec(cluster, operator, cluster.spec)
            restart_nodes(cluster, [name])
            await asyncio.sleep(3)
        assert "slots_isolated" not in read_alarms(cluster)

    run_script(play_script, edit_spec=lambda spec: scale_spec(spec, 6, 6))
