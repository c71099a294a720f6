"""Decides which of a front-end's gaps get a loss record of their own.

Each such record ends a batch and an extent, and costs a fence and an etcd key. A link that drops 1% of its frames would
so overload its cell. Beyond a budget, short gaps are therefore stored with the data, and the cell records their totals.
"""

import math

from runctl.model.chunks import Chunk, build_stored_gaps
from runctl.model.ticks import MIN_TICK, to_ticks

# The budget allows a burst of this many gaps, and grows by one per interval. Stored gaps use it up too.
GAP_BURST_COUNT, GAP_INTERVAL_S = 20, 1.0
# A gap always gets a record from this length on.
LONG_GAP_TICKS = to_ticks(0.1)


class GapBudget:
    """It is for one log."""

    def __init__(self) -> None:
        self._gap_count, self._gap_time = float(GAP_BURST_COUNT), -math.inf
        # The latest gap, which the next read may continue, and whether the budget has admitted it.
        self._start_tick = self._end_tick = MIN_TICK
        self._is_admitted = False

    def replace_frequent_gaps(self, chunks: list[Chunk], grid_ticks: int, now: float) -> list[Chunk]:
        """Return one read's `chunks`, with stored gaps instead of the gap chunks that get no record."""
        # A read without any data is probably a part of a long gap, whose other parts another writer has read.
        has_data = not all(chunk.gap_reason for chunk in chunks)
        result = []
        for chunk in chunks:
            if chunk.gap_reason and not self._admit_gap(chunk, now) and has_data:
                result += build_stored_gaps(chunk.start_tick, chunk.end_tick, grid_ticks)
            else:
                result.append(chunk)
        return result

    def _admit_gap(self, chunk: Chunk, now: float) -> bool:
        if chunk.start_tick != self._end_tick:
            gap_count = min(GAP_BURST_COUNT, self._gap_count + (now - self._gap_time) / GAP_INTERVAL_S)
            self._gap_count, self._gap_time = max(0.0, gap_count - 1), now
            self._start_tick, self._is_admitted = chunk.start_tick, gap_count >= 1
        self._end_tick = chunk.end_tick
        return self._is_admitted or self._end_tick - self._start_tick >= LONG_GAP_TICKS
