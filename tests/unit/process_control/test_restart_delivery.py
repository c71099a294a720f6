"""The controller confirms a restart only after the agent has."""

import asyncio
import inspect
from unittest.mock import AsyncMock, MagicMock

import pytest

from runctl.model.identifiers import NodeKind
from runctl.process_control.agents import AgentTable
from runctl.process_control.service import ProcessService
from runctl.protocol.processes import RestartProcess
from runctl.transport.errors import RefusedError, UnreachableError


def test_restart_that_the_agent_does_not_acknowledge_is_not_confirmed():
    store, membership, router, agent = MagicMock(), MagicMock(), MagicMock(), MagicMock()
    store.mirror.get_view().get.return_value = None
    agent.node.kind, agent.node.server.name = NodeKind.AGENT, "s1"
    agent.connection.call = AsyncMock(side_effect=UnreachableError("timeout"))
    membership.spec.nodes_by_name = {}
    agents = AgentTable(store, membership, router)
    agents.send_spec_version(agent)
    agents.replicas["dqm-0"] = MagicMock(server="s1")
    ProcessService(membership, router, agents, MagicMock(), MagicMock(), MagicMock())
    handler = dict(call.args for call in router.add.call_args_list)[RestartProcess]

    async def send_request():
        if inspect.isawaitable(reply := handler(None, RestartProcess("dqm-0", 7))):
            await reply

    with pytest.raises(RefusedError, match="did not confirm"):
        asyncio.run(send_request())
