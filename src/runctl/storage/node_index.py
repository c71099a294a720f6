"""What a node holds: slot epochs, trims, and the files of each segment's ticks. It reflects synced commits only."""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec import Struct

from runctl.model.gaps import Gap, clip_gaps, merge_gaps
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.segments import SegmentId
from runctl.model.ticks import MIN_TICK, Tick, TickRange, clip_ranges, merge_ranges, subtract_ranges
from runctl.protocol.storage import SegmentInventory
from runctl.storage.file_index import Extent
from runctl.storage.log_format import EpochRecord, Record, SegmentRecord, TrimRecord


class Location(Struct, gc=False):
    """The part of an extent that is neither trimmed nor replaced by a repaired copy."""

    start_tick: Tick
    end_tick: Tick
    extent: Extent


@dataclass(slots=True)
class StoredSegment:
    start_tick: Tick
    end_tick: Tick
    replicated_tick: Tick
    # Sorted and disjoint.
    locations: list[Location] = field(default_factory=list)
    # The writer's first append arrived after this node started, so the disk cannot have lost the segment's end.
    is_end_certain: bool = False


class NodeIndex:
    def __init__(self) -> None:
        self.epochs: dict[SlotId, Epoch] = {}
        self.trims: dict[tuple[SlotId, Stream], Tick] = {}
        self.segments: dict[SegmentId, StoredSegment] = {}
        self.damaged_ranges: dict[SegmentId, list[TickRange]] = {}
        # By file number. A file with no location can be deleted after a checkpoint.
        self.location_counts: Counter[int] = Counter()

    def get_trimmed_tick(self, segment_id: SegmentId) -> Tick:
        return self.trims.get((segment_id.slot, segment_id.stream), MIN_TICK)

    def apply_record(self, record: Record) -> None:
        """Merge everything but the chunks. Call `drop_trimmed` after applying trims."""
        if isinstance(record, EpochRecord):
            self.epochs[record.slot] = max(record.epoch, self.epochs.get(record.slot, record.epoch))
        elif isinstance(record, TrimRecord):
            log = (record.slot, record.stream)
            self.trims[log] = max(record.tick, self.trims.get(log, MIN_TICK))
        elif segment := self.segments.get(record.segment_id):
            segment.start_tick = min(segment.start_tick, record.start_tick)
            segment.end_tick = max(segment.end_tick, record.end_tick)
            segment.replicated_tick = max(segment.replicated_tick, record.replicated_tick)
        else:
            self.segments[record.segment_id] = StoredSegment(record.start_tick, record.end_tick, record.replicated_tick)

    def add_location(self, extent: Extent, start_tick: Tick, end_tick: Tick) -> None:
        """Serve [start_tick, end_tick) from `extent`, in place of any older copy."""
        locations = self.segments[extent.segment_id].locations
        if locations and locations[-1].extent is extent and locations[-1].end_tick == start_tick:
            locations[-1].end_tick = end_tick
            return
        index = self._remove_locations(locations, start_tick, end_tick)
        locations.insert(index, Location(start_tick, end_tick, extent))
        self.location_counts[extent.file_number] += 1
        self._clear_damage(extent.segment_id, (start_tick, end_tick))

    def _remove_locations(self, locations: list[Location], start_tick: Tick, end_tick: Tick) -> int:
        """Cut [start_tick, end_tick) out of `locations`, and return the index of the cut."""
        if not locations or locations[-1].end_tick <= start_tick:
            return len(locations)
        first = bisect_right(locations, start_tick, key=attrgetter("end_tick"))
        last = bisect_left(locations, end_tick, key=attrgetter("start_tick"))
        removed = locations[first:last]
        before = [Location(old.start_tick, start_tick, old.extent) for old in removed if old.start_tick < start_tick]
        after = [Location(end_tick, old.end_tick, old.extent) for old in removed if old.end_tick > end_tick]
        locations[first:last] = before + after
        self.location_counts.subtract(location.extent.file_number for location in removed)
        self.location_counts.update(location.extent.file_number for location in before + after)
        return first + len(before)

    def find_location(self, segment_id: SegmentId, tick: Tick) -> Location | None:
        locations = self.segments[segment_id].locations if segment_id in self.segments else []
        index = bisect_right(locations, tick, key=attrgetter("end_tick"))
        return locations[index] if index < len(locations) and locations[index].start_tick <= tick else None

    def is_absent(self, segment_id: SegmentId, tick: Tick) -> bool:
        """Return whether the node can prove that it has nothing to serve at `tick` (S4, S5)."""
        segment = self.segments.get(segment_id)
        is_outside = segment and segment.is_end_certain and not segment.start_tick <= tick < segment.end_tick
        return bool(is_outside) or tick < self.get_trimmed_tick(segment_id)

    def record_verification(self, extent: Extent, tick_range: TickRange, is_intact: bool) -> None:
        """Record the state of those ticks of `tick_range` that are still served from `extent`."""
        segment_id = extent.segment_id
        if segment_id not in self.segments or (is_intact and segment_id not in self.damaged_ranges):
            return
        locations = self.segments[segment_id].locations
        served = [(location.start_tick, location.end_tick) for location in locations if location.extent is extent]
        for served_range in clip_ranges(served, *tick_range):
            if is_intact:
                self._clear_damage(segment_id, served_range)
            else:
                self.damaged_ranges[segment_id] = merge_ranges([*self.damaged_ranges.get(segment_id, []), served_range])

    def _clear_damage(self, segment_id: SegmentId, tick_range: TickRange) -> None:
        damaged = self.damaged_ranges.pop(segment_id, None)
        if damaged and (remaining := subtract_ranges(damaged, [tick_range])):
            self.damaged_ranges[segment_id] = remaining

    def drop_trimmed(self) -> None:
        newest = {(segment_id.slot, segment_id.stream): segment_id for segment_id in sorted(self.segments)}
        for segment_id, segment in list(self.segments.items()):
            trimmed_tick = self.get_trimmed_tick(segment_id)
            if segment.locations and segment.locations[0].start_tick < trimmed_tick:
                self._remove_locations(segment.locations, MIN_TICK, trimmed_tick)
                self._clear_damage(segment_id, (MIN_TICK, trimmed_tick))
            segment.replicated_tick = max(segment.replicated_tick, min(trimmed_tick, segment.end_tick))
            # The log was saved past this segment's end, so the segment is sealed and no recovery needs its bounds.
            if segment.end_tick < trimmed_tick and segment_id != newest[segment_id.slot, segment_id.stream]:
                del self.segments[segment_id]

    def list_gaps(self, segment_id: SegmentId) -> list[Gap]:
        return merge_gaps(
            gap
            for location in self.segments[segment_id].locations
            if location.extent.gaps
            for gap in clip_gaps(location.extent.gaps, location.start_tick, location.end_tick)
        )

    def list_readable_ranges(self, segment_id: SegmentId) -> list[TickRange]:
        locations = self.segments[segment_id].locations if segment_id in self.segments else []
        held = [(location.start_tick, location.end_tick) for location in locations]
        return subtract_ranges(held, self.damaged_ranges.get(segment_id, []))

    def describe_segment(self, segment_id: SegmentId) -> SegmentInventory:
        segment = self.segments[segment_id]
        ranges, gaps = self.list_readable_ranges(segment_id), self.list_gaps(segment_id)
        return SegmentInventory(segment_id, segment.start_tick, segment.end_tick, segment.replicated_tick, ranges, gaps)

    def is_any_trimmed(self, extents: Iterable[Extent]) -> bool:
        return any(extent.start_tick < self.get_trimmed_tick(extent.segment_id) for extent in extents)

    def build_checkpoint(self) -> list[Record]:
        """Return the records that must outlive the files in which they were first written."""
        records: list[Record] = [EpochRecord(slot, epoch) for slot, epoch in self.epochs.items()]
        records += [TrimRecord(slot, stream, tick) for (slot, stream), tick in self.trims.items()]
        records += [
            SegmentRecord(segment_id, segment.start_tick, segment.end_tick, segment.replicated_tick)
            for segment_id, segment in self.segments.items()
        ]
        return records
