"""Finds and iterates trigger records across files, each of which can hold a record or a part of it."""

from collections.abc import Iterator
from operator import attrgetter

import numpy as np

from runctl.analysis.file_set import FileSet
from runctl.analysis.record_sources import ExportedRecords, LoggedRecords, convert_gaps, parse_reason, select_rows
from runctl.analysis.trigger_record import TriggerRecord
from runctl.archive.trigger_index import hash_trigger_id
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import Tick, TickRange
from runctl.records.assembly import derive_state, list_missing_ticks
from runctl.records.batches import MAX_BATCH_TICKS, BatchSizer


class RecordSearch:
    def __init__(self, files: FileSet) -> None:
        self._sources: list[ExportedRecords | LoggedRecords] = [
            ExportedRecords(files, path) for path in files.record_paths
        ]
        self._numbered_indexes = [index for source in self._sources for index in source.indexes]
        self._sources.append(LoggedRecords(files))
        self._indexes = [index for source in self._sources for index in source.indexes]

    def find_records(self, trigger_id: str | None, number: int | None, verify_checksums: bool) -> list[TriggerRecord]:
        if trigger_id is not None:
            id_hash = np.uint64(hash_trigger_id(trigger_id))
            matches = [index["tick"][index["id_hash"] == id_hash] for index in self._indexes]
        else:
            matches = [index["tick"][index["number"] == number] for index in self._numbered_indexes if number]
        ticks = sorted({tick for match in matches for tick in match.tolist()})
        records = [record for tick in ticks for record in self._read_records((tick, tick + 1), verify_checksums)]
        return [
            record for record in records if (record.number == number if trigger_id is None else record.id == trigger_id)
        ]

    def iterate_records(self, start_tick: Tick, end_tick: Tick, verify_checksums: bool) -> Iterator[TriggerRecord]:
        ticks = np.unique(np.concatenate([np.empty(0, np.uint64), *(index["tick"] for index in self._indexes)]))
        ticks, sizer = ticks[select_rows(ticks, (start_tick, end_tick))], BatchSizer()
        while len(ticks):
            count = min(sizer.record_count, int(np.searchsorted(ticks, ticks[0] + np.uint64(MAX_BATCH_TICKS))))
            batch, ticks = ticks[:count], ticks[count:]
            records = self._read_records((Tick(int(batch[0])), Tick(int(batch[-1]) + 1)), verify_checksums)
            fragments = [fragment for record in records for parts in record.fragments.values() for fragment in parts]
            sizer.observe_batch(len(batch), len(fragments), sum(len(fragment.payload) for fragment in fragments))
            yield from records

    def _read_records(self, tick_range: TickRange, verify_checksums: bool) -> list[TriggerRecord]:
        records: dict[tuple[int, str], TriggerRecord] = {}
        for source in self._sources:
            for record in source.read_records(tick_range, verify_checksums):
                if (first := records.setdefault((record.tick, record.id), record)) is not record:
                    _merge_record(first, record)
        return [records[key] for key in sorted(records)]


def _merge_record(record: TriggerRecord, other: TriggerRecord) -> None:
    """One file's fragments replace another's gap. Among gaps, a final reason comes first."""
    record.number = record.number or other.number
    for slot in sorted(other.fragments):
        fragments = {part.start_tick: part for part in (*other.fragments[slot], *record.fragments.get(slot, ()))}
        record.fragments[slot] = sorted(fragments.values(), key=attrgetter("start_tick"))
        gaps = [*record.gaps.pop(slot, ()), *other.gaps.get(slot, ())]
        candidates = [Gap(Tick(start), Tick(end), parse_reason(reason)) for start, end, reason in gaps]
        candidates.sort(key=lambda gap: (gap.reason is GapReason.UNKNOWN, gap.reason is GapReason.PENDING))
        present = [(Tick(part.start_tick), Tick(part.end_tick)) for part in fragments.values()]
        if missing := list_missing_ticks((Tick(record.start_tick), Tick(record.end_tick)), present, candidates):
            record.gaps[slot] = convert_gaps(missing)
    record.state = derive_state(gap.reason for gaps in record.gaps.values() for gap in gaps).value
