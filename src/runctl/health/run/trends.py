"""Stores samples of the data rate and the ring headroom."""

import asyncio
import math
from dataclasses import dataclass

from runctl.etcd.shift_tables import SAMPLES, SampleRecord
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.health.run.capture_totals import compute_capture_rate
from runctl.model.identifiers import CellId
from runctl.model.ticks import to_seconds
from runctl.protocol.cells import CellSummary
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore

SAMPLE_INTERVAL_S = 5.0


@dataclass(eq=False)
class TrendRecorder:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _clock: DetectorClock

    def __post_init__(self) -> None:
        self._min_headroom_s = math.inf
        self._cells.listeners.append(self._observe_summary)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self._store_sample()

    def _observe_summary(self, _cell: CellId, summary: CellSummary) -> None:
        if summary.lowest_headroom_s is not None:
            self._min_headroom_s = min(self._min_headroom_s, summary.lowest_headroom_s)

    def _store_sample(self) -> None:
        """While nothing can be stored or the rate is unknown, the minimum carries over to the next sample."""
        if self._store.is_reachable and self._min_headroom_s < math.inf and (tick := self._clock.get_present_tick()):
            summaries = self._cells.list_current_summaries()
            bytes_per_s = compute_capture_rate(self._membership.spec, self._store.control.exclusions, summaries)
            if bytes_per_s is None:
                return
            sample = SampleRecord(
                to_seconds(tick) - self._membership.spec.utc_offset_s, bytes_per_s, self._min_headroom_s
            )
            key = SAMPLES.build_key(int(sample.time * 1e6))
            self._store.batches.submit(Transaction({key: ABSENT_REVISION}, {key: SAMPLES.encode(sample)}))
            self._min_headroom_s = math.inf
