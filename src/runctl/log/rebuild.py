"""Rebuilds a log's sealed segments from what fenced storage nodes hold, after etcd has lost its record of them.

Storage cannot tell which segments etcd had listed, and segments overlap where a tail was copied or a writer gave up.
All copies of a tick's data are equal, so data that may have been saved wins over a gap record. Of two segments with
data, the older one keeps what it knows to be replicated, as when a spool is linked (S6), and the newer gets the rest.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import combinations, permutations
from typing import NamedTuple

from msgspec.structs import replace

from runctl.model.gaps import Gap, GapReason, clip_gaps, merge_gaps
from runctl.model.segments import Replica, Segment, SegmentId
from runctl.model.ticks import MAX_TICK, Tick, TickRange, clip_ranges, merge_ranges, subtract_ranges
from runctl.protocol.storage import SegmentInventory

StoredCopy = tuple[Replica, SegmentInventory]


class Piece(NamedTuple):
    start_tick: Tick
    end_tick: Tick
    segment_id: SegmentId


class RebuiltLog(NamedTuple):
    # They tile [start_tick, end_tick).
    segments: list[Segment]
    gaps: list[Gap]
    end_tick: Tick


def rebuild_log(
    copies: Iterable[StoredCopy],
    start_tick: Tick,
    listed: Sequence[Segment] = (),
    losses: Sequence[Gap] = (),
    earlier: Sequence[Segment] = (),
) -> RebuiltLog:
    """`listed` are consecutive segments from `start_tick` that etcd is known to have sealed. They are kept as they are.

    After them, ticks that no node holds, though later ones are held, become a `storage_lost` gap. `losses` are the
    known entries of the loss index, and `earlier` are the sealed segments before `start_tick`.
    """
    copies_by_id: dict[SegmentId, list[StoredCopy]] = defaultdict(list)
    for replica, inventory in copies:
        copies_by_id[inventory.segment_id].append((replica, _truncate_at_losses(inventory, losses)))
    segments = list(listed)
    gaps = [
        gap
        for segment in listed
        for _, copy in copies_by_id.get(segment.id, ())
        for gap in clip_gaps(copy.gaps, segment.start_tick, segment.end_tick)
    ]
    position = listed[-1].end_tick if listed else start_tick

    _discard_superseded_segments(copies_by_id, [*earlier, *listed], position)
    uncut_copies = {segment_id: list(copies) for segment_id, copies in copies_by_id.items()}
    _cut_spools_at_bridges(copies_by_id)
    _discard_enclosed_segments(copies_by_id)
    unassigned = [(position, MAX_TICK)]
    assigned: defaultdict[SegmentId, list[TickRange]] = defaultdict(list)
    for list_ranges in (_list_replicated_ranges, _list_data_ranges, _list_damaged_ranges, _list_written_ranges):
        for segment_id in sorted(copies_by_id, reverse=list_ranges is not _list_replicated_ranges):
            offered = merge_ranges(item for _, copy in copies_by_id[segment_id] for item in list_ranges(copy))
            assigned[segment_id] += [part for item in offered for part in clip_ranges(unassigned, *item)]
            unassigned = subtract_ranges(unassigned, offered)

    pieces = sorted(Piece(*piece, key) for key, ranges in assigned.items() for piece in merge_ranges(ranges))
    _join_split_segments(pieces, uncut_copies)
    for piece_start, piece_end, segment_id in pieces:
        holders = [
            (replica, copy)
            for replica, copy in copies_by_id[segment_id]
            if copy.start_tick < piece_end and piece_start < copy.end_tick
        ]
        if position < piece_start:
            gaps.append(Gap(position, piece_start, GapReason.STORAGE_LOST))
        gaps += clip_gaps((gap for _, copy in holders for gap in copy.gaps), piece_start, piece_end)
        replicas = tuple(replica for replica, copy in holders if piece_end <= copy.end_tick)
        partial_nodes = tuple(replica.node for replica, _ in holders if replica not in replicas)
        segments.append(Segment(segment_id, replicas, position, piece_end, partial_nodes=partial_nodes))
        position = piece_end
    return RebuiltLog(segments, merge_gaps(gaps), position)


def _discard_superseded_segments(
    copies_by_id: dict[SegmentId, list[StoredCopy]], sealed: Sequence[Segment], end_tick: Tick
) -> None:
    """If a newer segment follows `sealed` at `end_tick`, what older ones hold beyond it was never acknowledged."""
    if not sealed or sealed[-1].end_tick != end_tick:
        return
    last_id = max(segment.id for segment in sealed)
    if any(key > last_id and copy.start_tick == end_tick for key, copies in copies_by_id.items() for _, copy in copies):
        for segment_id in [key for key in copies_by_id if key <= last_id]:
            del copies_by_id[segment_id]


def _discard_enclosed_segments(copies_by_id: dict[SegmentId, list[StoredCopy]]) -> None:
    """Drop each segment that ends inside the data of an older one, so that epochs never decrease along the log."""
    older_data: list[TickRange] = []
    for segment_id in sorted(copies_by_id):
        copies = [copy for _, copy in copies_by_id[segment_id]]
        first_tick, end_tick = min(copy.start_tick for copy in copies), max(copy.end_tick for copy in copies)
        if any(start <= first_tick and end_tick < end for start, end in older_data):
            del copies_by_id[segment_id]
        older_data = merge_ranges([*older_data, *(item for copy in copies for item in _list_data_ranges(copy))])


def _cut_spools_at_bridges(copies_by_id: dict[SegmentId, list[StoredCopy]]) -> None:
    """A bridge holds no data but an earlier owner's tail. A spool that was created between the two follows it (S6)."""
    inventories = [copy for copies in copies_by_id.values() for _, copy in copies]
    for old, bridge in permutations(inventories, 2):
        if old.replicated_tick != bridge.start_tick:
            continue
        tail = _list_data_ranges(bridge)
        for spool_id, copies in copies_by_id.items() if tail and tail[-1][1] <= old.end_tick else ():
            if old.segment_id.epoch < spool_id.epoch and spool_id < bridge.segment_id:
                copies[:] = [
                    (replica, replace(copy, ranges=subtract_ranges(copy.ranges, tail))) for replica, copy in copies
                ]


