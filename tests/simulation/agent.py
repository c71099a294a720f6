"""The parts of an agent that capture depends on: the real window relay, and the report of a daemon's exit."""

import asyncio
import contextlib
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from runctl.agent.windows import WindowRelay
from runctl.model.identifiers import NodeKind
from runctl.node.controller_client import ControllerClient
from runctl.node.link import ControllerLink
from runctl.protocol.membership import NodeExit
from runctl.transport.connection import Router
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool


class SimulatedAgent:
    def __init__(self, spec, node, network, previous_agent):
        """It starts with the alerts that `previous_agent` had synced."""
        self._node, self._network, self._peers = node, network, PeerPool(network)
        self._controller_addresses = [node.address for node in spec.list_nodes(NodeKind.CONTROLLER)]
        context = SimpleNamespace(node=node, directory=Path("/nonexistent"), network=network, spec=spec)
        # The link does not run, so this agent is no member, and gets schedules only by the direct path.
        link = ControllerLink(context, Router())
        link.call = ControllerClient(self._peers, self._controller_addresses).call
        alerts = list(previous_agent.relay.alerts._synced_alerts) if previous_agent else []
        with patch("runctl.agent.alerts.load_alerts", lambda _: alerts):
            self.relay = WindowRelay(context, link, lambda: spec, lambda *_: None)

    async def run(self):
        router = Router()
        self.relay.add_handlers(router)
        await self._network.listen(self._node.address, router)
        await self.relay.run()

    async def report_exit(self, name, pid):
        async def notify_controller(address):
            with contextlib.suppress(TransportError):
                (await self._peers.connect(address, 1.0)).send(NodeExit(name, pid))

        await asyncio.gather(*map(notify_controller, self._controller_addresses))
