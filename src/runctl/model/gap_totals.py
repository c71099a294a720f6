"""Totals: the entries of the loss index that each stand for many stored gaps (`chunks.build_stored_gaps`).

A total is a Gap with `lost_ticks`. Its range also has data, so no decision about a log may take it for a hole. The
totals of one log are disjoint, and they are split wherever a run, a dump, a pause or an exclusion starts or ends.
"""

from collections.abc import Iterable, Sequence

from runctl.model.gaps import Gap, GapReason, clip_gaps, intersect_gaps, list_gap_ranges
from runctl.model.ticks import TickRange, count_ticks, subtract_ranges


def sum_gaps(gaps: Iterable[Gap]) -> list[Gap]:
    """Return the total of the disjoint `gaps`, which may be totals, or nothing if there are none."""
    if not (gaps := list(gaps)):
        return []
    bounds = min(gap.start_tick for gap in gaps), max(gap.end_tick for gap in gaps)
    return [Gap(*bounds, GapReason.PACKET_LOSS, sum(gap.tick_count for gap in gaps))]


def subtract_totals(total: Gap, known_totals: Sequence[Gap]) -> list[Gap]:
    """Return totals for the lost ticks of `total` that the disjoint `known_totals` lack."""
    known = clip_gaps(known_totals, total.start_tick, total.end_tick)
    ranges = subtract_ranges(list_gap_ranges([total]), list_gap_ranges(known))
    lost_ticks, range_ticks, totals = total.lost_ticks - sum(gap.lost_ticks for gap in known), count_ticks(ranges), []
    for start_tick, end_tick in ranges:
        if (share := min(end_tick - start_tick, lost_ticks * (end_tick - start_tick) // range_ticks)) > 0:
            totals.append(Gap(start_tick, end_tick, total.reason, share))
            lost_ticks -= share
        range_ticks -= end_tick - start_tick
    return totals


def list_missing_totals(totals: Iterable[Gap], known_totals: Sequence[Gap]) -> list[Gap]:
    """Return disjoint totals for what `known_totals` lack. `totals` may overlap, as two versions of one entry do."""
    missing: list[Gap] = []
    for total in sorted(set(totals), key=lambda total: (total.end_tick - total.start_tick, total)):
        missing += subtract_totals(total, [*known_totals, *missing])
    return sorted(missing)


def select_totals(totals: Sequence[Gap], requested: list[TickRange], other_gaps: Sequence[Gap]) -> list[Gap]:
    """Return the parts of `totals` in `requested`, except where `other_gaps` count the same ticks."""
    unreadable = [gap for gap in other_gaps if gap.reason is GapReason.STORAGE_LOST or not gap.reason.is_loss]
    return intersect_gaps(totals, subtract_ranges(requested, list_gap_ranges(unreadable)))
