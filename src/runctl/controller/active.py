"""Composes one term of the active controller. Only this module knows all the reconcilers and services."""

import asyncio
from collections.abc import Callable, Iterable
from typing import Protocol

from runctl.controller.alarms import AlarmReconciler
from runctl.controller.alerts import AlertRecorder
from runctl.controller.archive.reconciler import ArchiveReconciler
from runctl.controller.capacity_monitor import CapacityMonitor
from runctl.controller.clock_health import ClockHealth
from runctl.controller.dump_readiness import DumpReadiness
from runctl.controller.health import ClusterHealth, select_known_conditions
from runctl.controller.history_retention import HistoryPruner
from runctl.controller.lag import LagEstimator
from runctl.controller.live_time import LiveTimeRecorder
from runctl.controller.observations import SlotObserver
from runctl.controller.outages import OutageRecorder
from runctl.controller.periodic_records import PeriodicCommitter
from runctl.controller.processes.absence_observer import AbsenceObserver
from runctl.controller.processes.failures import FailureRecorder
from runctl.controller.processes.followers import FollowerMonitor
from runctl.controller.processes.replicas import ReplicaReconciler
from runctl.controller.processes.rollout_records import RolloutRecorder
from runctl.controller.processes.service import ProcessService
from runctl.controller.processes.transition_reports import TransitionReports
from runctl.controller.processes.transitions import TransitionReconciler
from runctl.controller.processes.trigger_readiness import TriggerReadiness
from runctl.controller.publisher import DesiredStatePublisher
from runctl.controller.queries import HealthQueries, ServerQueries, SlotQueries
from runctl.controller.record_closer import RecordCloser
from runctl.controller.rejected_keys import RejectedKeyMonitor
from runctl.controller.runs import RunReconciler
from runctl.controller.schedule_lag import ScheduleLagMonitor
from runctl.controller.servers.agents import AgentTable
from runctl.controller.servers.drain import DrainReconciler
from runctl.controller.servers.hazards import DrainHazards
from runctl.controller.servers.membership import Membership
from runctl.controller.servers.redundancy import RedundancyChecker
from runctl.controller.servers.rolling_restart import RestartReconciler
from runctl.controller.slot_health import SlotHealth
from runctl.controller.slots.assignments import AssignmentPublisher
from runctl.controller.slots.leases import LeaseReconciler
from runctl.controller.slots.logs import LogReconciler
from runctl.controller.slots.moves import MoveService
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.table import SlotTable
from runctl.controller.slots.writers import WriterMonitor
from runctl.controller.storage.health import list_disk_conditions, list_disks
from runctl.controller.storage.repair import RepairReconciler
from runctl.controller.storage.settings import build_storage_settings, send_data_link_peers
from runctl.controller.store.health import StoreHealth
from runctl.controller.store.recovery import StoreRecovery
from runctl.controller.store.rollback_detector import RollbackDetector
from runctl.controller.store_latency import StoreLatencyMonitor
from runctl.controller.term_store import TermStore
from runctl.controller.trends import TrendRecorder
from runctl.controller.watchdog import Watchdog
from runctl.controller.work_queue import WorkQueue
from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.etcd.mirror import Mirror
from runctl.frontend.clock import DetectorClock
from runctl.model.health import Condition
from runctl.model.identifiers import NodeKind
from runctl.model.outcomes import OutcomeTracker
from runctl.model.schedule import Schedule
from runctl.node.context import NodeContext
from runctl.protocol.base import Message
from runctl.protocol.capacity import GetMargins, MarginList
from runctl.protocol.leases import ReportProgress
from runctl.protocol.maintenance import CheckDeclareLost, DiskStatus, DiskStatusList, GetDisks
from runctl.protocol.membership import NOT_ACTIVE, GetLeadership, GetMarks, MarksReport
from runctl.protocol.storage import GetStorageSettings
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.errors import RefusedError


class Reconciler(Protocol):
    async def run(self) -> None: ...


