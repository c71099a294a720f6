"""Keeps a rebuilt log from deciding that ticks are lost which an unavailable archive file may hold. It does no I/O.

Suppose that etcd is lost, the storage disks were replaced since a trim, and the file's archivers are declared lost or
lack their volumes. Nothing then shows the trim. A loss in the log would be final, and would be archived in place of the
data. So the log is trimmed instead, and the run controller lists trimmed ticks without a file as `cause_unknown` until
one returns.
"""

from collections.abc import Collection

from runctl.log.commit import LogFacts, SlotDecision
from runctl.model.gaps import GapReason, clip_gaps, intersect_gaps, list_gap_ranges, subtract_gaps
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK, Tick, TickRange, subtract_ranges


def trim_unexplained_losses(
    decision: SlotDecision,
    stream: Stream,
    facts: LogFacts,
    old_final_tick: Tick,
    ranges: list[TickRange],
    reasons: Collection[GapReason],
) -> None:
    """Replace the new losses in `ranges` that have one of `reasons` by a trim, if no data precedes them."""
    losses = decision.losses.get(stream, [])
    trimmed_tick = decision.trimmed_ticks.get(stream, facts.trimmed_tick)
    extents = decision.extents.get(stream, facts.committed_extents)
    data_tick = next((extent.start_tick for extent in extents if extent.end_tick > trimmed_tick), MAX_TICK)
    end_tick = min(data_tick, decision.record.logs[stream].final_tick)
    if end_tick <= old_final_tick:
        return
    # Earlier ticks are final, so the archive may have gap records for them already.
    candidates = clip_gaps([loss for loss in losses if loss.reason in reasons], old_final_tick, end_tick)
    if unexplained := intersect_gaps(candidates, subtract_ranges(ranges, list_gap_ranges(facts.committed_losses))):
        decision.trimmed_ticks[stream] = max(trimmed_tick, unexplained[-1].end_tick)
        decision.losses[stream] = subtract_gaps(losses, unexplained)
