"""Orders one transition of a partition over its declared processes. No I/O.

The next stage is computed from the states that the replicas report, so a new controller continues where the old one
stopped: of all the steps that some replica needs next, the earliest in (transition, data-flow order) runs. A step
that an earlier plan began and this one does not need cannot be cancelled, so it is awaited before all others.
"""

from collections.abc import Iterable
from typing import NamedTuple

from runctl.model.control import PartitionRecord, PartitionState, ProcessTarget
from runctl.model.processes import Transition, plan_transition
from runctl.model.spec import ProcessSpec
from runctl.process_control.transition_reports import ProcessFailure, TransitionReport
from runctl.protocol.processes import ProcessState, ProcessStatus

TRANSITION_RANKS = {transition: rank for rank, transition in enumerate(Transition)}
# A monitor enforces the same timeout and knows the cause, so it gets this long to report it.
REPORT_DELAY_S = 0.25

StageKey = tuple[int, int]
SUPERSEDED_STAGE_KEY: StageKey = (-1, 0)


class Participant(NamedTuple):
    process: ProcessSpec
    status: ProcessStatus
    # False for a required process that only has to be ready.
    is_follower: bool


class Stage(NamedTuple):
    # The state that each listed replica may now move to.
    targets: dict[str, ProcessTarget]
    # The replicas that the next stage waits for, and the earliest of their deadlines.
    awaited: dict[str, ProcessStatus]
    deadline: float | None
    report: TransitionReport


def _build_stage_key(transition: Transition, process: ProcessSpec) -> StageKey:
    return TRANSITION_RANKS[transition], process.order if transition.is_upstream_first else -process.order


class TransitionPlan:
    def __init__(self, partition: PartitionRecord) -> None:
        self.sequence = partition.sequence
        self._target = partition.target
        self._is_configuring = partition.state is PartitionState.CONFIGURING
        self._failures: dict[str, ProcessFailure] = {}
        self._restart_counts: dict[str, int] = {}
        self._stage_times: dict[StageKey, float] = {}

    def compute_stage(self, participants: Iterable[Participant], now: float) -> Stage:
        targets: dict[str, ProcessTarget] = {}
        stages: dict[StageKey, list[tuple[Participant, ProcessTarget]]] = {}
        for participant in participants:
            if step := self._find_next_step(participant):
                key, next_state = step
                stages.setdefault(key, []).append((participant, next_state))
            elif participant.is_follower:
                targets[participant.status.name] = self._target
        awaited: dict[str, ProcessStatus] = {}
        deadlines = []
        for key in sorted(stages):
            start_time = self._stage_times.setdefault(key, now)
            for participant, next_state in stages[key]:
                process, status, is_follower = participant
                deadline = start_time + process.transition_timeout_s + REPORT_DELAY_S
                if now < deadline:
                    awaited[status.name] = status
                    deadlines.append(deadline)
                else:
                    outcome = "finish" if status.state is ProcessState.RUNNING else "become ready"
                    cause = f"did not {outcome} within transition_timeout_s={process.transition_timeout_s:g}"
                    self._record_failure(participant, cause)
                if is_follower:
                    targets[status.name] = next_state
            if awaited:
                # A replica can report the previous plan's `start` late, and then needs a `stop` and another `start`.
                # So a stage that has already been timed gets a new start time when it is reached again.
                self._stage_times = {key: start_time}
                break
        report = TransitionReport(self.sequence, list(awaited), list(self._failures.values()))
        return Stage(targets, awaited, min(deadlines, default=None), report)

    def _find_next_step(self, participant: Participant) -> tuple[StageKey, ProcessTarget] | None:
        """Return the step's stage and the state after it, or None if the plan does not wait for the replica."""
        process, status, is_follower = participant
        if status.name in self._failures:
            return None
        if cause := self._find_failure(participant):
            self._record_failure(participant, cause)
            return None
        if not is_follower:
            must_become_ready = self._is_configuring and status.state is not ProcessState.RUNNING
            return (_build_stage_key(Transition.CONFIGURE, process), self._target) if must_become_ready else None
        step = plan_transition(status.run_state or ProcessTarget(), self._target)
        # An optional replica that is starting or replaying catches up by itself, and delays no other.
        # A rollover to another run type scraps and configures the others while the partition is running.
        needs_configure = step is not None and step[0] is Transition.CONFIGURE
        is_replaying = needs_configure and not self._is_configuring and not status.is_scrapped
        if not process.required and (status.state is not ProcessState.RUNNING or is_replaying):
            return None
        if status.next_run_state and (step is None or step[1] != status.next_run_state):
            return SUPERSEDED_STAGE_KEY, status.next_run_state
        return (_build_stage_key(step[0], process), step[1]) if step else None

    def _find_failure(self, participant: Participant) -> str | None:
        status = participant.status
        if status.state is ProcessState.UNKNOWN:
            return f"the agent of server {status.server} is unreachable"
        if status.state is ProcessState.UNPLACED:
            # A process that was declared a moment ago is about to be placed.
            return None if self._is_configuring else "no server can run it"
        has_restarted = status.restart_count > self._restart_counts.setdefault(status.name, status.restart_count)
        if has_restarted or status.state in (ProcessState.FAILED, ProcessState.BACKOFF):
            return status.last_error or "it was restarted"
        return None

    def _record_failure(self, participant: Participant, cause: str) -> None:
        name = participant.status.name
        self._failures[name] = ProcessFailure(name, cause, participant.process.required)
