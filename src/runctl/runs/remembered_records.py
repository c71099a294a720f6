"""Writes the runs and dumps that daemons remember into the registry of an older store.

They can be from another history than the store's, as on a server of an earlier installation. Both histories have used
the same run, dump and generation numbers, so a record keeps its number only if that is free, as in a restore.
"""

from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Any, Generic, NamedTuple

from msgspec.structs import replace

from runctl.etcd.keys import Table
from runctl.etcd.shift_tables import CONFIGS, RECOVERED_CONFIG_CHANGE
from runctl.etcd.store import LIST_TIMEOUT_S, Snapshot, Store
from runctl.model.control import UNKNOWN_GENERATION, AlertRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.run_state_cache import RecordT, get_capture_origin, is_other_capture, select_later_form
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MIN_TICK, Tick, to_ticks
from runctl.runs.change import MAX_CLOCK_LEAD_S
from runctl.runs.renumbering import renumber_record
from runctl.runs.restoration import completes_record, settle_record
from runctl.runs.tables import ALERTS, build_alert_key

# The most alert IDs that a recovery writes back. It bounds the size of its transaction.
MAX_ALERT_COUNT = 2000


class RegistryPlan(NamedTuple, Generic[RecordT]):
    # The settled records to write, under their final numbers.
    records: list[RecordT]
    # The old and the new number of each that could not keep its own.
    moves: list[tuple[int, int]]
    # The same for the stored records that an unsettled one overwrites. The store's tags and events belong to those.
    stored_moves: list[tuple[int, int]]


async def plan_registry(
    store: Store,
    table: Table[RecordT],
    remembered: Sequence[RecordT],
    unsettled: Mapping[Any, RecordT],
    last_number: int,
    controls: Iterable[ControlRecord],
) -> RegistryPlan[RecordT]:
    """Plan the records that are neither `unsettled` nor final in the registry. New numbers follow `last_number`.

    A run whose stop nobody remembers must not claim ticks that may never have been captured, or that another history
    captured. So it ends at the latest transition of any of `controls` that has it as open.
    """
    open_ticks = {
        get_capture_origin(run): control.last_tick
        for control in sorted(controls, key=lambda control: control.last_tick)
        for run in control.runs.values()
    }
    numbers = sorted({*unsettled, *(record.number for record in remembered)})
    stored = _decode_records(table, await store.get_keys(list(map(table.build_key, numbers)), LIST_TIMEOUT_S))
    # An unsettled record overwrites the one that the registry has under its number.
    overwritten: list[RecordT] = [
        record for key, record in stored.items() if is_other_capture(record, unsettled.get(key, record))
    ]
    records: list[RecordT] = _select_latest_forms(overwritten + list(remembered))
    # If neither has a number, the record that began last gets it.
    owners: dict[int, RecordT] = {**{record.number: record for record in reversed(records)}, **stored, **unsettled}
    if any(is_other_capture(record, owners[record.number]) for record in records):
        # An earlier recovery or restore may have given one of them another number already.
        stored = _decode_records(table, await store.get_range(table.prefix, table.prefix_end, timeout_s=LIST_TIMEOUT_S))
        owners = stored | owners
    numbers_by_origin = {get_capture_origin(record): number for number, record in owners.items()}
    planned: dict[int, RecordT] = {}
    moves: list[tuple[int, int]] = []
    for record in records:
        number: int = record.number
        if is_other_capture(record, owners[number]):
            if (origin := get_capture_origin(record)) not in numbers_by_origin:
                numbers_by_origin[origin] = last_number + len(moves) + 1
                moves.append((number, numbers_by_origin[origin]))
            number = numbers_by_origin[origin]
        end_tick = open_ticks.get(get_capture_origin(record), MIN_TICK)
        settled, current = settle_record(renumber_record(record, number), end_tick), stored.get(number)
        if number not in unsettled and (not (current and current.is_settled) or completes_record(settled, current)):
            planned[number] = stored[number] = settled
    stored_moves: list[tuple[int, int]] = [
        (record.number, numbers_by_origin[origin])
        for record in overwritten
        if (origin := get_capture_origin(record)) in numbers_by_origin
    ]
    return RegistryPlan(list(planned.values()), moves, stored_moves)


def _decode_records(table: Table[RecordT], snapshot: Snapshot) -> dict[int, RecordT]:
    return {record.number: record for record in (table.decode(value) for _, value, _ in snapshot.entries if value)}


def _select_latest_forms(records: Iterable[RecordT]) -> list[RecordT]:
    """Return the latest form of each run or dump under each number. The one that began last comes first."""
    forms_by_number: dict[int, list[RecordT]] = {}
    for record in records:
        forms = forms_by_number.setdefault(record.number, [])
        same = [form for form in forms if not is_other_capture(record, form)]
        forms[:] = [form for form in forms if form not in same] + [
            select_later_form(record, same[0]) if same else record
        ]
    return sorted((form for forms in forms_by_number.values() for form in forms), key=lambda form: -form.start_tick)


async def plan_alert_records(store: Store, dumps: Iterable[DumpRecord]) -> dict[str, bytes]:
    """Return the puts for the alerts that `dumps` list and the store lacks. Without them, a repeat starts a dump."""
    records = [AlertRecord(alert, dump.number) for dump in dumps for alert in dump.alerts]
    records.sort(key=lambda record: record.alert.accepted_tick)
    # Of two records with one ID, the earlier one counts.
    puts = {build_alert_key(*record.alert.key): ALERTS.encode(record) for record in records[::-1][:MAX_ALERT_COUNT]}
    entries = (await store.get_keys(list(puts), LIST_TIMEOUT_S)).entries if puts else []
    return {entry.key: puts[entry.key] for entry in entries if entry.value is None}


async def clear_foreign_generations(store: Store, spec: ClusterSpec | None, runs: list[RunRecord]) -> list[RunRecord]:
    """Return `runs` without references to generations that the store, whose spec is `spec`, applied only later.

    Such a number meant another file in the run's own history.
    """
    if spec is None:
        return runs
    generations = {run.config_generation for run in runs} | {
        item.generation for run in runs for item in run.config_changes
    }
    entries, _ = await store.get_keys(list(map(CONFIGS.build_key, sorted(generations))), LIST_TIMEOUT_S)
    applied_ticks = {
        record.generation: spec.convert_time_to_tick(datetime.fromtimestamp(min(record.time, spec.applied_time), UTC))
        for record in (CONFIGS.decode(value) for _, value, _ in entries if value)
        if RECOVERED_CONFIG_CHANGE not in record.changes
    }

    def check_generation(generation: int, tick: Tick) -> int:
        is_foreign = applied_ticks.get(generation, tick) > tick + to_ticks(MAX_CLOCK_LEAD_S)
        return UNKNOWN_GENERATION if is_foreign else generation

    return [
        replace(
            run,
            config_generation=check_generation(run.config_generation, run.start_tick),
            config_changes=tuple(
                replace(item, generation=check_generation(item.generation, item.tick)) for item in run.config_changes
            ),
        )
        for run in runs
    ]
