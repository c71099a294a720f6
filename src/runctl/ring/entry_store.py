"""A front-end's trigger streams and held decisions, as append-only files in shared memory.

Invariant: an entry is appended at or after the present, and only ticks before the present are read. So readable ticks
never change, and the time in which no process had the store open is empty, not lost.

Unlike a ring file, the store takes memory only for what it holds, so a front-end without triggers pays nothing.
"""

import os
import struct
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Chunk, Fragment, build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.sparse_chunks import build_empty_chunks, build_sparse_chunks
from runctl.model.ticks import MIN_TICK, Tick, floor_to_grid
from runctl.ring.directory import map_integers

# The number is the version of the layout. A release that changes it starts with an empty store.
START_FILE = "start1"
SEGMENT_SUFFIX = ".entries1"
# Each segment holds this fraction of the retention, so that few files are open.
SEGMENT_FRACTION = 1 / 8
# kind, slot, tick, cut_end_tick, ID size, payload size, payload CRC-32C. The ID and the payload follow.
RECORD_HEADER = struct.Struct("<BIQQHII")

_get_tick = attrgetter("tick")


class EntryKind(IntEnum):
    # Not part of any stream.
    SUBMISSION = 0
    DECISION = 1
    CUT = 2


class NewEntry(NamedTuple):
    """The fields are as in `Entry`."""

    kind: EntryKind
    payload: bytes
    decision_id: str = ""
    slot: int = 0
    cut_end_tick: Tick = MIN_TICK


class Entry(NamedTuple):
    kind: EntryKind
    # 0 unless it is a cut.
    slot: int
    tick: Tick
    # Empty for refusals.
    decision_id: str
    # For a cut, the tick at which the next cut of its decision and slot starts.
    cut_end_tick: Tick
    descriptor: int
    offset: int
    size: int
    checksum: int

    def read_payload(self) -> bytes:
        return os.pread(self.descriptor, self.size, self.offset)


@dataclass(slots=True)
class Segment:
    path: Path
    descriptor: int
    first_tick: Tick
    last_tick: Tick
    size: int = 0


