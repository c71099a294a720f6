"""A dump in which one server's link, disk or CPU drops to a fraction of what it was using just before."""

import contextlib
import itertools
import time
from collections.abc import Collection
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

import psutil

from runctl.api.errors import BadInputError
from runctl.model.identifiers import NodeKind
from runctl.model.schedule import Window
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.failover import pause_control_plane
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes, Save
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.faults import MIN_BYTES_PER_S, MIN_CPU_PERCENT, FaultKind
from runctl.sim.processes import SimulatedProcess
from runctl.sim.properties.headroom import check_ring_headroom

REMAINING_FRACTION = 0.25
DEMAND_INTERVAL_S = 2.0
_CONTROL_KINDS = (NodeKind.CONTROLLER, NodeKind.ETCD, NodeKind.API)


class Resource(StrEnum):
    LINK = "link"
    DISK = "disk"
    CPU = "cpu"


class Case(NamedTuple):
    resource: Resource
    has_control_plane: bool


class Demand(NamedTuple):
    # Bytes per second of a link or a disk, or the cores of one process.
    rate: float
    server: str


def select_case(settings: TrialSettings) -> Case:
    """Consecutive trials take turns among the cases that `settings` allows."""
    cases = [
        Case(resource, has_control_plane)
        for has_control_plane, resource in itertools.product((True, False), Resource)
        if settings.slow_resource in (None, resource) and settings.has_control_plane in (None, has_control_plane)
    ]
    return cases[settings.index % len(cases)]


def _read_usage_counters(resource: Resource, pid: int) -> list[float]:
    """Return what the process, or for a link its server, has used so far. A link has a counter for each direction."""
    if resource is Resource.CPU:
        return [sum(psutil.Process(pid).cpu_times()[:2])]
    if resource is Resource.DISK:
        return [psutil.Process(pid).io_counters().write_bytes]
    _, _, line = Path(f"/proc/{pid}/net/dev").read_text().partition("eth0:")
    fields = line.split()
    received_bytes, sent_bytes = int(fields[0]), int(fields[8])
    return [received_bytes, sent_bytes]


def _list_candidate_processes(cluster: SimulatedCluster) -> list[SimulatedProcess]:
    """Return the readout and storage processes of the servers that have both, and no part of the control plane."""
    processes = cluster.list_processes()
    servers = {process.server for process in processes if process.kind == NodeKind.READOUT}
    servers &= {process.server for process in processes if process.kind == NodeKind.STORAGE}
    servers -= {process.server for process in processes if process.kind in _CONTROL_KINDS}
    if not servers:
        raise BadInputError(f"no server of {cluster.spec.name} has only readout and storage; choose another --profile")
    data_kinds = (NodeKind.READOUT, NodeKind.STORAGE)
    return [process for process in processes if process.server in servers and process.kind in data_kinds]


def _measure_highest_demand(resource: Resource, processes: Collection[SimulatedProcess]) -> Demand:
    initial_counters = [_read_usage_counters(resource, process.pid) for process in processes]
    start_time = time.monotonic()
    time.sleep(DEMAND_INTERVAL_S)
    final_counters = [_read_usage_counters(resource, process.pid) for process in processes]
    elapsed_s = time.monotonic() - start_time
    demands = []
    for process, initial_values, final_values in zip(processes, initial_counters, final_counters, strict=True):
        for initial_value, final_value in zip(initial_values, final_values, strict=True):
            demands.append(Demand((final_value - initial_value) / elapsed_s, str(process.server)))
    return max(demands)


def _compute_limit(resource: Resource, demand: Demand) -> float:
    minimum = MIN_CPU_PERCENT / 100 if resource is Resource.CPU else MIN_BYTES_PER_S
    return max(REMAINING_FRACTION * demand.rate, minimum)


def _limit_resource(cluster: SimulatedCluster, resource: Resource, target: str, limit: float) -> float:
    """Return the time of the fault."""
    if resource is Resource.CPU:
        return cluster.inject_fault(FaultKind.SLOW_CPU, target, cpu_percent=100 * limit)
    kind = FaultKind.SLOW_LINK if resource is Resource.LINK else FaultKind.SLOW_DISK
    return cluster.inject_fault(kind, target, bytes_per_s=limit)


def wait_for_lookback(experiment: Experiment, dump: Window) -> list[Save]:
    """Return the saves that were read while waiting."""
    saves: list[Save] = []

    def is_lookback_saved() -> bool:
        saves.extend(experiment.read_new_saves())
        return all(
            start_tick >= dump.accepted_tick
            for slot in experiment.spec.slots_by_id
            for start_tick, _ in experiment.meter.list_unsaved_ranges(slot, dump)
        )

    wait_until(is_lookback_saved, "the look-back is saved")
    return saves


def run_slow_server_trial(settings: TrialSettings) -> Metrics:
    resource, has_control_plane = select_case(settings)
    with start_experiment(settings.config, settings.parent_directory, is_archive_awaited=False) as experiment:
        cluster = experiment.cluster
        if resource is Resource.LINK and not cluster.has_private_network:
            raise BadInputError("a slow link needs user and network namespaces; pass --resource disk or --resource cpu")
        processes = _list_candidate_processes(cluster)
        with StatusPollers(experiment.client.settings) as pollers:
            experiment.start_run()
            slots, dump = experiment.get_slots(), experiment.start_dump()
            saves = wait_for_lookback(experiment, dump)
            demand = _measure_highest_demand(resource, processes)
            target, limit = f"server/{demand.server}", _compute_limit(resource, demand)
            with contextlib.nullcontext() if has_control_plane else pause_control_plane(cluster):
                fault_time = _limit_resource(cluster, resource, target, limit)
                experiment.sleep_until(dump.stop_tick)
                cluster.restore(target)
            settle_s = experiment.measure_settle_time()
            dump_state = experiment.wait_for_dump()
            experiment.stop_run()
        saves += experiment.read_remaining_saves()
        after_fault = Extremes().add_saves(save for save in saves if save.time >= fault_time)
        # A slow disk does not impair its server's writer, so any move is then a healthy one.
        impaired_slots = [
            slot for slot, info in slots.items() if info.server == demand.server and resource is not Resource.DISK
        ]
        return conclude_trial(experiment, after_fault, pollers, slots, impaired_slots) | {
            "violations": check_ring_headroom(Extremes().add_saves(saves).min_ring_headroom_s),
            "settle_s": settle_s,
            "fault": f"slow-{resource} {target}",
            "resource": resource,
            "has_control_plane": has_control_plane,
            "resource_demand": demand.rate,
            "resource_limit": limit,
            "fault_delay_s": fault_time - experiment.clock.to_monotonic_time(dump.accepted_tick),
            "is_fault_late": fault_time >= experiment.clock.to_monotonic_time(dump.stop_tick),
            "dump_state": dump_state,
        }
