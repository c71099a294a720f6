"""Replicas of declared processes, and the transitions through which they follow run state."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.control import PartitionState, ProcessTarget
from runctl.model.identifiers import RunNumber
from runctl.model.spec import ProcessSpec
from runctl.model.ticks import Tick


class ReplicaRecord(Struct, frozen=True, kw_only=True):
    """Where a replica runs. Every change of the record takes a higher epoch, and restarts the replica."""

    process: ProcessSpec
    index: int
    server: str
    epoch: int

    @property
    def name(self) -> str:
        return format_replica_name(self.process.name, self.index)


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


def format_replica_name(process_name: str, index: int) -> str:
    return f"{process_name}-{index}"


def plan_transition(current: ProcessTarget, target: ProcessTarget) -> tuple[Transition, ProcessTarget] | None:
    """Return the first transition from `current` toward `target` and the state after it, or None at `target`."""
    if current == target:
        return None
    configured = ProcessTarget(state=PartitionState.CONFIGURED)
    if current.state is PartitionState.INITIAL:
        return Transition.CONFIGURE, configured
    if current.state is PartitionState.CONFIGURED:
        if target.state is PartitionState.INITIAL:
            return Transition.SCRAP, target
        return Transition.START, ProcessTarget(state=PartitionState.RUNNING, run_number=target.run_number)
    if current.run_number != target.run_number:
        return Transition.STOP, configured
    return (Transition.PAUSE if target.state is PartitionState.PAUSED else Transition.RESUME), target
