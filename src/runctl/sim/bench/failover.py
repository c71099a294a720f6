"""Trials in which servers or a process fail at a random time in a dump."""

import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import psutil

from runctl.api.errors import BadInputError
from runctl.api.schemas.slots import SlotInfo
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.spec import NodeSpec
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes, compute_resume_time
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial, limit_disk_rates
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.errors import SimulationError
from runctl.sim.faults import FaultKind, list_process_targets, select_servers
from runctl.sim.properties.headroom import check_ring_headroom

MAX_ELECTION_COUNT = 60
# The fault comes in this leading fraction of the dump, so that the recovery runs under the dump's load too.
FAULT_WINDOW_FRACTION = 0.6
CONTROL_OUTAGE_S = 30.0


class Failure(NamedTuple):
    kind: FaultKind
    target: str
    # Empty if only one process fails.
    servers: Collection[str] = ()
    # From just before the fault, every controller and etcd member is paused for this long.
    control_outage_s: float = 0.0

    def is_owner_lost(self, slot: SlotInfo) -> bool:
        return slot.server in self.servers or self.target == f"process/{slot.process}"

    def is_affected(self, slot: SlotInfo) -> bool:
        return self.is_owner_lost(slot) or any(server in self.servers for server in slot.storage_servers)


FailurePlanner = Callable[[Experiment, random.Random], Failure]


def get_leader_servers(cluster: SimulatedCluster) -> dict[NodeKind, str | None]:
    status = cluster.client.get_status()
    return {NodeKind.ETCD: status.store_leader, NodeKind.CONTROLLER: status.active_controller}


def wait_for_leaders(cluster: SimulatedCluster) -> dict[NodeKind, str | None]:
    leaders: dict[NodeKind, str | None] = {}

    def refresh_leaders() -> bool:
        leaders.update(get_leader_servers(cluster))
        return all(leaders.values())

    wait_until(refresh_leaders, "etcd and the controllers have leaders")
    return leaders


def start_cpu_meter(pids: Collection[int]) -> Callable[[], float]:
    """Return a function that gives the mean number of cores that the surviving `pids` have used since this call."""

    def read_cpu_times() -> dict[int, tuple[float, float]]:
        """A scan can take seconds, so each CPU time comes with the time of its reading."""
        cpu_times_s = {}
        for pid in pids:
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_times_s[pid] = sum(psutil.Process(pid).cpu_times()[:2]), time.monotonic()
        return cpu_times_s

    def measure_cores() -> float:
        return sum(
            (cpu_time_s - initial_times_s[pid][0]) / (read_time - initial_times_s[pid][1])
            for pid, (cpu_time_s, read_time) in read_cpu_times().items()
            if pid in initial_times_s
        )

    initial_times_s = read_cpu_times()
    return measure_cores


def measure_cluster_cores(pids: Collection[int], dump_duration_s: float) -> float:
    """Call this at the alert. It measures the part of the dump that follows the look-back and the fault window."""
    time.sleep(FAULT_WINDOW_FRACTION * dump_duration_s)
    measure_cores = start_cpu_meter(pids)
    time.sleep((1 - FAULT_WINDOW_FRACTION) * dump_duration_s)
    return measure_cores()


def measure_max_cores(meters: Collection[Callable[[], float]], end_time: float) -> float:
    """Return the highest result of `meters` at the monotonic `end_time`."""
    time.sleep(max(0.0, end_time - time.monotonic()))
    return max(measure_cores() for measure_cores in meters)


def throttle_controllers(cluster: SimulatedCluster, cpu_percent: float) -> None:
    """Call this at the alert. The limit lasts until the dump's last tick has left the ring."""
    targets = list_process_targets(cluster.spec, NodeKind.CONTROLLER)
    duration_s = cluster.spec.dump.duration_s + cluster.spec.ring_depth_s
    cluster.inject_fault(FaultKind.SLOW_CPU, *targets, cpu_percent=cpu_percent, duration_s=duration_s)


def list_leader_nodes(cluster: SimulatedCluster) -> list[NodeSpec]:
    """Return the etcd leader, the active run controller and each cell's active controller, as far as they exist."""
    status, spec = cluster.client.get_status(), cluster.spec
    groups = [spec.list_nodes(NodeKind.ETCD), spec.list_controllers(), *map(spec.list_controllers, spec.cell_ids)]
    servers = [status.store_leader, status.active_controller, *status.cell_controllers]
    return [
        node for nodes, server in zip(groups, servers, strict=False) for node in nodes if node.server.name == server
    ]


def move_leaders(cluster: SimulatedCluster, servers: Collection[str]) -> None:
    """Force elections until the etcd leader and all active controllers are on `servers`."""
    for _ in range(MAX_ELECTION_COUNT):
        misplaced = [node for node in _wait_for_leader_nodes(cluster) if node.server.name not in servers]
        if not misplaced:
            return
        # Controllers cannot hold an election while etcd holds its own.
        _force_elections(cluster, [node for node in misplaced if node.kind is misplaced[0].kind])
    raise SimulationError(f"{MAX_ELECTION_COUNT} elections did not move the leaders to {', '.join(sorted(servers))}")


