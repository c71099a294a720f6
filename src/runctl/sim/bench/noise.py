"""Guards the failover timers: stalls, short partitions and packet loss must move no slot and duplicate little."""

import math
import re
import time
from datetime import UTC, datetime

from runctl.agent.output import get_output_path, list_rotated_paths
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.experiment import Experiment, start_experiment
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.stalls import Stall, inject_stalls
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.faults import ALL_SERVERS, FaultKind

MAX_DUPLICATE_FRACTION = 0.05
MAX_REPORTED_MOVE_EVENTS = 5
PACKET_LOSS_PERCENT = 1.0
# Each round has one dump. Its archive files are audited and then released, which bounds the disk use.
MAX_ROUND_S = 180.0


def _audit_and_release_files(experiment: Experiment) -> list[str]:
    names = [file.name for file in experiment.client.list_files()]
    violations = audit_cluster(experiment.cluster).violations
    if names:
        experiment.client.release_files("audited by the noise benchmark", names=names, force=True)
    return list(map(str, violations))


def _capture_rounds(experiment: Experiment, settings: TrialSettings, extremes: Extremes) -> list[str]:
    """Return the violations that the audits between the rounds found."""
    violations = []
    round_count = math.ceil(settings.duration_s / MAX_ROUND_S)
    start_time = time.monotonic()
    for round_number in range(1, round_count + 1):
        experiment.start_dump()
        experiment.wait_for_dump()
        while (remaining_s := start_time + settings.duration_s * round_number / round_count - time.monotonic()) > 0:
            time.sleep(min(1.0, remaining_s))
            extremes.add_saves(experiment.read_new_saves())
        if round_number < round_count:
            violations += _audit_and_release_files(experiment)
            settings.report_progress(f"{time.monotonic() - start_time:.0f} of {settings.duration_s:.0f} s")
    return violations


def _describe_first_moves(experiment: Experiment, start_time: datetime, stalls: list[Stall]) -> list[str]:
    """Return the first `slots_moved` messages since `start_time`, each with its offset and the preceding stalls."""
    descriptions = []
    for event in experiment.client.list_events(start_time, kind="slots_moved")[:MAX_REPORTED_MOVE_EVENTS]:
        preceding = [stall for stall in stalls if stall.start_time < event.time.timestamp()][-2:]
        causes = " and ".join(f"{stall.target} for {stall.duration_s:.3f} s" for stall in preceding)
        descriptions.append(f"{(event.time - start_time).total_seconds():.1f} s: {event.message}; stalled {causes}")
    return descriptions


def _sum_terms(cluster: SimulatedCluster) -> int:
    """Add the highest terms that the run controllers and each cell's have logged. Status has only the first."""
    term_sum = 0
    for cell in (None, *cluster.spec.cell_ids):
        outputs = [
            path.read_bytes()
            for node in cluster.spec.list_controllers(cell)
            for path in list_rotated_paths(get_output_path(cluster.get_server_directory(node.server.name), node.name))
            if path.exists()
        ]
        term_sum += max(map(int, re.findall(rb"became the active controller with term=(\d+)", b"\n".join(outputs))))
    return term_sum


def run_noise_trial(settings: TrialSettings) -> Metrics:
    retained_s = min(settings.duration_s, 2 * MAX_ROUND_S)
    with start_experiment(settings.config, settings.parent_directory, run_duration_s=retained_s) as experiment:
        cluster, extremes = experiment.cluster, Extremes()
        start_time = datetime.now(UTC)
        slots, initial_term_sum = experiment.get_slots(), _sum_terms(cluster)
        with StatusPollers(experiment.client.settings) as pollers:
            experiment.start_run()
            cluster.inject_fault(FaultKind.PACKET_LOSS, ALL_SERVERS, loss_percent=PACKET_LOSS_PERCENT)
            with inject_stalls(cluster, settings.generator.getrandbits(48)) as stalls:
                violations = _capture_rounds(experiment, settings, extremes)
        cluster.restore(ALL_SERVERS)
        experiment.stop_run()
        metrics = conclude_trial(experiment, extremes.add_saves(experiment.read_remaining_saves()), pollers, slots)
        if (fraction := metrics["duplicate_fraction"]) > MAX_DUPLICATE_FRACTION:
            metrics["violations"].append(f"duplicate_fraction={fraction:.3f} exceeds {MAX_DUPLICATE_FRACTION}")
        return metrics | {
            "audit_ok": metrics["audit_ok"] and not violations,
            "audit_violations": violations + metrics["audit_violations"],
            "stall_count": len(stalls),
            "longest_stall_s": max((stall.duration_s for stall in stalls), default=0.0),
            "rack_partition_count": sum(stall.target.startswith("rack/") for stall in stalls),
            "first_move_events": _describe_first_moves(experiment, start_time, stalls),
            "controller_changes": _sum_terms(cluster) - initial_term_sum,
        }
