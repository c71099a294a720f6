"""The process that fills rings with the fragments of exported files, at the pace at which they were recorded.

Each pass shifts the fragments' ticks by a multiple of the grid, and leaves their sizes and bytes as they are.
"""

import contextlib
import itertools
import random
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from runctl.analysis import NO_FILE_REASON, DamagedFileError, DataFiles, open_files
from runctl.gateway.processes import ProducerControl
from runctl.model.chunks import INDEX_ENTRY
from runctl.model.frontend_settings import FrontendSettings, StreamKey
from runctl.model.gaps import GapReason
from runctl.model.health import format_slots
from runctl.model.ticks import TICKS_PER_SECOND, ceil_to_grid, floor_to_grid, to_seconds, to_ticks
from runctl.ring.clock import RingClock
from runctl.ring.directory import RingError
from runctl.ring.frontend import open_producer
from runctl.ring.layout import Counter
from runctl.ring.producer import MAX_PAYLOAD_BYTES, RingProducer

PUBLISH_INTERVAL_S = 0.005
# A stream's files are read in parts of about this size, and of at most MAX_READ_S.
READ_BYTES = 2**21
MAX_READ_S = 10.0
_EMPTY = memoryview(b"")


class Segment(NamedTuple):
    """It starts where the previous one ends. Its ticks count from the start of the first pass."""

    end_tick: int
    # None is a gap. An empty payload may cross the grid, and then becomes several fragments.
    payload: memoryview | None


