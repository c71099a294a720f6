"""Generates the next part of a backlog while the previous one is being sent.

A real ring already holds its data. Without read-ahead, generating would add to the round trip of every read.
"""

from concurrent.futures import Future, ThreadPoolExecutor

from runctl.model.chunks import Chunk
from runctl.sim.frontend.generator import CHUNK_BYTES, StreamGenerator
from runctl.sim.frontend.settings import StreamTraffic

# Its thread starts with the first read-ahead, which is after every fork.
_executor = ThreadPoolExecutor(1, "read-ahead")


class ReadAheadGenerator:
    def __init__(self, traffic: StreamTraffic) -> None:
        self._generator = StreamGenerator(traffic)
        # The arguments of the expected next call of `build_chunks`, and its result.
        self._expected: tuple[tuple[int, int, int], Future[list[Chunk]]] | None = None

    def build_chunks(self, start_tick: int, end_tick: int, max_bytes: int) -> list[Chunk]:
        """Return the same as `StreamGenerator.build_chunks`."""
        expected, self._expected = self._expected, None
        chunks = []
        if expected:
            (expected_start_tick, expected_end_tick, expected_max_bytes), future = expected
            if (expected_start_tick, expected_max_bytes) == (start_tick, max_bytes):
                chunks = future.result()
            # A result that `max_bytes` ended is valid for any later `end_tick`.
            if chunks and end_tick != expected_end_tick and chunks[-1].end_tick >= min(end_tick, expected_end_tick):
                chunks = []
        chunks = chunks or self._generator.build_chunks(start_tick, end_tick, max_bytes)
        if chunks and chunks[-1].end_tick < end_tick and max_bytes >= CHUNK_BYTES:
            arguments = (chunks[-1].end_tick, end_tick, max_bytes)
            self._expected = arguments, _executor.submit(self._generator.build_chunks, *arguments)
        return chunks
