"""Writes blocks in the HDF5 layout of docs/archive.md, for both the archiver and `export`.

The objects of each log are created through h5py's low-level API. The high-level one builds a datatype and property
lists on every call, which takes longer than writing a short log.
"""

from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from h5py import h5a, h5d, h5g, h5p, h5s, h5t
from numpy.typing import NDArray

from runctl.archive.hdf5_output import DeferredErrorFile
from runctl.archive.tables import FRAGMENT_DTYPE, GAP_DTYPE, get_fragment_table
from runctl.archive.trigger_index import TRIGGER_INDEX_NAME, TriggerIndexBuilder
from runctl.model.blocks import Block, LogId
from runctl.model.checksums import compute_crc32c
from runctl.model.gaps import Gap, merge_gaps
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream
from runctl.model.ticks import Tick

FORMAT_VERSION = 1
_BUFFER_BYTES = 4 * 2**20
_HDF5_CHUNK_BYTES = 256 * 2**10

_SCALAR_SPACE = h5s.create(h5s.SCALAR)
_LINK_PROPERTIES = h5p.create(h5p.LINK_CREATE)
_LINK_PROPERTIES.set_create_intermediate_group(True)

get_hdf5_type = cache(h5t.py_create)


@cache
def _get_creation_properties(property_class: h5p.PropClassID) -> h5p.PropID:
    properties = h5p.create(property_class)
    properties.set_obj_track_times(False)
    return properties


def _write_contiguous_dataset(group: h5py.Group, name: str, rows: NDArray[Any]) -> None:
    hdf5_type, properties = get_hdf5_type(rows.dtype), _get_creation_properties(h5p.DATASET_CREATE)
    dataset = h5d.create(group.id, name.encode(), hdf5_type, h5s.create_simple(rows.shape), properties)
    if len(rows):
        dataset.write(h5s.ALL, h5s.ALL, rows, hdf5_type)


def _write_integer_attribute(group: h5py.Group, name: str, value: int) -> None:
    scalar = np.array(value)
    hdf5_type = get_hdf5_type(scalar.dtype)
    h5a.create(group.id, name.encode(), hdf5_type, _SCALAR_SPACE).write(scalar, hdf5_type)


class Hdf5Writer:
    """Memory use is proportional to the number of unfinished logs, not to their size."""

    def __init__(self, path: Path) -> None:
        self._output = DeferredErrorFile(path)
        # HDF5 1.10 can read this format, and its metadata has checksums.
        self._file = h5py.File(self._output, "w", libver=("v110", "v110"), locking=False, rdcc_nbytes=0)
        self._file.attrs["format_version"] = FORMAT_VERSION
        self._slots_group = self._file.create_group("slots")
        self._logs: dict[LogId, _LogWriter] = {}
        self._trigger_index: TriggerIndexBuilder | None = None

    def append_block(self, block: Block) -> None:
        """Raise ValueError unless `block` starts where its log's previous block ended."""
        log = (block.slot, block.stream)
        if log not in self._logs:
            name, properties = f"{block.slot}/{block.stream}".encode(), _get_creation_properties(h5p.GROUP_CREATE)
            group = h5py.Group(h5g.create(self._slots_group.id, name, _LINK_PROPERTIES, properties))
            self._logs[log] = _LogWriter(group, block.start_tick)
        self._logs[log].append_block(block)
        if block.stream in TRIGGER_STREAMS:
            self._trigger_index = self._trigger_index or TriggerIndexBuilder()
            self._trigger_index.add_block(block)
        self._output.raise_write_error()

    def finish_log(self, slot: SlotId, stream: Stream) -> None:
        self._logs.pop((slot, stream)).finish_datasets()
        self._output.raise_write_error()

    def get_file_size(self) -> int:
        return int(self._file.id.get_filesize())

    def set_attributes(self, attributes: Mapping[str, object]) -> None:
        self._file.attrs.update(attributes)

    def close(self) -> None:
        with self._output, self._file:
            if self._trigger_index:
                table = self._trigger_index.build_table()
                _write_contiguous_dataset(self._file, TRIGGER_INDEX_NAME, table)
                _write_integer_attribute(self._file, f"{TRIGGER_INDEX_NAME}_crc32c", compute_crc32c(table.tobytes()))
        self._output.raise_write_error()


class _LogWriter:
    def __init__(self, group: h5py.Group, start_tick: Tick) -> None:
        self._group = group
        self._start_tick = self._end_tick = start_tick
        self._fragments = _DatasetWriter(group, "fragments", FRAGMENT_DTYPE)
        self._payload = _DatasetWriter(group, "payload", np.dtype(np.uint8))
        self._gaps: list[Gap] = []
        self._payload_size = 0
        self._table_checksum = 0

    def append_block(self, block: Block) -> None:
        if block.start_tick != self._end_tick:
            raise ValueError(f"block start_tick={block.start_tick} of {self._group.name} is not {self._end_tick}")
        self._end_tick = block.end_tick
        if block.gap_reason is not None:
            self._gaps.append(Gap(block.start_tick, block.end_tick, block.gap_reason))
            return
        table = get_fragment_table(block).copy()
        table["offset"] += self._payload_size
        table_bytes = table.tobytes()
        self._table_checksum = compute_crc32c(table_bytes, self._table_checksum)
        self._fragments.append_bytes(table_bytes)
        self._payload.append_bytes(block.payload.view)
        self._payload_size += len(block.payload)

    def finish_datasets(self) -> None:
        self._fragments.flush_buffers(is_final=True)
        self._payload.flush_buffers(is_final=True)
        gaps = np.array([(gap.start_tick, gap.end_tick, gap.reason.value) for gap in merge_gaps(self._gaps)], GAP_DTYPE)
        _write_contiguous_dataset(self._group, "gaps", gaps)
        _write_integer_attribute(self._group, "start_tick", self._start_tick)
        _write_integer_attribute(self._group, "end_tick", self._end_tick)
        _write_integer_attribute(self._group, "tables_crc32c", compute_crc32c(gaps.tobytes(), self._table_checksum))


class _DatasetWriter:
    """A dataset that fits in the buffer is stored contiguously, so small logs waste no space on HDF5 chunks."""

    def __init__(self, group: h5py.Group, name: str, dtype: np.dtype[Any]) -> None:
        self._group = group
        self._name = name
        self._dtype = dtype
        self._dataset: h5py.Dataset | None = None
        self._buffers: list[bytes | memoryview] = []
        self._buffered_bytes = 0

    def append_bytes(self, data: bytes | memoryview) -> None:
        self._buffers.append(data)
        self._buffered_bytes += len(data)
        if self._buffered_bytes >= _BUFFER_BYTES:
            self.flush_buffers(is_final=False)

    def flush_buffers(self, *, is_final: bool) -> None:
        rows = np.frombuffer(self._buffers[0] if len(self._buffers) == 1 else b"".join(self._buffers), self._dtype)
        self._buffers, self._buffered_bytes = [], 0
        if self._dataset is None and is_final:
            _write_contiguous_dataset(self._group, self._name, rows)
        elif self._dataset is None:
            chunk_shape = (_HDF5_CHUNK_BYTES // self._dtype.itemsize,)
            self._dataset = self._group.create_dataset(self._name, data=rows, maxshape=(None,), chunks=chunk_shape)
        elif len(rows):
            self._dataset.resize((len(self._dataset) + len(rows),))
            self._dataset[-len(rows) :] = rows
