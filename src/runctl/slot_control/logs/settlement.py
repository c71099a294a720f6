"""Follows an ended run or dump until etcd has an extent or a loss for every tick that it requests.

A stop waits only until its ticks are reported as saved, which needs no decision about any log. Its commits follow in a
sweep. A dump is closed only when it is committed, so its commits are requested at once.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from runctl.frontend.clock import DetectorClock
from runctl.model.control import CaptureRecord, DumpRecord
from runctl.model.gaps import GapReason, intersect_gaps
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MIN_TICK, TickRange, clip_ranges, intersect_ranges
from runctl.node.signals import Signal
from runctl.protocol.cells import Settlement
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.change import ControlChange
from runctl.runs.coverage import iterate_logs
from runctl.runs.tables import CONTROL
from runctl.runs.transitions import SAVE_TIMEOUT_S
from runctl.slot_control.logs.sweeps import CommitSweeper
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable

RangeLookup = Callable[[SlotId, Stream], list[TickRange]]

# A run that is not saved after this long has a fault, and its commits are requested so that its losses are decided.
MAX_STOP_WAIT_S = 1.0


class CommitTracker:
    """A check costs amortized O(1)."""

    def __init__(
        self,
        record: CaptureRecord,
        spec: ClusterSpec,
        table: SlotTable,
        progress: ProgressTable,
        requests: RequestIndex,
        start_time: float,
    ) -> None:
        self.record = record
        self.spec = spec
        self.start_time = start_time
        self._table = table
        self._progress = progress
        self._requests = requests
        # `apply` removes a slot only when its requested ticks are saved.
        self._logs = [
            (slot, stream, coverage.requested)
            for slot, stream, coverage in iterate_logs(record)
            if coverage.requested and slot in spec.slots_by_id
        ]
        # A stop does not wait for the part of the trigger streams that follows it.
        self._unsaved_logs = [
            (slot, stream, clip_ranges(requested, MIN_TICK, record.stop_tick)) for slot, stream, requested in self._logs
        ]
        # A run is recorded before its ticks are final, and from now on no log skips a tick that `record` requests.
        self._late_logs = [
            (slot, stream, requested)
            for slot, stream, requested in (self._logs if isinstance(record, DumpRecord) else ())
            if requested[0][0] < table.get_log_state(slot, stream).final_tick
        ]
        self.has_requested_commits = False

    def request_commits(self, await_ranges: Callable[[SlotId, Stream, list[TickRange]], None]) -> None:
        self.has_requested_commits = True
        for log in self._logs:
            await_ranges(*log)

    def adopt_record(self, record: CaptureRecord) -> bool:
        """Return whether `record` requests the same ticks, as when a run has only gone from stopping to stopped."""
        if record != self.record and (
            isinstance(record, DumpRecord) or list(iterate_logs(record)) != list(iterate_logs(self.record))
        ):
            return False
        self.record = record
        return True

    @property
    def is_committed(self) -> bool:
        return not self._logs

    @property
    def is_saved(self) -> bool:
        """Whether the ticks before `stop_tick` that are not committed yet are all reported as saved."""
        return not self._unsaved_logs

    @property
    def is_stop_waiting(self) -> bool:
        """Whether a stop waits for the writers' reports, with which background work would compete."""
        is_recent = asyncio.get_running_loop().time() < self.start_time + MAX_STOP_WAIT_S
        return is_recent and not self.is_saved and not isinstance(self.record, DumpRecord)

    def check_logs(self) -> None:
        self._ask_archive()
        while self._unsaved_logs and self._is_log_decided(self._progress.list_unsaved_ranges, *self._unsaved_logs[-1]):
            self._unsaved_logs.pop()
        while self._logs and self._is_log_decided(self._table.list_uncommitted_ranges, *self._logs[-1]):
            self._logs.pop()

    def _ask_archive(self) -> None:
        """Only the archive knows whether trimmed ticks before a log's `forgotten_tick` have data."""
        table = self._table
        for slot, stream, requested in self._late_logs:
            end_tick = min(table.get_log_state(slot, stream).forgotten_tick, table.get_trimmed_tick(slot, stream))
            table.archived_skips.add_question((slot, stream), clip_ranges(requested, MIN_TICK, end_tick))

    def list_unsaved_slots(self) -> list[SlotId]:
        list_ranges = self._progress.list_unsaved_ranges
        return sorted({log[0] for log in self._unsaved_logs if not self._is_log_decided(list_ranges, *log)})

    def _is_log_decided(
        self, list_open_ranges: RangeLookup, slot: SlotId, stream: Stream, requested: list[TickRange]
    ) -> bool:
        skipped = self._table.list_skipped_ranges(slot, stream, requested)
        skipped += self._table.archived_skips.list_unanswered_ranges((slot, stream))
        uncounted = self._progress.list_uncounted_ranges(slot, stream)
        if intersect_ranges(requested, [*skipped, *uncounted, *list_open_ranges(slot, stream)]):
            return False
        timely = self._requests.get_request(self.spec.slots_by_id[slot], stream).timely_ranges
        losses = intersect_gaps(self._table.losses.list_losses(slot, stream), timely)
        return all(loss.reason is not GapReason.ALERT_LATE for loss in losses)


