"""Reads blocks from a file in the HDF5 layout of docs/archive.md.

A log is opened through h5py's low-level API. The high-level one builds wrappers and datatypes on every call, which
takes longer than reading a short log.
"""

import os
import threading
from collections import OrderedDict
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import h5py
import numpy as np
from h5py import h5a, h5d, h5g, h5s
from numpy.typing import NDArray

from runctl.archive.hdf5_writer import FORMAT_VERSION, get_hdf5_type
from runctl.archive.tables import FRAGMENT_DTYPE, GAP_DTYPE, Table, build_data_block
from runctl.archive.trigger_index import TRIGGER_INDEX_DTYPE, TRIGGER_INDEX_NAME
from runctl.model.archive import FileRange, build_file_ranges, iterate_log_ranges
from runctl.model.blocks import Block, LogId, LogRange, build_gap_block
from runctl.model.checksums import compute_crc32c
from runctl.model.formats import check_format_version
from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick, TickRange, find_first_overlap

# h5py locks each call, so two threads that open logs would switch at almost every one. This lock covers the sequence.
_OPEN_LOG_LOCK = threading.Lock()
# Opening a log costs several times as much as reading one block from it.
_MAX_OPEN_LOG_COUNT = 32


class DamagedFileError(Exception):
    pass


class _OpenLog(NamedTuple):
    fragments: Table
    gaps: list[Gap]
    payload: h5d.DatasetID
    # The offset in the file, or None if `payload` is chunked or empty.
    payload_offset: int | None
    payload_size: int


def _read_table(group: h5g.GroupID, name: bytes, dtype: np.dtype[Any]) -> Table:
    dataset = h5d.open(group, name)
    table = np.empty(dataset.shape, dtype)
    if len(table):
        dataset.read(h5s.ALL, h5s.ALL, table, get_hdf5_type(dtype))
    return table


def _read_integer_attribute(group: h5g.GroupID, name: bytes) -> int:
    scalar = np.zeros((), np.int64)
    h5a.open(group, name).read(scalar, get_hdf5_type(scalar.dtype))
    return int(scalar)


