"""Generates the chunks of a large read in parallel, and those of the next read while this one is being sent.

A real ring already holds its data. Without read-ahead, generating would add to the round trip of every read.
"""

from concurrent.futures import Future, ThreadPoolExecutor

from runctl.model.chunks import Chunk
from runctl.model.ticks import to_seconds
from runctl.sim.frontend.generator import CHUNK_BYTES, StreamGenerator
from runctl.sim.frontend.settings import StreamTraffic

# A reader may stripe a stream over several connections.
MAX_EXPECTED_READ_COUNT = 4
# Its threads start with the first large read, which is after every fork.
_executor = ThreadPoolExecutor(4, "read-ahead")

# By tick range.
ChunkFutures = dict[tuple[int, int], Future[Chunk | None]]


class ReadAheadGenerator:
    def __init__(self, traffic: StreamTraffic) -> None:
        self._generator = StreamGenerator(traffic)
        self._bytes_per_s = traffic.bytes_per_s
        # By start tick.
        self._expected_reads: dict[int, Future[ChunkFutures]] = {}

    def build_chunks(self, start_tick: int, end_tick: int, max_bytes: int) -> list[Chunk]:
        """Return the same as `StreamGenerator.build_chunks`."""
        if min(max_bytes, self._bytes_per_s * to_seconds(end_tick - start_tick)) < 2 * CHUNK_BYTES:
            return self._generator.build_chunks(start_tick, end_tick, max_bytes)
        expected = self._expected_reads.pop(start_tick, None)
        futures = self._submit_chunks(start_tick, end_tick, max_bytes, expected.result() if expected else {})
        chunks = [chunk for future in futures.values() if (chunk := future.result())]
        # One task starts the others, because this thread would otherwise compete with them before it has replied.
        if chunks and (next_tick := chunks[-1].end_tick) < end_tick:
            self._expected_reads[next_tick] = _executor.submit(self._submit_chunks, next_tick, end_tick, max_bytes, {})
        if len(self._expected_reads) > MAX_EXPECTED_READ_COUNT:
            del self._expected_reads[next(iter(self._expected_reads))]
        return chunks

    def _submit_chunks(self, start_tick: int, end_tick: int, max_bytes: int, submitted: ChunkFutures) -> ChunkFutures:
        return {
            bounds: submitted.get(bounds) or _executor.submit(self._generator.build_chunk, *bounds, CHUNK_BYTES)
            for bounds in self._generator.iterate_chunk_ranges(start_tick, end_tick, max_bytes)
        }
