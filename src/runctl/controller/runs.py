"""Publishes the schedule, and finishes the transitions that commands have begun.

Everything is derived from the control record, so a successor finishes any step that this controller leaves open.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from runctl.controller.alerts import AlertRecorder
from runctl.controller.loss_reports import LossReporter
from runctl.controller.processes.transition_reports import ProcessFailure, TransitionReports
from runctl.controller.servers.membership import Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.settlement import CommitTracker
from runctl.controller.slots.table import SlotTable
from runctl.controller.term_store import TermStore
from runctl.controller.throttling import QueryThrottle
from runctl.controller.watchdog import Watchdog
from runctl.etcd.keys import SPEC
from runctl.etcd.store import Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.control import CaptureRecord, ControlRecord, PartitionState, RunRecord, RunState
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.schedule import Schedule
from runctl.model.ticks import MAX_TICK, to_seconds
from runctl.node.signals import Signal
from runctl.protocol.runs import GetLogProgress, LogProgress, LogProgressList
from runctl.runs import transitions
from runctl.runs.absences import MAX_LISTED_FAILURE_COUNT, add_process_failures
from runctl.runs.change import ControlChange
from runctl.runs.coverage import derive_schedule
from runctl.runs.dumps import close_dump
from runctl.runs.exclusions import apply_deferred_exclusions
from runctl.runs.tables import CONTROL, REBUILD
from runctl.transport.connection import Router

# Timeouts are noticed within this interval. Everything else wakes the reconciler at once.
POLL_INTERVAL_S = 0.25
# Bounds the size of one transaction.
MAX_EVENTS_PER_CHANGE = 30


@dataclass(eq=False)
class RunReconciler:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _requests: RequestIndex
    _clock: DetectorClock
    _router: Router
    _watchdog: Watchdog
    _transitions: TransitionReports
    _list_conditions: Callable[[], list[Condition]]
    _publish_schedule: Callable[[Schedule], None]
    # Returns when this controller's disk has the mirrored control record, or after a timeout.
    _wait_for_state_file: Callable[[], Awaitable[None]]
    _loss_reporter: LossReporter

    def __post_init__(self) -> None:
        self._view = self._store.mirror.get_view(CONTROL)
        self._alerts = AlertRecorder(self._store, self._membership, self._clock, self._router)
        self._changed = Signal()
        self._trackers: dict[tuple[type, int], CommitTracker] = {}
        # For each partition, its latest sequence and the time at which this controller first saw it.
        self._transition_starts: dict[str, tuple[int, float]] = {}
        self._view.listeners += [lambda *_: self._update_schedule(), self._changed.notify]
        self._transitions.listeners.append(self._changed.notify)
        self._progress.listeners.append(self._observe_progress)
        self._table.record_listeners.append(lambda *_: self._changed.notify() if self._trackers else None)
        self._router.add(GetLogProgress, QueryThrottle(self._get_log_progress))
        self._update_schedule()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._alerts.run())
            group.create_task(self._reconcile_control())
            group.create_task(self._finish_rebuild())

    async def _finish_rebuild(self) -> None:
        """Delete the REBUILD key once no slot has the writerless lease that stands for its forgotten ones."""
        view, records = self._store.mirror.get_view(REBUILD), self._table.records.values()
        while view.get() is not None:
            await asyncio.sleep(POLL_INTERVAL_S)
            if all(lease.writer for record in records for lease in record.leases):
                await self._store.commit(Transaction({REBUILD.prefix: view.get_revision()}, deletes=[REBUILD.prefix]))

    async def _reconcile_control(self) -> None:
        while True:
            revisions = self._view.get_revision(), self._store.mirror.get_view(SPEC).get_revision()
            control = self._view.get() or ControlRecord()
            # Without a present tick nothing becomes due: an unrecorded alert may extend a dump, or defer a timed stop.
            # An unconfirmed clock may be far ahead, and no later transition can precede a tick that is taken from it.
            present_tick = None if self._alerts.may_have_unrecorded_alerts() else self._clock.get_confirmed_tick()
            change = ControlChange(control, self._membership.spec, present_tick, self._store.controller_name)
            self._decide_change(change)
            if not change.is_empty:
                # Commands wait for this commit, so a finished transition outlives a blackout that rolls etcd back.
                with self._watchdog.monitor_pass("runs"):
                    await self._wait_for_state_file()
                    await self._store.commit(self._loss_reporter.build_transaction(change, *revisions))
            await self._changed.wait(self._compute_timeout(change))

    def _update_schedule(self) -> None:
        self._publish_schedule(derive_schedule(self._view.get() or ControlRecord()))

    def _observe_progress(self, _: object) -> None:
        for tracker in self._trackers.values():
            if not tracker.is_saved:
                tracker.check_logs()
                if tracker.is_saved:
                    self._changed.notify()

    def _compute_timeout(self, change: ControlChange) -> float:
        present_tick = self._clock.get_present_tick()
        if present_tick is None or change.present_tick is None:
            return POLL_INTERVAL_S
        due_ticks = [transitions.compute_due_tick(run, change.spec.grid_ticks) for run in change.control.runs.values()]
        due_ticks += [dump.stop_tick for dump in change.control.dumps.values()]
        delays = [max(0.001, to_seconds(tick - present_tick)) for tick in due_ticks if tick > change.present_tick]
        return min([POLL_INTERVAL_S, *delays])

    def _decide_change(self, change: ControlChange) -> None:
        now = asyncio.get_running_loop().time()
        apply_deferred_exclusions(change)
        for partition in change.spec.partitions:
            self._finish_transition(change, partition.name, now)
            transitions.apply_due_transitions(change, partition.name, self._list_conditions)
        # A record is closed only in its stored form, which the owners have been sent.
        if change.is_empty:
            self._close_records(change, now)
        for update_runs in self._transitions.run_updaters:
            update_runs(change)

    def _finish_transition(self, change: ControlChange, name: str, now: float) -> None:
        partition = change.control.get_partition(name)
        if partition.finished_sequence == partition.sequence:
            return
        if self._transition_starts.get(name, (0, now))[0] != partition.sequence:
            self._transition_starts[name] = partition.sequence, now
        timeout_s = transitions.compute_process_timeout(change.spec, name)
        report = self._transitions.get_report(name, partition.sequence)
        failures = list(report.failures) if report else []
        is_configuring = partition.state is PartitionState.CONFIGURING
        has_failed = is_configuring and any(failure.is_required for failure in failures)
        if timeout_s and not has_failed and (report is None or report.pending):
            if now - self._transition_starts[name][1] < timeout_s:
                return
            # Configuring never succeeds without a report that every required process is ready.
            is_required = any(
                process.required and process.partition in (None, name) for process in change.spec.processes
            )
            names = format_names(report.pending) if report else "(unknown)"
            failures.append(ProcessFailure(names, f"no answer within {timeout_s:g} s", is_required))
        change.update_partition(name, finished_sequence=partition.sequence)
        messages = [
            f"process {failure.name}: {failure.cause}"
            for failure in failures
            if failure.is_required or not is_configuring
        ]
        if is_configuring:
            transitions.finish_configuring(change, name, messages[:MAX_LISTED_FAILURE_COUNT])
            return
        for run in change.control.runs.values():
            if messages and run.partition == name and run.state is not RunState.STOPPED:
                change.put_record(add_process_failures(run, messages))

    def _close_records(self, change: ControlChange, now: float) -> None:
        self._update_trackers(change, now)
        for tracker in self._trackers.values():
            record, elapsed_s = tracker.record, now - tracker.start_time
            tracker.check_logs()
            if len(change.events) >= MAX_EVENTS_PER_CHANGE:
                return
            is_finished = tracker.is_saved if isinstance(record, RunRecord) else tracker.is_committed
            if not is_finished and elapsed_s < transitions.SAVE_TIMEOUT_S:
                continue
            if not isinstance(record, RunRecord):
                close_dump(change, record.number, tracker.is_committed)
                continue
            partition = change.control.get_partition(record.partition)
            # After a rollover, the transitions of later runs must not keep this one open.
            is_overdue = partition.run_number != record.number and elapsed_s > transitions.compute_process_timeout(
                change.spec, record.partition
            )
            if record.state is RunState.STOPPED or partition.finished_sequence == partition.sequence or is_overdue:
                transitions.close_run(
                    change, record.number, tracker.is_committed, has_pending_ticks=not tracker.is_saved
                )

    def _update_trackers(self, change: ControlChange, now: float) -> None:
        ended: list[CaptureRecord] = [run for run in change.control.runs.values() if run.stop_tick != MAX_TICK]
        ended += [
            dump
            for dump in change.control.dumps.values()
            if dump.stop_tick <= (change.present_tick or 0) or change.is_in_future(dump)
        ]
        previous, self._trackers = self._trackers, {}
        for record in ended:
            tracker = previous.get(key := (type(record), record.number))
            if tracker is None or tracker.record != record or tracker.spec is not change.spec:
                start_time = tracker.start_time if tracker else now
                tracker = CommitTracker(record, change.spec, self._table, self._progress, self._requests, start_time)
            self._trackers[key] = tracker

    def _get_log_progress(self, request: GetLogProgress) -> LogProgressList:
        logs = []
        for slot in self._membership.spec.slots:
            for stream in slot.streams:
                *holes, (saved_tick, _) = self._progress.list_unsaved_ranges(slot.slot, stream)
                # A request for skipped ticks is about to become a loss.
                holes += self._table.get_log_state(slot.slot, stream).skipped
                pending = [Gap(*hole, GapReason.PENDING) for hole in holes if hole[1] > request.start_tick]
                logs.append(LogProgress(slot.slot, stream, saved_tick, pending))
        return LogProgressList(self._clock.get_confirmed_tick(), logs)

    def list_conditions(self) -> list[Condition]:
        conditions = [
            Condition(
                key=f"alert_source_muted/{source}",
                health=Health.HEALTHY,
                cause=f"alerts from {source} are muted: {reason}",
                remedy=f"`runctl unmute {source}` when the source is repaired",
            )
            for source, reason in (self._view.get() or ControlRecord()).muted_sources.items()
        ]
        conditions += (
            Condition(
                key=f"queue_blocked/{name}",
                health=Health.AT_RISK,
                cause=f"partition {name} has no run, because it cannot configure for the queued one: "
                f"{partition.configure_failure}",
                remedy="repair the process, or use `runctl queue clear` and start another run",
                modules=transitions.get_partition_spec(self._membership.spec, name).modules,
            )
            for name, partition in (self._view.get() or ControlRecord()).partitions.items()
            if partition.is_start_pending and partition.configure_failure
        )
        overdue_time = asyncio.get_running_loop().time() - transitions.SAVE_TIMEOUT_S
        overdue = [tracker for tracker in self._trackers.values() if tracker.start_time < overdue_time]
        if slots := sorted({slot for tracker in overdue for slot in tracker.list_unsaved_slots()}):
            cause = f"slots {format_slots(slots)} have pending ticks in runs or dumps that have ended"
            remedy = "restore their front-ends, servers or storage; `runctl get gaps` lists the ranges"
            conditions.append(
                Condition(key="pending_ticks", health=Health.HEALTHY, cause=cause, remedy=remedy, slots=tuple(slots))
            )
        return conditions
