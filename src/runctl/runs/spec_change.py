"""What `apply` does to the control record, so that every tick of every run and dump stays accounted for."""

from collections.abc import Mapping

from msgspec.structs import replace

from runctl.model.control import ConfigChange, RunRecord, RunState
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.processes import find_followed_partition
from runctl.model.schedule import Exclusion
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.runs.change import ControlChange
from runctl.runs.coverage import build_slot_groups, compute_coverage, get_group_slots, list_record_slots
from runctl.runs.exclusions import NOT_IN_CONFIGURATION, begin_exclusion, collect_slots, end_exclusions
from runctl.runs.parameters import ParameterError, check_overrides
from runctl.runs.transitions import get_partition_spec, scrap_partition
from runctl.transport.errors import RefusedError

SavedTicks = Mapping[SlotId, Mapping[Stream, Tick]]

# Bounds the size of the control record.
MAX_CONFIG_CHANGE_COUNT = 1000


def apply_spec_change(change: ControlChange, old_spec: ClusterSpec, saved_ticks: SavedTicks) -> None:
    """Adapt the control record to `change.spec`. `saved_ticks` is read only for removed slots.

    Commit the change with the new spec even if it is empty: its compare orders `apply` against starts and alerts.
    """
    old_slots, new_slots = old_spec.slots_by_id, change.spec.slots_by_id
    _change_partitions(change, old_spec)
    _check_first_partition(change, old_spec)
    _check_queued_types(change)
    _check_open_run_overrides(change)
    if removed := frozenset(old_slots.keys() - new_slots.keys()):
        _remove_slots(change, removed, saved_ticks)
    if added := frozenset(new_slots.keys() - old_slots.keys()):
        _add_slots(change, added)
    altered = frozenset(
        slot
        for slot, new in new_slots.items()
        if (old := old_slots.get(slot)) and (old.module, set(old.streams)) != (new.module, set(new.streams))
    )
    if altered:
        is_first_type = change.spec.trigger_types and not old_spec.trigger_types
        _check_slots_idle(change, altered, "add trigger_types, and so the trigger streams" if is_first_type else "")
    _record_generation(change)


def _check_first_partition(change: ControlChange, old_spec: ClusterSpec) -> None:
    """A process that names no partition follows the first, so a new order would take it out of its run."""
    processes = {process.name: process for process in change.spec.processes}
    for old in old_spec.processes:
        new, name = processes.get(old.name), find_followed_partition(old_spec, old)
        if not (name and new and new.required and old.partition is None and new.partition is None):
            continue
        run = change.control.get_current_run(name)
        if run and find_followed_partition(change.spec, new) not in (None, name):
            raise RefusedError(
                f"the required process {old.name} follows the first partition, and would leave run {run.number}; "
                f"keep partition {name} first, or stop the run"
            )


def _check_queued_types(change: ControlChange) -> None:
    if not change.spec.run_types:
        return
    for name, partition in change.control.partitions.items():
        if undeclared := {run.run_type for run in partition.queue} - change.spec.run_types_by_name.keys():
            raise RefusedError(
                f"the queue of partition {name} has runs of type {', '.join(sorted(undeclared))}, which run_types "
                "lacks; declare the type, or use `runctl queue remove`"
            )
        for run in change.control.get_partition(name).queue:
            try:
                check_overrides(change.spec.run_types_by_name[run.run_type].parameters, run.parameter_overrides)
            except ParameterError as error:
                raise RefusedError(
                    f"queued run {run.id} of partition {name} does not suit the new run type {run.run_type}: {error}; "
                    "keep the parameter, or use `runctl queue remove`"
                ) from error


def _check_open_run_overrides(change: ControlChange) -> None:
    """A rollover or `run next` applies the overrides of the open run to the new declaration of its type."""
    for run in change.control.runs.values():
        run_type = change.spec.run_types_by_name.get(run.settings.run_type)
        if run_type and run.state in (RunState.RUNNING, RunState.PAUSED):
            try:
                check_overrides(run_type.parameters, run.settings.parameter_overrides)
            except ParameterError as error:
                raise RefusedError(
                    f"a rollover would repeat the overrides of run {run.number}, which do not suit the new run type "
                    f"{run_type.name}: {error}; keep the parameter, or stop the run first"
                ) from error


def _record_generation(change: ControlChange) -> None:
    entry = ConfigChange(change.spec.generation, max(change.present_tick or MIN_TICK, change.control.last_tick))
    for run in change.control.runs.values():
        if run.stop_tick == MAX_TICK:
            change.put_record(replace(run, config_changes=(*run.config_changes[: MAX_CONFIG_CHANGE_COUNT - 1], entry)))


