"""Checks of finished runs and dumps that complement the audit. The chaos benchmark and the cluster tests share them."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter

from runctl.api.schemas.data import DataSelection
from runctl.api.schemas.dumps import DumpInfo
from runctl.api.schemas.runs import GapInfo, RunInfo
from runctl.model.control import CaptureRecord
from runctl.model.schedule import Window
from runctl.model.ticks import Tick, TickRange, subtract_ranges, to_ticks
from runctl.readout.trace import SaveRecord
from runctl.runs.coverage import iterate_logs
from runctl.sim.bench.experiment import wait_until
from runctl.sim.bench.saves import Save, SaveMeter, TraceReader
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.errors import SimulationError
from runctl.sim.frontend.clock import open_clock

RESUME_BOUND_S = 10.0
SETTLE_TIMEOUT_S = 30.0
VERIFICATION_THREAD_COUNT = 2


def finish_captures(cluster: SimulatedCluster) -> None:
    """Let the dumps end, stop the runs, and wait until no tick is pending."""
    client = cluster.client
    dump_timeout_s = cluster.spec.dump.duration_s + SETTLE_TIMEOUT_S
    wait_until(lambda: all(dump.state != "capturing" for dump in client.list_dumps()), "the dumps end", dump_timeout_s)
    for run in client.list_runs():
        if run.state in ("running", "paused"):
            client.stop_run(run.partition, run_number=run.number)
    wait_until(
        lambda: all(run.state == "stopped" and not run.pending_ticks for run in client.list_runs()),
        "every run is stopped and has no pending ticks",
        SETTLE_TIMEOUT_S,
    )


def list_losses(cluster: SimulatedCluster) -> list[GapInfo]:
    return [gap for gap in cluster.client.list_gaps(start_tick=0) if gap.reason.is_loss]


def iterate_capture_violations(cluster: SimulatedCluster) -> Iterator[str]:
    """Check the run numbers and the dumps' lengths, and `verify` every run and dump. Call `finish_captures` first."""
    client = cluster.client
    runs, dumps = client.list_runs(), client.list_dumps()
    if not runs and not dumps:
        yield "nothing was captured"
    run_numbers = [run.number for run in sorted(runs, key=attrgetter("start_tick", "number"))]
    if run_numbers != sorted(set(run_numbers)):
        yield f"the run numbers {run_numbers} do not increase with start_tick"
    captures: list[RunInfo | DumpInfo] = [*runs, *dumps]
    selections = [DataSelection(run=run.number) for run in runs] + [DataSelection(dump=dump.number) for dump in dumps]
    with ThreadPoolExecutor(VERIFICATION_THREAD_COUNT) as executor:
        reports = list(executor.map(client.verify_data, selections))
    for capture, report in zip(captures, reports, strict=True):
        name = f"{'run' if isinstance(capture, RunInfo) else 'dump'} {capture.number}"
        yield from (f"verify {name}: {violation}" for violation in report.violations)
        if (report.lost_ticks, report.pending_ticks) != (capture.lost_ticks, 0):
            yield (
                f"verify {name}: lost_ticks={report.lost_ticks} and pending_ticks={report.pending_ticks}, "
                f"expected {capture.lost_ticks} and 0"
            )
    for dump in dumps:
        if dump.state != ("incomplete" if dump.lost_ticks else "complete"):
            yield f"dump {dump.number} has state={dump.state} with lost_ticks={dump.lost_ticks}"
        min_stop_tick = max(alert.accepted_tick for alert in dump.alerts) + to_ticks(cluster.spec.dump.duration_s)
        if dump.stop_tick < min_stop_tick and not dump.cancelled_by:
            yield f"dump {dump.number} has stop_tick={dump.stop_tick}, expected at least {min_stop_tick}"


def iterate_saves(cluster: SimulatedCluster, losses: Sequence[GapInfo]) -> Iterator[Save]:
    """Yield the first acknowledgement of every requested range outside `losses`, timed by the generators' clock."""
    # Both are keyed by slot and stream code. The `end_tick` of a log's records increases strictly.
    records_by_log: defaultdict[tuple[int, int], list[SaveRecord]] = defaultdict(list)
    lost_ranges: defaultdict[tuple[int, int], list[TickRange]] = defaultdict(list)
    for record in TraceReader(cluster.layout.logs_directory).read_new_records():
        records = records_by_log[record.slot, record.stream_code]
        if not records or record.end_tick > records[-1].end_tick:
            records.append(record)
    if not records_by_log:
        raise SimulationError("the readout processes traced no acknowledgement")
    for gap in losses:
        lost_ranges[gap.slot, gap.stream.code].append((gap.start_tick, gap.end_tick))
    client, clock, get_end_tick = cluster.client, open_clock(cluster.frontends_directory), attrgetter("end_tick")
    captures: list[tuple[CaptureRecord, Tick]] = [
        *((client.get_run_record(run.number), run.start_tick) for run in client.list_runs()),
        *((client.get_dump_record(dump.number), dump.alerts[0].accepted_tick) for dump in client.list_dumps()),
    ]
    for capture, accepted_tick in captures:
        for slot, stream, coverage in iterate_logs(capture):
            records = records_by_log[slot, stream.code]
            for start_tick, stop_tick in subtract_ranges(coverage.requested, lost_ranges[slot, stream.code]):
                window = Window(stream=stream, start_tick=start_tick, stop_tick=stop_tick, accepted_tick=accepted_tick)
                first_index = bisect_right(records, start_tick, key=get_end_tick)
                last_index = bisect_left(records, stop_tick, key=get_end_tick)
                yield from SaveMeter(cluster.spec, clock).measure_saves(records[first_index : last_index + 1], [window])
