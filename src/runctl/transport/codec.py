"""MessagePack encoding in which each Blob is replaced by its length and carried after the header."""

from typing import TypeVar

import msgspec
from crc32c import crc32c

from runctl.model.checksums import MIN_COMBINED_BYTES, combine_checksums
from runctl.model.chunks import Blob, Chunk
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
    blobs: list[Blob] = []

    def attach_blob(_: type, size: object) -> Blob:
        nonlocal offset
        if type(size) is not int or not 0 <= size <= len(body) - offset:
            raise ValueError(f"blob size={size!r} does not fit in the {len(body) - offset} remaining body bytes")
        offset += size
        blobs.append(Blob(body[offset - size : offset]))
        return blobs[-1]

    try:
        value = msgspec.msgpack.decode(header, type=value_type, dec_hook=attach_blob)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed {value_type.__name__}: {error}") from error
    if with_checksums:
        if len(body) >= MIN_COMBINED_BYTES * len(blobs) > 0:
            confirm_checksums(list_chunks(value), body)
        for blob in blobs:
            blob.checksum = blob.compute_checksum()
    return value


def list_chunks(value: object) -> list[Chunk]:
    if isinstance(value, Chunk):
        return [value] if value.data else []
    fields = msgspec.structs.astuple(value) if isinstance(value, msgspec.Struct) else value
    return [chunk for field in fields for chunk in list_chunks(field)] if isinstance(fields, list | tuple) else []


def confirm_checksums(chunks: list[Chunk], body: memoryview) -> None:
    """Accept the checksums of `chunks` if they combine to that of `body`, which releases the GIL only once."""
    combined_checksum = size = 0
    for chunk in chunks:
        combined_checksum = combine_checksums(combined_checksum, chunk.checksum % 2**32, len(chunk.data))
        size += len(chunk.data)
    if size == len(body) and combined_checksum == crc32c(body):
        for chunk in chunks:
            chunk.data.checksum = chunk.checksum % 2**32
