"""Decides where the replicas of declared processes run, as a pure function of a snapshot."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from runctl.model.health import format_names
from runctl.model.processes import ReplicaRecord, apply_version, format_replica_name, list_replica_names
from runctl.model.spec import (
    ClusterSpec,
    ProcessSpec,
    ServerSpec,
)

# A rollout replaces this fraction of a process's replicas at a time, and at least one.
ROLLOUT_FRACTION = 0.1
# Absorbs the rounding error of summed CPU requests.
CPU_TOLERANCE = 1e-9
LAUNCH_FAILURE_CAUSE = "its server could not launch it"


@dataclass(frozen=True, kw_only=True)
class ProcessSnapshot:
    spec: ClusterSpec
    replicas: Mapping[str, ReplicaRecord]
    reachable_servers: Container[str]
    lost_servers: Container[str] = ()
    # Servers that return together are heard one after another, and the first must not get the others' replicas.
    returning_servers: Container[str] = ()
    draining_servers: Container[str] = ()
    # The replicas that their servers cannot launch, and the servers on which that has happened recently.
    unlaunchable_replicas: Container[str] = ()
    faulty_servers: Container[str] = ()
    is_dump_in_progress: bool = False
    # For each process whose declared version has failed: the version that its replicas run instead.
    fallback_versions: Mapping[str, ProcessSpec] = field(default_factory=dict)
    # For each process that has one: the last version that is known to work.
    good_versions: Mapping[str, ProcessSpec] = field(default_factory=dict)
    # The processes that have replicas of a version that is not known to work.
    unproven_processes: Container[str] = ()
    # The replicas that have not worked for longer than their `ready_timeout_s`.
    broken_replicas: Container[str] = ()
    # Whether the named replica works, so that a rollout may take down another one.
    is_available: Callable[[str], bool]

    def get_target_version(self, process: ProcessSpec) -> ProcessSpec:
        return self.fallback_versions.get(process.name) or build_template(process)

    def list_eligible_servers(self, process: ProcessSpec) -> list[ServerSpec]:
        return [
            server
            for server in self.spec.servers
            if server.name in self.reachable_servers
            and server.name not in self.draining_servers
            and process.placement.matches_server(server)
        ]


class ReplicaPlacement(NamedTuple):
    process: ProcessSpec
    replica_index: int
    server: str
    cause: str


@dataclass
class ProcessPlan:
    placements: list[ReplicaPlacement] = field(default_factory=list)
    removals: list[str] = field(default_factory=list)
    # The names of the `placements` whose records get `is_displaced`.
    displaced_replicas: set[str] = field(default_factory=set)
    # False while some replica is not as declared, whether or not this plan changes it.
    is_converged: bool = True
    # By process name: a replica that keeps its old version, because no server has the resources for the new one.
    oversized_replicas: dict[str, str] = field(default_factory=dict)


def build_template(process: ProcessSpec) -> ProcessSpec:
    """Return `process` without the settings that can change while its replicas keep running."""
    return apply_version(ProcessSpec(name=process.name, command=process.command), process)


def list_pinned_replicas(
    spec: ClusterSpec,
    replicas: Collection[ReplicaRecord],
    removed_servers: Container[str],
    loads: "ServerLoads | None" = None,
) -> Iterator[tuple[ProcessSpec, list[str]]]:
    """Yield each process with those of its declared `replicas` that only `removed_servers` can run.

    Without `loads`, only the placement counts, and not the other servers' free resources.
    """
    other_servers = [server for server in spec.servers if server.name not in removed_servers]

    def can_move(process: ProcessSpec, version: ProcessSpec) -> bool:
        servers = filter(process.placement.matches_server, other_servers)
        return any(loads is None or loads.has_room(server, version) for server in servers)

    for process in spec.processes:
        declared = (item for item in replicas if item.process.name == process.name and item.index < process.replicas)
        if names := sorted(replica.name for replica in declared if not can_move(process, replica.process)):
            yield process, names


def describe_pinned_replicas(names: list[str]) -> str:
    return (
        f"no other server may run the required processes {format_names(names)} "
        "(change their placement, or set required: false)"
    )


class ServerLoads:
    def __init__(self, replicas: Iterable[ReplicaRecord]) -> None:
        self.processes: defaultdict[str, list[ProcessSpec]] = defaultdict(list)
        for replica in replicas:
            self.processes[replica.server].append(replica.process)

    def has_room(self, server: ServerSpec, process: ProcessSpec, replaced: ProcessSpec | None = None) -> bool:
        processes = [*self.processes[server.name], process]
        if replaced:
            processes.remove(replaced)
        cpu_limit = math.inf if server.cpus is None else server.cpus + CPU_TOLERANCE
        memory_limit = math.inf if server.memory_bytes is None else server.memory_bytes
        return (
            sum(process.cpus for process in processes) <= cpu_limit
            and sum(process.memory_bytes for process in processes) <= memory_limit
        )

    def iterate_servers(self, servers: Iterable[ServerSpec], process: ProcessSpec) -> Iterator[str]:
        """Yield a server for each further replica of `process`, spreading them over servers and then over racks."""
        counts = [(sum(other.name == process.name for other in self.processes[s.name]), s) for s in servers]
        rack_ranks: Counter[str] = Counter()
        for replica_count, server in counts:
            rack_ranks[server.rack] += replica_count
        heap = []
        for index, (replica_count, server) in enumerate(sorted(counts, key=lambda c: len(self.processes[c[1].name]))):
            heap.append((replica_count, rack_ranks[server.rack], index, server))
            rack_ranks[server.rack] += 1
        heapq.heapify(heap)
        while heap:
            replica_count, rack_rank, index, server = heapq.heappop(heap)
            if self.has_room(server, process):
                yield server.name
                heapq.heappush(heap, (replica_count + 1, rack_rank, index, server))


def plan_processes(snapshot: ProcessSnapshot) -> ProcessPlan:
    """During a dump, only replicas that are missing or lost are placed; nothing that runs is stopped."""
    plan = ProcessPlan()
    replica_counts = {process.name: process.replicas for process in snapshot.spec.processes}
    for name, replica in snapshot.replicas.items():
        if replica.index >= replica_counts.get(replica.process.name, 0):
            plan.is_converged = False
            # A rollout begins at index 0 and removals at the other end, so they could leave only broken replicas.
            if not snapshot.is_dump_in_progress and replica.process.name not in snapshot.unproven_processes:
                plan.removals.append(name)
    removed_names = set(plan.removals)
    loads = ServerLoads(replica for name, replica in snapshot.replicas.items() if name not in removed_names)
    # Required and pinned processes get the resources first.
    for process in sorted(
        snapshot.spec.processes, key=lambda process: (not process.required, not process.placement.server)
    ):
        _plan_process(snapshot, process, loads, plan)
    return plan


def _plan_process(snapshot: ProcessSnapshot, process: ProcessSpec, loads: ServerLoads, plan: ProcessPlan) -> None:
    template = snapshot.get_target_version(process)
    if not (selected := _select_replicas(snapshot, process, loads, plan)):
        _spread_replicas(snapshot, process, loads, plan)
        return
    eligible = {server.name: server for server in snapshot.list_eligible_servers(process)}
    preferred = [server for server in eligible.values() if server.name not in snapshot.faulty_servers]
    faulty = [server for server in eligible.values() if server.name in snapshot.faulty_servers]
    free_servers = loads.iterate_servers(preferred, template)
    are_all_returning = all(server in snapshot.returning_servers for server in eligible)
    for index, (version, cause) in selected.items():
        old = snapshot.replicas.get(format_replica_name(process.name, index))
        if old and old.server in snapshot.lost_servers and are_all_returning:
            continue
        servers = free_servers if version == template else loads.iterate_servers(preferred, version)
        can_stay = old and old.server in eligible and loads.has_room(eligible[old.server], version, old.process)
        if cause == LAUNCH_FAILURE_CAUSE and can_stay:
            can_stay = False
        else:
            servers = itertools.chain(servers, loads.iterate_servers(faulty, version))
        if server := old.server if old and can_stay else next(servers, None):
            if old:
                loads.processes[old.server].remove(old.process)
                if _is_displaced(snapshot, old, eligible[server]):
                    plan.displaced_replicas.add(old.name)
            loads.processes[server].append(version)
            plan.placements.append(ReplicaPlacement(version, index, server, cause))
        elif old and old.process != version and old.server in eligible:
            plan.oversized_replicas.setdefault(process.name, old.name)


def _is_displaced(snapshot: ProcessSnapshot, old: ReplicaRecord, target: ServerSpec) -> bool:
    source = snapshot.spec.servers_by_name.get(old.server)
    return old.is_displaced if source and source.rack == target.rack else old.server in snapshot.lost_servers


def _spread_replicas(snapshot: ProcessSnapshot, process: ProcessSpec, loads: ServerLoads, plan: ProcessPlan) -> None:
    """Move one replica if all are on one server, or failures have put all in one rack, and another could run it.

    For example, a lost replica is placed beside the only other one while no further server is reachable. Without this
    move they would stay together after the servers have returned. A move restarts the replica, so a placement that is
    merely uneven stays.
    """
    replicas = [snapshot.replicas[name] for name in list_replica_names(process)]
    used_servers = {replica.server for replica in replicas}
    used_racks = {snapshot.spec.servers_by_name[server].rack for server in used_servers}
    shares_server = len(used_servers) == 1
    movable = [replica for replica in replicas if shares_server or replica.is_displaced]
    if len(replicas) < 2 or len(used_racks) > 1 or not movable:
        return
    template = snapshot.get_target_version(process)
    eligible = [
        server for server in snapshot.list_eligible_servers(process) if shares_server or server.rack not in used_racks
    ]
    targets = [server for server in eligible if server.name not in used_servers and loads.has_room(server, template)]
    if not targets:
        return
    plan.is_converged = False
    are_all_working = all(
        replica.process == template
        and replica.server in snapshot.reachable_servers
        and snapshot.is_available(replica.name)
        for replica in replicas
    )
    if snapshot.is_dump_in_progress or not are_all_working:
        return
    stable_targets = [
        server
        for server in targets
        if server.name not in snapshot.returning_servers and server.name not in snapshot.faulty_servers
    ]
    other_rack_targets = [server for server in stable_targets if server.rack not in used_racks]
    if target := next(loads.iterate_servers(other_rack_targets or stable_targets, template), None):
        newest = max(movable, key=lambda replica: replica.epoch)
        loads.processes[newest.server].remove(template)
        loads.processes[target].append(template)
        cause = f"all replicas shared a {'server' if shares_server else 'rack'}"
        plan.placements.append(ReplicaPlacement(template, newest.index, target, cause))
        if _is_displaced(snapshot, newest, snapshot.spec.servers_by_name[target]):
            plan.displaced_replicas.add(newest.name)


def _select_replicas(
    snapshot: ProcessSnapshot, process: ProcessSpec, loads: ServerLoads, plan: ProcessPlan
) -> dict[int, tuple[ProcessSpec, str]]:
    """Return the indexes of the replicas that need a new record now, each with its version and its cause.

    Only a step of the rollout changes a replica's version, so that a fault does not spread a bad one.
    """
    template = snapshot.get_target_version(process)
    names = list_replica_names(process)
    selected: dict[int, tuple[ProcessSpec, str]] = {}
    outdated: dict[int, str] = {}
    for index, name in enumerate(names):
        replica = snapshot.replicas.get(name)
        if replica is None:
            selected[index] = template, "it is declared"
        elif replica.server in snapshot.lost_servers or replica.server not in snapshot.spec.servers_by_name:
            selected[index] = replica.process, "its server was lost"
        elif replica.server in snapshot.draining_servers:
            outdated[index] = "its server is draining"
        elif replica.process != template:
            outdated[index] = "its declaration changed"
        elif not process.placement.matches_server(snapshot.spec.servers_by_name[replica.server]):
            outdated[index] = "its placement changed"
        if replica and name in snapshot.unlaunchable_replicas:
            selected.setdefault(index, (replica.process, LAUNCH_FAILURE_CAUSE))
    plan.is_converged &= not (selected or outdated)
    if outdated and not snapshot.is_dump_in_progress:
        # A replica that cannot leave its drained server would use up every step.
        eligible = snapshot.list_eligible_servers(process)
        for replica in [snapshot.replicas[names[index]] for index in outdated]:
            if replica.server in snapshot.draining_servers and not any(
                loads.has_room(server, version) for server in eligible for version in (template, replica.process)
            ):
                del outdated[replica.index]
        for index, version in _select_step(snapshot, process, outdated):
            selected[index] = version, outdated[index]
    return selected


def _select_step(
    snapshot: ProcessSnapshot, process: ProcessSpec, outdated_indexes: Container[int]
) -> Iterator[tuple[int, ProcessSpec]]:
    """Yield the index and the next version of each outdated replica that may be replaced now."""
    template, good_version = snapshot.get_target_version(process), snapshot.good_versions.get(process.name)
    # A replica that no server can take must not stall the rollout of the others.
    placed = [snapshot.replicas[name] for name in list_replica_names(process) if name in snapshot.replicas]
    unavailable = {replica.index: replica for replica in placed if not snapshot.is_available(replica.name)}
    step_size = max(1, int(ROLLOUT_FRACTION * process.replicas))
    stop_budget = step_size - len(unavailable)
    # A replica of the good version that has just moved or exited is about to work, so it counts toward the step too.
    upgrade_budget = step_size - sum(replica.process != good_version for replica in unavailable.values())
    # A broken replica may never work again, so a drain does not wait for it, unless a required process would have none
    # left that works. The move keeps the replica's version.
    broken_count = sum(replica.name in snapshot.broken_replicas for replica in unavailable.values())
    drain_budget = min(stop_budget + broken_count, len(placed) - len(unavailable) - process.required)
    for replica in placed:
        if replica.index not in outdated_indexes:
            continue
        is_draining = replica.server in snapshot.draining_servers
        if replica.index not in unavailable:
            if stop_budget <= 0 and not (is_draining and drain_budget > 0):
                continue
            stop_budget, drain_budget = stop_budget - 1, drain_budget - 1
            if stop_budget < 0:
                yield replica.index, replica.process
                continue
        is_upgrade = replica.process == good_version != template
        if not is_upgrade or (upgrade_budget := upgrade_budget - 1) >= 0:
            yield replica.index, template
        elif is_draining:
            yield replica.index, replica.process
