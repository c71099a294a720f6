"""Frees the configuration generations of a backup, which a new installation has used again.

The backup's runs name their generations, and its numbers are the ones that people know. So the store's own generations
move above them, together with the references in its own runs. The applied configuration always has the highest number.
"""

import time
from collections.abc import Mapping
from datetime import UTC, datetime

from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.etcd.keys import SPEC
from runctl.etcd.shift_tables import CONFIG_FILES, CONFIGS, RECOVERED_CONFIG_CHANGE, ConfigRecord
from runctl.etcd.store import LIST_TIMEOUT_S, MAX_OPERATION_COUNT, Entry, Store, Transaction
from runctl.model.control import RunRecord
from runctl.model.ticks import Tick
from runctl.runs.change import MAX_CLOCK_LEAD_S
from runctl.runs.restoration import build_registry_version_put
from runctl.runs.tables import CONTROL, RUNS


async def plan_renumbering(
    store: Store, restored: list[ConfigRecord], backup_tick: Tick, operator: str
) -> Transaction | None:
    """Return the transaction that must precede the restore of the records `restored`, or None."""
    if not restored:
        return None
    spec_entry, control_entry = (await store.get_keys([SPEC.prefix, CONTROL.prefix])).entries
    if spec_entry.value is None:
        return None
    spec, last_restored = SPEC.decode(spec_entry.value), max(record.generation for record in restored)
    entries, _ = await store.get_range(CONFIGS.prefix, CONFIGS.prefix_end, timeout_s=LIST_TIMEOUT_S)
    stored = {record.generation: record for record in (CONFIGS.decode(value) for _, value, _ in entries if value)}
    conflicts = [record.generation for record in restored if _has_conflict(record, stored.get(record.generation))]
    if conflicts and all(_is_renumbered(record, stored) for record in restored if record.generation in conflicts):
        return None
    if conflicts:
        offset = last_restored + 1 - min(conflicts)
        moves = {generation: generation + offset for generation in range(min(conflicts), spec.generation + 1)}
        records = [replace(stored[old], generation=new) for old, new in moves.items() if old in stored]
    elif last_restored > spec.generation:
        # The store's history is a prefix of the backup's, so its configuration is only listed once more.
        moves = {spec.generation: last_restored + 1}
        changes = [f"the same as generation {spec.generation}; a restore has added the generations in between"]
        records = [ConfigRecord(generation=last_restored + 1, time=time.time(), operator=operator, changes=changes)]
    else:
        return None

    files = (await store.get_keys([CONFIG_FILES.build_key(old) for old in moves], LIST_TIMEOUT_S)).entries
    puts = {
        CONFIG_FILES.build_key(new): file.value for new, file in zip(moves.values(), files, strict=True) if file.value
    }
    puts |= {CONFIGS.build_key(record.generation): CONFIGS.encode(record) for record in records}
    puts[SPEC.prefix] = SPEC.encode(replace(spec, generation=moves[spec.generation]))
    # Every `apply` compares SPEC, and every new run changes CONTROL.
    compares = {entry.key: entry.revision for entry in (spec_entry, control_entry, *files)}
    if not conflicts:
        return Transaction(compares, puts)
    # The moved generations are older than the backup if they come from the restore of another installation.
    applied_time = datetime.fromtimestamp(min(record.time for record in records) - MAX_CLOCK_LEAD_S, UTC)
    applied_tick = spec.convert_time_to_tick(applied_time)
    references = await _plan_references(store, control_entry, moves, min(backup_tick, applied_tick))
    puts |= references.puts
    old_keys = [table.build_key(old) for old in moves for table in (CONFIGS, CONFIG_FILES)]
    if len(puts) + len(old_keys) > MAX_OPERATION_COUNT // 2:
        raise CommandRefusedError(
            f"the backup has another generation {min(conflicts)} than this installation, which has too many runs and "
            "generations to renumber; restore a backup of this installation"
        )
    return Transaction(compares | dict(references.compares), puts, [key for key in old_keys if key not in puts])


def _has_conflict(restored: ConfigRecord, stored: ConfigRecord | None) -> bool:
    """The record that a recovery writes stands for the one that the store had lost."""
    if stored is None or RECOVERED_CONFIG_CHANGE in (*stored.changes, *restored.changes):
        return False
    return (stored.time, stored.operator) != (restored.time, restored.operator)


def _is_renumbered(restored: ConfigRecord, stored: Mapping[int, ConfigRecord]) -> bool:
    """Return whether the store has moved `restored` to a higher generation since its backup."""
    return any(
        generation > restored.generation and record == replace(restored, generation=generation)
        for generation, record in stored.items()
    )


async def _plan_references(
    store: Store, control_entry: Entry, moves: Mapping[int, int], first_tick: Tick
) -> Transaction:
    def renumber_run(run: RunRecord) -> RunRecord:
        # An earlier run was restored without its generation, which is one of the backup's.
        if run.start_tick < first_tick:
            return run
        changes = tuple(
            replace(change, generation=moves.get(change.generation, change.generation)) for change in run.config_changes
        )
        return replace(
            run, config_generation=moves.get(run.config_generation, run.config_generation), config_changes=changes
        )

    compares, puts = {}, build_registry_version_put()
    for key, value, revision in (await store.get_range(RUNS.prefix, RUNS.prefix_end, timeout_s=LIST_TIMEOUT_S)).entries:
        if (run := RUNS.decode(value or b"")) != renumber_run(run):
            compares[key], puts[key] = revision, RUNS.encode(renumber_run(run))
    if control_entry.value and (control := CONTROL.decode(control_entry.value)).runs:
        runs = {number: renumber_run(run) for number, run in control.runs.items()}
        puts[CONTROL.prefix] = CONTROL.encode(
            replace(control, runs=runs, schedule_version=control.schedule_version + 1)
        )
    return Transaction(compares, puts)