def fit_settings(settings: FrontendSettings, files: DataFiles) -> FrontendSettings:
    """Return `settings` with rates at which the rings hold the busiest second. Raise ValueError if no ring can."""
    if missing_slots := sorted(set(settings.list_slots()).difference(files.list_slots())):
        raise ValueError(f"the files have no data of the slots {format_slots(missing_slots)}")
    if files.start_tick >= files.end_tick or not set(settings.streams).intersection(files.streams):
        raise ValueError(f"the files have no ticks of the streams {list(settings.streams)}")
    rates = {stream: settings.get_rate(stream) for _, stream in settings.list_streams()}
    duration_s = to_seconds(len(_get_played_ticks(files, settings.grid_ticks)))
    for slot, stream in settings.list_streams():
        if slot in files.list_slots(stream) and len(table := files.read_tables(slot, stream=stream)[0]):
            grid_ticks, sizes = settings.grid_ticks, table["size"].astype(np.int64) + INDEX_ENTRY.size
            if (table["start_tick"] // grid_ticks != (table["end_tick"] - 1) // grid_ticks).any():
                raise ValueError(f"fragments of slot {slot} cross multiples of grid_ticks={grid_ticks}")
            if sizes.max() > MAX_PAYLOAD_BYTES:
                raise ValueError(f"slot {slot} has a fragment of more than {MAX_PAYLOAD_BYTES} bytes")
            seconds = ((table["start_tick"] - table["start_tick"][0]) // TICKS_PER_SECOND).astype(np.intp)
            peak_rate = np.bincount(seconds, sizes).max() / min(1.0, duration_s)
            rates[stream] = float(max(rates[stream], peak_rate, 4 * sizes.max() / settings.ring_depth_s))
    return replace(settings, **{f"{stream}_bytes_per_s": rate for stream, rate in rates.items()})


def _get_played_ticks(files: DataFiles, grid_ticks: int) -> range:
    return range(floor_to_grid(files.start_tick, grid_ticks), ceil_to_grid(files.end_tick, grid_ticks))


def iterate_segments(
    files: DataFiles, settings: FrontendSettings, key: StreamKey, pass_count: int | None
) -> Iterator[Segment]:
    """A loss is played as a gap. Other ticks without a fragment are quiet, and so is the time after the last pass."""
    (slot, stream), grid_ticks = key, settings.grid_ticks
    ticks = _get_played_ticks(files, grid_ticks)
    read_ticks = ceil_to_grid(to_ticks(min(MAX_READ_S, READ_BYTES / settings.get_rate(stream))), grid_ticks)
    # Otherwise all streams would read at once, and none would advance meanwhile.
    phase_ticks = grid_ticks * random.Random(slot).randint(1, read_ticks // grid_ticks)
    bounds, start_tick = [ticks.start, *ticks[phase_ticks::read_ticks], ticks.stop], 0
    passes = itertools.count() if pass_count is None else range(pass_count)
    if slot in files.list_slots(stream):
        for _ in passes:
            for read_range in itertools.pairwise(bounds):
                data = files.read_slot(slot, *read_range, stream=stream)
                segments = [Segment(end_tick, payload.data) for _, end_tick, payload in data.iterate_fragments()]
                for _, end_tick, reason in data.gaps.tolist():
                    is_loss = reason.decode() != NO_FILE_REASON and GapReason(reason.decode()).is_loss
                    segments.append(Segment(end_tick, None if is_loss else _EMPTY))
                for end_tick, payload in sorted(segments, key=lambda segment: segment.end_tick):
                    yield Segment(end_tick - ticks.start + start_tick, payload)
            start_tick += len(ticks)
    for end_tick in itertools.count(start_tick + grid_ticks, grid_ticks):
        yield Segment(end_tick, _EMPTY)


class StreamPlayer:
    def __init__(self, producer: RingProducer, segments: Iterator[Segment], start_tick: int) -> None:
        self._producer, self._segments, self._start_tick = producer, segments, start_tick
        self._grid_ticks = producer.ring.geometry.grid_ticks
        self._segment = Segment(0, None)
        self._max_fragment_ticks = 0

    def publish_fragments(self, present_tick: int) -> None:
        producer = self._producer
        while True:
            start_tick, end_tick = producer.sealed_tick, self._start_tick + self._segment.end_tick
            payload = self._segment.payload
            if start_tick >= end_tick:
                self._segment = next(self._segments)
                continue
            grid_tick = floor_to_grid(start_tick, self._grid_ticks)
            if payload is None:
                grid_tick = max(grid_tick, floor_to_grid(present_tick - self._grid_ticks, self._grid_ticks))
            if (end_tick := min(end_tick, grid_tick + self._grid_ticks)) > present_tick:
                return
            if payload is None:
                producer.seal_ticks(end_tick)
                # The ticks before the first pass are no loss of the files.
                if end_tick > self._start_tick:
                    producer.increase_counter(Counter.GAP_TICKS, end_tick - start_tick)
            else:
                # Files have no `frame_ticks`. Unless frames exceed `grid_ticks`, the longest fragment has a whole one.
                if payload and end_tick - start_tick > self._max_fragment_ticks:
                    self._max_fragment_ticks = end_tick - start_tick
                    producer.record_frame_ticks(self._max_fragment_ticks)
                producer.append_payload(payload)
                producer.commit_fragment(start_tick, end_tick)


def play_files(
    settings: FrontendSettings, directory: Path, paths: list[Path], pass_count: int | None, control: ProducerControl
) -> None:
    """`pass_count` is None to repeat the files for ever."""
    clock = RingClock(directory, settings.utc_offset_s)
    try:
        with contextlib.closing(open_files(paths)) as files:
            producers = {key: open_producer(settings, directory, key) for key in settings.list_streams()}
            iterators = {key: iterate_segments(files, settings, key, pass_count) for key in producers}
            # The first reads happen before the start is chosen.
            segments = {key: itertools.chain([next(iterator)], iterator) for key, iterator in iterators.items()}
            present_tick = clock.get_present_tick()
            for producer in producers.values():
                producer.seal_ticks(producer.sealed_tick or present_tick)
            start_tick = max(present_tick, *(producer.sealed_tick for producer in producers.values()))
            start_tick = ceil_to_grid(start_tick, settings.grid_ticks)
            players = [StreamPlayer(producer, segments[key], start_tick) for key, producer in producers.items()]
            print(f"Tick {_get_played_ticks(files, settings.grid_ticks).start} plays at tick {start_tick}.", flush=True)
            control.report_ready()
            while control.is_running():
                present_tick = clock.get_present_tick()
                for player in players:
                    player.publish_fragments(present_tick)
                time.sleep(PUBLISH_INTERVAL_S)
    except DamagedFileError as error:
        raise RingError(str(error)) from error
