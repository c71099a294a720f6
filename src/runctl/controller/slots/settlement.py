"""Follows an ended run or dump until etcd has an extent or a loss for every tick that it requests."""

from collections.abc import Callable

from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.table import SlotTable
from runctl.model.control import CaptureRecord
from runctl.model.gaps import GapReason, intersect_gaps
from runctl.model.identifiers import SlotId, Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import TickRange, intersect_ranges
from runctl.runs.coverage import iterate_logs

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
