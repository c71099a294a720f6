"""Composes one term of a cell's controller. Only this module knows all of its reconcilers and services."""

import asyncio
from collections.abc import Callable

from runctl.archive_control.cell.planner import ArchivePlanner
from runctl.controller.cell.summary import SummaryBuilder
from runctl.controller.term import ActiveTerm, Reconciler
from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.frontend.clock import DetectorClock
from runctl.health.cell.clocks import ClockHealth
from runctl.health.cell.dump_readiness import DumpReadiness
from runctl.health.cell.headroom import HeadroomRecorder
from runctl.health.cell.observations import SlotObserver
from runctl.health.cell.rack_loss import list_capacity_shortages
from runctl.health.cell.slots import SlotHealth
from runctl.health.controllers import list_cluster_clock_conditions
from runctl.health.disks import list_disk_conditions
from runctl.maintenance.cell.failed_readouts import FailedReadouts
from runctl.maintenance.cell.hazards import CellDrainHazards
from runctl.maintenance.cell.redundancy import RedundancyChecker
from runctl.model.outcomes import OutcomeTracker
from runctl.model.schedule import Schedule
from runctl.node.context import NodeContext
from runctl.protocol.capacity import GetFailedReadouts, GetMargins, MarginList
from runctl.protocol.cells import (
    GetDrainCapacity,
    GetMissingRedundancy,
    MeasureFollowerLags,
    Obstacles,
)
from runctl.protocol.leases import ReportProgress
from runctl.protocol.maintenance import CheckDeclareLost
from runctl.protocol.storage import GetStorageSettings
from runctl.reconciliation.schedule_lag import ScheduleLagMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.recovery.cell.detector import CellRollbackDetector
from runctl.recovery.cell.loss_replication import LossReplicator
from runctl.recovery.cell.restoration import CellRecovery
from runctl.slot_control.capacity_monitor import CapacityMonitor
from runctl.slot_control.follower_backlogs import FollowerBacklogs
from runctl.slot_control.foreign_members import ForeignMembers
from runctl.slot_control.loans import LoanReconciler
from runctl.slot_control.logs.gap_counter import GapCounter
from runctl.slot_control.logs.reconciler import LogReconciler
from runctl.slot_control.logs.settlement import SettlementMonitor
from runctl.slot_control.placement.assignments import AssignmentPublisher
from runctl.slot_control.placement.leases import LeaseReconciler
from runctl.slot_control.placement.moves import MoveService
from runctl.slot_control.placement.shared_rows import SharedRowMonitor
from runctl.slot_control.placement.tolerance import RackTolerance
from runctl.slot_control.placement.writers import WriterMonitor
from runctl.slot_control.queries import SlotQueries
from runctl.slot_control.state.lag import LagEstimator
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.repair import RepairReconciler
from runctl.slot_control.storage.settings import build_storage_settings, send_data_link_peers


