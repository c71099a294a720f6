"""Gives the alerts that a daemon learns from other servers to its own agent, which syncs and reports them.

The only agent that an API server has reached may be cut off from the controllers. Without a second holder, etcd would
not record the alert in time, and the successors of that server's writers would never capture its window.
"""

import asyncio
from collections import deque
from contextlib import closing, suppress

from runctl.model.control import Alert
from runctl.model.identifiers import NodeKind
from runctl.model.spec import list_server_nodes
from runctl.node.context import NodeContext
from runctl.node.signals import Signal
from runctl.protocol.windows import DeliverWindows
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

CALL_TIMEOUT_S = 1.0
# Before each attempt. The agent normally has the alert already, and a handshake must not delay the look-back.
ATTEMPT_DELAY_S = 0.25
# This many of the latest alerts are remembered, so that each is forwarded once.
MAX_ALERT_COUNT = 256


class AlertForwarder:
    """Call `run` in a task."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._known_alerts: deque[Alert] = deque(maxlen=MAX_ALERT_COUNT)
        self._unsent_alerts: list[Alert] = []
        self._alert_added = Signal()

    def add_alert(self, alert: Alert) -> None:
        """A provisional alert is ignored, because no client relies on it."""
        if not alert.is_provisional and alert not in self._known_alerts:
            self._known_alerts.append(alert)
            self._unsent_alerts.append(alert)
            self._alert_added.notify()

    async def run(self) -> None:
        while True:
            await self._alert_added.wait()
            while self._unsent_alerts:
                await asyncio.sleep(ATTEMPT_DELAY_S)
                with suppress(TransportError):
                    await self._send_alerts()

    async def _send_alerts(self) -> None:
        [agent] = list_server_nodes(self._context.node.server, NodeKind.AGENT)
        with closing(PeerPool(self._context.network)) as peers:
            for alert in list(self._unsent_alerts):
                await peers.call(agent.address, DeliverWindows(alert, needs_confirmation=False), CALL_TIMEOUT_S)
                self._unsent_alerts.remove(alert)
