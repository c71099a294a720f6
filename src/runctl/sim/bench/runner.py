"""The list of benchmarks, and the loop that runs one and summarizes its trials."""

import os
import platform
import random
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec
import psutil

from runctl import __version__
from runctl.api.errors import BadInputError, NotFoundError
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.model.timing import derive_timing
from runctl.sim.bench import cpu_shortage, load, noise, pollers, real_rate, slow_server, stalls, triggers, two_rack_loss
from runctl.sim.bench.chaos.bursts import add_trigger, run_chaos_or_burst_trial, summarize_bursts
from runctl.sim.bench.chaos.trial import STATUS_CLIENT_COUNT
from runctl.sim.bench.failover import (
    FAULT_WINDOW_FRACTION,
    FailurePlanner,
    plan_group_loss,
    plan_leader_rack_loss,
    plan_no_control_rack_loss,
    plan_process_kill,
    run_failover_trial,
)
from runctl.sim.bench.throughput import MEMORY_DIRECTORY, THROUGHPUT_PROFILE, build_even_profile, run_throughput_trial
from runctl.sim.bench.transitions import RUNS_PER_TRIAL, run_transitions_trial
from runctl.sim.bench.trial import Metrics, TrialSettings, compute_p99
from runctl.sim.documents import Document
from runctl.sim.errors import SimulationError
from runctl.sim.faults import FaultKind
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document

MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")
# The function that selects the worst value of each summarized metric.
WORST_SELECTORS: dict[str, Callable[[list[float]], float]] = {
    "peak_unsaved_age_s": max,
    "min_ring_headroom_s": min,
    "resume_s": max,
    "promotion_s": max,
    "settle_s": max,
    "readable_s": max,
    "degraded_s": max,
    "avoidable_loss_s": max,
    "stall_min_ring_headroom_s": min,
    "duplicate_fraction": max,
    "controller_cores": max,
    "cluster_cores": max,
    "lookback_peak_unsaved_age_s": max,
    "lookback_min_ring_headroom_s": min,
    "status_p99_s": max,
    "readout_bytes_per_cpu_s": min,
    "disk_rate_fraction": min,
    "single_slot_bytes_per_s": min,
    "single_slot_roofline_fraction": min,
    "memory_single_slot_bytes_per_s": min,
    "memory_six_slot_bytes_per_s": min,
    "readout_cpu_ratio": max,
    "roofline_bytes_per_s": min,
    "saved_bytes_per_s": min,
    "capture_cpu_s_per_gb": max,
    "checksum_disk_cpu_s_per_gb": max,
    "frontend_cpu_s_per_gb": max,
    "slow_peak_unsaved_age_s": max,
    "final_backlog_s": max,
    "memory_growth_bytes": max,
    "stored_bytes_ratio": max,
    "reply_p99_s": max,
    "reference_dump_peak_unsaved_age_s": max,
    "flooded_dump_peak_unsaved_age_s": max,
}


@dataclass(frozen=True)
class Benchmark:
    run_trial: Callable[[TrialSettings], Metrics]
    profile: str = "lab"
    trial_count: int = 20
    # Recovery takes about a second, so a dump of the real 100 s would only add idle time and disk use.
    dump_duration_s: float = 5.0
    conditions: Metrics = field(default_factory=dict)
    is_failover: bool = False
    load_fraction: float = 0.0
    overrides: Metrics = field(default_factory=dict)


def _define_failover(
    planner: FailurePlanner, profile: str = "lab", trial_count: int = 20, dump_duration_s: float = 5.0
) -> Benchmark:
    conditions = {"fault_window_fraction": FAULT_WINDOW_FRACTION}
    run_trial = partial(run_failover_trial, planner)
    return Benchmark(run_trial, profile, trial_count, dump_duration_s, conditions, is_failover=True)


