"""Selects the part of a long log that one decision examines, so that its work does not grow with the backlog.

After hours without a control plane, a log can have 100,000 undecided extents and losses. A decision examines:

- The ticks from the final tick to the *horizon*. Only here are holes closed.
- The first ticks after the last committed extent. A hole may wait for a node that is down, and the final tick with it.
  Newer data is still committed then, or it would never be repaired.

The other ticks are treated like a hole that cannot be closed yet. So the final tick does not pass them (F5). The caller
must also keep the retired leases, because their data may be there (F6).
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from runctl.model.extents import Extent
from runctl.model.gaps import Gap
from runctl.model.ticks import MAX_TICK, Tick, TickInterval, TickRange, find_overlap
from runctl.protocol.storage import HeldRange

IntervalT = TypeVar("IntervalT", Extent, Gap, HeldRange)

_get_start_tick = attrgetter("start_tick")


class ExaminedTicks(NamedTuple):
    # MAX_TICK if the decision examines every undecided tick.
    horizon_tick: Tick
    ranges: list[TickRange]

    @property
    def is_complete(self) -> bool:
        return self.horizon_tick == MAX_TICK

    def clip_intervals(self, intervals: list[IntervalT]) -> list[IntervalT]:
        """Return the examined parts of `intervals`, which are sorted by their starts and may overlap."""
        if self.is_complete:
            return intervals
        return [
            replace(
                interval, start_tick=max(interval.start_tick, start_tick), end_tick=min(interval.end_tick, end_tick)
            )
            for start_tick, end_tick in self.ranges
            for interval in intervals[: bisect_left(intervals, end_tick, key=_get_start_tick)]
            if interval.end_tick > start_tick
        ]

    def list_touching_ranges(self, intervals: Sequence[TickInterval]) -> list[TickRange]:
        """Return those of the sorted, disjoint `intervals` that overlap an examined range or start at its end.

        They are not clipped, so that the final tick never stops inside a committed extent.
        """
        return [
            (interval.start_tick, interval.end_tick)
            for start_tick, end_tick in self.ranges
            for interval in intervals[find_overlap(intervals, start_tick, end_tick + 1)]
        ]


def find_horizon(sequences: Iterable[Sequence[TickInterval]], start_tick: Tick, max_count: int) -> Tick:
    """Return a tick after `start_tick`, so that at most `max_count` intervals of each sorted sequence start between."""
    horizon_tick = MAX_TICK
    for intervals in sequences:
        index = bisect_right(intervals, start_tick, key=_get_start_tick) + max_count
        if index < len(intervals):
            horizon_tick = min(horizon_tick, intervals[index].start_tick)
    return horizon_tick
