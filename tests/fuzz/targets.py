"""Fuzz targets. Each takes arbitrary bytes and raises only if the parser misbehaves.

Checksums and MACs would stop a fuzzer at the first check. So the first input byte selects a mode, and most modes seal
the remaining bytes with valid checksums, as a faulty writer or an authenticated faulty peer would.
"""

from contextlib import suppress

from crc32c import crc32c

from runctl.model.chunks import build_gap_chunk, clip_chunk, is_chunk_intact
from runctl.model.formats import UnsupportedFormatError
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.protocol.frontend import RingData
from runctl.protocol.leases import Assignment
from runctl.protocol.membership import Heartbeat
from runctl.protocol.storage import Append, AppendEntry, Fence, FenceEntry, Priority, ReadLog
from runctl.storage import log_format
from runctl.storage.batch import CommitBatch, are_chunks_valid
from runctl.storage.disk import BLOCK_SIZE, round_up_to_block
from runctl.storage.file_index import FileIndex, parse_summary, parse_tables_offset
from runctl.storage.log_files import index_commit
from runctl.storage.log_format import Commit, encode_commit, parse_log
from runctl.storage.node_index import NodeIndex
from runctl.storage.records import DataRecord, EpochRecord, TrimRecord
from runctl.storage.space import SpaceAccount
from runctl.transport.codec import decode_value, encode_value
from runctl.transport.datagrams import decode_datagram
from runctl.transport.errors import FrameError
from runctl.transport.frames import FrameKind, FrameReader, FrameWriter, compute_mac
from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION, HELLO, check_version
from tests.fuzz.gateway_targets import (
    build_datagram_seeds,
    build_settings_seeds,
    check_frontend_settings,
    check_udp_datagrams,
)
from tests.support.storage_node import LOG_ID, build_chunk

KEY = b"k" * 32
CHUNKS = [build_chunk(0, 2, size=4)]
RING_CHUNKS = [*CHUNKS, build_gap_chunk(Gap(2, 3, GapReason.RING_OVERRUN))]
BODY = bytes(CHUNKS[0].data.view) * 4
RECORDS = [EpochRecord(7, 1), TrimRecord(LOG_ID, 1), DataRecord(LOG_ID, CHUNKS)]
VERSION_1_RECORDS = [(1, 7, 1), (2, 7, "raw", 1), (3, (7, "backfill", 1, 0), 0, 3, 0, RING_CHUNKS, False)]
APPEND_ENTRY = AppendEntry(*LOG_ID, 1, 1, Priority.RUN, CHUNKS)
MESSAGES = [
    Append([APPEND_ENTRY]),
    Fence([FenceEntry(7, [(0, 2)], {Stream.RAW: 1}, {Stream.RAW: 0})]),
    ReadLog(*LOG_ID, 0, 3),
    RingData(3, 0, 3, [RING_CHUNKS, None]),
    Heartbeat("storage-r1-s1", 1, 1),
    Assignment([], {}, 2, 1, 1),
]


def seal_descriptor(fields):
    return fields + log_format.CHECKSUM.pack(crc32c(fields))


def build_log_input(mode, content):
    """Return a log file in which `content` is raw bytes (mode 0), records of version `mode`, or a descriptor (3)."""
    if mode == 3:
        field_size = log_format.DESCRIPTOR_FIELDS.size
        content = seal_descriptor(content[:field_size].ljust(field_size, b"\0")) + content[field_size:]
    elif mode:
        size = round_up_to_block(2 * (log_format.DESCRIPTOR_SIZE + len(content)) + len(BODY))
        fields = log_format.DESCRIPTOR_FIELDS.pack(log_format.MAGIC, mode, 1, 0, size, len(content), crc32c(content))
        content = (seal_descriptor(fields) + content + BODY).ljust(size, b"\0")
    content = content.ljust(round_up_to_block(len(content)), b"\0")
    return content + b"".join(encode_commit(1, len(content), RECORDS)[1])


