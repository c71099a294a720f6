"""Resolves a selection of a run or dump into the ranges to read from each log."""

from typing import Any

import msgspec

from runctl.api.context import ApiContext
from runctl.api.errors import BadInputError, NotFoundError, UnavailableError
from runctl.api.run_registry import read_numbered_record
from runctl.api.schemas.data import DataSelection, PlannedGap, PlannedLog, ReadPlan
from runctl.api.targets import parse_slots_argument
from runctl.archive.source import DataSource, SavedLog
from runctl.model.blocks import LogId, LogRange
from runctl.model.control import CaptureRecord, DumpRecord
from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, MIN_TICK, TickRange, ceil_to_grid, clip_ranges, floor_to_grid, intersect_ranges
from runctl.runs.coverage import (
    compute_coverage,
    group_equivalent_slots,
    list_record_modules,
    list_record_slots,
)
from runctl.runs.tables import DUMPS, RUNS


async def build_read_plan(
    context: ApiContext, source: DataSource, selection: DataSelection
) -> tuple[ReadPlan, dict[LogId, SavedLog]]:
    record, label = await _read_record(context, selection)
    start_tick, stop_tick = _select_ticks(context, record, label, selection)
    selected_slots = _select_slots(record, label, selection)
    coverages = {
        (slot, stream): (group.module, coverage)
        for group, slots in group_equivalent_slots(record)
        for stream, coverage in compute_coverage(record, slots[0]).items()
        for slot in selected_slots.intersection(slots)
    }
    logs = await source.open_logs([LogRange(slot, stream, start_tick, stop_tick) for slot, stream in coverages])
    planned_logs = []
    for (slot, stream), (module, coverage) in sorted(coverages.items()):
        unsaved = _list_unsaved_ranges(logs.get((slot, stream)), context.spec.grid_ticks)
        requested = clip_ranges(coverage.requested, MIN_TICK, stop_tick)
        pending = [Gap(*item, GapReason.PENDING) for item in intersect_ranges(requested, unsaved)]
        if pending and record.is_settled:
            raise UnavailableError(f"the controller has not learned the saved tick of slot {slot} yet; try again")
        gaps = clip_gaps(sorted([*coverage.intended_gaps, *pending]), start_tick, stop_tick)
        masked_gaps = [PlannedGap.model_validate(gap) for gap in gaps]
        planned_logs.append(PlannedLog(slot=slot, module=module, stream=stream, masked_gaps=masked_gaps))
    plan = ReadPlan(
        kind="dump" if isinstance(record, DumpRecord) else "run",
        number=record.number,
        record=_convert_ticks(msgspec.to_builtins(record)),
        start_tick=start_tick,
        stop_tick=stop_tick,
        is_final=record.is_closed if isinstance(record, DumpRecord) else record.stop_tick != MAX_TICK,
        logs=planned_logs,
    )
    return plan, logs


def _list_unsaved_ranges(log: SavedLog | None, grid_ticks: int) -> list[TickRange]:
    """The ranges are widened to the grid, because a read starts and ends on it."""
    if log is None:
        return [(MIN_TICK, MAX_TICK)]
    pending = [(floor_to_grid(start, grid_ticks), ceil_to_grid(end, grid_ticks)) for start, end in log.layout.pending]
    return [*pending, (floor_to_grid(log.layout.saved_tick, grid_ticks), MAX_TICK)]


async def _read_record(context: ApiContext, selection: DataSelection) -> tuple[CaptureRecord, str]:
    if selection.run is not None and selection.dump is None:
        return await read_numbered_record(context, RUNS, selection.run), f"run {selection.run}"
    if selection.dump is not None and selection.run is None:
        return await read_numbered_record(context, DUMPS, selection.dump), f"dump {selection.dump}"
    raise BadInputError("give exactly one of run and dump")


def _select_ticks(context: ApiContext, record: CaptureRecord, label: str, selection: DataSelection) -> TickRange:
    grid_ticks = context.spec.grid_ticks
    stop_tick = record.stop_tick
    if stop_tick == MAX_TICK:
        present_tick = context.clock.get_present_tick()
        if present_tick is None:
            raise UnavailableError(f"{label} is open, and no front-end has given the present tick")
        stop_tick = ceil_to_grid(max(present_tick, record.start_tick + 1), grid_ticks)
    first = max(record.start_tick, selection.start_tick or MIN_TICK)
    end = stop_tick if selection.end_tick is None else min(stop_tick, selection.end_tick)
    if first >= end:
        raise BadInputError(
            f"the selected time range has no tick of {label}, which is [{record.start_tick}, {stop_tick})"
        )
    return floor_to_grid(first, grid_ticks), ceil_to_grid(end, grid_ticks)


def _select_slots(record: CaptureRecord, label: str, selection: DataSelection) -> set[SlotId]:
    module = selection.module
    if module is not None:
        if module not in list_record_modules(record):
            raise NotFoundError.from_name(f"module of {label}", module, list_record_modules(record))
        label = f"module {module} of {label}"
    available = set(list_record_slots(record, module))
    if selection.slots is None:
        return available
    slots = set(parse_slots_argument(selection.slots))
    if unknown := slots - available:
        raise NotFoundError(f"{label} has no slot {format_slots(unknown)}; its slots are {format_slots(available)}")
    return slots


def _convert_ticks(value: Any) -> Any:
    """Replace the ticks in a JSON value, which exceed 2^53, with decimal strings, and MAX_TICK with null."""
    if isinstance(value, dict):
        return {key: _convert_ticks(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_convert_ticks, value))
    if isinstance(value, int) and value > 2**53:
        return None if value == MAX_TICK else str(value)
    return value
