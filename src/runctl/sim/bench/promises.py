"""Checks of finished runs and dumps that complement the audit. The chaos benchmark and the cluster tests share them."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter

from runctl.api.schemas.data import DataSelection
from runctl.api.schemas.dumps import DumpInfo
from runctl.api.schemas.runs import GapInfo, RunInfo
from runctl.model.control import CaptureRecord
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick, clip_ranges, to_ticks
from runctl.runs.coverage import iterate_logs
from runctl.sim.bench.experiment import wait_until
from runctl.sim.bench.saves import TraceReader
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.errors import SimulationError
from runctl.sim.frontend.clock import open_clock
from runctl.sim.properties.evidence import CaptureEvidence, RangeEvent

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
        lambda: all(run.state == "stopped" and run.pending_ticks == 0 for run in client.list_runs()),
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


def collect_evidence(cluster: SimulatedCluster, losses: Sequence[GapInfo]) -> CaptureEvidence:
    """Read the traces of the readout processes, and the records of all runs and dumps."""
    client, clock, evidence = cluster.client, open_clock(cluster.frontends_directory), CaptureEvidence(cluster.spec)
    streams = {stream.code: stream for stream in Stream}
    for record in TraceReader(cluster.layout.logs_directory).read_new_records():
        save = RangeEvent(Tick(record.start_tick), Tick(record.end_tick), clock.to_tick(record.monotonic_time))
        evidence.acknowledgements[SlotId(record.slot), streams[record.stream_code]].append(save)
    if not evidence.acknowledgements:
        raise SimulationError("the readout processes traced no acknowledgement")
    for gap in losses:
        evidence.losses[gap.slot, gap.stream].append(Gap(gap.start_tick, gap.end_tick, gap.reason))
    for run in (client.get_run_record(run.number) for run in client.list_runs()):
        _add_requests(evidence, run, RangeEvent(run.start_tick, run.stop_tick, run.start_tick))
    for dump in (client.get_dump_record(dump.number) for dump in client.list_dumps()):
        for window in dump.windows:
            _add_requests(evidence, dump, RangeEvent(window.start_tick, window.stop_tick, window.accepted_tick))
    return evidence


def _add_requests(evidence: CaptureEvidence, capture: CaptureRecord, window: RangeEvent) -> None:
    for slot, stream, coverage in iterate_logs(capture):
        parts = clip_ranges(coverage.requested, window.start_tick, window.end_tick)
        evidence.requests[slot, stream] += [RangeEvent(*part, window.event_tick) for part in parts]
