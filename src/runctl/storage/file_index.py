"""The index of one log file, and its stored form: header | summary | tables.

The summary has one item per extent and stays in memory. The tables have one row per chunk and are read on demand,
so neither memory nor restart time grows with the number of chunks. An index file is derived data: one that is missing,
damaged or of another version is rebuilt from its log file.
"""

import struct
from typing import NamedTuple

import msgspec
from crc32c import crc32c
from msgspec import Struct

from runctl.model.gaps import Gap, merge_gaps
from runctl.model.segments import SegmentId
from runctl.model.ticks import Tick
from runctl.storage.log_format import (
    FORMAT_VERSION,
    MAX_RECORD_BYTES,
    Commit,
    EpochRecord,
    Record,
    SegmentRecord,
    TrimRecord,
)

INDEX_SUFFIX = ".index"
MAGIC = b"RUNCTIDX"
# magic, version, summary size, summary checksum
HEADER = struct.Struct("<8sIII")
ROW = struct.Struct("<QIQQQII")
# Upper bounds on the encoding of an extent without its gaps, and of one gap.
MAX_EXTENT_BYTES = 96
MAX_GAP_BYTES = 64


class Row(NamedTuple):
    """The location and the fields of one chunk. A gap record has size 0."""

    offset: int
    size: int
    start_tick: Tick
    end_tick: Tick
    epoch: int
    fragment_count: int
    checksum: int


class Extent(Struct, array_like=True, gc=False):
    """Consecutive chunks of one segment in one log file."""

    file_number: int
    # The position in `FileIndex.extents`.
    index: int
    segment_id: SegmentId
    start_tick: Tick
    end_tick: Tick
    gaps: list[Gap] = []
    table_offset: int = 0
    table_size: int = 0
    table_checksum: int = 0

    @property
    def has_payload(self) -> bool:
        return sum(gap.end_tick - gap.start_tick for gap in self.gaps) < self.end_tick - self.start_tick


class Summary(Struct, array_like=True):
    log_size: int
    extents: list[Extent]
    records: list[Record]


class FileIndex:
    def __init__(self, file_number: int) -> None:
        self.file_number = file_number
        self.log_size = 0
        self.chunk_count = 0
        self._gap_count = 0
        self.has_payload = False
        self.extents: list[Extent] = []
        # The rows of each extent. None once they are in the index file, from `tables_offset`.
        self.tables: list[bytearray] | None = []
        self.tables_offset = 0
        self._last_extents: dict[SegmentId, Extent] = {}
        # The net effect of the file's records, without chunks.
        self._records: dict[object, Record] = {}

    def add_commit(self, commit: Commit) -> list[Extent | None]:
        """Return, for each record, the extent that received its chunks."""
        self.log_size = commit.offset + commit.size
        offset = commit.payload_offset
        extents: list[Extent | None] = []
        for record in commit.records:
            extent = None
            if isinstance(record, EpochRecord):
                self._records[record.slot] = record
            elif isinstance(record, TrimRecord):
                self._records[record.slot, record.stream] = record
            else:
                self._merge_bounds(record)
                if record.chunks:
                    extent, offset = self._add_chunks(record, offset)
            extents.append(extent)
        return extents

    def _merge_bounds(self, record: SegmentRecord) -> None:
        known = self._records.get(record.segment_id, record)
        assert isinstance(known, SegmentRecord)
        self._records[record.segment_id] = SegmentRecord(
            record.segment_id,
            min(known.start_tick, record.start_tick),
            max(known.end_tick, record.end_tick),
            max(known.replicated_tick, record.replicated_tick),
        )

    def _add_chunks(self, record: SegmentRecord, offset: int) -> tuple[Extent, int]:
        assert self.tables is not None
        start_tick = record.chunks[0].start_tick
        extent = self._last_extents.get(record.segment_id)
        if extent is None or extent.end_tick != start_tick:
            extent = Extent(self.file_number, len(self.extents), record.segment_id, start_tick, start_tick)
            self._last_extents[record.segment_id] = extent
            self.extents.append(extent)
            self.tables.append(bytearray())
        for chunk in record.chunks:
            size = len(chunk.data.view)
            self.tables[extent.index] += ROW.pack(
                offset, size, chunk.start_tick, chunk.end_tick, chunk.epoch, chunk.fragment_count, chunk.checksum
            )
            offset += size
            if chunk.gap_reason:
                gap = Gap(chunk.start_tick, chunk.end_tick, chunk.gap_reason)
                extent.gaps[-1:] = merge_gaps([*extent.gaps[-1:], gap])
                self._gap_count += 1
            else:
                self.has_payload = True
        extent.end_tick = record.chunks[-1].end_tick
        self.chunk_count += len(record.chunks)
        return extent, offset

    def estimate_index_size(self) -> int:
        """Return an upper bound on the size of the result of `encode_index`."""
        summary_bytes = (len(self.extents) + 1) * MAX_EXTENT_BYTES + len(self._records) * MAX_RECORD_BYTES
        return summary_bytes + self._gap_count * MAX_GAP_BYTES + self.chunk_count * ROW.size

    def encode_index(self) -> bytes:
        assert self.tables is not None
        offset = 0
        for extent, table in zip(self.extents, self.tables, strict=True):
            extent.table_offset, extent.table_size, extent.table_checksum = offset, len(table), crc32c(table)
            offset += len(table)
        summary = msgspec.msgpack.encode(Summary(self.log_size, self.extents, list(self._records.values())))
        return b"".join([HEADER.pack(MAGIC, FORMAT_VERSION, len(summary), crc32c(summary)), summary, *self.tables])

    def release_tables(self, tables_offset: int) -> None:
        """Free the memory of everything that the index file now holds."""
        self.tables = None
        self.tables_offset = tables_offset
        self._last_extents = {}
        self._records = {}

    def restore_tables(self, rebuilt: "FileIndex") -> None:
        """Take the rows of `rebuilt`, a new scan of the log file. It lacks any commit that became unreadable."""
        assert rebuilt.tables is not None
        tables = {
            (extent.segment_id, extent.start_tick, extent.end_tick): table
            for extent, table in zip(rebuilt.extents, rebuilt.tables, strict=True)
        }
        self.tables = [
            tables.get((extent.segment_id, extent.start_tick, extent.end_tick), bytearray()) for extent in self.extents
        ]
        self._records = rebuilt._records


def parse_tables_offset(data: bytes | memoryview) -> int:
    """Return the size of the header and the summary of the index file that starts with `data`."""
    return HEADER.size + (HEADER.unpack_from(data)[2] if len(data) >= HEADER.size else 0)


def parse_summary(data: memoryview) -> Summary | None:
    """`data` is an index file's header and summary. Return None unless they are intact and of this version."""
    encoded = data[HEADER.size :]
    if data[: HEADER.size] != HEADER.pack(MAGIC, FORMAT_VERSION, len(encoded), crc32c(encoded)):
        return None
    try:
        return msgspec.msgpack.decode(encoded, type=Summary)
    except msgspec.DecodeError:
        return None
