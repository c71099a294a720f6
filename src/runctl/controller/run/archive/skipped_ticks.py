"""Finds the ticks that archive files list as `not_requested`, although a run or dump has requested them.

A late alert causes those, and so does a restore of a record whose ticks were archived while the store lacked it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from runctl.controller.span_history import iterate_entries
from runctl.etcd.keys import Table
from runctl.etcd.store import Store
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, ControlRecord, RunRecord
from runctl.model.gaps import Gap, GapReason, LogGap, select_gaps
from runctl.model.schedule import list_timely_ranges
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import TickRange, clip_ranges, find_overlap, intersect_ranges, merge_ranges, to_ticks
from runctl.runs.coverage import derive_schedule, iterate_logs
from runctl.runs.tables import DUMPS, RUNS


async def list_skipped_losses(store: Store, spec: ClusterSpec, skipped: Iterable[LogGap]) -> list[LogGap]:
    """Return the parts of `skipped` that settled records request, with the reasons that a cell would give them."""
    grouped: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    for slot, stream, gap in skipped:
        grouped[slot, stream].append((gap.start_tick, gap.end_tick))
    gaps_by_log = {
        log: [Gap(*ticks, GapReason.NOT_REQUESTED) for ticks in merge_ranges(ranges)] for log, ranges in grouped.items()
    }
    overruns: defaultdict[LogId, list[Gap]] = defaultdict(list)
    late_losses: defaultdict[LogId, list[Gap]] = defaultdict(list)

    def add_losses(record: CaptureRecord) -> None:
        for slot, stream, coverage in iterate_logs(record):
            gaps = gaps_by_log.get((slot, stream), [])
            for gap in gaps[find_overlap(gaps, record.start_tick, record.stop_tick)]:
                if lost := clip_ranges(coverage.requested, gap.start_tick, gap.end_tick):
                    timely = intersect_ranges(lost, _list_timely_ranges(record, spec))
                    overruns[slot, stream] += [Gap(*ticks, GapReason.RING_OVERRUN) for ticks in timely]
                    late_losses[slot, stream] += [Gap(*ticks, GapReason.ALERT_LATE) for ticks in lost]

    tables: list[Table[Any]] = [RUNS, DUMPS] if gaps_by_log else []
    for table in tables:
        async for _, value, _ in iterate_entries(store, table, table.prefix):
            if value and (record := table.decode(value)).is_settled:
                add_losses(record)
            await asyncio.sleep(0)
    # A tick is `alert_late` only if no record has requested it in time.
    return [LogGap(*log, gap) for log, gaps in late_losses.items() for gap in select_gaps([*overruns[log], *gaps])]


def _list_timely_ranges(record: CaptureRecord, spec: ClusterSpec) -> list[TickRange]:
    if isinstance(record, RunRecord):
        control = ControlRecord(runs={record.number: record})
    else:
        control = ControlRecord(dumps={record.number: record})
    return list_timely_ranges(derive_schedule(control).windows, to_ticks(spec.ring_depth_s), spec.grid_ticks)
