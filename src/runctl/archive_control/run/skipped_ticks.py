"""Derives the losses of an archive file's provisional gap records from the windows of the runs and dumps.

A `not_requested` tick is lost if a record requests it after all. A late alert causes that, and so does a restore of a
record whose ticks were archived while the store lacked it. And a file has `cause_unknown` in place of `alert_late`.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from runctl.archive_control.span_history import iterate_entries
from runctl.etcd.keys import Table
from runctl.etcd.store import Store
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, ControlRecord, RunRecord
from runctl.model.gaps import Gap, GapReason, LogGap, select_gaps
from runctl.model.schedule import list_timely_ranges
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import TickRange, clip_ranges, find_overlap, intersect_ranges, to_ticks
from runctl.runs.coverage import derive_schedule, iterate_logs
from runctl.runs.tables import DUMPS, RUNS


async def derive_losses(
    store: Store, spec: ClusterSpec, provisional: Iterable[LogGap], timely_reason: GapReason
) -> list[LogGap]:
    """Return the losses among `provisional`, and the parts of its other gaps that settled records request.

    A tick is `alert_late` if records request it, and none in time. Otherwise a loss that was `cause_unknown` stays so,
    and the rest gets `timely_reason`.
    """
    grouped: defaultdict[LogId, list[Gap]] = defaultdict(list)
    for slot, stream, gap in provisional:
        grouped[slot, stream].append(gap)
    gaps_by_log = {
        log: select_gaps(sorted(gaps, key=lambda gap: not gap.reason.is_loss)) for log, gaps in grouped.items()
    }
    timely_losses: defaultdict[LogId, list[Gap]] = defaultdict(list)
    late_losses: defaultdict[LogId, list[Gap]] = defaultdict(list)

    def add_losses(record: CaptureRecord) -> None:
        for slot, stream, coverage in iterate_logs(record):
            gaps = gaps_by_log.get((slot, stream), [])
            for gap in gaps[find_overlap(gaps, record.start_tick, record.capture_end_tick)]:
                lost = clip_ranges(coverage.requested, gap.start_tick, gap.end_tick)
                if lost and (record.is_settled or gap.reason.is_loss):
                    timely = intersect_ranges(lost, _list_timely_ranges(record, spec))
                    reason = gap.reason if gap.reason is GapReason.CAUSE_UNKNOWN else timely_reason
                    timely_losses[slot, stream] += [Gap(*ticks, reason) for ticks in timely]
                    late_losses[slot, stream] += [Gap(*ticks, GapReason.ALERT_LATE) for ticks in lost]

    tables: list[Table[Any]] = [RUNS, DUMPS] if gaps_by_log else []
    for table in tables:
        async for _, value, _ in iterate_entries(store, table, table.prefix):
            if value:
                add_losses(table.decode(value))
            await asyncio.sleep(0)
    return [
        LogGap(*log, loss)
        for log, gaps in gaps_by_log.items()
        for loss in select_gaps([*timely_losses[log], *late_losses[log], *(gap for gap in gaps if gap.reason.is_loss)])
    ]


def _list_timely_ranges(record: CaptureRecord, spec: ClusterSpec) -> list[TickRange]:
    if isinstance(record, RunRecord):
        control = ControlRecord(runs={record.number: record})
    else:
        control = ControlRecord(dumps={record.number: record})
    return list_timely_ranges(derive_schedule(control).windows, to_ticks(spec.ring_depth_s), spec.grid_ticks)
