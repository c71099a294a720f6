"""A published fragment keeps its bytes while the ring wraps, for copies and for replies that are in a socket."""

import contextlib
import os
import random
import socket
import struct
import tempfile
from pathlib import Path

import pytest
from crc32c import crc32c
from hypothesis import given, settings
from hypothesis import strategies as st

from runctl.model.formats import UnsupportedFormatError
from runctl.model.ticks import MAX_TICK
from runctl.ring import RingError
from runctl.ring.layout import Counter, RingFile, Word
from runctl.ring.reader import MIN_PINNED_BYTES, RingReader
from runctl.transport.buffers import FileSpan, group_file_spans
from tests.support.frontends import GRID_TICKS, create_producer, list_records, read_ring_file


class MockConnection:
    is_closed = False

    def close(self, reason):
        self.is_closed = True


def append_fragment(producer, payload, tick_count=GRID_TICKS):
    record = producer.sealed_tick, producer.sealed_tick + tick_count, payload
    producer.append_payload(payload[: len(payload) // 2])
    producer.append_payload(payload[len(payload) // 2 :])
    producer.commit_fragment(*record[:2])
    return record


def overwrite_ring(producer, on_fragment=lambda: None):
    for _ in range(producer.ring.geometry.data_bytes // 2**15 + 1):
        append_fragment(producer, b"\xff" * 2**15)
        on_fragment()


@settings(max_examples=100, deadline=None)
@given(steps=st.lists(st.sampled_from([0, 1, 4000, 70_000, MIN_PINNED_BYTES, 2**18, "restart"]), max_size=60))
def test_the_ring_holds_an_unchanged_suffix_of_its_fragments(steps):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        producer, records = create_producer(Path(directory)), []
        for step in steps:
            if step == "restart":
                producer.append_payload(b"unpublished" * 5000)
                producer.close()
                producer = create_producer(Path(directory))
            else:
                records.append(append_fragment(producer, random.Random(len(records)).randbytes(step)))
        fragments = [record for record in read_ring_file(producer.ring.path, 0) if record[2] is not None]
        producer.close()
    assert fragments == records[len(records) - len(fragments) :]
    # The rest of the data area went to the skipped end of a lap, the reclaimed block and the unpublished bytes.
    next_size = sum(len(record[2]) for record in records[max(0, len(records) - len(fragments) - 1) :])
    assert fragments == records or next_size > producer.ring.geometry.data_bytes // 2


def test_a_full_table_expires_the_oldest_fragments_and_counts_those_within_the_depth(tmp_path):
    producer = create_producer(tmp_path)
    capacity = producer.ring.geometry.descriptor_count - 1
    records = [append_fragment(producer, b"x", 1) for _ in range(capacity + 5)]
    assert read_ring_file(producer.ring.path, 0) == [(0, 5, None), *records[5:]]
    assert producer.ring.words[Counter.OVERWRITTEN_FRAGMENTS] == 5


def test_the_declared_rate_never_overwrites_a_fragment_within_the_depth(tmp_path):
    producer = create_producer(tmp_path, bytes_per_s=1e7)
    for _ in range(400):
        append_fragment(producer, bytes(200_000))
    assert producer.ring.words[Word.FIRST_INDEX] > 0 == producer.ring.words[Counter.OVERWRITTEN_FRAGMENTS]


def test_the_table_holds_a_fragment_for_every_small_frame(tmp_path):
    producer = create_producer(tmp_path, bytes_per_s=1e6)
    for _ in range(10**6 // 64):
        append_fragment(producer, bytes(64), 1)
    assert producer.ring.words[Counter.OVERWRITTEN_FRAGMENTS] == 0


def test_a_read_ends_with_the_fragment_that_reaches_max_bytes(tmp_path):
    producer = create_producer(tmp_path)
    producer.seal_ticks(GRID_TICKS)
    records = [append_fragment(producer, bytes(100)) for _ in range(5)]
    reader = RingReader(RingFile(producer.ring.path))
    assert list_records(reader.read_chunks(None, 0, MAX_TICK, 1)) == [(0, GRID_TICKS, None), records[0]]
    assert list_records(reader.read_chunks(None, GRID_TICKS, MAX_TICK, 233)) == records[:3]
    assert reader.read_chunks(None, GRID_TICKS + 1, MAX_TICK, 233) == []


def test_a_copy_that_the_producer_overtakes_is_discarded(tmp_path, monkeypatch):
    producer = create_producer(tmp_path)
    append_fragment(producer, b"old")
    reader = RingReader(RingFile(producer.ring.path))
    build_chunks = reader._build_chunks
    monkeypatch.setattr(
        reader, "_build_chunks", lambda *arguments: overwrite_ring(producer) or build_chunks(*arguments)
    )
    assert reader.read_chunks(None, 0, GRID_TICKS, 1) == []


@pytest.mark.parametrize("ending", ["stalled peer", "closed connection", "restarted server"])
def test_a_reply_in_a_socket_keeps_its_bytes_while_the_ring_wraps(tmp_path, ending):
    producer, connection = create_producer(tmp_path), MockConnection()
    append_fragment(producer, payload := random.randbytes(MIN_PINNED_BYTES))
    reader = RingReader(RingFile(producer.ring.path))
    [chunk] = reader.read_chunks(connection, 0, GRID_TICKS, 1)
    [span] = group_file_spans([chunk.data.view])
    assert isinstance(span, FileSpan)
    with contextlib.ExitStack() as stack:
        sender, receiver = map(stack.enter_context, socket.socketpair())
        assert os.sendfile(sender.fileno(), span.file.descriptor, span.offset, 2**16) == 2**16
        if ending != "stalled peer":
            connection.is_closed, chunk = True, None
        if ending == "restarted server":
            reader = RingReader(RingFile(producer.ring.path))
        overwrite_ring(producer, reader.update_pins)
        assert receiver.recv(2**16, socket.MSG_WAITALL)[16:] == payload[: 2**16 - 16]
    assert connection.is_closed
    overwrite_ring(producer, reader.update_pins)
    assert producer.ring.words[Word.PINNED_END] == 0


def test_a_delivered_reply_is_unpinned_and_its_connection_stays_open(tmp_path):
    producer, connection = create_producer(tmp_path), MockConnection()
    append_fragment(producer, bytes(MIN_PINNED_BYTES))
    reader = RingReader(RingFile(producer.ring.path))
    chunks = reader.read_chunks(connection, 0, GRID_TICKS, 1)
    reader.update_pins()
    assert producer.ring.words[Word.PINNED_END] > 0
    chunks.clear()
    reader.update_pins()
    assert producer.ring.words[Word.PINNED_END] == 0
    overwrite_ring(producer, reader.update_pins)
    assert not connection.is_closed


def test_a_fragment_that_is_about_to_be_overwritten_is_copied(tmp_path):
    producer = create_producer(tmp_path)
    record = append_fragment(producer, random.randbytes(MIN_PINNED_BYTES))
    while producer.ring.words[Word.TAIL_POSITION] < 0.9 * producer.ring.geometry.data_bytes:
        append_fragment(producer, bytes(2**14))
    chunks = RingReader(RingFile(producer.ring.path)).read_chunks(MockConnection(), 0, GRID_TICKS, 1)
    overwrite_ring(producer)
    assert list_records(chunks) == [record]


def test_a_file_written_from_the_documented_layout_is_read(tmp_path):
    content = bytearray(8192 + 2**20)
    struct.pack_into("<8s6Q", content, 0, b"RCTLRING", 1, GRID_TICKS, 100, 4096, 8192, 2**20)
    struct.pack_into("<4Q", content, 64, 2 * GRID_TICKS, 1, 0, 4096)
    struct.pack_into("<QQQII", content, 4096, 10, GRID_TICKS, 2**20, 3, crc32c(b"abc"))
    struct.pack_into("<QII3s", content, 8192, GRID_TICKS, 3, crc32c(b"abc"), b"abc")
    (path := tmp_path / "0-raw.ring").write_bytes(content)
    assert read_ring_file(path, 0) == [(0, 10, None), (10, GRID_TICKS, b"abc"), (GRID_TICKS, 2 * GRID_TICKS, None)]


@pytest.mark.parametrize(
    ("offset", "data", "error_type", "expected_message"),
    [
        (0, b"X", RingError, "is not a ring"),
        (8, b"\2", UnsupportedFormatError, "format_version=2"),
        (24, bytes(8), RingError, "invalid header"),
        (30, b"\1", RingError, "invalid header"),
        (52, b"\1", RingError, "invalid header"),
    ],
)
def test_a_foreign_file_is_refused_and_kept(tmp_path, offset, data, error_type, expected_message):
    (producer := create_producer(tmp_path)).close()
    producer.ring.view[offset : offset + len(data)] = data
    with pytest.raises(error_type, match=expected_message):
        create_producer(tmp_path)
    assert producer.ring.path.read_bytes()[offset:].startswith(data)


def test_a_ring_has_one_producer_and_a_new_geometry_keeps_its_sealed_tick(tmp_path):
    producer = create_producer(tmp_path)
    append_fragment(producer, b"old")
    with pytest.raises(RingError, match="another process is writing"):
        create_producer(tmp_path)
    producer.close()
    assert read_ring_file(create_producer(tmp_path, bytes_per_s=1e6).ring.path, 0) == [(0, GRID_TICKS, None)]
