"""What both kinds of controller do, active or not: observe their daemons, compete for the term, and serve it."""

import asyncio
import itertools
import logging
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Generic, TypeVar

from runctl.controller.election import CAMPAIGN_DELAY_S, Election, PeerHeartbeat, has_healthy_successor
from runctl.controller.starvation import PROBE_INTERVAL_S, StarvationDetector
from runctl.controller.term import ActiveTerm
from runctl.etcd.keys import DIRECTIVES, SHARED_KEYS, SPEC, TERM, TermRecord, find_key_slot
from runctl.etcd.migration import migrate_store
from runctl.etcd.mirror import KeySelection, Mirror
from runctl.etcd.store import ABSENT_REVISION, Store, StoreUnavailableError, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.node.context import NodeContext
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.base import Message
from runctl.protocol.clock import GetClusterTime
from runctl.protocol.membership import (
    NOT_ACTIVE,
    ControllerHeartbeat,
    Heartbeat,
    HighWaterMarks,
    MarksReport,
    Register,
)
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import get_term_entry
from runctl.recovery.rollback_detector import RollbackDetector
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.errors import RefusedError
from runctl.transport.network import DatagramListener

logger = logging.getLogger(__name__)

# Heartbeats are timestamped by the check that reads them, so this adds to the detection time.
CHECK_INTERVAL_S = 0.025
MESSAGES_PER_HEARTBEAT = 64
# The additional silence that a starved standby tolerates of a starved active controller.
STARVED_TERM_GRACE_S = 5.0


DetectorT = TypeVar("DetectorT", bound=RollbackDetector)


