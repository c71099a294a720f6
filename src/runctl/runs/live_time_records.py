"""The stored supernova live time: one record of consecutive segments for each day of detector time. No I/O.

A record has a bounded number of segments. Beyond that, the shortest neighbours are merged and keep their totals, so a
trigger that fails every few seconds costs the exact times of its failures, but neither space nor dead time.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import groupby, pairwise
from operator import itemgetter
from typing import NamedTuple

from runctl.etcd.keys import HISTORY_PREFIX, Table
from runctl.model.live_time import DEAD_TIME_CAUSES, LiveSegment, LiveState, build_segment
from runctl.model.ticks import Tick, floor_to_grid, resolve_overlaps, to_seconds, to_ticks
from runctl.runs.live_time_subjects import merge_subjects

DAY_TICKS = to_ticks(86_400)
MAX_SEGMENT_COUNT = 100
# Keyed by the first tick of the day.
LIVE_TIME = Table(HISTORY_PREFIX + "live-time/", list[LiveSegment])


class DeadInterval(NamedTuple):
    start_tick: Tick
    end_tick: Tick
    cause: LiveState
    # Less than the interval's length if its segment was merged.
    dead_s: float
    subject: str


class LiveTime(NamedTuple):
    live_fraction: float
    live_s: float
    # The part of `live_s` in the state UNWATCHED.
    unwatched_s: float
    dead_s: dict[LiveState, float]
    dead_intervals: list[DeadInterval]


def get_day_start(tick: int) -> Tick:
    return floor_to_grid(tick, DAY_TICKS)


def clip_segments(segments: Iterable[LiveSegment], start_tick: Tick, end_tick: Tick) -> list[LiveSegment]:
    """A merged segment that is cut keeps the proportions of its states."""
    clipped = []
    for segment in segments:
        part_start_tick, part_end_tick = max(segment.start_tick, start_tick), min(segment.end_tick, end_tick)
        part_ticks, whole_ticks = part_end_tick - part_start_tick, segment.end_tick - segment.start_tick
        if part_ticks == whole_ticks:
            clipped.append(segment)
        elif part_ticks > 0:
            tick_counts = {state: count * part_ticks // whole_ticks for state, count in segment.tick_counts.items()}
            clipped.append(LiveSegment(part_start_tick, part_end_tick, tick_counts, segment.subject))
    return clipped


def join_segments(segments: Iterable[LiveSegment]) -> list[LiveSegment]:
    """Return consecutive segments. Ticks between two of them are unknown, and a repeated tick keeps its first state."""
    joined: list[LiveSegment] = []
    for segment in segments:
        parts = [segment]
        if joined and segment.start_tick < joined[-1].end_tick:
            parts = clip_segments(parts, joined[-1].end_tick, segment.end_tick)
        elif joined and segment.start_tick > joined[-1].end_tick:
            parts.insert(0, build_segment(LiveState.UNKNOWN, joined[-1].end_tick, segment.start_tick))
        for part in parts:
            if joined and len(part.tick_counts) == 1 and part.tick_counts.keys() == joined[-1].tick_counts.keys():
                joined[-1] = _merge_segments(joined[-1], part)
            else:
                joined.append(part)
    return joined


def extend_record(record: Sequence[LiveSegment], segments: Iterable[LiveSegment]) -> list[LiveSegment]:
    """Return `record` with `segments` added. Repeating a call adds nothing, so a commit can be repeated.

    They also replace unknown ticks inside `record`, which ends in the future if the clock has been ahead.
    """
    candidates = sorted([*record, *segments], key=lambda segment: segment.is_unknown)
    parts = resolve_overlaps([(segment.start_tick, segment.end_tick) for segment in candidates])
    selected = []
    for index, group in groupby(parts, key=itemgetter(2)):
        ranges = list(group)
        selected += clip_segments([candidates[index]], ranges[0][0], ranges[-1][1])
    extended = join_segments(selected)
    while len(extended) > MAX_SEGMENT_COUNT:
        # The last segment is never merged, because it gives the latest state.
        spans = [second.end_tick - first.start_tick for first, second in pairwise(extended[:-1])]
        index = spans.index(min(spans))
        extended[index : index + 2] = [_merge_segments(*extended[index : index + 2])]
    return extended


def _merge_segments(first: LiveSegment, second: LiveSegment) -> LiveSegment:
    tick_counts = dict(first.tick_counts)
    for state, count in second.tick_counts.items():
        tick_counts[state] = tick_counts.get(state, 0) + count
    return LiveSegment(first.start_tick, second.end_tick, tick_counts, merge_subjects([first.subject, second.subject]))


def fill_period(segments: Iterable[LiveSegment], start_tick: Tick, end_tick: Tick) -> list[LiveSegment]:
    """Return segments that tile [start_tick, end_tick). Ticks that none of the sorted `segments` has are unknown."""
    clipped = clip_segments(segments, start_tick, end_tick)
    before = build_segment(LiveState.UNKNOWN, start_tick, clipped[0].start_tick if clipped else start_tick)
    after = build_segment(LiveState.UNKNOWN, clipped[-1].end_tick if clipped else start_tick, end_tick)
    return join_segments(segment for segment in (before, *clipped, after) if segment.start_tick < segment.end_tick)


def compute_live_time(segments: Iterable[LiveSegment]) -> LiveTime:
    """`segments` must tile the period, as those of `fill_period` do."""
    tick_counts: Counter[LiveState] = Counter()
    intervals = []
    for segment in segments:
        for state, count in segment.tick_counts.items():
            tick_counts[state] += count
            if count and not state.is_live:
                intervals.append(
                    DeadInterval(segment.start_tick, segment.end_tick, state, to_seconds(count), segment.subject)
                )
    live_ticks = tick_counts[LiveState.LIVE] + tick_counts[LiveState.UNWATCHED]
    return LiveTime(
        live_fraction=live_ticks / max(1, tick_counts.total()),
        live_s=to_seconds(live_ticks),
        unwatched_s=to_seconds(tick_counts[LiveState.UNWATCHED]),
        dead_s={cause: to_seconds(tick_counts[cause]) for cause in DEAD_TIME_CAUSES if tick_counts[cause]},
        dead_intervals=intervals,
    )
