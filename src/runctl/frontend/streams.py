"""Checks the chunks that a front-end returns for one stream, and tracks that stream's fault. It does no I/O."""

import math
from dataclasses import dataclass

from runctl.model.checksums import MIN_COMBINED_BYTES, combine_checksums, compute_crc32c
from runctl.model.chunks import INDEX_ENTRY, Chunk
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import GapReason
from runctl.model.ticks import Tick

# A stream that has had only gaps for this long has lost its link, not just some packets.
LINK_DOWN_S = 0.5
# A fault that leaves the data readable is reported for this long, so that a single occurrence raises an alarm.
FAULT_HOLD_S = 5.0


@dataclass(slots=True)
class StreamState:
    result_time: float = -math.inf
    # Of the latest result without a fault that blocks reading.
    usable_time: float = -math.inf
    # When the results began to hold only gaps.
    gap_time: float | None = None
    blocking_fault: FrontendFault | None = None
    payload_fault_time: float = -math.inf

    def record_result(self, fault: FrontendFault | None, is_gap_only: bool, now: float) -> None:
        self.result_time = now
        self.gap_time = (self.gap_time or now) if is_gap_only else None
        if fault is FrontendFault.PAYLOAD_CHECKSUM:
            self.payload_fault_time, fault = now, None
        if fault is None:
            self.usable_time = now
        is_link_down = self.gap_time is not None and now - self.gap_time >= LINK_DOWN_S
        self.blocking_fault = fault or (FrontendFault.LINK_DOWN if is_link_down else None)

    def get_fault(self, now: float) -> FrontendFault | None:
        is_payload_faulty = now - self.payload_fault_time < FAULT_HOLD_S
        return self.blocking_fault or (FrontendFault.PAYLOAD_CHECKSUM if is_payload_faulty else None)


def check_chunks(chunks: list[Chunk], start_tick: Tick, end_tick: Tick) -> tuple[list[Chunk], FrontendFault | None]:
    """Return the prefix of `chunks` that can be saved, and their fault. They must tile a prefix of the tick range."""
    fault = None
    for index, chunk in enumerate(chunks):
        is_in_sequence = start_tick == chunk.start_tick < chunk.end_tick <= end_tick
        fault = (find_chunk_fault(chunk) or fault) if is_in_sequence else FrontendFault.INVALID_REPLY
        if fault and fault.blocks_reading:
            return chunks[:index], fault
        start_tick = chunk.end_tick
    return chunks, fault


def find_chunk_fault(chunk: Chunk) -> FrontendFault | None:
    """Later hops verify only the chunk's checksum, so its index and payloads are verified here, once."""
    view, offset = chunk.data.view, chunk.fragment_count * INDEX_ENTRY.size
    if chunk.gap_reason:
        is_valid = chunk.gap_reason is GapReason.FRONTEND_DOWN and not view and not offset
        return None if is_valid else FrontendFault.INVALID_REPLY
    if chunk.data.compute_checksum() != chunk.checksum:
        return FrontendFault.CHUNK_CHECKSUM
    if not 0 < offset <= len(view):
        return FrontendFault.INVALID_REPLY
    fault, tick = None, chunk.start_tick
    # The checksums of large payloads are right if they combine to the chunk's, which saves a second pass.
    combined_checksum = (
        compute_crc32c(view[:offset]) if len(view) >= MIN_COMBINED_BYTES * chunk.fragment_count else None
    )
    for end_tick, size, checksum in INDEX_ENTRY.iter_unpack(view[:offset]):
        if end_tick <= tick:
            return FrontendFault.INVALID_REPLY
        if size and combined_checksum is not None:
            combined_checksum = combine_checksums(combined_checksum, checksum, size)
        elif checksum != (compute_crc32c(view[offset : offset + size]) if size else 0):
            fault = FrontendFault.PAYLOAD_CHECKSUM
        tick = end_tick
        offset += size
    if (tick, offset) != (chunk.end_tick, len(view)):
        return FrontendFault.INVALID_REPLY
    return fault if combined_checksum in (None, chunk.checksum) else FrontendFault.PAYLOAD_CHECKSUM
