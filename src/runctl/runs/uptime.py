"""Uptime: a slot is live while a run saves its reduced stream."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from msgspec import Struct

from runctl.model.control import RunRecord
from runctl.model.gaps import Gap, clip_gaps
from runctl.model.identifiers import Stream
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, TickRange, clip_ranges, count_ticks, merge_ranges, subtract_ranges, to_seconds
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.coverage import compute_coverage, get_group_slots, group_equivalent_slots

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


class _Tally:
    def __init__(self) -> None:
        self.slot_tick_count = 0
        self.run_ranges: list[TickRange] = []
        self.down_ranges: list[TickRange] = []
        self.down_tick_counts: Counter[str] = Counter()

    def add_downtime(self, cause: str, ranges: list[TickRange], slot_count: int) -> None:
        self.down_ranges += ranges
        self.down_tick_counts[cause] += count_ticks(ranges) * slot_count

    def build_uptime(self, module: str | None, tick_count: int) -> Uptime:
        live_tick_count = self.slot_tick_count - self.down_tick_counts.total()
        all_live_tick_count = tick_count - count_ticks(merge_ranges(self.down_ranges))
        live_fraction = live_tick_count / max(1, self.slot_tick_count)
        return Uptime(
            module=module,
            live_fraction=live_fraction,
            all_live_fraction=all_live_tick_count / max(1, tick_count),
            live_slot_s=to_seconds(live_tick_count),
            all_live_s=to_seconds(all_live_tick_count),
            meets_goal=live_fraction >= UPTIME_GOAL,
            downtime_slot_s={cause: to_seconds(count) for cause, count in self.down_tick_counts.most_common() if count},
        )


def compute_uptime(
    runs: Iterable[RunRecord], snapshot: CaptureSnapshot, spec: ClusterSpec, start_tick: Tick, end_tick: Tick
) -> tuple[Uptime, list[Uptime]]:
    """Return the uptime in [start_tick, end_tick) of the whole detector, and of each module of `spec`."""
    tallies: dict[str, _Tally] = defaultdict(_Tally)

    def add_gaps(module: str, gaps: Iterable[Gap], slot_count: int) -> None:
        for gap in clip_gaps(gaps, start_tick, end_tick):
            tallies[module].add_downtime(gap.reason.value, [(gap.start_tick, gap.end_tick)], slot_count)

    for run in runs:
        if not (run_ranges := clip_ranges([(run.start_tick, run.stop_tick)], start_tick, end_tick)):
            continue
        missing = list(snapshot.iterate_missing(run))
        for group in run.slot_groups:
            group_slots = get_group_slots(group)
            tallies[group.module].run_ranges += run_ranges
            tallies[group.module].slot_tick_count += count_ticks(run_ranges) * len(group_slots)
            stream = Stream.REDUCED if Stream.REDUCED in group.streams else Stream.RAW
            add_gaps(group.module, (row.gap for row in missing if row.slot in group_slots and row.stream is stream), 1)
        for group, slots in group_equivalent_slots(run) if run.pauses or run.exclusions else ():
            coverage, *_ = compute_coverage(run, slots[0]).values()
            add_gaps(group.module, coverage.intended_gaps, len(slots))
    detector = _Tally()
    modules = []
    for module, slot_count in Counter(slot.module for slot in spec.slots).items():
        tally = tallies[module]
        idle_ranges = subtract_ranges([(start_tick, end_tick)], tally.run_ranges)
        tally.add_downtime(BETWEEN_RUNS, idle_ranges, slot_count)
        tally.slot_tick_count += count_ticks(idle_ranges) * slot_count
        modules.append(tally.build_uptime(module, end_tick - start_tick))
        detector.slot_tick_count += tally.slot_tick_count
        detector.down_ranges += tally.down_ranges
        detector.down_tick_counts += tally.down_tick_counts
    return detector.build_uptime(None, end_tick - start_tick), modules
