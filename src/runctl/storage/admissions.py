"""Which ticks each epoch has appended since the node started.

The node stores a tick once, under one epoch, although it acknowledges it to every epoch that appends it.
"""

from runctl.model.blocks import LogId
from runctl.model.identifiers import Epoch
from runctl.model.ticks import MAX_TICK, Tick, TickRange, find_range_overlap, merge_ranges
from runctl.protocol.storage import AppendEntry


class AdmissionTable:
    def __init__(self) -> None:
        self._ranges: dict[LogId, dict[Epoch, list[TickRange]]] = {}

    def record_entry(self, entry: AppendEntry) -> None:
        if not entry.chunks:
            return
        ranges = self._ranges.setdefault((entry.slot, entry.stream), {}).setdefault(entry.epoch, [])
        start_tick, end_tick = entry.chunks[0].start_tick, entry.chunks[-1].end_tick
        if ranges and ranges[-1][1] == start_tick:
            ranges[-1] = ranges[-1][0], end_tick
        else:
            neighbours = find_range_overlap(ranges, start_tick - 1, end_tick + 1)
            ranges[neighbours] = merge_ranges([*ranges[neighbours], (start_tick, end_tick)])

    def list_ranges(self, log_id: LogId, start_tick: Tick) -> dict[Epoch, list[TickRange]]:
        """Return the ranges that end after `start_tick`."""
        return {
            epoch: ranges[find_range_overlap(ranges, start_tick, MAX_TICK)]
            for epoch, ranges in self._ranges.get(log_id, {}).items()
            if ranges[-1][1] > start_tick
        }

    def trim_log(self, log_id: LogId, tick: Tick) -> None:
        self._ranges[log_id] = self.list_ranges(log_id, tick)
