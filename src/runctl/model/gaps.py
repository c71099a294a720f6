"""Gap records: tick ranges of a log that hold no data, each with its reason.

A reason that names a cause needs evidence for that tick. `ring_overrun` says that the tick was readable as far as
anyone saw, and left the ring unsaved. If even that is in doubt, the reason is `cause_unknown`.
"""

from collections.abc import Iterable, Sequence
from enum import StrEnum
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick, TickRange, TickSet, merge_ranges, resolve_overlaps


class GapReason(StrEnum):
    NOT_REQUESTED = "not_requested"
    PAUSED = "paused"
    EXCLUDED = "excluded"
    # Appears in views only, for a range that is not saved yet and may still be. It is never stored in a log.
    PENDING = "pending"
    # Appears in views only, for a range of which no controller can say at present whether it is saved.
    UNKNOWN = "unknown"
    # Only a follower of many slots sees this, for data whose archive files were released before it read them.
    RELEASED = "released"
    RING_OVERRUN = "ring_overrun"
    NO_CAPACITY = "no_capacity"
    FRONTEND_DOWN = "frontend_down"
    # Short gaps of the front-end that are too frequent for a record each. See `gap_totals`.
    PACKET_LOSS = "packet_loss"
    ALERT_LATE = "alert_late"
    STORAGE_FULL = "storage_full"
    STORAGE_LOST = "storage_lost"
    # A loss for which several reasons are possible, and none has evidence.
    CAUSE_UNKNOWN = "cause_unknown"

    @property
    def is_loss(self) -> bool:
        intended = (GapReason.NOT_REQUESTED, GapReason.PAUSED, GapReason.EXCLUDED, GapReason.RELEASED)
        return self not in intended and self not in (GapReason.PENDING, GapReason.UNKNOWN)

    @property
    def is_provisional(self) -> bool:
        """Whether the loss index can have a better reason than a record with this one.

        An owner also records `not_requested` and `alert_late` for ticks that a window unknown to it has requested in
        time, and archive files have `cause_unknown` in place of `alert_late`.
        """
        return self in (GapReason.NOT_REQUESTED, GapReason.ALERT_LATE, GapReason.CAUSE_UNKNOWN)


class Gap(Struct, frozen=True, array_like=True, order=True, gc=False):
    start_tick: Tick
    end_tick: Tick
    reason: GapReason
    # Unless it is 0, this is a total: only so many ticks of the range are lost, and the others have data.
    lost_ticks: int = 0

    @property
    def tick_count(self) -> int:
        return self.lost_ticks or self.end_tick - self.start_tick


def _clip_total(total: Gap, start_tick: Tick, end_tick: Tick) -> Gap:
    """The ticks must be inside `total`. The count of a part is an estimate, in proportion to its length."""
    lost_ticks = total.lost_ticks * (end_tick - start_tick) // (total.end_tick - total.start_tick)
    return Gap(start_tick, end_tick, total.reason, max(1, lost_ticks))


def merge_gaps(gaps: Iterable[Gap]) -> list[Gap]:
    """Sort `gaps`, and join consecutive ones that touch or overlap and have the same reason, except totals."""
    merged: list[Gap] = []
    for gap in sorted(gaps):
        if merged and merged[-1].reason is gap.reason and gap.start_tick <= merged[-1].end_tick and not gap.lost_ticks:
            merged[-1] = Gap(merged[-1].start_tick, max(gap.end_tick, merged[-1].end_tick), gap.reason)
        else:
            merged.append(gap)
    return merged


def clip_gaps(gaps: Iterable[Gap], start_tick: Tick, end_tick: Tick) -> list[Gap]:
    """Return the non-empty parts of `gaps` inside [start_tick, end_tick)."""
    return [
        _clip_total(gap, start, end) if gap.lost_ticks else Gap(start, end, gap.reason)
        for gap in gaps
        if (start := max(gap.start_tick, start_tick)) < (end := min(gap.end_tick, end_tick))
    ]


def intersect_gaps(gaps: Sequence[Gap], ranges: Iterable[TickRange]) -> list[Gap]:
    """Return the parts of `gaps` inside `ranges`."""
    if not gaps:
        return []
    ticks = TickSet(ranges)
    return [
        _clip_total(gap, *part) if gap.lost_ticks else Gap(*part, gap.reason)
        for gap in gaps
        for part in ticks.list_present_ranges(gap.start_tick, gap.end_tick)
    ]


def subtract_gaps(gaps: Iterable[Gap], removed: Iterable[Gap]) -> list[Gap]:
    """Return the parts of `gaps` that no gap of `removed` covers, whatever its reason."""
    ticks = TickSet(list_gap_ranges(removed))
    return [Gap(*part, gap.reason) for gap in gaps for part in ticks.list_missing_ranges(gap.start_tick, gap.end_tick)]


def select_gaps(candidates: Sequence[Gap]) -> list[Gap]:
    """Return merged, disjoint gaps, in which each tick has the reason of the first candidate that contains it."""
    parts = resolve_overlaps(list_gap_ranges(candidates))
    return merge_gaps(Gap(start_tick, end_tick, candidates[index].reason) for start_tick, end_tick, index in parts)


def list_gap_ranges(gaps: Iterable[Gap]) -> list[TickRange]:
    return [(gap.start_tick, gap.end_tick) for gap in gaps]


def list_skipped_ranges(gaps: Iterable[Gap]) -> list[TickRange]:
    return merge_ranges(list_gap_ranges(gap for gap in gaps if gap.reason is GapReason.NOT_REQUESTED))


def subtract_overruns(losses: Sequence[Gap], gaps: Iterable[Gap]) -> list[Gap]:
    """Return `losses` without the `alert_late` ticks that `gaps` list as `ring_overrun`.

    Whoever recorded them as `alert_late` did not know yet that another window had requested them in time.
    """
    overruns = TickSet(list_gap_ranges(gap for gap in gaps if gap.reason is GapReason.RING_OVERRUN))
    remaining = []
    for loss in losses:
        if loss.reason is GapReason.ALERT_LATE:
            remaining += [
                Gap(*part, loss.reason) for part in overruns.list_missing_ranges(loss.start_tick, loss.end_tick)
            ]
        else:
            remaining.append(loss)
    return remaining


def remove_overlaps(gaps: Sequence[Gap]) -> list[Gap]:
    """Return merged, disjoint gaps. `ring_overrun` replaces `alert_late`; otherwise the earlier start applies."""
    if all(previous.end_tick <= gap.start_tick < gap.end_tick for previous, gap in pairwise(gaps)):
        return merge_gaps(gaps)
    disjoint: list[Gap] = []
    for gap in sorted(subtract_overruns(gaps, gaps)):
        disjoint += clip_gaps([gap], disjoint[-1].end_tick, gap.end_tick) if disjoint else [gap]
    return merge_gaps(disjoint)


def rank_observation(loss: Gap) -> tuple[bool, bool]:
    """Of several reasons that were observed for one tick, a cause comes first, and `ring_overrun` last."""
    return loss.reason is GapReason.RING_OVERRUN, loss.reason is GapReason.CAUSE_UNKNOWN


def merge_observed_losses(losses: Iterable[Gap]) -> list[Gap]:
    """Return merged, disjoint losses, in which each tick has its best observed reason."""
    return select_gaps(sorted(sorted(set(losses)), key=rank_observation))


class LogGap(NamedTuple):
    slot: SlotId
    stream: Stream
    gap: Gap