def _change_partitions(change: ControlChange, old_spec: ClusterSpec) -> None:
    old_modules = {partition.name: set(partition.modules) for partition in old_spec.partitions}
    new_modules = {partition.name: set(partition.modules) for partition in change.spec.partitions}
    kept_modules = {slot.module for slot in old_spec.slots} & {slot.module for slot in change.spec.slots}
    for name, modules in old_modules.items():
        moved_modules = (modules ^ new_modules.get(name, set())) & kept_modules
        if name in new_modules and not moved_modules:
            continue
        if run := change.control.get_current_run(name):
            action = f"move modules {', '.join(sorted(moved_modules))}" if name in new_modules else "remove it"
            raise RefusedError(f"run {run.number} is {run.state} in partition {name}; stop the run before you {action}")
        scrap_partition(change, name)
        if name not in new_modules:
            change.update_partition(name, queue=())


def _remove_slots(change: ControlChange, slots: frozenset[SlotId], saved_ticks: SavedTicks) -> None:
    unsaved_slots = {
        slot
        for record in change.control.list_records()
        for slot in slots
        for stream, coverage in compute_coverage(record, slot).items()
        if coverage.requested and saved_ticks.get(slot, {}).get(stream, MIN_TICK) < coverage.requested[-1][1]
    }
    if unsaved_slots:
        listed = format_slots(unsaved_slots)
        raise RefusedError(
            f"cannot remove slots {listed}: a run or dump requests ticks from them that are not saved yet; "
            f"use `runctl exclude {listed}`, wait for any dump to end, and apply again"
        )
    start_tick = change.control.last_tick if change.present_tick is None else change.take_tick()
    begin_exclusion(change, Exclusion(slots=slots, start_tick=start_tick, reason=NOT_IN_CONFIGURATION))


def _add_slots(change: ControlChange, slots: frozenset[SlotId]) -> None:
    if moved := _collect_moved_slots(change, slots):
        _check_slots_idle(change, moved)
    is_tick_needed = change.present_tick is not None or change.control.list_records()
    tick = change.take_tick() if is_tick_needed else change.control.last_tick
    # A slot that was removed earlier has been excluded since its removal.
    new_slots = slots - collect_slots(
        exclusion for exclusion in change.control.exclusions if exclusion.stop_tick == MAX_TICK
    )
    end_exclusions(change, slots, tick)
    if new_slots:
        exclusion = Exclusion(slots=new_slots, start_tick=MIN_TICK, stop_tick=tick, reason=NOT_IN_CONFIGURATION)
        change.update_control(exclusions=(*change.control.exclusions, exclusion))
    for record in change.control.list_records():
        if record.stop_tick > tick:
            specs = [change.spec.slots_by_id[slot] for slot in sorted(slots.difference(list_record_slots(record)))]
            if isinstance(record, RunRecord):
                modules = get_partition_spec(change.spec, record.partition).modules
                specs = [slot for slot in specs if slot.module in modules]
            change.put_record(replace(record, slot_groups=record.slot_groups + build_slot_groups(specs)))


def _collect_moved_slots(change: ControlChange, added_slots: frozenset[SlotId]) -> frozenset[SlotId]:
    """Return the slots that were removed during an unsettled record, and return in another module or partition."""
    moved = set()
    partitions = {module: partition.name for partition in change.spec.partitions for module in partition.modules}
    for record in change.control.list_records():
        old_modules = {slot: group.module for group in record.slot_groups for slot in get_group_slots(group)}
        removed_later = collect_slots(
            entry
            for entry in change.control.exclusions
            if entry.stop_tick == MAX_TICK and entry.start_tick > record.start_tick
        )
        for slot in added_slots & (removed_later | old_modules.keys()):
            module = change.spec.slots_by_id[slot].module
            is_covered = not isinstance(record, RunRecord) or partitions.get(module) == record.partition
            if old_modules.get(slot) != (module if is_covered else None):
                moved.add(slot)
    return frozenset(moved)


def _check_slots_idle(change: ControlChange, slots: frozenset[SlotId], action: str = "") -> None:
    """Refuse a change of module or streams while a record covers the old or the new module of `slots`."""
    new_modules = {change.spec.slots_by_id[slot].module for slot in slots}
    new_partitions = {
        partition.name for partition in change.spec.partitions if new_modules.intersection(partition.modules)
    }
    for record in change.control.list_records():
        is_run = isinstance(record, RunRecord)
        is_target = not isinstance(record, RunRecord) or record.partition in new_partitions
        if is_target or slots.intersection(list_record_slots(record)):
            raise RefusedError(
                f"cannot {action or 'change the module or streams'} of slots {format_slots(slots)} during "
                f"{'run' if is_run else 'dump'} {record.number}; apply again when it has ended with no pending ticks"
            )
