"""The requests in flight to one front-end, and what becomes of their results."""

import math
from collections.abc import Iterator
from itertools import groupby
from operator import attrgetter

from msgspec import Struct

from runctl.frontend.status import FrontendStatus
from runctl.log.batches import MAX_BATCH_BYTES, BatchPart, queue_parts
from runctl.model.chunks import Chunk, is_stored_gap, split_chunks
from runctl.model.gaps import Gap
from runctl.model.identifiers import FRONTEND_STREAMS, Address
from runctl.model.ticks import Tick, floor_to_grid, to_seconds
from runctl.protocol.frontend import MAX_LATENCY_TICKS, RingData, RingRead
from runctl.readout.core.actions import RingRequest
from runctl.readout.core.claims import ReadCandidate
from runctl.readout.core.events import Instant
from runctl.readout.core.groups import MAX_READ_STEP_BYTES, MIN_READ_STEP_BYTES
from runctl.readout.core.log_capture import GroupRead, LogCapture
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.core.slot_table import SlotTable

MAX_REPLY_BYTES = MAX_READ_STEP_BYTES
# While a request in flight to a front-end is at least this large, a backlog gets one more connection.
MIN_STRIPED_REPLY_BYTES = MAX_REPLY_BYTES // 4
MAX_CONNECTION_COUNT = 6
# A read allows this multiple of its expected size, so that an uneven rate seldom cuts it short.
READ_SIZE_MARGIN = 1.5
# Each message costs about a millisecond in every process. So up to this size, one grid interval is one read and one
# batch, even if it has INTERVAL_SIZE_MARGIN times its expected size.
MAX_INTERVAL_BYTES = 56 * 2**20
INTERVAL_SIZE_MARGIN = 3

_get_gap_reason = attrgetter("gap_reason")


class PendingRequest(Struct, frozen=True):
    # For each `RingRead`, in order.
    reads: list[tuple[CapturedSlot, LogCapture, GroupRead]]
    # The expected size of the reply.
    byte_count: float
    start: Instant


def split_data_chunks(chunks: list[Chunk], min_bytes: int = 0) -> Iterator[list[Chunk] | Gap]:
    """Yield the gaps among the consecutive `chunks`, and the data between them in pieces.

    A piece has about MAX_BATCH_BYTES, or `min_bytes` if that is more.
    """
    for reason, consecutive in groupby(chunks, key=_get_gap_reason):
        run = list(consecutive)
        if reason:
            yield Gap(run[0].start_tick, run[-1].end_tick, reason)
        else:
            yield from split_chunks(run, max(MAX_BATCH_BYTES, min_bytes))


