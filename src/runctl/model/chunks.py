"""The unit that moves from a front-end to storage: consecutive fragments of one stream, or one gap record.

`Chunk.data` is `fragment_count` index entries followed by the fragments' payloads. The front-end computes the
checksum, and every later hop verifies it, so the hot path never visits single fragments.
"""

import struct
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

from runctl.model.checksums import compute_crc32c
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Epoch
from runctl.model.ticks import Tick

# A fragment's end_tick, payload size and payload CRC-32C. It starts where the previous fragment ends.
INDEX_ENTRY = struct.Struct("<QII")
NO_EPOCH = Epoch(0)
# A stored gap is a data chunk whose one entry has the size 0 and this checksum. An empty fragment's checksum is 0.
STORED_GAP_MARK = int.from_bytes(b"GAP!", "little")


class Blob:
    """A buffer that the codec carries after a message's header, without copying it."""

    __slots__ = ("checksum", "view")

    def __init__(self, buffer: bytes | bytearray | memoryview) -> None:
        self.view = memoryview(buffer)
        # The CRC-32C of `view`, if the thread that received it has computed that.
        self.checksum: int | None = None

    def compute_checksum(self) -> int:
        return compute_crc32c(self.view) if self.checksum is None else self.checksum

    def list_buffers(self) -> list[memoryview]:
        """Return the buffers to send, whose concatenation is `view`."""
        return [self.view]

    def __len__(self) -> int:
        return len(self.view)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Blob) and self.view == other.view

    def __repr__(self) -> str:
        return f"Blob({len(self)} bytes)"


class Fragment(NamedTuple):
    start_tick: Tick
    end_tick: Tick
    crc32c: int
    payload: bytes | memoryview


class Chunk(Struct, frozen=True, array_like=True, gc=False):
    start_tick: Tick
    end_tick: Tick
    # The epoch of the owner that read the chunk from the ring. A front-end sends NO_EPOCH; copies keep the value.
    epoch: Epoch
    gap_reason: GapReason | None
    fragment_count: int
    checksum: int
    data: Blob


def build_gap_chunk(gap: Gap, epoch: Epoch = NO_EPOCH) -> Chunk:
    return Chunk(gap.start_tick, gap.end_tick, epoch, gap.reason, 0, 0, Blob(b""))


def build_data_chunk(fragments: Sequence[Fragment], epoch: Epoch = NO_EPOCH) -> Chunk:
    """Pack one or more consecutive `fragments`."""
    index = [INDEX_ENTRY.pack(end_tick, len(payload), checksum) for _, end_tick, checksum, payload in fragments]
    data = b"".join([*index, *(fragment.payload for fragment in fragments)])
    return Chunk(
        fragments[0].start_tick, fragments[-1].end_tick, epoch, None, len(fragments), compute_crc32c(data), Blob(data)
    )


def build_stored_gaps(start_tick: Tick, end_tick: Tick, grid_ticks: int) -> list[Chunk]:
    """Return chunks that record a gap, and are saved and copied like fragments. So none crosses the grid."""
    ticks = [start_tick, *map(Tick, range(start_tick - start_tick % grid_ticks + grid_ticks, end_tick, grid_ticks))]
    return [build_data_chunk([Fragment(*bounds, STORED_GAP_MARK, b"")]) for bounds in pairwise([*ticks, end_tick])]


def is_stored_gap_row(size: int, end_tick: Tick, checksum: int) -> bool:
    """The arguments are of a chunk. Its data is not needed."""
    return size == INDEX_ENTRY.size and checksum == compute_crc32c(INDEX_ENTRY.pack(end_tick, 0, STORED_GAP_MARK))


def is_stored_gap(chunk: Chunk) -> bool:
    return chunk.fragment_count == 1 and is_stored_gap_row(len(chunk.data), chunk.end_tick, chunk.checksum)


def is_chunk_intact(chunk: Chunk) -> bool:
    """Check the checksum, and that the index ends at `chunk.end_tick`."""
    view = chunk.data.view
    if chunk.start_tick >= chunk.end_tick:
        return False
    if chunk.gap_reason is not None:
        return not view and chunk.fragment_count == 0
    index_size = chunk.fragment_count * INDEX_ENTRY.size
    if not 0 < index_size <= len(view) or chunk.data.compute_checksum() != chunk.checksum:
        return False
    return bool(INDEX_ENTRY.unpack_from(view, index_size - INDEX_ENTRY.size)[0] == chunk.end_tick)


def iterate_fragments(chunk: Chunk) -> Iterator[Fragment]:
    view = chunk.data.view
    offset = chunk.fragment_count * INDEX_ENTRY.size
    start_tick = chunk.start_tick
    for end_tick, size, checksum in INDEX_ENTRY.iter_unpack(view[:offset]):
        yield Fragment(start_tick, end_tick, checksum, view[offset : offset + size])
        start_tick = end_tick
        offset += size


def split_chunks(chunks: list[Chunk], group_bytes: int) -> Iterator[list[Chunk]]:
    """Yield consecutive groups, each of which ends with the chunk that reaches `group_bytes`."""
    start_index = byte_count = 0
    for end_index, chunk in enumerate(chunks, 1):
        byte_count += len(chunk.data)
        if byte_count >= group_bytes or end_index == len(chunks):
            yield chunks[start_index:end_index]
            start_index, byte_count = end_index, 0


def clip_chunk(chunk: Chunk, start_tick: Tick, end_tick: Tick) -> Chunk | None:
    """Return the part of `chunk` inside [start_tick, end_tick), or None. A fragment belongs where it starts."""
    if start_tick <= chunk.start_tick and chunk.end_tick <= end_tick:
        return chunk
    start_tick, end_tick = max(start_tick, chunk.start_tick), min(end_tick, chunk.end_tick)
    if start_tick >= end_tick:
        return None
    if chunk.gap_reason is not None:
        return build_gap_chunk(Gap(start_tick, end_tick, chunk.gap_reason), chunk.epoch)
    fragments = [fragment for fragment in iterate_fragments(chunk) if start_tick <= fragment.start_tick < end_tick]
    return build_data_chunk(fragments, chunk.epoch) if fragments else None