def check_log_file(data):
    log = build_log_input(data[0] % 4, data[1:]) if data else b""
    file, index, position = FileIndex(1), NodeIndex(), 0
    try:
        for item in parse_log(1, memoryview(log), {}):
            assert item.offset == position and item.size > 0
            position += item.size
            if isinstance(item, Commit):
                index_commit(item, file, index)
    except UnsupportedFormatError:
        return
    assert position == len(log)
    index.drop_trimmed()
    for log_id in index.locations:
        index.describe_log(log_id)
    encoded = file.encode_index()
    assert parse_summary(memoryview(encoded)[: parse_tables_offset(encoded)]).sequences == file.sequences
    parse_summary(memoryview(data))


def receive_frames(stream, receive_size):
    """Drive a FrameReader as a connection does, with at most `receive_size` bytes per read."""
    reader, frames, remaining = FrameReader(KEY), [], memoryview(stream)
    while remaining:
        size = min(receive_size, len(remaining), len(reader.unfilled) or receive_size)
        if reader.unfilled:
            reader.unfilled[:size] = remaining[:size]
            frames += reader.advance_frame(size)
        else:
            frames += reader.parse_frames(remaining[:size])
        remaining = remaining[size:]
    return frames


def check_network_frames(data):
    if len(data) < 2:
        return
    mode, receive_size, content = data[0] % (len(MESSAGES) + 1), data[1] + 1, data[2:]
    writer = FrameWriter(KEY)
    ping = b"".join(writer.build_frame(FrameKind.PING, 0, 0, b"", []))
    if mode == len(MESSAGES):
        for stream in (content, ping + content):
            with suppress(FrameError):
                receive_frames(stream, receive_size)
        with suppress(FrameError):
            check_version(content[: HELLO.size].ljust(HELLO.size), DAEMON_PROTOCOL_VERSION)
        decode_datagram([KEY], content)
        return
    message_type = type(MESSAGES[mode])
    datagram = message_type.type_code.to_bytes(4, "little") + content
    decode_datagram([KEY], compute_mac(KEY, datagram) + datagram)
    parts = writer.build_frame(FrameKind.REQUEST, 1, message_type.type_code, content, [memoryview(BODY)])
    _, frame = receive_frames(b"".join([ping, *parts]), receive_size)
    assert (frame.header, frame.body) == (content, BODY)
    try:
        message = decode_value(message_type, frame.header, frame.body)
    except FrameError:
        return
    if isinstance(message, Append):
        check_append(message)


def check_append(request):
    """Whatever a node admits, it must be able to index, and to parse after a restart."""
    index = NodeIndex()
    batch = CommitBatch(index, SpaceAccount(0, None, 2**30, 2**30), None)
    for entry in request.entries:
        if are_chunks_valid(entry.chunks):
            batch.add_chunks((entry.slot, entry.stream), entry.chunks, entry.epoch, entry.priority)
            for chunk in entry.chunks:
                clipped = clip_chunk(chunk, chunk.start_tick + 1, chunk.end_tick)
                assert clipped is None or is_chunk_intact(clipped)
    commit, buffers = encode_commit(1, 0, batch.list_records())
    index_commit(commit, FileIndex(1), index)
    assert list(parse_log(1, memoryview(b"".join(buffers)), {})) == [commit]


def build_log_seeds():
    commit = b"".join(encode_commit(1, 0, RECORDS)[1])[: BLOCK_SIZE // 16]
    unsealed = commit[: log_format.DESCRIPTOR_FIELDS.size] + commit[log_format.DESCRIPTOR_SIZE :]
    return [
        b"\0" + commit,
        b"\1" + encode_value(VERSION_1_RECORDS)[0],
        b"\2" + encode_value(RECORDS)[0],
        b"\3" + unsealed,
    ]


def build_frame_seeds():
    writer = FrameWriter(KEY)
    pings = [b"".join(writer.build_frame(FrameKind.PING, 0, 0, b"", [])) for _ in range(2)]
    contents = [*(encode_value(message)[0] for message in MESSAGES), pings[1]]
    return [bytes([mode, 16]) + content for mode, content in enumerate(contents)]


# By name: the target and its seed inputs.
TARGETS = {
    "log-file": (check_log_file, build_log_seeds()),
    "network-frames": (check_network_frames, build_frame_seeds()),
    "udp-datagrams": (check_udp_datagrams, build_datagram_seeds()),
    "frontend-settings": (check_frontend_settings, build_settings_seeds()),
}
