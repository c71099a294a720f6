"""Condenses the gaps of many slots to one row per fault."""

from collections import defaultdict
from collections.abc import Sequence

from runctl.api.schemas.runs import GapGroup, GapInfo
from runctl.model.gaps import GapReason
from runctl.model.health import format_slots
from runctl.model.ticks import TICKS_PER_SECOND


def group_gaps(gaps: Sequence[GapInfo]) -> list[GapGroup]:
    """Return the groups in the order of their starts."""
    # A continuing loss is indexed in steps, so an open pending range follows it.
    undecided = [gap for gap in gaps if gap.reason in (GapReason.PENDING, GapReason.UNKNOWN)]
    saved_ends = {(gap.slot, gap.stream, gap.start_tick) for gap in undecided if gap.is_open}
    members: defaultdict[tuple[int, int, GapReason, bool], list[GapInfo]] = defaultdict(list)
    for gap in gaps:
        is_open = gap.is_open or (gap.reason.is_loss and (gap.slot, gap.stream, gap.end_tick) in saved_ends)
        end_s = 0 if is_open else gap.end_tick // TICKS_PER_SECOND
        members[gap.start_tick // TICKS_PER_SECOND, end_s, gap.reason, is_open].append(gap)
    return [
        GapGroup(
            reason=reason,
            start_tick=min(gap.start_tick for gap in group),
            end_tick=max(gap.end_tick for gap in group),
            is_open=is_open,
            slots=format_slots(gap.slot for gap in group),
            slot_count=len({gap.slot for gap in group}),
            streams=sorted({gap.stream for gap in group}),
        )
        for (_, _, reason, is_open), group in sorted(members.items())
    ]
