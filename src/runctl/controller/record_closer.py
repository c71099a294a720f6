"""Closes each run or dump that has ended, once etcd has its logs or after a timeout."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from runctl.controller.loss_reports import LossReporter
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.settlement import CommitTracker
from runctl.controller.slots.table import SlotTable
from runctl.controller.term_store import TermStore
from runctl.etcd.store import Transaction
from runctl.model.control import CaptureRecord, RunRecord, RunState
from runctl.model.health import Condition, Health, format_slots
from runctl.model.ticks import MAX_TICK
from runctl.model.timing import MIN_PROGRESS_INTERVAL_S
from runctl.runs import transitions
from runctl.runs.change import ControlChange
from runctl.runs.dumps import close_dump
from runctl.runs.tables import REBUILD

# Bounds the size of one transaction.
MAX_EVENTS_PER_CHANGE = 30


@dataclass(eq=False)
class RecordCloser:
    _store: TermStore
    _table: SlotTable
    _progress: ProgressTable
    _requests: RequestIndex

    def __post_init__(self) -> None:
        self.losses = LossReporter(self._store, self._table)
        # Each is called when a record may be ready to close.
        self.listeners: list[Callable[[], None]] = []
        self._trackers: dict[tuple[type, int], CommitTracker] = {}
        self._progress.listeners.append(self._observe_progress)
        self._table.record_listeners.append(lambda *_: self._notify_listeners() if self._trackers else None)

    async def run(self) -> None:
        """Delete the REBUILD key once no slot has the writerless lease that stands for its forgotten ones."""
        view, records = self._store.mirror.get_view(REBUILD), self._table.records.values()
        while view.get() is not None:
            await asyncio.sleep(MIN_PROGRESS_INTERVAL_S)
            if all(lease.writer for record in records for lease in record.leases):
                await self._store.commit(Transaction({REBUILD.prefix: view.get_revision()}, deletes=[REBUILD.prefix]))

    def close_records(self, change: ControlChange, now: float) -> None:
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

    def _observe_progress(self, _: object) -> None:
        for tracker in self._trackers.values():
            if not tracker.is_saved:
                tracker.check_logs()
                if tracker.is_saved:
                    self._notify_listeners()

    def _notify_listeners(self) -> None:
        for listener in self.listeners:
            listener()

    def list_conditions(self) -> list[Condition]:
        overdue_time = asyncio.get_running_loop().time() - transitions.SAVE_TIMEOUT_S
        overdue = [tracker for tracker in self._trackers.values() if tracker.start_time < overdue_time]
        if not (slots := sorted({slot for tracker in overdue for slot in tracker.list_unsaved_slots()})):
            return []
        cause = f"slots {format_slots(slots)} have pending ticks in runs or dumps that have ended"
        remedy = "restore their front-ends, servers or storage; `runctl get gaps` lists the ranges"
        return [Condition(key="pending_ticks", health=Health.HEALTHY, cause=cause, remedy=remedy, slots=tuple(slots))]
