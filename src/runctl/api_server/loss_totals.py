"""The lost ticks of each run and dump, which a scrape computes again only where the losses have changed."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from runctl.api_server.context import ApiContext
from runctl.api_server.loss_cache import LossCache
from runctl.api_server.run_registry import expand_archive_losses
from runctl.api_server.threads import consume_in_thread
from runctl.etcd.keys import ARCHIVE_LOSSES
from runctl.etcd.store import LIST_TIMEOUT_S, Entry
from runctl.model.control import CaptureRecord
from runctl.model.gaps import GapReason, LogGap
from runctl.model.ticks import MAX_TICK
from runctl.runs.accounting import CaptureSnapshot


@dataclass
class _RecordTotal:
    record: CaptureRecord
    tick_counts: Counter[GapReason] | None = None


class LossTotals:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._totals: dict[tuple[type, int], _RecordTotal] = {}
        self._archive_entries: list[Entry] = []
        context.get_service(LossCache).listeners.append(self._discard_totals)

    def _discard_totals(self, changed_losses: Iterable[LogGap]) -> None:
        tick = min((loss.gap.start_tick for loss in changed_losses), default=MAX_TICK)
        self._totals = {key: total for key, total in self._totals.items() if total.record.capture_end_tick <= tick}

    async def count_lost_ticks(self, records: Sequence[CaptureRecord]) -> list[Counter[GapReason]]:
        """Return the tick counts of each of `records`, which must be settled."""
        context = self._context
        await context.get_service(LossCache).refresh_losses()
        entries, _ = await context.store.get_range(
            ARCHIVE_LOSSES.prefix, ARCHIVE_LOSSES.prefix_end, timeout_s=LIST_TIMEOUT_S
        )
        if entries != self._archive_entries:
            self._archive_entries, self._totals = entries, {}
        totals = list(map(self._get_total, records))
        if missing := [total for total in totals if total.tick_counts is None]:
            losses = context.get_service(LossCache).list_losses([total.record for total in missing])

            def compute_totals(totals: Iterable[_RecordTotal]) -> None:
                archive_losses = expand_archive_losses(ARCHIVE_LOSSES.decode(value) for _, value, _ in entries if value)
                snapshot = CaptureSnapshot(losses + archive_losses, (), MAX_TICK)
                for total in totals:
                    total.tick_counts = snapshot.count_missing(total.record)

            await consume_in_thread(compute_totals, missing)
        no_losses: Counter[GapReason] = Counter()
        return [total.tick_counts or no_losses for total in totals]

    def _get_total(self, record: CaptureRecord) -> _RecordTotal:
        key = type(record), record.number
        if key not in self._totals or self._totals[key].record != record:
            self._totals[key] = _RecordTotal(record)
        return self._totals[key]
