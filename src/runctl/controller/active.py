"""The reconcilers that the active controller runs."""

import asyncio
from collections.abc import Callable
from typing import Protocol

from runctl.controller.alarms import AlarmReconciler
from runctl.controller.archive.reconciler import ArchiveReconciler
from runctl.controller.backfill import BackfillLossCopier
from runctl.controller.clock_health import list_clock_conditions
from runctl.controller.context import ActiveContext
from runctl.controller.history_retention import HistoryPruner
from runctl.controller.processes.reconciler import ProcessReconciler
from runctl.controller.queries import add_query_handlers
from runctl.controller.removed_slots import RemovedSlotRecorder
from runctl.controller.runs import RunReconciler
from runctl.controller.segments.repair import RepairReconciler
from runctl.controller.segments.trims import TrimReconciler
from runctl.controller.servers.drain import DrainReconciler
from runctl.controller.slots.assignments import AssignmentPublisher
from runctl.controller.slots.chains import ChainService
from runctl.controller.slots.leases import LeaseReconciler
from runctl.controller.store.health import StoreHealthReconciler
from runctl.controller.store.recovery import StoreRecovery
from runctl.controller.store.witness import StoreWitness
from runctl.controller.store_latency import StoreLatencyMonitor
from runctl.controller.trends import TrendRecorder
from runctl.protocol.membership import GetMarks, MarksReport


class Reconciler(Protocol):
    async def run(self) -> None: ...


# Each constructor adds its handlers and listeners before any daemon is greeted.
RECONCILERS: list[Callable[[ActiveContext], Reconciler]] = [
    RunReconciler,
    AssignmentPublisher,
    LeaseReconciler,
    ChainService,
    BackfillLossCopier,
    RemovedSlotRecorder,
    TrimReconciler,
    RepairReconciler,
    DrainReconciler,
    ProcessReconciler,
    ArchiveReconciler,
    StoreHealthReconciler,
    StoreLatencyMonitor,
    AlarmReconciler,
    TrendRecorder,
    HistoryPruner,
]


async def run_reconcilers(context: ActiveContext, witness: StoreWitness, activate: Callable[[], None]) -> None:
    """An exception in any reconciler ends the process, and a standby takes over."""
    add_query_handlers(context)
    context.router.add(GetMarks, lambda *_: MarksReport(witness.state.marks))
    context.condition_sources.append(lambda: list_clock_conditions(context))
    context.wait_for_witness = witness.wait_until_saved
    async with asyncio.TaskGroup() as group:
        group.create_task(context.batches.run())
        group.create_task(context.monitor_store())
        await StoreRecovery(context, witness).recover_if_older(activate)
        reconcilers = [create_reconciler(context) for create_reconciler in RECONCILERS]
        context.router.is_complete = True
        activate()
        for reconciler in reconcilers:
            group.create_task(reconciler.run())
