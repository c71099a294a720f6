"""The summary of stored content: tick ranges with one epoch and one kind of record."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise
from typing import NamedTuple

from runctl.model.chunks import NO_EPOCH
from runctl.model.gaps import GapReason
from runctl.model.identifiers import Epoch
from runctl.model.ticks import MIN_TICK, Tick, TickRange, merge_ranges


class ContentRange(NamedTuple):
    start_tick: Tick
    end_tick: Tick
    # None for fragments.
    gap_reason: GapReason | None = None
    epoch: Epoch = NO_EPOCH


def merge_content(content: Iterable[ContentRange]) -> list[ContentRange]:
    """Sort `content`, and join the ranges that touch or overlap and have the same reason and epoch."""
    groups: dict[tuple[GapReason | None, Epoch], list[TickRange]] = defaultdict(list)
    for part in content:
        groups[part[2:]].append(part[:2])
    merged = [ContentRange(*tick_range, *key) for key, ranges in groups.items() for tick_range in merge_ranges(ranges)]
    return sorted(merged, key=lambda part: part[:2])


def intersect_content(content: Iterable[ContentRange], ranges: list[TickRange]) -> list[ContentRange]:
    return [
        ContentRange(max(part.start_tick, start_tick), min(part.end_tick, end_tick), *part[2:])
        for part in content
        for start_tick, end_tick in ranges
        if max(part.start_tick, start_tick) < min(part.end_tick, end_tick)
    ]


def list_content_ranges(content: Iterable[ContentRange]) -> list[TickRange]:
    return merge_ranges(part[:2] for part in content)


def find_overlaps(ranges: Iterable[TickRange]) -> Iterator[TickRange]:
    """Yield the part of each range that lies before the end of an earlier one."""
    position = MIN_TICK
    for start_tick, end_tick in ranges:
        if start_tick < position:
            yield start_tick, min(end_tick, position)
        position = max(position, end_tick)


def align_copies(
    copies: Mapping[str, list[ContentRange]], bounds: TickRange
) -> Iterator[tuple[TickRange, dict[str, list[ContentRange]]]]:
    """Tile `bounds` with ranges in which no copy changes, and yield the content of each node that has any there."""
    clipped = {node: intersect_content(content, [bounds]) for node, content in copies.items()}
    boundaries = {tick for content in clipped.values() for part in content for tick in part[:2]}
    for tick_range in pairwise(sorted({*bounds, *boundaries})):
        yield tick_range, {node: parts for node in clipped if (parts := intersect_content(clipped[node], [tick_range]))}