@dataclass(eq=False)
class SettlementMonitor:
    """Keeps a tracker for each run or dump that has ended and is not settled. Call `run` in a task."""

    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _requests: RequestIndex
    _clock: DetectorClock

    def __post_init__(self) -> None:
        # Each is called when a record has become saved or committed.
        self.listeners: list[Callable[[], None]] = []
        self._trackers: dict[tuple[type, int], CommitTracker] = {}
        self._changed = Signal()
        self.sweeper = CommitSweeper(self._table, self._progress.work)
        self._store.mirror.get_view(CONTROL).listeners.append(self._changed.notify)
        self._progress.listeners.append(self._observe_progress)
        # The record's extents may arrive later in the same transaction, so the check waits for the task.
        self._table.record_listeners.append(lambda *_: self._changed.notify() if self._trackers else None)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.sweeper.run())
            await self._announce_settlements()

    async def _announce_settlements(self) -> None:
        finished: list[Settlement] = []
        while True:
            previous, finished = finished, [settlement for settlement in self.list_settlements() if settlement.is_saved]
            if any(settlement not in previous for settlement in finished):
                for listener in self.listeners:
                    listener()
            # The end of a dump is a matter of time, and so is that of the wait for a stop.
            is_timed = self._store.control.dumps or not all(
                tracker.has_requested_commits for tracker in self._trackers.values()
            )
            await self._changed.wait(self._membership.timing.summary_interval_s if is_timed else None)

    def list_settlements(self) -> list[Settlement]:
        control, spec = self._store.control, self._membership.spec
        self._update_trackers(
            ControlChange(control, spec, self._clock.get_confirmed_tick(), self._store.controller_name)
        )
        for tracker in self._trackers.values():
            tracker.check_logs()
            if tracker.has_requested_commits:
                continue
            if isinstance(tracker.record, DumpRecord):
                tracker.request_commits(self._table.await_ranges)
            elif not tracker.is_stop_waiting:
                tracker.request_commits(self.sweeper.await_ranges)
        self._progress.work.set_postponement(any(tracker.is_stop_waiting for tracker in self._trackers.values()))
        return [
            Settlement(
                is_dump=kind is DumpRecord, number=number, is_saved=tracker.is_saved, is_committed=tracker.is_committed
            )
            for (kind, number), tracker in self._trackers.items()
        ]

    def list_conditions(self) -> list[Condition]:
        overdue_time = asyncio.get_running_loop().time() - SAVE_TIMEOUT_S
        overdue = [tracker for tracker in self._trackers.values() if tracker.start_time < overdue_time]
        if not (slots := sorted({slot for tracker in overdue for slot in tracker.list_unsaved_slots()})):
            return []
        cause = f"slots {format_slots(slots)} have pending ticks in runs or dumps that have ended"
        remedy = "restore their front-ends, servers or storage; `runctl get gaps` lists the ranges"
        return [Condition(key="pending_ticks", health=Health.HEALTHY, cause=cause, remedy=remedy, slots=tuple(slots))]

    def _update_trackers(self, change: ControlChange) -> None:
        previous, self._trackers = self._trackers, {}
        for record in change.list_ended_records():
            tracker = previous.get(key := (type(record), record.number))
            if tracker is None or tracker.spec is not change.spec or not tracker.adopt_record(record):
                start_time = tracker.start_time if tracker else asyncio.get_running_loop().time()
                tracker = CommitTracker(record, change.spec, self._table, self._progress, self._requests, start_time)
            self._trackers[key] = tracker

    def _observe_progress(self, _: object) -> None:
        for tracker in self._trackers.values():
            if not tracker.is_saved:
                tracker.check_logs()
                if tracker.is_saved:
                    self._changed.notify()