BENCHMARKS = {
    "rack-loss": _define_failover(partial(plan_group_loss, FaultKind.POWER_LOSS, "rack")),
    "leader-rack-loss": _define_failover(plan_leader_rack_loss),
    "no-control-rack-loss": _define_failover(plan_no_control_rack_loss),
    "two-rack-loss": Benchmark(
        two_rack_loss.run_two_rack_loss_trial,
        trial_count=10,
        conditions={
            "fault_window_fraction": FAULT_WINDOW_FRACTION,
            "max_fault_interval_s": two_rack_loss.MAX_FAULT_INTERVAL_S,
            "outage_ring_depths": two_rack_loss.OUTAGE_RING_DEPTHS,
        },
    ),
    "loaded-rack-loss": Benchmark(
        load.run_loaded_rack_loss_trial,
        trial_count=10,
        conditions={"max_fault_delay_s": load.MAX_FAULT_DELAY_S},
        load_fraction=0.85,
    ),
    # The longer look-back brings the first loss forward, which halves the disk space that a trial needs.
    "overload": Benchmark(
        load.run_overload_trial, "lab", 3, 1.0, load_fraction=1.5, overrides={"dump.pretrigger_s": 7.5}
    ),
    real_rate.NAME: Benchmark(
        real_rate.run_real_rate_trial, real_rate.NAME, 5, 100.0, {"max_fault_delay_s": real_rate.MAX_FAULT_DELAY_S}
    ),
    "slow-server": Benchmark(
        slow_server.run_slow_server_trial,
        trial_count=6,
        dump_duration_s=20.0,
        conditions={"remaining_fraction": slow_server.REMAINING_FRACTION},
    ),
    "cpu-shortage": Benchmark(
        cpu_shortage.run_cpu_shortage_trial,
        "two-cells",
        10,
        cpu_shortage.SHORTAGE_S + cpu_shortage.OTHER_PHASES_S,
        {"core_fraction": cpu_shortage.CORE_FRACTION, "stall_ring_fraction": cpu_shortage.STALL_RING_FRACTION},
    ),
    "process-kill": _define_failover(plan_process_kill),
    "row-loss": _define_failover(partial(plan_group_loss, FaultKind.POWER_LOSS, "row"), "large", 5, 15.0),
    "peer-rack-loss": _define_failover(partial(plan_group_loss, FaultKind.PAUSE, "rack"), "peer"),
    "noise": Benchmark(
        noise.run_noise_trial,
        trial_count=1,
        dump_duration_s=20.0,
        conditions={
            "stall_durations_s": stalls.STALL_DURATIONS_S,
            "rack_partition_fraction": stalls.RACK_PARTITION_FRACTION,
            "stall_gap_range_s": stalls.STALL_GAP_RANGE_S,
            "controller_stall_fraction": stalls.CONTROLLER_STALL_FRACTION,
            "packet_loss_percent": noise.PACKET_LOSS_PERCENT,
            "max_dump_interval_s": noise.MAX_ROUND_S,
        },
    ),
    "triggers": Benchmark(
        triggers.run_triggers_trial, trial_count=3, conditions=triggers.CONDITIONS, overrides=triggers.OVERRIDES
    ),
    "transitions": Benchmark(run_transitions_trial, dump_duration_s=2.0, conditions={"runs_per_trial": RUNS_PER_TRIAL}),
    "chaos": Benchmark(run_chaos_or_burst_trial, "small", 1, 3.0, {"status_client_count": STATUS_CLIENT_COUNT}),
    "throughput": Benchmark(run_throughput_trial, THROUGHPUT_PROFILE.name, 3, 0.1),
}


