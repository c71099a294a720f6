"""Replicas of declared processes, and the transitions through which they follow run state."""

import hashlib
from collections.abc import Iterable
from enum import StrEnum
from itertools import groupby

from msgspec import Struct, json
from msgspec.structs import replace

from runctl.model.control import PartitionState, ProcessTarget
from runctl.model.identifiers import NodeKind, RunNumber
from runctl.model.spec import ClusterSpec, ProcessSpec
from runctl.model.ticks import Tick

# Epochs count from the term times this number, so they rise across failovers and restores.
EPOCHS_PER_TERM = 10**9
# The agent is first, because every other process is forked from the software that it has loaded.
RESTART_ORDER = (
    NodeKind.AGENT,
    NodeKind.READOUT,
    NodeKind.STORAGE,
    NodeKind.ARCHIVER,
    NodeKind.ETCD,
    NodeKind.API,
    NodeKind.CONTROLLER,
    NodeKind.DECLARED,
)


class ReplicaRecord(Struct, frozen=True, kw_only=True):
    """Where a replica runs. Every change of the record takes a higher epoch, and restarts the replica."""

    process: ProcessSpec
    index: int
    server: str
    epoch: int
    # The loss of its server has moved it to another rack.
    is_displaced: bool = False

    @property
    def name(self) -> str:
        return format_replica_name(self.process.name, self.index)


class RolloutFailure(Struct, frozen=True):
    version: ProcessSpec
    replica: str
    cause: str
    # `compute_trial_digest` of the declaration. It is empty in a record of release 0.3.0 or earlier.
    trial_digest: str = ""
    # The generation that declared the version, or 0 if that is not known.
    generation: int = 0


class RolloutRecord(Struct, frozen=True):
    """The versions of one declared process that are known to work and to fail."""

    good_version: ProcessSpec | None = None
    # Set while the failed version is still the declared one. The replicas then run `good_version`.
    failure: RolloutFailure | None = None
    # Whether `good_version` has stored a checkpoint, so that its successor is expected to do so too.
    follows_slots: bool = False
    # A recovery of the store has removed the replicas. They start with `good_version`, and the rollout begins again.
    is_recovered: bool = False


class Transition(StrEnum):
    """In the order in which a partition runs them when it needs more than one."""

    STOP = "stop"
    SCRAP = "scrap"
    CONFIGURE = "configure"
    START = "start"
    PAUSE = "pause"
    RESUME = "resume"

    @property
    def is_upstream_first(self) -> bool:
        return self in (Transition.STOP, Transition.SCRAP, Transition.PAUSE)


class RunDetails(Struct, frozen=True):
    number: RunNumber
    run_type: str
    start_tick: Tick
    stop_tick: Tick | None


class DesiredRunState(Struct, frozen=True):
    partition: str
    target: ProcessTarget
    # The runs that the transitions to `target` may stop or start.
    runs: tuple[RunDetails, ...] = ()


class RestartRecord(Struct, frozen=True, kw_only=True):
    """The progress of a rolling restart. The current step restarts `kind` in the first of `remaining_racks`."""

    operator: str
    start_time: float
    rack_count: int
    remaining_racks: tuple[str, ...]
    kind: NodeKind = RESTART_ORDER[0]
    # The PID of each process, or the incarnation of each agent, that the step replaces. None until it has begun.
    old_instances: dict[str, int] | None = None
    # The processes that did not work when the step began, such as a failed disk's. It does not wait for them to work.
    broken_processes: tuple[str, ...] = ()
    skipped_servers: tuple[str, ...] = ()
    waiting_for: str = ""
    is_cancelled: bool = False
    # A reboot has no steps by kind. It drains and reboots each rack in as few batches as are safe.
    is_reboot: bool = False
    batch: tuple[str, ...] = ()
    # The servers of `batch` that no operator had drained, and that the reboot therefore undrains.
    drained_servers: tuple[str, ...] = ()
    # Those of the current rack.
    rebooted_servers: tuple[str, ...] = ()
    failure: str = ""

    @property
    def state(self) -> str:
        if self.failure:
            return "failed"
        if self.is_cancelled:
            return "cancelled"
        return "running" if self.remaining_racks else "finished"

    def has_drained_server(self, server: str) -> bool:
        """A cancellation undrains `drained_servers` but leaves them listed, so a later drain is an operator's."""
        return self.state == "running" and server in self.drained_servers


