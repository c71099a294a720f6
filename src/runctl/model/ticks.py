"""Detector time, and set operations on half-open tick ranges.

A log can have 100,000 ranges, so each operation here sorts its arguments once and then passes over them once. Calling
one of them for each element of another long list is quadratic: in such a loop, query a `TickSet` or use `find_overlap`.
"""

import heapq
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from operator import attrgetter, itemgetter
from typing import NewType, Protocol

Tick = NewType("Tick", int)
TickRange = tuple[Tick, Tick]

TICKS_PER_SECOND = 62_500_000
MIN_TICK = Tick(0)
# The end of a range that is still open.
MAX_TICK = Tick(2**63 - 1)
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


def to_ticks(seconds: float) -> int:
    return round(seconds * TICKS_PER_SECOND)


def to_seconds(tick_count: int) -> float:
    return tick_count / TICKS_PER_SECOND


def convert_time_to_tick(time: datetime, utc_offset_s: int = 0) -> Tick:
    """`utc_offset_s` is the detector time minus UTC. A `time` outside the range of ticks gives MIN_TICK or MAX_TICK."""
    microseconds = (time - _UNIX_EPOCH) // timedelta(microseconds=1) + utc_offset_s * 10**6
    return Tick(min(max(microseconds * TICKS_PER_SECOND // 10**6, MIN_TICK), MAX_TICK))


def convert_tick_to_time(tick: int, utc_offset_s: int = 0) -> datetime:
    return _UNIX_EPOCH + timedelta(seconds=-utc_offset_s, microseconds=tick * 10**6 // TICKS_PER_SECOND)


def floor_to_grid(tick: int, grid_ticks: int) -> Tick:
    return Tick(tick - tick % grid_ticks)


def ceil_to_grid(tick: int, grid_ticks: int) -> Tick:
    return Tick(tick + -tick % grid_ticks)


def merge_ranges(ranges: Iterable[TickRange]) -> list[TickRange]:
    """Return the union of `ranges` as sorted, non-empty, non-adjacent ranges."""
    merged: list[TickRange] = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            if end > merged[-1][1]:
                merged[-1] = merged[-1][0], end
        elif start < end:
            merged.append((start, end))
    return merged


# These run several times per log and flush, so they avoid calls, even of min and max.
def clip_ranges(ranges: Iterable[TickRange], start_tick: Tick, end_tick: Tick) -> list[TickRange]:
    """Return the non-empty parts of `ranges` inside [start_tick, end_tick)."""
    clipped = []
    for start, end in ranges:
        start, end = start if start > start_tick else start_tick, end if end < end_tick else end_tick
        if start < end:
            clipped.append((start, end))
    return clipped


def subtract_ranges(ranges: Iterable[TickRange], removed: Iterable[TickRange]) -> list[TickRange]:
    """Return the ticks of `ranges` that are not in `removed`."""
    holes = sorted(removed, reverse=True)
    remaining: list[TickRange] = []
    for position, end in merge_ranges(ranges):
        while holes and holes[-1][0] < end:
            hole_start, hole_end = holes[-1]
            if hole_end > position and hole_end > hole_start:
                if hole_start > position:
                    remaining.append((position, hole_start))
                position = hole_end
            if hole_end > end:
                break
            del holes[-1]
        if position < end:
            remaining.append((position, end))
    return remaining


def intersect_ranges(ranges: Sequence[TickRange], others: Iterable[TickRange]) -> list[TickRange]:
    if len(ranges) != 1:
        return subtract_ranges(ranges, subtract_ranges(ranges, others))
    parts = clip_ranges(others, *ranges[0])
    return merge_ranges(parts) if len(parts) > 1 else parts


def count_ticks(ranges: Iterable[TickRange]) -> int:
    tick_count = 0
    for start, end in ranges:
        tick_count += end - start
    return tick_count


class TickInterval(Protocol):
    @property
    def start_tick(self) -> Tick: ...

    @property
    def end_tick(self) -> Tick: ...


def find_overlap(intervals: Sequence[TickInterval], start_tick: int, end_tick: int) -> slice:
    """Return the slice of the sorted, disjoint `intervals` that overlaps [start_tick, end_tick), by binary search."""
    first_index = bisect_right(intervals, start_tick, key=attrgetter("end_tick"))
    return slice(first_index, bisect_left(intervals, end_tick, first_index, key=attrgetter("start_tick")))


def find_first_overlap(intervals: Sequence[TickInterval], start_tick: int, end_tick: int) -> slice:
    """Like `find_overlap`, but the slice has at most one element."""
    overlap = find_overlap(intervals, start_tick, end_tick)
    return slice(overlap.start, min(overlap.stop, overlap.start + 1))


def find_range_overlap(ranges: Sequence[TickRange], start_tick: int, end_tick: int) -> slice:
    """Like `find_overlap`, for sorted, disjoint `ranges`."""
    first_index = bisect_right(ranges, start_tick, key=itemgetter(1))
    return slice(first_index, bisect_left(ranges, end_tick, first_index, key=itemgetter(0)))


class TickSet:
    """An immutable set of ticks. A query costs a binary search, plus the ranges that it overlaps."""

    def __init__(self, ranges: Iterable[TickRange] = ()) -> None:
        self.ranges = merge_ranges(ranges)

    def __bool__(self) -> bool:
        return bool(self.ranges)

    def __contains__(self, tick: Tick) -> bool:
        index = bisect_right(self.ranges, tick, key=itemgetter(1))
        return index < len(self.ranges) and self.ranges[index][0] <= tick

    def list_present_ranges(self, start_tick: Tick, end_tick: Tick) -> list[TickRange]:
        """Return the parts of [start_tick, end_tick) that are in this set."""
        return clip_ranges(self._list_overlapping(start_tick, end_tick), start_tick, end_tick)

    def list_missing_ranges(self, start_tick: Tick, end_tick: Tick) -> list[TickRange]:
        """Return the parts of [start_tick, end_tick) that are not in this set."""
        return subtract_ranges([(start_tick, end_tick)], self._list_overlapping(start_tick, end_tick))

    def _list_overlapping(self, start_tick: Tick, end_tick: Tick) -> list[TickRange]:
        return self.ranges[find_range_overlap(self.ranges, start_tick, end_tick)]


def resolve_overlaps(ranges: Sequence[TickRange]) -> Iterator[tuple[Tick, Tick, int]]:
    """Assign each tick to the first of `ranges` that contains it. Yield (start_tick, end_tick, index) in tick order.

    For [(2, 4), (0, 9)], it yields (0, 2, 1), (2, 4, 0) and (4, 9, 1). Consecutive parts can have the same index.
    """
    unstarted = sorted(((start, index) for index, (start, _) in enumerate(ranges)), reverse=True)
    # A heap of the indexes of the ranges that start at or before `position`.
    started: list[int] = []
    position = MIN_TICK
    while unstarted or started:
        if not started:
            position = unstarted[-1][0]
        while unstarted and unstarted[-1][0] <= position:
            heapq.heappush(started, unstarted.pop()[1])
        end_tick = ranges[started[0]][1]
        if end_tick <= position:
            heapq.heappop(started)
            continue
        if unstarted:
            end_tick = min(end_tick, unstarted[-1][0])
        yield position, end_tick, started[0]
        position = end_tick
