"""However a bulk body is divided among the receive calls, each Blob gets its own data and checksum."""

from itertools import count, cycle
from unittest.mock import Mock, patch

from crc32c import crc32c
from hypothesis import given
from hypothesis import strategies as st

from runctl.model.chunks import NO_EPOCH, Blob, Chunk
from runctl.model.identifiers import Stream
from runctl.protocol.frontend import RingData
from runctl.protocol.storage import Append, AppendEntry, LogData, Priority
from runctl.transport import bulk
from runctl.transport.codec import encode_value
from runctl.transport.frames import Frame, FrameKind


class ScriptedChannel:
    def __init__(self, data, receive_sizes):
        self.data, self._receive_sizes = data, cycle(receive_sizes)

    def receive_bytes(self, buffer):
        assert 0 < len(buffer) <= len(self.data)
        size = min(len(buffer), next(self._receive_sizes))
        buffer[:size], self.data = self.data[:size], self.data[size:]
        return size

    def wait_readable(self, expected_size):
        assert 0 < expected_size == len(self.data)

    def set_low_water_mark(self, byte_count):
        pass


@given(
    payloads=st.lists(st.binary(max_size=40), max_size=6),
    unused_suffix=st.binary(min_size=1, max_size=20),
    initial_size=st.integers(0, 60),
    receive_sizes=st.lists(st.integers(0, 30), min_size=1).filter(any),
)
def test_each_blob_has_the_checksum_of_its_data(payloads, unused_suffix, initial_size, receive_sizes):
    message = LogData([Chunk(0, 1, NO_EPOCH, None, 1, 0, Blob(payload)) for payload in payloads])
    body = b"".join(payloads) + unused_suffix
    received, missing = body[:initial_size], body[initial_size:]
    frame = Frame(FrameKind.REPLY, 1, LogData.type_code, encode_value(message)[0], memoryview(received), len(missing))
    channel = ScriptedChannel(missing, receive_sizes)
    receiver = bulk.BulkReceiver(frame, [], channel, is_relay=False)
    with (
        patch.object(bulk, "MAX_SEGMENT_BYTES", 16),
        patch.object(bulk, "time", Mock(monotonic=count(0, 0.02).__next__)),
    ):
        while not receiver.receive_segments():
            assert channel.data
    assert (receiver.message, channel.data) == (message, b"")
    assert [chunk.data.checksum for chunk in receiver.message.chunks] == list(map(crc32c, payloads))


MESSAGE_BUILDERS = [
    LogData,
    lambda chunks: RingData(0, 0, 0, [chunks[:1], None, chunks[1:]]),
    lambda chunks: Append([AppendEntry(0, Stream.RAW, 1, 1, Priority.DUMP, part) for part in (chunks[:1], chunks[1:])]),
]


@given(
    payloads=st.lists(st.binary(max_size=40), min_size=1, max_size=6).filter(lambda items: sum(map(len, items)) > 6),
    build_message=st.sampled_from(MESSAGE_BUILDERS),
    damage=st.sampled_from([None, "data", "checksum", "checksum range"]),
    position=st.integers(0, 1000),
    initial_size=st.integers(0, 6),
    receive_sizes=st.lists(st.integers(0, 30), min_size=1).filter(any),
)
def test_stated_checksums_are_taken_after_one_pass_only_if_they_are_right(
    payloads, build_message, damage, position, initial_size, receive_sizes
):
    checksums, body, read_sizes = list(map(crc32c, payloads)), bytearray(b"".join(payloads)), []
    body[position % len(body)] ^= damage == "data"
    checksums[position % len(checksums)] ^= {"checksum": 1 << position % 32, "checksum range": 2**40}.get(damage, 0)
    chunks = [Chunk(0, 1, NO_EPOCH, None, 1, *fields) for fields in zip(checksums, map(Blob, payloads), strict=True)]
    message, received, missing = build_message(chunks), memoryview(body[:initial_size]), body[initial_size:]
    frame = Frame(FrameKind.REPLY, 1, message.type_code, encode_value(message)[0], received, len(missing))
    receiver = bulk.BulkReceiver(frame, [], ScriptedChannel(missing, receive_sizes), is_relay=False)

    def record_read(view, checksum=0):
        read_sizes.append(len(view))
        return crc32c(view, checksum)

    with patch.multiple(bulk, MAX_SEGMENT_BYTES=16, MIN_COMBINED_BYTES=1, compute_crc32c=record_read):
        while not receiver.receive_segments():
            pass
    blobs = [chunk.data for chunk in receiver.message.list_chunks()]
    assert b"".join(blob.view for blob in blobs) == body
    assert [blob.checksum for blob in blobs] == [crc32c(blob.view) for blob in blobs]
    assert sum(read_sizes) == len(body) * (2 if damage in ("data", "checksum") else 1)
