"""An API server's direct path to the slots' writers, through the agents of all readout servers.

It carries alerts, this server's proposals, and every schedule that etcd commits, whoever has sent it. So a
transition takes effect even if the controllers fail or are starved just after it. A request that opens a window waits
for the writers' confirmation. The agents of servers that only run declared processes get the same messages, so that
those processes learn of a dump, but no request waits for them. What an agent does not answer is also sent to its
writers, which go on saving while it hangs.
"""

import asyncio
import contextlib
from collections.abc import Coroutine, Set

from msgspec.structs import replace

from runctl.api_server.confirmation import Confirmation, collect_confirmations
from runctl.api_server.context import ApiContext
from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.schedule import Proposal
from runctl.model.spec import compute_quorum, list_server_nodes
from runctl.node.held_alerts import (
    CALL_TIMEOUT_S,
    AlertQueryResult,
    call_agent,
    extend_keepalive_interval,
    fetch_unrecorded_alerts,
    query_agents,
)
from runctl.node.signals import Broadcast
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.membership import GetMarks, ScheduleUpdate
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt, ShareWindows
from runctl.runs.coverage import derive_schedule, list_record_slots
from runctl.runs.covering import select_covering_alerts
from runctl.runs.tables import CONTROL
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

RETRY_INTERVAL_S = 0.25
# The most retries of a schedule in each RETRY_INTERVAL_S. With hundreds of agents down, more would starve this server.
MAX_SCHEDULE_RETRY_COUNT = 120
# Shorter than the wait for an alert's confirmation.
MAX_POLL_INTERVAL_S = 1.0
# Dialling every agent at once would block the event loop.
DIAL_BATCH_SIZE = 50
# The controller and the command that committed a schedule normally deliver it sooner, and should not have to compete.
# But a standby that is cut off from the controllers must hear of a pause before it helps with the paused ticks.
FORWARDING_DELAY_S = 0.25
# The longest that a commit waits for most agents to get its proposal.
PROPOSAL_WAIT_S = 0.1


def _compute_retry_interval(silent_agent_count: int) -> float:
    return max(1.0, silent_agent_count / MAX_SCHEDULE_RETRY_COUNT) * RETRY_INTERVAL_S


