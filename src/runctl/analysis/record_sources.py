"""The two forms in which files hold trigger records: assembled by an export, or as the logs of the trigger streams."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from runctl.analysis.file_set import FileSet, verify_payloads
from runctl.analysis.slot_data import NO_FILE_REASON, FragmentData
from runctl.analysis.trigger_record import RecordGap, TriggerRecord
from runctl.archive.hdf5_reader import DamagedFileError
from runctl.archive.tables import Table
from runctl.archive.trigger_index import merge_index_tables
from runctl.model.blocks import Block, LogRange, build_gap_block
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Blob
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import TRIGGER_STREAMS
from runctl.model.ticks import Tick, TickRange
from runctl.records.assembly import Record, RecordAssembler
from runctl.records.record_file import GROUP_NAME

_STREAMS_BY_CODE = {stream.code: stream for stream in TRIGGER_STREAMS}


def parse_reason(reason: str) -> GapReason:
    return GapReason.UNKNOWN if reason == NO_FILE_REASON else GapReason(reason)


def convert_gaps(gaps: Iterable[Gap]) -> list[RecordGap]:
    return [
        RecordGap(gap.start_tick, gap.end_tick, NO_FILE_REASON if gap.reason is GapReason.UNKNOWN else gap.reason.value)
        for gap in gaps
    ]


def select_rows(ticks: NDArray[np.uint64], tick_range: TickRange) -> slice:
    return slice(*np.searchsorted(ticks, np.array(tick_range, np.uint64)).tolist())


class ExportedRecords:
    """One file of `export --triggers`."""

    def __init__(self, files: FileSet, path: Path) -> None:
        self._files = files
        self._path = path
        self.indexes: list[Table] = [self._read_rows("index", slice(None))]
        self._ticks = np.ascontiguousarray(self.indexes[0]["tick"])
        with files.open_file(path) as reader:
            self._run_number = int(reader.read_attribute("run_number"))

    def _read_rows(self, name: str, rows: slice) -> NDArray[Any]:
        with self._files.open_file(self._path) as reader:
            table: NDArray[Any] = reader.read_rows(f"{GROUP_NAME}/{name}", rows)
            return table

    def _read_parts(self, name: str, table: Table, first_column: str, count_column: str) -> NDArray[Any]:
        """Return the consecutive rows of dataset `name` that the rows of `table` refer to."""
        first_row = int(table[first_column][0]) if len(table) else 0
        return self._read_rows(name, slice(first_row, first_row + int(table[count_column].sum(dtype=np.uint64))))

    def read_records(self, tick_range: TickRange, verify_checksums: bool) -> list[TriggerRecord]:
        rows = select_rows(self._ticks, tick_range)
        if rows.start == rows.stop:
            return []
        table = self._read_rows("records", rows)
        fragment_table = self._read_parts("fragments", table, "first_fragment", "fragment_count")
        gap_rows = self._read_parts("gaps", table, "first_gap", "gap_count").tolist()
        payload = self._read_parts("payload", fragment_table, "offset", "size")
        if verify_checksums:
            verify_payloads(self._path, fragment_table, payload)
        fragment_rows, records = fragment_table.tolist(), []
        fragment_index = gap_index = offset = 0
        for number, id, type, tick, start_tick, end_tick, state, _, fragment_count, _, gap_count in table.tolist():
            record = TriggerRecord(
                self._run_number,
                number or None,
                id.decode(),
                type.decode(),
                tick,
                start_tick,
                end_tick,
                state.decode(),
                {},
                {},
            )
            for slot, start, end, _, size, _ in fragment_rows[fragment_index : fragment_index + fragment_count]:
                record.fragments.setdefault(slot, []).append(FragmentData(start, end, payload[offset : offset + size]))
                offset += size
            for slot, start, end, reason in gap_rows[gap_index : gap_index + gap_count]:
                record.fragments.setdefault(slot, [])
                record.gaps.setdefault(slot, []).append(RecordGap(start, end, reason.decode()))
            fragment_index, gap_index = fragment_index + fragment_count, gap_index + gap_count
            records.append(record)
        return records


class LoggedRecords:
    """All archive files of the trigger streams."""

    def __init__(self, files: FileSet) -> None:
        self._files = files
        # One for each file, so a trigger is in several.
        self.indexes = [index for index in files.trigger_indexes if len(index)]
        self._bounds = [(int(index["tick"][0]), int(index["tick"][-1])) for index in self.indexes]

    def read_records(self, tick_range: TickRange, verify_checksums: bool) -> list[TriggerRecord]:
        indexes = (
            index
            for index, (first, last) in zip(self.indexes, self._bounds, strict=True)
            if first < tick_range[1] and tick_range[0] <= last
        )
        rows = merge_index_tables([index[select_rows(index["tick"], tick_range)] for index in indexes])
        if not len(rows):
            return []
        assembler = RecordAssembler(1, keeps_payloads=True)
        entry_ticks = Tick(int(rows["entry_tick"].min())), Tick(int(rows["entry_tick"].max()) + 1)
        ranges = [
            LogRange(slot, _STREAMS_BY_CODE[code], *entry_ticks)
            for slot, code in set(rows[["slot", "stream"]].tolist())
        ]
        self._feed_assembler(assembler, ranges, verify_checksums)
        decisions = assembler.list_decisions(tick_range)
        while ranges := assembler.list_unread_cut_ranges(decisions):
            self._feed_assembler(assembler, ranges, verify_checksums)
        return [_convert_record(assembler.build_record(decision), verify_checksums) for decision in decisions]

    def _feed_assembler(self, assembler: RecordAssembler, ranges: list[LogRange], verify_checksums: bool) -> None:
        for log_range in ranges:
            data = self._files.read_log(log_range, verify_checksums)
            assembler.add_block(Block(*log_range, None, Blob(data.fragments.tobytes()), Blob(data.payload.data)))
            for start_tick, end_tick, reason in data.gaps.tolist():
                gap = Gap(start_tick, end_tick, parse_reason(reason.decode()))
                # A run requests these streams until its decisions' deadlines, unless the slot is excluded.
                if gap.reason is GapReason.NOT_REQUESTED:
                    gap = Gap(start_tick, end_tick, GapReason.EXCLUDED)
                assembler.add_block(build_gap_block(log_range.slot, log_range.stream, gap))


def _convert_record(record: Record, verify_checksums: bool) -> TriggerRecord:
    decision = record.decision
    fragments: dict[int, list[FragmentData]] = {slot: [] for slot in sorted(decision.slot_ids)}
    for slot, parts in record.fragments.items():
        for start_tick, end_tick, checksum, payload in parts:
            if verify_checksums and compute_crc32c(payload) != checksum:
                raise DamagedFileError(f"the fragment of slot {slot} at tick {start_tick} does not match its CRC-32C")
            fragments[slot].append(FragmentData(start_tick, end_tick, np.frombuffer(payload, np.uint8)))
    gaps: dict[int, list[RecordGap]] = {slot: convert_gaps(gaps) for slot, gaps in record.gaps.items()}
    ticks = decision.tick, decision.start_tick, decision.end_tick
    return TriggerRecord(
        decision.run_number, None, decision.id, decision.type, *ticks, record.state.value, fragments, gaps
    )