class TermRouter(Router):
    """The reconcilers add their handlers only after the store has been checked. Until then, callers must retry."""

    is_complete = False

    def handle_unrouted(self, connection: Connection, message: Message, /) -> HandlerResult:
        if not self.is_complete:
            raise RefusedError("the active controller is still checking or recovering the store", NOT_ACTIVE)
        return super().handle_unrouted(connection, message)


class ActiveTerm:
    """Listeners run in the order in which their owners are constructed, and are removed when the term ends."""

    def __init__(
        self,
        node: NodeContext,
        term: int,
        mirror: Mirror,
        membership: Membership,
        clock: DetectorClock,
        record_message: Callable[[], None],
    ) -> None:
        self._node = node.node
        self._network = node.network
        self.membership = membership
        self._clock = clock
        self._read_wall_clock = node.read_wall_clock
        self._record_message = record_message
        # Receives every request and notification that reaches this controller.
        self.router = TermRouter()
        self.store = TermStore(mirror, term, node.node.name)
        self.work = WorkQueue(node.read_work_clock)
        self.slots = SlotTable(mirror, self.store.batches)
        self._progress = ProgressTable(self.slots, membership, self.work)
        self._requests = RequestIndex(Schedule(), membership.spec)
        self.watchdog = Watchdog(membership.clock)
        self.publisher = DesiredStatePublisher(
            self.store, membership, self.slots, self._requests, clock, record_message
        )
        self._transitions = TransitionReports()
        self._outcomes = OutcomeTracker()
        self._lag = LagEstimator(self.membership, self._progress, self._requests)
        self._schedule_lag = ScheduleLagMonitor(self.store, self._progress)
        self._hazards = DrainHazards(self.store, self.membership, self.slots, self._progress)
        self._followers = FollowerMonitor(self.store, membership, self.slots, self._progress, clock)
        # Queries are answered while the store is recovered, so these lists grow when the reconcilers are created.
        self._condition_sources: list[Callable[[], Iterable[Condition]]] = [self.work.list_conditions]
        self._disk_sources: list[Callable[[], Iterable[DiskStatus]]] = []
        self._drain_blocker_sources: list[Callable[[str], Iterable[str]]] = []

    async def run_reconcilers(self, detector: RollbackDetector, activate: Callable[[], None]) -> None:
        """An exception in any reconciler ends the process, and a standby takes over."""
        self._create_services(detector)
        async with asyncio.TaskGroup() as group:
            group.create_task(self.work.run()).add_done_callback(self._progress.refuse_queued_reports)
            group.create_task(self.store.batches.run())
            group.create_task(self.store.monitor_reachability(self.membership.clock))
            recovery = StoreRecovery(self.store, self.membership, self.slots, self.router, detector)
            self._condition_sources.append(recovery.list_conditions)
            await recovery.recover_if_rolled_back(activate)
            # Each constructor adds its handlers and listeners before `activate` sends the desired state.
            reconcilers = self._create_reconcilers(detector)
            self.router.is_complete = True
            activate()
            for reconciler in (*reconcilers, recovery):
                group.create_task(reconciler.run())

    def is_replaced(self) -> bool:
        has_stalled = bool(self.watchdog.list_stalled_reconcilers())
        return self.store.has_term_ended() or self.publisher.has_seen_higher_term or has_stalled

    def is_claiming_term(self) -> bool:
        """A controller resigns by ceasing to claim its term. It answers queries until a standby has taken over."""
        node = self._node
        if node.server.name in self.store.directives.draining_servers or node.name not in self.membership.members:
            controllers = self.membership.list_members(NodeKind.CONTROLLER)
            if any(other.is_alive and other.node.name != node.name for other in controllers):
                return False
        return self.store.is_reachable

    def _list_conditions(self) -> list[Condition]:
        return select_known_conditions([condition for source in self._condition_sources for condition in source()])

    def _list_disks(self, *_: object) -> DiskStatusList:
        return DiskStatusList([disk for source in self._disk_sources for disk in source()])

    def _list_drain_blockers(self, server: str) -> list[str]:
        """Return why the draining `server` cannot be rebooted yet, for example "it owns slots 0-3"."""
        return [blocker for source in self._drain_blocker_sources for blocker in source(server)]

    def _create_services(self, detector: RollbackDetector) -> None:
        store, membership, slots, progress, clock = self.store, self.membership, self.slots, self._progress, self._clock
        observer = SlotObserver(membership, slots, progress, self._requests, clock, self._outcomes, self._lag)
        node, lag, outcomes, followers = self._node, self._lag, self._outcomes, self._followers.statuses
        for queries in (
            HealthQueries(
                store,
                membership,
                progress,
                clock,
                node,
                lag,
                outcomes,
                self._schedule_lag,
                followers,
                self._list_conditions,
            ),
            ServerQueries(store, membership, slots, self._list_drain_blockers),
            SlotQueries(membership, slots, progress, clock, lag),
        ):
            queries.add_handlers(self.router)
        self._condition_sources += [
            SlotHealth(store, membership, progress, self._requests, clock, self._outcomes).list_conditions,
            lambda: list_disk_conditions(membership, store.directives),
            ClockHealth(membership, progress, self._requests, clock, observer.leading_slots).list_conditions,
        ]
        self._disk_sources.append(lambda: list_disks(membership, store.directives))
        self.router.add(ReportProgress, progress.handle_report)
        self.router.add(GetLeadership, lambda *_: self.publisher.build_leadership())
        self.router.add(GetMarks, lambda *_: MarksReport(detector.state.marks))
        self.router.add(GetDisks, self._list_disks)

    def _create_reconcilers(self, detector: RollbackDetector) -> list[Reconciler]:
        store, membership, slots, progress, clock = self.store, self.membership, self.slots, self._progress, self._clock
        closer = RecordCloser(store, slots, progress, self._requests)
        alerts = AlertRecorder(store, membership, clock, self.router)
        self.publisher.follow_schedule()
        runs = RunReconciler(
            store,
            membership,
            clock,
            self.watchdog,
            alerts,
            self._transitions,
            closer,
            self._list_conditions,
            detector.wait_until_saved,
        )
        drain = DrainReconciler(
            store, membership, slots, self.router, self._node, self._hazards, self._list_drain_blockers
        )
        self._condition_sources += [runs.list_conditions, closer.list_conditions, self._schedule_lag.list_conditions]
        self._drain_blocker_sources.append(drain.list_drain_blockers)
        return [
            alerts,
            runs,
            closer,
            drain,
            self._schedule_lag,
            *self._create_process_reconcilers(),
            (archive := self._create_archive_reconciler()),
            *self._create_store_monitors(),
            AlarmReconciler(
                store, membership, slots, progress, self.watchdog, self._list_conditions, closer.losses.list_conditions
            ),
            TrendRecorder(store, membership, slots, progress, clock, self._lag),
            HistoryPruner(store),
            *self._create_slot_reconcilers(detector),
            self._create_repair_reconciler(archive),
            self._create_capacity_monitor(),
        ]

    def _create_process_reconcilers(self) -> list[Reconciler]:
        store, membership, slots = self.store, self.membership, self.slots
        agents = AgentTable(store, membership, self.router)
        rollouts = RolloutRecorder(store, membership, agents, self._followers.progress)
        replicas = ReplicaReconciler(store, membership, self.watchdog, agents, rollouts)
        transitions = TransitionReconciler(store, membership, self._transitions, agents)
        redundancy = RedundancyChecker(store, membership, slots, self._progress, self._list_conditions)
        restart = RestartReconciler(
            store,
            membership,
            slots,
            self._node,
            self._network,
            self._hazards,
            redundancy,
            self._list_drain_blockers,
            agents,
        )
        absences = AbsenceObserver(store, membership, self._clock, self._transitions, agents)
        failures = FailureRecorder(store, membership, agents, absences.observe_failure)
        service = ProcessService(membership, self.router, agents, replicas)
        self._condition_sources += [source.list_conditions for source in (failures, service, self._followers, rollouts)]
        self._drain_blocker_sources.append(replicas.list_drain_blockers)
        self.publisher.senders += [agents.send_spec_version, replicas.send_desired_state, transitions.forget_agent]
        rejected_keys = RejectedKeyMonitor(membership, agents, self._progress, self._clock, self._network)
        self._condition_sources.append(rejected_keys.list_conditions)
        recorders = self._create_periodic_recorders(agents)
        return [rejected_keys, replicas, transitions, restart, failures, self._followers, *recorders]

    def _create_periodic_recorders(self, agents: AgentTable) -> list[Reconciler]:
        dumps = DumpReadiness(self.membership, self._progress, self._requests, self._outcomes)
        triggers = TriggerReadiness(self.store, self.membership, agents, self._followers)
        live_time = LiveTimeRecorder(self.membership, self._clock, [dumps.build_summary, triggers.build_summary])
        outages = OutageRecorder(self.store, self.membership, self._clock)
        return [live_time, PeriodicCommitter(self.store, [live_time, outages])]

    def _create_archive_reconciler(self) -> ArchiveReconciler:
        archive = ArchiveReconciler(
            self.store, self.membership, self.slots, self._progress, self._clock, self.router, self.watchdog, self.work
        )
        self._condition_sources.append(archive.health.list_conditions)
        self._disk_sources.append(archive.health.list_disks)
        self._drain_blocker_sources.append(archive.copies.list_drain_blockers)
        return archive

    def _create_store_monitors(self) -> list[Reconciler]:
        health = StoreHealth(self.store, self.membership, self._network)
        latency = StoreLatencyMonitor(self.store, self.membership, self._network)
        self._condition_sources += [health.list_conditions, latency.list_conditions]
        return [health.wait_reasons, latency]

    def _create_slot_reconcilers(self, detector: RollbackDetector) -> list[Reconciler]:
        table, progress, requests, membership = self.slots, self._progress, self._requests, self.membership
        clock, specs = self._clock, self.store.mirror.get_view(SPEC)
        assignments = AssignmentPublisher(table, progress, membership, self.work, lambda: self.store.directives)
        leases = LeaseReconciler(
            table,
            progress,
            WriterMonitor(table, progress, requests, membership, lambda address: address not in clock.unreachable),
            membership,
            self.work,
            self.watchdog,
            lambda: self.store.directives,
            clock.get_confirmed_tick,
            self.store.record_event,
            can_commit=lambda: self.store.is_reachable and specs.get() is not None,
        )
        history = RequestIndex(detector.build_history_schedule(), self.membership.spec)
        logs = LogReconciler(
            table, progress, requests, history, membership, lambda: self.store.directives, clock.get_passed_tick
        )
        health = ClusterHealth(self.store, self.membership, self.slots, self._list_drain_blockers)
        MoveService(self.router, table, membership, leases)
        self.publisher.senders.append(assignments.mark_member)
        specs.listeners.append(leases.queue_refresh)
        self.store.mirror.get_view(DIRECTIVES).listeners.append(leases.queue_refresh)
        self._condition_sources += [
            lambda: health.list_conditions(leases.unreserved_slots),
            leases.list_conditions,
            logs.list_conditions,
        ]
        return [leases, logs]

    def _create_repair_reconciler(self, archive: ArchiveReconciler) -> Reconciler:
        store, membership, slots = self.store, self.membership, self.slots
        repair = RepairReconciler(
            store, membership, slots, self.work, archive.copies.list_archived_ranges, self._clock.get_passed_tick
        )
        self._condition_sources.append(repair.list_conditions)
        self._drain_blocker_sources.append(repair.list_drain_blockers)
        self.publisher.senders.append(lambda member: send_data_link_peers(membership.spec, member))
        self.router.add(CheckDeclareLost, repair.lost_nodes.check_declaration)
        self.router.add(GetStorageSettings, lambda _, request: build_storage_settings(membership.spec, slots, request))
        return repair

    def _create_capacity_monitor(self) -> Reconciler:
        store, slots, progress = self.store, self.slots, self._progress
        monitor = CapacityMonitor(
            slots, progress, self.membership, store.etcd, store.batches, lambda: store.control, self._read_wall_clock
        )
        self._condition_sources.append(lambda: monitor.conditions)
        self.router.add(GetMargins, lambda *_: MarginList(monitor.margins))
        return monitor
