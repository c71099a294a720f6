"""The loss counters of the metrics, which never decrease.

The losses of a run or dump can shrink, as when a lost archive file returns. Prometheus would take that for a reset, and
the remaining loss for a new one. So a counter sums the highest loss that each record has had. These peaks are stored,
so that they survive a restart, and are merged by taking the maximum, so that API servers need not agree on an order.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from runctl.api_server.context import ApiContext
from runctl.etcd.keys import LOSS_PEAKS
from runctl.etcd.store import LIST_TIMEOUT_S, Entry, Outcome, Transaction
from runctl.model.control import CaptureRecord, RunRecord
from runctl.model.gaps import GapReason

_MAX_KEYS_PER_COMMIT = 1000
_COMMIT_TIMEOUT_S = 1.0


class LossCounters:
    def __init__(self, context: ApiContext) -> None:
        self._store = context.store
        self._is_loaded = False
        # Both by key of LOSS_PEAKS.
        self._peaks: dict[str, Counter[GapReason]] = {}
        self._revisions: dict[str, int] = {}
        self._unstored_keys: set[str] = set()
        self._counters: dict[str, Counter[GapReason]] = {"run": Counter(), "dump": Counter()}

    async def update_counters(
        self, totals: Iterable[tuple[CaptureRecord, Counter[GapReason]]]
    ) -> dict[str, Counter[GapReason]]:
        """`totals` has the missing ticks of records. Return the counters, in ticks, of the kinds "run" and "dump"."""
        if not self._is_loaded:
            snapshot = await self._store.get_range(LOSS_PEAKS.prefix, LOSS_PEAKS.prefix_end, timeout_s=LIST_TIMEOUT_S)
            self._merge_entries(snapshot.entries)
            self._is_loaded = True
        for record, tick_counts in totals:
            if tick_counts and (losses := {reason: count for reason, count in tick_counts.items() if reason.is_loss}):
                key = LOSS_PEAKS.build_key("run" if isinstance(record, RunRecord) else "dump", record.number)
                if self._raise_peak(key, losses):
                    self._unstored_keys.add(key)
        if self._unstored_keys:
            await self._store_peaks()
        return self._counters

    def _raise_peak(self, key: str, tick_counts: dict[GapReason, int]) -> bool:
        peak = self._peaks.setdefault(key, Counter())
        if increase := Counter(tick_counts) - peak:
            peak.update(increase)
            self._counters[LOSS_PEAKS.split_key(key)[0]].update(increase)
        return bool(increase)

    def _merge_entries(self, entries: Iterable[Entry]) -> None:
        for key, value, revision in entries:
            self._revisions[key] = revision
            if value:
                self._raise_peak(key, LOSS_PEAKS.decode(value))

    async def _store_peaks(self) -> None:
        """After a conflict or a timeout, the next scrape tries again."""
        keys = list(islice(self._unstored_keys, _MAX_KEYS_PER_COMMIT))
        self._merge_entries((await self._store.get_keys(keys)).entries)
        puts = {key: LOSS_PEAKS.encode(dict(self._peaks[key])) for key in keys}
        result = await self._store.commit(
            Transaction({key: self._revisions[key] for key in keys}, puts), _COMMIT_TIMEOUT_S
        )
        if result.outcome is Outcome.APPLIED:
            # Another scrape may have raised a peak meanwhile.
            self._unstored_keys -= {key for key in keys if puts[key] == LOSS_PEAKS.encode(dict(self._peaks[key]))}
