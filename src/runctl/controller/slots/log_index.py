"""Committed extents and losses, grouped by the log that they belong to."""

from collections.abc import Callable, Iterable
from typing import Generic, TypeVar

from runctl.etcd.keys import parse_log_key
from runctl.etcd.mirror import TableView
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.model.extents import Extent
from runctl.model.gaps import Gap, GapReason, clip_gaps, remove_overlaps, select_gaps, subtract_overruns
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick

ValueT = TypeVar("ValueT", Extent, Gap)


class LogIndex(Generic[ValueT]):
    def __init__(self, view: TableView[ValueT], on_change: Callable[[SlotId], None] = lambda slot: None) -> None:
        self.view: TableView[ValueT] = view
        self._logs: dict[tuple[SlotId, Stream], dict[str, ValueT]] = {}
        self._on_change = on_change
        view.listeners.append(self._update_entry)
        for key, value in view.values.items():
            self._update_entry(key, None, value)

    def list_values(self, slot: SlotId, stream: Stream) -> list[ValueT]:
        """Return the log's values in tick order."""
        entries = self._logs.get((slot, stream))
        return [entries[key] for key in sorted(entries)] if entries else []

    def build_replacement(self, slot: SlotId, stream: Stream, values: Iterable[ValueT]) -> Transaction:
        """Return the transaction that makes `values` the log's values. It touches only the keys that differ."""
        table, old = self.view.table, self._logs.get((slot, stream), {})
        new = {table.build_key(slot, stream, value.start_tick): value for value in values}
        puts: dict[str, bytes] = {key: table.encode(value) for key, value in new.items() if old.get(key) != value}
        deletes: list[str] = [key for key in old if key not in new]
        compares = {key: self.view.revisions.get(key, ABSENT_REVISION) for key in [*puts, *deletes]}
        return Transaction(compares, puts, deletes)

    def _update_entry(self, key: str, _old: ValueT | None, value: ValueT | None) -> None:
        log = parse_log_key(self.view.table, key)
        self._on_change(log[0])
        entries = self._logs.setdefault(log, {})
        if value is None:
            entries.pop(key, None)
        else:
            entries[key] = value


class LossIndex(LogIndex[Gap]):
    """Concurrent insertions compare different keys, so entries can overlap. `remove_overlaps` resolves them."""

    def list_losses(
        self, slot: SlotId, stream: Stream, start_tick: Tick = MIN_TICK, end_tick: Tick = MAX_TICK
    ) -> list[Gap]:
        losses = self.list_values(slot, stream)
        return losses and clip_gaps(remove_overlaps(losses), start_tick, end_tick)

    def list_late_slots(self, start_tick: Tick) -> set[SlotId]:
        """Return the slots that have `alert_late` ticks from `start_tick` on."""
        return {
            slot
            for (slot, _), entries in self._logs.items()
            for loss in entries.values()
            if loss.end_tick > start_tick and loss.reason is GapReason.ALERT_LATE
        }

    def build_insertion(self, slot: SlotId, stream: Stream, losses: list[Gap]) -> Transaction:
        """Return the transaction that adds the ticks of `losses`. It has no puts if all are indexed."""
        indexed = subtract_overruns(self.list_losses(slot, stream), losses)
        return self.build_replacement(slot, stream, select_gaps([*indexed, *subtract_overruns(losses, losses)]))
