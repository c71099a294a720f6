"""Gap records: tick ranges of a log that hold no data, each with its reason."""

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
    ALERT_LATE = "alert_late"
    STORAGE_FULL = "storage_full"
    STORAGE_LOST = "storage_lost"

    @property
    def is_loss(self) -> bool:
        intended = (GapReason.NOT_REQUESTED, GapReason.PAUSED, GapReason.EXCLUDED, GapReason.RELEASED)
        return self not in intended and self not in (GapReason.PENDING, GapReason.UNKNOWN)

    @property
    def may_be_overrun(self) -> bool:
        """An owner also records these reasons for ticks that a window unknown to it has requested in time."""
        return self in (GapReason.NOT_REQUESTED, GapReason.ALERT_LATE)


class Gap(Struct, frozen=True, array_like=True, order=True, gc=False):
    start_tick: Tick
    end_tick: Tick
    reason: GapReason


def merge_gaps(gaps: Iterable[Gap]) -> list[Gap]:
    """Sort `gaps`, and join consecutive ones that touch or overlap and have the same reason."""
    merged: list[Gap] = []
    for gap in sorted(gaps):
        if merged and merged[-1].reason is gap.reason and gap.start_tick <= merged[-1].end_tick:
            merged[-1] = Gap(merged[-1].start_tick, max(gap.end_tick, merged[-1].end_tick), gap.reason)
        else:
            merged.append(gap)
    return merged


def clip_gaps(gaps: Iterable[Gap], start_tick: Tick, end_tick: Tick) -> list[Gap]:
    """Return the non-empty parts of `gaps` inside [start_tick, end_tick)."""
    clipped = (Gap(max(gap.start_tick, start_tick), min(gap.end_tick, end_tick), gap.reason) for gap in gaps)
    return [gap for gap in clipped if gap.start_tick < gap.end_tick]


def intersect_gaps(gaps: Sequence[Gap], ranges: Iterable[TickRange]) -> list[Gap]:
    """Return the parts of `gaps` inside `ranges`."""
    if not gaps:
        return []
    ticks = TickSet(ranges)
    return [Gap(*part, gap.reason) for gap in gaps for part in ticks.list_present_ranges(gap.start_tick, gap.end_tick)]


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


def merge_observed_losses(losses: Sequence[Gap]) -> list[Gap]:
    """Make `losses` disjoint. A writer reports `ring_overrun` if it knows no cause, so other reasons replace it."""
    explained = [loss for loss in losses if loss.reason is not GapReason.RING_OVERRUN]
    merged: list[Gap] = []
    for loss in remove_overlaps([*explained, *subtract_gaps(set(losses).difference(explained), explained)]):
        # Ticks that expire while a writer recovers from a fault are lost to that fault too. `frontend_down` needs
        # evidence for each tick, or a dropped packet would account for an overrun of any length that follows it.
        is_continuation = merged and merged[-1].end_tick == loss.start_tick and loss.reason is GapReason.RING_OVERRUN
        if is_continuation and merged[-1].reason is not GapReason.FRONTEND_DOWN:
            merged[-1] = Gap(merged[-1].start_tick, loss.end_tick, merged[-1].reason)
        else:
            merged.append(loss)
    return merged


class LogGap(NamedTuple):
    slot: SlotId
    stream: Stream
    gap: Gap
