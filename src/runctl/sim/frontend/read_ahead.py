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


class ReadAheadGenerator:
    def __init__(self, traffic: StreamTraffic) -> None:
        self._generator = StreamGenerator(traffic)
        self._bytes_per_s = traffic.bytes_per_s
        self._expected_chunks: dict[tuple[int, int], Future[Chunk | None]] = {}

    def build_chunks(self, start_tick: int, end_tick: int, max_bytes: int) -> list[Chunk]:
        """Return the same as `StreamGenerator.build_chunks`."""
        if min(max_bytes, self._bytes_per_s * to_seconds(end_tick - start_tick)) < CHUNK_BYTES:
            return self._generator.build_chunks(start_tick, end_tick, max_bytes)
        futures = self._submit_chunks(start_tick, end_tick, max_bytes)
        next_tick = max(futures)[1] if futures else end_tick
        self._expected_chunks = self._submit_chunks(next_tick, end_tick, max_bytes)
        return [chunk for future in futures.values() if (chunk := future.result())]

    def _submit_chunks(
        self, start_tick: int, end_tick: int, max_bytes: int
    ) -> dict[tuple[int, int], Future[Chunk | None]]:
        return {
            bounds: self._expected_chunks.get(bounds)
            or _executor.submit(self._generator.build_chunk, *bounds, CHUNK_BYTES)
            for bounds in self._generator.iterate_chunk_ranges(start_tick, end_tick, max_bytes)
        }
