"""The copy of the run state that daemons keep outside etcd, from which an older store is repaired."""

import sys
from collections.abc import Hashable, Iterable, Mapping
from typing import Any, TypeVar

from msgspec import Struct

from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.ticks import MAX_TICK

RecordT = TypeVar("RecordT", RunRecord, DumpRecord)

MAX_REMEMBERED_COUNT = 100
# A run controller remembers this many runs and this many dumps, and a recovery rebuilds their logs.
MAX_RECORD_COUNT = 500


class RunStateCache(Struct, frozen=True):
    """The newest control record that a daemon has seen, and the latest forms of its most recent runs and dumps."""

    control: ControlRecord = ControlRecord()
    runs: dict[int, RunRecord] = {}
    dumps: dict[int, DumpRecord] = {}

    def add_control(self, control: ControlRecord) -> "RunStateCache":
        if control.schedule_version < self.control.schedule_version:
            return self
        return RunStateCache(
            control,
            merge_records(self.runs, control.runs.values(), MAX_REMEMBERED_COUNT),
            merge_records(self.dumps, control.dumps.values(), MAX_REMEMBERED_COUNT),
        )


def merge_records(
    records: Mapping[Any, RecordT], updates: Iterable[RecordT], max_count: int = sys.maxsize
) -> dict[int, RecordT]:
    """Return the latest form of each of the `max_count` records with the highest numbers.

    Of two runs or dumps of different histories, the one that began last keeps the number.
    """
    merged = dict(records)
    for update in updates:
        known = merged.get(update.number, update)
        if is_other_capture(update, known):
            merged[update.number] = max(update, known, key=lambda record: record.start_tick)
        else:
            merged[update.number] = select_later_form(update, known)
    return {number: merged[number] for number in sorted(merged)[-max_count:]}


def select_later_form(record: RecordT, other: RecordT) -> RecordT:
    return max(record, other, key=_rank_record)


def is_other_capture(record: CaptureRecord, other: CaptureRecord) -> bool:
    """Return whether two records with the same number are from different histories."""
    overlaps = (
        isinstance(record, DumpRecord) and record.start_tick < other.stop_tick and other.start_tick < record.stop_tick
    )
    return not overlaps and get_capture_origin(record) != get_capture_origin(other)


def get_capture_origin(record: CaptureRecord) -> Hashable:
    """Return a value that never changes in `record`, and that no other run or dump has."""
    if isinstance(record, RunRecord):
        return record.partition, record.start_tick
    return tuple((alert.key, alert.accepted_tick) for alert in record.alerts[:1]) or record.number


def _rank_record(record: CaptureRecord) -> tuple[int, ...]:
    """Return a key that orders the forms of one record. Forms that differ only in their exclusions are equal."""
    if isinstance(record, DumpRecord):
        return record.is_settled, record.is_closed, bool(record.cancelled_by), record.alert_count
    pause_tick_count = sum(tick != MAX_TICK for pause in record.pauses for tick in pause)
    return record.is_settled, record.stop_tick != MAX_TICK, pause_tick_count
