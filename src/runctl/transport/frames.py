"""The frame format: prefix, MAC, header, body.

The MAC covers the frame's sequence number, prefix and header, so frames cannot be forged, replayed or reordered.
The body holds only chunk data, which the checksums in the header cover. The header of a confidential message is
encrypted before its MAC is computed.
"""

import hashlib
import hmac
import struct
from collections.abc import Iterator
from enum import IntEnum

from msgspec import Struct

from runctl.protocol.base import MESSAGE_TYPES
from runctl.transport.buffers import BULK_BYTES, acquire_buffer
from runctl.transport.errors import FrameError

# header_size, body_size, type_code, call_id, kind
PREFIX = struct.Struct("<IIIQB")
MAC_SIZE = 16
HEADER_OFFSET = PREFIX.size + MAC_SIZE
MAX_FRAME_BYTES = 128 * 2**20


class FrameKind(IntEnum):
    NOTIFICATION = 0
    REQUEST = 1
    REPLY = 2
    PING = 3
    PONG = 4


class Frame(Struct, gc=False):
    kind: int
    call_id: int
    type_code: int
    header: memoryview
    body: memoryview


def start_mac(key: bytes, content: bytes = b"") -> hashlib.blake2b:
    return hashlib.blake2b(content, key=key, digest_size=MAC_SIZE)


def compute_mac(key: bytes, content: bytes) -> bytes:
    return start_mac(key, content).digest()


def _is_confidential(type_code: int) -> bool:
    return type_code in MESSAGE_TYPES and MESSAGE_TYPES[type_code].is_confidential


class FrameAuthenticator:
    """The MACs of one direction of a connection."""

    def __init__(self, key: bytes) -> None:
        self._keyed_mac = start_mac(key)
        self._cipher_key = hmac.digest(key, b"header encryption", hashlib.sha256)
        self._sequence = 0

    def _apply_cipher(self, sequence: int, header: bytes | memoryview) -> bytes:
        """Encrypt or decrypt with AES-256-CTR. Each frame has its own range of 2^64 counter blocks."""
        # Readout and storage processes exchange no confidential message, and need not load the library.
        from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

        cipher = Cipher(algorithms.AES(self._cipher_key), modes.CTR(sequence.to_bytes(8) + bytes(8)))
        return cipher.encryptor().update(header)

    def _compute_next_mac(self, prefix: bytes | memoryview, header: bytes | memoryview) -> bytes:
        mac = self._keyed_mac.copy()
        mac.update(self._sequence.to_bytes(8, "little") + prefix + header)
        self._sequence += 1
        return mac.digest()


class FrameWriter(FrameAuthenticator):
    def build_frame(
        self, kind: int, call_id: int, type_code: int, header: bytes, buffers: list[memoryview]
    ) -> list[bytes | memoryview]:
        body_size = sum(map(len, buffers)) if buffers else 0
        if len(header) + body_size > MAX_FRAME_BYTES:
            raise FrameError(f"frame size={len(header) + body_size} exceeds the limit of {MAX_FRAME_BYTES} bytes")
        if _is_confidential(type_code):
            header = self._apply_cipher(self._sequence, header)
        prefix = PREFIX.pack(len(header), body_size, type_code, call_id, kind)
        return [prefix + self._compute_next_mac(prefix, header) + header, *buffers]


class FrameReader(FrameAuthenticator):
    """An incremental parser. The remainder of a large frame is received directly into its final buffer."""

    def __init__(self, key: bytes, is_relay: bool = False) -> None:
        super().__init__(key)
        self._is_relay = is_relay
        self._partial_prefix = b""
        self._partial_frame = memoryview(b"")
        # The unfilled end of the partial frame. Receive into it, then call `advance_frame`.
        self.unfilled = memoryview(b"")
        self.is_receiving_bulk = False

    def parse_frames(self, received: memoryview) -> Iterator[Frame]:
        """Yield the complete frames in `received`. Call this only while `unfilled` is empty."""
        data = memoryview(self._partial_prefix + received)
        self._partial_prefix = b""
        while len(data) >= PREFIX.size:
            header_size, body_size, _, _, _ = PREFIX.unpack_from(data)
            # The first frame is an empty PING, so a peer that has not proved its key makes us allocate nothing.
            limit = MAX_FRAME_BYTES if self._sequence else 0
            if header_size + body_size > limit:
                raise FrameError(f"frame size={header_size + body_size} exceeds the limit of {limit} bytes")
            size = HEADER_OFFSET + header_size + body_size
            if size == len(data):
                yield self._verify_frame(data)
                return
            if size > len(data):
                self.is_receiving_bulk = body_size >= BULK_BYTES
                self._partial_frame = (
                    acquire_buffer(size, size - body_size, is_memory_file=self._is_relay)
                    if self.is_receiving_bulk
                    else memoryview(bytearray(size))
                )
                self._partial_frame[: len(data)] = data
                self.unfilled = self._partial_frame[len(data) :]
                return
            yield self._verify_frame(data[:size])
            data = data[size:]
        self._partial_prefix = bytes(data)

    def advance_frame(self, byte_count: int) -> Iterator[Frame]:
        """Account for `byte_count` bytes received into `unfilled`, and yield the frame if they complete it."""
        self.unfilled = self.unfilled[byte_count:]
        if not self.unfilled:
            frame, self.is_receiving_bulk = self._partial_frame, False
            self._partial_frame = self.unfilled = memoryview(b"")
            yield self._verify_frame(frame)

    def _verify_frame(self, data: memoryview) -> Frame:
        header_size, _, type_code, call_id, kind = PREFIX.unpack_from(data)
        body_offset = HEADER_OFFSET + header_size
        header = data[HEADER_OFFSET:body_offset]
        if not hmac.compare_digest(
            self._compute_next_mac(data[: PREFIX.size], header), data[PREFIX.size : HEADER_OFFSET]
        ):
            raise FrameError(f"frame sequence={self._sequence - 1} has a wrong MAC")
        if _is_confidential(type_code):
            header = memoryview(self._apply_cipher(self._sequence - 1, header))
        return Frame(kind, call_id, type_code, header, data[body_offset:])
