"""Rebuilds a log's sealed segments from what fenced storage nodes hold, after etcd has lost its record of them.

Storage cannot tell which segments etcd had listed, and segments overlap where a tail was copied or a writer gave up.
All copies of a tick's data are equal, so data always wins over a gap record. Of two segments with data, the older one
keeps what it knows to be replicated, as it does when a spool is linked (S6), and the newer one gets the rest.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from runctl.model.gaps import Gap, GapReason, clip_gaps, merge_gaps
from runctl.model.segments import Replica, Segment, SegmentId
from runctl.model.ticks import MAX_TICK, Tick, TickRange, clip_ranges, merge_ranges, subtract_ranges
from runctl.protocol.storage import SegmentInventory

StoredCopy = tuple[Replica, SegmentInventory]


class RebuiltLog(NamedTuple):
    # They tile [start_tick, end_tick).
    segments: list[Segment]
    gaps: list[Gap]
    end_tick: Tick


def rebuild_log(copies: Iterable[StoredCopy], start_tick: Tick, listed: Sequence[Segment] = ()) -> RebuiltLog:
    """`listed` are consecutive segments from `start_tick` that etcd is known to have sealed. They are kept as they are.

    After them, ticks that no node holds, though later ones are held, become a `storage_lost` gap.
    """
    copies_by_id: defaultdict[SegmentId, list[StoredCopy]] = defaultdict(list)
    for replica, inventory in copies:
        copies_by_id[inventory.segment_id].append((replica, inventory))
    segments = list(listed)
    gaps = [
        gap
        for segment in listed
        for _, copy in copies_by_id.get(segment.id, ())
        for gap in clip_gaps(copy.gaps, segment.start_tick, segment.end_tick)
    ]
    position = listed[-1].end_tick if listed else start_tick

    _discard_enclosed_segments(copies_by_id)
    unassigned = [(position, MAX_TICK)]
    assigned: defaultdict[SegmentId, list[TickRange]] = defaultdict(list)
    for list_ranges in (_list_replicated_ranges, _list_data_ranges, _list_damaged_ranges, _list_written_ranges):
        for segment_id in sorted(copies_by_id, reverse=list_ranges is not _list_replicated_ranges):
            offered = merge_ranges(item for _, copy in copies_by_id[segment_id] for item in list_ranges(copy))
            assigned[segment_id] += [part for item in offered for part in clip_ranges(unassigned, *item)]
            unassigned = subtract_ranges(unassigned, offered)

    pieces = sorted((*piece, key) for key, ranges in assigned.items() for piece in merge_ranges(ranges))
    for piece_start, piece_end, segment_id in pieces:
        holders = [
            (replica, copy)
            for replica, copy in copies_by_id[segment_id]
            if copy.start_tick < piece_end and piece_start < copy.end_tick
        ]
        if position < piece_start:
            gaps.append(Gap(position, piece_start, GapReason.STORAGE_LOST))
        gaps += clip_gaps((gap for _, copy in holders for gap in copy.gaps), piece_start, piece_end)
        segments.append(Segment(segment_id, tuple(replica for replica, _ in holders), position, piece_end))
        position = piece_end
    return RebuiltLog(segments, merge_gaps(gaps), position)


def _discard_enclosed_segments(copies_by_id: dict[SegmentId, list[StoredCopy]]) -> None:
    """Drop each segment that ends inside the data of an older one, so that epochs never decrease along the log."""
    older_data: list[TickRange] = []
    for segment_id in sorted(copies_by_id):
        copies = [copy for _, copy in copies_by_id[segment_id]]
        first_tick, end_tick = min(copy.start_tick for copy in copies), max(copy.end_tick for copy in copies)
        if any(start <= first_tick and end_tick < end for start, end in older_data):
            del copies_by_id[segment_id]
        older_data = merge_ranges([*older_data, *(item for copy in copies for item in _list_data_ranges(copy))])


def _list_replicated_ranges(copy: SegmentInventory) -> list[TickRange]:
    return clip_ranges(_list_data_ranges(copy), copy.start_tick, copy.replicated_tick)


def _list_data_ranges(copy: SegmentInventory) -> list[TickRange]:
    return subtract_ranges(copy.ranges, [(gap.start_tick, gap.end_tick) for gap in copy.gaps])


def _list_damaged_ranges(copy: SegmentInventory) -> list[TickRange]:
    """A replica that is down now may still supply them, so they too must not be hidden under a gap record."""
    return subtract_ranges(_list_written_ranges(copy), copy.ranges)


def _list_written_ranges(copy: SegmentInventory) -> list[TickRange]:
    return [(copy.start_tick, copy.end_tick)]
