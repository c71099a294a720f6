"""What the reconcilers of one term share. Listeners that they add are removed when the term ends."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from runctl.controller.batching import BatchCommitter
from runctl.controller.processes.transition_reports import TransitionReports
from runctl.controller.servers.membership import Member, Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.table import SlotTable
from runctl.controller.watchdog import Watchdog
from runctl.etcd.keys import DIRECTIVES, EVENTS, SPEC, TERM, build_event_key
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import ABSENT_REVISION, StoreUnavailableError, Transaction, TransactionResult
from runctl.frontend.clock import DetectorClock
from runctl.model.control import ControlRecord
from runctl.model.directives import Directives
from runctl.model.events import Event
from runctl.model.followers import FollowerStatus
from runctl.model.health import Condition
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.schedule import Schedule
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import TickRange
from runctl.model.timing import Timing
from runctl.node.context import NodeContext
from runctl.protocol.base import Message
from runctl.protocol.leases import ReportProgress
from runctl.protocol.maintenance import DiskStatus
from runctl.protocol.membership import NOT_ACTIVE, GetLeadership, Leadership, ScheduleUpdate
from runctl.runs.tables import CONTROL
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

STORE_PROBE_INTERVAL_S = 0.25
# Longer than an etcd election.
STORE_PROBE_TIMEOUT_S = 1.0
SLOW_STORE_TIMEOUT_S = 2.5
SCHEDULE_RECEIVERS = (NodeKind.READOUT, NodeKind.AGENT)


class TermRouter(Router):
    """The reconcilers add their handlers only after the store has been checked. Until then, callers must retry."""

    is_complete = False

    def handle_unrouted(self, connection: Connection, message: Message, /) -> HandlerResult:
        if not self.is_complete:
            raise RefusedError("the active controller is still checking or recovering the store", NOT_ACTIVE)
        return super().handle_unrouted(connection, message)


class ActiveContext:
    def __init__(
        self, node: NodeContext, term: int, mirror: Mirror, membership: Membership, clock: DetectorClock
    ) -> None:
        self.node = node
        self.term = term
        self.mirror = mirror
        self.store = mirror.store
        self.membership = membership
        self.clock = clock
        # Receives every request and notification that reaches this controller.
        self.router = TermRouter()
        self.batches = BatchCommitter(self.commit)
        self.slots = SlotTable(mirror, self.batches)
        self.progress = ProgressTable(self.slots, membership)
        self.requests = RequestIndex(Schedule(), membership.spec)
        self.watchdog = Watchdog(membership.clock)
        self.transitions = TransitionReports()
        self.follower_statuses: list[FollowerStatus] = []
        # None until the first `publish_schedule` of this term.
        self.schedule: Schedule | None = None
        self.is_store_reachable = True
        # Setting this ends the term. The next one starts by recovering the store.
        self.is_store_rolled_back = False
        self.condition_sources: list[Callable[[], Iterable[Condition]]] = []
        # Conditions that raise alarms but do not affect health, such as a past loss.
        self.alarm_sources: list[Callable[[], Iterable[Condition]]] = []
        # The rows of `get storage` besides those of the storage nodes.
        self.disk_sources: list[Callable[[], Iterable[DiskStatus]]] = []
        # Returns the ticks of a range of one log that the archive holds, or None while that is not known.
        self.list_archived_ranges: Callable[[SlotId, Stream, TickRange], list[TickRange] | None] = lambda *_: []
        # Each says why the named draining server cannot be rebooted yet, for example "it owns slots 0-3".
        self.drain_blocker_sources: list[Callable[[str], Iterable[str]]] = []
        # Each sends a connected member its full desired state: at the start of the term, when the member registers,
        # and when the spec changes.
        self.desired_state_senders: list[Callable[[Member], None]] = []
        # A loop that sends to many members calls this for each, so that heartbeats continue meanwhile.
        self.record_message: Callable[[], None] = lambda: None
        # Returns when this controller's disk has the mirrored control record, or after a timeout.
        self.wait_for_state_file: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self._term_revision = mirror.get_view(TERM).get_revision()
        self._has_seen_higher_term = False
        mirror.get_view(SPEC).listeners.append(self._apply_spec)
        self.router.add(ReportProgress, self.progress.handle_report)
        self.router.add(GetLeadership, lambda *_: self._build_leadership())

    @property
    def spec(self) -> ClusterSpec:
        """The applied spec, or the one that this process started with if none has been applied."""
        return self.membership.spec

    @property
    def timing(self) -> Timing:
        return self.membership.timing

    @property
    def directives(self) -> Directives:
        return self.mirror.get_view(DIRECTIVES).get() or Directives()

    @property
    def control(self) -> ControlRecord:
        return self.mirror.get_view(CONTROL).get() or ControlRecord()

    async def commit(self, transaction: Transaction) -> TransactionResult:
        """Commit under the guard of this term. The mirror shows the result when this returns."""
        compares = {**transaction.compares, TERM.prefix: self._term_revision}
        return await self.mirror.commit(Transaction(compares, transaction.puts, transaction.deletes))

    def record_event(self, kind: str, message: str, *, actor: str | None = None, **subjects: Any) -> None:
        """Add to the event log in the background. `subjects` are the optional fields of Event."""
        logger.info("%s: %s", kind, message)
        event = Event(time=time.time(), kind=kind, actor=actor or self.node.node.name, message=message, **subjects)
        key = build_event_key(event)
        self.batches.submit(Transaction({key: ABSENT_REVISION}, {key: EVENTS.encode(event)}))

    def find_owner(self, slot: SlotId) -> Member | None:
        return self.membership.find_writer_member(self.slots.get_record(slot).owner)

    def list_conditions(self) -> list[Condition]:
        return [condition for source in self.condition_sources for condition in source()]

    def list_drain_blockers(self, server: str) -> list[str]:
        return [blocker for source in self.drain_blocker_sources for blocker in source(server)]

    def publish_schedule(self, schedule: Schedule) -> None:
        if schedule != self.schedule:
            self.schedule = schedule
            self.requests.set_inputs(schedule, self.spec, self.membership.clock.time)
            if schedule.windows:
                # A new window may have requested those ticks in time.
                start_tick = min(window.start_tick for window in schedule.windows)
                self.slots.request_commit(self.slots.losses.list_late_slots(start_tick))
            update = ScheduleUpdate(schedule, self.clock.get_present_tick(), self.control)
            for kind in SCHEDULE_RECEIVERS:
                self.broadcast(kind, update)

    def broadcast(self, kind: NodeKind, message: Message) -> None:
        for member in self.membership.list_members(kind):
            if member.connection:
                member.connection.send(message)
                self.record_message()

    def broadcast_desired_state(self) -> None:
        for member in self.membership.members.values():
            self.send_desired_state(member)
            self.record_message()

    def send_desired_state(self, member: Member) -> None:
        self._has_seen_higher_term |= member.marks.term > self.term
        if member.connection is None or member.connection.is_closed or self._has_seen_higher_term:
            return
        member.connection.send(self._build_leadership())
        if self.schedule and member.node.kind in SCHEDULE_RECEIVERS:
            member.connection.send(ScheduleUpdate(self.schedule, self.clock.get_present_tick(), self.control))
        for listener in self.desired_state_senders:
            listener(member)

    def is_replaced(self) -> bool:
        return (
            self.is_store_rolled_back
            or self._has_seen_higher_term
            or bool(self.watchdog.list_stalled_reconcilers())
            or self.mirror.get_view(TERM).get_revision() != self._term_revision
        )

    def is_claiming_term(self) -> bool:
        """A controller resigns by ceasing to claim its term. It answers queries until a standby has taken over."""
        node = self.node.node
        if node.server.name in self.directives.draining_servers or node.name not in self.membership.members:
            controllers = self.membership.list_members(NodeKind.CONTROLLER)
            if any(other.is_alive and other.node.name != node.name for other in controllers):
                return False
        return self.is_store_reachable

    async def monitor_store(self) -> None:
        while True:
            await asyncio.sleep(STORE_PROBE_INTERVAL_S)
            loop, clock = asyncio.get_running_loop(), self.membership.clock
            previous_stall_s = loop.time() - clock.time
            is_reachable = await self.probe_store()
            # A probe that timed out while this process was stalled says nothing about etcd.
            if is_reachable or loop.time() - clock.time - previous_stall_s < STORE_PROBE_TIMEOUT_S / 4:
                self.is_store_reachable = is_reachable

    async def probe_store(self) -> bool:
        """Return whether etcd has a quorum and still records this term."""
        probe = asyncio.create_task(self._confirm_term())
        try:
            await asyncio.wait([probe], timeout=STORE_PROBE_TIMEOUT_S)
            # While its leader answers, etcd is only slow, and it would be no faster for a standby.
            while not probe.done() and self.store.get_leader_server() in self.store.list_voting_servers():
                await asyncio.wait([probe], timeout=STORE_PROBE_INTERVAL_S)
            return probe.done() and probe.result()
        finally:
            probe.cancel()

    async def _confirm_term(self) -> bool:
        try:
            snapshot = await self.store.get_keys([TERM.prefix], SLOW_STORE_TIMEOUT_S)
        except StoreUnavailableError:
            return False
        return snapshot.entries[0].revision == self._term_revision

    def _build_leadership(self) -> Leadership:
        controllers = self.membership.list_members(NodeKind.CONTROLLER)
        return Leadership(self.term, self.timing, [member.node.address for member in controllers])

    def _apply_spec(self, *_: object) -> None:
        self.requests.set_inputs(self.requests.schedule, self.spec, self.membership.clock.time)
        self.broadcast_desired_state()
