"""Gives a run or dump of a backup another number, if the store uses its number for a different one.

A new installation counts from 1 until its first restore. Its own records keep their numbers, because they may be open,
and because processes and clients have been given those numbers. A later backup therefore has some records under other
numbers than an earlier one, and a restore of both must add each once.
"""

import logging
from collections.abc import Iterable, Mapping
from typing import Any

from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, Table
from runctl.etcd.shift_tables import LOGBOOK, REMOVED_RUN_TAGS, RUN_TAGS
from runctl.etcd.store import LIST_TIMEOUT_S, MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES, Entry, Store, Transaction
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.run_state_cache import RecordT, get_capture_origin
from runctl.runs.restoration import SKIPPED_NUMBER_COUNT
from runctl.runs.tables import ALERTS, DUMPS, RUNS

logger = logging.getLogger(__name__)

# The share of a recovery's transaction that logbook entries and events may take.
MAX_MOVED_ENTRY_COUNT = MAX_OPERATION_COUNT // 4
MAX_MOVED_BYTES = MAX_TRANSACTION_BYTES // 4
_PAGE_ENTRY_COUNT = 2000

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
    """Return whether both are forms of one run or dump, whatever their numbers are.

    `get_capture_origin` is stricter: two acceptances of one alert can start two dumps that overlap.
    """
    if isinstance(record, RunRecord) and isinstance(other, RunRecord):
        return (record.start_tick, record.partition) == (other.start_tick, other.partition)
    if isinstance(record, DumpRecord) and isinstance(other, DumpRecord):
        # A later alert can move both bounds, and an alert's ID can be used again.
        overlaps = record.start_tick < other.stop_tick and other.start_tick < record.stop_tick
        return overlaps and [alert.key for alert in record.alerts[:1]] == [alert.key for alert in other.alerts[:1]]
    return False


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
        numbers_by_origin = {get_capture_origin(other): other.number for other in others}
        last_number = max(last_number, *(record.number for record in (*captures.values(), *others)))
        # A server that returns later may remember the runs and dumps that followed the backup.
        last_number += SKIPPED_NUMBER_COUNT
        for key, record in unmatched.items():
            number = numbers_by_origin.get(get_capture_origin(record))
            if number is None and stored[key].value:
                number = next((other.number for other in others if is_same_capture(record, other)), None)
                if number is None:
                    number = last_number = last_number + 1
            if number is not None and number != record.number:
                new_numbers[key] = number
    return new_numbers


def renumber_record(record: RecordT, number: int) -> RecordT:
    """The saved trigger decisions of a run have its first number, so it keeps that as `original_number`."""
    if isinstance(record, RunRecord) and record.trigger_tail_ticks and number != record.number:
        record = replace(record, original_number=record.original_number or record.number)
    return replace(record, number=number)


async def plan_tag_moves(store: Store, moves: Iterable[tuple[int, int]]) -> Transaction:
    """Move the tag of each run, or its removal, from the run's old number to its new one."""
    new_keys = {table.build_key(old): table.build_key(new) for old, new in moves for table in _TAG_TABLES}
    entries = (await store.get_keys(list(new_keys))).entries if new_keys else []
    values = {key: value for key, value, _ in entries if value is not None}
    puts = {new_keys[key]: value for key, value in values.items()}
    return Transaction({}, puts, [key for key in values if key not in puts])


async def plan_history_moves(store: Store, moves: Mapping[Table[Any], Iterable[tuple[int, int]]]) -> dict[str, bytes]:
    """Return the puts that give logbook entries and events the new numbers of their stored runs and dumps.

    `moves` has the old and new numbers for RUNS and DUMPS. A recovery commits the puts together with the records,
    because both histories' entries have the old number afterwards. So they are limited to MAX_MOVED_ENTRY_COUNT and
    MAX_MOVED_BYTES, and the logbook comes first.
    """
    new_numbers = {table.build_key(old): new for table, pairs in moves.items() for old, new in pairs}
    puts, size_bytes = dict[str, bytes](), 0
    tables: tuple[Table[Any], ...] = (LOGBOOK, EVENTS) if new_numbers else ()
    for table in tables:
        start_key = table.prefix
        while entries := (
            await store.get_range(start_key, table.prefix_end, limit=_PAGE_ENTRY_COUNT, timeout_s=LIST_TIMEOUT_S)
        ).entries:
            records = {key: (table, table.decode(value)) for key, value, _ in entries if value}
            for key, (_, record) in renumber_records(records, new_numbers).items():
                if record != records[key][1]:
                    value = table.encode(record)
                    size_bytes += len(key) + len(value)
                    if len(puts) == MAX_MOVED_ENTRY_COUNT or size_bytes > MAX_MOVED_BYTES:
                        logger.warning("the entries from %s on keep the old numbers of renumbered records", key)
                        return puts
                    puts[key] = value
            start_key = entries[-1].key + "\0"
    return puts


def renumber_records(records: BackupRecords, new_numbers: Mapping[str, int]) -> BackupRecords:
    """Return `records` with `new_numbers` in the runs and dumps, and in all that refers to them."""
    renumbered = {}
    for key, (table, record) in records.items():
        if key in new_numbers:
            key, record = table.build_key(new_numbers[key]), renumber_record(record, new_numbers[key])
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
