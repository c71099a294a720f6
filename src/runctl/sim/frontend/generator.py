"""A stream's fragments as a pure function of its StreamTraffic and the tick.

Because any range can be computed on demand, a ring needs no memory, and the audit can regenerate every byte.
A cell is the interval between two consecutive multiples of `grid_ticks`.

A payload is its prefix, a key stream that depends on that prefix, and in a large payload a range of the constant noise.
"""

import hashlib
import struct
from collections.abc import Iterator
from functools import cache

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from runctl.model.checksums import combine_checksums, compute_crc32c
from runctl.model.chunks import INDEX_ENTRY, NO_EPOCH, Blob, Chunk
from runctl.model.ticks import Tick, to_seconds
from runctl.sim.frontend import noise
from runctl.sim.frontend.settings import StreamTraffic

# slot, stream code, start_tick
PAYLOAD_PREFIX = struct.Struct("<IIQ")
# The prefix, and the tag that AES-GCM appends to the key stream.
MIN_PAYLOAD_BYTES = PAYLOAD_PREFIX.size + 16
# A stream with fewer bytes per cell sends fragments of about this size, and empty ones between them.
SPARSE_FRAGMENT_BYTES = 1024
# A chunk ends with the fragment that reaches this size.
CHUNK_BYTES = 2**20
RANDOM_PERIOD = 65521
# Uniform bytes. Each stream reads them cyclically from its own offset, one per cell.
RANDOM_VALUES = hashlib.shake_128(b"runctl traffic").digest(RANDOM_PERIOD)
# With `max_fragment_ticks`, a payload up to this size takes its bytes from RANDOM_VALUES. The cipher would be half of
# its cost, and a look-back on `lab` has three million of them.
MAX_SHORT_BYTES = 1024
ZEROS = memoryview(bytes(noise.MIN_PAYLOAD_BYTES))

# A fragment's start tick, end tick and payload size, and its position in an endless repetition of the noise.
Extent = tuple[int, int, int, int]


class ScatteredBlob(Blob):
    """The concatenation of several buffers, which are sent without being joined. Reading `view` joins them."""

    __slots__ = ("_buffers", "_size")

    def __init__(self, buffers: list[memoryview]) -> None:
        self._buffers, self._size, self.checksum = buffers, sum(map(len, buffers)), None

    def __getattr__(self, name: str) -> memoryview:
        if name != "view":
            raise AttributeError(name)
        self.view = memoryview(b"".join(self._buffers))
        return self.view

    def __len__(self) -> int:
        return self._size

    def list_buffers(self) -> list[memoryview]:
        return self._buffers


@cache
def _build_size_table(mean_size: float) -> list[int]:
    """Return a cell's payload size for each value of a random byte. The sizes average `mean_size`."""
    if not mean_size:
        return [0] * 256
    count = max(1, min(256, round(256 * mean_size / SPARSE_FRAGMENT_BYTES)))
    sizes = (mean_size * 256 / count * (0.5 + (index + 0.5) / count) for index in range(count))
    return [max(MIN_PAYLOAD_BYTES, round(size)) for size in sizes] + [0] * (256 - count)