def _wait_for_leader_nodes(cluster: SimulatedCluster, replaced_nodes: Collection[NodeSpec] = ()) -> list[NodeSpec]:
    leaders: list[NodeSpec] = []

    def refresh_leaders() -> bool:
        leaders[:] = [node for node in list_leader_nodes(cluster) if node not in replaced_nodes]
        return len(leaders) == 2 + len(cluster.spec.cells)

    wait_until(refresh_leaders, "etcd and every group of controllers have a working leader")
    return leaders


def _force_elections(cluster: SimulatedCluster, leaders: list[NodeSpec]) -> None:
    targets = [f"process/{node.name}" for node in leaders]
    cluster.inject_fault(FaultKind.PAUSE, *targets)
    _wait_for_leader_nodes(cluster, leaders)
    for target in targets:
        cluster.restore(target)
    cluster.wait_until_healthy()


def _list_fullest_targets(experiment: Experiment, scope: str, names: Collection[str | None] | None = None) -> list[str]:
    slot_counts: Counter[str] = Counter()
    for server in experiment.client.list_servers():
        if (name := getattr(server, scope)) and (names is None or name in names):
            slot_counts[f"{scope}/{name}"] += server.slot_count
    if not slot_counts:
        raise BadInputError(f"the profile {experiment.spec.name} has no suitable {scope}; choose another --profile")
    return [target for target, count in slot_counts.items() if count == max(slot_counts.values())]


def plan_group_loss(kind: FaultKind, scope: str, experiment: Experiment, generator: random.Random) -> Failure:
    """Choose the fullest rack or row. Losing the leaders with it is a separate benchmark, so they are moved first."""
    target = generator.choice(_list_fullest_targets(experiment, scope))
    servers = select_servers(experiment.spec, target)
    move_leaders(experiment.cluster, experiment.spec.servers_by_name.keys() - servers)
    return Failure(kind, target, servers)


def plan_leader_rack_loss(experiment: Experiment, generator: random.Random) -> Failure:
    controller_racks, etcd_racks = (
        {node.server.rack for node in experiment.spec.list_nodes(kind)} for kind in (NodeKind.CONTROLLER, NodeKind.ETCD)
    )
    target = generator.choice(_list_fullest_targets(experiment, "rack", controller_racks & etcd_racks))
    servers = select_servers(experiment.spec, target)
    move_leaders(experiment.cluster, servers)
    return Failure(FaultKind.POWER_LOSS, target, servers)


def plan_no_control_rack_loss(experiment: Experiment, generator: random.Random) -> Failure:
    return plan_group_loss(FaultKind.POWER_LOSS, "rack", experiment, generator)._replace(
        control_outage_s=CONTROL_OUTAGE_S
    )


@contextlib.contextmanager
def pause_control_plane(cluster: SimulatedCluster, failed_servers: Collection[str] = ()) -> Iterator[None]:
    """Pause every controller and etcd member for the block. Those of `failed_servers` are not continued."""
    nodes = [node for kind in (NodeKind.CONTROLLER, NodeKind.ETCD) for node in cluster.spec.list_nodes(kind)]
    for node in nodes:
        cluster.inject_fault(FaultKind.PAUSE, f"process/{node.name}")
    yield
    for node in nodes:
        if node.server.name not in failed_servers:
            cluster.restore(f"process/{node.name}")


def inject_failure(cluster: SimulatedCluster, failure: Failure, start_time: float) -> float:
    """Begin at the monotonic `start_time`. Return the time of the fault, after any outage of the control plane."""
    if not failure.control_outage_s:
        return cluster.inject_fault_at(start_time, failure.kind, failure.target)
    time.sleep(max(0.0, start_time - time.monotonic()))
    with pause_control_plane(cluster, failure.servers):
        fault_time = cluster.inject_fault(failure.kind, failure.target)
        time.sleep(failure.control_outage_s)
    return fault_time


def measure_promotion_time(experiment: Experiment, orphaned_slots: Collection[int], fault_time: float) -> float:
    """Return the time from the fault until the last of `orphaned_slots` got a new owner.

    The times are those of the controller's events, because polling all slots would load the controller.
    """
    fault_date = datetime.now(UTC) - timedelta(seconds=time.monotonic() - fault_time)
    move_dates: dict[int, datetime] = {}

    def has_every_orphan_moved() -> bool:
        for event in experiment.client.list_events(fault_date, kind="slots_moved"):
            for slot in event.slots:
                move_dates.setdefault(slot, event.time)
        return move_dates.keys() >= set(orphaned_slots)

    wait_until(has_every_orphan_moved, "the event log lists a move of every orphaned slot")
    return (max(move_dates[slot] for slot in orphaned_slots) - fault_date).total_seconds()


