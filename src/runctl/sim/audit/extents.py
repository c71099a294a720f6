"""The summary of stored content: maximal tick ranges with one epoch and one kind of record."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from runctl.model.gaps import GapReason
from runctl.model.identifiers import Epoch
from runctl.model.ticks import MIN_TICK, Tick, TickRange, merge_ranges


class Extent(NamedTuple):
    start_tick: Tick
    end_tick: Tick
    # None for fragments.
    gap_reason: GapReason | None
    epoch: Epoch


def append_extent(extents: list[Extent], extent: Extent) -> None:
    if extents and extents[-1].end_tick == extent.start_tick and extents[-1][2:] == extent[2:]:
        extent = Extent(extents.pop().start_tick, *extent[1:])
    extents.append(extent)


def clip_extents(extents: Iterable[Extent], start_tick: Tick, end_tick: Tick) -> list[Extent]:
    clipped = (
        Extent(max(start, start_tick), min(end, end_tick), reason, epoch) for start, end, reason, epoch in extents
    )
    return [extent for extent in clipped if extent.start_tick < extent.end_tick]


def merge_extent_ranges(extents: Iterable[Extent]) -> list[TickRange]:
    return merge_ranges(extent[:2] for extent in extents)


def find_overlaps(ranges: Iterable[TickRange]) -> Iterator[TickRange]:
    """Yield the part of each range that lies before the end of an earlier one."""
    position = MIN_TICK
    for start_tick, end_tick in ranges:
        if start_tick < position:
            yield start_tick, min(end_tick, position)
        position = max(position, end_tick)


def align_copies(
    copies: dict[str, list[Extent]], start_tick: Tick, end_tick: Tick
) -> Iterator[tuple[TickRange, dict[str, Extent]]]:
    """Tile [start_tick, end_tick) with ranges in which no copy changes, and yield what each holder has there."""
    clipped = {holder: clip_extents(extents, start_tick, end_tick) for holder, extents in copies.items()}
    boundaries = {tick for extents in clipped.values() for extent in extents for tick in extent[:2]}
    for tick_range in pairwise(sorted({start_tick, end_tick, *boundaries})):
        yield tick_range, {holder: part for holder in clipped for part in clip_extents(clipped[holder], *tick_range)}