class Hdf5Reader:
    """Safe to share between threads. The file is also closed when the last reference to the reader is dropped."""

    def __init__(self, path: Path) -> None:
        self._file = h5py.File(path, "r", locking=False, rdcc_nbytes=0)
        self._file_descriptor: int = self._file.id.get_vfd_handle()
        self._root = h5g.open(self._file.id, b"/")
        self._open_logs: OrderedDict[LogId, _OpenLog] = OrderedDict()
        check_format_version(_read_integer_attribute(self._root, b"format_version"), FORMAT_VERSION, path)

    def close(self) -> None:
        self._file.close()

    def read_tick_bounds(self) -> TickRange:
        start_tick, stop_tick = (_read_integer_attribute(self._root, name) for name in (b"start_tick", b"stop_tick"))
        return Tick(start_tick), Tick(stop_tick)

    def read_file_ranges(self, stream: Stream, expected: tuple[FileRange, ...]) -> tuple[FileRange, ...]:
        """Each log costs a seek, so all are read only if the slots or one log of each `expected` range differ."""

        def read_log_range(slot: SlotId) -> LogRange:
            group = h5g.open(self._file.id, f"/slots/{slot}/{stream}".encode())
            start_tick, end_tick = (Tick(_read_integer_attribute(group, name)) for name in (b"start_tick", b"end_tick"))
            return LogRange(slot, stream, start_tick, end_tick)

        slots = sorted(SlotId(int(name)) for name in self._file["slots"])
        logs = list(iterate_log_ranges(stream, expected))
        samples = {(log.start_tick, log.end_tick): log for log in logs}.values()
        if slots == sorted(log.slot for log in logs) and all(read_log_range(log.slot) == log for log in samples):
            return expected
        return build_file_ranges(map(read_log_range, slots))

    def list_logs(self) -> list[LogId]:
        slots = h5g.open(self._file.id, b"slots")
        return [(SlotId(int(slot)), Stream(name.decode())) for slot in slots for name in h5g.open(slots, slot)]

    def read_trigger_index(self) -> Table | None:
        """Return None if the file has no log of a trigger stream."""
        if not self._root.links.exists(TRIGGER_INDEX_NAME.encode()):
            return None
        table = _read_table(self._root, TRIGGER_INDEX_NAME.encode(), TRIGGER_INDEX_DTYPE)
        if compute_crc32c(table.view(np.uint8).data) != _read_integer_attribute(
            self._root, f"{TRIGGER_INDEX_NAME}_crc32c".encode()
        ):
            raise DamagedFileError(f"/{TRIGGER_INDEX_NAME} does not match its CRC-32C")
        return table

    def has_group(self, name: str) -> bool:
        return bool(self._root.links.exists(name.encode()))

    def read_rows(self, dataset_name: str, rows: slice) -> Any:
        return self._file[dataset_name][rows]

    def read_attribute(self, name: str) -> Any:
        return self._file.attrs[name]

    def read_fragment_table(self, slot: SlotId, stream: Stream) -> Table:
        """The result is shared, so it must not be changed."""
        return self._open_log(slot, stream).fragments

    def read_payload_into(self, slot: SlotId, stream: Stream, offset: int, target: NDArray[np.uint8]) -> None:
        if len(target):
            file_space = (payload := self._open_log(slot, stream).payload).get_space()
            file_space.select_hyperslab((offset,), target.shape)
            payload.read(h5s.create_simple(target.shape), file_space, target)

    def list_gaps(self, slot: SlotId, stream: Stream) -> list[Gap]:
        return self._open_log(slot, stream).gaps

    def read_blocks(self, ranges: Iterable[LogRange], max_bytes: int) -> list[Block]:
        """Return a non-empty prefix of the concatenation of `ranges`, of about `max_bytes` at most."""
        blocks: list[Block] = []
        byte_count = 0
        for slot, stream, start_tick, end_tick in ranges:
            while start_tick < end_tick:
                blocks.append(self.read_block(LogRange(slot, stream, start_tick, end_tick), max_bytes - byte_count))
                start_tick = blocks[-1].end_tick
                byte_count += blocks[-1].size_bytes
                if byte_count >= max_bytes:
                    return blocks
        return blocks

    def read_block(self, log_range: LogRange, max_bytes: int) -> Block:
        """Return the block at the start of `log_range`. It exceeds `max_bytes` only if its one fragment does.

        The tables are checked against their checksum. The payload is not checked.
        """
        slot, stream, start_tick, end_tick = log_range
        log = self._open_log(slot, stream)
        fragments = log.fragments
        for gap in clip_gaps(log.gaps[find_first_overlap(log.gaps, start_tick, end_tick)], start_tick, end_tick):
            if gap.start_tick == start_tick:
                return build_gap_block(slot, stream, gap)
            end_tick = gap.start_tick
        first, last = np.searchsorted(fragments["start_tick"], np.array([start_tick, end_tick], np.uint64))
        if first == last or fragments["start_tick"][first] != start_tick:
            raise IndexError(f"no record starts at {log_range}")
        cumulative_sizes = np.cumsum(fragments["size"][first:last].astype(np.int64) + fragments.itemsize)
        row_count = max(1, int(np.searchsorted(cumulative_sizes, max_bytes, "right")))
        table = fragments[first : first + row_count].copy()
        offset = int(table["offset"][0])
        table["offset"] -= offset
        return build_data_block(slot, stream, table, self._read_payload(log, offset, int(table["size"].sum())))

    def _read_payload(self, log: _OpenLog, offset: int, size: int) -> memoryview:
        """h5py holds one lock for all files while it waits for the disk, so a contiguous dataset is read directly."""
        if log.payload_offset is None or offset + size > log.payload_size:
            return memoryview(h5py.Dataset(log.payload)[offset : offset + size])
        data = os.pread(self._file_descriptor, size, log.payload_offset + offset)
        if len(data) < size:
            raise DamagedFileError(f"the file ends within {h5py.Dataset(log.payload).name}")
        return memoryview(data)

    def _open_log(self, slot: SlotId, stream: Stream) -> _OpenLog:
        with _OPEN_LOG_LOCK:
            log = self._open_logs.pop((slot, stream), None) or self._load_log(slot, stream)
            self._open_logs[slot, stream] = log
            if len(self._open_logs) > _MAX_OPEN_LOG_COUNT:
                self._open_logs.popitem(last=False)
            return log

    def _load_log(self, slot: SlotId, stream: Stream) -> _OpenLog:
        name = f"/slots/{slot}/{stream}"
        group = h5g.open(self._file.id, name.encode())
        fragments = _read_table(group, b"fragments", FRAGMENT_DTYPE)
        gap_table = _read_table(group, b"gaps", GAP_DTYPE)
        checksum = compute_crc32c(gap_table.tobytes(), compute_crc32c(fragments.tobytes()))
        if checksum != _read_integer_attribute(group, b"tables_crc32c"):
            raise DamagedFileError(f"the tables of {name} do not match tables_crc32c")
        gaps = [Gap(start, end, GapReason(reason.decode())) for start, end, reason in gap_table.tolist()]
        payload = h5d.open(group, b"payload")
        return _OpenLog(fragments, gaps, payload, payload.get_offset(), payload.shape[0])
