"""An API server's direct path to the slots' writers, through the agents of all readout servers.

It carries alerts, and every schedule that etcd commits, whether for this server, another one or a controller. So a
transition takes effect even if the controllers fail or are starved just after it. A request that opens a window waits
for the writers' confirmation. The agents of servers that only run declared processes get the same messages, so that
those processes learn of a dump, but no request waits for them. What an agent does not answer is also sent to its
writers, which go on saving while it hangs.
"""

import asyncio
import contextlib
from collections.abc import Set

from msgspec.structs import replace

from runctl.api_server.context import ApiContext
from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.spec import list_server_nodes
from runctl.node.held_alerts import CALL_TIMEOUT_S, call_agent, extend_keepalive_interval, fetch_unrecorded_alerts
from runctl.node.signals import Broadcast
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt, ShareWindows
from runctl.runs.coverage import derive_schedule, list_record_slots
from runctl.runs.tables import CONTROL
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

RETRY_INTERVAL_S = 0.25
# The most retries of a schedule in each RETRY_INTERVAL_S. With hundreds of agents down, more would starve this server.
MAX_SCHEDULE_RETRY_COUNT = 120
# Dialling every agent at once would block the event loop.
DIAL_BATCH_SIZE = 50
# The controller and the command that committed a schedule normally deliver it sooner, and should not have to compete.
FORWARDING_DELAY_S = 0.25


class Confirmation:
    """The latest reply of each agent to one delivery."""

    def __init__(self, required_slots: Set[SlotId]) -> None:
        self.required_slots = required_slots
        self.replies: dict[Address, DeliveryReceipt] = {}
        self._holders: dict[SlotId, set[Address]] = {}

    def add_reply(self, address: Address, reply: DeliveryReceipt) -> None:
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


