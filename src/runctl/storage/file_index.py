"""The index of one log file, and its stored form: header | summary | tables.

The summary has one item per chunk sequence and stays in memory. The tables have one row per chunk and are read on
demand, so neither memory nor restart time grows with the number of chunks. An index file is derived data: one that is
missing, damaged or of another version is rebuilt from its log file.
"""

import struct
from typing import NamedTuple

import msgspec
from msgspec import Struct

from runctl.model.blocks import LogId
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Chunk, is_stored_gap_row
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.ticks import Tick
from runctl.storage.admissions import AdmissionTable
from runctl.storage.records import MAX_RECORD_BYTES, AdmissionRecord, EpochRecord, MetadataRecord, TrimRecord

INDEX_SUFFIX = ".index"
# Log format 3 only adds a type of record, so the index files of format 2 need not be rebuilt.
FORMAT_VERSION = 2
MAGIC = b"RUNCTIDX"
# magic, version, summary size, summary checksum
HEADER = struct.Struct("<8sIII")
ROW = struct.Struct("<QIQQII")
# An upper bound on the encoding of a ChunkSequence.
MAX_SEQUENCE_BYTES = 96


class Row(NamedTuple):
    """The location and the fields of one chunk."""

    offset: int
    size: int
    start_tick: Tick
    end_tick: Tick
    fragment_count: int
    checksum: int


class ChunkSequence(Struct, array_like=True, gc=False):
    """Consecutive chunks of one log and one epoch in one log file."""

    file_number: int
    # The position in `FileIndex.sequences`.
    index: int
    log_id: LogId
    epoch: Epoch
    start_tick: Tick
    end_tick: Tick
    table_offset: int = 0
    table_size: int = 0
    table_checksum: int = 0
    has_stored_gaps: bool = False


class Summary(Struct, array_like=True):
    log_size: int
    sequences: list[ChunkSequence]
    records: list[MetadataRecord]


class FileIndex:
    def __init__(self, file_number: int) -> None:
        self.file_number = file_number
        self.log_size = 0
        self.chunk_count = 0
        self.sequences: list[ChunkSequence] = []
        # The rows of each sequence. None once they are in the index file, from `tables_offset`.
        self.tables: list[bytearray] | None = []
        self.tables_offset = 0
        # By log, epoch and end tick, because several writers and look-backs extend a log at different ticks.
        self._open_sequences: dict[tuple[LogId, Epoch, Tick], ChunkSequence] = {}
        # The net effect of the file's other records.
        self._epochs: dict[SlotId, Epoch] = {}
        self._trims: dict[LogId, Tick] = {}
        self._admissions = AdmissionTable()

    def add_record(self, record: MetadataRecord) -> None:
        if isinstance(record, EpochRecord):
            self._epochs[record.slot] = max(record.epoch, self._epochs.get(record.slot, record.epoch))
        elif isinstance(record, AdmissionRecord):
            self._admissions.add_record(record)
        else:
            self._trims[record.log_id] = record.tick

    def add_chunk(self, log_id: LogId, chunk: Chunk, offset: int) -> ChunkSequence:
        """`offset` is the file offset of the chunk's data. Return the sequence that received the chunk."""
        assert self.tables is not None
        start_tick, end_tick = chunk.start_tick, chunk.end_tick
        sequence = self._open_sequences.pop((log_id, chunk.epoch, start_tick), None)
        if sequence is None:
            sequence = ChunkSequence(self.file_number, len(self.sequences), log_id, chunk.epoch, start_tick, end_tick)
            self.sequences.append(sequence)
            self.tables.append(bytearray())
        sequence.end_tick = end_tick
        self._open_sequences[log_id, chunk.epoch, end_tick] = sequence
        size = len(chunk.data.view)
        if is_stored_gap_row(size, end_tick, chunk.checksum):
            sequence.has_stored_gaps = True
        self.tables[sequence.index] += ROW.pack(
            offset, size, start_tick, end_tick, chunk.fragment_count, chunk.checksum
        )
        self.chunk_count += 1
        return sequence

    def estimate_index_size(self) -> int:
        """Return an upper bound on the size of the result of `encode_index`."""
        record_bytes = (len(self._epochs) + len(self._trims) + self._admissions.record_count) * MAX_RECORD_BYTES
        return (len(self.sequences) + 1) * MAX_SEQUENCE_BYTES + record_bytes + self.chunk_count * ROW.size

    def encode_index(self) -> bytes:
        assert self.tables is not None
        offset = 0
        for sequence, table in zip(self.sequences, self.tables, strict=True):
            sequence.table_offset, sequence.table_size = offset, len(table)
            sequence.table_checksum = compute_crc32c(table)
            offset += len(table)
        epoch_records = [EpochRecord(slot, epoch) for slot, epoch in self._epochs.items()]
        trim_records = [TrimRecord(log_id, tick) for log_id, tick in self._trims.items()]
        records: list[MetadataRecord] = [*epoch_records, *trim_records, *self._admissions.list_records()]
        summary = msgspec.msgpack.encode(Summary(self.log_size, self.sequences, records))
        header = HEADER.pack(MAGIC, FORMAT_VERSION, len(summary), compute_crc32c(summary))
        return b"".join([header, summary, *self.tables])

    def release_tables(self, tables_offset: int) -> None:
        """Free the memory of everything that the index file now holds."""
        self.tables = None
        self.tables_offset = tables_offset
        self._open_sequences, self._epochs, self._trims, self._admissions = {}, {}, {}, AdmissionTable()

    def restore_tables(self, rebuilt: "FileIndex") -> None:
        """Take the rows of `rebuilt`, a new scan of the log file. It lacks any commit that became unreadable."""
        assert rebuilt.tables is not None
        tables = {
            (sequence.log_id, sequence.start_tick, sequence.end_tick): table
            for sequence, table in zip(rebuilt.sequences, rebuilt.tables, strict=True)
        }
        self.tables = [
            tables.get((sequence.log_id, sequence.start_tick, sequence.end_tick), bytearray())
            for sequence in self.sequences
        ]
        self._epochs, self._trims, self._admissions = rebuilt._epochs, rebuilt._trims, rebuilt._admissions


def parse_tables_offset(data: bytes | memoryview) -> int:
    """Return the size of the header and the summary of the index file that starts with `data`."""
    return HEADER.size + (HEADER.unpack_from(data)[2] if len(data) >= HEADER.size else 0)


def parse_summary(data: memoryview) -> Summary | None:
    """`data` is an index file's header and summary. Return None unless they are intact and of this version."""
    encoded = data[HEADER.size :]
    if data[: HEADER.size] != HEADER.pack(MAGIC, FORMAT_VERSION, len(encoded), compute_crc32c(encoded)):
        return None
    try:
        return msgspec.msgpack.decode(encoded, type=Summary)
    except msgspec.DecodeError:
        return None
