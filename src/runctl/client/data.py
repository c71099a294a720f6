"""Client methods that verify, export and follow saved data."""

import contextlib
import importlib
import logging
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runctl.api.errors import UnavailableError
from runctl.api.schemas.data import DataSelection, ExportReport, LogPosition, ReadPlan, VerificationReport
from runctl.client.base import LONG_OPERATION_TIMEOUT_S
from runctl.client.log_reads import LogReadMethods
from runctl.client.trigger_records import FINALITY_MARGIN_S, POLL_INTERVAL_S, TriggerRecordMethods
from runctl.model.blocks import Block, LogRange, SavedFragment, iterate_records, raise_epochs
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, to_seconds

logger = logging.getLogger(__name__)

# Receives the completed fraction, and the payload bytes so far.
ProgressCallback = Callable[[float, int], None]

_MIN_SLOTS_PER_REQUEST = 600
_MAX_VERIFICATION_REQUESTS = 50
_FOLLOW_WAIT_S = 5.0
# The interval grows with the wait, because a plan of many slots is expensive.
_MIN_PLAN_INTERVAL_S, _MAX_PLAN_INTERVAL_S = 0.1, 2.0
# Longer than a failover or a look-back keeps a range pending.
_LIVE_PENDING_TIMEOUT_S = 15.0
# After a page of this size, more data is probably saved already.
_BACKLOG_PAGE_BYTES = 2**20


class DataMethods(LogReadMethods, TriggerRecordMethods):
    def plan_export(self, selection: DataSelection) -> ReadPlan:
        return self.get("/export", ReadPlan, selection.model_dump())

    def wait_for_data(self, selection: DataSelection) -> ReadPlan:
        """Return the plan of `selection` once its range has ended, and each of its ticks is saved or lost.

        It outlasts a failover or an outage that begins meanwhile.
        """
        start_time = time.monotonic()
        plan = self.plan_export(selection)
        selection = selection.resolve_dump(plan)
        while not plan.is_final or plan.count_pending_ticks():
            time.sleep(min(_MIN_PLAN_INTERVAL_S + (time.monotonic() - start_time) / 50, _MAX_PLAN_INTERVAL_S))
            with contextlib.suppress(UnavailableError):
                plan = self.plan_export(selection)
        return plan

    def verify_data(self, selection: DataSelection, on_progress: ProgressCallback | None = None) -> VerificationReport:
        """Have the API server read and check every stored byte of `selection`."""
        plan = self._wait_for_trigger_streams(selection)
        slots = sorted({log.slot for log in plan.logs})
        batch_size = max(_MIN_SLOTS_PER_REQUEST, len(slots) // _MAX_VERIFICATION_REQUESTS)
        report = VerificationReport()
        batch_count = math.ceil(len(slots) / batch_size)
        for index in range(batch_count):
            # Each batch spans all files, so that every archiver reads.
            batch = slots[index::batch_count]
            parameters = selection.resolve_dump(plan).model_dump() | {"slots": format_slots(batch)}
            report.add_report(self.get("/verify", VerificationReport, parameters, timeout_s=LONG_OPERATION_TIMEOUT_S))
            if on_progress:
                on_progress((index + 1) / batch_count, report.payload_bytes)
        if report.ok and plan.record.get("trigger_tail_ticks") and selection == DataSelection(run=plan.number):
            totals = self.get_trigger_totals(plan.record["number"])
            report.record_count, report.incomplete_record_count = totals.record_count, totals.incomplete_count
        return report

    def _wait_for_trigger_streams(self, selection: DataSelection) -> ReadPlan:
        """They continue for the ring's depth after a run's stop, and would be reported as pending until then."""
        plan = self.plan_export(selection)
        if tail_ticks := plan.record.get("trigger_tail_ticks"):
            deadline = time.monotonic() + to_seconds(tail_ticks) + FINALITY_MARGIN_S
            while plan.record.get("stop_tick") and not plan.record.get("is_settled") and time.monotonic() < deadline:
                time.sleep(POLL_INTERVAL_S)
                plan = self.plan_export(selection)
        return plan

    def export_data(
        self,
        selection: DataSelection,
        output_directory: Path | str,
        on_progress: ProgressCallback | None = None,
        *,
        can_fork: bool = False,
        wait: bool = False,
    ) -> ExportReport:
        """Write one HDF5 file per module in `output_directory`, which is created if needed.

        With `wait`, begin only when the selection has ended and has no pending tick.

        `can_fork` saves the start-up of the worker processes (journal/archive-throughput.md). It is off because a fork
        can deadlock while another thread holds a lock. Set it in a program without other threads.
        """
        # The imports overlap the request.
        with ThreadPoolExecutor(1) as executor:
            executor.submit(importlib.import_module, "runctl.client.export")
            if can_fork:
                # The workers inherit NumPy and h5py.
                executor.submit(importlib.import_module, "runctl.client.export_module")
            plan = self.wait_for_data(selection) if wait else self.plan_export(selection)
        from runctl.client.export import Export

        export = Export(plan, self.settings, self.read_logs, on_progress, can_fork)
        return export.write_files(selection, Path(output_directory))

    def follow_slot(
        self,
        slot: int,
        stream: Stream = Stream.REDUCED,
        start_tick: int | None = None,
        pending_timeout_s: float | None = None,
    ) -> Iterator[SavedFragment | Gap]:
        """Yield each saved fragment and gap record once and in order, from `start_tick` or else from now.

        The iterator never ends, and waits through outages. It reads only as fast as it is consumed. A range that
        has held up saved data for `pending_timeout_s` is yielded as a `pending` gap and skipped. The default is 15 s
        without `start_tick`, and no limit with it.
        """
        position = self.get(f"/slots/{slot}/position", LogPosition, {"stream": str(stream), "tick": start_tick})
        if pending_timeout_s is None:
            pending_timeout_s = _LIVE_PENDING_TIMEOUT_S if start_tick is None else math.inf
        log_range = LogRange(SlotId(slot), position.stream, position.tick, MAX_TICK)
        return _iterate_followed_records(self._follow_log(log_range, pending_timeout_s))

    def _follow_log(self, remaining: LogRange, pending_timeout_s: float) -> Iterator[Block]:
        page_bytes = 0
        # Set while the next tick is pending: the time at which it is skipped.
        skip_time: float | None = None
        while True:
            wait_s = _FOLLOW_WAIT_S if page_bytes < _BACKLOG_PAGE_BYTES else 0.0
            pending_wait_s = 0.0 if skip_time is None else min(_FOLLOW_WAIT_S, max(0.0, skip_time - time.monotonic()))
            try:
                blocks = self.read_log(remaining, pending_wait_s or wait_s, include_pending=not pending_wait_s)
            except UnavailableError as error:
                logger.warning("still following slot=%d: %s", remaining.slot, error)
                continue
            if blocks and blocks[0].gap_reason is GapReason.PENDING and skip_time is None:
                skip_time = time.monotonic() + pending_timeout_s
                continue
            page_bytes = sum(block.size_bytes for block in blocks)
            for block in blocks:
                yield block
                remaining, skip_time = remaining._replace(start_tick=block.end_tick), None


def _iterate_followed_records(blocks: Iterator[Block]) -> Iterator[SavedFragment | Gap]:
    epochs: dict[SlotId, int] = {}
    for block in blocks:
        yield from iterate_records(raise_epochs(block, epochs))
