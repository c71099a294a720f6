"""A dump at the detector's rate. One server owns all fast slots, and its rack loses power in the look-back."""

import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from enum import StrEnum
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import psutil

from runctl.api.errors import BadInputError
from runctl.model.identifiers import NodeKind
from runctl.model.schedule import Window
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import to_seconds
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.failover import Failure
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes, Save, compute_resume_time
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial
from runctl.sim.bench.usage import ProcessSampler
from runctl.sim.checksum_disk import sum_disk_cpu_time
from runctl.sim.documents import Document
from runctl.sim.faults import FRONTEND_KIND, FaultKind
from runctl.sim.processes import SimulatedProcess
from runctl.sim.profiles import REAL_RAW_BYTES_PER_S, REAL_SLOT_COUNT, build_profile, define_real_rate_profile

NAME = "real-rate"
# The fault comes this long after the alert at most, so nearly all of the look-back is still unsaved.
MAX_FAULT_DELAY_S = 0.5
# The capacity probes of a new cluster, and the commits of a run's start, end within this time.
WARM_UP_S = 3.0
# A slot with a smaller backlog has caught up.
STEADY_BACKLOG_S = 0.5
BACKLOG_INTERVAL_S = 0.5
MEMORY_PERIOD_COUNT = 8
CAPTURE_KINDS = (NodeKind.READOUT, NodeKind.STORAGE)
# The processes that answer the servers' intercepted disk calls.
SIMULATOR_KIND = "simulator"


class Storage(StrEnum):
    DISK = "disk"
    TMPFS = "tmpfs"
    CHECKSUM = "checksum"


class Options(NamedTuple):
    """None means that the option was not given."""

    storage: str | None = None
    fast_slot_count: int | None = None
    fast_bytes_per_s: int | None = None
    has_fault: bool = True

    def parse_storage(self) -> Storage:
        if self.storage not in (None, *Storage):
            raise BadInputError(f"unknown --storage {self.storage!r}: expected one of {', '.join(Storage)}")
        return Storage(self.storage or Storage.CHECKSUM)

    def build_config(self, overrides: Metrics) -> Document:
        profile = define_real_rate_profile(
            self.fast_slot_count or REAL_SLOT_COUNT, self.fast_bytes_per_s or REAL_RAW_BYTES_PER_S
        )
        return build_profile(
            profile, overrides | {"simulation.checksum_disks": self.parse_storage() is Storage.CHECKSUM}
        )


DEFAULT_OPTIONS = Options()


def list_fast_slots(spec: ClusterSpec) -> list[int]:
    max_bytes_per_s = max(slot.raw_bytes_per_s for slot in spec.slots)
    return [slot.slot for slot in spec.slots if slot.raw_bytes_per_s == max_bytes_per_s]


def plan_fast_rack_loss(experiment: Experiment) -> Failure:
    """Move all fast slots to the server of the last rack, which has no control role."""
    client, server, fast_slots = experiment.client, experiment.spec.servers[-1], list_fast_slots(experiment.spec)
    if misplaced := [
        slot for slot, info in experiment.get_slots().items() if slot in fast_slots and info.server != server.name
    ]:
        client.move_slots(misplaced, server.name)
    wait_until(
        lambda: all(
            info.state == "capturing" and info.standby_server and (slot not in fast_slots or info.server == server.name)
            for slot, info in experiment.get_slots().items()
        ),
        f"{server.name} owns the fast slots, and every slot has a standby",
    )
    return Failure(FaultKind.POWER_LOSS, f"rack/{server.rack}", [server.name])


def list_measured_processes(experiment: Experiment) -> list[SimulatedProcess]:
    """Return the daemons, the front-ends and each server's init process, all with distinct names."""
    processes = [process for process in experiment.cluster.list_processes() if process.kind != "helper"]
    return processes + [
        replace(agent, pid=psutil.Process(agent.pid).ppid(), name=f"init-{agent.server}", kind=SIMULATOR_KIND)
        for agent in processes
        if agent.kind == NodeKind.AGENT
    ]


def compute_backlogs(
    saves: Iterable[Save], slots: Collection[int], window_times: tuple[float, float], times: Sequence[float]
) -> list[float]:
    """Return for each of `times` the most seconds of the window that one of `slots` had produced and not saved."""
    saved_s = {slot: np.zeros(len(times)) for slot in slots}
    for save in saves:
        if save.slot in saved_s:
            saved_s[save.slot][np.searchsorted(times, save.time) :] += to_seconds(save.tick_count)
    produced_s = np.clip(times, *window_times) - window_times[0]
    return [round(float(backlog_s), 3) for backlog_s in produced_s - np.min(list(saved_s.values()), axis=0)]


def check_backlog(resumed_backlog_s: float, final_backlog_s: float) -> list[str]:
    if final_backlog_s < max(STEADY_BACKLOG_S, resumed_backlog_s):
        return []
    return [f"the backlog grew from {resumed_backlog_s:.2f} s at the takeover to {final_backlog_s:.2f} s at the end"]


def describe_cpu_time(
    sampler: ProcessSampler, processes: Iterable[SimulatedProcess], period: tuple[float, float], saved_gb: float
) -> Metrics:
    costs: defaultdict[str, float] = defaultdict(float)
    for process in processes:
        costs[process.kind] += sampler.measure_cpu_time(process.name, *period) / saved_gb
    return {
        "capture_cpu_s_per_gb": sum(costs[kind] for kind in CAPTURE_KINDS),
        "frontend_cpu_s_per_gb": costs[FRONTEND_KIND],
        "cpu_s_per_gb_by_kind": dict(costs),
        "cluster_cores": sum(costs.values()) * saved_gb / (period[1] - period[0]),
    }


