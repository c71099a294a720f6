"""Reads the cluster ID and the last log position from the write-ahead log of a stopped member.

etcd reports only its commit index, which can lag an acknowledged write, and only after it has voted. The file format
is the same in 3.4 to 3.6: frames of a 64-bit length, a `walpb.Record` and padding to 8 bytes. Only a record's
leading fields are parsed, because the protobuf library would reject a torn record whole.

A failed read says nothing about a log's content, so each function raises OSError instead of guessing.
"""

import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from runctl.model.checksums import compute_crc32c
from runctl.node.files import list_own_files
from runctl.protocol.store_members import RaftPosition

WAL_DIRECTORY = "member/wal"
# The sequence number and the first Raft index. etcd ignores other names too.
LOG_NAME_PATTERN = r"[0-9a-f]{16}-[0-9a-f]{16}\.wal"
FRAME_HEADER = struct.Struct("<Q")
RECORD_SIZE_MASK = 2**56 - 1
# A record starts with its type, as protobuf field 1.
METADATA_RECORD_PREFIX = b"\x08\x01"
ENTRY_RECORD_PREFIX = b"\x08\x02"
CHECKSUM_RECORD_PREFIX = b"\x08\x04"
SNAPSHOT_RECORD_PREFIX = b"\x08\x05"
RECORD_TYPES = range(1, 6)
# etcd 3.4 refuses a larger record.
MAX_RECORD_BYTES = 10 * 2**20
SECTOR_BYTES = 512
# The metadata record is the second one in every file.
METADATA_READ_BYTES = 4096


def has_log(data_directory: Path) -> bool:
    return bool(_list_log_files(data_directory))


def read_cluster_id(data_directory: Path) -> int | None:
    """Return None if there is no log, and 0 if its header is malformed."""
    return _read_metadata_field(data_directory, 2)


def read_member_id(data_directory: Path) -> int | None:
    return _read_metadata_field(data_directory, 1)


def _read_metadata_field(data_directory: Path, field_number: int) -> int | None:
    paths = _list_log_files(data_directory)
    if not paths:
        return None
    with suppress(FileNotFoundError, LookupError), paths[-1].open("rb") as file:
        for record in _iterate_records(file.read(METADATA_READ_BYTES)):
            if record[:2] == METADATA_RECORD_PREFIX:
                return _parse_payload_integers(record)[field_number]
    return 0


def read_log_position(data_directory: Path) -> RaftPosition:
    """Checksums are left to etcd, which refuses to start from a damaged log."""
    snapshot_position = RaftPosition()
    with suppress(FileNotFoundError, LookupError):
        for path in reversed(_list_log_files(data_directory)):
            last_entry = None
            for record in _iterate_records(path.read_bytes()):
                if record[:2] == ENTRY_RECORD_PREFIX:
                    # A torn write leaves zeros, in which case the previous entry is the last one.
                    last_entry = record if record[-1] or 3 in _parse_payload_integers(record) else last_entry
                elif record[:2] == SNAPSHOT_RECORD_PREFIX:
                    fields = _parse_payload_integers(record)
                    snapshot_position = max(snapshot_position, RaftPosition(fields.get(2, 0), fields.get(1, 0)))
            if last_entry is not None:
                fields = _parse_payload_integers(last_entry)
                return max(snapshot_position, RaftPosition(term=fields[2], index=fields[3]))
    return snapshot_position


def has_corrupt_record(data_directory: Path) -> bool:
    """Return whether a record fails its checksum, other than a torn last one, which etcd removes by itself."""
    paths = _list_log_files(data_directory)
    for path in paths:
        content = path.read_bytes()
        offset = _measure_valid_prefix(content)
        if content[offset:].rstrip(b"\0") and not (path == paths[-1] and _is_torn_frame(content, offset)):
            return True
    return False


def _measure_valid_prefix(content: bytes) -> int:
    """Each record has the checksum of all payloads so far. A file's first record has that of the earlier files."""
    offset = checksum = 0
    with suppress(LookupError):
        for record in _iterate_records(content):
            fields, payload = _parse_leading_integers(record)
            checksum = fields[2] if record[:2] == CHECKSUM_RECORD_PREFIX else compute_crc32c(payload, checksum)
            is_framed = FRAME_HEADER.unpack_from(content, offset)[0] == _encode_frame_size(len(record))
            if not is_framed or fields[1] not in RECORD_TYPES or fields[2] != checksum:
                break
            offset += FRAME_HEADER.size + len(record) + -len(record) % 8
    return offset


def _is_torn_frame(content: bytes, offset: int) -> bool:
    """An interrupted write leaves the file too short for the frame, or leaves zeros in its part of some sector."""
    start = offset + FRAME_HEADER.size
    if start > len(content):
        return True
    header = FRAME_HEADER.unpack_from(content, offset)[0]
    size = header & RECORD_SIZE_MASK
    if header != _encode_frame_size(size) or size > MAX_RECORD_BYTES:
        return False
    end = start + size
    sectors = range(start - start % SECTOR_BYTES, end, SECTOR_BYTES)
    parts = (content[max(start, sector) : min(end, sector + SECTOR_BYTES)] for sector in sectors)
    return not size or end > len(content) or not all(map(any, parts))


def _encode_frame_size(size: int) -> int:
    padding_size = -size % 8
    return size | (0x80 | padding_size) << 56 if padding_size else size


def _list_log_files(data_directory: Path) -> list[Path]:
    try:
        return list_own_files(data_directory / WAL_DIRECTORY, LOG_NAME_PATTERN)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _iterate_records(content: bytes) -> Iterator[memoryview]:
    view = memoryview(content)
    offset = 0
    while offset + FRAME_HEADER.size <= len(view):
        size = FRAME_HEADER.unpack_from(view, offset)[0] & RECORD_SIZE_MASK
        offset += FRAME_HEADER.size
        if size == 0 or offset + size > len(view):
            return
        yield view[offset : offset + size]
        offset += size + -size % 8


def _parse_payload_integers(record: memoryview) -> dict[int, int]:
    _, payload = _parse_leading_integers(record)
    return _parse_leading_integers(payload)[0]


def _parse_leading_integers(message: memoryview) -> tuple[dict[int, int], memoryview]:
    """Return the varint fields of a protobuf message by number, up to and with its first length-delimited field."""
    fields: dict[int, int] = {}
    offset = 0
    while offset < len(message) and message[offset]:
        tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        if tag & 7:
            return fields, message[offset : offset + value]
        fields[tag >> 3] = value
    return fields, message[:0]


def _parse_varint(message: memoryview, offset: int) -> tuple[int, int]:
    value = 0
    for index in range(10):
        byte = message[offset + index]
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            break
    return value % 2**64, offset + index + 1