def resolve_partition(spec: ClusterSpec, version: ProcessSpec) -> str | None:
    """Return the partition of `version`, or None if it belongs to all partitions.

    A version can outlive its partition, as in the rollout after a rename. It then has the declared version's.
    """
    if version.partition is None or any(partition.name == version.partition for partition in spec.partitions):
        return version.partition
    return next((process.partition for process in spec.processes if process.name == version.name), version.partition)


def find_followed_partition(spec: ClusterSpec, process: ProcessSpec) -> str | None:
    """A follower that is not tied to a partition follows the first one."""
    if not process.follows_run_state or not spec.partitions:
        return None
    return resolve_partition(spec, process) or spec.partitions[0].name


def find_process_modules(spec: ClusterSpec, versions: Iterable[ProcessSpec]) -> tuple[str, ...] | None:
    """Return the modules of the partitions of `versions`, or None if one of them belongs to all partitions."""
    names = {resolve_partition(spec, version) for version in versions}
    if None in names:
        return None
    return tuple(module for partition in spec.partitions if partition.name in names for module in partition.modules)


def compute_version_digest(version: ProcessSpec) -> str:
    return hashlib.sha256(json.encode(version, order="deterministic")).hexdigest()[:16]


def compute_trial_digest(process: ProcessSpec) -> str:
    """These settings are no part of a version, but can make it fail. Once they change, it is tried again."""
    return hashlib.sha256(json.encode([process.ready_timeout_s, process.placement])).hexdigest()[:16]


def apply_version(process: ProcessSpec, version: ProcessSpec) -> ProcessSpec:
    """Return `version` with those settings of `process` that can change while its replicas keep running."""
    return replace(
        version,
        replicas=process.replicas,
        placement=process.placement,
        required=process.required,
        order=process.order,
        min_ready_s=process.min_ready_s,
        ready_timeout_s=process.ready_timeout_s,
    )


def build_replica_specs(spec: ClusterSpec, replicas: Iterable[ReplicaRecord]) -> dict[str, ProcessSpec]:
    """Return each declared replica's settings by name. They are not the declared ones in an unfinished rollout."""
    versions = {replica.name: replica.process for replica in replicas}
    specs: dict[str, ProcessSpec] = {}
    for process in spec.processes:
        # Each step of a transition calls this, and nearly all replicas of a process have one version.
        for version, names in groupby(list_replica_names(process), versions.get):
            resolved = replace(version, partition=resolve_partition(spec, version)) if version else process
            specs |= dict.fromkeys(names, apply_version(process, resolved))
    return specs


def list_replica_names(process: ProcessSpec) -> list[str]:
    return [format_replica_name(process.name, index) for index in range(process.replicas)]


def format_replica_name(process_name: str, index: int) -> str:
    return f"{process_name}-{index}"


def format_port_variable(port_name: str) -> str:
    return f"RUNCTL_PORT_{port_name.upper().replace('-', '_')}"


def plan_transition(current: ProcessTarget, target: ProcessTarget) -> tuple[Transition, ProcessTarget] | None:
    """Return the first transition from `current` toward `target` and the state after it, or None at `target`."""
    if current == target:
        return None
    if current.state is PartitionState.INITIAL:
        return Transition.CONFIGURE, ProcessTarget(state=PartitionState.CONFIGURED, configuration=target.configuration)
    if current.state is PartitionState.CONFIGURED:
        if target.state is PartitionState.INITIAL or target.configuration != current.configuration:
            return Transition.SCRAP, ProcessTarget()
        return Transition.START, replace(target, state=PartitionState.RUNNING)
    if current.run_number != target.run_number:
        return Transition.STOP, ProcessTarget(state=PartitionState.CONFIGURED, configuration=current.configuration)
    return (Transition.PAUSE if target.state is PartitionState.PAUSED else Transition.RESUME), target
