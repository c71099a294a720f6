"""Checks the records of runs and dumps (P6), and derives what they request from each log."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, DumpRecord, RunRecord, RunState
from runctl.model.schedule import list_timely_ranges
from runctl.model.ticks import MAX_TICK, Tick, TickRange, intersect_ranges, merge_ranges, subtract_ranges, to_ticks
from runctl.runs.coverage import compute_coverage, group_equivalent_slots
from runctl.sim.acknowledgements import check_acknowledged_alerts
from runctl.sim.audit.report import Violation, ViolationKind
from runctl.sim.audit.state import ClusterState


class LogRequests(NamedTuple):
    requested: list[TickRange]
    # The part that is not a look-back, so no `not_requested` record can precede its request.
    timely: list[TickRange]
    # The part whose run or dump claims that nothing is pending.
    settled: list[TickRange]
    # The part of the dumps that the ring still held, with a margin, when their alerts were accepted.
    reachable: list[TickRange]


def index_requests(state: ClusterState) -> dict[LogId, LogRequests]:
    requests: dict[LogId, LogRequests] = defaultdict(lambda: LogRequests([], [], [], []))
    records: list[CaptureRecord] = [*state.runs, *state.dumps]
    # The ring's depth at the time of a dump is known only while the first configuration is in force.
    ring_depth_ticks = to_ticks(state.spec.ring_depth_s) if state.spec.generation <= 1 else 0
    for record in records:
        windows = record.windows if isinstance(record, DumpRecord) else ()
        lookbacks = [(window.start_tick, window.accepted_tick) for window in windows]
        reachable = list_timely_ranges(windows, ring_depth_ticks, state.spec.grid_ticks)
        for _, slots in group_equivalent_slots(record):
            for stream, coverage in compute_coverage(record, slots[0]).items():
                timely = subtract_ranges(coverage.requested, lookbacks)
                for slot in slots:
                    log_requests = requests[slot, stream]
                    log_requests.requested.extend(coverage.requested)
                    log_requests.timely.extend(timely)
                    log_requests.settled.extend(coverage.requested if record.is_settled else ())
                    log_requests.reachable.extend(intersect_ranges(coverage.requested, reachable))
    return {log: LogRequests(*map(merge_ranges, ranges)) for log, ranges in requests.items()}


def collect_capture_starts(state: ClusterState) -> set[Tick]:
    """Return the ticks at which a request begins, so that they may be read before the ticks that precede them."""
    ticks = {window.start_tick for dump in state.dumps for window in dump.windows}
    ticks |= {alert.start_tick for dump in state.dumps for alert in dump.alerts}
    ticks |= {exclusion.stop_tick for dump in state.dumps for exclusion in dump.exclusions}
    for run in state.runs:
        start_ticks = {run.start_tick, *(end for _, end in run.pauses)}
        ticks |= start_ticks | {Tick(tick - run.pretrigger_ticks) for tick in start_ticks}
        ticks |= {exclusion.stop_tick for exclusion in run.exclusions}
    return ticks


def check_dumps(state: ClusterState) -> Iterator[Violation]:
    for message in check_acknowledged_alerts(state.acknowledged_alerts, state.dumps, state.spec.grid_ticks):
        yield Violation(ViolationKind.SHORT_DUMP, message)
    # A dump does not name its configuration, so its length is compared only while the first one is in force.
    expected = state.spec.dump if state.spec.generation <= 1 else None
    for dump in state.dumps:
        for alert in () if dump.is_drill and dump.cancelled_by else dump.alerts:
            start_tick: int = alert.start_tick
            stop_tick: int = alert.stop_tick
            if expected:
                start_tick = min(start_tick, alert.accepted_tick - to_ticks(expected.pretrigger_s))
                stop_tick = max(stop_tick, alert.accepted_tick + to_ticks(expected.duration_s))
            if dump.start_tick > start_tick or dump.stop_tick < stop_tick:
                yield Violation(
                    ViolationKind.SHORT_DUMP,
                    f"dump {dump.number} covers [{dump.start_tick}, {dump.stop_tick}), "
                    f"but alert {alert.id} requires [{start_tick}, {stop_tick})",
                )


def check_runs(state: ClusterState) -> Iterator[Violation]:
    runs_by_partition: dict[str, list[RunRecord]] = defaultdict(list)
    for run in state.runs:
        runs_by_partition[run.partition].append(run)
        if run.stop_tick < run.start_tick or (run.state is RunState.STOPPED and run.stop_tick == MAX_TICK):
            message = f"run {run.number} is {run.state} with start_tick={run.start_tick} and stop_tick={run.stop_tick}"
            yield Violation(ViolationKind.TORN_RUN, message)
    for partition, runs in runs_by_partition.items():
        for previous, run in pairwise(runs):
            if run.start_tick < previous.stop_tick:
                message = f"run {run.number} starts before run {previous.number} of partition {partition} stops"
                yield Violation(ViolationKind.TORN_RUN, message)
