"""MessagePack encoding in which each Blob is replaced by its length and carried after the header."""

from typing import TypeVar

import msgspec

from runctl.model.chunks import Blob
from runctl.transport.errors import FrameError

ValueT = TypeVar("ValueT")


def encode_value(value: object) -> tuple[bytes, list[memoryview]]:
    """Return the header, and the buffers whose concatenation is the body."""
    buffers: list[memoryview] = []

    def detach_blob(blob: Blob) -> int:
        size = len(blob.view)
        if size:
            buffers.append(blob.view)
        return size

    return msgspec.msgpack.encode(value, enc_hook=detach_blob), buffers


def decode_value(
    value_type: type[ValueT], header: bytes | memoryview, body: memoryview, *, with_checksums: bool = False
) -> ValueT:
    """Decode a value whose Blobs are views of `body`. Raise FrameError if it is malformed."""
    offset = 0

    def attach_blob(_: type, size: object) -> Blob:
        nonlocal offset
        if type(size) is not int or not 0 <= size <= len(body) - offset:
            raise ValueError(f"blob size={size!r} does not fit in the {len(body) - offset} remaining body bytes")
        offset += size
        blob = Blob(body[offset - size : offset])
        if with_checksums:
            blob.checksum = blob.compute_checksum()
        return blob

    try:
        return msgspec.msgpack.decode(header, type=value_type, dec_hook=attach_blob)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed {value_type.__name__}: {error}") from error
