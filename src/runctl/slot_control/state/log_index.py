"""Committed extents and losses, grouped by the log that they belong to."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain
from typing import Generic

from msgspec.structs import replace

from runctl.etcd.extent_pages import ExtentPage, build_pages
from runctl.etcd.keys import ValueT, build_loss_key, parse_log_key
from runctl.etcd.mirror import TableView
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.model.blocks import LogId
from runctl.model.extents import Extent
from runctl.model.gaps import (
    Gap,
    GapReason,
    clip_gaps,
    intersect_gaps,
    list_gap_ranges,
    remove_overlaps,
    select_gaps,
    subtract_gaps,
    subtract_overruns,
)
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickSet, find_overlap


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

    def _build_transaction(self, old: Mapping[str, ValueT], new: Mapping[str, ValueT]) -> Transaction:
        """Return the transaction that replaces the keys of `old` with `new`. It touches only those that differ."""
        table = self.view.table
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

    def build_replacement(self, slot: SlotId, stream: Stream, extents: Sequence[Extent]) -> Transaction:
        """Return the transaction that makes the sorted `extents` the log's extents."""
        pages = build_pages(extents, [page[0].start_tick for page in self._list_entries(slot, stream)])
        old = self._logs.get((slot, stream), {})
        return self._build_transaction(
            old, {self.view.table.build_key(slot, stream, page[0].start_tick): page for page in pages}
        )


class LossIndex(LogIndex[Gap]):
    """Concurrent insertions compare different keys, so entries can overlap. `remove_overlaps` resolves them.

    The totals of stored gaps are kept apart, and only the methods with `totals` in their names include them.
    """

    def __init__(self, view: TableView[Gap], on_change: Callable[[SlotId], None] = lambda slot: None) -> None:
        # Losses are never trimmed, so a log's are resolved once for each change, and not for each query.
        self._disjoint_losses: dict[LogId, list[Gap]] = {}
        self._totals: dict[LogId, dict[str, Gap]] = {}
        super().__init__(view, on_change)

    def list_totals(self, slot: SlotId, stream: Stream) -> list[Gap]:
        return sorted(self._totals.get((slot, stream), {}).values())

    def list_slots_with_totals(self) -> set[SlotId]:
        return {slot for slot, _ in self._totals}

    def build_totals_replacement(self, slot: SlotId, stream: Stream, totals: Sequence[Gap]) -> Transaction:
        new = {build_loss_key((slot, stream), total): total for total in totals}
        return self._build_transaction(self._totals.get((slot, stream), {}), new)

    def list_values(self, slot: SlotId, stream: Stream) -> list[Gap]:
        """Return the log's entries in tick order, as they are stored."""
        return self._list_entries(slot, stream)

    def list_losses(
        self, slot: SlotId, stream: Stream, start_tick: Tick = MIN_TICK, end_tick: Tick = MAX_TICK
    ) -> list[Gap]:
        """Return the sorted, disjoint losses inside [start_tick, end_tick)."""
        if (slot, stream) not in self._disjoint_losses:
            self._disjoint_losses[slot, stream] = remove_overlaps(self.list_values(slot, stream))
        all_losses = self._disjoint_losses[slot, stream]
        losses = all_losses[find_overlap(all_losses, start_tick, end_tick)]
        losses[:1] = clip_gaps(losses[:1], start_tick, end_tick)
        losses[-1:] = clip_gaps(losses[-1:], start_tick, end_tick)
        return losses

    def list_late_slots(self, start_tick: Tick) -> set[SlotId]:
        """Return the slots that have `alert_late` ticks from `start_tick` on."""
        return {
            slot
            for (slot, _), entries in self._logs.items()
            for loss in entries.values()
            if loss.end_tick > start_tick and loss.reason is GapReason.ALERT_LATE
        }

    def list_unindexed_losses(self, slot: SlotId, stream: Stream, losses: list[Gap]) -> list[Gap]:
        """Return the sorted parts of `losses` that would change the index. Inserting one changes at most four keys."""
        indexed, losses = self.list_losses(slot, stream), select_gaps(subtract_overruns(losses, losses))
        late = [gap for gap in indexed if gap.reason is GapReason.ALERT_LATE]
        overruns = intersect_gaps(late, list_gap_ranges(gap for gap in losses if gap.reason is GapReason.RING_OVERRUN))
        reclassified = [replace(gap, reason=GapReason.RING_OVERRUN) for gap in overruns]
        return sorted([*subtract_gaps(losses, indexed), *reclassified])

    def build_insertion(self, slot: SlotId, stream: Stream, losses: list[Gap]) -> Transaction:
        """Return the transaction that adds the ticks of `losses`. It changes only the entries that they touch."""
        neighbours = self._find_neighbours((slot, stream), losses)
        indexed = subtract_overruns(remove_overlaps(sorted(neighbours.values())), losses)
        merged = select_gaps([*indexed, *subtract_overruns(losses, losses)])
        return self._build_transaction(neighbours, {build_loss_key((slot, stream), gap): gap for gap in merged})

    def _find_neighbours(self, log: LogId, losses: Iterable[Gap]) -> dict[str, Gap]:
        ticks = TickSet((Tick(gap.start_tick - 1), Tick(gap.end_tick + 1)) for gap in losses)
        return {
            key: gap
            for key, gap in self._logs.get(log, {}).items()
            if gap.end_tick > ticks.ranges[0][0] and ticks.list_present_ranges(gap.start_tick, gap.end_tick)
        }

    def _update_entry(self, key: str, old: Gap | None, value: Gap | None) -> None:
        log = parse_log_key(self.view.table, key)
        if value and value.lost_ticks:
            self._totals.setdefault(log, {})[key] = value
        elif self._totals.get(log, {}).pop(key, None) is None:
            self._disjoint_losses.pop(log, None)
            super()._update_entry(key, old, value)
