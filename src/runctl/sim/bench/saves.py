"""Unsaved age, ring headroom and resume time, from the save traces and the generators' clock."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from runctl.model.identifiers import SlotId, Stream
from runctl.model.schedule import Window
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import (
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    count_ticks,
    merge_ranges,
    subtract_ranges,
    to_seconds,
)
from runctl.readout.trace import SAVE_RECORD, TRACE_SUFFIX, SaveRecord
from runctl.sim.frontend.clock import GeneratorClock

_STREAMS_BY_CODE = {stream.code: stream for stream in Stream}


class Save(NamedTuple):
    """The first durable acknowledgement of a range of requested ticks. Times are on the monotonic clock."""

    time: float
    slot: int
    stream_code: int
    epoch: int
    end_tick: int
    # The time at which the last fragment ended.
    produced_time: float
    # Those of the first fragment, which waited longest.
    unsaved_age_s: float
    ring_headroom_s: float
    is_lookback: bool
    tick_count: int


@dataclass
class Extremes:
    peak_unsaved_age_s: float = 0.0
    min_ring_headroom_s: float = math.inf

    def add_saves(self, saves: Iterable[Save]) -> "Extremes":
        for save in saves:
            self.peak_unsaved_age_s = max(self.peak_unsaved_age_s, save.unsaved_age_s)
            self.min_ring_headroom_s = min(self.min_ring_headroom_s, save.ring_headroom_s)
        return self


class TraceReader:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._offsets: dict[Path, int] = {}

    def read_new_records(self) -> list[SaveRecord]:
        """Return, in time order, the records of all readout processes from the previous call to this one."""
        end_time = time.monotonic()
        records = []
        for path in self._directory.glob("*" + TRACE_SUFFIX):
            with path.open("rb") as file:
                file.seek(self._offsets.setdefault(path, 0))
                data = file.read()
            for fields in SAVE_RECORD.iter_unpack(data[: len(data) - len(data) % SAVE_RECORD.size]):
                if fields[0] <= end_time:
                    records.append(SaveRecord(*fields))
                    self._offsets[path] += SAVE_RECORD.size
        return sorted(records)


class SaveMeter:
    def __init__(self, spec: ClusterSpec, clock: GeneratorClock) -> None:
        self._spec = spec
        self._clock = clock
        self._saved_ranges: defaultdict[tuple[int, int], list[TickRange]] = defaultdict(list)
        # At the declared rates.
        self._unique_bytes = self._saved_bytes = 0.0

    @property
    def duplicate_fraction(self) -> float:
        """The bytes that writers saved again, relative to those that they saved."""
        return self._saved_bytes / self._unique_bytes - 1 if self._unique_bytes else 0.0

    def measure_saves(self, records: Iterable[SaveRecord], windows: Iterable[Window]) -> Iterator[Save]:
        """`records` must be in time order, over all calls. The windows of one stream must not overlap."""
        to_time, grid_ticks = self._clock.to_monotonic_time, self._spec.grid_ticks
        coded_windows = [(window.stream.code, window) for window in windows]
        for record in records:
            new_ranges = self._add_record(record)
            for window in [window for code, window in coded_windows if code == record.stream_code]:
                for first_tick, last_tick in clip_ranges(new_ranges, window.start_tick, window.stop_tick):
                    fragment_end_tick = ceil_to_grid(first_tick + 1, grid_ticks)
                    yield Save(
                        *record[:4],
                        last_tick,
                        produced_time=to_time(last_tick),
                        unsaved_age_s=record.monotonic_time - to_time(max(fragment_end_tick, window.accepted_tick)),
                        ring_headroom_s=to_time(first_tick) + self._spec.ring_depth_s - record.monotonic_time,
                        is_lookback=fragment_end_tick <= window.accepted_tick,
                        tick_count=last_tick - first_tick,
                    )

    def list_unsaved_ranges(self, slot: int, window: Window) -> list[TickRange]:
        return subtract_ranges([(window.start_tick, window.stop_tick)], self._saved_ranges[slot, window.stream.code])

    def _add_record(self, record: SaveRecord) -> list[TickRange]:
        """Return the ticks that no writer had saved before."""
        log, tick_range = (record.slot, record.stream_code), (Tick(record.start_tick), Tick(record.end_tick))
        new_ranges = subtract_ranges([tick_range], self._saved_ranges[log])
        self._saved_ranges[log] = merge_ranges([*self._saved_ranges[log], tick_range])
        if slot := self._spec.slots_by_id.get(SlotId(record.slot)):
            bytes_per_s = slot.get_declared_rate(_STREAMS_BY_CODE[record.stream_code])
            self._saved_bytes += bytes_per_s * to_seconds(count_ticks([tick_range]))
            self._unique_bytes += bytes_per_s * to_seconds(count_ticks(new_ranges))
        return new_ranges


def compute_resume_time(
    saves: Iterable[Save], fault_time: float, affected_epochs: Mapping[int, int], grid_ticks: int
) -> float:
    """Return the time from the fault to the first acknowledgement of new data, for the slowest affected stream.

    Data is new if it ended after the fault, so an acknowledgement that was in flight does not count. For a new owner,
    the last fragment before the fault is new too, because no later one may exist yet.
    """
    resume_times: dict[tuple[int, int], float] = {}
    for save in saves:
        if save.slot in affected_epochs:
            tolerance_s = to_seconds(grid_ticks) if save.epoch > affected_epochs[save.slot] else 0.0
            resume_s = save.time - fault_time if save.produced_time > fault_time - tolerance_s else math.inf
            key = save.slot, save.stream_code
            resume_times[key] = min(resume_s, resume_times.get(key, math.inf))
    return max(resume_times.values(), default=0.0)
