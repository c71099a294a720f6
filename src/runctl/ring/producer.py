"""The writing half of a ring file.

Invariant: a fragment is published only after all its bytes, and withdrawn before any of them is overwritten. So the
file is valid at every instant, and a producer that is killed loses only the fragment that it was building.
"""

import fcntl
import mmap
import os
from pathlib import Path

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import INDEX_ENTRY
from runctl.model.formatting import format_bytes
from runctl.model.ticks import MAX_TICK, Tick
from runctl.ring.directory import RingError
from runctl.ring.layout import CONSTANTS, DESCRIPTOR, LAYOUT_VERSION, MAGIC, Counter, RingFile, RingGeometry, Word

# A reply must stay within a frame of the protocol.
MAX_PAYLOAD_BYTES = 2**25


class RingProducer:
    """It continues the ring at `path`. A ring with another geometry is replaced by an empty one."""

    def __init__(self, path: Path, geometry: RingGeometry, depth_ticks: int) -> None:
        self._lock_file = path.with_suffix(".lock").open("wb")
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            _prepare_file(path, geometry)
            self.ring = RingFile(path, populates_pages=True)
        except BaseException as error:
            self._lock_file.close()
            if isinstance(error, BlockingIOError):
                raise RingError(f"another process is writing {path}; stop it, or use another directory") from error
            raise
        self._words, self._geometry, self._depth_ticks = self.ring.words, geometry, depth_ticks
        self.max_payload_bytes = min(MAX_PAYLOAD_BYTES, geometry.data_bytes // 4)
        # Of the record that is being built. The first lap starts at `data_bytes`, so that the tail is never negative.
        self._position = geometry.data_bytes
        self.payload_bytes = self._checksum = 0
        if next_index := self._words[Word.NEXT_INDEX]:
            last = self.ring.read_descriptor(next_index - 1)
            self._position = last.end_position
            self.seal_ticks(last.end_tick)

    @property
    def sealed_tick(self) -> Tick:
        """Every earlier tick is final: it is in a fragment, or else in a gap."""
        return Tick(self._words[Word.SEALED_TICK])

    def close(self) -> None:
        self._lock_file.close()

    def increase_counter(self, counter: Counter, amount: int) -> None:
        self._words[counter] += amount

    def record_refused_lead(self, lead_ticks: int) -> None:
        self._words[Word.REFUSED_LEAD_TICKS] = max(-MAX_TICK, min(lead_ticks, MAX_TICK)) % 2**64

    def record_frame_ticks(self, frame_ticks: int) -> None:
        self._words[Word.FRAME_TICKS] = frame_ticks

    def append_payload(self, data: bytes | memoryview) -> None:
        """Extend the fragment that is being built. It may reach `max_payload_bytes`."""
        offset = self._reserve_record(len(data)) + INDEX_ENTRY.size + self.payload_bytes
        self.ring.view[offset : offset + len(data)] = data
        self._checksum = compute_crc32c(data, self._checksum)
        self.payload_bytes += len(data)

    def commit_fragment(self, start_tick: int, end_tick: int) -> None:
        """Publish the payload, which may be empty. The ticks from `sealed_tick` to `start_tick` become a gap."""
        ring, index, size = self.ring, self._words[Word.NEXT_INDEX], self.payload_bytes
        assert self.sealed_tick <= start_tick < end_tick
        INDEX_ENTRY.pack_into(ring.mapping, self._reserve_record(0), end_tick, size, self._checksum)
        # A descriptor stays unused, because a restart reads the last one even if it is withdrawn.
        if index - self._words[Word.FIRST_INDEX] >= self._geometry.descriptor_count - 1:
            self._withdraw_fragment()
        offset = ring.get_descriptor_offset(index)
        DESCRIPTOR.pack_into(ring.mapping, offset, start_tick, end_tick, self._position, size, self._checksum)
        self._words[Word.NEXT_INDEX] = index + 1
        self._words[Word.SEALED_TICK] = end_tick
        self._position += INDEX_ENTRY.size + size
        self.payload_bytes = self._checksum = 0

    def seal_ticks(self, end_tick: int) -> None:
        """Make a gap of the ticks from `sealed_tick` to `end_tick`."""
        self._words[Word.SEALED_TICK] = max(end_tick, self.sealed_tick)

    def _reserve_record(self, added_bytes: int) -> int:
        """Return the record's offset in the file. A record is contiguous, so one that would wrap is moved."""
        data_bytes, size = self._geometry.data_bytes, INDEX_ENTRY.size + self.payload_bytes
        offset = old_offset = self.ring.get_data_offset(self._position)
        if self._position % data_bytes + size + added_bytes > data_bytes:
            self._position += -self._position % data_bytes
            offset = self._geometry.data_offset
        while self._position + size + added_bytes > self._words[Word.TAIL_POSITION] + data_bytes:
            self._reclaim_block()
        if offset != old_offset and self.payload_bytes:
            self.ring.mapping.move(offset, old_offset, size)
        return offset

    def _reclaim_block(self) -> None:
        ring, words, block_bytes = self.ring, self._words, self._geometry.block_bytes
        start_position = words[Word.TAIL_POSITION]
        end_position = start_position + block_bytes
        while (
            words[Word.FIRST_INDEX] < words[Word.NEXT_INDEX]
            and ring.read_descriptor(words[Word.FIRST_INDEX]).position < end_position
        ):
            self._withdraw_fragment()
        if words[Word.PINNED_START] < end_position and start_position < words[Word.PINNED_END]:
            # A socket may still refer to these pages. It keeps them as they are, and the file gets new ones.
            offset = ring.get_data_offset(start_position)
            ring.mapping.madvise(mmap.MADV_REMOVE, offset, block_bytes)
            os.posix_fallocate(ring.mapping.descriptor, offset, block_bytes)
        words[Word.TAIL_POSITION] = end_position

    def _withdraw_fragment(self) -> None:
        index = self._words[Word.FIRST_INDEX]
        self._words[Word.FIRST_INDEX] = index + 1
        if self.ring.read_descriptor(index).end_tick > self.sealed_tick - self._depth_ticks:
            self.increase_counter(Counter.OVERWRITTEN_FRAGMENTS, 1)


def _prepare_file(path: Path, geometry: RingGeometry) -> None:
    sealed_tick = 0
    if path.exists():
        previous = RingFile(path)
        if previous.geometry == geometry:
            return
        sealed_tick = previous.words[Word.SEALED_TICK]
        del previous
        path.unlink()
    temporary_path = path.with_suffix(".new")
    descriptor = os.open(temporary_path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
    try:
        # Without this, a full file system would end the process with SIGBUS in the middle of a run.
        os.posix_fallocate(descriptor, 0, geometry.file_bytes)
        os.pwrite(descriptor, CONSTANTS.pack(MAGIC, LAYOUT_VERSION, *geometry), 0)
        os.pwrite(descriptor, sealed_tick.to_bytes(8, "little"), 8 * Word.SEALED_TICK)
        temporary_path.rename(path)
    except OSError as error:
        temporary_path.unlink()
        raise RingError(f"cannot allocate {format_bytes(geometry.file_bytes)} for {path}: {error.strerror}") from error
    finally:
        os.close(descriptor)
