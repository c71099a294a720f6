"""One stream's ring as a file in shared memory. docs/ring-layout.md specifies it.

Indexes and positions only grow, and select their entry or byte modulo the size of the table or the data area. Every
field that changes has one writer, and is one aligned 64-bit word.
"""

import math
import mmap
import os
import struct
import weakref
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from runctl.model.chunks import INDEX_ENTRY
from runctl.model.formats import check_format_version
from runctl.model.frontend_settings import FrontendSettings
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_seconds
from runctl.ring.directory import RingError
from runctl.transport.buffers import MemoryFile

MAGIC = b"RCTLRING"
LAYOUT_VERSION = 1
HEADER_BYTES = 4096
# magic, version, and the fields of RingGeometry
CONSTANTS = struct.Struct("<8s6Q")
# start_tick, end_tick, position, payload size, payload CRC-32C
DESCRIPTOR = struct.Struct("<QQQII")

MIN_DATA_BYTES = 2**20
MAX_BLOCK_BYTES = 2**21
# Beyond its depth, a ring holds this much data that is not readable yet, or has expired and is still being sent.
SLACK_S = 1.0
# The server sends without a copy only from outside the fraction of the data area that is overwritten next.
COPIED_FRACTION = 1 / 8
# A missing frame costs up to two descriptors. Every table has one per large frame, and up to a limit one per small one.
LARGE_FRAME_BYTES, SMALL_FRAME_BYTES, MAX_SMALL_FRAME_COUNT = 2048, 64, 2**19


class Word(IntEnum):
    """The index of each changing word of the header. Each writer has cache lines of its own."""

    SEALED_TICK = 8
    NEXT_INDEX = 9
    FIRST_INDEX = 10
    TAIL_POSITION = 11
    # The tick of the latest late or early frame minus the clock, in two's complement.
    REFUSED_LEAD_TICKS = 12
    FRAME_TICKS = 13
    # The server writes these two.
    PINNED_START = 16
    PINNED_END = 17


class Counter(IntEnum):
    """The index of each of the producer's counters in the header."""

    ACCEPTED_FRAMES = 24
    LATE_FRAMES = 25
    DUPLICATE_FRAMES = 26
    EARLY_FRAMES = 27
    OVERSIZED_FRAMES = 28
    GAP_TICKS = 29
    OVERWRITTEN_FRAGMENTS = 30


class Descriptor(NamedTuple):
    start_tick: int
    end_tick: int
    # Of the record: an INDEX_ENTRY and the payload, which together are the data of a chunk with one fragment.
    position: int
    size: int
    checksum: int

    @property
    def end_position(self) -> int:
        return self.position + INDEX_ENTRY.size + self.size


class RingGeometry(NamedTuple):
    grid_ticks: int
    descriptor_count: int
    # The unit in which the producer reclaims the data area. The next two are multiples of it.
    block_bytes: int
    data_offset: int
    data_bytes: int

    @property
    def file_bytes(self) -> int:
        return self.data_offset + self.data_bytes

    def is_valid(self) -> bool:
        return (
            all(self)
            and self.block_bytes % mmap.PAGESIZE == self.data_offset % self.block_bytes == 0
            and self.data_bytes % self.block_bytes == 0
            and HEADER_BYTES + DESCRIPTOR.size * self.descriptor_count <= self.data_offset
        )


def compute_geometry(settings: FrontendSettings, stream: Stream) -> RingGeometry:
    duration_s = (settings.ring_depth_s + SLACK_S) / (1 - COPIED_FRACTION)
    interval_count = math.ceil(duration_s / to_seconds(settings.get_fragment_ticks(stream)))
    data_bytes = max(MIN_DATA_BYTES, int(duration_s * settings.get_rate(stream)) + INDEX_ENTRY.size * interval_count)
    block_bytes = max(mmap.PAGESIZE, min(MAX_BLOCK_BYTES, 1 << (data_bytes // 128).bit_length()))
    frame_count = max(data_bytes // LARGE_FRAME_BYTES, min(data_bytes // SMALL_FRAME_BYTES, MAX_SMALL_FRAME_COUNT))
    descriptor_count = 4 * interval_count + frame_count
    table_end = HEADER_BYTES + DESCRIPTOR.size * descriptor_count
    data_offset, data_bytes = (size + -size % block_bytes for size in (table_end, data_bytes))
    return RingGeometry(settings.grid_ticks, descriptor_count, block_bytes, data_offset, data_bytes)


def read_geometry(descriptor: int, path: Path) -> RingGeometry:
    magic, version, *fields = CONSTANTS.unpack(os.pread(descriptor, CONSTANTS.size, 0).ljust(CONSTANTS.size))
    if magic != MAGIC:
        raise RingError(f"{path} is not a ring: it does not start with {MAGIC.decode()}")
    check_format_version(version, LAYOUT_VERSION, path)
    geometry, file_bytes = RingGeometry(*fields), os.fstat(descriptor).st_size
    if not geometry.is_valid() or geometry.file_bytes != file_bytes:
        raise RingError(f"{path} has {file_bytes} bytes, and an invalid header: {geometry}")
    return geometry


class RingFile:
    """The mapping and its descriptor stay open until the last view of them is released."""

    def __init__(self, path: Path, *, populates_pages: bool = False) -> None:
        self.path = path
        descriptor = os.open(path, os.O_RDWR)
        try:
            self.geometry = read_geometry(descriptor, path)
            flags = mmap.MAP_SHARED | (mmap.MAP_POPULATE if populates_pages else 0)
            self.mapping = MemoryFile(descriptor, self.geometry.file_bytes, flags=flags)
        except BaseException:
            os.close(descriptor)
            raise
        self.mapping.descriptor = descriptor
        weakref.finalize(self.mapping, os.close, descriptor)
        self.words = memoryview(self.mapping)[:HEADER_BYTES].cast("Q")
        self.view = memoryview(self.mapping)

    def get_descriptor_offset(self, index: int) -> int:
        return HEADER_BYTES + DESCRIPTOR.size * (index % self.geometry.descriptor_count)

    def get_data_offset(self, position: int) -> int:
        return self.geometry.data_offset + position % self.geometry.data_bytes

    def read_descriptor(self, index: int) -> Descriptor:
        return Descriptor._make(DESCRIPTOR.unpack_from(self.mapping, self.get_descriptor_offset(index)))

    def read_refused_lead(self) -> int:
        return (self.words[Word.REFUSED_LEAD_TICKS] + 2**63) % 2**64 - 2**63

    def read_counters(self) -> dict[str, int]:
        return {counter.name.lower(): self.words[counter] for counter in Counter}
