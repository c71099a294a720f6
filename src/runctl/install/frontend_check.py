"""Checks a front-end against docs/frontend-protocol.md. It only reads, so it is safe during a run."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import INDEX_ENTRY, Chunk, Fragment, is_chunk_intact, iterate_fragments
from runctl.model.gaps import GapReason
from runctl.model.identifiers import FRONTEND_STREAMS, Address, SlotId, Stream
from runctl.model.names import MAX_SLOT_COUNT, MAX_SLOT_ID
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, to_seconds, to_ticks
from runctl.protocol.frontend import (
    MAX_LATENCY_TICKS,
    ReadRings,
    RingData,
    RingRead,
    SubmissionResults,
    SubmitDecisions,
)
from runctl.transport.connection import Connection

CALL_TIMEOUT_S = 2.0
CLOCK_SAMPLE_INTERVAL_S = 0.5
CLOCK_RATE_TOLERANCE = 0.02
SAMPLE_GRID_COUNT = 5
SAMPLE_BYTES = 2**20
DISCOVERY_SLOT_COUNT = 500


class ProtocolViolationError(Exception):
    pass


class FrontendChecker:
    def __init__(self, connection: Connection, spec: ClusterSpec) -> None:
        self._connection = connection
        self._spec = spec
        self.slots_without_data: set[SlotId] = set()
        # False if the configuration has `trigger_types`, and the front-end lacks the optional request for them.
        self.can_cut = True

    async def discover_slots(self, address: Address) -> list[SlotSpec]:
        """Return the slots below MAX_SLOT_COUNT that the front-end knows. A read of no ticks moves no data."""
        streams: defaultdict[SlotId, list[Stream]] = defaultdict(list)
        for first_slot in range(0, MAX_SLOT_COUNT, DISCOVERY_SLOT_COUNT):
            slots = map(SlotId, range(first_slot, first_slot + DISCOVERY_SLOT_COUNT))
            reads = [RingRead(slot, stream, MIN_TICK, MIN_TICK, 1) for slot in slots for stream in FRONTEND_STREAMS]
            for read, result in zip(reads, (await self.read_rings(reads)).results, strict=True):
                if result is not None:
                    streams[read.slot].append(read.stream)
        _check_rule(bool(streams), f"the front-end knows no slot below {MAX_SLOT_COUNT}")
        _check_rule(len(streams) < MAX_SLOT_COUNT, "the result for an unknown slot is not nil")
        return [SlotSpec(slot=slot, module="", frontend=address, streams=tuple(streams[slot])) for slot in streams]

    async def check_protocol(self, slots: Iterable[SlotSpec]) -> None:
        """Raise ProtocolViolationError for the first rule that the front-end breaks."""
        await self._check_clock_rate()
        for slot in slots:
            for stream in slot.declared_streams:
                await self._check_stream(slot.slot, stream)
            if self._spec.trigger_types:
                await self._check_trigger_streams(slot)
        unknown_slot = next(SlotId(slot) for slot in range(MAX_SLOT_ID, 0, -1) if slot not in self._spec.slots_by_id)
        reply = await self.read_rings([RingRead(unknown_slot, Stream.REDUCED, MIN_TICK, MAX_TICK, 1)])
        _check_rule(reply.results[0] is None, f"the result for the unknown slot {unknown_slot} is not nil")

    async def read_rings(self, reads: list[RingRead]) -> RingData:
        reply, grid_ticks = await self._connection.call(ReadRings(reads), CALL_TIMEOUT_S), self._spec.grid_ticks
        _check_rule(isinstance(reply, RingData), f"the reply to ReadRings is {type(reply).__name__}, not RingData")
        depth_ticks = reply.newest_tick - reply.oldest_tick
        _check_rule(len(reply.results) == len(reads), f"{len(reads)} reads got {len(reply.results)} results")
        _check_rule(
            reply.oldest_tick % grid_ticks == reply.newest_tick % grid_ticks == 0,
            f"oldest_tick or newest_tick is not a multiple of grid_ticks={grid_ticks}",
        )
        _check_rule(
            depth_ticks >= to_ticks(self._spec.ring_depth_s),
            f"the ring holds {to_seconds(depth_ticks):g} s, less than ring_depth_s={self._spec.ring_depth_s:g}",
        )
        _check_rule(reply.newest_tick <= reply.present_tick, "newest_tick is after present_tick")
        if (bound_ticks := reply.max_latency_ticks) is not None:
            _check_rule(
                0 <= bound_ticks <= MAX_LATENCY_TICKS, f"max_latency_ticks={bound_ticks} is not within 0 to 1 s"
            )
            latency_ticks = reply.present_tick - reply.newest_tick - grid_ticks
            _check_rule(
                latency_ticks <= bound_ticks,
                f"the readout latency is at least {latency_ticks} ticks, more than max_latency_ticks={bound_ticks}",
            )
        return reply

    async def _check_trigger_streams(self, slot: SlotSpec) -> None:
        """No decision is submitted, because it would become a record of an open run."""
        if not (await self.read_rings([])).can_cut:
            self.can_cut = False
            return
        reply = await self._connection.call(SubmitDecisions(), CALL_TIMEOUT_S)
        _check_rule(isinstance(reply, SubmissionResults), f"the reply to SubmitDecisions is {type(reply).__name__}")
        for stream in slot.trigger_streams:
            await self._check_stream(slot.slot, stream)

    async def _check_clock_rate(self) -> None:
        loop = asyncio.get_running_loop()
        interval_s = max(CLOCK_SAMPLE_INTERVAL_S, 2 * to_seconds(self._spec.grid_ticks))
        start_time = loop.time()
        first = await self.read_rings([])
        await asyncio.sleep(interval_s)
        second = await self.read_rings([])
        elapsed_s, counted_s = loop.time() - start_time, to_seconds(second.present_tick - first.present_tick)
        _check_rule(
            interval_s * (1 - CLOCK_RATE_TOLERANCE) <= counted_s <= elapsed_s * (1 + CLOCK_RATE_TOLERANCE),
            f"present_tick advanced by {counted_s:.3f} s in {elapsed_s:.3f} s; it must count at 62.5 MHz",
        )
        _check_rule(second.newest_tick > first.newest_tick, f"newest_tick did not advance in {elapsed_s:.1f} s")

    async def _check_stream(self, slot: SlotId, stream: Stream) -> None:
        end_tick = (await self.read_rings([])).newest_tick
        start_tick = Tick(end_tick - SAMPLE_GRID_COUNT * self._spec.grid_ticks)
        recent = RingRead(slot, stream, start_tick, end_tick, SAMPLE_BYTES)
        try:
            first, second = await self._read_fragments(recent), await self._read_fragments(recent)
            if not first:
                self.slots_without_data.add(slot)
            is_stable = all(second.get(tick, fragment) == fragment for tick, fragment in first.items())
            _check_rule(is_stable, "two reads of the same ticks returned different fragments")
            oldest = await self._read_fragments(RingRead(slot, stream, MIN_TICK, MAX_TICK, 1))
            _check_rule(len(oldest) <= 1, f"a read with max_bytes=1 returned {len(oldest)} fragments")
        except ProtocolViolationError as error:
            raise ProtocolViolationError(f"slot {slot}, stream {stream}: {error}") from None

    async def _read_fragments(self, read: RingRead) -> dict[Tick, Fragment]:
        reply = await self.read_rings([read])
        chunks = reply.results[0]
        _check_rule(chunks is not None, "the front-end does not know this slot or stream")
        position = max(read.start_tick, reply.oldest_tick)
        end_tick = min(read.end_tick, reply.newest_tick)
        _check_rule(bool(chunks) or position >= end_tick, "a read inside the ring returned no chunk")
        fragments: list[Fragment] = []
        for chunk in chunks or ():
            _check_rule(chunk.start_tick == position, f"a chunk starts at tick {chunk.start_tick}, not at {position}")
            _check_rule(chunk.end_tick <= end_tick, f"a chunk ends at tick {chunk.end_tick}, after {end_tick}")
            fragments += self._unpack_chunk(chunk)
            position = chunk.end_tick
        return {fragment.start_tick: fragment for fragment in fragments}

    def _unpack_chunk(self, chunk: Chunk) -> list[Fragment]:
        _check_rule(is_chunk_intact(chunk), "a chunk's checksum or index is wrong")
        _check_rule(chunk.gap_reason in (None, GapReason.FRONTEND_DOWN), f"a chunk has gap_reason={chunk.gap_reason}")
        fragments, grid_ticks = list(iterate_fragments(chunk)), self._spec.grid_ticks
        data_size = sum(INDEX_ENTRY.size + len(fragment.payload) for fragment in fragments)
        _check_rule(data_size == len(chunk.data), "a chunk's payload sizes do not add up to its data_size")
        for start_tick, end_tick, checksum, payload in fragments:
            _check_rule(start_tick < end_tick, f"the fragment at tick {start_tick} does not end after its start")
            _check_rule(
                start_tick // grid_ticks == (end_tick - 1) // grid_ticks,
                f"the fragment at tick {start_tick} crosses a multiple of grid_ticks={grid_ticks}",
            )
            _check_rule(compute_crc32c(payload) == checksum, f"the fragment at tick {start_tick} has a wrong CRC-32C")
        return fragments


def _check_rule(is_kept: bool, violation: str) -> None:
    if not is_kept:
        raise ProtocolViolationError(violation)
