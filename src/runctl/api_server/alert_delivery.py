"""An API server's direct path to the slots' writers, through the agents of all readout servers."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Set

from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.spec import ClusterSpec, NodeSpec, compute_quorum
from runctl.node.signals import Broadcast
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.runs import DeliverAlert, GetUnrecordedAlerts, HeldAlert, SetKeepalive
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

CALL_TIMEOUT_S = 1.0
RETRY_INTERVAL_S = 0.25
# The connections are idle between alerts, and there is one for each readout server.
KEEPALIVE_INTERVAL_S = 10.0
# Dialling every agent at once would block the event loop.
DIAL_BATCH_SIZE = 50
QUERIED_RACK_COUNT = 9


class Confirmation:
    """The latest reply of each agent to one delivery."""

    def __init__(self, required_slots: Set[SlotId]) -> None:
        self.required_slots = required_slots
        self.replies: dict[Address, HeldAlert] = {}
        self._holders: dict[SlotId, set[Address]] = {}

    def add_reply(self, address: Address, reply: HeldAlert) -> None:
        for slot in self._holders.keys() & self.replies[address].slots if address in self.replies else ():
            self._holders[slot].discard(address)
            if not self._holders[slot]:
                del self._holders[slot]
        self.replies[address] = reply
        for slot in reply.slots:
            if slot in self.required_slots:
                self._holders.setdefault(slot, set()).add(address)

    @property
    def is_complete(self) -> bool:
        return len(self._holders) == len(self.required_slots)

    @property
    def is_capturing(self) -> bool:
        return self.is_complete or bool(self._holders)

    @property
    def is_synced(self) -> bool:
        return any(reply.is_synced for reply in self.replies.values())

    def list_unconfirmed_slots(self) -> list[SlotId]:
        return sorted(self.required_slots - self._holders.keys())


class AlertDelivery:
    """Call `run` in a task."""

    def __init__(self, get_spec: Callable[[], ClusterSpec], peers: PeerPool) -> None:
        self._get_spec = get_spec
        self._peers = peers
        self._redeliveries: dict[tuple[str, bool], asyncio.Task[None]] = {}

    async def run(self) -> None:
        """Keep a connection to every agent, so that an alert waits for no handshake."""
        try:
            while True:
                agents = self._list_agents()
                for index in range(0, len(agents) + 1, DIAL_BATCH_SIZE):
                    for agent in agents[index : index + DIAL_BATCH_SIZE]:
                        connection = self._peers.get_connection(agent.address)
                        if connection and connection.keepalive_interval_s != KEEPALIVE_INTERVAL_S:
                            connection.keepalive_interval_s = KEEPALIVE_INTERVAL_S
                            connection.send(SetKeepalive(KEEPALIVE_INTERVAL_S))
                    await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            for task in self._redeliveries.values():
                task.cancel()

    async def deliver_alert(
        self, request: DeliverAlert, required_slots: Set[SlotId], timeout_s: float, remaining_s: float
    ) -> Confirmation:
        """Return when a writer of each of `required_slots` holds the alert, or after `timeout_s`.

        Agents that have not confirmed it by then are retried in the background for `remaining_s`.
        """
        confirmation, replied = Confirmation(required_slots), Broadcast()

        def is_finished() -> bool:
            return confirmation.is_complete and (not request.needs_sync or confirmation.is_synced)

        async def poll_agent(address: Address) -> None:
            # An agent that has replied is asked again, because a failover may move an unconfirmed slot to its server.
            while True:
                if reply := await self._call_agent(address, request):
                    confirmation.add_reply(address, reply)
                    replied.notify()
                await asyncio.sleep(RETRY_INTERVAL_S)

        addresses = [agent.address for agent in self._list_agents()]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(poll_agent(address)) for address in addresses]
            await replied.wait_until(is_finished, timeout_s)
            for task in tasks:
                task.cancel()
        unreached = [address for address in addresses if address not in confirmation.replies]
        self._start_redelivery(request.alert, unreached, remaining_s)
        return confirmation

    async def fetch_unrecorded_alerts(self) -> set[Alert]:
        """Ask one agent in each of a few racks, and wait for a majority. Every reachable agent gets every alert."""
        agents = self._list_agents()
        random.shuffle(agents)
        addresses = list({agent.server.rack: agent.address for agent in agents}.values())[:QUERIED_RACK_COUNT]
        replies = []
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._call_agent(address, GetUnrecordedAlerts())) for address in addresses]
            for call in asyncio.as_completed(tasks):
                if reply := await call:
                    replies.append(reply)
                if len(replies) == compute_quorum(len(addresses)):
                    break
            for task in tasks:
                task.cancel()
        return {alert for reply in replies for alert in reply.alerts}

    def _list_agents(self) -> list[NodeSpec]:
        return [agent for agent in self._get_spec().list_nodes(NodeKind.AGENT) if agent.server.slot_capacity]

    def _start_redelivery(self, alert: Alert, addresses: list[Address], duration_s: float) -> None:
        self._redeliveries = {key: task for key, task in self._redeliveries.items() if not task.done()}
        if previous := self._redeliveries.get(alert.key):
            previous.cancel()
        self._redeliveries[alert.key] = asyncio.create_task(self._redeliver_alert(alert, addresses, duration_s))

    async def _redeliver_alert(self, alert: Alert, addresses: list[Address], duration_s: float) -> None:
        async def retry_agent(address: Address) -> None:
            while await self._call_agent(address, DeliverAlert(alert, needs_sync=False)) is None:
                await asyncio.sleep(RETRY_INTERVAL_S)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_s), asyncio.TaskGroup() as group:
                for address in addresses:
                    group.create_task(retry_agent(address))

    async def _call_agent(self, address: Address, request: Request[ReplyT]) -> ReplyT | None:
        connection = self._peers.get_connection(address)
        try:
            return await self._peers.call(address, request, CALL_TIMEOUT_S)
        except TransportError as error:
            # After a network partition, a new connection works sooner than TCP retransmits on the old one.
            if connection and isinstance(error, UnreachableError):
                connection.close(str(error))
            return None