class WindowDelivery:
    """Call `run` in a task."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._peers = PeerPool(context.node_context.network)
        self._redeliveries: dict[tuple[str, bool], asyncio.Task[None]] = {}
        self._writer_deliveries: set[asyncio.Task[None]] = set()
        # The schedule version that each agent last acknowledged.
        self._agent_versions: dict[Address, int] = {}

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._maintain_connections())
                await self._forward_schedules(group)
        finally:
            for task in (*self._redeliveries.values(), *self._writer_deliveries):
                task.cancel()
            self._peers.close()

    async def deliver_alert(
        self, alert: Alert, needs_sync: bool, required_slots: Set[SlotId], timeout_s: float, remaining_s: float
    ) -> Confirmation:
        """Return when a writer of each of `required_slots` holds `alert`, or after `timeout_s`.

        Agents that have not replied by then are retried in the background for `remaining_s`.
        """
        # A calibration source must not wait until a slot without a writer has timed out.
        self._start_redelivery(alert, self._list_slotless_agents(), remaining_s)
        confirmation = await self._collect_confirmations(DeliverWindows(alert, needs_sync), required_slots, timeout_s)
        unreached = [address for address in self._list_all_agents() if address not in confirmation.replies]
        self._start_redelivery(alert, unreached, remaining_s)
        return confirmation

    def _start_redelivery(self, alert: Alert, addresses: list[Address], timeout_s: float) -> None:
        self._redeliveries = {key: task for key, task in self._redeliveries.items() if not task.done()}
        if previous := self._redeliveries.get(alert.key):
            previous.cancel()
        request = DeliverWindows(alert, needs_confirmation=False)
        self._redeliveries[alert.key] = asyncio.create_task(self._retry_delivery(request, addresses, timeout_s))

    async def confirm_schedule(self, version: int, required_slots: Set[SlotId], timeout_s: float) -> list[SlotId]:
        """Return those of `required_slots` for which no writer confirms the committed `version`, or a later one."""
        if not await self._context.mirror.changed.wait_until(lambda: self._get_version() >= version, timeout_s):
            return sorted(required_slots)
        # By the time of a repeat, the run may be settled, and a slot may have been removed and so have no writer.
        control = self._context.mirror.get_view(CONTROL).get()
        run_slots = {slot for run in control.runs.values() for slot in list_record_slots(run)} if control else set()
        required_slots = required_slots & run_slots & self._context.spec.slots_by_id.keys()
        request = DeliverWindows(update=self._build_update())
        return (await self._collect_confirmations(request, required_slots, timeout_s)).list_unconfirmed_slots()

    async def fetch_unrecorded_alerts(self) -> set[Alert]:
        return (await fetch_unrecorded_alerts(self._peers, self._context.spec)).alerts

    def _list_agents(self) -> list[Address]:
        return [agent.address for agent in self._context.spec.list_nodes(NodeKind.AGENT) if agent.server.slot_capacity]

    def _list_slotless_agents(self) -> list[Address]:
        """Return the agents that have no writers, but may have declared processes."""
        spec = self._context.spec
        return [
            agent.address
            for agent in spec.list_nodes(NodeKind.AGENT)
            if not agent.server.slot_capacity
            and any(process.placement.matches_server(agent.server) for process in spec.processes)
        ]

    def _list_all_agents(self) -> list[Address]:
        return [*self._list_agents(), *self._list_slotless_agents()]

    def _get_version(self) -> int:
        control = self._context.mirror.get_view(CONTROL).get()
        return control.schedule_version if control else 0

    def _build_update(self) -> ScheduleUpdate | None:
        """`_send_windows` adds the present tick."""
        control = self._context.mirror.get_view(CONTROL).get()
        return ScheduleUpdate(derive_schedule(control), None, control) if control else None

    async def _maintain_connections(self) -> None:
        """Keep a connection to every agent, so that no delivery waits for a handshake."""
        while True:
            addresses = self._list_all_agents()
            for index in range(0, len(addresses) + 1, DIAL_BATCH_SIZE):
                for address in addresses[index : index + DIAL_BATCH_SIZE]:
                    extend_keepalive_interval(self._peers, address)
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _forward_schedules(self, group: asyncio.TaskGroup) -> None:
        """Send the mirrored schedule to every agent until it has replied, and start again when the version changes."""
        forwarded_version, forwarding = 0, None

        def has_version_changed() -> bool:
            return self._get_version() != forwarded_version

        while True:
            await self._context.mirror.changed.wait_until(has_version_changed)
            await asyncio.sleep(FORWARDING_DELAY_S)
            if forwarding:
                forwarding.cancel()
            forwarded_version = self._get_version()
            agents = self._list_all_agents()
            outdated = [agent for agent in agents if self._agent_versions.get(agent) != forwarded_version]
            request = DeliverWindows(update=self._build_update(), needs_confirmation=False)
            forwarding = group.create_task(self._retry_delivery(request, outdated, None))

    async def _collect_confirmations(
        self, request: DeliverWindows, required_slots: Set[SlotId], timeout_s: float
    ) -> Confirmation:
        confirmation, replied = Confirmation(required_slots), Broadcast()

        def is_finished() -> bool:
            return confirmation.is_complete and (not request.needs_sync or confirmation.is_synced)

        async def poll_agent(address: Address) -> None:
            # An agent that has replied is asked again, because a failover may move an unconfirmed slot to its server.
            while True:
                if reply := await self._send_windows(address, request):
                    confirmation.add_reply(address, reply)
                    replied.notify()
                await asyncio.sleep(RETRY_INTERVAL_S)

        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(poll_agent(address)) for address in self._list_agents()]
            await replied.wait_until(is_finished, timeout_s)
            for task in tasks:
                task.cancel()
        return confirmation

    async def _retry_delivery(self, request: DeliverWindows, addresses: list[Address], timeout_s: float | None) -> None:
        pending = set(addresses)

        async def retry_agent(address: Address) -> None:
            while await self._send_windows(address, request) is None:
                # An alert's retries end with its dump, and must not be late. A schedule's can go on for days.
                factor = 1.0 if request.alert else max(1.0, len(pending) / MAX_SCHEDULE_RETRY_COUNT)
                await asyncio.sleep(factor * RETRY_INTERVAL_S)
            pending.discard(address)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s), asyncio.TaskGroup() as group:
                for address in addresses:
                    group.create_task(retry_agent(address))

    async def _send_windows(self, address: Address, request: DeliverWindows) -> DeliveryReceipt | None:
        present_tick = self._context.clock.get_present_tick()
        update = request.update and replace(request.update, present_tick=present_tick)
        receipt = await self._call_agent(address, replace(request, update=update, present_tick=present_tick))
        if receipt is None:
            self._start_writer_deliveries(address, ShareWindows([request.alert] if request.alert else [], update))
        elif update:
            self._agent_versions[address] = update.schedule.version
        return receipt

    def _start_writer_deliveries(self, agent_address: Address, message: ShareWindows) -> None:
        async def send_message(address: Address) -> None:
            with contextlib.suppress(TransportError):
                (await self._peers.connect(address, CALL_TIMEOUT_S)).send(message)

        for agent in self._context.spec.list_nodes(NodeKind.AGENT):
            for writer in list_server_nodes(agent.server, NodeKind.READOUT) if agent.address == agent_address else ():
                task = asyncio.create_task(send_message(writer.address))
                self._writer_deliveries.add(task)
                task.add_done_callback(self._writer_deliveries.discard)

    async def _call_agent(self, address: Address, request: Request[ReplyT]) -> ReplyT | None:
        return await call_agent(self._peers, address, request)
