"""Closes each run or dump that has ended, once all its cells have committed its logs, or after a timeout.

Invariant: the transaction that closes a run or dump with losses also stores their alarm, so no change of controller
can drop it.
"""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction
from runctl.model.alarms import advance_alarm
from runctl.model.cells import CellSpec
from runctl.model.control import CaptureRecord, DumpRecord, RunRecord, RunState, SlotGroup
from runctl.model.identifiers import CellId, SlotId
from runctl.model.slot_ranges import expand_slots
from runctl.model.spec import ClusterSpec
from runctl.model.timing import MIN_PROGRESS_INTERVAL_S
from runctl.protocol.cells import CellSummary, Settlement
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.term_store import TermStore
from runctl.runs import transitions
from runctl.runs.change import ControlChange
from runctl.runs.coverage import get_group_slots
from runctl.runs.dumps import close_dump
from runctl.runs.exclusions import collect_slots
from runctl.runs.tables import CONTROL, REBUILD

# Bounds the size of one transaction.
MAX_EVENTS_PER_CHANGE = 30
CLOSING_EVENT_KINDS = ("run_stopped", "run_settled", "dump_ended", "dump_settled")


class EndedRecord(NamedTuple):
    record: CaptureRecord
    # When this controller first saw that it had ended.
    start_time: float
    # The revision of the control record since which it has had this form. An alert can extend a dump, and a cell's
    # statement that the shorter dump is committed must not close the longer one.
    revision: int


@dataclass(eq=False)
class RecordCloser:
    _store: TermStore
    _cells: CellMonitor

    def __post_init__(self) -> None:
        # Each is called when a record may be ready to close.
        self.listeners: list[Callable[[], None]] = []
        self._alarms = self._store.mirror.get_view(ALARMS)
        self._ended: dict[tuple[type, int], EndedRecord] = {}
        self._cells.listeners.append(self._observe_summary)

    async def run(self) -> None:
        """Delete the REBUILD key once no slot has the writerless lease that stands for its forgotten ones."""
        view = self._store.mirror.get_view(REBUILD)
        while view.get() is not None:
            await asyncio.sleep(MIN_PROGRESS_INTERVAL_S)
            summaries = [self._cells.find_decisive_summary(cell, view.get_revision()) for cell in self._cells.cell_ids]
            if all(summary and not summary.is_rebuilding for summary in summaries):
                await self._store.commit(Transaction({REBUILD.prefix: view.get_revision()}, deletes=[REBUILD.prefix]))

    def close_records(self, change: ControlChange, now: float) -> None:
        self._update_ended_records(change, now)
        for ended in self._ended.values():
            record, elapsed_s = ended.record, now - ended.start_time
            settlement = self._join_settlements(ended, change.spec)
            if len(change.events) >= MAX_EVENTS_PER_CHANGE:
                return
            is_finished = settlement.is_saved if isinstance(record, RunRecord) else settlement.is_committed
            if not is_finished and elapsed_s < transitions.SAVE_TIMEOUT_S:
                continue
            if not isinstance(record, RunRecord):
                close_dump(change, record.number, settlement.is_committed)
                continue
            partition = change.control.get_partition(record.partition)
            if (
                record.state is RunState.STOPPED
                or partition.finished_sequence == partition.sequence
                # After a rollover, the transitions of later runs must not keep this one open.
                or (partition.run_number != record.number and elapsed_s > _compute_process_timeout(change, record))
            ):
                transitions.close_run(
                    change, record.number, settlement.is_committed, has_pending_ticks=not settlement.is_saved
                )

    def build_transaction(self, change: ControlChange, control_revision: int, spec_revision: int) -> Transaction:
        """Return the transaction of `change`, with the losses of the records that it closes."""
        compares, puts, summaries = {}, {}, self._cells.join_losses()
        for index, event in enumerate(list(change.events)):
            if event.kind not in CLOSING_EVENT_KINDS:
                continue
            runs = [run for number, run in change.control.runs.items() if number == event.run_number]
            dumps = [dump for number, dump in change.control.dumps.items() if number == event.dump_number]
            summary = summaries.get(("run", runs[0].number) if runs else ("dump", dumps[0].number))
            if summary is None:
                continue
            message = f"{event.message}; it {summary.describe_loss()}"
            change.events[index] = replace(event, message=message, slots=summary.slots)
            condition = summary.build_condition()
            old = self._alarms.get(condition.key)
            new = advance_alarm(old, condition, time.time(), bool(change.spec.webhooks))
            assert new is not None
            key = ALARMS.build_key(condition.key)
            compares[key], puts[key] = self._alarms.get_revision(condition.key), ALARMS.encode(new)
            if old is None or old.change_count != new.change_count:
                change.add_event("alarm_raised", f"{condition.key}: {condition.cause}")
        transaction = change.build_transaction(control_revision, spec_revision)
        return Transaction({**transaction.compares, **compares}, {**transaction.puts, **puts})

    def _update_ended_records(self, change: ControlChange, now: float) -> None:
        previous, self._ended = self._ended, {}
        revision = self._store.mirror.get_view(CONTROL).get_revision()
        for record in change.list_ended_records():
            ended = previous.get(key := (type(record), record.number))
            if ended is None or ended.record != record:
                ended = EndedRecord(record, ended.start_time if ended else now, revision)
            self._ended[key] = ended

    def _join_settlements(self, ended: EndedRecord, spec: ClusterSpec) -> Settlement:
        """Only cells with included slots of the record count, so one without a controller delays no other run."""
        record = ended.record
        joined = Settlement(
            is_dump=isinstance(record, DumpRecord), number=record.number, is_saved=True, is_committed=True
        )
        excluded_slots = collect_slots(
            exclusion
            for exclusion in record.exclusions
            if exclusion.start_tick <= record.start_tick and record.capture_end_tick <= exclusion.stop_tick
        )
        for cell in _list_record_cells(record.slot_groups, excluded_slots, spec.cells):
            summary = self._cells.find_decisive_summary(cell, ended.revision)
            parts = {(part.is_dump, part.number): part for part in summary.settlements} if summary else {}
            part = parts.get((joined.is_dump, joined.number))
            joined.is_saved &= part is not None and part.is_saved
            joined.is_committed &= part is not None and part.is_committed
        return joined

    def _observe_summary(self, _cell: CellId, summary: CellSummary) -> None:
        if any(settlement.is_saved for settlement in summary.settlements):
            for listener in self.listeners:
                listener()


def _compute_process_timeout(change: ControlChange, run: RunRecord) -> float:
    return transitions.compute_process_timeout(change.spec, change.replicas, run.partition, transition_count=1)


@lru_cache(maxsize=16)
def _list_record_cells(
    slot_groups: tuple[SlotGroup, ...], excluded_slots: frozenset[SlotId], cells: tuple[CellSpec, ...]
) -> list[CellId]:
    slots = {slot for group in slot_groups for slot in get_group_slots(group)} - excluded_slots
    return [CellId(index) for index, cell in enumerate(cells) if not slots.isdisjoint(expand_slots(cell.slot_ranges))]
