"""Moves and alarms while no controller of the cell has observed its servers, and the cause in a lasting alarm."""

import asyncio

import pytest

from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import ALARM_HISTORY
from runctl.model.frontend_faults import FrontendFault
from runctl.model.spec import FIRST_CELL
from runctl.protocol.queries import GetHealth, MoveSlots, RebalanceSlots
from runctl.sim.faults import FaultKind
from runctl.transport.errors import RefusedError
from tests.simulation.faults import cut_power, hold_frontend_fault, pause_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.test_lost_move_events import read_origin
from tests.simulation.virtual_cluster import use_two_replicas


def list_server_nodes(cluster, server):
    return [name for name, node in cluster.nodes.items() if node.server.name == server]


@pytest.mark.parametrize("is_rebalance", [False, True])
def test_command_that_waited_for_a_paused_controller_moves_no_slot_to_a_failed_server(is_rebalance):
    async def play_script(cluster, operator):
        idle_server = read_origin(cluster).server
        await operator.controller.call(MoveSlots([0], None, "operator"))
        await asyncio.sleep(5)
        active_node = cluster.nodes[cluster.read_term(FIRST_CELL).node]
        pause = pause_nodes(cluster, cluster.list_controllers(FIRST_CELL))
        next(pause)
        next(cut_power(cluster, list_server_nodes(cluster, idle_server)))
        await asyncio.sleep(0.1)
        message = RebalanceSlots("operator") if is_rebalance else MoveSlots([0], idle_server, "operator")
        command = asyncio.create_task(operator.peers.call(active_node.address, message, 30))
        await asyncio.sleep(1.3)
        next(pause, None)
        [result] = await asyncio.gather(command, return_exceptions=True)
        assert result.moves == [] if is_rebalance else isinstance(result, RefusedError), result
        assert [event.actor for event in cluster.read_table(EVENTS).values()].count("operator") == 1

    run_health_script(play_script, edit_spec=use_two_replicas)


def test_server_is_not_called_down_while_only_the_silence_of_its_agent_is_known():
    async def play_script(cluster, operator):
        async def read_rack_causes():
            conditions = (await operator.controller.call(GetHealth())).conditions
            return [condition.cause for condition in conditions if condition.key.startswith("rack_down/")]

        await asyncio.sleep(5)
        pause = pause_nodes(cluster, cluster.list_controllers(FIRST_CELL))
        next(pause)
        next(cut_power(cluster, list_server_nodes(cluster, "s3")))
        await asyncio.sleep(10)
        assert await read_rack_causes() == [
            "in rack rack3, the agents of servers s3 do not respond, and no controller of a cell can tell whether s3 "
            "are down"
        ]
        next(pause, None)
        await asyncio.sleep(10)
        assert await read_rack_causes() == ["rack rack3 is down (1 server)"]

    run_health_script(play_script, edit_spec=use_two_replicas)


def test_alarm_of_a_frontend_names_its_fault_until_it_clears():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(5)
        for _ in hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN):
            await asyncio.sleep(5)
        await asyncio.sleep(30)
        conditions = {alarm.condition.key: alarm.condition for alarm in cluster.read_table(ALARM_HISTORY).values()}
        assert FrontendFault.LINK_DOWN.description in conditions[FrontendFault.LINK_DOWN.condition_key].cause

    run_health_script(play_script)
