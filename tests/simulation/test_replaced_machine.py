"""A machine boots again after another one, with another host, has replaced it under the same server name."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.simulation.agent import SimulatedAgent
from tests.simulation.health_checks import run_health_script
from tests.simulation.network import SimulatedNetwork
from tests.simulation.virtual_loop import Process

SERVER_NAME, AGENT_NAME, OLD_HOST = "s0", "agent-s0", "old-s0"


def start_replaced_agent(cluster):
    """It has the previous generation of the spec, and an incarnation that no controller has seen."""
    servers = [replace(item, host=OLD_HOST) if item.name == SERVER_NAME else item for item in cluster.spec.servers]
    old_spec = replace(cluster.spec, generation=cluster.spec.generation - 1, servers=tuple(servers))
    process, (_, successor) = Process(AGENT_NAME, OLD_HOST), cluster._agents[SERVER_NAME]
    network = SimulatedNetwork(cluster.fabric, process)
    cluster._start_task(SimulatedAgent(old_spec, old_spec.nodes_by_name[AGENT_NAME], network, successor).run(), process)


@pytest.mark.xfail(
    reason="a controller adopts any new incarnation of a node's name, whatever its host",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the replaced machine has displaced its successor"),
)
def test_replaced_machine_does_not_displace_its_successor():
    async def play_script(cluster, _operator):
        def get_member():
            return cluster.daemons[cluster.read_term(None).node]._membership.members[AGENT_NAME]

        assert get_member().is_reachable
        successor_incarnation = get_member().incarnation
        start_replaced_agent(cluster)
        await asyncio.sleep(15)
        assert get_member().incarnation == successor_incarnation, "the replaced machine has displaced its successor"
        assert get_member().is_reachable

    run_health_script(play_script)
