"""A stream's fragments as a pure function of its StreamTraffic and the tick.

Because any range can be computed on demand, a ring needs no memory, and the audit can regenerate every byte.
A cell is the interval between two consecutive multiples of `grid_ticks`.
"""

import hashlib
import struct
from collections.abc import Callable, Iterator
from functools import cache

from crc32c import crc32c
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from runctl.model.checksums import MIN_COMBINED_BYTES, combine_checksums
from runctl.model.chunks import INDEX_ENTRY, NO_EPOCH, Blob, Chunk
from runctl.model.ticks import Tick, to_seconds
from runctl.sim.frontend.settings import StreamTraffic

# slot, stream code, start_tick
PAYLOAD_PREFIX = struct.Struct("<IIQ")
# The prefix, and the tag that AES-GCM appends to the key stream.
MIN_PAYLOAD_BYTES = PAYLOAD_PREFIX.size + 16
# A stream with fewer bytes per cell sends fragments of about this size, and empty ones between them.
SPARSE_FRAGMENT_BYTES = 1024
# A chunk ends with the fragment that reaches this size.
CHUNK_BYTES = 2**20
NOISE_PERIOD = 65521
# Uniform bytes. Each stream reads them cyclically from its own offset, one per cell.
NOISE = hashlib.shake_128(b"runctl traffic").digest(NOISE_PERIOD)

# Returns a buffer of the given size, into which a large chunk is generated directly.
Allocator = Callable[[int], memoryview]


@cache
def _allocate_zeros(size: int) -> memoryview:
    return memoryview(bytes(size))


@cache
def _build_size_table(mean_size: float) -> list[int]:
    """Return a cell's payload size for each value of a noise byte. The sizes average `mean_size`."""
    if not mean_size:
        return [0] * 256
    count = max(1, min(256, round(256 * mean_size / SPARSE_FRAGMENT_BYTES)))
    sizes = (mean_size * 256 / count * (0.5 + (index + 0.5) / count) for index in range(count))
    return [max(MIN_PAYLOAD_BYTES, round(size)) for size in sizes] + [0] * (256 - count)


class StreamGenerator:
    def __init__(self, traffic: StreamTraffic) -> None:
        self._traffic = traffic
        self._stream_code = traffic.stream.code
        digest = hashlib.sha256(f"{traffic.seed}/{traffic.slot}/{traffic.stream}".encode()).digest()
        self._cipher = AESGCM(digest[:16])
        self._cell_offset = int.from_bytes(digest[16:20], "little")
        self._zeros = _allocate_zeros(traffic.max_fragment_bytes)
        cell_s = to_seconds(traffic.grid_ticks)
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

    def build_chunk(
        self, start_tick: int, end_tick: int, max_bytes: int, allocate: Allocator | None = None
    ) -> Chunk | None:
        """Return the fragments that start in [start_tick, end_tick), up to the one that reaches `max_bytes`."""
        extents, chunk_size = [], 0
        for extent in self._iterate_extents(start_tick, end_tick):
            extents.append(extent)
            chunk_size += extent[2] + INDEX_ENTRY.size
            if chunk_size >= max_bytes:
                break
        if not extents:
            return None
        if allocate and chunk_size >= MIN_COMBINED_BYTES * len(extents):
            data: bytes | memoryview = allocate(chunk_size)
            checksum = self._write_fragments(extents, memoryview(data))
        else:
            data = self._join_fragments(extents)
            checksum = crc32c(data)
        return Chunk(Tick(extents[0][0]), Tick(extents[-1][1]), NO_EPOCH, None, len(extents), checksum, Blob(data))

    def _join_fragments(self, extents: list[tuple[int, int, int]]) -> bytes:
        index: list[bytes] = []
        payloads: list[bytes] = []
        for start_tick, end_tick, size in extents:
            checksum = 0
            if size:
                prefix = PAYLOAD_PREFIX.pack(self._traffic.slot, self._stream_code, start_tick)
                body = self._cipher.encrypt(prefix, self._zeros[: size - MIN_PAYLOAD_BYTES], None)
                checksum = crc32c(body, crc32c(prefix))
                payloads += prefix, body
            index.append(INDEX_ENTRY.pack(end_tick, size, checksum))
        return b"".join(index + payloads)

    def _write_fragments(self, extents: list[tuple[int, int, int]], buffer: memoryview) -> int:
        """Fill `buffer` as `_join_fragments` would, and return its checksum."""
        offset = index_size = len(extents) * INDEX_ENTRY.size
        for position, (start_tick, end_tick, size) in enumerate(extents):
            payload, offset = buffer[offset : offset + size], offset + size
            if size:
                prefix = PAYLOAD_PREFIX.pack(self._traffic.slot, self._stream_code, start_tick)
                self._cipher.encrypt_into(prefix, self._zeros[: size - MIN_PAYLOAD_BYTES], None, payload[len(prefix) :])
                payload[: len(prefix)] = prefix
            checksum = crc32c(payload)
            INDEX_ENTRY.pack_into(buffer, position * INDEX_ENTRY.size, end_tick, size, checksum)
        chunk_checksum = crc32c(buffer[:index_size])
        for _, size, checksum in INDEX_ENTRY.iter_unpack(buffer[:index_size]):
            chunk_checksum = combine_checksums(chunk_checksum, checksum, size)
        return chunk_checksum

    def build_chunks(
        self, start_tick: int, end_tick: int, max_bytes: int, allocate: Allocator | None = None
    ) -> list[Chunk]:
        """Like `build_chunk`, in chunks of about CHUNK_BYTES."""
        chunks = []
        while start_tick < end_tick and (
            chunk := self.build_chunk(start_tick, end_tick, min(max_bytes, CHUNK_BYTES), allocate)
        ):
            chunks.append(chunk)
            start_tick = chunk.end_tick
            max_bytes -= len(chunk.data.view)
            if max_bytes <= 0:
                break
        return chunks

    def count_payload_bytes(self, start_tick: int, end_tick: int) -> int:
        return sum(size for _, _, size in self._iterate_extents(start_tick, end_tick))

    def _iterate_extents(self, start_tick: int, end_tick: int) -> Iterator[tuple[int, int, int]]:
        """Yield the start tick, end tick and payload size of each fragment that starts in [start_tick, end_tick)."""
        grid_ticks, max_size, base_sizes = self._traffic.grid_ticks, self._traffic.max_fragment_bytes, self._base_sizes
        cell_ticks = range(start_tick - start_tick % grid_ticks, end_tick, grid_ticks)
        for cell, cell_tick in enumerate(cell_ticks, start_tick // grid_ticks + self._cell_offset):
            sizes = self._burst_sizes if self._burst_cell_count and self._is_in_burst(cell) else base_sizes
            for ticks, injected_sizes in self._injected_sizes:
                if cell_tick in ticks:
                    sizes = injected_sizes
            size = sizes[NOISE[cell % NOISE_PERIOD]]
            if size > max_size:
                count = -(-size // max_size)
                for part in range(count):
                    part_tick = cell_tick + grid_ticks * part // count
                    if start_tick <= part_tick < end_tick:
                        yield part_tick, cell_tick + grid_ticks * (part + 1) // count, size // count
            elif cell_tick >= start_tick:
                yield cell_tick, cell_tick + grid_ticks, size

    def _is_in_burst(self, cell: int) -> bool:
        interval, position = divmod(cell, self._interval_cell_count)
        first_position = NOISE[interval % NOISE_PERIOD] * (self._interval_cell_count - self._burst_cell_count) // 255
        return 0 <= position - first_position < self._burst_cell_count
