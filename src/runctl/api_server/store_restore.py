"""Merges the keys of a backup into the store. Nothing that the store holds is replaced by an older version.

Leases, extents, trims and the catalogue are left out, because the controller rebuilds them from the disks. So are
locks, alarms and directives, which describe a past moment. Of the catalogue, only the off-site marks are restored.
"""

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.store import RenumberedRecord, RestoreResult
from runctl.api_server.run_tags import find_untagged_runs
from runctl.api_server.trigger_index import SUMMARY_PAGES
from runctl.config.changes import list_unsafe_changes
from runctl.etcd.archive_tables import ARCHIVE_REBUILD, CATALOGUE, RESTORED_OFFSITE_COPIES
from runctl.etcd.keys import ARCHIVE_LOSSES, EVENTS, LOSSES, RECOVERY, SPEC, TRIMS, Table, parse_log_key
from runctl.etcd.shift_tables import (
    ALARM_HISTORY,
    COMMAND_INDEX,
    COMMANDS,
    CONFIG_FILES,
    CONFIGS,
    LOGBOOK,
    REMOVED_RUN_TAGS,
    RUN_TAGS,
    SAMPLES,
    TOKENS,
)
from runctl.etcd.store import ABSENT_REVISION, LIST_TIMEOUT_S, Entry, Store, Transaction
from runctl.model.archive import build_archive_rebuild, iterate_log_ranges
from runctl.model.blocks import LogId, LogRange
from runctl.model.control import CaptureRecord, ControlRecord, RunRecord
from runctl.model.gaps import LogGap
from runctl.model.identifiers import NodeKind
from runctl.model.run_state_cache import MAX_RECORD_COUNT
from runctl.model.spec import ClusterSpec, SpecOrigin
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.runs.coverage import iterate_logs
from runctl.runs.live_time_records import LIVE_TIME
from runctl.runs.renumbering import choose_new_numbers, renumber_records
from runctl.runs.restoration import (
    RESTORE_EVIDENCE,
    SKIPPED_NUMBER_COUNT,
    build_registry_version_put,
    completes_record,
    plan_missing_losses,
    rewind_archive_rebuild,
    settle_record,
)
from runctl.runs.tables import ALERTS, CONTROL, DUMPS, REBUILD, RUNS

