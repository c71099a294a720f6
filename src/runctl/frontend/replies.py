"""Checks every reply of one front-end against the protocol and the cluster clock. It does no I/O.

Invariant: in a checked reply, neither `oldest_tick` nor the end of a gap chunk is after the cluster clock, and each
result is intact and consecutive from max(start_tick, oldest_tick). A reader derives losses only from those, so it never
records one for the future. Fragments that continue a read are passed on whatever the clocks say.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

from runctl.frontend.cluster_clock import TOLERANCE_TICKS, ClusterClock
from runctl.frontend.streams import FAULT_HOLD_S, StreamState, check_chunks
from runctl.model.chunks import Chunk, clip_chunk
from runctl.model.frontend_faults import FrontendFault
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MIN_TICK, Tick, ceil_to_grid, floor_to_grid, to_ticks
from runctl.model.timing import IDLE_INTERVAL_S, JITTER_S
from runctl.protocol.base import Message
from runctl.protocol.frontend import MAX_LATENCY_TICKS, PROBE_BYTES, RingData, RingRead

# Every second request of an idle writer includes the probes.
PROBE_INTERVAL_S = 1.5 * IDLE_INTERVAL_S
# Sums of a front-end's tick and a duration must stay below MAX_TICK. This is in the year 4308.
MAX_FRONTEND_TICK = 2**62
# A reply this close to the cluster clock shows no error that a further sample would have to measure.
AGREED_TICKS = to_ticks(0.02)

_get_gap_reason = attrgetter("gap_reason")


class RingGeometry(NamedTuple):
    depth_ticks: int
    grid_ticks: int


def is_reply_valid(reply: RingData, read_count: int) -> bool:
    return (
        len(reply.results) == read_count
        and reply.oldest_tick <= reply.newest_tick <= reply.present_tick + TOLERANCE_TICKS
        and 0 <= reply.present_tick < MAX_FRONTEND_TICK
    )


class ReplyChecker:
    def __init__(self, address: Address, clock: ClusterClock) -> None:
        self._address = address
        self._clock = clock
        self._streams: defaultdict[tuple[SlotId, Stream], StreamState] = defaultdict(StreamState)
        self._oldest_tick = self._newest_tick = MIN_TICK
        # When `newest_tick` last changed, when the latency bound was last exceeded, and when the ring became too short.
        self._advance_time = math.inf
        self._late_time = -math.inf
        self._shortfall_time = math.inf
        # The fault in the latest reply that makes every stream unreadable.
        self.fault: FrontendFault | None = None
        self.latency_ticks = 0
        # The streams whose latest result had a fault or only gaps, and the time of the latest payload fault of any.
        self.suspected_streams: set[tuple[SlotId, Stream]] = set()
        self._payload_fault_time = -math.inf
        # Before this time, no unsuspected stream of `_probed_slots` needs a probe.
        self._probe_time = -math.inf
        self._probed_slots: Sequence[SlotSpec] = ()
        self._sample_time = -math.inf

    def has_anomaly(self, now: float) -> bool:
        """Return False only if no slot is suspected or has a fault. It is quicker than asking for each."""
        has_held_fault = now - max(self._late_time, self._payload_fault_time) < FAULT_HOLD_S
        return bool(self.fault or has_held_fault or self.suspected_streams)

    def is_suspected(self, slot: SlotSpec) -> bool:
        """Return whether `slot` cannot be read, or has begun to return only gaps."""
        states = [self._streams[slot.slot, stream] for stream in slot.streams]
        return bool(self.fault) or any(state.gap_time or state.blocking_fault for state in states)

    def has_unreadable_stream(self, slot: SlotSpec) -> bool:
        """Return whether the latest result for a stream of `slot` was unusable. A dead link's gaps are usable."""
        faults = [self._streams[slot.slot, stream].blocking_fault for stream in slot.streams]
        return any(fault and fault is not FrontendFault.LINK_DOWN for fault in faults)

    def find_usable_time(self, slot: SlotSpec) -> float:
        """Return the latest time at which every stream of `slot` is known to have been readable."""
        return min(self._streams[slot.slot, stream].usable_time for stream in slot.streams)

    def get_slot_fault(self, slot: SlotSpec, now: float) -> FrontendFault | None:
        """Return a fault that blocks reading, if there is one."""
        faults = [self.fault] if self.fault else []
        for stream in slot.streams:
            if fault := self._streams[slot.slot, stream].get_fault(now):
                faults.append(fault)
        if now - self._late_time < FAULT_HOLD_S:
            faults.append(FrontendFault.LATENCY)
        return max(faults, key=lambda fault: fault.blocks_reading) if faults else None

    def plan_probes(
        self, slots: Sequence[SlotSpec], reads: list[RingRead], geometry: RingGeometry, now: float
    ) -> list[RingRead]:
        """Return reads of one recent fragment for the streams that `reads` omit, so that faults show between runs."""
        if now < self._probe_time and slots is self._probed_slots and not self.suspected_streams:
            return []
        result_times = [self._streams[slot.slot, stream].result_time for slot in slots for stream in slot.streams]
        self._probed_slots, self._probe_time = slots, min(result_times, default=now) + PROBE_INTERVAL_S
        start_tick = Tick(self._newest_tick - geometry.grid_ticks)
        read_keys = {(read.slot, read.stream) for read in reads if read.start_tick <= self._newest_tick}
        return [
            RingRead(slot.slot, stream, start_tick, self._newest_tick, PROBE_BYTES)
            for slot in (slots if start_tick > 0 else ())
            for stream in slot.streams
            if (slot.slot, stream) not in read_keys
            and (
                now - (state := self._streams[slot.slot, stream]).result_time >= PROBE_INTERVAL_S
                or state.gap_time
                or state.blocking_fault
            )
        ]

    def check_reply(
        self, reads: list[RingRead], reply: Message, geometry: RingGeometry, request_time: float, now: float
    ) -> RingData | None:
        """Return the part of `reply` that is safe to act on, or None if it is no valid answer to `reads`."""
        if not isinstance(reply, RingData) or not is_reply_valid(reply, len(reads)):
            self.fault = FrontendFault.INVALID_REPLY
            return None
        cluster_tick = self._sample_clock(reply.present_tick, request_time, now)
        self._check_latency(reply, geometry, now)
        self.fault = self._check_ring_position(reply, cluster_tick, geometry, request_time, now)
        confirmed_tick = MIN_TICK
        if cluster_tick and self._clock.is_confirmed:
            # After a cold start, this front-end may have set the cluster clock slightly ahead. A loss is irreversible.
            confirmed_tick = Tick(cluster_tick - self._clock.get_possible_lead_ticks(now))
        oldest_tick = self._check_oldest_tick(reply, confirmed_tick, geometry, now)
        max_gap_tick = floor_to_grid(confirmed_tick, geometry.grid_ticks)
        results: list[list[Chunk] | None] = []
        for read, chunks in zip(reads, reply.results, strict=True):
            chunks = self._check_result(read, chunks, reply, geometry, now)
            is_continuous = chunks and chunks[0].start_tick == max(read.start_tick, oldest_tick)
            results.append(_clip_gaps(chunks, min(max_gap_tick, read.end_tick)) if is_continuous else [])
        max_tick = Tick((cluster_tick or reply.present_tick) + TOLERANCE_TICKS)
        newest_tick = max(oldest_tick, min(reply.newest_tick, floor_to_grid(max_tick, geometry.grid_ticks)))
        return RingData(min(reply.present_tick, max_tick), oldest_tick, newest_tick, results, self.latency_ticks)

    def _sample_clock(self, present_tick: Tick, request_time: float, now: float) -> Tick | None:
        """Return the cluster clock. While the front-end agrees with it, it gets as few samples as between runs."""
        cluster_tick = self._clock.get_present_tick(now)
        is_agreed = cluster_tick and self._clock.is_confirmed and abs(present_tick - cluster_tick) < AGREED_TICKS
        if is_agreed and now - self._sample_time < IDLE_INTERVAL_S - JITTER_S:
            return cluster_tick
        self._sample_time = now if is_agreed else -math.inf
        self._clock.add_sample(self._address, present_tick, request_time, now)
        self._clock.update_offset(now)
        return self._clock.get_present_tick(now)

    def _check_latency(self, reply: RingData, geometry: RingGeometry, now: float) -> None:
        self.latency_ticks = min(max(0, reply.max_latency_ticks or 0), MAX_LATENCY_TICKS)
        delay_ticks = reply.present_tick - reply.newest_tick - geometry.grid_ticks
        if reply.max_latency_ticks is not None and delay_ticks > self.latency_ticks:
            self._late_time = now

    def _check_ring_position(
        self, reply: RingData, cluster_tick: Tick | None, geometry: RingGeometry, request_time: float, now: float
    ) -> FrontendFault | None:
        if reply.newest_tick != self._newest_tick or now < self._advance_time:
            self._newest_tick, self._advance_time = reply.newest_tick, now
        if to_ticks(request_time - self._advance_time) > MAX_LATENCY_TICKS + geometry.grid_ticks:
            return FrontendFault.CLOCK_STOPPED
        if (
            cluster_tick
            and not reply.oldest_tick
            <= cluster_tick
            <= reply.newest_tick + geometry.depth_ticks + to_ticks(now - request_time)
        ):
            return FrontendFault.CLOCK_OFFSET
        return None

    def _check_oldest_tick(self, reply: RingData, cluster_tick: Tick, geometry: RingGeometry, now: float) -> Tick:
        """A ring that starts too late is believed only once the ticks that it first lacked have expired anyway."""
        expected_tick = max(MIN_TICK, floor_to_grid(cluster_tick - geometry.depth_ticks, geometry.grid_ticks))
        shortfall_ticks = reply.oldest_tick - (cluster_tick - geometry.depth_ticks)
        # A ring that moves back has another clock error, and the time since the previous one began does not count.
        if reply.oldest_tick < self._oldest_tick - TOLERANCE_TICKS:
            self._shortfall_time = math.inf
        self._oldest_tick = reply.oldest_tick
        if shortfall_ticks <= TOLERANCE_TICKS and reply.oldest_tick <= cluster_tick:
            self._shortfall_time = math.inf
            return reply.oldest_tick
        self._shortfall_time = min(self._shortfall_time, now)
        is_lasting = to_ticks(now - self._shortfall_time) >= shortfall_ticks
        return reply.oldest_tick if is_lasting and reply.oldest_tick <= cluster_tick else expected_tick

    def _check_result(
        self, read: RingRead, chunks: list[Chunk] | None, reply: RingData, geometry: RingGeometry, now: float
    ) -> list[Chunk]:
        if chunks is None:
            self._record_result(read, FrontendFault.UNKNOWN_STREAM, False, now)
        if not chunks:
            return []
        end_tick = min(ceil_to_grid(read.end_tick, geometry.grid_ticks), reply.newest_tick)
        chunks, fault = check_chunks(chunks, max(read.start_tick, reply.oldest_tick), end_tick)
        # A gap in a backlog says nothing about the link's present state.
        is_recent = bool(chunks) and reply.newest_tick - chunks[-1].end_tick <= MAX_LATENCY_TICKS
        self._record_result(read, fault, is_recent and all(map(_get_gap_reason, chunks)), now)
        return chunks

    def _record_result(self, read: RingRead, fault: FrontendFault | None, is_gap_only: bool, now: float) -> None:
        state = self._streams[key := (read.slot, read.stream)]
        state.record_result(fault, is_gap_only, now)
        if fault is FrontendFault.PAYLOAD_CHECKSUM:
            self._payload_fault_time = now
        if state.gap_time or state.blocking_fault:
            self.suspected_streams.add(key)
        else:
            self.suspected_streams.discard(key)


def _clip_gaps(chunks: list[Chunk], end_tick: Tick) -> list[Chunk]:
    """Return `chunks` up to the first tick from `end_tick` on that is in a gap."""
    for index, chunk in enumerate(chunks):
        if chunk.gap_reason and chunk.end_tick > end_tick:
            clipped = clip_chunk(chunk, chunk.start_tick, end_tick)
            return [*chunks[:index], clipped] if clipped else chunks[:index]
    return chunks
