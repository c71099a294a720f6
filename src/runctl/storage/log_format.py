"""The log file format: a sequence of block-aligned commits.

    descriptor | records | payloads | zero padding | records | descriptor

The descriptor and the records are stored at both ends, so one damaged byte never hides what a commit held.
A descriptor names its own file and offset, so the parser finds the next commit after any amount of damage.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Blob, Chunk, is_chunk_intact
from runctl.model.formats import check_format_version
from runctl.model.ticks import MAX_TICK
from runctl.storage import version_1
from runctl.storage.disk import BLOCK_SIZE, MIN_ALIGNED_BYTES, Buffer, find_misalignment, round_up_to_block
from runctl.storage.records import DataRecord, MetadataRecord, PaddingRecord, Record
from runctl.storage.version_1 import DumpStreams
from runctl.transport.codec import decode_value, encode_value
from runctl.transport.errors import FrameError

FORMAT_VERSION = 3
LOG_DIRECTORY_NAME = "log"
LOG_SUFFIX = ".log"
MAGIC = b"RUNCTLOG"
DESCRIPTOR_FIELDS = struct.Struct("<8sIQQQII")
CHECKSUM = struct.Struct("<I")
DESCRIPTOR_SIZE = DESCRIPTOR_FIELDS.size + CHECKSUM.size
# MessagePack encodes every size from this to 65,535 in three bytes, so the amount of padding moves no payload.
MIN_PADDING_BYTES = 256


class Descriptor(NamedTuple):
    magic: bytes
    version: int
    file_number: int
    offset: int
    size: int
    records_size: int
    records_checksum: int


class Commit(NamedTuple):
    offset: int
    size: int
    # The chunks' data follows from this file offset, in record order.
    payload_offset: int
    records: Sequence[Record]


class UnreadableRegion(NamedTuple):
    offset: int
    size: int
    # No commit follows, so the region may be a torn final write or unused preallocated space.
    is_final: bool


def build_file_name(file_number: int, suffix: str = LOG_SUFFIX) -> str:
    return f"{file_number:012d}{suffix}"


def parse_file_number(name: str, suffix: str = LOG_SUFFIX) -> int | None:
    """Return None unless `build_file_name` gives `name`."""
    stem = name.removesuffix(suffix)
    return int(stem) if stem.isdecimal() and build_file_name(int(stem), suffix) == name else None


def has_valid_fields(chunk: Chunk) -> bool:
    """Check that `chunk` is a data chunk whose integers fit the fixed-width fields of an index row."""
    return (
        chunk.gap_reason is None
        and 0 <= chunk.start_tick < chunk.end_tick <= MAX_TICK
        and chunk.epoch >= 0
        and (0 <= chunk.checksum < 2**32 and 0 <= chunk.fragment_count < 2**32)
    )


def iterate_chunks(commit: Commit) -> Iterator[tuple[LogId, Chunk, int]]:
    """Yield each chunk with its log and the file offset of its data."""
    offset = commit.payload_offset
    for record in commit.records:
        if isinstance(record, PaddingRecord):
            offset += len(record.zeros)
        elif isinstance(record, DataRecord):
            for chunk in record.chunks:
                yield record.log_id, chunk, offset
                offset += len(chunk.data.view)


def align_records(records: Sequence[Record]) -> Sequence[Record]:
    """Insert the padding with which large chunks can be written from their receive buffers."""
    padded: list[Record] = []
    for record in records:
        if (
            isinstance(record, DataRecord)
            and record.chunks
            and len(view := record.chunks[0].data.view) >= MIN_ALIGNED_BYTES
            and not view.readonly
        ):
            padded.append(PaddingRecord(Blob(bytes(MIN_PADDING_BYTES))))
        padded.append(record)
    if len(padded) == len(records):
        return records
    offset = DESCRIPTOR_SIZE + len(encode_value(padded)[0])
    for index, record in enumerate(padded):
        if isinstance(record, DataRecord):
            if isinstance(padded[index - 1], PaddingRecord):
                size = MIN_PADDING_BYTES + (
                    find_misalignment(record.chunks[0].data.view, offset + MIN_PADDING_BYTES) or 0
                )
                padded[index - 1] = PaddingRecord(Blob(bytes(size)))
                offset += size
            offset += sum([len(chunk.data.view) for chunk in record.chunks])
    return padded


def encode_commit(file_number: int, offset: int, records: Sequence[Record]) -> tuple[Commit, list[Buffer]]:
    records = align_records(records)
    encoded, payloads = encode_value(records)
    content_size = 2 * (DESCRIPTOR_SIZE + len(encoded)) + sum(map(len, payloads))
    size = round_up_to_block(content_size)
    records_checksum = compute_crc32c(encoded)
    fields = DESCRIPTOR_FIELDS.pack(MAGIC, FORMAT_VERSION, file_number, offset, size, len(encoded), records_checksum)
    descriptor = fields + CHECKSUM.pack(compute_crc32c(fields))
    commit = Commit(offset, size, offset + DESCRIPTOR_SIZE + len(encoded), records)
    return commit, [descriptor + encoded, *payloads, bytes(size - content_size) + encoded + descriptor]


def parse_log(file_number: int, data: memoryview, dump_streams: DumpStreams) -> Iterator[Commit | UnreadableRegion]:
    """Yield items that tile `data`. The caller verifies chunk data. Raise only UnsupportedFormatError.

    A commit is written only after its predecessor is synced, so only the last one can be torn.
    """
    position = 0
    commit = find_commit(file_number, data, 0, dump_streams)
    while commit:
        following = find_commit(file_number, data, commit.offset + commit.size, dump_streams)
        if not following and not all(is_chunk_intact(chunk) for _, chunk, _ in iterate_chunks(commit)):
            break
        if commit.offset > position:
            yield UnreadableRegion(position, commit.offset - position, is_final=False)
        yield commit
        position = commit.offset + commit.size
        commit = following
    if position < len(data):
        yield UnreadableRegion(position, len(data) - position, is_final=True)


def find_torn_metadata(file_number: int, data: memoryview, offset: int) -> Commit | None:
    """Return the commit that looks torn at `offset`, with only its metadata records, or None if it has none.

    It may be a synced checkpoint that shares its commit with a damaged chunk. These records are true even if it is not.
    """
    commit = find_commit(file_number, data, offset, dump_streams={})
    records = [record for record in commit.records if isinstance(record, MetadataRecord)] if commit else []
    return commit._replace(records=records) if commit and records else None


def find_commit(file_number: int, data: memoryview, min_offset: int, dump_streams: DumpStreams) -> Commit | None:
    """Return the first commit at or after `min_offset` that has one intact end."""
    for block_offset in range(min_offset, len(data) - BLOCK_SIZE + 1, BLOCK_SIZE):
        for descriptor_offset in (block_offset, block_offset + BLOCK_SIZE - DESCRIPTOR_SIZE):
            descriptor = parse_descriptor(file_number, data, descriptor_offset)
            if (
                descriptor
                and descriptor.offset >= min_offset
                and (commit := parse_commit(descriptor, data, dump_streams))
            ):
                return commit
    return None


def parse_descriptor(file_number: int, data: memoryview, offset: int) -> Descriptor | None:
    fields = data[offset : offset + DESCRIPTOR_FIELDS.size]
    if fields[: len(MAGIC)] != MAGIC or (compute_crc32c(fields),) != CHECKSUM.unpack_from(data, offset + len(fields)):
        return None
    descriptor = Descriptor(*DESCRIPTOR_FIELDS.unpack(fields))
    end_offset = descriptor.offset + descriptor.size
    if descriptor.file_number != file_number or offset not in (descriptor.offset, end_offset - DESCRIPTOR_SIZE):
        return None
    check_format_version(descriptor.version, FORMAT_VERSION, f"log file {build_file_name(file_number)}")
    min_size = 2 * (DESCRIPTOR_SIZE + descriptor.records_size)
    is_complete = end_offset <= len(data) and descriptor.size >= min_size and descriptor.size % BLOCK_SIZE == 0
    return descriptor if is_complete and descriptor.offset % BLOCK_SIZE == 0 else None


def parse_commit(descriptor: Descriptor, data: memoryview, dump_streams: DumpStreams) -> Commit | None:
    payload_offset = descriptor.offset + DESCRIPTOR_SIZE + descriptor.records_size
    payload_end = descriptor.offset + descriptor.size - DESCRIPTOR_SIZE - descriptor.records_size
    for records_offset in (descriptor.offset + DESCRIPTOR_SIZE, payload_end):
        encoded = data[records_offset : records_offset + descriptor.records_size]
        if compute_crc32c(encoded) == descriptor.records_checksum:
            payloads = data[payload_offset:payload_end]
            try:
                if descriptor.version == 1:
                    records = version_1.decode_records(encoded, payloads, dump_streams)
                else:
                    records = decode_value(list[Record], encoded, payloads)
            except FrameError:
                return None
            commit = Commit(descriptor.offset, descriptor.size, payload_offset, records)
            return commit if all(has_valid_fields(chunk) for _, chunk, _ in iterate_chunks(commit)) else None
    return None
