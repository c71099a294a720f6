"""The time ranges and trigger records of a set of HDF5 files."""

import operator
import os
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import Path
from typing import Self

from runctl.analysis.file_set import FileSet
from runctl.analysis.record_search import RecordSearch
from runctl.analysis.slot_data import SlotData
from runctl.analysis.trigger_record import TriggerRecord
from runctl.archive.tables import Table
from runctl.model.blocks import LogId, LogRange
from runctl.model.health import format_slots
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream
from runctl.model.names import describe_unknown_name
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange

FILE_PATTERN = "*.hdf5"

PathArgument = str | os.PathLike[str]


class DataFiles:
    def __init__(self, paths: list[Path]) -> None:
        self.paths = paths
        self._files = FileSet(paths)
        self.start_tick, self.end_tick = self._files.start_tick, self._files.end_tick

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._files.close()

    @cached_property
    def _logs(self) -> set[LogId]:
        return {log_id for path in self.paths for log_id in self._files.list_logs(path)}

    @cached_property
    def _records(self) -> RecordSearch:
        return RecordSearch(self._files)

    @cached_property
    def streams(self) -> list[str]:
        return sorted({str(stream) for _, stream in self._logs})

    def list_slots(self, stream: str | None = None) -> list[int]:
        return sorted({slot for slot, name in self._logs if stream in (None, name)})

    def iterate_records(
        self, start_tick: int | None = None, end_tick: int | None = None, *, verify_checksums: bool = True
    ) -> Iterator[TriggerRecord]:
        """Yield each trigger record whose tick is in the range once, in the order of tick and ID."""
        start = MIN_TICK if start_tick is None else start_tick
        return self._records.iterate_records(
            *self._resolve_ticks(start, MAX_TICK if end_tick is None else end_tick), verify_checksums
        )

    def find_record(
        self,
        id: str | None = None,
        *,
        number: int | None = None,
        run_number: int | None = None,
        verify_checksums: bool = True,
    ) -> TriggerRecord:
        """Return the record with this `id` or `number`. Raise LookupError unless the files have exactly one."""
        if (id is None) == (number is None) or not isinstance(id, str | None):
            raise ValueError(f"expected either a string as `id` or a `number`, but got id={id!r} and number={number!r}")
        records = self._records.find_records(id, number and operator.index(number), verify_checksums)
        records = [record for record in records if run_number in (None, record.run_number)]
        if len(records) == 1:
            return records[0]
        label = f"number={number}" if id is None else f"id={id!r}"
        if records:
            matches = ", ".join(f"run_number={record.run_number} at tick {record.tick}" for record in records[:5])
            raise LookupError(f"{len(records)} trigger records have {label}: {matches}; pass `run_number`")
        message = f"the files have no trigger record with {label}"
        if run_number is not None:
            message += f" in run {run_number}"
        if id is None and not self._files.record_paths:
            message += "; only the files of `export --triggers` have numbers"
        raise LookupError(message)

    def read_range(
        self,
        start_tick: int | None = None,
        end_tick: int | None = None,
        *,
        slots: Iterable[int] | None = None,
        stream: str | None = None,
        verify_checksums: bool = True,
    ) -> dict[int, SlotData]:
        """Return each slot's data in the range. The defaults are all ticks and slots, and the files' only stream."""
        stream = self._resolve_stream(stream)
        return {
            slot: self.read_slot(slot, start_tick, end_tick, stream=stream, verify_checksums=verify_checksums)
            for slot in (self.list_slots(stream) if slots is None else slots)
        }

    def read_slot(
        self,
        slot: int,
        start_tick: int | None = None,
        end_tick: int | None = None,
        *,
        stream: str | None = None,
        verify_checksums: bool = True,
    ) -> SlotData:
        return self._files.read_log(self._resolve_range(slot, stream, start_tick, end_tick), verify_checksums)

    def read_tables(
        self, slot: int, start_tick: int | None = None, end_tick: int | None = None, *, stream: str | None = None
    ) -> tuple[Table, Table]:
        """Return the `fragments` and the `gaps` of `read_slot`, without reading a payload."""
        return self._files.read_tables(self._resolve_range(slot, stream, start_tick, end_tick))

    def _resolve_stream(self, stream: str | None) -> Stream:
        if self._files.record_paths and not self.streams:
            raise ValueError("the files have only trigger records; read them with iterate_records or find_record")
        defaults = [name for name in self.streams if name not in TRIGGER_STREAMS] or self.streams
        if stream is None and len(defaults) != 1:
            raise ValueError(f"the files have the streams {self.streams}; pass one as `stream`")
        if stream is not None and stream not in self.streams:
            raise ValueError(describe_unknown_name("stream", stream, self.streams))
        return Stream(stream or defaults[0])

    def _resolve_range(self, slot: int, stream: str | None, start_tick: int | None, end_tick: int | None) -> LogRange:
        log_id = SlotId(slot), self._resolve_stream(stream)
        if log_id not in self._logs:
            slots = format_slots(list(map(SlotId, self.list_slots(log_id[1]))))
            raise ValueError(f"the files have stream {log_id[1]} of the slots {slots}, and not of slot {slot!r}")
        return LogRange(*log_id, *self._resolve_ticks(start_tick, end_tick))

    def _resolve_ticks(self, start_tick: int | None, end_tick: int | None) -> TickRange:
        start = self.start_tick if start_tick is None else Tick(operator.index(start_tick))
        end = self.end_tick if end_tick is None else Tick(operator.index(end_tick))
        if not MIN_TICK <= start <= end <= MAX_TICK:
            raise ValueError(f"expected 0 <= start_tick <= end_tick < 2**63, but they are {start} and {end}")
        return start, end


def open_files(paths: PathArgument | Iterable[PathArgument]) -> DataFiles:
    """Each path is an export or an archive file, or a directory, which stands for all HDF5 files below it."""
    arguments = [Path(paths)] if isinstance(paths, str | os.PathLike) else list(map(Path, paths))
    files = [file for path in arguments for file in (sorted(path.rglob(FILE_PATTERN)) if path.is_dir() else [path])]
    if not files:
        raise ValueError(f"found no {FILE_PATTERN} file in {list(map(str, arguments))}")
    return DataFiles(list(dict.fromkeys(files)))