def measure_readable_time(experiment: Experiment, slot: int, fault_time: float) -> float:
    """Return the time from the fault until the API shows data of `slot` from after it as saved."""

    def is_readable() -> bool:
        saved_tick = experiment.client.describe_slot(slot).saved_tick or 0
        return experiment.clock.to_monotonic_time(saved_tick) > fault_time

    wait_until(is_readable, f"slot {slot} can be read past the fault")
    return time.monotonic() - fault_time


def plan_process_kill(experiment: Experiment, generator: random.Random) -> Failure:
    rates: Counter[str | None] = Counter()
    for slot in experiment.client.list_slots():
        rates[slot.process] += round(experiment.spec.slots_by_id[SlotId(slot.slot)].dump_bytes_per_s)
    busiest = [process for process, rate in rates.items() if rate == max(rates.values())]
    return Failure(FaultKind.KILL, f"process/{generator.choice(busiest)}")


def run_failover_trial(
    plan_failure: FailurePlanner, settings: TrialSettings, max_delay_s: float | None = None
) -> Metrics:
    with start_experiment(
        settings.config, settings.parent_directory, is_archive_awaited=not settings.load_fraction
    ) as experiment:
        failure = plan_failure(experiment, settings.generator)
        fault_delay_s = settings.generator.uniform(
            0, max_delay_s or FAULT_WINDOW_FRACTION * experiment.spec.dump.duration_s
        )
        processes = experiment.cluster.list_processes()
        pids = [process.pid for process in processes]
        controller_pids = [process.pid for process in processes if process.kind == NodeKind.CONTROLLER]
        with StatusPollers(experiment.client.settings) as pollers:
            experiment.start_run()
            limit_disk_rates(experiment, settings)
            slots, leaders = experiment.get_slots(), wait_for_leaders(experiment.cluster)
            if settings.controller_cpu_percent:
                throttle_controllers(experiment.cluster, settings.controller_cpu_percent)
            cell_controllers = experiment.client.get_status().cell_controllers
            controller_meters = [start_cpu_meter([pid]) for pid in controller_pids]
            # The dump starts when the alert arrives. The reply can take seconds longer, so the fault does not await it.
            with ThreadPoolExecutor(3) as executor:
                planned_time = time.monotonic() + fault_delay_s
                alert = executor.submit(experiment.start_dump)
                cluster_cores = executor.submit(measure_cluster_cores, pids, experiment.spec.dump.duration_s)
                controller_cores = executor.submit(measure_max_cores, controller_meters, planned_time)
                fault_time = inject_failure(experiment.cluster, failure, planned_time)
                orphaned = {slot for slot, info in slots.items() if failure.is_owner_lost(info)}
                readable_s = measure_readable_time(experiment, min(orphaned), fault_time)
            dump = alert.result()
            settle_s = experiment.measure_settle_time()
            dump_state = experiment.wait_for_dump()
            wait_until(
                lambda: all(info.state == "capturing" for info in experiment.client.list_slots()),
                "every slot has a working owner",
            )
            experiment.stop_run()
        promotion_s = measure_promotion_time(experiment, orphaned, fault_time)
        saves = experiment.read_remaining_saves()
        after_fault = Extremes().add_saves(save for save in saves if save.time >= fault_time)
        peak_save = max((save for save in saves if save.time >= fault_time), key=lambda save: save.unsaved_age_s)
        lookback = Extremes().add_saves(save for save in saves if save.is_lookback)
        affected: Mapping[int, int] = {slot: info.epoch for slot, info in slots.items() if failure.is_affected(info)}
        return conclude_trial(experiment, after_fault, pollers, slots, orphaned) | {
            "violations": check_ring_headroom(Extremes().add_saves(saves).min_ring_headroom_s),
            "resume_s": compute_resume_time(saves, fault_time, affected, experiment.spec.grid_ticks),
            "promotion_s": promotion_s,
            "settle_s": settle_s,
            "peak_delay_s": peak_save.time - fault_time,
            "readable_s": readable_s,
            "controller_cores": controller_cores.result(),
            "cluster_cores": cluster_cores.result(),
            "affected_slots": len(affected),
            "lookback_peak_unsaved_age_s": lookback.peak_unsaved_age_s,
            "lookback_min_ring_headroom_s": lookback.min_ring_headroom_s,
            "fault": f"{failure.kind} {failure.target}",
            "fault_delay_s": fault_time - experiment.clock.to_monotonic_time(dump.accepted_tick),
            "is_fault_in_lookback": any(save.is_lookback and save.time >= fault_time for save in saves),
            # On an overloaded machine, the injection itself can be late.
            "is_fault_late": fault_time >= experiment.clock.to_monotonic_time(dump.stop_tick),
            "lost_leaders": [kind for kind, server in leaders.items() if server in failure.servers],
            "lost_cell_controllers": sum(server in failure.servers for server in cell_controllers),
            "dump_state": dump_state,
        }
