"""The effect of faults on a front-end's replies, as pure functions, so that any synthetic front-end can use them."""

from collections.abc import Callable, Iterator, Sequence
from itertools import groupby
from pathlib import Path

import msgspec
from msgspec.structs import replace

from runctl.model.chunks import Chunk, Fragment, build_data_chunk, build_gap_chunk, iterate_fragments
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId
from runctl.model.ticks import MAX_TICK, Tick, TickRange, clip_ranges, to_ticks
from runctl.protocol.base import Message
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.sim.faults import Corruption, Fault, FaultKind

FAULTS_FILE = "faults.json"
# How far a `frontend_down` gap may exceed the ticks that left the ring during the outage.
OUTAGE_TOLERANCE_TICKS = to_ticks(3.5)


class FaultPeriod(msgspec.Struct):
    """`fault` is active in [start_tick, end_tick) of the true detector time."""

    fault: Fault
    start_tick: Tick
    end_tick: Tick = MAX_TICK


def build_fault_period(fault: Fault, start_tick: Tick) -> FaultPeriod:
    end_tick = MAX_TICK if fault.duration_s is None else Tick(start_tick + to_ticks(fault.duration_s))
    return FaultPeriod(fault, start_tick, end_tick)


def read_fault_periods(frontend_directory: Path) -> list[FaultPeriod]:
    path = frontend_directory / FAULTS_FILE
    return msgspec.json.decode(path.read_bytes(), type=list[FaultPeriod]) if path.exists() else []


def list_dropped_ranges(periods: Sequence[FaultPeriod], slot: SlotId) -> list[TickRange]:
    """The front-end drops each fragment of `slot` that overlaps one of these ranges."""
    return _list_ranges([period for period in periods if period.fault.kind is FaultKind.FRONTEND_LINK_DOWN], slot)


def list_unreadable_periods(periods: Sequence[FaultPeriod]) -> list[TickRange]:
    """Return when the front-end's replies may have been unusable."""
    return [
        (period.start_tick, period.end_tick)
        for period in periods
        if period.fault.kind is not FaultKind.FRONTEND_LINK_DOWN
    ]


def list_exposed_ranges(outages: Sequence[TickRange], ring_depth_ticks: int) -> list[TickRange]:
    """Return the ticks whose loss one of the periods `outages` can explain."""
    lead_ticks = ring_depth_ticks + OUTAGE_TOLERANCE_TICKS
    lag_ticks = max(0, OUTAGE_TOLERANCE_TICKS - ring_depth_ticks)
    return [(Tick(start_tick - lead_ticks), Tick(end_tick + lag_ticks)) for start_tick, end_tick in outages]


def compute_faulty_tick(periods: Sequence[FaultPeriod], true_tick: Tick) -> Tick:
    """Return what the front-end's clock shows at `true_tick`."""
    error_ticks = sum(
        to_ticks(period.fault.offset_s) + round((period.fault.rate - 1) * (true_tick - period.start_tick))
        for period in periods
        if period.fault.kind is FaultKind.FRONTEND_CLOCK and period.start_tick <= true_tick < period.end_tick
    )
    return Tick(true_tick + error_ticks)


def build_faulty_reply(
    read_rings: Callable[[list[RingRead], Tick], RingData],
    reads: list[RingRead],
    periods: Sequence[FaultPeriod],
    true_tick: Tick,
) -> Message:
    """`read_rings(reads, present_tick)` returns the reply of a correct front-end whose clock shows `present_tick`."""
    active = [period for period in periods if period.start_tick <= true_tick < period.end_tick]
    if _select_corruptions(active, Corruption.REPLY_TYPE):
        return ReadRings()
    reply = read_rings(reads, compute_faulty_tick(active, true_tick))
    if periods:
        for read, chunks in zip(reads, reply.results, strict=True):
            if not chunks:
                continue
            # The front-end produces the trigger streams itself, so they do not cross the link.
            if read.stream not in TRIGGER_STREAMS:
                dropped = list_dropped_ranges(periods, read.slot)
                corrupted = _list_ranges(_select_corruptions(periods, Corruption.PAYLOAD_CHECKSUM), read.slot)
                chunks[:] = [part for chunk in chunks for part in _alter_fragments(chunk, dropped, corrupted)]
            if _list_ranges(_select_corruptions(active, Corruption.CHUNK_CHECKSUM), read.slot):
                chunks[:] = [replace(chunk, checksum=chunk.checksum ^ 1) for chunk in chunks]
    return reply


def _select_corruptions(periods: Sequence[FaultPeriod], corruption: Corruption) -> list[FaultPeriod]:
    return [
        period
        for period in periods
        if period.fault.kind is FaultKind.FRONTEND_CORRUPT and period.fault.corruption is corruption
    ]


def _list_ranges(periods: Sequence[FaultPeriod], slot: SlotId) -> list[TickRange]:
    return [
        (period.start_tick, period.end_tick)
        for period in periods
        if not period.fault.slots or slot in period.fault.slots
    ]


def _alter_fragments(chunk: Chunk, dropped: list[TickRange], corrupted: list[TickRange]) -> Iterator[Chunk]:
    def corrupt_fragment(fragment: Fragment) -> Fragment:
        return fragment._replace(crc32c=fragment.crc32c ^ 1) if clip_ranges(corrupted, *fragment[:2]) else fragment

    if chunk.gap_reason or not clip_ranges([*dropped, *corrupted], chunk.start_tick, chunk.end_tick):
        yield chunk
        return
    for is_dropped, group in groupby(iterate_fragments(chunk), lambda part: bool(clip_ranges(dropped, *part[:2]))):
        fragments = list(map(corrupt_fragment, group))
        gap = Gap(fragments[0].start_tick, fragments[-1].end_tick, GapReason.FRONTEND_DOWN)
        yield build_gap_chunk(gap) if is_dropped else build_data_chunk(fragments)
