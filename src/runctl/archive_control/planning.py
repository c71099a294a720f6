"""Pure decisions about which saved ticks go into which archive file.

Every record of a log is archived, whether or not a window requests it, so a trim can never lose what a late alert
asks for. Runs and dumps decide only where files end and which are written first.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from runctl.model.archive import ArchiveFile, build_file_ranges
from runctl.model.blocks import LogId, LogRange
from runctl.model.control import CaptureRecord, DumpRecord, SlotGroup
from runctl.model.identifiers import SlotId, Stream
from runctl.model.slot_ranges import SlotRanges, expand_slots
from runctl.model.ticks import (
    MAX_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    count_ticks,
    merge_ranges,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.protocol.archive import FileKey, PlannedFile, StreamRanges
from runctl.runs.coverage import get_group_slots, list_group_streams, list_stream_intervals

# A dump's first file ends this long after its start, and each later file at twice the previous offset, until
# `file_duration_s` ends it first. So its oldest seconds are archived early, at the cost of a few more files.
FIRST_DUMP_FILE_S = 1.0
# A remainder of a window that is shorter than this fraction of a file joins the file before it.
_MIN_REMAINDER_FRACTION = 0.1
# A dump is not divided among the archivers into files smaller than this.
_MIN_PARALLEL_FILE_BYTES = 64e6
# Each log costs an archiver about 1 ms to write or read, so files are also divided down to this many logs.
_MIN_PARALLEL_LOG_COUNT = 400


class Span(NamedTuple):
    """A dump, or one unpaused interval of a run, on one stream."""

    start_tick: Tick
    stop_tick: Tick
    stream: Stream
    slots: frozenset[SlotId]
    is_dump: bool
    number: int
    is_drill: bool = False


class LogBacklog(NamedTuple):
    slot: SlotId
    stream: Stream
    bytes_per_s: float
    # The saved ranges that no file and no running task holds.
    unassigned: list[TickRange]
    # The saved ranges that lack verified copies at the surface.
    unprotected: list[TickRange]
    # Recent `not_requested` ranges.
    skipped: Sequence[TickRange]


def build_spans(record: CaptureRecord) -> list[Span]:
    is_drill = isinstance(record, DumpRecord) and record.is_drill
    spans = []
    for stream in Stream:
        if groups := tuple(group for group in record.slot_groups if stream in list_group_streams(record, group)):
            for ticks in list_stream_intervals(record, stream):
                spans.append(
                    Span(
                        *ticks, stream, _collect_slots(groups), isinstance(record, DumpRecord), record.number, is_drill
                    )
                )
    return spans


@lru_cache(maxsize=256)
def _collect_slots(groups: tuple[SlotGroup, ...]) -> frozenset[SlotId]:
    return frozenset(slot for group in groups for slot in get_group_slots(group))


def list_overlapping_spans(file: ArchiveFile, spans: Iterable[Span]) -> list[Span]:
    """The `not_requested` records after the file's `stop_tick` count, because a late alert's dump can begin in them."""
    end_tick = file.end_tick
    return [
        span
        for span in spans
        if span.start_tick < end_tick
        and file.start_tick < span.stop_tick
        and span.stream is file.stream
        and any(
            span.start_tick < part.end_tick and not span.slots.isdisjoint(expand_slots(part.slot_ranges))
            for part in file.ranges
        )
    ]


def collect_log_ranges(holders: Iterable[ArchiveFile | StreamRanges]) -> dict[LogId, list[TickRange]]:
    """Return the ranges of each log that `holders` cover. They may overlap and are not sorted."""
    grouped: dict[tuple[Stream, SlotRanges], list[TickRange]] = defaultdict(list)
    for holder in holders:
        for file_range in holder.ranges:
            grouped[holder.stream, file_range.slot_ranges].append((file_range.start_tick, file_range.end_tick))
    ranges_by_log: dict[LogId, list[TickRange]] = defaultdict(list)
    for (stream, slot_ranges), ranges in grouped.items():
        merged = merge_ranges(ranges)
        for slot in expand_slots(slot_ranges):
            ranges_by_log[slot, stream] += merged
    return ranges_by_log


class FilePlanner:
    """One planning pass: call `add_log` for each log, then `list_due_files`.

    Ticks before `settled_tick` have been saved and reported by every healthy slot. `file_ticks` and
    `first_dump_file_ticks` are on the grid.
    """

    def __init__(
        self, spans: Sequence[Span], settled_tick: Tick, file_ticks: int, first_dump_file_ticks: int, file_bytes: float
    ) -> None:
        """`spans` must be sorted by stop_tick."""
        self._spans = spans
        self._settled_tick = settled_tick
        self._file_ticks = file_ticks
        self._first_dump_file_ticks = first_dump_file_ticks
        self._file_bytes = file_bytes
        self._pieces: dict[FileKey, dict[SlotId, tuple[LogRange, float]]] = defaultdict(dict)
        # For each file that has not reached its end, the rate of the logs that are still adding to it.
        self._growth_rates: dict[FileKey, float] = defaultdict(float)
        # From this settled tick on, a log has a piece that `_growth_rates` does not describe.
        self._boundary_tick = MAX_TICK
        self.backlog_bytes = 0.0
        self.oldest_backlog_tick = MAX_TICK

    def add_log(self, log: LogBacklog) -> None:
        first_tick = _skip_unrequested(log, log.unprotected[0][0])
        first_index = bisect_right(self._spans, first_tick, key=lambda span: span.stop_tick)
        spans = [span for span in self._spans[first_index:] if span.stream is log.stream and log.slot in span.slots]
        requested = merge_ranges((span.start_tick, span.stop_tick) for span in spans)
        for start_tick, end_tick in log.unprotected:
            if backlog := clip_ranges(requested, max(start_tick, first_tick), end_tick):
                self.backlog_bytes += to_seconds(count_ticks(backlog)) * log.bytes_per_s
                self.oldest_backlog_tick = min(self.oldest_backlog_tick, backlog[0][0])
        if not log.unassigned:
            return
        # Each log offers its oldest piece and, so that a dump overtakes a backlog, the oldest later piece of a dump.
        later = clip_ranges(log.unassigned, self._add_piece(log, spans, *log.unassigned[0]), MAX_TICK)
        dump_pieces = [
            (max(start_tick, span.start_tick), end_tick)
            for span in spans
            for start_tick, end_tick in later
            if span.is_dump and start_tick < span.stop_tick and span.start_tick < end_tick
        ]
        if dump_pieces:
            self._add_piece(log, spans, *min(dump_pieces))

    def list_due_files(self, archiver_count: int = 1) -> list[PlannedFile]:
        """Return the files that have reached their end or their size: dumps first, then oldest first."""
        files = []
        for key in sorted(self._pieces, key=lambda key: (not key.dump_numbers, key.stop_tick, key)):
            pieces = sorted(self._pieces[key].values())
            total_bytes = sum(byte_count for _, byte_count in pieces)
            if key.stop_tick <= self._settled_tick or total_bytes >= self._file_bytes:
                part_count = len(pieces) // _MIN_PARALLEL_LOG_COUNT
                if key.dump_numbers:
                    part_count = max(part_count, int(total_bytes / _MIN_PARALLEL_FILE_BYTES))
                file_count = max(1, math.floor(total_bytes / self._file_bytes), min(archiver_count, part_count))
                files += _split_pieces(key, pieces, total_bytes / file_count)
        return files

    def find_expiry_tick(self) -> Tick:
        """Return the settled tick from which the due files can differ, if the logs only grow at their rates."""
        settled_tick, ticks = self._settled_tick, [self._boundary_tick]
        for span in self._spans[bisect_right(self._spans, settled_tick, key=lambda span: span.stop_tick) :]:
            ticks.append(span.start_tick if span.start_tick >= settled_tick else span.stop_tick)
        ticks += [key.stop_tick for key in self._pieces if key.stop_tick > settled_tick]
        for key, bytes_per_s in self._growth_rates.items():
            missing_bytes = self._file_bytes - sum(byte_count for _, byte_count in self._pieces[key].values())
            if missing_bytes <= 0:
                return settled_tick
            if bytes_per_s:
                ticks.append(Tick(settled_tick + to_ticks(missing_bytes / bytes_per_s)))
        return min(ticks)

    def _add_piece(self, log: LogBacklog, spans: list[Span], start_tick: Tick, end_tick: Tick) -> Tick:
        """Add the prefix of [start_tick, end_tick) that belongs in one file, and return its end."""
        first_tick = _skip_unrequested(log, start_tick)
        spans = [span for span in spans if span.stop_tick > first_tick]
        data_tick = max(first_tick, min((span.start_tick for span in spans), default=MAX_TICK))
        if data_tick >= end_tick:
            # No window requests it. Unless the next window's file takes it first, it gets a file of its own.
            stop_tick = ceil_to_grid(start_tick + self._file_ticks, self._file_ticks)
            log_range = LogRange(log.slot, log.stream, start_tick, end_tick)
            self._pieces[FileKey(log.stream, stop_tick, (), ())].setdefault(log.slot, (log_range, 0.0))
            if stop_tick <= self._settled_tick < end_tick:
                self._boundary_tick = self._settled_tick
            return end_tick

        current = [span for span in spans if span.start_tick <= data_tick]
        next_start_tick = min((span.start_tick for span in spans if span.start_tick > data_tick), default=MAX_TICK)
        period_end_tick = self._find_period_end(current, data_tick)
        stop_tick = min(next_start_tick, *(span.stop_tick for span in current))
        if stop_tick - period_end_tick > _MIN_REMAINDER_FRACTION * self._file_ticks:
            stop_tick = period_end_tick
        # The last file of a window also takes what the owners stored past the window's end.
        is_last = all(span.stop_tick == stop_tick for span in current) and stop_tick <= self._settled_tick
        end_tick = min(end_tick, next_start_tick if is_last else min(stop_tick, self._settled_tick))
        if data_tick < end_tick:
            run_numbers = tuple(sorted(span.number for span in current if not span.is_dump))
            dump_numbers = tuple(sorted(span.number for span in current if span.is_dump))
            byte_count = to_seconds(min(end_tick, stop_tick) - data_tick) * log.bytes_per_s
            piece = (LogRange(log.slot, log.stream, start_tick, end_tick), byte_count)
            key = FileKey(log.stream, stop_tick, run_numbers, dump_numbers)
            self._pieces[key].setdefault(log.slot, piece)
            if end_tick == self._settled_tick < stop_tick:
                self._growth_rates[key] += log.bytes_per_s
            elif end_tick > self._settled_tick:
                self._boundary_tick = self._settled_tick
        else:
            self._boundary_tick = min(self._boundary_tick, data_tick)
        return max(start_tick, end_tick)

    def _find_period_end(self, spans: list[Span], tick: Tick) -> Tick:
        """Return the first file boundary after `tick`, which all `spans` contain. Their ends are not considered."""
        origin_tick = max(span.start_tick for span in spans)
        offset_ticks: int = ceil_to_grid(tick - origin_tick + 1, self._file_ticks)
        if offset_ticks == self._file_ticks and any(span.is_dump for span in spans):
            doubling_count = ((tick - origin_tick) // self._first_dump_file_ticks).bit_length()
            offset_ticks = min(offset_ticks, self._first_dump_file_ticks << doubling_count)
        return Tick(origin_tick + offset_ticks)


def _skip_unrequested(log: LogBacklog, tick: Tick) -> Tick:
    return max((end_tick for start_tick, end_tick in log.skipped if start_tick <= tick < end_tick), default=tick)


def _split_pieces(key: FileKey, pieces: list[tuple[LogRange, float]], file_bytes: float) -> list[PlannedFile]:
    parts: dict[int, list[tuple[LogRange, float]]] = defaultdict(list)
    offset = 0.0
    for piece in pieces:
        parts[int((offset + piece[1] / 2) / (file_bytes + 1))].append(piece)
        offset += piece[1]
    return [
        PlannedFile(
            key, build_file_ranges(log_range for log_range, _ in part), sum(byte_count for _, byte_count in part)
        )
        for part in parts.values()
    ]


def subtract_log_ranges(ranges: Iterable[LogRange], covered: Mapping[LogId, list[TickRange]]) -> list[LogRange]:
    return [
        LogRange(slot, stream, *ticks)
        for slot, stream, start_tick, end_tick in ranges
        for ticks in subtract_ranges([(start_tick, end_tick)], covered.get((slot, stream), ()))
    ]
