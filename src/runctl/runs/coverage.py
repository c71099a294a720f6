"""What a run or dump requests from each slot.

Invariant: every tick that `compute_coverage` gives as requested is requested by `derive_schedule` until the record is
settled. Both derive from the record's windows and exclusions.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache

from msgspec import Struct

from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord, SlotGroup
from runctl.model.gap_totals import select_totals
from runctl.model.gaps import Gap, GapReason, intersect_gaps, list_gap_ranges, select_gaps, subtract_overruns
from runctl.model.health import format_slots
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream, select_declared_streams
from runctl.model.names import parse_slots
from runctl.model.schedule import Schedule, Window
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, Tick, TickRange, clip_ranges, merge_ranges, subtract_ranges


class Coverage(Struct, frozen=True):
    """For one stream of one slot, sorted ranges that together tile the record's [start_tick, stop_tick).

    For a trigger stream, they end at `capture_end_tick`.
    """

    requested: list[TickRange]
    # `paused` and `excluded` ranges.
    intended_gaps: list[Gap]


def build_slot_groups(slots: Iterable[SlotSpec]) -> tuple[SlotGroup, ...]:
    members: dict[tuple[str, tuple[Stream, ...]], list[SlotId]] = defaultdict(list)
    for slot in slots:
        members[slot.module, slot.streams].append(slot.slot)
    return tuple(SlotGroup(module, streams, format_slots(ids)) for (module, streams), ids in members.items())


@lru_cache(maxsize=1024)
def get_group_slots(group: SlotGroup) -> frozenset[SlotId]:
    return frozenset(parse_slots(group.slots))


def list_record_slots(record: CaptureRecord, module: str | None = None) -> list[SlotId]:
    """Return the slots of `record` in order, including excluded ones and ones that have left the configuration."""
    groups = [group for group in record.slot_groups if module in (None, group.module)]
    return sorted(slot for group in groups for slot in get_group_slots(group))


def list_record_modules(record: CaptureRecord) -> tuple[str, ...]:
    return tuple(dict.fromkeys(group.module for group in record.slot_groups))


def compute_coverage(record: CaptureRecord, slot: SlotId) -> dict[Stream, Coverage]:
    """Return the coverage of each stream that `record` captures on `slot`. An open run extends to MAX_TICK."""
    group = next((group for group in record.slot_groups if slot in get_group_slots(group)), None)
    if group is None:
        return {}
    exclusions = tuple(
        (exclusion.start_tick, exclusion.stop_tick) for exclusion in record.exclusions if slot in exclusion.slots
    )
    return {
        stream: _build_coverage(*_get_timeline(record, stream), exclusions)
        for stream in list_group_streams(record, group)
    }


def list_stream_intervals(record: CaptureRecord, stream: Stream) -> list[TickRange]:
    """Return the ticks that `record` requests of `stream`, on a slot that has it and is never excluded."""
    return _list_intervals(*_get_timeline(record, stream))


def _get_timeline(record: CaptureRecord, stream: Stream) -> tuple[TickRange, tuple[TickRange, ...], int]:
    """Return the record's ticks, its pauses, and for how many ticks `stream` is requested after a stop or pause."""
    ticks = record.start_tick, record.stop_tick
    if isinstance(record, DumpRecord):
        return ticks, (), 0
    return ticks, record.pauses, record.trigger_tail_ticks if stream in TRIGGER_STREAMS else 0


def _list_intervals(ticks: TickRange, pauses: tuple[TickRange, ...], tail_ticks: int) -> list[TickRange]:
    unpaused = subtract_ranges([ticks], pauses)
    return merge_ranges((start, Tick(min(MAX_TICK, stop + tail_ticks))) for start, stop in unpaused)


@lru_cache(maxsize=256)
def _build_coverage(
    ticks: TickRange, pauses: tuple[TickRange, ...], tail_ticks: int, exclusions: tuple[TickRange, ...]
) -> Coverage:
    whole = ticks[0], Tick(min(MAX_TICK, ticks[1] + tail_ticks))
    included = subtract_ranges([whole], exclusions)
    requested = subtract_ranges(_list_intervals(ticks, pauses, tail_ticks), exclusions)
    gaps = [Gap(*part, GapReason.EXCLUDED) for part in subtract_ranges([whole], included)]
    gaps += [Gap(*part, GapReason.PAUSED) for part in subtract_ranges(included, requested)]
    return Coverage(requested, sorted(gaps))


