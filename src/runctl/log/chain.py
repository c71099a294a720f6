"""Changes to one stream's segment chain, as pure functions.

Invariant: the sealed segments tile time from tick 0 to the start of the chain's linked segment.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.log.recovery import SegmentEnd
from runctl.model.chunks import Chunk, build_gap_chunk, clip_chunk
from runctl.model.gaps import Gap, GapReason, clip_gaps, merge_gaps
from runctl.model.segments import Chain, Segment, SegmentId
from runctl.model.ticks import MAX_TICK, Tick

MIN_SKIPPED_COUNT = 4


class ChainUpdate(NamedTuple):
    chain: Chain
    sealed: list[Segment]
    losses: list[Gap]


class LinkPlan(NamedTuple):
    """Sealed segments, and runs of chunks that need new segments. Together they tile the unlinked range."""

    segments: list[Segment]
    bridges: list[list[Chunk]]


def list_chunk_gaps(chunks: Iterable[Chunk]) -> list[Gap]:
    return [Gap(chunk.start_tick, chunk.end_tick, chunk.gap_reason) for chunk in chunks if chunk.gap_reason]


def select_skipped(gaps: Iterable[Gap], requestable_tick: Tick) -> list[Gap]:
    """Return the last few `not_requested` records of `gaps`, and all that end after `requestable_tick`."""
    skipped = merge_gaps(gap for gap in gaps if not gap.reason.is_loss)
    return skipped[-max(MIN_SKIPPED_COUNT, sum(gap.end_tick > requestable_tick for gap in skipped)) :]


def seal_segment(segment: Segment, start_tick: Tick, end_tick: Tick, gaps: Iterable[Gap]) -> list[Segment]:
    """Return the part of `segment` in [start_tick, end_tick) with its gaps, or nothing if that is empty."""
    start_tick = max(start_tick, segment.start_tick)
    sealed = replace(
        segment, start_tick=start_tick, end_tick=end_tick, gaps=tuple(clip_gaps(gaps, start_tick, end_tick))
    )
    return [sealed] if start_tick < end_tick else []


def build_chain_update(
    skipped: Sequence[Gap], earlier: Sequence[Segment], open_segment: Segment, requestable_tick: Tick
) -> ChainUpdate:
    """List `open_segment` after `earlier`, which become history if all are sealed, and a spool otherwise."""
    if not all(segment.is_sealed for segment in earlier):
        return ChainUpdate(Chain(open_segment, tuple(earlier), tuple(skipped)), [], [])
    gaps = [gap for segment in earlier for gap in segment.gaps]
    return ChainUpdate(
        Chain(open_segment, (), tuple(select_skipped([*skipped, *gaps], requestable_tick))),
        [replace(segment, gaps=()) for segment in earlier],
        [gap for gap in gaps if gap.reason.is_loss],
    )


def skip_overrun(start_tick: Tick, gaps: Iterable[Gap]) -> Tick:
    """A spool's first ticks can leave the ring before they are read. They belong to the loss of the segment before."""
    overruns = merge_gaps(gap for gap in gaps if gap.reason is GapReason.RING_OVERRUN)
    return next((gap.end_tick for gap in overruns if gap.start_tick == start_tick), start_tick)


def plan_link(
    chain: Chain,
    ends: Mapping[SegmentId, SegmentEnd],
    open_gaps: Sequence[Gap],
    classify: Callable[[Tick, Tick], list[Gap]],
) -> LinkPlan:
    """Keep each unlinked segment at its full length, cut the start of the next, and fill holes with gaps (S6)."""
    segments: list[Segment] = []
    bridges = []
    position = chain.linked_segment.start_tick
    for segment, successor in zip(chain.unlinked, [*chain.unlinked[1:], chain.open_segment], strict=True):
        end = SegmentEnd(segment.end_tick, gaps=list(segment.gaps)) if segment.is_sealed else ends[segment.id]
        segments += seal_segment(segment, position, end.replicated_tick, end.gaps)
        bridge = [clipped for chunk in end.tail if (clipped := clip_chunk(chunk, position, MAX_TICK))]
        position = max(position, end.end_tick)
        next_tick = successor.start_tick
        if end.is_declared_lost:
            own_gaps = successor.gaps if successor.is_sealed else open_gaps
            next_tick = skip_overrun(next_tick, ends[successor.id].gaps if successor.id in ends else own_gaps)
        if position < next_tick:
            lost = Gap(position, next_tick, GapReason.STORAGE_LOST)
            gaps = [lost] if end.is_declared_lost else classify(position, next_tick)
            bridge += [build_gap_chunk(gap, segment.id.epoch) for gap in gaps]
            position = next_tick
        if bridge:
            bridges.append(bridge)
    return LinkPlan(segments, bridges)
