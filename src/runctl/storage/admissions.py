"""The ticks that a node has acknowledged to one epoch, but serves from a chunk of another.

The node serves one copy of each tick. Without this table, a fence could not tell a tick that only a dropped epoch has
appended from one that a listed lease has saved too.
"""

from runctl.model.blocks import LogId
from runctl.model.identifiers import Epoch
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, find_range_overlap, merge_ranges
from runctl.storage.records import AdmissionRecord


class AdmissionTable:
    def __init__(self) -> None:
        self._ranges: dict[LogId, dict[Epoch, list[TickRange]]] = {}
        # The length of the result of `list_records`.
        self.record_count = 0

    def add_record(self, record: AdmissionRecord) -> None:
        ranges = self._ranges.setdefault(record.log_id, {}).setdefault(record.epoch, [])
        old_count, neighbours = len(ranges), find_range_overlap(ranges, record.start_tick - 1, record.end_tick + 1)
        ranges[neighbours] = merge_ranges([*ranges[neighbours], (record.start_tick, record.end_tick)])
        self.record_count += len(ranges) - old_count

    def list_ranges(self, log_id: LogId, start_tick: Tick) -> dict[Epoch, list[TickRange]]:
        """Return the ranges that end after `start_tick`."""
        return {
            epoch: ranges[find_range_overlap(ranges, start_tick, MAX_TICK)]
            for epoch, ranges in self._ranges.get(log_id, {}).items()
            if ranges[-1][1] > start_tick
        }

    def list_records(self) -> list[AdmissionRecord]:
        return [
            AdmissionRecord(log_id, epoch, *tick_range)
            for log_id, ranges_by_epoch in self._ranges.items()
            for epoch, ranges in ranges_by_epoch.items()
            for tick_range in ranges
        ]

    def trim_logs(self, trimmed_ticks: dict[LogId, Tick]) -> None:
        self._ranges = {
            log_id: ranges
            for log_id in self._ranges
            if (ranges := self.list_ranges(log_id, trimmed_ticks.get(log_id, MIN_TICK)))
        }
        self.record_count = sum(len(ranges) for by_epoch in self._ranges.values() for ranges in by_epoch.values())