class StreamGenerator:
    def __init__(self, traffic: StreamTraffic, read_noise: noise.NoiseReader = noise.read_cached_noise) -> None:
        self._traffic = traffic
        self._read_noise = read_noise
        self._stream_code = traffic.stream.code
        digest = hashlib.sha256(f"{traffic.seed}/{traffic.slot}/{traffic.stream}".encode()).digest()
        self._cipher = AESGCM(digest[:16])
        self._cell_offset = int.from_bytes(digest[16:20], "little")
        cell_s = to_seconds(traffic.grid_ticks)
        self._min_part_count = -(-traffic.grid_ticks // (traffic.max_fragment_ticks or traffic.grid_ticks))
        factor, self._burst_cell_count, self._interval_cell_count = 1.0, 0, 1
        if burst := traffic.burst:
            factor = burst.factor
            self._burst_cell_count = max(1, round(burst.duration_s / cell_s))
            self._interval_cell_count = max(1, round(burst.interval_s / cell_s))
        burst_fraction = self._burst_cell_count / self._interval_cell_count
        base_size = traffic.bytes_per_s * cell_s / (1 + (factor - 1) * burst_fraction)
        self._base_sizes = _build_size_table(base_size)
        self._burst_sizes = _build_size_table(base_size * factor)
        self._injected_sizes = [
            (range(burst.start_tick, burst.end_tick), _build_size_table(traffic.bytes_per_s * cell_s * burst.factor))
            for burst in traffic.injected_bursts
        ]

    def preload_noise(self) -> None:
        """Load the noise now if a fragment may need it, so that no `build_chunk` call has to."""
        if min(max(self._burst_sizes), self._traffic.max_fragment_bytes) >= noise.MIN_PAYLOAD_BYTES:
            noise.load_noise()

    def build_chunk(self, start_tick: int, end_tick: int, max_bytes: int) -> Chunk | None:
        """Return the fragments that start in [start_tick, end_tick), up to the one that reaches `max_bytes`."""
        index: list[bytes] = []
        parts: list[bytes | memoryview] = []
        chunk_size, has_noise, first_tick = 0, False, None
        slot, max_short_size = self._traffic.slot, MAX_SHORT_BYTES if self._min_part_count > 1 else 0
        for fragment_tick, last_tick, size, noise_position in self._iterate_extents(start_tick, end_tick):
            first_tick, checksum = fragment_tick if first_tick is None else first_tick, 0
            if 0 < size <= max_short_size:
                offset = (noise_position + self._cell_offset) % (RANDOM_PERIOD - MAX_SHORT_BYTES)
                head = PAYLOAD_PREFIX.pack(slot, self._stream_code, fragment_tick)
                head += RANDOM_VALUES[offset : offset + size - PAYLOAD_PREFIX.size]
                checksum = compute_crc32c(head)
                parts.append(head)
            elif size:
                prefix = PAYLOAD_PREFIX.pack(slot, self._stream_code, fragment_tick)
                noise_size = _floor_to_page(size - MIN_PAYLOAD_BYTES) if size >= noise.MIN_PAYLOAD_BYTES else 0
                head = prefix + self._cipher.encrypt(prefix, ZEROS[: size - noise_size - MIN_PAYLOAD_BYTES], None)
                checksum = compute_crc32c(head)
                parts.append(head)
                if noise_size:
                    offset = _floor_to_page(noise_position % (noise.NOISE_BYTES - self._traffic.max_fragment_bytes))
                    noise_range, checksum = self._read_noise(offset, noise_size, checksum)
                    parts.append(noise_range)
                    has_noise = True
            index.append(INDEX_ENTRY.pack(last_tick, size, checksum))
            chunk_size += size + INDEX_ENTRY.size
            if chunk_size >= max_bytes:
                break
        if first_tick is None:
            return None
        if has_noise:
            data: Blob = ScatteredBlob([memoryview(part) for part in (b"".join(index), *parts)])
            checksum = _combine_index_checksums(b"".join(index))
        else:
            data = Blob(b"".join([*index, *parts]))
            checksum = data.compute_checksum()
        return Chunk(Tick(first_tick), Tick(last_tick), NO_EPOCH, None, len(index), checksum, data)

    def build_chunks(self, start_tick: int, end_tick: int, max_bytes: int) -> list[Chunk]:
        """Like `build_chunk`, in chunks of about CHUNK_BYTES."""
        chunks = []
        while start_tick < end_tick and (chunk := self.build_chunk(start_tick, end_tick, min(max_bytes, CHUNK_BYTES))):
            chunks.append(chunk)
            start_tick = chunk.end_tick
            max_bytes -= len(chunk.data)
            if max_bytes <= 0:
                break
        return chunks

    def count_payload_bytes(self, start_tick: int, end_tick: int) -> int:
        return sum(extent[2] for extent in self._iterate_extents(start_tick, end_tick))

    def estimate_window_bytes(self, start_tick: int, end_tick: int) -> float:
        """Count each fragment in proportion to its ticks in [start_tick, end_tick)."""
        extents = self._iterate_extents(self.find_fragment_start(start_tick), end_tick)
        return sum(
            size * (min(end, end_tick) - max(start, start_tick)) / (end - start) for start, end, size, _ in extents
        )

    def find_fragment_start(self, tick: int) -> int:
        """Return the start of the fragment that contains `tick`."""
        *_, extent = self._iterate_extents(tick - tick % self._traffic.grid_ticks, tick + 1)
        return extent[0]

    def _iterate_extents(self, start_tick: int, end_tick: int) -> Iterator[Extent]:
        """Yield the fragments that start in [start_tick, end_tick)."""
        grid_ticks, max_size, base_sizes = self._traffic.grid_ticks, self._traffic.max_fragment_bytes, self._base_sizes
        cell_ticks = range(start_tick - start_tick % grid_ticks, end_tick, grid_ticks)
        for cell, cell_tick in enumerate(cell_ticks, start_tick // grid_ticks + self._cell_offset):
            sizes = self._burst_sizes if self._burst_cell_count and self._is_in_burst(cell) else base_sizes
            for ticks, injected_sizes in self._injected_sizes:
                if cell_tick in ticks:
                    sizes = injected_sizes
            size = sizes[RANDOM_VALUES[cell % RANDOM_PERIOD]]
            # Cells are as far apart in the noise as the largest one is long, so no bytes repeat until it wraps around.
            noise_position = cell * sizes[-1]
            if size > max_size or (size and self._min_part_count > 1):
                count = max(-(-size // max_size), self._min_part_count)
                part_size = max(MIN_PAYLOAD_BYTES, size // count)
                for part in range(max(0, (start_tick - cell_tick) * count // grid_ticks), count):
                    part_tick = cell_tick + grid_ticks * part // count
                    if start_tick <= part_tick < end_tick:
                        part_end_tick = cell_tick + grid_ticks * (part + 1) // count
                        yield part_tick, part_end_tick, part_size, noise_position + part_size * part
            elif cell_tick >= start_tick:
                yield cell_tick, cell_tick + grid_ticks, size, noise_position

    def _is_in_burst(self, cell: int) -> bool:
        interval, position = divmod(cell, self._interval_cell_count)
        idle_cell_count = self._interval_cell_count - self._burst_cell_count
        first_position = RANDOM_VALUES[interval % RANDOM_PERIOD] * idle_cell_count // 255
        return 0 <= position - first_position < self._burst_cell_count


def _floor_to_page(size: int) -> int:
    return size - size % noise.NOISE_PAGE_BYTES


def _combine_index_checksums(index: bytes) -> int:
    """Return the checksum of the chunk whose index this is."""
    checksum = compute_crc32c(index)
    for _, size, fragment_checksum in INDEX_ENTRY.iter_unpack(index):
        checksum = combine_checksums(checksum, fragment_checksum, size)
    return checksum