class CellTerm(ActiveTerm):
    def __init__(
        self,
        node: NodeContext,
        store: TermStore,
        membership: Membership,
        clock: DetectorClock,
        record_message: Callable[[], None],
        detector: CellRollbackDetector,
        foreign_members: ForeignMembers,
    ) -> None:
        super().__init__(node, store, membership, clock, record_message)
        assert membership.cell is not None
        self._cell, self._foreign_members = membership.cell, foreign_members
        self.slots = slots = SlotTable(store.mirror, store.batches)
        self._progress = progress = ProgressTable(slots, membership, self.work)
        self._requests = requests = RequestIndex(Schedule(), membership.spec)
        self.publisher.on_schedule = self._apply_schedule
        store.mirror.get_view(SPEC).listeners.append(lambda *_: self._apply_schedule(requests.schedule))
        outcomes, lag = OutcomeTracker(), LagEstimator(membership, progress, requests)
        self._schedule_lag = ScheduleLagMonitor(store)
        progress.listeners.append(lambda report: self._schedule_lag.observe_version(report.schedule_version))
        observer = SlotObserver(membership, slots, progress, requests, clock, outcomes, lag)
        self._loss_replicator = replicator = LossReplicator(membership, detector, node.network)
        self._recovery = CellRecovery(membership.cell, store, membership, slots, self.router, detector, replicator)
        self._settlement = SettlementMonitor(store, membership, slots, progress, requests, clock)
        self._headroom = HeadroomRecorder(store, membership, slots, progress, lag)
        self.summaries = SummaryBuilder(
            store,
            membership,
            slots,
            progress,
            clock,
            lag,
            outcomes,
            self._settlement,
            self._headroom,
            DumpReadiness(membership, progress, requests, outcomes),
            self._schedule_lag,
            self.router,
            self._list_conditions,
            self._list_drain_blockers,
        )
        SlotQueries(membership, slots, progress, clock, lag, self._recovery.may_rebuild_logs).add_handlers(self.router)
        self.router.add(ReportProgress, progress.handle_report)
        self._condition_sources += [
            SlotHealth(store, membership, progress, requests, clock, outcomes).list_conditions,
            lambda: list_disk_conditions(membership, store.directives),
            ClockHealth(membership, progress, requests, clock, observer.leading_slots).list_conditions,
            lambda: list_cluster_clock_conditions(clock),
            self._recovery.list_conditions,
        ]

    async def _prepare_reconcilers(self, group: asyncio.TaskGroup, activate: Callable[[], None]) -> list[Reconciler]:
        group.create_task(self.work.run()).add_done_callback(self._progress.refuse_queued_reports)
        await self._recovery.recover_if_rolled_back(activate)
        history = await self._recovery.fetch_history()
        self.publisher.follow_schedule()
        self._condition_sources += [self._settlement.list_conditions, self._schedule_lag.list_conditions]
        self._add_maintenance_handlers()
        archive = ArchivePlanner(
            self.store, self.membership, self.slots, self._progress, self._clock, self.work, self._settlement.sweeper
        )
        archive.add_handlers(self.router)
        return [
            self._settlement,
            self._schedule_lag,
            self._headroom,
            *self._create_slot_reconcilers(history, archive),
            self._create_repair_reconciler(archive),
            self._create_capacity_monitor(),
            self._recovery,
            self._loss_replicator,
        ]

    def _apply_schedule(self, schedule: Schedule) -> None:
        self._requests.set_inputs(schedule, self.membership.spec, self.membership.clock.time)
        if schedule.windows:
            # A new window may have requested those ticks in time.
            start_tick = min(window.start_tick for window in schedule.windows)
            self.slots.request_commit(self.slots.losses.list_late_slots(start_tick))

    def _add_maintenance_handlers(self) -> None:
        store, membership, slots, progress = self.store, self.membership, self.slots, self._progress
        redundancy = RedundancyChecker(store, membership, slots, progress, self._list_conditions)
        self.router.add(
            GetMissingRedundancy, lambda *_: Obstacles([*filter(None, [redundancy.find_missing_redundancy()])])
        )
        self.router.add(MeasureFollowerLags, FollowerBacklogs(membership, slots, progress).measure_lags)

    def _create_slot_reconcilers(self, history: list[RequestIndex], archive: ArchivePlanner) -> list[Reconciler]:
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
            self.store.build_event_put,
            can_commit=lambda: self.store.is_reachable and specs.get() is not None,
        )
        logs = LogReconciler(
            table,
            progress,
            requests,
            history,
            membership,
            lambda: self.store.directives,
            clock.get_passed_tick,
            clock.get_present_tick,
            archive.list_recovered_ranges,
        )
        self.summaries.count_tolerated_racks = RackTolerance(membership, table, progress, leases).count_tolerated_racks
        MoveService(self.router, table, membership, leases, self.store)
        self.publisher.senders.append(assignments.mark_member)
        specs.listeners.append(leases.queue_refresh)
        self.store.mirror.get_view(DIRECTIVES).listeners.append(leases.queue_refresh)
        self._condition_sources += [
            lambda: list_capacity_shortages(membership, table, progress, leases),
            leases.list_conditions,
            logs.list_conditions,
        ]
        loans = LoanReconciler(self._cell, self.store, membership, leases, progress, self._foreign_members)
        failed_readouts = FailedReadouts(
            membership, table, progress, leases.list_blocked_servers, lambda address: address not in clock.unreachable
        )
        hazards = CellDrainHazards(self.store, membership, table, progress, loans, failed_readouts)
        self.router.add(GetFailedReadouts, hazards.list_failed_readouts)
        self._drain_blocker_sources.append(hazards.list_drain_blockers)
        self.router.add(GetDrainCapacity, hazards.assess_capacity)
        shared_rows = SharedRowMonitor(table, progress, membership, lambda: self.store.directives)
        self._condition_sources.append(shared_rows.list_conditions)
        return [leases, logs, GapCounter(table, progress, requests, membership), loans, shared_rows]

    def _create_repair_reconciler(self, archive: ArchivePlanner) -> Reconciler:
        store, membership, slots = self.store, self.membership, self.slots
        repair = RepairReconciler(
            store, membership, slots, self.work, archive.list_archived_ranges, self._clock.get_passed_tick
        )
        self._condition_sources.append(repair.list_conditions)
        self._drain_blocker_sources.append(repair.list_drain_blockers)
        self.publisher.senders.append(lambda member: send_data_link_peers(membership.home_spec, member))
        self.summaries.list_readmissible_nodes = repair.lost_nodes.list_readmissible_nodes
        self.router.add(CheckDeclareLost, repair.lost_nodes.check_declaration)
        self.router.add(
            GetStorageSettings,
            lambda _, request: build_storage_settings(membership, store, slots, self._clock, repair, request),
        )
        return repair

    def _create_capacity_monitor(self) -> Reconciler:
        store, slots, progress = self.store, self.slots, self._progress
        monitor = CapacityMonitor(
            slots,
            progress,
            self.membership,
            store.etcd,
            store.batches,
            lambda: store.control,
            self._context.read_wall_clock,
        )
        self._condition_sources.append(lambda: monitor.conditions)
        self.router.add(GetMargins, lambda *_: MarginList(monitor.margins))
        return monitor
