"""The agent's part of the direct path: it passes alerts, proposals and schedules on to its readout processes."""

import asyncio
from collections.abc import Callable

from runctl.agent.alerts import HeldAlerts
from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.schedule import Proposal, Window
from runctl.model.spec import ClusterSpec, iterate_server_nodes
from runctl.model.ticks import MAX_TICK, Tick
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.protocol.membership import GetMarks, GetRunStateCache, MarksReport, RunStateCacheReport, ScheduleUpdate
from runctl.protocol.runs import GetUnrecordedAlerts, SetKeepalive, UnrecordedAlerts
from runctl.protocol.windows import (
    DeliverWindows,
    DeliveryReceipt,
    HeldSlots,
    ProposeWindows,
    SetWindows,
    WithdrawProposals,
)
from runctl.runs.proposals import HeldProposals
from runctl.transport.connection import Connection, Router
from runctl.transport.peers import PeerPool

CALL_TIMEOUT_S = 0.5
# The windows of alerts are sent repeatedly, so that a restarted readout process receives them too.
RESEND_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25


class WindowRelay:
    """Call `run` in a task."""

    def __init__(
        self,
        context: NodeContext,
        link: ControllerLink,
        get_spec: Callable[[], ClusterSpec],
        on_alert: Callable[[Alert], None] = lambda alert: None,
    ) -> None:
        """`on_alert` is called with each alert that is new to this agent."""
        self._server = context.node.server
        self._link = link
        self._get_spec = get_spec
        self._peers = PeerPool(context.network)
        self._send_requested = Signal()
        self.alerts = HeldAlerts(context.directory, link, on_alert, on_change=self._request_send)
        self.on_present_tick: Callable[[Tick], None] = lambda tick: None
        # Whether a readout process may lack a change, including the expiry of the last alert.
        self._has_unsent_change = False
        # The highest schedule version that every readout process has acknowledged.
        self._relayed_version = 0
        self._open_windows: set[Window] = set()
        self._proposals = HeldProposals()
        link.add(ProposeWindows, lambda _, message: self._add_proposal(message.proposal))

    def add_handlers(self, router: Router) -> None:
        router.add(DeliverWindows, self._accept_windows)
        router.add(GetUnrecordedAlerts, lambda *_: UnrecordedAlerts(self.alerts.list_unrecorded_alerts()))
        router.add(GetMarks, lambda *_: MarksReport(self._link.marks))
        router.add(GetRunStateCache, lambda *_: RunStateCacheReport(self._link.run_state_cache))
        router.add(WithdrawProposals, lambda _, message: self._link.send(message))
        router.add(SetKeepalive, _set_keepalive)

    def notify(self) -> None:
        """Send the windows and the schedule now, because a readout process has started."""
        self._relayed_version = 0
        self._request_send()

    def relay_stops(self, update: ScheduleUpdate) -> None:
        """A stop waits for the writers, and the run controller's update arrives before that of a busy cell."""
        open_windows = {window for window in update.schedule.windows if window.stop_tick == MAX_TICK}
        if self._open_windows - open_windows:
            self._request_send()
        self._open_windows = open_windows

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._send_windows())
                group.create_task(self.alerts.run())
        finally:
            self._peers.close()

    def _request_send(self) -> None:
        self._has_unsent_change = True
        self._send_requested.notify()

    def _add_proposal(self, proposal: Proposal) -> None:
        if self._proposals.add_proposals([proposal]):
            self._request_send()

    async def _accept_windows(self, _: Connection, request: DeliverWindows) -> DeliveryReceipt:
        if request.proposal:
            self._add_proposal(request.proposal)
        if request.expiring_alert:
            await self._call_readouts(alert=request.expiring_alert)
        if request.alert and request.present_tick is not None:
            self.on_present_tick(request.present_tick)
        alert = self.alerts.add_alert(request.alert) if request.alert else None
        if request.update:
            self._link.accept_direct_schedule(request.update)
        if not request.needs_confirmation:
            # Even if the controller has sent this agent the schedule, it may have failed before it reached the writers.
            if request.update and request.update.schedule.version > self._relayed_version:
                self._request_send()
            return DeliveryReceipt(alert)
        # Capture starts before the sync, so that a slow or full disk costs none of the look-back.
        replies, is_synced = await asyncio.gather(
            self._call_readouts(needs_confirmation=True, alert=alert, slots=request.slots),
            self.alerts.wait_until_synced(alert, CALL_TIMEOUT_S if request.needs_sync else 0),
        )
        held = [reply for reply in replies if isinstance(reply, HeldSlots)]
        if len(held) < len(replies):
            self._request_send()
        slots = [slot for reply in held for slot in reply.slots]
        return DeliveryReceipt(alert, slots, is_synced, [slot for reply in held for slot in reply.leased_slots])

    async def _call_readouts(
        self, needs_confirmation: bool = False, alert: Alert | None = None, slots: list[SlotId] | None = None
    ) -> list[HeldSlots | BaseException]:
        server = self._get_spec().servers_by_name.get(self._server.name, self._server)
        if update := self._link.schedule_update:
            self._proposals.set_schedule_version(update.schedule.version)
        if update and update.schedule.version <= self._relayed_version and not needs_confirmation:
            update = None

        async def call_readout(address: Address) -> HeldSlots:
            connection = await self._peers.connect(address, CALL_TIMEOUT_S)
            # The list is built after the wait, so that a concurrent call cannot send an older one later.
            request = SetWindows(
                self.alerts.list_windows(), update, needs_confirmation, alert, self._proposals.proposals, slots
            )
            return await connection.call(request, CALL_TIMEOUT_S)

        addresses = [node.address for node in iterate_server_nodes(server) if node.kind is NodeKind.READOUT]
        replies = await asyncio.gather(*map(call_readout, addresses), return_exceptions=True)
        if update and all(isinstance(reply, HeldSlots) for reply in replies):
            self._relayed_version = max(self._relayed_version, update.schedule.version)
        return replies

    async def _send_windows(self) -> None:
        while True:
            timeout_s = None
            if self._has_unsent_change or self.alerts.list_windows():
                self._has_unsent_change = False
                has_failed = any(isinstance(reply, Exception) for reply in await self._call_readouts())
                self._has_unsent_change |= has_failed
                timeout_s = RETRY_INTERVAL_S if has_failed else RESEND_INTERVAL_S
            await self._send_requested.wait(timeout_s)


def _set_keepalive(connection: Connection, message: SetKeepalive) -> None:
    connection.keepalive_interval_s = message.interval_s
