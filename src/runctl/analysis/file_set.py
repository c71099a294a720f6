"""Finds a time range in a set of HDF5 files. Files may share ticks, as the exports of a run and of its dump do."""

import contextlib
import os
from collections import OrderedDict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from runctl.analysis.slot_data import NO_FILE_REASON, SlotData
from runctl.archive.hdf5_reader import DamagedFileError, Hdf5Reader
from runctl.archive.tables import FRAGMENT_DTYPE, GAP_DTYPE, Table
from runctl.model.blocks import LogId, LogRange
from runctl.model.checksums import compute_crc32c
from runctl.model.gaps import Gap, GapReason, clip_gaps, list_gap_ranges, select_gaps, subtract_gaps
from runctl.model.ticks import Tick, TickSet
from runctl.records.record_file import GROUP_NAME

MAX_OPEN_FILE_COUNT = 64


class _Part(NamedTuple):
    """Consecutive rows of one file's table, whose payloads are contiguous in that file."""

    path: Path
    fragments: Table


class FileSet:
    """A file's logs are listed only when a read overlaps it, so a long run's files are opened quickly."""

    def __init__(self, paths: list[Path]) -> None:
        self.paths = paths
        self._readers: OrderedDict[Path, Hdf5Reader] = OrderedDict()
        self._logs: dict[Path, set[LogId]] = {}
        # Each file is opened once for all that a search needs.
        self.trigger_indexes: list[Table] = []
        self.record_paths: list[Path] = []
        bounds = []
        for path in paths:
            with self.open_file(path) as reader:
                bounds.append(reader.read_tick_bounds())
                if (trigger_index := reader.read_trigger_index()) is not None:
                    self.trigger_indexes.append(trigger_index)
                elif reader.has_group(GROUP_NAME):
                    self.record_paths.append(path)
            # The cost of closing a file grows with the number of open ones.
            self.close()
        self._start_ticks, self._end_ticks = np.array(bounds, np.int64).T
        self.start_tick, self.end_tick = Tick(int(self._start_ticks.min())), Tick(int(self._end_ticks.max()))

    def close(self) -> None:
        while self._readers:
            self._readers.popitem()[1].close()

    def list_logs(self, path: Path) -> set[LogId]:
        if path not in self._logs:
            with self.open_file(path) as reader:
                self._logs[path] = set(reader.list_logs())
        return self._logs[path]

    def read_log(self, log_range: LogRange, verify_checksums: bool) -> SlotData:
        parts, gaps = self._locate_range(log_range)
        fragments = _join_tables(parts)
        payload, offset = np.empty(int(fragments["size"].sum(dtype=np.uint64)), np.uint8), 0
        for path, table in parts:
            target = payload[offset : offset + int(table["size"].sum(dtype=np.uint64))]
            with self.open_file(path) as reader:
                reader.read_payload_into(log_range.slot, log_range.stream, int(table["offset"][0]), target)
            if verify_checksums:
                verify_payloads(path, table, target, log_range.slot)
            offset += len(target)
        return SlotData(log_range.slot, str(log_range.stream), fragments, payload, gaps)

    def read_tables(self, log_range: LogRange) -> tuple[Table, Table]:
        parts, gaps = self._locate_range(log_range)
        return _join_tables(parts), gaps

    def _locate_range(self, log_range: LogRange) -> tuple[list[_Part], Table]:
        slot, stream, start, end = log_range
        parts, gaps = [], []
        if start < end:
            for index in np.flatnonzero((self._start_ticks < end) & (start < self._end_ticks)):
                if (slot, stream) in self.list_logs(path := self.paths[index]):
                    with self.open_file(path) as reader:
                        table = reader.read_fragment_table(slot, stream)
                        gaps += clip_gaps(reader.list_gaps(slot, stream), start, end)
                    first_row = np.searchsorted(table["end_tick"], np.uint64(start), "right")
                    end_row = np.searchsorted(table["start_tick"], np.uint64(end))
                    parts += _split_at_gaps(path, table[first_row:end_row])
        parts = _remove_repeated_fragments(parts)
        return parts, _build_gap_table(parts, gaps, start, end)

    @contextlib.contextmanager
    def open_file(self, path: Path) -> Iterator[Hdf5Reader]:
        try:
            if path not in self._readers:
                self._readers[path] = Hdf5Reader(path)
            self._readers.move_to_end(path)
            if len(self._readers) > MAX_OPEN_FILE_COUNT:
                self._readers.popitem(last=False)[1].close()
            yield self._readers[path]
        except (FileNotFoundError, PermissionError) as error:
            raise type(error)(error.errno, os.strerror(error.errno or 0), str(path)) from None
        except (OSError, KeyError, ValueError, RuntimeError, DamagedFileError) as error:
            raise DamagedFileError(f"{path} is damaged, or is no export or archive file: {error}") from error


def _split_at_gaps(path: Path, table: Table) -> list[_Part]:
    rows = np.flatnonzero(table["start_tick"][1:] != table["end_tick"][:-1]) + 1
    return [_Part(path, part) for part in np.split(table, rows) if len(part)]


def _remove_repeated_fragments(parts: list[_Part]) -> list[_Part]:
    """A fragment has the same bounds in every file that holds it."""
    disjoint_parts, end_tick = [], np.uint64(0)
    for path, table in sorted(parts, key=lambda part: part.fragments["start_tick"][0]):
        if len(table := table[np.searchsorted(table["start_tick"], end_tick) :]):
            disjoint_parts.append(_Part(path, table))
            end_tick = table["end_tick"][-1]
    return disjoint_parts


def _join_tables(parts: list[_Part]) -> Table:
    table: Table = np.concatenate([np.empty(0, FRAGMENT_DTYPE), *(part.fragments for part in parts)])
    table["offset"] = np.cumsum(table["size"], dtype=np.uint64) - table["size"]
    return table


def _build_gap_table(parts: list[_Part], gaps: list[Gap], start_tick: Tick, end_tick: Tick) -> Table:
    """One file's data replaces another's gap. Among gaps, a loss comes first, and then what is not decided yet."""
    saved = [Gap(table["start_tick"][0].item(), table["end_tick"][-1].item(), GapReason.UNKNOWN) for _, table in parts]
    gaps = sorted(gaps, key=lambda gap: (not gap.reason.is_loss, gap.reason is not GapReason.PENDING))
    gaps = subtract_gaps(select_gaps(gaps), saved)
    missing = TickSet(list_gap_ranges([*saved, *gaps])).list_missing_ranges(start_tick, end_tick)
    rows = [(gap.start_tick, gap.end_tick, gap.reason.value) for gap in gaps]
    return np.array(sorted(rows + [(*ticks, NO_FILE_REASON) for ticks in missing]), GAP_DTYPE)


def verify_payloads(path: Path, table: Table, payload: NDArray[np.uint8], slot: int | None = None) -> None:
    """`payload` has the payloads of `table` in order. Without `slot`, `table` has a column for it."""
    view, offset = payload.data, 0
    rows = np.flatnonzero(table["size"] | table["crc32c"])
    for row, size, checksum in zip(rows, table["size"][rows].tolist(), table["crc32c"][rows].tolist(), strict=True):
        if compute_crc32c(view[offset : offset + size]) != checksum:
            slot, tick = table["slot"][row] if slot is None else slot, table["start_tick"][row]
            raise DamagedFileError(f"in {path}, the fragment of slot {slot} at tick {tick} does not match its CRC-32C")
        offset += size
