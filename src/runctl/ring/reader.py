"""The reading half of a ring file. It never makes the producer wait.

Invariant: a chunk has the bytes that were published, also if the producer overwrites them before the peer has read it.
A copied chunk counts only if its fragments were not withdrawn by the end of the copy. A large fragment is not copied,
but pinned: the producer replaces pinned pages instead of writing to them, which protects what the kernel has, and the
connection is closed before the producer gets near, which discards what the kernel does not have yet.
"""

import ctypes
import weakref
from bisect import bisect_right
from dataclasses import dataclass

from runctl.model.checksums import combine_checksums, compute_crc32c
from runctl.model.chunks import INDEX_ENTRY, NO_EPOCH, Blob, Chunk, Fragment, build_data_chunk, build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import Tick
from runctl.ring.layout import COPIED_FRACTION, Descriptor, RingFile, Word
from runctl.transport.connection import Connection

# Smaller fragments are copied into a common chunk, because every later hop has a cost per chunk.
MIN_PINNED_BYTES = 2**17
CHUNK_BYTES = 2**20
# Bounds the time for which one read occupies the server.
MAX_FRAGMENT_COUNT = 4096


@dataclass(slots=True)
class Pin:
    start_position: int
    end_position: int
    # Both are None if a connection or a server has ended without a confirmation that the peer has the data.
    connection: Connection | None = None
    # The transport refers to this object until the peer has the data, or the connection is closed.
    exporter: weakref.ref[ctypes.Array[ctypes.c_ubyte]] | None = None


