"""A dump in which all servers get half of the CPU time that they need, recover, and then stall for half of the ring."""

import contextlib
import math
import os
import time
from collections.abc import Collection, Iterable, Iterator, Set

from runctl.api.errors import BadInputError
from runctl.model.health import Health
from runctl.model.ticks import MAX_TICK, clip_ranges, count_ticks, to_seconds
from runctl.sim.bench.cores import read_scheduler_counts
from runctl.sim.bench.experiment import start_experiment
from runctl.sim.bench.pollers import HealthReply, StatusPollers
from runctl.sim.bench.saves import Extremes, Save
from runctl.sim.bench.slow_server import wait_for_lookback
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.faults import ALL_SERVERS, FaultKind
from runctl.sim.processes import SimulatedProcess
from runctl.sim.properties.headroom import check_ring_headroom
from runctl.sim.validation import validate_document

CORE_FRACTION = 0.5
# Ticks that have this much ring headroom when the cores return must be saved.
REQUIRED_HEADROOM_S = 2.0
MAX_DEGRADED_S = 15.0
STALL_RING_FRACTION = 0.48
DEMAND_INTERVAL_S = 5.0
AFFINITY_INTERVAL_S = 0.5
# From the return of the cores to the stall.
RECOVERY_S = 25.0
# The part of the dump outside the shortage: the look-back, DEMAND_INTERVAL_S, RECOVERY_S and the stall.
OTHER_PHASES_S = 40.0
SHORTAGE_S = 60.0


def iterate_core_counts(mean_count: float) -> Iterator[int]:
    """Yield integers of at least 1, whose mean approaches `mean_count` from below if that is at least 1."""
    remainder = 0.0
    while True:
        remainder, core_count = math.modf(remainder + mean_count)
        yield max(1, int(core_count))


def set_affinity(processes: Iterable[SimulatedProcess], cores: Set[int]) -> None:
    """An affinity belongs to a thread. A thread or a process may have ended."""
    for process in processes:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cores)


def compute_degraded_duration(replies: Iterable[HealthReply], start_time: float, end_time: float) -> float:
    """Return the time from `start_time` to the first request after which every reply was better than `degraded`."""
    replies = [reply for reply in replies if reply.request_time >= start_time and reply.reply_time < end_time]
    degraded_time = max((reply.request_time for reply in replies if reply.health is Health.DEGRADED), default=0.0)
    later_times = [reply.request_time for reply in replies if reply.request_time > degraded_time]
    return min(later_times, default=end_time) - start_time


def _list_server_processes(cluster: SimulatedCluster) -> list[SimulatedProcess]:
    return [process for process in cluster.list_processes() if process.server]


def _measure_cores(processes: list[SimulatedProcess], duration_s: float) -> float:
    start_time, (initial_times_ns, _) = time.monotonic(), read_scheduler_counts(processes)
    time.sleep(duration_s)
    cpu_times_ns, _ = read_scheduler_counts(processes)
    return (cpu_times_ns - initial_times_ns).total() / 1e9 / (time.monotonic() - start_time)


def _limit_cores(cluster: SimulatedCluster, mean_count: float, duration_s: float) -> float:
    """Give the servers `mean_count` cores together for `duration_s`, and return the time at which that ended."""
    cores, end_time = sorted(os.sched_getaffinity(0)), time.monotonic() + duration_s
    processes, core_counts = _list_server_processes(cluster), iterate_core_counts(mean_count)
    while (remaining_s := end_time - time.monotonic()) > 0:
        set_affinity(processes, set(cores[: next(core_counts)]))
        time.sleep(min(remaining_s, AFFINITY_INTERVAL_S))
    set_affinity(processes, set(cores))
    return_time = time.monotonic()
    # A process or thread that started meanwhile has inherited the narrow affinity.
    set_affinity(_list_server_processes(cluster), set(cores))
    return return_time


def compute_later_headroom(saves: Collection[Save], first_expiry_time: float, ring_depth_s: float) -> float:
    """Consider only the ticks that leave the ring after `first_expiry_time`."""
    return min(
        max(save.ring_headroom_s, first_expiry_time - save.time)
        for save in saves
        if save.produced_time + ring_depth_s > first_expiry_time
    )


def run_cpu_shortage_trial(settings: TrialSettings) -> Metrics:
    spec, _ = validate_document(settings.config)
    if (shortage_s := spec.dump.duration_s - OTHER_PHASES_S) <= 0:
        raise BadInputError(
            f"cpu-shortage needs dump.duration_s above {OTHER_PHASES_S:g}, not {spec.dump.duration_s:g}"
        )
    with start_experiment(
        settings.config, settings.parent_directory, run_duration_s=spec.dump.duration_s, is_archive_awaited=False
    ) as experiment:
        cluster, clock = experiment.cluster, experiment.clock
        with StatusPollers(experiment.client.settings) as pollers:
            experiment.start_run()
            slots, dump = experiment.get_slots(), experiment.start_dump()
            saves = wait_for_lookback(experiment, dump)
            needed_cores = _measure_cores(_list_server_processes(cluster), DEMAND_INTERVAL_S)
            return_time = _limit_cores(cluster, CORE_FRACTION * needed_cores, shortage_s)
            time.sleep(MAX_DEGRADED_S)
            recovered_cores = _measure_cores(_list_server_processes(cluster), RECOVERY_S - MAX_DEGRADED_S)
            stall_time = cluster.inject_fault(FaultKind.PAUSE, ALL_SERVERS)
            time.sleep(max(0.0, stall_time + STALL_RING_FRACTION * spec.ring_depth_s - time.monotonic()))
            stall_s = cluster.restore(ALL_SERVERS) - stall_time
            time.sleep(spec.ring_depth_s - stall_s)
            settle_s = experiment.measure_settle_time()
            run = experiment.stop_run()
        saves += experiment.read_remaining_saves()
        first_expiry_time = return_time + REQUIRED_HEADROOM_S
        first_tick = clock.to_tick(first_expiry_time - spec.ring_depth_s)
        avoidable_losses = [
            tick_range
            for window in (run, dump)
            for slot in slots
            for tick_range in clip_ranges(experiment.meter.list_unsaved_ranges(slot, window), first_tick, MAX_TICK)
        ]
        avoidable_loss_s = to_seconds(count_ticks(avoidable_losses))
        min_headroom_s = compute_later_headroom(saves, first_expiry_time, spec.ring_depth_s)
        degraded_s = compute_degraded_duration(pollers.health_replies, return_time, stall_time)
        violations = check_ring_headroom(min_headroom_s)
        if avoidable_losses:
            violations.append(f"avoidable_loss_s={avoidable_loss_s:.3f}: ticks were lost after the cores had returned")
        if degraded_s > MAX_DEGRADED_S:
            violations.append(f"degraded_s={degraded_s:.1f} exceeds {MAX_DEGRADED_S:g}")
        metrics = conclude_trial(experiment, Extremes().add_saves(saves), pollers, slots)
        return metrics | {
            "is_loss_expected": True,
            "violations": violations,
            "min_ring_headroom_s": min_headroom_s,
            "avoidable_loss_s": avoidable_loss_s,
            "degraded_s": degraded_s,
            "needed_cores": needed_cores,
            "recovered_cores": recovered_cores,
            "stall_s": stall_s,
            "stall_min_ring_headroom_s": min(save.ring_headroom_s for save in saves if save.time > stall_time),
            "settle_s": settle_s,
            # Every server is impaired, so no move is a healthy one.
            "healthy_moves": None,
            "move_count": metrics["healthy_moves"],
        }