class FrontendReader:
    def __init__(self, address: Address, slots: SlotTable) -> None:
        self._address = address
        self._slots = slots
        self.status = FrontendStatus()
        # By connection index.
        self.requests: dict[int, PendingRequest] = {}
        # How far the ring's newest tick was behind the present in the latest reply.
        self.lag_s = 0.0

    @property
    def captures(self) -> list[CapturedSlot]:
        return self._slots.captures_by_frontend.get(self._address, [])

    @property
    def is_reading(self) -> bool:
        return any(request.reads for request in self.requests.values())

    def set_status(self, status: FrontendStatus) -> None:
        self.status = status

    def find_free_connection(self) -> int | None:
        if not self.requests:
            return 0
        if max([request.byte_count for request in self.requests.values()]) < MIN_STRIPED_REPLY_BYTES:
            return None
        return next((index for index in range(MAX_CONNECTION_COUNT) if index not in self.requests), None)

    def select_reply_grants(self, grants: list[ReadCandidate]) -> list[ReadCandidate]:
        """Return the `grants` for the next request.

        A real slot's backlog is older than a slow log's ticks, overfills each reply, and would take each connection
        that becomes free. So while it has a request in flight, small reads go first.
        """
        selected = _fill_reply(grants)
        if self.requests and selected and selected[0].byte_count > MAX_REPLY_BYTES:
            return _fill_reply([grant for grant in grants if grant.byte_count < MIN_STRIPED_REPLY_BYTES]) or selected
        return selected

    def start_request(self, grants: list[ReadCandidate], window_bytes: float, now: Instant) -> RingRequest:
        """There must be a free connection, and `grants` must be the result of `select_reply_grants`."""
        connection_index = self.find_free_connection()
        assert connection_index is not None
        log_count = sum([len(grant.slots) for grant in grants])
        min_bytes = min(MIN_READ_STEP_BYTES, MAX_REPLY_BYTES // max(1, log_count))
        reads, ring_reads, grid_ticks = [], [], self._slots.ring.grid_ticks
        for grant in grants:
            read = GroupRead((grant.start_tick, grant.end_tick), now.time)
            captures = [self._slots.captures[slot] for slot in grant.slots]
            tick_count = grant.byte_count / sum([capture.logs[grant.stream].bytes_per_tick for capture in captures])
            for slot, capture in zip(grant.slots, captures, strict=True):
                log = capture.logs[grant.stream]
                byte_count = tick_count * log.bytes_per_tick
                capture.record_read(now.time)
                log.start_read(read, byte_count, now.tick)
                window_tick = floor_to_grid(grant.start_tick + int(window_bytes / log.bytes_per_tick), grid_ticks)
                log.reserve_ticks(read, min(grant.available_tick, window_tick))
                reads.append((capture, log, read))
                max_bytes = max(
                    min_bytes, math.ceil(READ_SIZE_MARGIN * byte_count), _get_interval_size(log, grid_ticks)
                )
                ring_reads.append(RingRead(slot, grant.stream, grant.start_tick, grant.end_tick, max_bytes))
        self.requests[connection_index] = PendingRequest(reads, sum([grant.byte_count for grant in grants]), now)
        return RingRequest(self._address, connection_index, ring_reads)

    def finish_request(self, connection_index: int, data: RingData | None, now: float) -> PendingRequest:
        """Queue the fragments of `data`, and record its gaps as losses."""
        request = self.requests.pop(connection_index)
        parts: list[BatchPart] = []
        for index, (capture, log, read) in enumerate(request.reads):
            chunks = (data.results[index] if data else None) or []
            log.finish_read(read, chunks, data, now)
            # The slot may have been dropped meanwhile.
            if self._slots.captures.get(capture.spec.slot) is capture:
                capture.others.merge_reports()
                parts += _build_parts(log, chunks, self._slots.ring.grid_ticks, request.start.time)
        queue_parts(parts, request.start.time)
        if data:
            self._measure_latency(data, request.start.tick)
        return request

    def _measure_latency(self, data: RingData, request_tick: Tick) -> None:
        stated_ticks = data.max_latency_ticks or 0
        self.lag_s = to_seconds(max(stated_ticks, request_tick - data.newest_tick))
        # A front-end need not state its latency.
        latency_ticks = max(stated_ticks, data.present_tick - data.newest_tick - self._slots.ring.grid_ticks)
        latency_s = to_seconds(min(latency_ticks, MAX_LATENCY_TICKS))
        for capture in self.captures:
            capture.set_frontend_latency(latency_s)


def _fill_reply(grants: list[ReadCandidate]) -> list[ReadCandidate]:
    """Return the first of `grants` that fit one reply."""
    selected: list[ReadCandidate] = []
    byte_count = 0.0
    for grant in grants:
        if not selected or byte_count + grant.byte_count <= MAX_REPLY_BYTES:
            selected.append(grant)
            byte_count += grant.byte_count
    return selected


def _get_interval_size(log: LogCapture, grid_ticks: int) -> int:
    """Return the most bytes of `log` that a grid interval may have without being split, or 0 if it is never large."""
    expected_bytes = grid_ticks * log.bytes_per_tick
    return (
        min(MAX_INTERVAL_BYTES, int(INTERVAL_SIZE_MARGIN * expected_bytes)) if expected_bytes > MAX_BATCH_BYTES else 0
    )


def _build_parts(log: LogCapture, chunks: list[Chunk], grid_ticks: int, now: float) -> list[BatchPart]:
    parts = []
    if any(map(_get_gap_reason, chunks)) and log.writer.stream in FRONTEND_STREAMS:
        chunks = log.gap_budget.replace_frequent_gaps(chunks, grid_ticks, now)
        if stored_gaps := list(filter(is_stored_gap, chunks)):
            log.writer.add_stored_gap_range((stored_gaps[0].start_tick, stored_gaps[-1].end_tick))
    is_one_piece = len(chunks) == 1 and not chunks[0].gap_reason
    for piece in [chunks] if is_one_piece else split_data_chunks(chunks, _get_interval_size(log, grid_ticks)):
        if isinstance(piece, Gap):
            log.writer.add_losses([piece])
        else:
            parts += log.writer.build_parts(piece, log.request.get_priority(piece[0].start_tick, piece[-1].end_tick))
    return parts
