"""What a slot's backfill log must capture: requested ticks that the dump stream has recorded as `not_requested`.

Invariant: the backfill log never passes a tick that the dump stream may skip without storing it, unless the tick has
left the ring. So a request for one skipped tick captures all earlier ones too, and no alert can come too late for the
backfill log while the ring holds its ticks. Readers use this log only where the dump stream has a `not_requested`
record, so capturing more than necessary is harmless.
"""

from runctl.log.chain import list_chunk_gaps
from runctl.log.slot_log import SlotLog
from runctl.model.gaps import list_skipped_ranges
from runctl.model.identifiers import Stream
from runctl.model.ticks import Tick, TickRange, merge_ranges


def has_unrecovered_segment(log: SlotLog, stream: Stream) -> bool:
    """Unlike `SlotLog.is_spooling`, this does not wait for the chain's commit."""
    return not all(segment.is_sealed for segment in log.predecessors[stream])


def list_skippable_ranges(log: SlotLog, stream: Stream, lookback_end_tick: Tick) -> list[TickRange]:
    """Return the recent ranges of `stream` that are `not_requested`, or unsaved and before such a record.

    No dump's look-back extends past `lookback_end_tick`.
    """
    writer, chain = log.writers.get(stream), log.record.chains.get(stream)
    if writer is None:
        return []
    predecessors = log.predecessors[stream]
    ranges = list_skipped_ranges([*(chain.skipped if chain else ()), *log.list_saved_gaps(stream)])
    if has_unrecovered_segment(log, stream):
        # The records of an unrecovered segment are unknown, and they will replace the spool's (S6).
        return merge_ranges([*ranges, (predecessors[0].start_tick, lookback_end_tick)])
    ranges += list_skipped_ranges(gap for segment in predecessors for gap in segment.gaps)
    if unsaved := list_skipped_ranges(list_chunk_gaps(chunk for chunk, _ in writer.queue)):
        ranges.append((writer.durable_tick, unsaved[-1][1]))
    return merge_ranges(ranges)
