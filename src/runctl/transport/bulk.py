"""Receives the data of one large message in a thread, and computes the checksum of each of its Blobs.

Each call that releases the GIL may have to sleep until it has it again, which limits a fast slot more than its copies
do. So a body of large chunks gets one running checksum, with one call for each received segment. If the chunks' stated
checksums combine to that, they are right. Otherwise each Blob is read again.

A Blob in a shared file was not copied, so the sender's checksum of it still holds, unless the sender has reused the
buffer. A receive fills a buffer from its start, so the first Blob of each file would show that, and is read again.
"""

import mmap
import os
import time

from runctl.model.checksums import MIN_COMBINED_BYTES, combine_checksums, compute_crc32c
from runctl.model.chunks import Blob, Chunk
from runctl.protocol.base import MESSAGE_TYPES, Message
from runctl.transport.buffers import acquire_buffer, map_file
from runctl.transport.channel import BLOCKING_TIMEOUT_S, SocketChannel
from runctl.transport.codec import decode_blobs
from runctl.transport.frames import Frame

# A segment is still in the last-level cache when its checksum is computed.
MAX_SEGMENT_BYTES = 8 * 2**20


class BulkReceiver:
    def __init__(self, frame: Frame, descriptors: list[int], channel: SocketChannel, is_relay: bool) -> None:
        """`descriptors` are the frame's shared files. The first call of `receive_segments` closes them."""
        self.frame = frame
        # None if this process does not know the message's type.
        self.message: Message | None = None
        self._descriptors = descriptors
        self._channel = channel
        self._is_relay = is_relay
        self._body: memoryview | None = None
        self._received_size = self._checked_size = 0
        self._blobs: list[Blob] = []
        # The chunks that tile the body, if it gets a running checksum, and that checksum up to `_checked_size`.
        self._chunks: list[Chunk] = []
        self._checksum = 0

    def receive_segments(self) -> bool:
        """Return whether the message is complete. Return after about BLOCKING_TIMEOUT_S, to show the progress."""
        deadline = time.monotonic() + BLOCKING_TIMEOUT_S
        if self._body is None:
            self._body = self._decode_header()
        body, channel = self._body, self._channel
        while self._received_size < len(body) and time.monotonic() < deadline:
            end = min(self._received_size + MAX_SEGMENT_BYTES, len(body))
            self._received_size += channel.receive_bytes(body[self._received_size : end])
            if self._chunks:
                self._checksum = compute_crc32c(body[self._checked_size : self._received_size], self._checksum)
                self._checked_size = self._received_size
            if self._received_size < end:
                channel.wait_readable(len(body) - self._received_size)
        channel.set_low_water_mark(1)
        if is_complete := self._received_size == len(body):
            self._set_checksums()
        return is_complete

    def _decode_header(self) -> memoryview:
        """Return the buffer for the body."""
        try:
            files = [map_file(descriptor, mmap.PROT_READ) for descriptor in self._descriptors]
        finally:
            for descriptor in self._descriptors:
                os.close(descriptor)
        frame = self.frame
        body, self._received_size = frame.body, len(frame.body)
        if frame.missing_size:
            body = acquire_buffer(len(frame.body) + frame.missing_size, is_memory_file=self._is_relay)
            body[: len(frame.body)] = frame.body
        if message_type := MESSAGE_TYPES.get(frame.type_code):
            self.message, self._blobs, shared_blobs = decode_blobs(message_type, frame.header, body, files)
            if frame.missing_size and _can_combine_checksums(
                chunks := self.message.list_chunks(), self._blobs, len(body)
            ):
                self._chunks = chunks
            for blobs in shared_blobs:
                for blob in blobs:
                    if blob.checksum is None or blob is blobs[0]:
                        blob.checksum = compute_crc32c(blob.view)
        return body

    def _set_checksums(self) -> None:
        combined_checksum = 0
        for chunk in self._chunks:
            combined_checksum = combine_checksums(combined_checksum, chunk.checksum, len(chunk.data))
        if self._chunks and combined_checksum == self._checksum:
            for chunk in self._chunks:
                chunk.data.checksum = chunk.checksum
        else:
            for blob in self._blobs:
                blob.checksum = compute_crc32c(blob.view)


def _can_combine_checksums(chunks: list[Chunk], blobs: list[Blob], body_size: int) -> bool:
    """Return whether `chunks` are large, and tile a body that has `blobs` in that order."""
    return (
        body_size >= MIN_COMBINED_BYTES * len(chunks)
        and [id(chunk.data) for chunk in chunks] == list(map(id, blobs))
        and sum(map(len, blobs)) == body_size
        and all(0 <= chunk.checksum < 2**32 for chunk in chunks)
    )
