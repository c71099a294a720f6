"""Reports the loss index in alarms and events.

Invariant: the transaction that closes a run or dump with losses also stores their alarm, so no change of controller
can drop it.
"""

import time
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.slots.table import SlotTable
from runctl.controller.term_store import TermStore
from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction
from runctl.model.alarms import advance_alarm
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord
from runctl.model.gaps import Gap, GapReason, intersect_gaps
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import FRONTEND_STREAMS, SlotId
from runctl.model.ticks import MIN_TICK, Tick
from runctl.runs.accounting import LogGap
from runctl.runs.change import ControlChange
from runctl.runs.coverage import compute_coverage
from runctl.runs.losses import LossSummary

CLOSING_EVENT_KINDS = ("run_stopped", "run_settled", "dump_ended", "dump_settled")
STORAGE_LOSS_KEY = "data_lost/storage"


@dataclass(eq=False)
class LossReporter:
    _store: TermStore
    _table: SlotTable

    def __post_init__(self) -> None:
        self._alarms = self._store.mirror.get_view(ALARMS)
        # The end of each log's latest loss, so that logs without a recent one cost nothing.
        self._loss_end_ticks: dict[LogId, Tick] = {}
        # `declare-lost` also affects runs and dumps that are closed. These slots' losses have no alarm yet.
        self._storage_lost_slots: set[SlotId] = set()
        for key, loss in self._table.losses.view.values.items():
            self._observe_loss(key, loss, loss)
        self._table.losses.view.listeners.append(self._observe_loss)

    def build_transaction(self, change: ControlChange, control_revision: int, spec_revision: int) -> Transaction:
        """Return the transaction of `change`, with the losses of the records that it closes."""
        compares, puts = {}, {}
        for index, event in enumerate(list(change.events)):
            if event.kind not in CLOSING_EVENT_KINDS:
                continue
            runs = [run for number, run in change.control.runs.items() if number == event.run_number]
            dumps = [dump for number, dump in change.control.dumps.items() if number == event.dump_number]
            summary = self._summarize_losses((runs or dumps)[0])
            if not summary.slots:
                continue
            message = f"{event.message}; it {summary.describe_loss()}"
            change.events[index] = replace(event, message=message, slots=summary.slots)
            condition = summary.build_condition()
            old = self._alarms.get(condition.key)
            new = advance_alarm(old, condition, time.time(), change.spec.alarm_webhook_url is not None)
            assert new is not None
            key = ALARMS.build_key(condition.key)
            compares[key], puts[key] = self._alarms.get_revision(condition.key), ALARMS.encode(new)
            if old is None or old.change_count != new.change_count:
                change.add_event("alarm_raised", f"{condition.key}: {condition.cause}")
        transaction = change.build_transaction(control_revision, spec_revision)
        return Transaction({**transaction.compares, **compares}, {**transaction.puts, **puts})

    def _observe_loss(self, key: str, old: Gap | None, loss: Gap | None) -> None:
        log = slot, stream = parse_log_key(LOSSES, key)
        if loss and stream in FRONTEND_STREAMS:
            self._loss_end_ticks[log] = max(loss.end_tick, self._loss_end_ticks.get(log, MIN_TICK))
            if loss.reason is GapReason.STORAGE_LOST and loss != old:
                self._storage_lost_slots.add(slot)

    def _summarize_losses(self, record: CaptureRecord) -> LossSummary:
        losses = []
        for (slot, stream), end_tick in self._loss_end_ticks.items():
            if end_tick > record.start_tick and (coverage := compute_coverage(record, slot).get(stream)):
                indexed = self._table.losses.list_losses(slot, stream, record.start_tick, record.stop_tick)
                losses += [LogGap(slot, stream, gap) for gap in intersect_gaps(indexed, coverage.requested)]
        return LossSummary(record, losses)

    def list_conditions(self) -> Iterator[Condition]:
        for summary in map(self._summarize_losses, self._store.control.list_records()):
            if summary.slots:
                yield summary.build_condition()
        alarm = self._alarms.get(STORAGE_LOSS_KEY)
        alarmed_slots = alarm.condition.slots if alarm and not alarm.acknowledged_by else ()
        self._storage_lost_slots.difference_update(alarmed_slots)
        if self._storage_lost_slots:
            slots = tuple(sorted(self._storage_lost_slots.union(alarmed_slots)))
            yield Condition(
                key=STORAGE_LOSS_KEY,
                health=Health.DEGRADED,
                cause=f"saved data of slots {format_slots(slots)} was lost with its storage",
                remedy="`runctl get gaps` lists the ranges; then acknowledge this alarm",
                slots=slots,
                is_latched=True,
            )
