"""Uptime: a slot is live while a run saves its reduced stream. It counts only while it is in the configuration."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import Struct

from runctl.etcd.shift_tables import SlotCountChange
from runctl.model.control import RunRecord, SlotGroup
from runctl.model.gaps import Gap, LogGap, clip_gaps, list_gap_ranges
from runctl.model.identifiers import Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, TickRange, clip_ranges, count_ticks, merge_ranges, subtract_ranges, to_seconds
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.coverage import compute_coverage, get_group_slots, group_equivalent_slots
from runctl.runs.exclusions import NOT_IN_CONFIGURATION

UPTIME_GOAL = 0.99
BETWEEN_RUNS = "between_runs"


class Uptime(Struct, kw_only=True):
    # None for the whole detector.
    module: str | None
    # The fraction of slot-time that was live, and the fraction of time in which every slot was.
    live_fraction: float
    all_live_fraction: float
    live_slot_s: float
    all_live_s: float
    meets_goal: bool
    downtime_slot_s: dict[str, float]
    # The downtime includes only a part of a `packet_loss` total.
    is_estimated: bool


class _Tally:
    def __init__(self) -> None:
        self.slot_tick_count = 0
        self.configured_ranges: list[TickRange] = []
        self.run_ranges: list[TickRange] = []
        self.down_ranges: list[TickRange] = []
        self.down_tick_counts: Counter[str] = Counter()
        self.is_estimated = False

    def add_slot_time(self, ranges: list[TickRange], slot_count: int) -> None:
        self.configured_ranges += ranges
        self.slot_tick_count += count_ticks(ranges) * slot_count

    def add_downtime(self, cause: str, ranges: list[TickRange], slot_count: int) -> None:
        self.down_ranges += ranges
        self.down_tick_counts[cause] += count_ticks(ranges) * slot_count

    def build_uptime(self, module: str | None) -> Uptime:
        self.configured_ranges, self.down_ranges = merge_ranges(self.configured_ranges), merge_ranges(self.down_ranges)
        tick_count = count_ticks(self.configured_ranges)
        live_tick_count = self.slot_tick_count - self.down_tick_counts.total()
        all_live_tick_count = tick_count - count_ticks(self.down_ranges)
        live_fraction = live_tick_count / max(1, self.slot_tick_count)
        return Uptime(
            module=module,
            live_fraction=live_fraction,
            all_live_fraction=all_live_tick_count / max(1, tick_count),
            live_slot_s=to_seconds(live_tick_count),
            all_live_s=to_seconds(all_live_tick_count),
            meets_goal=live_fraction >= UPTIME_GOAL,
            downtime_slot_s={cause: to_seconds(count) for cause, count in self.down_tick_counts.most_common() if count},
            is_estimated=self.is_estimated,
        )


def count_module_slots(spec: ClusterSpec) -> dict[str, int]:
    return dict(Counter(slot.module for slot in spec.slots))


def _iterate_slot_counts(
    spec: ClusterSpec, changes: Sequence[SlotCountChange], start_tick: Tick, end_tick: Tick
) -> Iterator[tuple[TickRange, Mapping[str, int]]]:
    """Yield ranges that tile [start_tick, end_tick), each with the number of slots that the modules had in it."""
    for change_tick, slot_counts in (*changes, (end_tick, count_module_slots(spec))):
        if start_tick < (stop_tick := min(change_tick, end_tick)):
            yield (start_tick, stop_tick), slot_counts
            start_tick = stop_tick


def compute_uptime(
    runs: Iterable[RunRecord],
    snapshot: CaptureSnapshot,
    spec: ClusterSpec,
    start_tick: Tick,
    end_tick: Tick,
    changes: Sequence[SlotCountChange] = (),
) -> tuple[Uptime, list[Uptime]]:
    """Return the uptime in [start_tick, end_tick) of the whole detector, and of each module that existed then.

    `changes` are those that led to `spec`, oldest first.
    """
    tallies: dict[str, _Tally] = defaultdict(_Tally, {module: _Tally() for module in count_module_slots(spec)})

    def add_gaps(module: str, gaps: Iterable[Gap], slot_count: int, absent_ranges: Sequence[TickRange] = ()) -> None:
        for gap in clip_gaps(gaps, start_tick, end_tick):
            ranges = subtract_ranges(list_gap_ranges([gap]), absent_ranges)
            if gap.lost_ticks:
                # The positions of its lost ticks are unknown, so no tick of its range counts as one of all slots live.
                tallies[module].down_ranges += ranges
                tallies[module].down_tick_counts[gap.reason.value] += gap.lost_ticks * slot_count
            else:
                tallies[module].add_downtime(gap.reason.value, ranges, slot_count)

    # The ranges of the runs without pauses and exclusions, which are tallied together.
    plain_ranges: defaultdict[tuple[SlotGroup, ...], list[TickRange]] = defaultdict(list)
    for run in runs:
        if not (run_ranges := clip_ranges([(run.start_tick, run.stop_tick)], start_tick, end_tick)):
            continue
        for group, slots, stream, gaps in snapshot.iterate_shared_gaps(run):
            if stream is (Stream.REDUCED if Stream.REDUCED in group.streams else Stream.RAW):
                add_gaps(group.module, gaps, len(slots))
                totals = clip_gaps([gap for gap in gaps if gap.lost_ticks], start_tick, end_tick)
                if any(snapshot.is_estimated(LogGap(slots[0], stream, total)) for total in totals):
                    tallies[group.module].is_estimated = True
        if not (run.pauses or run.exclusions):
            plain_ranges[run.slot_groups] += run_ranges
            continue
        for group in run.slot_groups:
            tallies[group.module].run_ranges += run_ranges
        absences = [entry for entry in run.exclusions if not entry.operator and entry.reason == NOT_IN_CONFIGURATION]
        for group, slots in group_equivalent_slots(run):
            absent_ranges = [(entry.start_tick, entry.stop_tick) for entry in absences if slots[0] in entry.slots]
            tallies[group.module].add_slot_time(subtract_ranges(run_ranges, absent_ranges), len(slots))
            coverage, *_ = compute_coverage(run, slots[0]).values()
            add_gaps(group.module, coverage.intended_gaps, len(slots), absent_ranges)
    for groups, run_ranges in plain_ranges.items():
        for group in groups:
            tallies[group.module].run_ranges += run_ranges
            tallies[group.module].add_slot_time(run_ranges, len(get_group_slots(group)))
    for period, slot_counts in _iterate_slot_counts(spec, changes, start_tick, end_tick):
        for module, slot_count in slot_counts.items():
            idle_ranges = subtract_ranges([period], tallies[module].run_ranges)
            tallies[module].add_slot_time(idle_ranges, slot_count)
            tallies[module].add_downtime(BETWEEN_RUNS, idle_ranges, slot_count)
    # This merges each module's ranges, so it precedes the detector's tally.
    rows = [
        tally.build_uptime(module)
        for module, tally in tallies.items()
        if tally.configured_ranges or start_tick == end_tick
    ]
    detector = _Tally()
    for tally in tallies.values():
        detector.slot_tick_count += tally.slot_tick_count
        detector.configured_ranges += tally.configured_ranges
        detector.down_ranges += tally.down_ranges
        detector.down_tick_counts += tally.down_tick_counts
        detector.is_estimated |= tally.is_estimated
    return detector.build_uptime(None), rows
