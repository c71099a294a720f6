"""Gives a run or dump of a backup another number, if the store uses its number for a different one.

A new installation counts from 1 until its first restore. Its own records keep their numbers, because they may be open,
and because processes and clients have been given those numbers. A later backup therefore has some records under other
numbers than an earlier one, and a restore of both must add each once.
"""

from collections.abc import Hashable, Mapping
from typing import Any

from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, Table
from runctl.etcd.shift_tables import LOGBOOK, REMOVED_RUN_TAGS, RUN_TAGS
from runctl.etcd.store import LIST_TIMEOUT_S, Entry, Store
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord
from runctl.runs.restoration import SKIPPED_NUMBER_COUNT
from runctl.runs.tables import ALERTS, DUMPS, RUNS

# By key: the table and the decoded value.
BackupRecords = Mapping[str, tuple[Table[Any], Any]]

# These tables are keyed by run number.
_TAG_TABLES: tuple[Table[Any], ...] = (RUN_TAGS, REMOVED_RUN_TAGS)
# For each table: the fields of its values that hold the number of a record in RUNS or DUMPS.
_REFERENCE_FIELDS: dict[Table[Any], dict[str, Table[Any]]] = {
    EVENTS: {"run_number": RUNS, "dump_number": DUMPS},
    LOGBOOK: {"run_number": RUNS},
    ALERTS: {"dump_number": DUMPS},
}


def is_same_capture(record: CaptureRecord, other: CaptureRecord) -> bool:
    """Return whether both are forms of one run or dump, whatever their numbers are."""
    if isinstance(record, RunRecord) and isinstance(other, RunRecord):
        return (record.start_tick, record.partition) == (other.start_tick, other.partition)
    if isinstance(record, DumpRecord) and isinstance(other, DumpRecord):
        # A later alert can move both bounds, and an alert's ID can be used again.
        overlaps = record.start_tick < other.stop_tick and other.start_tick < record.stop_tick
        return overlaps and [alert.key for alert in record.alerts[:1]] == [alert.key for alert in other.alerts[:1]]
    return False


def _get_origin(record: CaptureRecord) -> Hashable:
    """Return a value that never changes in `record`, and that no other run or dump has.

    This is stricter than `is_same_capture`: two acceptances of one alert can start two dumps that overlap.
    """
    if isinstance(record, RunRecord):
        return record.partition, record.start_tick
    return tuple((alert.key, alert.accepted_tick) for alert in record.alerts[:1]) or record.number


async def choose_new_numbers(
    store: Store, records: BackupRecords, stored: Mapping[str, Entry], control: ControlRecord
) -> dict[str, int]:
    """Return the new number for the key of each run or dump in `records` that cannot keep its own.

    That is the number under which the store already has it. Otherwise, if `stored` has a different record under its
    key, it is one above the counter in `control`.
    """
    new_numbers: dict[str, int] = {}
    counters: dict[Table[Any], int] = {RUNS: control.last_run_number, DUMPS: control.last_dump_number}
    for table, last_number in counters.items():
        captures = {key: record for key, (record_table, record) in records.items() if record_table is table}
        unmatched = {
            key: record
            for key, record in sorted(captures.items())
            if not ((value := stored[key].value) and is_same_capture(record, table.decode(value)))
        }
        if not unmatched:
            continue
        entries, _ = await store.get_range(table.prefix, table.prefix_end, timeout_s=LIST_TIMEOUT_S)
        others = [table.decode(value) for _, value, _ in entries if value]
        numbers_by_origin = {_get_origin(other): other.number for other in others}
        last_number = max(last_number, *(record.number for record in (*captures.values(), *others)))
        # A server that returns later may remember the runs and dumps that followed the backup.
        last_number += SKIPPED_NUMBER_COUNT
        for key, record in unmatched.items():
            number = numbers_by_origin.get(_get_origin(record))
            if number is None and stored[key].value:
                number = next((other.number for other in others if is_same_capture(record, other)), None)
                if number is None:
                    number = last_number = last_number + 1
            if number is not None and number != record.number:
                new_numbers[key] = number
    return new_numbers


def renumber_records(records: BackupRecords, new_numbers: Mapping[str, int]) -> BackupRecords:
    """Return `records` with `new_numbers` in the runs and dumps, and in all that refers to them."""
    renumbered = {}
    for key, (table, record) in records.items():
        if key in new_numbers:
            key, record = table.build_key(new_numbers[key]), replace(record, number=new_numbers[key])
        elif table in _TAG_TABLES and (run_key := RUNS.build_key(*table.split_key(key))) in new_numbers:
            key = table.build_key(new_numbers[run_key])
        for field, referenced_key in _map_references(table, record).items():
            if referenced_key in new_numbers:
                record = replace(record, **{field: new_numbers[referenced_key]})
        renumbered[key] = table, record
    return renumbered


def list_referenced_keys(key: str, value: str) -> list[str]:
    """Return the keys of the runs and dumps whose new numbers `renumber_records` would write into this entry."""
    for table in _TAG_TABLES:
        if key.startswith(table.prefix):
            return [RUNS.build_key(*table.split_key(key))]
    for table in _REFERENCE_FIELDS:
        if key.startswith(table.prefix):
            return list(_map_references(table, table.decode(value.encode())).values())
    return []


def _map_references(table: Table[Any], record: Any) -> dict[str, str]:
    """Return the key of the run or dump that each field of `record` refers to."""
    return {
        field: referenced_table.build_key(number)
        for field, referenced_table in _REFERENCE_FIELDS.get(table, {}).items()
        if (number := getattr(record, field)) is not None
    }
