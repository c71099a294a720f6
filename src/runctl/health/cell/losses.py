"""Summarizes the cell's loss index for alarms and events."""

from collections.abc import Iterator
from dataclasses import dataclass

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.etcd.shift_tables import ALARMS
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord
from runctl.model.gap_totals import select_totals
from runctl.model.gaps import Gap, GapReason, LogGap, intersect_gaps
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.losses import LossSummary, summarize_losses
from runctl.model.ticks import MIN_TICK, Tick
from runctl.reconciliation.term_store import TermStore
from runctl.runs.coverage import compute_coverage
from runctl.slot_control.state.table import SlotTable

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

    def _observe_loss(self, key: str, old: Gap | None, loss: Gap | None) -> None:
        log = slot, _ = parse_log_key(LOSSES, key)
        if loss:
            self._loss_end_ticks[log] = max(loss.end_tick, self._loss_end_ticks.get(log, MIN_TICK))
            if loss.reason is GapReason.STORAGE_LOST and loss != old:
                self._storage_lost_slots.add(slot)

    def _summarize_losses(self, record: CaptureRecord) -> LossSummary:
        losses = []
        for (slot, stream), end_tick in self._loss_end_ticks.items():
            if end_tick > record.start_tick and (coverage := compute_coverage(record, slot).get(stream)):
                indexed = self._table.losses.list_losses(slot, stream, record.start_tick, record.capture_end_tick)
                totals = select_totals(self._table.losses.list_totals(slot, stream), coverage.requested, indexed)
                losses += [LogGap(slot, stream, gap) for gap in intersect_gaps(indexed, coverage.requested) + totals]
        return summarize_losses(record, losses)

    def list_summaries(self) -> list[LossSummary]:
        """Return the losses of the runs and dumps that are not settled."""
        return [summary for summary in map(self._summarize_losses, self._store.control.list_records()) if summary.slots]

    def list_conditions(self) -> Iterator[Condition]:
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
