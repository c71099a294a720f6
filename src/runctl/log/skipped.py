"""Derives the `not_requested` ranges that a log's record no longer lists. It does no I/O.

A final tick is in an extent, in the loss index or in an archive file's data, or else it was skipped. So a request for
a skipped tick is a loss however late it is recorded. `LogState.skipped` is only a cache of the recent ranges.
"""

from collections.abc import Sequence

from runctl.model.extents import Extent, list_extent_ranges
from runctl.model.gaps import Gap, list_gap_ranges
from runctl.model.leases import LogState
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    clip_ranges,
    find_overlap,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)


def list_forgotten_skips(
    state: LogState,
    requested: Sequence[TickRange],
    trimmed_tick: Tick,
    extents: Sequence[Extent],
    losses: Sequence[Gap],
    archived_skips: Sequence[TickRange],
) -> list[TickRange]:
    """Return the `requested` ticks before `state.forgotten_tick` that have neither data nor a loss.

    Before `trimmed_tick`, only `archived_skips` are known to have no data.
    """
    old_ranges = clip_ranges(requested, MIN_TICK, state.forgotten_tick)
    if not old_ranges:
        return []
    ranges = merge_ranges(
        clip_ranges(old_ranges, trimmed_tick, MAX_TICK) + intersect_ranges(old_ranges, archived_skips)
    )
    recorded: list[TickRange] = []
    for ticks in ranges:
        recorded += list_extent_ranges(extents[find_overlap(extents, *ticks)])
        recorded += list_gap_ranges(losses[find_overlap(losses, *ticks)])
    return subtract_ranges(ranges, recorded)
