"""Generates the chunks of a large read in parallel, and those of the next read while this one is being sent.

A real ring already holds its data. Without read-ahead, generating would add to the round trip of every read.
"""

from concurrent.futures import Future, ThreadPoolExecutor

from runctl.model.chunks import Chunk
from runctl.model.ticks import to_seconds
from runctl.sim.frontend.generator import CHUNK_BYTES, StreamGenerator
from runctl.sim.frontend.settings import StreamTraffic

# Its threads start with the first large read, which is after every fork.
_executor = ThreadPoolExecutor(3, "read-ahead")

# By tick range.
ChunkFutures = dict[tuple[int, int], Future[Chunk | None]]


class ReadAheadGenerator:
    def __init__(self, traffic: StreamTraffic) -> None:
        self._generator = StreamGenerator(traffic)
        self._bytes_per_s = traffic.bytes_per_s
        self._expected_chunks: Future[ChunkFutures] | None = None

    def build_chunks(self, start_tick: int, end_tick: int, max_bytes: int) -> list[Chunk]:
        """Return the same as `StreamGenerator.build_chunks`."""
        if min(max_bytes, self._bytes_per_s * to_seconds(end_tick - start_tick)) < 2 * CHUNK_BYTES:
            return self._generator.build_chunks(start_tick, end_tick, max_bytes)
        futures = self._submit_chunks(start_tick, end_tick, max_bytes, self._expected_chunks.result() if self._expected_chunks else {})
        chunks = [chunk for future in futures.values() if (chunk := future.result())]
        # One task starts the others, because this thread would otherwise compete with them before it has replied.
        has_more = chunks and chunks[-1].end_tick < end_tick
        self._expected_chunks = _executor.submit(self._submit_chunks, chunks[-1].end_tick, end_tick, max_bytes, {}) if has_more else None
        return chunks

    def _submit_chunks(self, start_tick: int, end_tick: int, max_bytes: int, submitted: ChunkFutures) -> ChunkFutures:
        return {
            bounds: submitted.get(bounds) or _executor.submit(self._generator.build_chunk, *bounds, CHUNK_BYTES)
            for bounds in self._generator.iterate_chunk_ranges(start_tick, end_tick, max_bytes)
        }