def list_group_streams(record: CaptureRecord, group: SlotGroup) -> tuple[Stream, ...]:
    """A sole declared stream serves requests for both. The trigger streams come last."""
    declared, requested = select_declared_streams(group.streams), _list_requested_streams(record)
    sole = declared if len(declared) == 1 else ()
    return (*sole, *(stream for stream in requested if stream in group.streams and stream not in sole))


def group_equivalent_slots(record: CaptureRecord) -> list[tuple[SlotGroup, list[SlotId]]]:
    """Partition the slots of `record` into classes that have the same module and coverage."""
    result = []
    for group in record.slot_groups:
        classes = [get_group_slots(group)]
        for exclusion in record.exclusions:
            classes = [part for slots in classes for part in (slots & exclusion.slots, slots - exclusion.slots) if part]
        result += [(group, sorted(slots)) for slots in classes]
    return result


def iterate_logs(record: CaptureRecord) -> Iterator[tuple[SlotId, Stream, Coverage]]:
    for _, slots in group_equivalent_slots(record):
        for stream, coverage in compute_coverage(record, slots[0]).items():
            for slot in slots:
                yield slot, stream, coverage


def compute_gaps(
    coverage: Coverage, losses: Sequence[Gap], skipped: Sequence[Gap], saved_tick: Tick, end_tick: Tick
) -> list[Gap]:
    """Return the lost and pending parts of `coverage.requested` before `end_tick`.

    `skipped` are `not_requested` records of the log. Where one overlaps requested ticks, the request came too late.
    """
    requested = clip_ranges(coverage.requested, Tick(0), end_tick)
    totals, losses = [gap for gap in losses if gap.lost_ticks], [gap for gap in losses if not gap.lost_ticks]
    candidates = []
    for gap in [*subtract_overruns(losses, [*losses, *skipped]), *skipped]:
        reason = gap.reason if gap.reason.is_loss or gap.reason is GapReason.PENDING else GapReason.ALERT_LATE
        candidates.append(Gap(gap.start_tick, gap.end_tick, reason))
    gaps = intersect_gaps(select_gaps(candidates), requested) if candidates else []
    remaining = subtract_ranges(requested, list_gap_ranges(gaps))
    gaps += [Gap(*part, GapReason.PENDING) for part in clip_ranges(remaining, saved_tick, end_tick)]
    return gaps + select_totals(totals, requested, gaps) if totals else gaps


def derive_schedule(control: ControlRecord) -> Schedule:
    windows = [window for _, run in sorted(control.runs.items()) for window in _build_run_windows(run)]
    windows += [window for _, dump in sorted(control.dumps.items()) for window in dump.windows]
    return Schedule(
        version=control.schedule_version,
        windows=tuple(windows),
        exclusions=control.exclusions,
        last_run_number=control.last_run_number,
        last_dump_number=control.last_dump_number,
    )


def _list_requested_streams(record: CaptureRecord) -> tuple[Stream, ...]:
    if isinstance(record, DumpRecord):
        return (Stream.RAW,)
    streams = (Stream.REDUCED, Stream.RAW) if record.settings.is_raw else (Stream.REDUCED,)
    return (*streams, *TRIGGER_STREAMS) if record.trigger_tail_ticks else streams


def _build_run_windows(run: RunRecord) -> list[Window]:
    """Each resume opens a window on every stream, also within the tail of a trigger stream's previous one."""
    modules = list_record_modules(run)
    return [
        Window(stream=stream, start_tick=start, stop_tick=stop, accepted_tick=start, modules=modules)
        for interval in subtract_ranges([(run.start_tick, run.stop_tick)], run.pauses)
        for stream in _list_requested_streams(run)
        for start, stop in _list_intervals(interval, (), _get_timeline(run, stream)[2])
    ]