def describe_memory(sampler: ProcessSampler, daemon_names: Iterable[str], period: tuple[float, float]) -> Metrics:
    """The growth is that of the last quarter's peak over the peak of the first half, which holds the look-back."""
    bounds = list(pairwise(np.linspace(*period, MEMORY_PERIOD_COUNT + 1)))
    peaks = {name: [sampler.find_peak_memory(name, *bound) for bound in bounds] for name in daemon_names}
    growths = [
        max(sizes[-MEMORY_PERIOD_COUNT // 4 :]) - max(sizes[: MEMORY_PERIOD_COUNT // 2]) for sizes in peaks.values()
    ]
    return {"memory_growth_bytes": max(growths), "memory_bytes": peaks}


def run_real_rate_trial(settings: TrialSettings) -> Metrics:
    with start_experiment(settings.config, settings.parent_directory, is_archive_awaited=False) as experiment:
        cluster, spec, to_time = experiment.cluster, experiment.spec, experiment.clock.to_monotonic_time
        failure, fast_slots = plan_fast_rack_loss(experiment), list_fast_slots(spec)
        processes, fault_time = list_measured_processes(experiment), None
        with StatusPollers(experiment.client.settings) as pollers:
            experiment.start_run()
            time.sleep(WARM_UP_S)
            slots, initial_disk_cpu_s = experiment.get_slots(), sum_disk_cpu_time(cluster.layout.servers_directory)
            with ProcessSampler(processes) as sampler, ThreadPoolExecutor(1) as executor:
                planned_time = time.monotonic() + settings.generator.uniform(0, MAX_FAULT_DELAY_S)
                alert = executor.submit(experiment.start_dump)
                if settings.has_fault:
                    fault_time = cluster.inject_fault_at(planned_time, failure.kind, failure.target)
                dump = alert.result()
                settle_s = experiment.measure_settle_time()
            disk_cpu_s = sum_disk_cpu_time(cluster.layout.servers_directory) - initial_disk_cpu_s
            dump_state = experiment.wait_for_dump()
            experiment.stop_run()
        saves = experiment.read_remaining_saves()
        dump_saves = [save for save in saves if save.stream_code == dump.stream.code]
        alert_time, stop_time = to_time(dump.accepted_tick), to_time(dump.stop_tick)
        period, saved_gb = (alert_time, dump_saves[-1].time), experiment.count_saved_bytes(dump) / 1e9
        window_times = to_time(dump.start_tick), stop_time
        times = [*np.arange(alert_time, stop_time, BACKLOG_INTERVAL_S), stop_time]
        backlogs_s = compute_backlogs(dump_saves, fast_slots, window_times, times)
        orphaned = [slot for slot, info in slots.items() if fault_time and failure.is_owner_lost(info)]
        survivors = [process for process in processes if not fault_time or process.server not in failure.servers]
        # A restarted process is not sampled, so its CPU time would be missing.
        violations = [
            f"{process.name} ended during the trial" for process in survivors if not psutil.pid_exists(process.pid)
        ]
        metrics = conclude_trial(experiment, Extremes().add_saves(saves), pollers, slots, orphaned)
        if fault_time:
            epochs = {slot: info.epoch for slot, info in slots.items() if failure.is_affected(info)}
            metrics |= describe_failover(experiment, dump, saves, fault_time, epochs)
            violations += check_backlog(metrics["resumed_backlog_s"], backlogs_s[-1])
        daemon_names = [process.name for process in survivors if process.kind in tuple(NodeKind)]
        slow_saves = (save for save in saves if save.slot not in fast_slots)
        return metrics | {
            "violations": metrics["violations"] + violations,
            "settle_s": settle_s,
            "dump_state": dump_state,
            "offered_bytes_per_s": sum(slot.raw_bytes_per_s for slot in spec.slots),
            "saved_bytes_per_s": saved_gb * 1e9 / (period[1] - period[0]),
            **describe_cpu_time(sampler, processes, period, saved_gb),
            "checksum_disk_cpu_s_per_gb": disk_cpu_s / saved_gb,
            "slow_peak_unsaved_age_s": Extremes().add_saves(slow_saves).peak_unsaved_age_s,
            "backlogs_s": backlogs_s,
            "final_backlog_s": backlogs_s[-1],
            **describe_memory(sampler, daemon_names, (alert_time, stop_time)),
        }


def describe_failover(
    experiment: Experiment, dump: Window, saves: list[Save], fault_time: float, affected_epochs: Mapping[int, int]
) -> Metrics:
    """The failover has ended when a new writer has saved anything of each fast slot's dump."""
    to_time, fast_slots = experiment.clock.to_monotonic_time, list_fast_slots(experiment.spec)
    dump_saves = [save for save in saves if save.stream_code == dump.stream.code]
    window_times = to_time(dump.start_tick), to_time(dump.stop_tick)
    takeover_time = max(
        min(
            (
                save.time
                for save in dump_saves
                if save.slot == slot and save.epoch != affected_epochs[slot] and save.time > fault_time
            ),
            default=fault_time,
        )
        for slot in fast_slots
    )
    return {
        "fault_delay_s": fault_time - to_time(dump.accepted_tick),
        "is_fault_in_lookback": any(save.is_lookback and save.time >= fault_time for save in dump_saves),
        "is_fault_late": fault_time >= window_times[1],
        "takeover_s": takeover_time - fault_time,
        "resume_s": compute_resume_time(saves, fault_time, affected_epochs, experiment.spec.grid_ticks),
        "resumed_backlog_s": compute_backlogs(dump_saves, fast_slots, window_times, [takeover_time])[0],
    }