def run_benchmark(
    name: str,
    *,
    profile: str | None,
    trial_count: int | None,
    seed: int,
    overrides: Metrics,
    duration_s: float,
    fault_count: int,
    controller_cpu_percent: float | None,
    load_fraction: float | None = None,
    roofline_bytes_per_s: float | None = None,
    slow_resource: str | None = None,
    has_control_plane: bool | None = None,
    trigger_program: Path | None = None,
    burst_count: int = 0,
    real_rate_options: real_rate.Options = real_rate.DEFAULT_OPTIONS,
    parent_directory: Path,
    report_progress: Callable[[str], None],
) -> Metrics:
    if name not in BENCHMARKS:
        raise NotFoundError.from_name("benchmark", name, BENCHMARKS)
    benchmark = BENCHMARKS[name]
    if controller_cpu_percent and not benchmark.is_failover:
        raise BadInputError(f"--controller-cpu-percent applies only to the failover benchmarks, not to {name}")
    if roofline_bytes_per_s and not benchmark.load_fraction:
        raise BadInputError(f"--roofline applies only to loaded-rack-loss and overload, not to {name}")
    if slow_resource is not None and name != "slow-server":
        raise BadInputError(f"--resource applies only to slow-server, not to {name}")
    if has_control_plane is not None and name not in ("slow-server", "two-rack-loss"):
        raise BadInputError(f"--[no-]control-plane applies only to slow-server and two-rack-loss, not to {name}")
    if slow_resource not in (None, *slow_server.Resource):
        raise BadInputError(f"unknown --resource {slow_resource!r}: expected one of {', '.join(slow_server.Resource)}")
    if burst_count and (name != "chaos" or trigger_program is None):
        raise BadInputError("--bursts applies only to the chaos benchmark, and requires --trigger")
    is_real_rate = name == real_rate.NAME
    if real_rate_options != real_rate.DEFAULT_OPTIONS and not is_real_rate:
        raise BadInputError(
            f"--storage, --fast-slots, --slot-rate and --no-fault apply only to real-rate, not to {name}"
        )
    if is_real_rate != ((profile or benchmark.profile) == real_rate.NAME) or (is_real_rate and load_fraction):
        raise BadInputError("the benchmark and the profile real-rate go only with each other, and without --load")
    storage = real_rate_options.parse_storage() if is_real_rate else real_rate.Storage.DISK
    if storage is not real_rate.Storage.DISK and _find_file_system(parent_directory) not in MEMORY_FILE_SYSTEMS:
        parent_directory = MEMORY_DIRECTORY
    trial_count = trial_count or benchmark.trial_count
    load_fraction = load_fraction or benchmark.load_fraction

    def build_config(traffic_seed: int) -> Document:
        config = _build_config(benchmark, profile or benchmark.profile, overrides, traffic_seed, real_rate_options)
        return add_trigger(config, trigger_program) if trigger_program else config

    conditions = {
        "seed": seed,
        "trial_count": trial_count,
        "overrides": overrides,
        **({"trigger": str(trigger_program)} if trigger_program else {}),
        **({"load_fraction": load_fraction} if load_fraction else {}),
        **({"imposed_roofline_bytes_per_s": roofline_bytes_per_s} if roofline_bytes_per_s else {}),
        **({"duration_s": duration_s} if name == "noise" else {}),
        **({"controller_cpu_percent": controller_cpu_percent} if controller_cpu_percent else {}),
        **({"storage": storage, "is_cpu_ceiling": storage is not real_rate.Storage.DISK} if is_real_rate else {}),
        "status_client_count": pollers.CLIENT_COUNT,
        **benchmark.conditions,
        **_describe_cluster(validate_document(build_config(seed))[0]),
        **_describe_machine(parent_directory),
    }
    if storage is real_rate.Storage.DISK and conditions["file_system"] in MEMORY_FILE_SYSTEMS:
        raise SimulationError(f"{parent_directory} is in memory, where a sync is free; pass a --directory on a disk")
    trials = []
    for number in range(1, trial_count + 1):
        generator = random.Random(f"{seed}/{number}")
        settings = TrialSettings(
            config=build_config(generator.getrandbits(48)),
            parent_directory=parent_directory,
            generator=generator,
            duration_s=duration_s,
            fault_count=fault_count,
            burst_count=burst_count,
            controller_cpu_percent=controller_cpu_percent,
            report_progress=report_progress,
            load_fraction=load_fraction,
            roofline_bytes_per_s=roofline_bytes_per_s,
            index=number - 1,
            slow_resource=slow_resource,
            has_control_plane=has_control_plane,
            has_fault=real_rate_options.has_fault,
        )
        settings, rates = load.apply_load(settings) if load_fraction else (settings, {})
        report_progress(f"Trial {number} of {trial_count}: booting {conditions['server_count']} servers.")
        start_time = time.monotonic()
        trial = benchmark.run_trial(settings) | rates | {"elapsed_s": time.monotonic() - start_time}
        trials.append(trial | {key: conditions[key] for key in ("is_cpu_ceiling",) if key in conditions})
        moves = "" if trial["healthy_moves"] is None else f"healthy moves {trial['healthy_moves']}, "
        report_progress(
            f"  peak unsaved age {trial['peak_unsaved_age_s']:.3f} s, lost ticks {trial['lost_ticks']}, "
            f"{moves}audit {'passed' if trial['audit_ok'] else 'FAILED'}"
        )
    return {"name": name, **summarize_trials(trials), "trials": trials, "conditions": conditions}


