"""The group `/triggers` of an HDF5 file, which holds assembled records in order. See docs/trigger-records.md."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import h5py
import numpy as np

from runctl.archive.hdf5_output import DeferredErrorFile
from runctl.archive.hdf5_writer import FORMAT_VERSION
from runctl.archive.trigger_index import hash_trigger_id
from runctl.model.decisions import MAX_DECISION_ID_BYTES
from runctl.model.names import MAX_NAME_BYTES
from runctl.records.assembly import Record

GROUP_NAME = "triggers"
_SLOT_RANGE_COLUMNS = [("slot", "<u4"), ("start_tick", "<u8"), ("end_tick", "<u8")]
TABLE_DTYPES: dict[str, np.dtype[Any]] = {
    # Its rows match those of `records`. A look-up reads only this table whole.
    "index": np.dtype([("number", "<u8"), ("tick", "<u8"), ("id_hash", "<u8")]),
    "records": np.dtype(
        [
            *(("number", "<u8"), ("id", f"S{MAX_DECISION_ID_BYTES}"), ("type", f"S{MAX_NAME_BYTES}")),
            *(("tick", "<u8"), ("start_tick", "<u8"), ("end_tick", "<u8"), ("state", "S16")),
            *(("first_fragment", "<u8"), ("fragment_count", "<u4"), ("first_gap", "<u8"), ("gap_count", "<u4")),
        ]
    ),
    "fragments": np.dtype([*_SLOT_RANGE_COLUMNS, ("offset", "<u8"), ("size", "<u4"), ("crc32c", "<u4")]),
    "gaps": np.dtype([*_SLOT_RANGE_COLUMNS, ("reason", "S16")]),
}
_TABLE_CHUNK_BYTES = 64 * 2**10
_PAYLOAD_CHUNK_BYTES = 256 * 2**10
# Smaller payloads are joined before they are written.
_MIN_WRITE_BYTES = 2**20


class RecordFileWriter:
    def __init__(self, path: Path) -> None:
        self._output = DeferredErrorFile(path)
        self._file = h5py.File(self._output, "w", libver=("v110", "v110"), locking=False, rdcc_nbytes=0)
        self._file.attrs["format_version"] = FORMAT_VERSION
        self._file.create_group("slots")
        group = self._file.create_group(GROUP_NAME)
        self._datasets = {
            name: group.create_dataset(
                name,
                (0,),
                dtype,
                maxshape=(None,),
                chunks=(_TABLE_CHUNK_BYTES // dtype.itemsize,),
                fletcher32=True,
                # Most of a row of `records` is the padding of its strings.
                compression=1 if name == "records" else None,
            )
            for name, dtype in TABLE_DTYPES.items()
        }
        self._datasets["payload"] = group.create_dataset(
            "payload", (0,), np.uint8, maxshape=(None,), chunks=(_PAYLOAD_CHUNK_BYTES,)
        )

    def append_records(self, records: Sequence[tuple[int | None, Record]]) -> None:
        """Each has its number, and follows the previous one in the order of tick and ID."""
        rows: dict[str, list[tuple[object, ...]]] = {name: [] for name in TABLE_DTYPES}
        fragment_rows, gap_rows, payloads = rows["fragments"], rows["gaps"], []
        fragment_count, gap_count, offset = (len(self._datasets[name]) for name in ("fragments", "gaps", "payload"))
        for number, record in records:
            decision, first_fragment, first_gap = record.decision, len(fragment_rows), len(gap_rows)
            for slot, fragments in sorted(record.fragments.items()):
                for start_tick, end_tick, checksum, payload in fragments:
                    fragment_rows.append((slot, start_tick, end_tick, offset, len(payload), checksum))
                    payloads.append(payload)
                    offset += len(payload)
            gap_rows += [
                (slot, gap.start_tick, gap.end_tick, gap.reason.value)
                for slot, gaps in record.gaps.items()
                for gap in gaps
            ]
            rows["index"].append((number or 0, decision.tick, hash_trigger_id(decision.id)))
            rows["records"].append(
                (
                    *(number or 0, decision.id.encode(), decision.type.encode()),
                    *(decision.tick, decision.start_tick, decision.end_tick, record.state.value),
                    *(fragment_count + first_fragment, len(fragment_rows) - first_fragment),
                    *(gap_count + first_gap, len(gap_rows) - first_gap),
                )
            )
        for name, dtype in TABLE_DTYPES.items():
            self._append_rows(name, np.array(rows[name], dtype))
        self._append_payloads(payloads)

    def _append_payloads(self, payloads: list[bytes | memoryview]) -> None:
        first_index = byte_count = 0
        for end_index, payload in enumerate(payloads, 1):
            byte_count += len(payload)
            if byte_count >= _MIN_WRITE_BYTES or end_index == len(payloads):
                data = payload if end_index == first_index + 1 else b"".join(payloads[first_index:end_index])
                self._append_rows("payload", np.frombuffer(data, np.uint8))
                first_index, byte_count = end_index, 0

    def _append_rows(self, name: str, rows: np.ndarray[Any, Any]) -> None:
        if len(rows):
            dataset = self._datasets[name]
            dataset.resize((len(dataset) + len(rows),))
            dataset[-len(rows) :] = rows
            self._output.raise_write_error()

    def set_attributes(self, attributes: Mapping[str, object]) -> None:
        self._file.attrs.update(attributes)

    def close(self) -> None:
        with self._output:
            self._file.close()
        self._output.raise_write_error()
