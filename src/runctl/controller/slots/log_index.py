"""Committed extents and losses, grouped by the log that they belong to."""

from collections.abc import Callable, Iterable, Mapping
from itertools import chain
from typing import Generic

from runctl.etcd.extent_pages import ExtentPage, build_pages
from runctl.etcd.keys import ValueT, parse_log_key
from runctl.etcd.mirror import TableView
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.model.blocks import LogId
from runctl.model.extents import Extent
from runctl.model.gaps import Gap, GapReason, clip_gaps, remove_overlaps, select_gaps, subtract_overruns
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick


class LogIndex(Generic[ValueT]):
    """The entries of a table that is keyed by slot, stream and start tick."""

    def __init__(self, view: TableView[ValueT], on_change: Callable[[SlotId], None] = lambda slot: None) -> None:
        self.view: TableView[ValueT] = view
        self._logs: dict[LogId, dict[str, ValueT]] = {}
        self._on_change = on_change
        view.listeners.append(self._update_entry)
        for key, value in view.values.items():
            self._update_entry(key, None, value)

    def _list_entries(self, slot: SlotId, stream: Stream) -> list[ValueT]:
        entries = self._logs.get((slot, stream))
        return [entries[key] for key in sorted(entries)] if entries else []

    def _build_transaction(self, slot: SlotId, stream: Stream, entries: Mapping[Tick, ValueT]) -> Transaction:
        """Return the transaction that makes `entries` the log's entries. It touches only the keys that differ."""
        table, old = self.view.table, self._logs.get((slot, stream), {})
        new = {table.build_key(slot, stream, start_tick): value for start_tick, value in entries.items()}
        puts = {key: table.encode(value) for key, value in new.items() if old.get(key) != value}
        deletes = [key for key in old if key not in new]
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


class ExtentIndex(LogIndex[ExtentPage]):
    def list_values(self, slot: SlotId, stream: Stream) -> list[Extent]:
        """Return the log's extents in tick order."""
        return list(chain.from_iterable(self._list_entries(slot, stream)))

    def build_replacement(self, slot: SlotId, stream: Stream, extents: Iterable[Extent]) -> Transaction:
        """Return the transaction that makes the sorted `extents` the log's extents."""
        pages = build_pages(extents, [page[0].start_tick for page in self._list_entries(slot, stream)])
        return self._build_transaction(slot, stream, {page[0].start_tick: page for page in pages})


class LossIndex(LogIndex[Gap]):
    """Concurrent insertions compare different keys, so entries can overlap. `remove_overlaps` resolves them."""

    def list_values(self, slot: SlotId, stream: Stream) -> list[Gap]:
        """Return the log's entries in tick order, as they are stored."""
        return self._list_entries(slot, stream)

    def list_losses(
        self, slot: SlotId, stream: Stream, start_tick: Tick = MIN_TICK, end_tick: Tick = MAX_TICK
    ) -> list[Gap]:
        losses = [
            gap for gap in self.list_values(slot, stream) if gap.end_tick > start_tick and gap.start_tick < end_tick
        ]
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
        merged = select_gaps([*indexed, *subtract_overruns(losses, losses)])
        return self._build_transaction(slot, stream, {gap.start_tick: gap for gap in merged})
