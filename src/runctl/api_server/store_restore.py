"""Merges the keys of a backup into the store. Nothing that the store holds is replaced by an older version.

Leases, extents, trims and the catalogue are left out, because the controller rebuilds them from the disks. So are
locks, alarms and directives, which describe a past moment. Of the catalogue, only the off-site marks are restored.
"""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from runctl.etcd.archive_tables import CATALOGUE, RESTORED_OFFSITE_COPIES
from runctl.etcd.keys import ARCHIVE_LOSSES, EVENTS, LOSSES, SPEC, Table, parse_log_key
from runctl.etcd.shift_tables import (
    ALARM_HISTORY,
    COMMAND_INDEX,
    COMMANDS,
    CONFIG_FILES,
    CONFIGS,
    LOGBOOK,
    RUN_TAGS,
    SAMPLES,
    TOKENS,
)
from runctl.etcd.store import ABSENT_REVISION, Store, Transaction
from runctl.model.control import ControlRecord
from runctl.model.gaps import LogGap
from runctl.model.ticks import Tick
from runctl.runs.live_time_records import LIVE_TIME
from runctl.runs.restoration import SKIPPED_NUMBER_COUNT, build_registry_version_put, plan_missing_losses, settle_record
from runctl.runs.tables import ALERTS, CONTROL, DUMPS, RUNS

RESTORED_TABLES: tuple[Table[Any], ...] = (
    *(SPEC, CONTROL, TOKENS, LOSSES, ARCHIVE_LOSSES, RUNS, DUMPS, ALERTS, RESTORED_OFFSITE_COPIES),
    *(CONFIGS, CONFIG_FILES, EVENTS, LOGBOOK, ALARM_HISTORY, COMMANDS, COMMAND_INDEX, SAMPLES, RUN_TAGS, LIVE_TIME),
)


def decode_restored_values(values: Mapping[str, str]) -> dict[str, tuple[Table[Any], Any]]:
    """Return the table and the record of each key that is restored. Raise ValueError for an invalid one."""
    records: dict[str, tuple[Table[Any], Any]] = {}
    for key, value in values.items():
        for table in (*RESTORED_TABLES, CATALOGUE):
            if key.startswith(table.prefix) if table.prefix.endswith("/") else key == table.prefix:
                try:
                    record = table.decode(value.encode())
                    if table is LOSSES:
                        parse_log_key(LOSSES, key)
                except ValueError as error:
                    raise ValueError(f"key {key!r} of the backup is invalid: {error}") from error
                if table is not CATALOGUE:
                    records[key] = table, record
                elif record.offsite_copy:
                    mark_key = RESTORED_OFFSITE_COPIES.build_key(record.name, record.sha256)
                    records[mark_key] = RESTORED_OFFSITE_COPIES, record.offsite_copy
    return records


async def plan_restore(store: Store, records: Mapping[str, tuple[Table[Any], Any]], backup_tick: Tick) -> Transaction:
    stored = {entry.key: entry for entry in (await store.get_keys([SPEC.prefix, *records])).entries}
    stored_spec = stored[SPEC.prefix].value
    spec = SPEC.decode(stored_spec) if stored_spec else records.get(SPEC.prefix, (SPEC, None))[1]
    losses = [LogGap(*parse_log_key(LOSSES, key), gap) for key, (table, gap) in records.items() if table is LOSSES]
    puts = await plan_missing_losses(store, losses)
    for key, (table, record) in records.items():
        current = None if (value := stored[key].value) is None else table.decode(value)
        if table is CONTROL:
            record = _merge_control(record, current)
        elif table is TOKENS:
            record = record | (current or {}) | {digest: token for digest, token in record.items() if token.revoked_by}
        elif table is LOSSES or current is not None:
            continue
        elif table in (RUNS, DUMPS):
            record = settle_record(record, backup_tick)
        # The newest stored configuration counts as the applied one.
        elif table in (CONFIGS, CONFIG_FILES) and key > table.build_key(spec.generation if spec else 0):
            continue
        if record != current:
            puts[key] = table.encode(record)
    compares = {key: stored[key].revision if key in stored else ABSENT_REVISION for key in puts}
    if any(key.startswith((RUNS.prefix, DUMPS.prefix)) for key in puts):
        puts |= build_registry_version_put()
    return Transaction(compares, puts)


def _merge_control(backup: ControlRecord, current: ControlRecord | None) -> ControlRecord:
    current = current or ControlRecord(exclusions=backup.exclusions, muted_sources=backup.muted_sources)
    if current.last_run_number >= backup.last_run_number and current.last_dump_number >= backup.last_dump_number:
        return current
    return replace(
        current,
        last_run_number=max(current.last_run_number, backup.last_run_number + SKIPPED_NUMBER_COUNT),
        last_dump_number=max(current.last_dump_number, backup.last_dump_number + SKIPPED_NUMBER_COUNT),
        schedule_version=max(current.schedule_version, backup.schedule_version) + 1,
    )