class Controller(Router, ABC, Generic[DetectorT]):
    def __init__(self, node: NodeContext, store: Store, create_detector: Callable[[Mirror], DetectorT]) -> None:
        super().__init__()
        self._node = node
        self._mirror = Mirror(store, SHARED_KEYS, on_rollback=self._abandon_term)
        self._mirror.select_keys(KeySelection(lambda key: find_key_slot(key) is None))
        self._terms, self._term_key = get_term_entry(self._mirror, node.node.controlled_cell)
        self._membership = Membership(node.spec, node.node.controlled_cell)
        self._clock = DetectorClock(node)
        self._election = Election()
        self._starvation = StarvationDetector(CHECK_INTERVAL_S)
        self._checked = Broadcast()
        self._store_check_requested = Signal()
        # Registered members that get their desired state when the store has been checked against their marks.
        self._unanswered_members: dict[str, Member] = {}
        self._message_counter = itertools.count(1)
        self._served_term = 0
        self._heartbeat_sequences = itertools.count()
        self._reconcilers: asyncio.Task[None] | None = None
        self.rollback_detector = create_detector(self._mirror)
        self.active: ActiveTerm | None = None
        self.on_term_end: Callable[[], object] = lambda: None
        self._reset_listeners()
        self.add(Register, self._register_member)
        self.add(MarksReport, self._accept_marks)
        self.add(GetClusterTime, lambda *_: self._clock.report_time())

    @abstractmethod
    def _create_term(self, term: int, record_message: Callable[[], None]) -> ActiveTerm: ...

    @abstractmethod
    async def _run_background_tasks(self) -> None:
        """Do what this kind of controller does whether or not it is active."""

    def _compute_campaign_delay(self, peers: list[PeerHeartbeat]) -> float:
        """Return the head start that this controller gives to `peers` that would serve the term better."""
        is_draining = self._node.node.server.name in self._membership.draining_servers
        is_starved = self._starvation.was_recently_starved and self._has_faster_successor(peers)
        return CAMPAIGN_DELAY_S if is_draining or is_starved else 0.0

    def _has_faster_successor(self, peers: list[PeerHeartbeat]) -> bool:
        min_cpu_fraction = self._starvation.compute_successor_cpu_fraction()
        return has_healthy_successor(peers, self._membership.alive_count, min_cpu_fraction)

    async def run(self) -> None:
        listener = await self._node.network.listen(self._node.node.address, self)
        datagrams = self._node.network.listen_datagrams(self._node.node.address)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._mirror.run())
                group.create_task(self._clock.run())
                group.create_task(self._run_background_tasks())
                group.create_task(self._check_store())
                group.create_task(self._probe_cpu_share())
                group.create_task(self._observe_heartbeats(datagrams))
                while True:
                    await self._serve_term(await self._acquire_term())
                    self.on_term_end()
        finally:
            listener.close()
            datagrams.close()

    def dispatch_message(self, connection: Connection, message: Message) -> HandlerResult:
        self._record_message()
        return super().dispatch_message(connection, message)

    def handle_unrouted(self, connection: Connection, message: Message, /) -> HandlerResult:
        if self.active is None:
            raise RefusedError(f"{self._node.node.name} is a standby", NOT_ACTIVE)
        return self.active.router.dispatch_message(connection, message)

    def _reset_listeners(self) -> None:
        self._mirror.clear_listeners()
        self._membership.change_listeners.clear()
        self._mirror.get_view(SPEC).listeners.append(self._apply_spec)
        self._mirror.get_view(DIRECTIVES).listeners.append(self._apply_directives)
        self._terms.listeners.append(self._observe_term)
        self.rollback_detector.add_listeners()

    def _observe_term(self, key: str, _old: TermRecord | None, record: TermRecord | None) -> None:
        if record and key == self._term_key:
            self.rollback_detector.add_marks([HighWaterMarks(term=record.term)])

    def _get_term_revision(self) -> int:
        return self._terms.revisions.get(self._term_key, ABSENT_REVISION)

    def _abandon_term(self) -> None:
        """Stop at once, before any reconciler can pass the content of an older store on to the daemons."""
        if self.active:
            self.active.store.is_rolled_back = True
            self._stop_reconcilers()

    def _stop_reconcilers(self) -> None:
        self.active = None
        self._reset_listeners()
        if self._reconcilers:
            self._reconcilers.cancel()

    def _apply_spec(self, _key: str, _old: ClusterSpec | None, spec: ClusterSpec | None) -> None:
        if spec and spec.generation >= self._membership.spec.generation:
            self._membership.set_spec(spec)
            self._clock.set_spec(spec)

    def _apply_directives(self, _key: str, _old: Directives | None, directives: Directives | None) -> None:
        self._membership.draining_servers = frozenset((directives or Directives()).draining_servers)

    def _register_member(self, connection: Connection, registration: Register) -> None:
        if member := self._membership.record_registration(connection, registration):
            if self._add_marks(registration.marks):
                # The store may be older than the cluster, and its content must then not be passed on.
                self._unanswered_members[member.node.name] = member
            elif self.active:
                self.active.publisher.send_desired_state(member)
            self._membership.notify_change(member)

    def _accept_marks(self, _: Connection, report: MarksReport) -> None:
        self._add_marks(report.marks)

    def _add_marks(self, marks: HighWaterMarks) -> bool:
        """Return whether `marks` are new and ahead of the mirror, in which case the store is checked."""
        is_ahead = self.rollback_detector.add_marks([marks]) and bool(self.rollback_detector.describe_regression())
        if is_ahead:
            self._store_check_requested.notify()
        return is_ahead

    async def _check_store(self) -> None:
        while True:
            await self._store_check_requested.wait()
            if self._reconcilers and not self._reconcilers.done() and await self.rollback_detector.confirm_regression():
                self._abandon_term()
            members, self._unanswered_members = self._unanswered_members, {}
            if self.active:
                for member in members.values():
                    self.active.publisher.send_desired_state(member)

    async def _observe_heartbeats(self, datagrams: DatagramListener) -> None:
        membership = self._membership
        heartbeat_time = 0.0
        while True:
            interval_s = membership.timing.heartbeat_interval_s
            membership.clock.advance(asyncio.get_running_loop().time(), max_step_s=1.5 * interval_s)
            self._sample_cpu_time()
            for message in datagrams.receive_datagrams():
                if isinstance(message, Heartbeat):
                    membership.record_heartbeat(message)
            membership.expire_silent_members()
            self.rollback_detector.has_seen_active_controller |= self._election.heard_term > 0
            if membership.clock.time >= heartbeat_time:
                heartbeat_time = membership.clock.time + interval_s - CHECK_INTERVAL_S / 2
                self._send_heartbeat()
            self._checked.notify()
            await asyncio.sleep(CHECK_INTERVAL_S)

    def _record_message(self) -> None:
        """With thousands of members, one iteration of the event loop can delay the heartbeat timer past the timeout."""
        if next(self._message_counter) % MESSAGES_PER_HEARTBEAT == 0:
            self._sample_cpu_time()
            self._send_heartbeat()

    def _sample_cpu_time(self) -> None:
        was_starved = self._starvation.was_recently_starved
        self._starvation.record_sample(asyncio.get_running_loop().time(), self._node.read_cpu_time())
        self._membership.visibility.is_starved = self._starvation.is_starved
        if self._starvation.is_starved and not was_starved:
            logger.warning("this controller is starved of CPU time, and leaves the term to any that is not")

    async def _probe_cpu_share(self) -> None:
        while True:
            await self._checked.wait_until(self._needs_cpu_probe)
            await self._starvation.probe_cpu_share(self._node.read_cpu_time)
            await asyncio.sleep(PROBE_INTERVAL_S)

    def _needs_cpu_probe(self) -> bool:
        """A standby probes as soon as the active controller is starved, which is before it would take over."""
        if self._starvation.was_recently_starved:
            return True
        record = self._terms.values.get(self._term_key)
        return any(
            peer.heartbeat.was_recently_starved and record and peer.heartbeat.node == record.node
            for peer in self._list_peer_reports()
        )

    def _should_yield_term(self) -> bool:
        """An active controller yields by ceasing to claim its term, and works on until a standby has taken over."""
        return self._starvation.is_starved and self._has_faster_successor(self._list_peer_reports())

    def _is_polled(self) -> bool:
        """Return whether an active run controller asks this controller for summaries."""
        return False

    def _send_heartbeat(self) -> None:
        claimed_term = 0
        if self.active and self.active.is_claiming_term() and not self._should_yield_term():
            claimed_term = self.active.store.term
        heartbeat = ControllerHeartbeat(
            self._node.node.name,
            self._node.incarnation,
            next(self._heartbeat_sequences),
            active_term=claimed_term,
            heard_term=0 if self.active else self._election.heard_term,
            alive_count=self._membership.alive_count,
            marks=self.rollback_detector.state.marks,
            was_recently_starved=self._starvation.was_recently_starved,
            is_polled=self._is_polled(),
            cpu_fraction=self._starvation.compute_cpu_fraction(),
        )
        self._node.network.send_datagram([member.node.address for member in self._membership.peers], heartbeat)

    def _list_peer_reports(self) -> list[PeerHeartbeat]:
        return [
            PeerHeartbeat(member.heartbeat, member.last_heartbeat_time)
            for member in self._membership.peers
            if isinstance(member.heartbeat, ControllerHeartbeat)
            and member.is_alive
            and member.node.name != self._node.node.name
        ]

    def _find_won_term(self) -> int | None:
        record = self._terms.values.get(self._term_key)
        is_won = record and record.incarnation == self._node.incarnation and record.term > self._served_term
        return record.term if record and is_won else None

    def _should_campaign(self) -> bool:
        record, membership, peers = self._terms.values.get(self._term_key), self._membership, self._list_peer_reports()
        if self._node.node.name not in membership.members or not self._mirror.is_complete:
            return False
        return self._election.decide_campaign(
            membership.clock.time,
            record,
            peers,
            membership.alive_count,
            membership.timing.failure_timeout_s + self._compute_campaign_delay(peers) + self._compute_grace(record),
            is_active_server_down=record is not None and membership.is_server_down(record.node),
        )

    def _compute_grace(self, record: TermRecord | None) -> float:
        """If all controllers are starved, each successor's heartbeats would be late too, and no term would do work."""
        membership = self._membership
        member = membership.members.get(record.node) if record else None
        if not (record and member and membership.visibility.is_overloaded(membership.clock.time)):
            return 0.0
        heartbeat = member.heartbeat
        may_be_running = (
            isinstance(heartbeat, ControllerHeartbeat)
            and heartbeat.active_term == record.term
            and heartbeat.was_recently_starved
            and not member.has_exited
        )
        return STARVED_TERM_GRACE_S if may_be_running else 0.0

    def _can_detect_rollback(self) -> bool:
        """After a cold start, some server whose disk was not restored along with etcd's must have registered."""
        membership = self._membership
        # A cell remains when all its servers have left the configuration.
        if self.rollback_detector.has_seen_active_controller or not membership.spec.servers:
            return True
        servers = {member.node.server.name for member in membership.members.values() if member.pid is not None}
        return len(servers) > min(
            len(membership.cluster_spec.list_nodes(NodeKind.ETCD)), len(membership.spec.servers) // 2
        )

    async def _acquire_term(self) -> int:
        await self._mirror.wait_for_revision(1)
        while True:
            await self._checked.wait_until(
                lambda: self._find_won_term() or (self._should_campaign() and self._can_detect_rollback())
            )
            if term := self._find_won_term():
                # Assignments are complete lists, so they must include everything that earlier terms committed.
                await self._catch_up_with_term()
                if await self._catch_up_with_marks() and term == self._find_won_term():
                    return term
                continue
            if not await self._confirm_campaign():
                continue
            # A peer's mirror can be ahead of this one, but not of the commit below.
            self.rollback_detector.add_marks(peer.heartbeat.marks for peer in self._list_peer_reports())
            term = max(self.rollback_detector.state.marks.term, self._served_term) + 1
            value = TERM.encode(TermRecord(term, self._node.node.name, self._node.incarnation))
            await self._mirror.commit(Transaction({self._term_key: self._get_term_revision()}, {self._term_key: value}))

    async def _catch_up_with_term(self) -> None:
        await self._mirror.catch_up(self._get_term_revision())

    async def _catch_up_with_marks(self) -> bool:
        """Return False if the mirror may merely lag the marks. A term's commit can apply long before its reply."""
        marks = self.rollback_detector.state.marks
        if self.rollback_detector.describe_regression():
            try:
                await self._mirror.catch_up((await self._mirror.store.get_keys([self._term_key])).revision)
            except StoreUnavailableError:
                await asyncio.sleep(self._membership.timing.heartbeat_interval_s)
                return False
        return marks == self.rollback_detector.state.marks

    async def _confirm_campaign(self) -> bool:
        """A standby that is cut off sends no commit, because it would apply, and depose a healthy controller, later."""
        membership = self._membership
        if membership.is_majority_reachable():
            return True
        try:
            await self._mirror.store.get_keys([self._term_key])
        except StoreUnavailableError:
            return False
        await asyncio.sleep(membership.timing.failure_timeout_s / 2)
        return self._should_campaign()

    async def _serve_term(self, term: int) -> None:
        logger.info("became the active controller with term=%d", term)
        self._served_term = term
        await migrate_store(self._mirror, self._membership.cluster_spec)

        def record_message() -> None:
            if self.active:
                self._record_message()

        active = self._create_term(term, record_message)

        def activate() -> None:
            self.active = active
            active.publisher.broadcast_desired_state()

        def is_replaced() -> bool:
            return active.is_replaced() or any(peer.heartbeat.active_term > term for peer in self._list_peer_reports())

        async with asyncio.TaskGroup() as group:
            self._reconcilers = group.create_task(active.run_reconcilers(activate))
            await self._checked.wait_until(is_replaced)
            if stalled := active.watchdog.list_stalled_reconcilers():
                logger.error("ending term=%d, because reconcilers=%s have stalled", term, stalled)
            self._stop_reconcilers()
        # The cancelled task's traceback refers to the term, and would keep it in memory until the next one ends.
        self._reconcilers = None
        self._election.record_deposition(self._membership.clock.time)
        logger.info("term=%d has ended", term)