class WindowDelivery:
    """Call `run` in a task."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._peers = PeerPool(context.node_context.network)
        # The alerts that each agent has yet to get, with the loop time at which their windows end.
        self._undelivered_alerts: dict[Address, dict[Alert, float]] = {}
        self._background_tasks: set[asyncio.Task[object]] = set()
        # The schedule version that each agent last acknowledged.
        self._agent_versions: dict[Address, int] = {}

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._maintain_connections())
                await self._forward_schedules(group)
        finally:
            for task in self._background_tasks:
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
        unreached = [address for address in self._list_agents() if address not in confirmation.replies]
        self._start_redelivery(alert, unreached, remaining_s)
        return confirmation

    def _start_redelivery(self, alert: Alert, addresses: list[Address], timeout_s: float) -> None:
        end_time = asyncio.get_running_loop().time() + timeout_s
        for address in addresses:
            if address not in self._undelivered_alerts:
                self._start_task(self._redeliver_alerts(address))
            end_times = self._undelivered_alerts.get(address, {}) | {alert: end_time}
            alerts = (
                other for other in end_times if other == alert or not (other.is_provisional and other.key == alert.key)
            )
            self._undelivered_alerts[address] = {other: end_times[other] for other in select_covering_alerts(alerts)}

    async def _redeliver_alerts(self, address: Address) -> None:
        while alerts := list(self._undelivered_alerts[address]):
            requests = (DeliverWindows(alert, needs_confirmation=False) for alert in alerts)
            receipts = await asyncio.gather(*(self._send_windows(address, request) for request in requests))
            delivered_alerts = {alert for alert, receipt in zip(alerts, receipts, strict=True) if receipt}
            if len(delivered_alerts) < len(alerts):
                await asyncio.sleep(RETRY_INTERVAL_S)
            self._undelivered_alerts[address] = {
                alert: end_time
                for alert, end_time in self._undelivered_alerts[address].items()
                if alert not in delivered_alerts and end_time > asyncio.get_running_loop().time()
            }
        del self._undelivered_alerts[address]

    def send_expiring_alert(self, alert: Alert) -> None:
        """There is no retry, because the whole alert follows unless it is refused."""
        request = DeliverWindows(needs_confirmation=False, expiring_alert=alert)
        for address in self._list_agents():
            self._start_task(self._call_agent(address, request))

    async def deliver_proposal(self, proposal: Proposal) -> None:
        """Return when most agents have `proposal`. The others are retried until a schedule replaces it."""
        addresses, replied = self._list_agents(), Broadcast()
        request, replied_addresses = DeliverWindows(needs_confirmation=False, proposal=proposal), set()

        async def retry_agent(address: Address) -> None:
            while self._get_version() <= proposal.base_version:
                if await self._send_windows(address, request):
                    replied_addresses.add(address)
                    replied.notify()
                    return
                await asyncio.sleep(_compute_retry_interval(len(addresses) - len(replied_addresses)))

        for address in addresses:
            self._start_task(retry_agent(address))
        await replied.wait_until(lambda: len(replied_addresses) >= compute_quorum(len(addresses)), PROPOSAL_WAIT_S)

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

    async def fetch_unrecorded_alerts(self) -> AlertQueryResult:
        return await fetch_unrecorded_alerts(self._peers, self._context.spec)

    async def fetch_schedule_version(self) -> int | None:
        """Return the highest schedule version of the writers' agents, or None unless most of them answer."""
        addresses = self._list_agents()
        replies = await query_agents(self._peers, addresses, GetMarks())
        if len(replies) < compute_quorum(len(addresses)):
            return None
        return max(reply.marks.schedule_version for reply in replies.values())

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
            forwarding = group.create_task(self._retry_delivery(request, outdated))

    async def _collect_confirmations(
        self, request: DeliverWindows, required_slots: Set[SlotId], timeout_s: float
    ) -> Confirmation:
        addresses = self._list_agents()
        poll_interval_s = min(_compute_retry_interval(len(addresses)), MAX_POLL_INTERVAL_S)
        return await collect_confirmations(
            self._send_windows, addresses, request, required_slots, timeout_s, poll_interval_s
        )

    async def _retry_delivery(self, request: DeliverWindows, addresses: list[Address]) -> None:
        pending = set(addresses)

        async def retry_agent(address: Address) -> None:
            while await self._send_windows(address, request) is None:
                await asyncio.sleep(_compute_retry_interval(len(pending)))
            pending.discard(address)

        async with asyncio.TaskGroup() as group:
            for address in addresses:
                group.create_task(retry_agent(address))

    async def _send_windows(self, address: Address, request: DeliverWindows) -> DeliveryReceipt | None:
        present_tick = self._context.clock.get_present_tick()
        update = request.update and replace(request.update, present_tick=present_tick)
        receipt = await self._call_agent(address, replace(request, update=update, present_tick=present_tick))
        if receipt is None:
            alerts, proposals = [request.alert] if request.alert else [], [request.proposal] if request.proposal else []
            self._start_writer_deliveries(address, ShareWindows(alerts, update, proposals))
        elif update:
            self._agent_versions[address] = update.schedule.version
        return receipt

    def _start_writer_deliveries(self, agent_address: Address, message: ShareWindows) -> None:
        async def send_message(address: Address) -> None:
            with contextlib.suppress(TransportError):
                (await self._peers.connect(address, CALL_TIMEOUT_S)).send(message)

        agents = self._context.spec.list_nodes(NodeKind.AGENT)
        if agent := next((agent for agent in agents if agent.address == agent_address), None):
            for writer in list_server_nodes(agent.server, NodeKind.READOUT):
                self._start_task(send_message(writer.address))

    def _start_task(self, coroutine: Coroutine[None, None, object]) -> None:
        task = asyncio.create_task(coroutine)
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)

    async def _call_agent(self, address: Address, request: Request[ReplyT]) -> ReplyT | None:
        return await call_agent(self._peers, address, request)