class RingReader:
    def __init__(self, ring: RingFile) -> None:
        self.ring = ring
        self._words = ring.words
        self._margin_bytes = int(ring.geometry.data_bytes * COPIED_FRACTION)
        self._exporter_type = ctypes.c_ubyte * ring.geometry.file_bytes
        self._pins = [Pin(self._words[Word.PINNED_START], self._words[Word.PINNED_END])]

    @property
    def sealed_tick(self) -> Tick:
        return Tick(self._words[Word.SEALED_TICK])

    @property
    def frame_ticks(self) -> int:
        return max(1, self._words[Word.FRAME_TICKS])

    def read_chunks(self, connection: Connection, start_tick: Tick, end_tick: Tick, max_bytes: int) -> list[Chunk]:
        """A ChunkSource for replies on `connection`. The result is empty if the producer has overtaken the read."""
        # In this order, the descriptors include every fragment below the sealed tick.
        end_tick = min(end_tick, self.sealed_tick)
        indexes = self._find_indexes(start_tick)
        chunks = self._build_chunks(self._list_parts(indexes, start_tick, end_tick, max_bytes), connection)
        return chunks if indexes.start >= self._words[Word.FIRST_INDEX] else []

    def read_parts(self, start_tick: Tick, end_tick: Tick, max_bytes: int) -> list[Fragment | Gap]:
        """Return copies for a cut. See `RawSource`."""
        indexes = self._find_indexes(start_tick)
        if indexes:
            start_tick = min(start_tick, Tick(self.ring.read_descriptor(indexes.start).start_tick))
        parts = [
            part if isinstance(part, Gap) else self._copy_fragment(part)
            for part in self._list_parts(indexes, start_tick, end_tick, max_bytes)
        ]
        return parts if indexes.start >= self._words[Word.FIRST_INDEX] else []

    def update_pins(self) -> None:
        """Call this more often than the producer can write half of the copied fraction of the ring."""
        tail_position, pins = self._words[Word.TAIL_POSITION], []
        for pin in self._pins:
            if pin.connection and pin.exporter and not pin.connection.is_closed:
                if pin.exporter() is None:
                    continue
                if pin.start_position < tail_position + self._margin_bytes // 2:
                    pin.connection.close(f"the peer has not read a reply whose data leaves {self.ring.path}")
            if pin.connection and pin.connection.is_closed:
                pin.connection = pin.exporter = None
            if pin.end_position > tail_position:
                pins.append(pin)
        self._pins = pins
        self._publish_pins()

    def _find_indexes(self, tick: Tick) -> range:
        """Return the fragments that end after `tick`. They are valid for as long as the first is not withdrawn.

        An overwritten descriptor has a later tick, so a search that has met one ends at or before it.
        """
        indexes = range(self._words[Word.FIRST_INDEX], self._words[Word.NEXT_INDEX])
        return range(indexes.start + bisect_right(indexes, tick, key=self._read_end_tick), indexes.stop)

    def _copy_fragment(self, descriptor: Descriptor) -> Fragment:
        offset = self.ring.get_data_offset(descriptor.position) + INDEX_ENTRY.size
        payload = bytes(self.ring.view[offset : offset + descriptor.size])
        return Fragment(Tick(descriptor.start_tick), Tick(descriptor.end_tick), descriptor.checksum, payload)

    def _read_end_tick(self, index: int) -> Tick:
        return Tick(self.ring.read_descriptor(index).end_tick)

    def _publish_pins(self) -> None:
        self._words[Word.PINNED_START] = min((pin.start_position for pin in self._pins), default=0)
        self._words[Word.PINNED_END] = max((pin.end_position for pin in self._pins), default=0)

    def _list_parts(self, indexes: range, tick: int, end_tick: int, free_bytes: int) -> list[Descriptor | Gap]:
        parts: list[Descriptor | Gap] = []
        for index in indexes[:MAX_FRAGMENT_COUNT]:
            descriptor = self.ring.read_descriptor(index)
            if descriptor.start_tick >= end_tick:
                break
            # No result can start inside a fragment.
            if descriptor.start_tick < tick:
                return parts
            if descriptor.start_tick > tick:
                parts.append(Gap(Tick(tick), Tick(descriptor.start_tick), GapReason.FRONTEND_DOWN))
            parts.append(descriptor)
            tick, free_bytes = descriptor.end_tick, free_bytes - INDEX_ENTRY.size - descriptor.size
            if free_bytes <= 0 or index - indexes.start == MAX_FRAGMENT_COUNT - 1:
                return parts
        return [*parts, Gap(Tick(tick), Tick(end_tick), GapReason.FRONTEND_DOWN)] if tick < end_tick else parts

    def _build_chunks(self, parts: list[Descriptor | Gap], connection: Connection) -> list[Chunk]:
        min_position = self._words[Word.TAIL_POSITION] + self._margin_bytes

        def is_pinned(descriptor: Descriptor) -> bool:
            return descriptor.size >= MIN_PINNED_BYTES and descriptor.position >= min_position

        pinned = [part for part in parts if isinstance(part, Descriptor) and is_pinned(part)]
        view = self._pin_records(pinned, connection) if pinned else self.ring.view
        groups: list[Chunk | list[Fragment]] = []
        group_bytes = 0
        for part in parts:
            if isinstance(part, Gap):
                groups.append(build_gap_chunk(part))
                continue
            offset = self.ring.get_data_offset(part.position)
            record = view[offset : offset + INDEX_ENTRY.size + part.size]
            start_tick, end_tick = Tick(part.start_tick), Tick(part.end_tick)
            if is_pinned(part):
                entry_checksum = compute_crc32c(INDEX_ENTRY.pack(end_tick, part.size, part.checksum))
                checksum = combine_checksums(entry_checksum, part.checksum, part.size)
                groups.append(Chunk(start_tick, end_tick, NO_EPOCH, None, 1, checksum, Blob(record)))
                continue
            fragment = Fragment(start_tick, end_tick, part.checksum, record[INDEX_ENTRY.size :])
            if groups and isinstance(groups[-1], list) and group_bytes < CHUNK_BYTES:
                groups[-1].append(fragment)
                group_bytes += len(record)
            else:
                groups.append([fragment])
                group_bytes = len(record)
        return [build_data_chunk(group) if isinstance(group, list) else group for group in groups]

    def _pin_records(self, descriptors: list[Descriptor], connection: Connection) -> memoryview:
        """Return a view of the file, whose slices the transport sends with `sendfile`."""
        exporter = self._exporter_type.from_buffer(self.ring.mapping)
        vars(exporter)["file"] = self.ring.mapping
        self._pins.append(Pin(descriptors[0].position, descriptors[-1].end_position, connection, weakref.ref(exporter)))
        self._publish_pins()
        return memoryview(exporter).cast("B")