class EntryStore:
    def __init__(self, directory: Path, grid_ticks: int, retention_ticks: int, start_tick: Tick) -> None:
        """If `directory` has no store, the ticks before `start_tick` are a gap. Only one process may open it."""
        directory.mkdir(mode=0o700, exist_ok=True)
        self._directory, self._grid_ticks, self._retention_ticks = directory, grid_ticks, retention_ticks
        stored_start = map_integers(directory / START_FILE, 1)
        stored_start[0] = stored_start[0] or floor_to_grid(start_tick, grid_ticks)
        self._start_tick = Tick(stored_start[0])
        # No entry is appended before this tick.
        self._next_tick = self._start_tick
        self._entries: defaultdict[tuple[EntryKind, int], list[Entry]] = defaultdict(list)
        self._segments: deque[Segment] = deque()
        # A segment of an earlier process may end with a partial record, so it is never continued.
        self._open_segment: Segment | None = None
        for path in sorted(directory.glob(f"*{SEGMENT_SUFFIX}")):
            self._load_segment(path)

    @property
    def stored_bytes(self) -> int:
        return sum(segment.size for segment in self._segments)

    @property
    def last_tick(self) -> Tick:
        """That of the latest entry that has not expired."""
        return self._segments[-1].last_tick if self._segments else MIN_TICK

    def close(self) -> None:
        while self._segments:
            os.close(self._segments.pop().descriptor)

    def list_entries(self) -> list[Entry]:
        return sorted((entry for entries in self._entries.values() for entry in entries), key=_get_tick)

    def get_append_tick(self, present_tick: Tick) -> Tick:
        return max(present_tick, self._next_tick)

    def append_entry(self, new_entry: NewEntry, present_tick: Tick) -> Entry:
        """Raise OSError, and append nothing, if the file system is full."""
        kind, payload, decision_id, slot, cut_end_tick = new_entry
        tick, checksum, name = self.get_append_tick(present_tick), compute_crc32c(payload), decision_id.encode()
        segment = self._prepare_segment(tick)
        header = RECORD_HEADER.pack(kind, slot, tick, cut_end_tick, len(name), len(payload), checksum) + name
        offset = segment.size + len(header)
        try:
            if os.pwritev(segment.descriptor, [header, payload], segment.size) < len(header) + len(payload):
                raise OSError(f"no space is left for {segment.path}")
        except OSError:
            os.ftruncate(segment.descriptor, segment.size)
            raise
        entry = Entry(kind, slot, tick, decision_id, cut_end_tick, segment.descriptor, offset, len(payload), checksum)
        self._add_entry(segment, entry)
        return entry

    def read_chunks(
        self, kind: EntryKind, slot: int, present_tick: Tick, start_tick: Tick, end_tick: Tick, max_bytes: int
    ) -> list[Chunk]:
        """With its first three arguments bound, this is a ChunkSource."""
        sealed_tick = floor_to_grid(present_tick, self._grid_ticks)
        self._next_tick, end_tick = max(self._next_tick, sealed_tick), min(end_tick, sealed_tick)
        # Older entries may have been deleted.
        first_tick = max(self._start_tick, floor_to_grid(present_tick - self._retention_ticks, self._grid_ticks))
        chunks = []
        if start_tick < (gap_end_tick := min(first_tick, end_tick)):
            chunks.append(build_gap_chunk(Gap(start_tick, gap_end_tick, GapReason.FRONTEND_DOWN)))
        if (start_tick := max(start_tick, first_tick)) >= end_tick:
            return chunks
        entries = self._entries.get((kind, slot), [])
        first_index = bisect_left(entries, start_tick, key=_get_tick)
        end_index = bisect_left(entries, end_tick + -end_tick % self._grid_ticks, first_index, key=_get_tick)
        arguments = start_tick, end_tick, self._grid_ticks, max_bytes
        if first_index == end_index:
            return [*chunks, *build_empty_chunks(*arguments)]
        return chunks + build_sparse_chunks(_read_fragments(entries[first_index:end_index]), *arguments)

    def delete_expired_entries(self, present_tick: Tick) -> None:
        expired_tick = floor_to_grid(present_tick - self._retention_ticks, self._grid_ticks)
        while self._segments and self._segments[0].last_tick < expired_tick:
            segment = self._segments.popleft()
            for entries in self._entries.values():
                del entries[: bisect_left(entries, segment.last_tick + 1, key=_get_tick)]
            if segment is self._open_segment:
                self._open_segment = None
            os.close(segment.descriptor)
            segment.path.unlink(missing_ok=True)

    def _prepare_segment(self, tick: Tick) -> Segment:
        segment = self._open_segment
        if segment is None or tick - segment.first_tick > SEGMENT_FRACTION * self._retention_ticks:
            path = self._directory / f"{tick:020d}{SEGMENT_SUFFIX}"
            segment = self._open_segment = Segment(path, os.open(path, os.O_RDWR | os.O_CREAT, 0o600), tick, tick)
            self._segments.append(segment)
        return segment

    def _add_entry(self, segment: Segment, entry: Entry) -> None:
        self._entries[entry.kind, entry.slot].append(entry)
        segment.last_tick, segment.size = entry.tick, entry.offset + entry.size
        self._next_tick = Tick(entry.tick + 1)

    def _load_segment(self, path: Path) -> None:
        first_tick, file_bytes = Tick(int(path.stem)), path.stat().st_size
        segment = Segment(path, descriptor := os.open(path, os.O_RDONLY), first_tick, first_tick)
        self._segments.append(segment)
        self._next_tick = max(self._next_tick, Tick(first_tick + 1))
        while (name_offset := segment.size + RECORD_HEADER.size) <= file_bytes:
            header = os.pread(descriptor, RECORD_HEADER.size, segment.size)
            kind, slot, tick, cut_end_tick, name_size, size, checksum = RECORD_HEADER.unpack(header)
            if (offset := name_offset + name_size) + size > file_bytes:
                break
            name = os.pread(descriptor, name_size, name_offset).decode()
            entry = Entry(EntryKind(kind), slot, tick, name, cut_end_tick, descriptor, offset, size, checksum)
            self._add_entry(segment, entry)


def _read_fragments(entries: list[Entry]) -> Iterator[Fragment]:
    for entry in entries:
        yield Fragment(entry.tick, Tick(entry.tick + 1), entry.checksum, entry.read_payload())
