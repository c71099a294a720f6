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
from functools import lru_cache

from msgspec import Struct

from runctl.protocol.base import MESSAGE_TYPES
from runctl.transport.buffers import BULK_BYTES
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
    # On a local connection: the next frame refers to `call_id` shared files.
    FILES = 5


class Frame(Struct, gc=False):
    kind: int
    call_id: int
    type_code: int
    header: memoryview
    body: memoryview
    # The bytes of a bulk body that follow `body` in the stream. The caller receives them, not the parser.
    missing_size: int


def start_mac(key: bytes) -> hashlib.blake2b:
    return hashlib.blake2b(key=key, digest_size=MAC_SIZE)


# Keying a MAC costs as much as a small datagram does.
_get_keyed_mac = lru_cache(8)(start_mac)


def compute_mac(key: bytes, content: bytes) -> bytes:
    mac = _get_keyed_mac(key).copy()
    mac.update(content)
    return mac.digest()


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
        if _is_confidential(type_code):
            header = self._apply_cipher(self._sequence, header)
        prefix = PREFIX.pack(len(header), body_size, type_code, call_id, kind)
        return [prefix + self._compute_next_mac(prefix, header) + header, *buffers]


class FrameReader(FrameAuthenticator):
    """An incremental parser. The remainder of a frame is received directly into its final buffer."""

    def __init__(self, key: bytes) -> None:
        super().__init__(key)
        self._partial_prefix = b""
        self._partial_frame = memoryview(b"")
        # The unfilled end of the partial frame. Receive into it, then call `advance_frame`.
        self.unfilled = memoryview(b"")

    def parse_frames(self, received: memoryview) -> Iterator[Frame]:
        """Yield the frames in `received`, and a bulk frame with its header. `unfilled` must be empty."""
        data = memoryview(self._partial_prefix + received)
        self._partial_prefix = b""
        while len(data) >= PREFIX.size:
            header_size, body_size, _, _, _ = PREFIX.unpack_from(data)
            # The first frame is an empty PING, so a peer that has not proved its key makes us allocate nothing.
            limit = MAX_FRAME_BYTES if self._sequence else 0
            if header_size + body_size > limit:
                raise FrameError(f"frame size={header_size + body_size} exceeds the limit of {limit} bytes")
            size = HEADER_OFFSET + header_size + body_size
            required_size = size - body_size if body_size >= BULK_BYTES else size
            if len(data) < required_size:
                self._partial_frame = memoryview(bytearray(required_size))
                self._partial_frame[: len(data)] = data
                self.unfilled = self._partial_frame[len(data) :]
                return
            if len(data) <= size:
                yield self._verify_frame(data)
                return
            yield self._verify_frame(data[:size])
            data = data[size:]
        self._partial_prefix = bytes(data)

    def advance_frame(self, byte_count: int) -> Iterator[Frame]:
        """Account for `byte_count` bytes received into `unfilled`, and yield the frame if they complete it."""
        self.unfilled = self.unfilled[byte_count:]
        if not self.unfilled:
            frame = self._partial_frame
            self._partial_frame = self.unfilled = memoryview(b"")
            yield self._verify_frame(frame)

    def _verify_frame(self, data: memoryview) -> Frame:
        header_size, body_size, type_code, call_id, kind = PREFIX.unpack_from(data)
        body_offset = HEADER_OFFSET + header_size
        header = data[HEADER_OFFSET:body_offset]
        if not hmac.compare_digest(
            self._compute_next_mac(data[: PREFIX.size], header), data[PREFIX.size : HEADER_OFFSET]
        ):
            raise FrameError(f"frame sequence={self._sequence - 1} has a wrong MAC")
        if _is_confidential(type_code):
            header = memoryview(self._apply_cipher(self._sequence - 1, header))
        return Frame(kind, call_id, type_code, header, data[body_offset:], body_offset + body_size - len(data))
