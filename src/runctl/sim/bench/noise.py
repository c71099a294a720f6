"""The guard on the failure detector's timers: stalls and packet loss that must move no slot."""

import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from runctl.model.identifiers import NodeKind
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.experiment import Experiment, start_experiment
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Figures, TrialSettings, conclude_trial
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.faults import ALL_SERVERS, FaultKind

STALL_S = 0.25
STALL_GAP_RANGE_S = (0.1, 0.4)
CONTROLLER_STALL_FRACTION = 0.25
PACKET_LOSS_PERCENT = 1.0
# Each round has one dump. Its archive files are audited and then released, which bounds the disk use.
MAX_ROUND_S = 180.0


def inject_stalls(cluster: SimulatedCluster, generator: random.Random, stopped: threading.Event) -> int:
    """Stall one server at a time until `stopped` is set, and return the number of stalls."""
    controller_servers = [node.server for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)]
    stall_count = 0
    while not stopped.is_set():
        servers = controller_servers if generator.random() < CONTROLLER_STALL_FRACTION else cluster.spec.servers
        cluster.inject_fault(FaultKind.PAUSE, f"server/{generator.choice(servers).name}", duration_s=STALL_S)
        stall_count += 1
        time.sleep(STALL_S + generator.uniform(*STALL_GAP_RANGE_S))
    return stall_count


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


def run_noise_trial(settings: TrialSettings) -> Figures:
    retained_s = min(settings.duration_s, 2 * MAX_ROUND_S)
    with start_experiment(settings.config, settings.parent_directory, run_duration_s=retained_s) as experiment:
        cluster, extremes, stopped = experiment.cluster, Extremes(), threading.Event()
        slots, initial_term = experiment.get_slots(), experiment.client.get_status().term
        with StatusPollers(experiment.client.settings) as pollers, ThreadPoolExecutor(1) as executor:
            experiment.start_run()
            cluster.inject_fault(FaultKind.PACKET_LOSS, ALL_SERVERS, loss_percent=PACKET_LOSS_PERCENT)
            stall_count = executor.submit(inject_stalls, cluster, settings.generator, stopped)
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
            "stall_count": stall_count.result(),
            "controller_changes": final_term - initial_term if final_term and initial_term else None,
        }