def _join_split_segments(pieces: list[Piece], copies_by_id: dict[SegmentId, list[StoredCopy]]) -> None:
    """Repair identifies a segment by its ID, so give each one a single piece wherever that hides no saved data."""

    def list_data(segment_id: SegmentId) -> list[TickRange]:
        return merge_ranges(item for _, copy in copies_by_id[segment_id] for item in _list_data_ranges(copy))

    def join_pieces(first: int, last: int, segment_id: SegmentId) -> bool:
        joined = Piece(pieces[first].start_tick, pieces[last].end_tick, segment_id)
        data = [
            item
            for start, end, key in pieces[first : last + 1]
            if not _was_never_listed(key, segment_id, copies_by_id)
            for item in clip_ranges(list_data(key), start, end)
        ]
        held = [item for _, copy in copies_by_id[segment_id] for item in copy.ranges]
        if subtract_ranges(data, list_data(segment_id)) or subtract_ranges([joined[:2]], held):
            return False
        pieces[first : last + 1] = [joined]
        return True

    # The segment takes what lies between its two pieces, or else yields one of them to the segment in between.
    while any(
        join_pieces(first, last, pieces[first].segment_id)
        or join_pieces(first, first + 1, pieces[first + 1].segment_id)
        or join_pieces(last - 1, last, pieces[last - 1].segment_id)
        for first, last in combinations(range(len(pieces)), 2)
        if pieces[first].segment_id == pieces[last].segment_id
    ):
        pass


def _was_never_listed(old_id: SegmentId, new_id: SegmentId, copies_by_id: dict[SegmentId, list[StoredCopy]]) -> bool:
    """Return whether `new_id` proves that etcd never listed `old_id`.

    Only a bridge starts before an older listed segment, and a bridge has no data beyond the segments before it.
    """
    if new_id <= old_id:
        return False
    # A copy that repair has made has no replicated_tick, and can start later than its segment.
    start_ticks = [copy.start_tick for _, copy in copies_by_id[old_id] if copy.start_tick <= copy.replicated_tick]
    older_end_tick = max(copy.end_tick for key, copies in copies_by_id.items() if key < new_id for _, copy in copies)
    return bool(start_ticks) and any(
        copy.start_tick < min(start_ticks) and clip_ranges(_list_replicated_ranges(copy), older_end_tick, MAX_TICK)
        for _, copy in copies_by_id[new_id]
    )


def _truncate_at_losses(copy: SegmentInventory, losses: Sequence[Gap]) -> SegmentInventory:
    """Data that contradicts a saved loss record is not part of the log, and neither is the rest of an unsaved tail."""
    tail = clip_ranges(_list_data_ranges(copy), copy.replicated_tick, copy.end_tick)
    lost = [
        item
        for gap in losses
        if gap.reason is not GapReason.STORAGE_LOST
        for item in clip_ranges(tail, gap.start_tick, gap.end_tick)
    ]
    end_tick = min([copy.end_tick, *(start_tick for start_tick, _ in lost)])
    return replace(copy, end_tick=end_tick, ranges=clip_ranges(copy.ranges, copy.start_tick, end_tick))


def _list_replicated_ranges(copy: SegmentInventory) -> list[TickRange]:
    return clip_ranges(_list_data_ranges(copy), copy.start_tick, copy.replicated_tick)


def _list_data_ranges(copy: SegmentInventory) -> list[TickRange]:
    return subtract_ranges(copy.ranges, [(gap.start_tick, gap.end_tick) for gap in copy.gaps])


def _list_damaged_ranges(copy: SegmentInventory) -> list[TickRange]:
    """A replica that is down now may still supply them, so they too must not be hidden under a gap record."""
    return subtract_ranges(_list_written_ranges(copy), copy.ranges)


def _list_written_ranges(copy: SegmentInventory) -> list[TickRange]:
    return [(copy.start_tick, copy.end_tick)]
