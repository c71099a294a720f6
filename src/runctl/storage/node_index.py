"""What a node holds: slot epochs, trims, admissions, and the files of each log's ticks. It lists only synced ticks."""

from collections import Counter
from collections.abc import Iterable

from msgspec import Struct

from runctl.model.blocks import LogId
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    TickSet,
    clip_ranges,
    find_overlap,
    find_range_overlap,
    merge_ranges,
    subtract_ranges,
)
from runctl.protocol.storage import HeldRange, LogInventory
from runctl.storage.admissions import AdmissionTable
from runctl.storage.file_index import ChunkSequence
from runctl.storage.records import AdmissionRecord, EpochRecord, MetadataRecord, Record, TrimRecord


class Location(Struct, gc=False):
    """A part of a chunk sequence that is neither trimmed nor replaced by a later copy."""

    start_tick: Tick
    end_tick: Tick
    sequence: ChunkSequence


class NodeIndex:
    def __init__(self) -> None:
        self.epochs: dict[SlotId, Epoch] = {}
        self.trims: dict[LogId, Tick] = {}
        self.admissions = AdmissionTable()
        # Each list is sorted, disjoint and not empty.
        self.locations: dict[LogId, list[Location]] = {}
        self.damaged_ranges: dict[LogId, list[TickRange]] = {}
        # By file number. A file with no location can be deleted after a checkpoint.
        self.location_counts: Counter[int] = Counter()

    def get_trimmed_tick(self, log_id: LogId) -> Tick:
        return self.trims.get(log_id, MIN_TICK)

    def apply_record(self, record: MetadataRecord) -> None:
        """Call `drop_trimmed` after applying trims."""
        if isinstance(record, EpochRecord):
            self.epochs[record.slot] = max(record.epoch, self.epochs.get(record.slot, record.epoch))
        elif isinstance(record, AdmissionRecord):
            self.admissions.add_record(record)
        else:
            self.trims[record.log_id] = max(record.tick, self.get_trimmed_tick(record.log_id))

    def add_location(self, sequence: ChunkSequence, start_tick: Tick, end_tick: Tick) -> None:
        """Serve [start_tick, end_tick) from `sequence`, instead of any older copy."""
        locations = self.locations.setdefault(sequence.log_id, [])
        if locations and (last := locations[-1]).sequence is sequence and last.end_tick == start_tick:
            last.end_tick = end_tick
            return
        for old in self._list_locations(sequence.log_id, start_tick, end_tick):
            if old.sequence.epoch != sequence.epoch:
                replaced_range = max(start_tick, old.start_tick), min(end_tick, old.end_tick)
                self.admissions.add_record(AdmissionRecord(sequence.log_id, old.sequence.epoch, *replaced_range))
        index = self._remove_locations(locations, start_tick, end_tick)
        if index and (previous := locations[index - 1]).sequence is sequence and previous.end_tick == start_tick:
            previous.end_tick = end_tick
        else:
            locations.insert(index, Location(start_tick, end_tick, sequence))
            self.location_counts[sequence.file_number] += 1
        self._clear_damage(sequence.log_id, (start_tick, end_tick))

    def _remove_locations(self, locations: list[Location], start_tick: Tick, end_tick: Tick) -> int:
        """Cut [start_tick, end_tick) out of `locations`, and return the index of the cut."""
        if not locations or locations[-1].end_tick <= start_tick:
            return len(locations)
        overlap = find_overlap(locations, start_tick, end_tick)
        removed = locations[overlap]
        before = [Location(old.start_tick, start_tick, old.sequence) for old in removed if old.start_tick < start_tick]
        after = [Location(end_tick, old.end_tick, old.sequence) for old in removed if old.end_tick > end_tick]
        locations[overlap] = before + after
        self.location_counts.subtract(location.sequence.file_number for location in removed)
        self.location_counts.update(location.sequence.file_number for location in before + after)
        return int(overlap.start) + len(before)

    def _list_locations(self, log_id: LogId, start_tick: Tick, end_tick: Tick) -> list[Location]:
        locations = self.locations.get(log_id)
        if not locations or locations[-1].end_tick <= start_tick:
            return []
        return locations[find_overlap(locations, start_tick, end_tick)]

    def is_held_from_epoch(self, log_id: LogId, epoch: Epoch, start_tick: Tick, end_tick: Tick) -> bool:
        locations = self._list_locations(log_id, start_tick, end_tick)
        held = [(location.start_tick, location.end_tick) for location in locations if location.sequence.epoch == epoch]
        return not subtract_ranges([(start_tick, end_tick)], [(MIN_TICK, self.get_trimmed_tick(log_id)), *held])

    def find_location(self, log_id: LogId, tick: Tick) -> Location | None:
        locations = self._list_locations(log_id, tick, Tick(tick + 1))
        return locations[0] if locations else None

    def record_verification(self, sequence: ChunkSequence, tick_range: TickRange, is_intact: bool) -> None:
        """Record the state of those ticks of `tick_range` that are still served from `sequence`."""
        log_id = sequence.log_id
        if is_intact and log_id not in self.damaged_ranges:
            return
        locations = self._list_locations(log_id, *tick_range)
        served = [(location.start_tick, location.end_tick) for location in locations if location.sequence is sequence]
        for served_range in clip_ranges(served, *tick_range):
            if is_intact:
                self._clear_damage(log_id, served_range)
            else:
                damaged = self.damaged_ranges.setdefault(log_id, [])
                neighbours = find_range_overlap(damaged, served_range[0] - 1, served_range[1] + 1)
                damaged[neighbours] = merge_ranges([*damaged[neighbours], served_range])

    def list_damaged_ranges(self, log_id: LogId, start_tick: Tick, end_tick: Tick) -> list[TickRange]:
        """Return the damaged ranges that overlap [start_tick, end_tick), unclipped."""
        damaged = self.damaged_ranges.get(log_id, [])
        return damaged[find_range_overlap(damaged, start_tick, end_tick)]

    def _clear_damage(self, log_id: LogId, tick_range: TickRange) -> None:
        if damaged := self.damaged_ranges.get(log_id):
            overlap = find_range_overlap(damaged, *tick_range)
            damaged[overlap] = subtract_ranges(damaged[overlap], [tick_range])
            if not damaged:
                del self.damaged_ranges[log_id]

    def drop_trimmed(self) -> None:
        self.admissions.trim_logs(self.trims)
        for log_id, locations in list(self.locations.items()):
            trimmed_tick = self.get_trimmed_tick(log_id)
            if locations[0].start_tick < trimmed_tick:
                self._remove_locations(locations, MIN_TICK, trimmed_tick)
                self._clear_damage(log_id, (MIN_TICK, trimmed_tick))
            if not locations:
                del self.locations[log_id]

    def list_missing_ranges(self, log_id: LogId, start_tick: Tick, end_tick: Tick) -> list[TickRange]:
        """Return the untrimmed ticks of [start_tick, end_tick) that the node lacks or knows to be damaged."""
        start_tick = max(start_tick, self.trims.get(log_id, MIN_TICK))
        locations = self._list_locations(log_id, start_tick, end_tick)
        if not locations:
            return [(start_tick, end_tick)] if start_tick < end_tick else []
        stored = [(location.start_tick, location.end_tick) for location in locations]
        intact = subtract_ranges(stored, self.list_damaged_ranges(log_id, start_tick, end_tick))
        return subtract_ranges([(start_tick, end_tick)], intact)

    def describe_log(self, log_id: LogId, start_tick: Tick = MIN_TICK) -> LogInventory:
        """The result may omit ranges that end at or before `start_tick`."""
        damaged = self.list_damaged_ranges(log_id, MIN_TICK, MAX_TICK)
        trimmed_tick = self.get_trimmed_tick(log_id)
        excluded = TickSet([(MIN_TICK, trimmed_tick), *damaged])
        held: list[HeldRange] = []
        for location in self._list_locations(log_id, start_tick, MAX_TICK):
            epoch = location.sequence.epoch
            for start, end in excluded.list_missing_ranges(location.start_tick, location.end_tick):
                if held and (held[-1].end_tick, held[-1].epoch) == (start, epoch):
                    start = held.pop().start_tick
                held.append(HeldRange(start, end, epoch))
        return LogInventory(*log_id, trimmed_tick, held, damaged)

    def list_stored_gap_ranges(self, log_id: LogId, start_tick: Tick) -> list[TickRange]:
        """Return ranges that include every stored gap from `start_tick` on."""
        locations = self._list_locations(log_id, start_tick, MAX_TICK)
        return merge_ranges((each.start_tick, each.end_tick) for each in locations if each.sequence.has_stored_gaps)

    def is_any_trimmed(self, sequences: Iterable[ChunkSequence]) -> bool:
        return any(sequence.start_tick < self.get_trimmed_tick(sequence.log_id) for sequence in sequences)

    def build_checkpoint(self) -> list[Record]:
        """Return the records that must outlive the files in which they were first written."""
        records: list[Record] = [EpochRecord(slot, epoch) for slot, epoch in self.epochs.items()]
        records += [TrimRecord(log_id, tick) for log_id, tick in self.trims.items()]
        return [*records, *self.admissions.list_records()]
