"""Resolves a selection of a run, a dump or a time range into the ranges to read from each log."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, Literal

import msgspec

from runctl.api.errors import BadInputError, NotFoundError, TooLargeError, UnavailableError
from runctl.api.schemas.data import DataSelection, PlannedGap, PlannedLog, ReadPlan
from runctl.api.targets import parse_slots_argument
from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.api_server.context import ApiContext
from runctl.api_server.run_registry import RunRegistry, read_control, read_numbered_record
from runctl.api_server.store_guard import StoreGuard
from runctl.archive.source import DataSource, SavedLog
from runctl.model.blocks import LogId, LogRange
from runctl.model.control import CaptureRecord, DumpRecord
from runctl.model.formatting import format_tick
from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.health import format_slots
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    floor_to_grid,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
    to_ticks,
)
from runctl.runs.coverage import (
    Coverage,
    compute_coverage,
    get_group_slots,
    group_equivalent_slots,
    list_record_modules,
    list_record_slots,
)
from runctl.runs.tables import DUMPS, RUNS

# The limit on the slots of a time range's runs and dumps, summed over them.
MAX_RANGE_SIZE = 200_000
# The work between two turns of the event loop.
_COVERAGES_PER_STEP = 200
# The fields of a record that hold an operator's values, whose large integers are not ticks.
_PARAMETER_KEYS = ("parameters", "parameter_overrides")

# By slot, stream and module.
_Coverages = dict[tuple[SlotId, Stream, str], list[tuple[CaptureRecord, Coverage]]]


async def build_read_plan(
    context: ApiContext, source: DataSource, selection: DataSelection, has_trigger_streams: bool = False
) -> tuple[ReadPlan, dict[LogId, SavedLog]]:
    """The trigger streams continue after a run's stop, so with them the plan of a run's end reaches further."""
    is_range = selection.run is None and selection.dump is None
    plan, records = await (_select_range if is_range else _select_record)(context, selection)
    slots = _select_slots(records, "the time range" if is_range else f"{plan.kind} {plan.number}", selection)
    coverages = _collect_coverages(records, slots)
    keys = sorted(key for key in coverages if selection.module in (None, key[2]))
    if not has_trigger_streams:
        keys = [key for key in keys if key[1] not in TRIGGER_STREAMS]
    elif not is_range and plan.stop_tick >= records[0].stop_tick:
        plan.stop_tick = ceil_to_grid(records[0].capture_end_tick, context.spec.grid_ticks)
    logs = await source.open_logs([LogRange(slot, stream, plan.start_tick, plan.stop_tick) for slot, stream, _ in keys])

    def plan_log(slot: SlotId, stream: Stream, module: str) -> PlannedLog:
        unsaved = list_unsaved_ranges(logs.get((slot, stream)), context.spec.grid_ticks)
        gaps = _list_intended_gaps([coverage for _, coverage in coverages[slot, stream, module]])
        pending: list[TickRange] = []
        for record, coverage in coverages[slot, stream, module]:
            record_pending = intersect_ranges(clip_ranges(coverage.requested, MIN_TICK, plan.stop_tick), unsaved)
            if record_pending and record.is_settled:
                raise UnavailableError(f"the controller has not learned the saved tick of slot {slot} yet; try again")
            pending += record_pending
        gaps += [Gap(*ticks, GapReason.PENDING) for ticks in merge_ranges(pending)]
        masked_gaps = list(map(PlannedGap.model_validate, clip_gaps(sorted(gaps), plan.start_tick, plan.stop_tick)))
        return PlannedLog(slot=slot, module=module, stream=stream, masked_gaps=masked_gaps)

    for index, key in enumerate(keys, start=1):
        plan.logs.append(plan_log(*key))
        if index % max(1, _COVERAGES_PER_STEP // len(records)) == 0:
            await asyncio.sleep(0)
    return plan, logs


def _collect_coverages(records: Sequence[CaptureRecord], slots: set[SlotId]) -> _Coverages:
    """A slot can change its module between records. Each tick belongs to the module of the first that requests it."""
    coverages: _Coverages = defaultdict(list)
    modules: dict[LogId, set[str]] = defaultdict(set)
    for record in records:
        for group, group_slots in group_equivalent_slots(record):
            for stream, coverage in compute_coverage(record, group_slots[0]).items():
                for slot in slots.intersection(group_slots):
                    own_coverage = coverage
                    for module in modules[slot, stream] - {group.module}:
                        taken = [ticks for _, other in coverages[slot, stream, module] for ticks in other.requested]
                        own_coverage = Coverage(subtract_ranges(own_coverage.requested, taken), coverage.intended_gaps)
                    modules[slot, stream].add(group.module)
                    coverages[slot, stream, group.module].append((record, own_coverage))
    return coverages


def _list_intended_gaps(coverages: Sequence[Coverage]) -> list[Gap]:
    """Return gaps for all ticks that none of `coverages` requests."""
    requested = [ticks for coverage in coverages for ticks in coverage.requested]
    remaining = subtract_ranges([(MIN_TICK, MAX_TICK)], requested)
    gaps = []
    for gap in (gap for coverage in coverages for gap in coverage.intended_gaps):
        overlap = clip_ranges(remaining, gap.start_tick, gap.end_tick)
        gaps += [Gap(*ticks, gap.reason) for ticks in overlap]
        remaining = subtract_ranges(remaining, overlap)
    return gaps + [Gap(*ticks, GapReason.NOT_REQUESTED) for ticks in remaining]


def list_unsaved_ranges(log: SavedLog | None, grid_ticks: int) -> list[TickRange]:
    """The ranges are widened to the grid, because a read starts and ends on it."""
    if log is None:
        return [(MIN_TICK, MAX_TICK)]
    pending = [(floor_to_grid(start, grid_ticks), ceil_to_grid(end, grid_ticks)) for start, end in log.layout.pending]
    return [*pending, (floor_to_grid(log.layout.saved_tick, grid_ticks), MAX_TICK)]


async def _select_record(context: ApiContext, selection: DataSelection) -> tuple[ReadPlan, list[CaptureRecord]]:
    """Return the plan without its logs, and the run or dump."""
    record: CaptureRecord
    if selection.run is not None and selection.dump is None:
        record = await read_numbered_record(context, RUNS, selection.run)
    elif selection.dump is not None and selection.run is None:
        number = await _find_latest_dump(context) if selection.dump == "latest" else selection.dump
        record = await read_numbered_record(context, DUMPS, number)
    else:
        raise BadInputError("give exactly one of run and dump")
    kind: Literal["run", "dump"] = "dump" if isinstance(record, DumpRecord) else "run"
    start_tick, stop_tick, is_final = _select_ticks(context, record, f"{kind} {record.number}", selection)
    plan = ReadPlan(
        kind=kind,
        number=record.number,
        record=_convert_ticks(msgspec.to_builtins(record)),
        start_tick=start_tick,
        stop_tick=stop_tick,
        is_final=is_final,
        logs=[],
        grid_ticks=context.spec.grid_ticks,
    )
    return plan, [record]


async def _find_latest_dump(context: ApiContext) -> int:
    """An alert can be acknowledged before etcd has it, and its sender must not get the previous dump."""
    await context.get_service(AlertDispatcher).record_held_alerts()
    control = await context.get_service(StoreGuard).read_verified(lambda: read_control(context))
    if not control.last_dump_number:
        raise NotFoundError("there is no dump yet")
    return control.last_dump_number


async def _select_range(context: ApiContext, selection: DataSelection) -> tuple[ReadPlan, list[CaptureRecord]]:
    """Return the plan without its logs, and the runs and dumps that overlap it. It is clipped to the present."""
    if selection.start_tick is None or selection.end_tick is None:
        raise BadInputError("give exactly one of run and dump, or else both start_tick and end_tick")
    if selection.first_s is not None:
        raise BadInputError("first_s needs a run or a dump")
    if selection.start_tick >= selection.end_tick:
        raise BadInputError(f"start_tick={selection.start_tick} is not before end_tick={selection.end_tick}")
    # This precedes the listing, so a run that the listing lacks starts after the range.
    end_tick = min(selection.end_tick, context.clock.get_present_tick() or MAX_TICK - context.spec.grid_ticks)
    start_tick = floor_to_grid(selection.start_tick, context.spec.grid_ticks)
    stop_tick = ceil_to_grid(end_tick, context.spec.grid_ticks)

    def overlaps_range(record: CaptureRecord) -> bool:
        return max(start_tick, record.start_tick) < min(stop_tick, record.stop_tick)

    registry = context.get_service(RunRegistry)
    runs = list(filter(overlaps_range, await registry.list_runs()))
    dumps = list(filter(overlaps_range, await registry.list_dumps()))
    records: list[CaptureRecord] = [*runs, *dumps]
    if not records:
        period = _format_period(context, start_tick, selection.end_tick)
        raise NotFoundError(f"no run or dump overlaps the time {period}; see `runctl get runs`")
    size = sum(len(get_group_slots(group)) for record in records for group in record.slot_groups)
    if size > MAX_RANGE_SIZE:
        raise TooLargeError(
            f"the {len(records)} runs and dumps of the time range have {size} slots in total, "
            f"which exceeds the limit of {MAX_RANGE_SIZE}; select a shorter range"
        )
    plan = ReadPlan(
        kind="range",
        number=None,
        record=_convert_ticks(msgspec.to_builtins({"runs": runs, "dumps": dumps})),
        start_tick=start_tick,
        stop_tick=stop_tick,
        is_final=end_tick == selection.end_tick,
        logs=[],
        grid_ticks=context.spec.grid_ticks,
    )
    return plan, sorted(records, key=lambda record: record.start_tick)


def _select_ticks(
    context: ApiContext, record: CaptureRecord, label: str, selection: DataSelection
) -> tuple[Tick, Tick, bool]:
    """Return the selected range, and whether it can no longer grow."""
    grid_ticks = context.spec.grid_ticks
    stop_tick = record.stop_tick
    if stop_tick == MAX_TICK:
        present_tick = context.clock.get_present_tick()
        if present_tick is None:
            raise UnavailableError(f"{label} is open, and no front-end has given the present tick")
        stop_tick = ceil_to_grid(max(present_tick, record.start_tick + 1), grid_ticks)
    first = max(record.start_tick, selection.start_tick or MIN_TICK)
    selected_end = MAX_TICK if selection.end_tick is None else selection.end_tick
    if selection.first_s is not None:
        selected_end = min(selected_end, Tick(first + max(1, to_ticks(selection.first_s))))
    end = min(stop_tick, selected_end)
    if first >= end:
        period = _format_period(context, record.start_tick, stop_tick)
        raise BadInputError(f"the selected time range has no tick of {label}, which lasts {period}")
    has_ended = record.is_closed if isinstance(record, DumpRecord) else record.stop_tick != MAX_TICK
    return floor_to_grid(first, grid_ticks), ceil_to_grid(end, grid_ticks), has_ended or selected_end < stop_tick


def _format_period(context: ApiContext, start_tick: int, end_tick: int) -> str:
    utc_offset_s = context.spec.utc_offset_s
    return f"from {format_tick(start_tick, utc_offset_s)} to {format_tick(end_tick, utc_offset_s)}"


def _select_slots(records: Sequence[CaptureRecord], label: str, selection: DataSelection) -> set[SlotId]:
    module = selection.module
    if module is not None:
        modules = dict.fromkeys(name for record in records for name in list_record_modules(record))
        if module not in modules:
            raise NotFoundError.from_name(f"module of {label}", module, modules)
        label = f"module {module} of {label}"
    available = {slot for record in records for slot in list_record_slots(record, module)}
    if selection.slots is None:
        return available
    slots = set(parse_slots_argument(selection.slots))
    if unknown := slots - available:
        raise NotFoundError(f"{label} has no slot {format_slots(unknown)}; its slots are {format_slots(available)}")
    return slots


def _convert_ticks(value: Any) -> Any:
    """Replace the ticks in a JSON value, which exceed 2^53, with decimal strings, and MAX_TICK with null."""
    if isinstance(value, dict):
        return {key: item if key in _PARAMETER_KEYS else _convert_ticks(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_convert_ticks, value))
    if isinstance(value, int) and value > 2**53:
        return None if value == MAX_TICK else str(value)
    return value
