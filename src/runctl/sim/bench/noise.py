"""The guard on the failure detector's timers: stalls and packet loss that must move no slot."""

import contextlib
import math
import random
import signal
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import psutil

from runctl.model.identifiers import NodeKind
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.experiment import Experiment, start_experiment
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Figures, TrialSettings, conclude_trial
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.faults import ALL_SERVERS, FaultKind

STALL_S = 0.25
# A stall exceeds STALL_S if the injecting thread is scheduled late.
LONG_STALL_THRESHOLD_S = 0.3
MAX_REPORTED_MOVE_EVENTS = 5
STALL_GAP_RANGE_S = (0.1, 0.4)
CONTROLLER_STALL_FRACTION = 0.25
STALLS_PER_LISTING = 100
PACKET_LOSS_PERCENT = 1.0
# Each round has one dump. Its archive files are audited and then released, which bounds the disk use.
MAX_ROUND_S = 180.0


def inject_stalls(cluster: SimulatedCluster, generator: random.Random, stopped: threading.Event) -> list[float]:
    """Stall one server at a time until `stopped` is set, and return the measured duration of each stall."""
    controller_servers = [node.server for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)]
    durations_s: list[float] = []
    while not stopped.wait(generator.uniform(*STALL_GAP_RANGE_S)):
        if len(durations_s) % STALLS_PER_LISTING == 0:
            processes = _group_processes_by_server(cluster)
        servers = controller_servers if generator.random() < CONTROLLER_STALL_FRACTION else cluster.spec.servers
        durations_s.append(_stall_processes(processes[generator.choice(servers).name]))
    return durations_s


def _group_processes_by_server(cluster: SimulatedCluster) -> dict[str | None, list[psutil.Process]]:
    processes = defaultdict(list)
    for process in cluster.list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            processes[process.server].append(psutil.Process(process.pid))
    return processes


def _stall_processes(processes: list[psutil.Process]) -> float:
    """The `pause` fault lists all processes of the machine before it resumes any, which would lengthen the stall."""
    start_time = time.monotonic()
    _send_signal(processes, signal.SIGSTOP)
    time.sleep(STALL_S)
    _send_signal(processes, signal.SIGCONT)
    return time.monotonic() - start_time


def _send_signal(processes: list[psutil.Process], signal_number: signal.Signals) -> None:
    # psutil refuses a PID that has been reused since the listing.
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def _audit_and_release_files(experiment: Experiment) -> list[str]:
    names = [file.name for file in experiment.client.list_files()]
    violations = audit_cluster(experiment.cluster).violations
    if names:
        experiment.client.release_files("audited by the noise benchmark", names=names)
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


def _describe_first_moves(experiment: Experiment, start_time: datetime) -> list[str]:
    """Return the first `slots_moved` messages since `start_time`, each prefixed with its offset from it."""
    events = experiment.client.list_events(start_time, kind="slots_moved")[:MAX_REPORTED_MOVE_EVENTS]
    return [f"{(event.time - start_time).total_seconds():.1f} s: {event.message}" for event in events]


def run_noise_trial(settings: TrialSettings) -> Figures:
    retained_s = min(settings.duration_s, 2 * MAX_ROUND_S)
    with start_experiment(settings.config, settings.parent_directory, run_duration_s=retained_s) as experiment:
        cluster, extremes, stopped = experiment.cluster, Extremes(), threading.Event()
        start_time = datetime.now(UTC)
        slots, initial_term = experiment.get_slots(), experiment.client.get_status().term
        with StatusPollers(experiment.client.settings) as pollers, ThreadPoolExecutor(1) as executor:
            experiment.start_run()
            cluster.inject_fault(FaultKind.PACKET_LOSS, ALL_SERVERS, loss_percent=PACKET_LOSS_PERCENT)
            stalls = executor.submit(inject_stalls, cluster, settings.generator, stopped)
            try:
                violations = _capture_rounds(experiment, settings, extremes)
            finally:
                stopped.set()
        cluster.restore(ALL_SERVERS)
        experiment.stop_run()
        figures = conclude_trial(experiment, extremes.add_saves(experiment.read_remaining_saves()), pollers, slots)
        final_term = experiment.client.get_status().term
        return figures | {
            "audit_ok": figures["audit_ok"] and not violations,
            "audit_violations": violations + figures["audit_violations"],
            "stall_count": len(stalls.result()),
            "longest_stall_s": max(stalls.result(), default=0.0),
            "long_stall_count": sum(duration_s > LONG_STALL_THRESHOLD_S for duration_s in stalls.result()),
            "first_move_events": _describe_first_moves(experiment, start_time),
            "controller_changes": final_term - initial_term if final_term and initial_term else None,
        }
