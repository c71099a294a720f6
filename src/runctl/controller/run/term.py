"""Composes one term of the run controller. Only this module knows all of its reconcilers and services."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from operator import attrgetter

from runctl.archive_control.run.reconciler import ArchiveReconciler
from runctl.controller.term import ActiveTerm, Reconciler
from runctl.etcd.mirror import Mirror
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.frontend.clock import DetectorClock
from runctl.health.controllers import list_cluster_clock_conditions
from runctl.health.disks import list_disks
from runctl.health.run.alarms import AlarmReconciler
from runctl.health.run.cell_readiness import CellReadiness
from runctl.health.run.live_time import LiveTimeRecorder
from runctl.health.run.queries import HealthQueries, ServerQueries
from runctl.health.run.rejected_keys import RejectedKeyMonitor
from runctl.health.run.servers import ServerHealth
from runctl.health.run.store_latency import StoreLatencyMonitor
from runctl.health.run.store_members import StoreHealth
from runctl.health.run.trends import TrendRecorder
from runctl.maintenance.run.declarations import DeclarationReconciler
from runctl.maintenance.run.drain import DrainReconciler
from runctl.maintenance.run.hazards import DrainHazards
from runctl.maintenance.run.rolling_restart import RestartReconciler
from runctl.model.alarms import ISOLATION_KEY, NO_CAPACITY_KEY
from runctl.model.health import Condition, merge_conditions
from runctl.model.identifiers import NodeKind
from runctl.node.context import NodeContext
from runctl.process_control.absence_observer import AbsenceObserver
from runctl.process_control.agents import AgentTable
from runctl.process_control.failures import FailureRecorder
from runctl.process_control.followers import FollowerMonitor
from runctl.process_control.replicas import ReplicaReconciler
from runctl.process_control.rollout_records import RolloutRecorder
from runctl.process_control.service import ProcessService
from runctl.process_control.transition_reports import TransitionReports
from runctl.process_control.transitions import TransitionReconciler
from runctl.process_control.trigger_readiness import TriggerReadiness
from runctl.protocol.capacity import GetMargins, MarginList
from runctl.protocol.maintenance import CheckDeclareLost, DiskStatus, DiskStatusList, GetDisks
from runctl.protocol.membership import GetMarks, MarksReport, Register
from runctl.protocol.store_members import SkipAbsentAgents
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.outages import OutageRecorder
from runctl.reconciliation.periodic_records import PeriodicCommitter
from runctl.reconciliation.schedule_lag import ScheduleLagMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.recovery.run.agent_specs import AgentSpecs
from runctl.recovery.run.command_cache import CommandCache
from runctl.recovery.run.detector import RunRollbackDetector
from runctl.recovery.run.processes import CheckpointCache, ProcessRecovery
from runctl.recovery.run.recovered_losses import RecoveredLossReporter
from runctl.recovery.run.restoration import RunStateRecovery
from runctl.recovery.run.run_state_sync import RunStateSync
from runctl.run_control.alerts import AlertRecorder
from runctl.run_control.history_retention import HistoryPruner
from runctl.run_control.record_closer import RecordCloser
from runctl.run_control.runs import RunReconciler
from runctl.transport.connection import Connection
from runctl.transport.peers import PeerPool

# The agent of a removed server has this long to fetch the spec. It then registers again, in case it has been added.
REMOVED_AGENT_TIMEOUT_S = 2.0


class RunTerm(ActiveTerm):
    def __init__(
        self,
        node: NodeContext,
        store: TermStore,
        membership: Membership,
        clock: DetectorClock,
        record_message: Callable[[], None],
        detector: RunRollbackDetector,
        own_mirror: Mirror,
        agent_specs: AgentSpecs,
        checkpoints: CheckpointCache,
        commands: CommandCache,
    ) -> None:
        super().__init__(node, store, membership, clock, record_message)
        self._network = node.network
        self._detector = detector
        # None until the recovery has finished.
        self._agents: AgentTable | None = None
        self._own_mirror = own_mirror
        self._peers = PeerPool(node.network)
        self.cells = cells = CellMonitor(store, membership, self._peers, self.router)
        self._transitions = TransitionReports()
        self._schedule_lag = ScheduleLagMonitor(store)
        self._followers = FollowerMonitor(store, membership, cells, clock, own_mirror.get_view(CHECKPOINTS))
        process_recovery = ProcessRecovery(store, membership, checkpoints, agent_specs.get_newest_spec)
        self._recovery = RunStateRecovery(
            store, membership, detector, self._peers, agent_specs, process_recovery, commands
        )
        self._condition_sources += [lambda: list_cluster_clock_conditions(clock), self._recovery.list_conditions]
        self._disk_sources: list[Callable[[], Iterable[DiskStatus]]] = [
            lambda: list_disks(membership, store.directives)
        ]
        self._drain_blocker_sources.append(cells.list_drain_blockers)
        self.publisher.senders.append(cells.send_directory)
        health = HealthQueries(
            store,
            membership,
            cells,
            clock,
            self._node,
            self._schedule_lag,
            self._followers.statuses,
            self._list_conditions,
        )
        health.add_handlers(self.router)
        ServerQueries(store, membership, cells, self._list_drain_blockers).add_handlers(self.router)
        self.router.add(GetMarks, lambda *_: MarksReport(detector.state.marks))
        self.router.add(SkipAbsentAgents, self._recovery.skip_absent_agents)
        self.router.add(GetDisks, self._list_disks)
        self.router.add(GetMargins, self._list_margins)
        self._declarations = DeclarationReconciler(store, membership, cells)
        self.router.add(CheckDeclareLost, self._declarations.check_declaration)

    async def run_reconcilers(self, activate: Callable[[], None]) -> None:
        with contextlib.closing(self._peers):
            await super().run_reconcilers(activate)

    def notify_removed_agent(self, connection: Connection, registration: Register) -> bool:
        """Return whether the sender is the agent of a removed server. It may have been unreachable at its removal.

        An agent that has never seen a term is that of a new server, which an `apply` is about to add.
        """
        name, marks, spec = registration.node, registration.marks, self.membership.spec
        if self._agents is None or not name.startswith(f"{NodeKind.AGENT}-") or name in spec.nodes_by_name:
            return False
        if not 0 < marks.term <= self.store.term or marks.spec_generation > spec.generation:
            return False
        connection.send(self.publisher.build_leadership())
        self._agents.send_removal(connection)
        asyncio.get_running_loop().call_later(
            REMOVED_AGENT_TIMEOUT_S, connection.close, f"node={name} is not in the spec"
        )
        return True

    async def _prepare_reconcilers(self, group: asyncio.TaskGroup, activate: Callable[[], None]) -> list[Reconciler]:
        group.create_task(self.work.run())
        group.create_task(self.cells.run())
        await self._recovery.recover_if_rolled_back(activate)
        store, membership, cells, clock = self.store, self.membership, self.cells, self._clock
        closer = RecordCloser(store, cells)
        alerts = AlertRecorder(store, membership, clock, self.router, self._peers)
        self.publisher.follow_schedule()
        self.publisher.follow_history_position()
        runs = RunReconciler(
            store,
            membership,
            clock,
            self.watchdog,
            alerts,
            self._transitions,
            closer,
            self._list_conditions,
            RunStateSync(membership, self._detector, self.publisher.send_deferred_messages).wait_until_synced,
            self.router,
        )
        self._agents = agents = AgentTable(store, membership, self.router)
        self._hazards = DrainHazards(store, membership, cells, agents)
        drain = DrainReconciler(
            store, membership, self.router, self._node, self._hazards, self._list_drain_blockers, alerts.may_have_dump
        )
        self._condition_sources += [
            runs.list_conditions,
            self._schedule_lag.list_conditions,
            ServerHealth(store, membership, agents, self._list_drain_blockers).list_conditions,
        ]
        self._drain_blocker_sources.append(drain.list_drain_blockers)
        return [
            alerts,
            runs,
            closer,
            drain,
            self._declarations,
            self._schedule_lag,
            *self._create_process_reconcilers(alerts, agents),
            self._create_archive_reconciler(alerts),
            *self._create_store_monitors(),
            AlarmReconciler(store, membership, cells, self.watchdog, self._list_conditions),
            TrendRecorder(store, membership, cells, clock),
            HistoryPruner(store),
            RecoveredLossReporter(store),
        ]

    def _list_conditions(self) -> list[Condition]:
        conditions, cell_conditions = super()._list_conditions(), list(self.cells.list_conditions())
        if any(condition.key == ISOLATION_KEY for condition in conditions):
            cell_conditions = [condition for condition in cell_conditions if condition.key == NO_CAPACITY_KEY]
        return merge_conditions([*cell_conditions, *conditions])

    async def _list_disks(self, *_: object) -> DiskStatusList:
        await self.cells.wait_for_summaries()
        return DiskStatusList([disk for source in self._disk_sources for disk in source()])

    async def _list_margins(self, _: Connection, request: GetMargins) -> MarginList:
        replies = await asyncio.gather(*(self.cells.call_cell(cell, request) for cell in self.cells.cell_ids))
        return MarginList(sorted((margin for reply in replies for margin in reply.margins), key=attrgetter("margin")))

    def _create_process_reconcilers(self, alerts: AlertRecorder, agents: AgentTable) -> list[Reconciler]:
        store, membership, cells = self.store, self.membership, self.cells
        rollouts = RolloutRecorder(store, membership, agents, self._followers.progress)
        replicas = ReplicaReconciler(store, membership, self.watchdog, agents, rollouts, alerts.may_have_dump)
        transitions = TransitionReconciler(store, membership, self._transitions, agents)
        restart = RestartReconciler(
            store,
            membership,
            cells,
            self._node,
            self._network,
            self._hazards,
            self._list_drain_blockers,
            agents,
            alerts.may_have_dump,
        )
        outages = OutageRecorder(store, membership, self._clock)
        absences = AbsenceObserver(store, membership, self._clock, self._transitions, agents, outages)
        failures = FailureRecorder(store, membership, agents, absences.observe_failure)
        service = ProcessService(membership, self.router, agents, replicas, self.work, store.etcd)
        self._condition_sources += [source.list_conditions for source in (failures, service, self._followers, rollouts)]
        self._drain_blocker_sources.append(replicas.list_drain_blockers)
        self.publisher.senders += [agents.send_spec_version, replicas.send_desired_state, transitions.forget_agent]
        self.publisher.senders.append(rollouts.send_unfinished_rollouts)
        rejected_keys = RejectedKeyMonitor(membership, agents, cells, self._clock, self._network)
        self._condition_sources.append(rejected_keys.list_conditions)
        recorders = self._create_periodic_recorders(agents, outages)
        return [rejected_keys, replicas, transitions, restart, failures, self._followers, *recorders]

    def _create_periodic_recorders(self, agents: AgentTable, outages: OutageRecorder) -> list[Reconciler]:
        dumps = CellReadiness(self.cells)
        triggers = TriggerReadiness(self.store, self.membership, agents, self._followers)
        live_time = LiveTimeRecorder(self.membership, self._clock, [dumps.build_summary, triggers.build_summary])
        return [live_time, PeriodicCommitter(self.store, [live_time, outages], live_time.decide_segments)]

    def _create_archive_reconciler(self, alerts: AlertRecorder) -> ArchiveReconciler:
        archive = ArchiveReconciler(
            self.store,
            self.membership,
            self.cells,
            self._clock,
            self.router,
            self.watchdog,
            self.work,
            self._own_mirror,
            alerts,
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
