"""Follows an ended run or dump until etcd has an extent or a loss for every tick that it requests."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from runctl.controller.cell.slots.progress import ProgressTable
from runctl.controller.cell.slots.requests import RequestIndex
from runctl.controller.cell.slots.table import SlotTable
from runctl.controller.servers.membership import Membership
from runctl.controller.term_store import TermStore
from runctl.frontend.clock import DetectorClock
from runctl.model.control import CaptureRecord, DumpRecord
from runctl.model.gaps import GapReason, intersect_gaps
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import TickRange, intersect_ranges
from runctl.node.signals import Signal
from runctl.protocol.cells import Settlement
from runctl.runs.change import ControlChange
from runctl.runs.coverage import iterate_logs
from runctl.runs.tables import CONTROL
from runctl.runs.transitions import SAVE_TIMEOUT_S

RangeLookup = Callable[[SlotId, Stream], list[TickRange]]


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
        self._unsaved_logs = list(self._logs)
        for slot, stream, requested in self._logs:
            table.await_ranges(slot, stream, requested)

    @property
    def is_committed(self) -> bool:
        return not self._logs

    @property
    def is_saved(self) -> bool:
        """Whether the ticks that are not committed yet are all reported as saved."""
        return not self._unsaved_logs

    def check_logs(self) -> None:
        while self._unsaved_logs and self._is_log_decided(self._progress.list_unsaved_ranges, *self._unsaved_logs[-1]):
            self._unsaved_logs.pop()
        while self._logs and self._is_log_decided(self._table.list_uncommitted_ranges, *self._logs[-1]):
            self._logs.pop()

    def list_unsaved_slots(self) -> list[SlotId]:
        list_ranges = self._progress.list_unsaved_ranges
        return sorted({log[0] for log in self._unsaved_logs if not self._is_log_decided(list_ranges, *log)})

    def _is_log_decided(
        self, list_open_ranges: RangeLookup, slot: SlotId, stream: Stream, requested: list[TickRange]
    ) -> bool:
        skipped = self._table.get_log_state(slot, stream).skipped
        if intersect_ranges(requested, [*skipped, *list_open_ranges(slot, stream)]):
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
        self._store.mirror.get_view(CONTROL).listeners.append(self._changed.notify)
        self._progress.listeners.append(self._observe_progress)
        # The record's extents may arrive later in the same transaction, so the check waits for the task.
        self._table.record_listeners.append(lambda *_: self._changed.notify() if self._trackers else None)

    async def run(self) -> None:
        finished: list[Settlement] = []
        while True:
            previous, finished = finished, [settlement for settlement in self.list_settlements() if settlement.is_saved]
            if any(settlement not in previous for settlement in finished):
                for listener in self.listeners:
                    listener()
            # The end of a dump is a matter of time.
            await self._changed.wait(self._membership.timing.summary_interval_s if self._store.control.dumps else None)

    def list_settlements(self) -> list[Settlement]:
        control, spec = self._store.control, self._membership.spec
        self._update_trackers(
            ControlChange(control, spec, self._clock.get_confirmed_tick(), self._store.controller_name)
        )
        for tracker in self._trackers.values():
            tracker.check_logs()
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
            if tracker is None or tracker.record != record or tracker.spec is not change.spec:
                start_time = tracker.start_time if tracker else asyncio.get_running_loop().time()
                tracker = CommitTracker(record, change.spec, self._table, self._progress, self._requests, start_time)
            self._trackers[key] = tracker

    def _observe_progress(self, _: object) -> None:
        for tracker in self._trackers.values():
            if not tracker.is_saved:
                tracker.check_logs()
                if tracker.is_saved:
                    self._changed.notify()
