"""The reconcilers that the active controller runs."""

import asyncio
from collections.abc import Callable
from typing import Protocol

from runctl.controller.alarms import AlarmReconciler
from runctl.controller.archive.reconciler import ArchiveReconciler
from runctl.controller.capacity_monitor import CapacityMonitor
from runctl.controller.clock_health import list_clock_conditions
from runctl.controller.context import ActiveContext
from runctl.controller.health import list_cluster_conditions
from runctl.controller.history_retention import HistoryPruner
from runctl.controller.processes.reconciler import ProcessReconciler
from runctl.controller.queries import add_query_handlers
from runctl.controller.runs import RunReconciler
from runctl.controller.servers.drain import DrainReconciler
from runctl.controller.slots.assignments import AssignmentPublisher
from runctl.controller.slots.leases import LeaseReconciler
from runctl.controller.slots.logs import LogReconciler
from runctl.controller.slots.moves import MoveService
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.writers import WriterMonitor
from runctl.controller.storage.repair import RepairReconciler
from runctl.controller.storage.settings import build_storage_settings, send_data_link_peers
from runctl.controller.store.health import StoreHealthReconciler
from runctl.controller.store.recovery import StoreRecovery
from runctl.controller.store.rollback_detector import RollbackDetector
from runctl.controller.store_latency import StoreLatencyMonitor
from runctl.controller.trends import TrendRecorder
from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.protocol.capacity import GetMargins, MarginList
from runctl.protocol.maintenance import CheckDeclareLost
from runctl.protocol.membership import GetMarks, MarksReport
from runctl.protocol.storage import GetStorageSettings


class Reconciler(Protocol):
    async def run(self) -> None: ...


# Each constructor adds its handlers and listeners before any daemon is greeted.
RECONCILERS: list[Callable[[ActiveContext], Reconciler]] = [
    RunReconciler,
    DrainReconciler,
    ProcessReconciler,
    ArchiveReconciler,
    StoreHealthReconciler,
    StoreLatencyMonitor,
    AlarmReconciler,
    TrendRecorder,
    HistoryPruner,
]


async def run_reconcilers(context: ActiveContext, detector: RollbackDetector, activate: Callable[[], None]) -> None:
    """An exception in any reconciler ends the process, and a standby takes over."""
    add_query_handlers(context)
    context.router.add(GetMarks, lambda *_: MarksReport(detector.state.marks))
    context.condition_sources.append(lambda: list_clock_conditions(context))
    context.wait_for_state_file = detector.wait_until_saved
    async with asyncio.TaskGroup() as group:
        group.create_task(context.batches.run())
        group.create_task(context.monitor_store())
        await StoreRecovery(context, detector).recover_if_rolled_back(activate)
        reconcilers = [create_reconciler(context) for create_reconciler in RECONCILERS]
        reconcilers += [*_create_slot_reconcilers(context, detector), _create_repair_reconciler(context)]
        reconcilers.append(_create_capacity_monitor(context))
        context.router.is_complete = True
        activate()
        for reconciler in reconcilers:
            group.create_task(reconciler.run())


def _create_slot_reconcilers(context: ActiveContext, detector: RollbackDetector) -> list[Reconciler]:
    table, progress, requests, membership = context.slots, context.progress, context.requests, context.membership
    clock, specs = context.clock, context.mirror.get_view(SPEC)
    assignments = AssignmentPublisher(
        table, progress, membership, lambda: context.directives, lambda: context.record_message()
    )
    leases = LeaseReconciler(
        table,
        progress,
        WriterMonitor(table, progress, requests, membership, lambda address: address not in clock.unreachable),
        membership,
        context.watchdog,
        lambda: context.directives,
        clock.get_present_tick,
        context.record_event,
        can_commit=lambda: context.is_store_reachable and specs.get() is not None,
    )
    history = RequestIndex(detector.build_history_schedule(), context.spec)
    logs = LogReconciler(
        table, progress, requests, history, membership, lambda: context.directives, clock.get_passed_tick
    )
    MoveService(context.router, table, membership, leases)
    context.desired_state_senders.append(assignments.mark_member)
    specs.listeners.append(leases.check_all_slots)
    context.mirror.get_view(DIRECTIVES).listeners.append(leases.check_all_slots)
    context.condition_sources += [
        lambda: list_cluster_conditions(context, leases.unreserved_slots),
        leases.list_conditions,
        logs.list_conditions,
    ]
    return [assignments, leases, logs]


def _create_repair_reconciler(context: ActiveContext) -> Reconciler:
    repair = RepairReconciler(
        context.mirror,
        context.membership,
        context.slots,
        context.commit,
        context.record_event,
        lambda *arguments: context.list_archived_ranges(*arguments),
    )
    context.condition_sources.append(repair.list_conditions)
    context.drain_blocker_sources.append(repair.list_drain_blockers)
    context.desired_state_senders.append(lambda member: send_data_link_peers(context.spec, member))
    context.router.add(CheckDeclareLost, repair.lost_nodes.check_declaration)
    context.router.add(
        GetStorageSettings, lambda _, request: build_storage_settings(context.spec, context.slots, request)
    )
    return repair


def _create_capacity_monitor(context: ActiveContext) -> Reconciler:
    monitor = CapacityMonitor(
        context.slots,
        context.progress,
        context.membership,
        context.store,
        context.batches,
        lambda: context.control,
        context.node.read_wall_clock,
    )
    context.condition_sources.append(lambda: monitor.conditions)
    context.router.add(GetMargins, lambda *_: MarginList(monitor.margins))
    return monitor
