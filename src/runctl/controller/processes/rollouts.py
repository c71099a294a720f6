"""Decides whether the replicas of a new version have worked for long enough that its rollout may go on. No I/O.

Nothing is stored: agents report each replica's last failure, and a new controller only starts the waits again.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from runctl.controller.processes.placement import build_template
from runctl.model.processes import ReplicaRecord, list_replica_names
from runctl.model.spec import ProcessSpec
from runctl.protocol.processes import ProcessState, ProcessStatus

# Added to `min_ready_s` for a replica that has failed, so that a version that fails periodically stays halted.
FAILURE_COOLDOWN_S = 60.0


@dataclass
class RolloutAssessment:
    unproven_replicas: set[str] = field(default_factory=set)
    # By the name of each process whose rollout is halted: a failed replica of the new version.
    failures: dict[str, ProcessStatus] = field(default_factory=dict)


class RolloutTracker:
    def __init__(self) -> None:
        # For each ready replica: its epoch and PID, and since when that instance has been ready.
        self._ready_times: dict[str, tuple[tuple[int, int | None], float]] = {}

    def observe_statuses(self, statuses: Iterable[ProcessStatus], now: float) -> None:
        for status in statuses:
            if status.state is not ProcessState.RUNNING or status.epoch is None:
                self._ready_times.pop(status.name, None)
            elif self._ready_times.get(status.name, (None, now))[0] != (status.epoch, status.pid):
                self._ready_times[status.name] = (status.epoch, status.pid), now

    def assess_rollouts(
        self,
        processes: Iterable[ProcessSpec],
        replicas: Mapping[str, ReplicaRecord],
        get_status: Callable[[str], ProcessStatus],
        now: float,
    ) -> RolloutAssessment:
        assessment = RolloutAssessment()
        for process in processes:
            template = build_template(process)
            placed = [name for name in list_replica_names(process) if name in replicas]
            updated = [name for name in placed if replicas[name].process == template]
            for status in map(get_status, updated if updated != placed else ()):
                _, ready_time = self._ready_times.get(status.name, (None, now))
                if now - ready_time < process.min_ready_s + (FAILURE_COOLDOWN_S if status.last_error else 0):
                    assessment.unproven_replicas.add(status.name)
                    if status.last_error:
                        assessment.failures.setdefault(process.name, status)
        return assessment
