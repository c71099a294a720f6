"""The index of a run's trigger records: one summary for each segment of the run's ticks.

A record's number is its position in the order of tick and ID. The summaries' counts give the segment of a number, so a
look-up reads the decisions of that segment alone. A summary is derived from saved data, and can be computed again.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
from msgspec import Struct

from runctl.model.checksums import compute_crc32c
from runctl.model.gaps import LogGap, clip_gaps, merge_gaps
from runctl.model.identifiers import TRIGGER_STREAMS
from runctl.model.record_states import RecordState
from runctl.model.ticks import Tick, TickRange, to_ticks
from runctl.records.assembly import RecordAssembler, RunLogs

# Stored summaries depend on it.
SEGMENT_TICKS = to_ticks(60)


class SegmentSummary(Struct, frozen=True, array_like=True, gc=False):
    record_count: int
    incomplete_count: int
    # Each record is in a `decisions` log, so a listing reads `triggered` logs only if one is incomplete.
    is_recorded: bool
    # By reason.
    refused_counts: dict[str, int]
    # Of the losses that the loss index had when it was computed. A later loss of saved data invalidates it.
    loss_checksum: int


class Segment(NamedTuple):
    summary: SegmentSummary
    pending_count: int = 0
    # While further decisions can arrive: how many of its records precede them all.
    numbered_count: int | None = None
    # Unless it is final: the first tick of a record that is pending or can still arrive, and the records before it.
    final_prefix: tuple[Tick, int] | None = None

    @property
    def is_final(self) -> bool:
        return self.final_prefix is None


def get_segment_ticks(run_start_tick: Tick, index: int) -> TickRange:
    return Tick(run_start_tick + index * SEGMENT_TICKS), Tick(run_start_tick + (index + 1) * SEGMENT_TICKS)


def find_segment_index(run_start_tick: Tick, tick: int) -> int:
    return max(0, tick - run_start_tick) // SEGMENT_TICKS


def summarize_segment(
    assembler: RecordAssembler, logs: RunLogs, ticks: TickRange, loss_checksum: int, previous: SegmentSummary | None
) -> Segment:
    """`previous` is an invalidated summary. Its count stays, so that a later loss changes no other record's number."""
    decisions, final_tick = assembler.list_decisions(ticks), assembler.find_final_tick(logs, ticks)
    record_states = [assembler.build_record(decision).state for decision in decisions]
    states, decision_ticks = Counter(record_states), [decision.tick for decision in decisions]
    record_count = previous.record_count if previous else len(decisions)
    pending_count = min(record_count, states[RecordState.PENDING])
    is_recorded = all(assembler.get_recorded_tick(decision) is not None for decision in decisions)
    summary = SegmentSummary(
        record_count=record_count,
        incomplete_count=max(0, record_count - states[RecordState.COMPLETE] - pending_count),
        is_recorded=is_recorded and len(decisions) == record_count,
        refused_counts=previous.refused_counts if previous else dict(assembler.count_refusals(ticks)),
        loss_checksum=loss_checksum,
    )
    numbered_count = None if previous or final_tick == ticks[1] else bisect_left(decision_ticks, final_tick)
    if states[RecordState.PENDING]:
        final_tick = min(final_tick, decision_ticks[record_states.index(RecordState.PENDING)])
    final_prefix = None if final_tick == ticks[1] else (final_tick, bisect_left(decision_ticks, final_tick))
    return Segment(summary, pending_count, numbered_count, final_prefix)


def find_final_prefix(run_start_tick: Tick, segments: Sequence[Segment | None]) -> tuple[Tick, int]:
    """Return the tick before which the records of `segments` are final, and their count."""
    record_count = 0
    for segment in filter(None, segments):
        if segment.final_prefix:
            return segment.final_prefix[0], record_count + segment.final_prefix[1]
        record_count += segment.summary.record_count
    return get_segment_ticks(run_start_tick, len(segments))[0], record_count


def list_first_numbers(segments: Sequence[Segment | None]) -> list[int]:
    """Return the number of each segment's first record, as far as that is final. None is a segment of unknown count.

    If all counts are final, the last element is the number that a further record would get.
    """
    numbers = [1]
    for segment in segments:
        if segment is None or segment.numbered_count is not None:
            break
        numbers.append(numbers[-1] + segment.summary.record_count)
    return numbers


def count_numbered_records(segments: Sequence[Segment | None]) -> int:
    numbers = list_first_numbers(segments)
    open_segment = segments[len(numbers) - 1] if len(numbers) <= len(segments) else None
    return numbers[-1] - 1 + ((open_segment.numbered_count or 0) if open_segment else 0)


def compute_loss_checksums(
    run_start_tick: Tick, segment_count: int, logs: RunLogs, losses: Iterable[LogGap]
) -> dict[int, int]:
    """Return a checksum for each segment whose entries `losses` can affect. That of any other segment is 0."""
    slots, gaps_by_log = set(logs.slots), defaultdict(list)
    for slot, stream, gap in losses:
        if stream in TRIGGER_STREAMS and slot in slots and gap.end_tick > run_start_tick:
            gaps_by_log[slot, stream].append(gap)
    checksums: defaultdict[int, int] = defaultdict(int)
    for log_id, gaps in sorted(gaps_by_log.items()):
        for gap in merge_gaps(gaps):
            first_index = find_segment_index(run_start_tick, gap.start_tick - logs.lifetime_ticks)
            for index in range(first_index, min(segment_count, find_segment_index(run_start_tick, gap.end_tick) + 1)):
                start_tick, end_tick = get_segment_ticks(run_start_tick, index)
                for part in clip_gaps([gap], start_tick, Tick(end_tick + logs.lifetime_ticks)):
                    checksums[index] = compute_crc32c(msgspec.msgpack.encode((log_id, part)), checksums[index])
    return dict(checksums)
