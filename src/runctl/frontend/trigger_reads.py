"""Keeps reads of the trigger streams from a front-end that cannot cut, to which they would be malformed requests.

It holds no decisions, so its trigger streams are empty, and every reader derives the same fragments for them.
"""

from msgspec.structs import replace

from runctl.model.chunks import Chunk
from runctl.model.identifiers import TRIGGER_STREAMS
from runctl.model.sparse_chunks import build_empty_chunks
from runctl.protocol.frontend import RingData, RingRead

# Bounds the work for a reply whose ticks are wrong.
MAX_EMPTY_BYTES = 2**16


class TriggerReadFilter:
    def __init__(self) -> None:
        self._can_cut = False

    def select_reads(self, reads: list[RingRead]) -> list[RingRead]:
        return reads if self._can_cut else [read for read in reads if read.stream not in TRIGGER_STREAMS]

    def record_failure(self) -> None:
        """Another front-end may have taken the address."""
        self._can_cut = False

    def complete_reply(
        self, reads: list[RingRead], sent_reads: list[RingRead], reply: RingData, grid_ticks: int
    ) -> RingData:
        """Return `reply`, which answers `sent_reads`, with a result for each of `reads`, unless it is invalid."""
        self._can_cut = isinstance(reply, RingData) and reply.can_cut
        if len(reads) == len(sent_reads) or not isinstance(reply, RingData) or len(reply.results) != len(sent_reads):
            return reply
        sent_results = iter(reply.results)
        results = [
            _build_result(read, reply, grid_ticks) if read.stream in TRIGGER_STREAMS else next(sent_results)
            for read in reads
        ]
        return replace(reply, results=results)


def _build_result(read: RingRead, reply: RingData, grid_ticks: int) -> list[Chunk]:
    start_tick, end_tick = max(read.start_tick, reply.oldest_tick), min(read.end_tick, reply.newest_tick)
    # With an empty result, the reader asks again.
    if reply.can_cut or not 0 <= start_tick < end_tick:
        return []
    return list(build_empty_chunks(start_tick, end_tick, grid_ticks, min(read.max_bytes, MAX_EMPTY_BYTES)))