RESTORED_TABLES: tuple[Table[Any], ...] = (
    *(SPEC, CONTROL, TOKENS, LOSSES, ARCHIVE_LOSSES, RUNS, DUMPS, ALERTS, RESTORED_OFFSITE_COPIES),
    *(CONFIGS, CONFIG_FILES, EVENTS, LOGBOOK, ALARM_HISTORY, COMMANDS, COMMAND_INDEX, SAMPLES, LIVE_TIME),
    *(RUN_TAGS, REMOVED_RUN_TAGS, SUMMARY_PAGES),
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


def explain_incompatible_spec(running: ClusterSpec, restored: ClusterSpec) -> str | None:
    """Agents adopt the store's spec and cache it, so one for other servers would stop the control plane for good."""
    for kind in (NodeKind.ETCD, NodeKind.CONTROLLER):
        if {node.name for node in running.list_nodes(kind)} != {node.name for node in restored.list_nodes(kind)}:
            return f"other servers have the {kind} role"
    for server in running.servers:
        other = restored.servers_by_name.get(server.name)
        if other is None or (other.host, other.data_host, other.base_port) != (
            server.host,
            server.data_host,
            server.base_port,
        ):
            return f"server {server.name} is missing or has another address"
    return next((cause.partition(";")[0] for cause in list_unsafe_changes(running, restored)), None)


class RestorePlan(NamedTuple):
    transaction: Transaction
    result: RestoreResult


async def plan_restore(
    store: Store,
    records: Mapping[str, tuple[Table[Any], Any]],
    backup_tick: Tick,
    running_spec: ClusterSpec,
    present_time: float,
) -> RestorePlan:
    keys = [SPEC.prefix, CONTROL.prefix, REBUILD.prefix, ARCHIVE_REBUILD.prefix, *records]
    stored = {entry.key: entry for entry in (await store.get_keys(keys)).entries}
    stored_spec = stored[SPEC.prefix].value
    spec = SPEC.decode(stored_spec) if stored_spec else records.get(SPEC.prefix, (SPEC, None))[1]
    if spec and not stored_spec and (cause := explain_incompatible_spec(running_spec, spec)):
        raise CommandRefusedError(
            f"the backup's configuration does not fit this installation: {cause}; "
            "use `runctl apply -f FILE` with this installation's file, and then restore again"
        )
    stored_control = CONTROL.decode(value) if (value := stored[CONTROL.prefix].value) else None
    control = stored_control or ControlRecord()
    if CONTROL.prefix in records:
        control = _merge_control(records[CONTROL.prefix][1], stored_control)
    new_numbers = await choose_new_numbers(store, records, stored, control)
    renumbered = [_describe_renumbering(records[key][1], number) for key, number in new_numbers.items()]
    if new_numbers:
        control = _reserve_numbers(control, renumbered)
        records = {**renumber_records(records, new_numbers), CONTROL.prefix: (CONTROL, control)}
        stored |= {entry.key: entry for entry in (await store.get_keys(sorted(records.keys() - stored.keys()))).entries}
    opposite_tags = await _read_opposite_tags(store, records)
    removed_tag_keys: set[str] = set()
    if any(table is RUN_TAGS and stored[key].value is None for key, (table, _) in records.items()):
        events = {key: event for key, (table, event) in records.items() if table is EVENTS}
        removed_tag_keys.update(map(RUN_TAGS.build_key, await find_untagged_runs(store, events)))
    entries, _ = await store.get_range(TRIMS.prefix, TRIMS.prefix_end, timeout_s=LIST_TIMEOUT_S)
    trimmed_ticks = {parse_log_key(TRIMS, key): TRIMS.decode(value) for key, value, _ in entries if value}
    losses = [LogGap(*parse_log_key(LOSSES, key), gap) for key, (table, gap) in records.items() if table is LOSSES]
    puts = await plan_missing_losses(store, losses)
    has_missing_losses = bool(puts)
    restored_records: list[CaptureRecord] = []

    def is_outdated(key: str, table: Table[Any], record: Any) -> bool:
        """Return whether the store's lack of `key` is its newer state."""
        if table is ARCHIVE_LOSSES:
            # The store accounts for every trimmed tick: it has cleared this loss, or its recovery finds it again.
            return _are_trimmed(iterate_log_ranges(record.stream, record.ranges), trimmed_ticks)
        if table in (CONFIGS, CONFIG_FILES):
            # The newest stored configuration counts as the applied one.
            return key > table.build_key(spec.generation if spec else 0)
        return key in removed_tag_keys or (key in opposite_tags and opposite_tags[key].value is not None)

    for key, (table, record) in records.items():
        current = None if (value := stored[key].value) is None else table.decode(value)
        if table is CONTROL:
            record = control
        elif table is TOKENS:
            record = record | (current or {}) | {digest: token for digest, token in record.items() if token.revoked_by}
        elif table is SUMMARY_PAGES:
            # The store may have computed some summaries of a page again, but none whose files were released.
            record = record | (current or {})
        elif table in (RUNS, DUMPS):
            record = settle_record(record, backup_tick)
            if current is not None and not completes_record(record, current):
                continue
            restored_records.append(record)
        elif table is LOSSES or current is not None or is_outdated(key, table, record):
            continue
        elif table is SPEC:
            # Capture goes on with this spec, so none that was applied before this restore may replace it.
            record = replace(record, applied_time=max(record.applied_time, present_time), origin=SpecOrigin.RESTORED)
        if record != current:
            puts[key] = table.encode(record)
    key_count = len(puts)
    if restored_records:
        puts |= _plan_recovery(restored_records, control, trimmed_ticks, stored[REBUILD.prefix])
        if running_spec.list_nodes(NodeKind.ARCHIVER):
            puts |= _plan_archive_rebuild(restored_records, trimmed_ticks, stored[ARCHIVE_REBUILD.prefix])
    compares = {
        key: stored[key].revision if key in stored else ABSENT_REVISION for key in puts.keys() - {RECOVERY.prefix}
    }
    compares |= {entry.key: entry.revision for key, entry in opposite_tags.items() if key in puts}
    # The run controller then checks again whether an archive file disproves a loss.
    if restored_records or has_missing_losses:
        puts |= build_registry_version_put()
    return RestorePlan(Transaction(compares, puts), RestoreResult(restored_key_count=key_count, renumbered=renumbered))


def _describe_renumbering(record: CaptureRecord, number: int) -> RenumberedRecord:
    return RenumberedRecord(
        kind="run" if isinstance(record, RunRecord) else "dump", backup_number=record.number, number=number
    )


def _reserve_numbers(control: ControlRecord, renumbered: list[RenumberedRecord]) -> ControlRecord:
    raised = replace(
        control,
        last_run_number=max([control.last_run_number, *(item.number for item in renumbered if item.kind == "run")]),
        last_dump_number=max([control.last_dump_number, *(item.number for item in renumbered if item.kind == "dump")]),
    )
    return control if raised == control else replace(raised, schedule_version=control.schedule_version + 1)


async def _read_opposite_tags(store: Store, records: Mapping[str, tuple[Table[Any], Any]]) -> dict[str, Entry]:
    """Return the entry of the removal of each tag in `records`, and that of the tag of each removal."""
    opposite_tables: dict[Table[Any], Table[Any]] = {RUN_TAGS: REMOVED_RUN_TAGS, REMOVED_RUN_TAGS: RUN_TAGS}
    keys = {
        key: opposite_tables[table].build_key(*table.split_key(key))
        for key, (table, _) in records.items()
        if table in opposite_tables
    }
    return dict(zip(keys, (await store.get_keys(list(keys.values()))).entries, strict=True))


def _are_trimmed(ranges: Iterable[LogRange], trimmed_ticks: Mapping[LogId, Tick]) -> bool:
    return all(end_tick <= trimmed_ticks.get((slot, stream), MIN_TICK) for slot, stream, _, end_tick in ranges)


def _plan_recovery(
    records: list[CaptureRecord], control: ControlRecord, trimmed_ticks: Mapping[LogId, Tick], rebuild: Entry
) -> dict[str, bytes]:
    """Request a recovery if the logs were decided without `records`, as on a new installation."""

    def is_unaccounted(record: CaptureRecord) -> bool:
        last_number = control.last_run_number if isinstance(record, RunRecord) else control.last_dump_number
        ranges = (
            LogRange(slot, stream, *ticks) for slot, stream, log in iterate_logs(record) for ticks in log.requested
        )
        return record.number > last_number - MAX_RECORD_COUNT and not _are_trimmed(ranges, trimmed_ticks)

    oldest = next(filter(is_unaccounted, sorted(records, key=lambda record: record.start_tick)), None)
    if oldest is None:
        return {}
    rebuild_tick = min(oldest.start_tick, REBUILD.decode(rebuild.value) if rebuild.value else MAX_TICK)
    return {RECOVERY.prefix: RECOVERY.encode(RESTORE_EVIDENCE), REBUILD.prefix: REBUILD.encode(rebuild_tick)}


def _plan_archive_rebuild(
    records: list[CaptureRecord], trimmed_ticks: Mapping[LogId, Tick], entry: Entry
) -> dict[str, bytes]:
    """Have the trimmed ticks of `records` examined again. Without them, files may list these as `not_requested`."""
    start_tick = min(record.start_tick for record in records)
    if all(tick <= start_tick for tick in trimmed_ticks.values()):
        return {}
    rebuild = ARCHIVE_REBUILD.decode(entry.value) if entry.value else build_archive_rebuild(trimmed_ticks)
    return {ARCHIVE_REBUILD.prefix: ARCHIVE_REBUILD.encode(rewind_archive_rebuild(rebuild, trimmed_ticks, start_tick))}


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