def summarize_trials(trials: list[Metrics]) -> Metrics:
    """Return the worst trial's value of each metric, its median, and the p99 of the pooled latency samples."""
    lost_ticks = sum(int(trial["lost_ticks"]) for trial in trials)
    healthy_moves = None if trials[0]["healthy_moves"] is None else sum(trial["healthy_moves"] for trial in trials)
    has_violations = any(trial.get("violations") for trial in trials)
    audit_ok = all(trial["audit_ok"] for trial in trials)
    late_faults = sum(trial.get("is_fault_late", False) for trial in trials)
    has_unexpected_loss = lost_ticks and not trials[0].get("is_loss_expected")
    summary: Metrics = {
        "ok": audit_ok and not has_unexpected_loss and not healthy_moves and not late_faults and not has_violations,
        "audit_ok": audit_ok,
        "lost_ticks": str(lost_ticks),
        "healthy_moves": healthy_moves,
        "late_faults": late_faults,
    }
    medians = {}
    for key in (key for key, value in trials[0].items() if value is not None):
        values = [trial[key] for trial in trials]
        if key in WORST_SELECTORS:
            summary[key], medians[key] = WORST_SELECTORS[key](values), statistics.median(values)
        elif key in ("fault_count", "trigger_count", "complete_record_count"):
            summary[key] = sum(values)
        elif key == "bursts":
            summary |= summarize_bursts([report for reports in values for report in reports])
        elif key.endswith("_samples_s"):
            summary[key.replace("_samples_", "_p99_")] = compute_p99(
                [sample for samples in values for sample in samples]
            )
    if later_trials := [trial for trial in trials if trial.get("is_fault_in_lookback") is False]:
        worst = {key: max(trial[key] for trial in later_trials) for key in ("peak_unsaved_age_s", "resume_s")}
        summary["after_lookback"] = {"trial_count": len(later_trials), **worst}
    return summary | {"medians": medians}


def _build_config(
    benchmark: Benchmark, profile: str, overrides: Metrics, traffic_seed: int, real_rate_options: real_rate.Options
) -> Document:
    overrides = {
        "dump.duration_s": benchmark.dump_duration_s,
        "simulation.seed": traffic_seed,
        **benchmark.overrides,
        **overrides,
    }
    if benchmark.profile == real_rate.NAME:
        return real_rate_options.build_config(overrides)
    if benchmark.profile != THROUGHPUT_PROFILE.name:
        return build_profile(profile, overrides)
    if profile != benchmark.profile:
        raise BadInputError("the throughput benchmark has its own cluster of 3 servers; omit --profile")
    return build_even_profile(THROUGHPUT_PROFILE, overrides)


def _describe_cluster(spec: ClusterSpec) -> Metrics:
    daemon_count = sum(len(spec.list_nodes(kind)) for kind in (NodeKind.READOUT, NodeKind.STORAGE, NodeKind.ARCHIVER))
    return {
        "profile": spec.name,
        "server_count": len(spec.servers),
        "slot_count": len(spec.slots),
        "supervised_process_count": daemon_count + sum(process.replicas for process in spec.processes),
        "reduced_bytes_per_s": sum(slot.reduced_bytes_per_s for slot in spec.slots),
        "raw_bytes_per_s": sum(slot.raw_bytes_per_s for slot in spec.slots),
        "replica_count": spec.replica_count,
        "ring_depth_s": spec.ring_depth_s,
        "dump_pretrigger_s": spec.dump.pretrigger_s,
        "dump_duration_s": spec.dump.duration_s,
        "status_poll_interval_s": pollers.POLL_INTERVAL_S,
        "timing": msgspec.to_builtins(derive_timing(spec)),
    }


def _find_file_system(directory: Path) -> str:
    mounts = [
        mount for mount in psutil.disk_partitions(all=True) if directory.resolve().is_relative_to(mount.mountpoint)
    ]
    return max(reversed(mounts), key=lambda mount: len(mount.mountpoint)).fstype


def _describe_machine(directory: Path) -> Metrics:
    return {
        "runctl_version": __version__,
        "python_version": platform.python_version(),
        "kernel_version": platform.release(),
        "core_count": len(os.sched_getaffinity(0)),
        "memory_bytes": psutil.virtual_memory().total,
        "file_system": _find_file_system(directory),
        "free_disk_bytes": psutil.disk_usage(str(directory)).free,
        "initial_load_average": os.getloadavg()[0],
    }
