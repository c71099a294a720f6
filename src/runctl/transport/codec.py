"""MessagePack encoding in which each Blob is replaced by its length and carried after the header.

Between the processes of one server, a Blob in a memory file is replaced by [file index, offset, length, checksum]
instead. The checksum is nil unless the sender has computed it from that memory.
"""

from collections.abc import Sequence
from typing import TypeVar

import msgspec

from runctl.model.chunks import Blob
from runctl.transport.buffers import MemoryFile, find_file_span
from runctl.transport.errors import FrameError

ValueT = TypeVar("ValueT")

# Copying a smaller Blob costs less than mapping its file.
MIN_SHARED_BYTES = 2**17
MAX_SHARED_FILE_COUNT = 32


class SharedBlobs:
    """The Blobs of one message that the receiver maps."""

    def __init__(self) -> None:
        self.files: list[MemoryFile] = []
        self.views: list[memoryview] = []

    def add_blob(self, blob: Blob) -> tuple[int, int, int, int | None] | None:
        """Return the reference that replaces `blob`, or None if it must be carried in the body."""
        if len(blob) < MIN_SHARED_BYTES or (span := find_file_span(blob.view)) is None:
            return None
        if span.file not in self.files:
            if len(self.files) == MAX_SHARED_FILE_COUNT:
                return None
            self.files.append(span.file)
        self.views.append(blob.view)
        return self.files.index(span.file), span.offset, span.size, blob.checksum


def encode_value(value: object, shared: SharedBlobs | None = None) -> tuple[bytes, list[memoryview]]:
    """Return the header, and the buffers whose concatenation is the body."""
    buffers: list[memoryview] = []

    def detach_blob(blob: Blob) -> object:
        if shared and (reference := shared.add_blob(blob)):
            return reference
        size = len(blob)
        if size:
            buffers.extend(blob.list_buffers())
        return size

    return msgspec.msgpack.encode(value, enc_hook=detach_blob), buffers


def decode_value(value_type: type[ValueT], header: bytes | memoryview, body: memoryview) -> ValueT:
    """Decode a value whose Blobs are views of `body`. Raise FrameError if it is malformed."""
    return decode_blobs(value_type, header, body, ())[0]


def decode_blobs(
    value_type: type[ValueT], header: bytes | memoryview, body: memoryview, files: Sequence[memoryview]
) -> tuple[ValueT, list[Blob], list[list[Blob]]]:
    """Return the value, its Blobs that tile a prefix of `body`, and those in each of `files`. No data is read."""
    body_offset = 0
    body_blobs: list[Blob] = []
    shared_blobs: list[list[Blob]] = [[] for _ in files]

    def attach_blob(_: type, size: object) -> Blob:
        nonlocal body_offset
        if files and type(size) is list:
            blob = _resolve_reference(size, files)
            shared_blobs[size[0]].append(blob)
            return blob
        if type(size) is not int or not 0 <= size <= len(body) - body_offset:
            raise ValueError(f"blob size={size!r} does not fit in the {len(body) - body_offset} remaining body bytes")
        body_offset += size
        body_blobs.append(Blob(body[body_offset - size : body_offset]))
        return body_blobs[-1]

    try:
        return msgspec.msgpack.decode(header, type=value_type, dec_hook=attach_blob), body_blobs, shared_blobs
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed {value_type.__name__}: {error}") from error


def _resolve_reference(reference: list[int], files: Sequence[memoryview]) -> Blob:
    if len(reference) == 4 and (reference[3] is None or type(reference[3]) is int):
        # Another type than int raises TypeError, which the decoder reports like ValueError.
        index, offset, size, checksum = reference
        if 0 <= index < len(files) and 0 <= offset <= offset + size <= len(files[index]):
            blob = Blob(files[index][offset : offset + size])
            blob.checksum = checksum
            return blob
    raise ValueError(f"blob reference={reference!r} is outside the files, whose sizes are {list(map(len, files))}")
