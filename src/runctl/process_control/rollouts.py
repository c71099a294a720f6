"""Decides whether a process's new version is good, has failed, or must be watched for longer. No I/O.

Each process has a `RolloutRecord` in etcd, with its last good version and, after a failure, the failed one. Replicas
converge on the declared version unless that has failed, and then on the good one. Only the timers are in memory, so
a new controller starts the waits again and forgets no verdict.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from runctl.model.processes import (
    ReplicaRecord,
    RolloutFailure,
    RolloutRecord,
    compute_trial_digest,
    compute_version_digest,
)
from runctl.model.spec import ProcessSpec
from runctl.process_control.placement import build_template
from runctl.protocol.processes import ProcessState, ProcessStatus

# A new follower that is behind has failed once its lag has not fallen for this long.
FOLLOWER_STALL_TIMEOUT_S = 20.0


class FollowerProgress(NamedTuple):
    lag_s: float
    lag_limit_s: float
    # The highest tick that it has processed on any slot.
    processed_tick: int
    # False while an outage of etcd can explain an old checkpoint.
    is_current: bool = True
    # That of the checkpoint.
    version_digest: str = ""

    @property
    def is_behind(self) -> bool:
        return self.is_current and self.lag_s > self.lag_limit_s


class ReplicaObservation(NamedTuple):
    record: ReplicaRecord
    status: ProcessStatus
    # None unless the replica follows slots.
    progress: FollowerProgress | None = None
    # False while a replica that follows run state has not reached that of its partition.
    is_in_target_state: bool = True

    @property
    def is_ready(self) -> bool:
        return self.status.state is ProcessState.RUNNING and not (self.progress and self.progress.is_behind)


class RolloutDecision(NamedTuple):
    record: RolloutRecord
    # While a rollout has such replicas, it takes down no further one that works.
    unproven_replicas: set[str]


@dataclass
class _ReplicaHistory:
    """What this controller has seen of one launch of a replica."""

    epoch: int
    pid: int | None
    # Its launch, or the last time at which it was ready.
    start_time: float
    # The last time at which it was not a running follower that is behind and not catching up.
    progress_time: float
    # Since when it has been ready, counted from the end of its replay of the run state.
    ready_time: float = math.inf
    progress: FollowerProgress | None = None
    # When its checkpoint was first and last seen to advance.
    first_advance_time: float = math.inf
    last_advance_time: float = -math.inf


def _mark_follower(record: RolloutRecord, replicas: Sequence[ReplicaObservation]) -> RolloutRecord:
    digests = {replica.progress.version_digest for replica in replicas if replica.progress}
    if record.good_version and compute_version_digest(record.good_version) in digests:
        return replace(record, follows_slots=True)
    return record


class RolloutTracker:
    def __init__(self) -> None:
        self._histories: dict[str, _ReplicaHistory] = {}
        # By process name: a replica for whose new version no server has the resources, and since when that is so.
        self._oversized: dict[str, tuple[str, float]] = {}

    def observe_oversized_replicas(self, replicas_by_process: Mapping[str, str], now: float) -> None:
        self._oversized = {
            process: self._oversized.get(process, (name, now)) for process, name in replicas_by_process.items()
        }

    def observe_replica(self, replica: ReplicaObservation, now: float) -> None:
        record, status, progress, is_in_target_state = replica
        history = self._histories.get(record.name)
        # A replica's timeouts do not run while its agent is silent, because that says nothing about its version.
        is_unknown = status.state is ProcessState.UNKNOWN
        if history is None or is_unknown or (history.epoch, history.pid) != (record.epoch, status.pid):
            history = self._histories[record.name] = _ReplicaHistory(record.epoch, status.pid, now, now)
        if replica.is_ready:
            history.start_time = now
            if is_in_target_state:
                history.ready_time = min(history.ready_time, now)
        else:
            history.ready_time = math.inf
        is_catching_up = False
        if progress and history.progress:
            is_catching_up = progress.lag_s < history.progress.lag_s
            if progress.processed_tick > history.progress.processed_tick:
                history.first_advance_time, history.last_advance_time = min(history.first_advance_time, now), now
        if replica.is_ready or is_catching_up or status.state is not ProcessState.RUNNING:
            history.progress_time = now
        history.progress = progress

    def forget_replica(self, name: str) -> None:
        self._histories.pop(name, None)

    def decide_rollout(
        self, process: ProcessSpec, record: RolloutRecord, replicas: Sequence[ReplicaObservation], now: float
    ) -> RolloutDecision:
        """`replicas` are the placed ones of `process`, and `record` is its stored record."""
        version = build_template(process)
        for replica in replicas:
            self.observe_replica(replica, now)
        failure, trial_digest = record.failure, compute_trial_digest(process)
        if failure and (failure.version != version or failure.trial_digest not in (trial_digest, "")):
            record = replace(record, failure=None)
            self._oversized.pop(process.name, None)
        if replicas:
            record = replace(record, is_recovered=False)
        if record.good_version is None:
            # A version that is replaced within `min_ready_s` of its first start is still better than a failed one.
            versions = (replica.record.process for replica in replicas if replica.is_ready)
            record = replace(record, good_version=next((other for other in versions if other != version), None))
        record = _mark_follower(record, replicas)
        if version == record.good_version:
            return RolloutDecision(record, set())

        updated = [replica for replica in replicas if replica.record.process == version]
        unproven = {replica.record.name for replica in updated if not self._is_proven(process, replica, now)}
        # Without a good version there is nothing to return to, and the agents keep restarting this one.
        if record.good_version and not record.failure:
            failures = (self._find_failure(process, replica, now) for replica in updated)
            failure = next(filter(None, failures), None) or self._find_placement_failure(process, now)
            record = replace(record, failure=failure and replace(failure, trial_digest=trial_digest))
        is_complete = bool(updated) and len(updated) == len(replicas) and not unproven and not record.failure
        if is_complete and (record.good_version is None or any(map(self._has_processed_data, updated))):
            record = _mark_follower(RolloutRecord(good_version=version), replicas)
        return RolloutDecision(record, unproven if record.good_version else set())

    def _is_proven(self, process: ProcessSpec, replica: ReplicaObservation, now: float) -> bool:
        # A follower that hangs at once still looks ready until its lag has grown to the limit.
        min_ready_s = max(process.min_ready_s, 2 * replica.progress.lag_limit_s if replica.progress else 0)
        return replica.is_in_target_state and now - self._histories[replica.record.name].ready_time >= min_ready_s

    def _has_processed_data(self, replica: ReplicaObservation) -> bool:
        """A follower of saved data that is replaced between runs can hang only when the next run gives it a batch."""
        history = self._histories[replica.record.name]
        processing_s = history.last_advance_time - history.first_advance_time
        return replica.progress is None or processing_s >= replica.progress.lag_limit_s

    def _find_placement_failure(self, process: ProcessSpec, now: float) -> RolloutFailure | None:
        """A version that fits on no server never runs, so none of its replicas can fail."""
        name, start_time = self._oversized.get(process.name, ("", now))
        if now - start_time <= process.ready_timeout_s:
            return None
        cause = f"no server had its resources within ready_timeout_s={process.ready_timeout_s:g}"
        return RolloutFailure(build_template(process), name, cause)

    def _find_failure(self, process: ProcessSpec, replica: ReplicaObservation, now: float) -> RolloutFailure | None:
        history = self._histories[replica.record.name]
        if replica.status.last_error:
            cause = replica.status.last_error
        elif now - history.progress_time > FOLLOWER_STALL_TIMEOUT_S:
            cause = f"it is behind the data that it follows, and has not caught up for {FOLLOWER_STALL_TIMEOUT_S:g} s"
        elif now - history.start_time > process.ready_timeout_s:
            cause = f"it was not ready within ready_timeout_s={process.ready_timeout_s:g}"
        else:
            return None
        return RolloutFailure(replica.record.process, replica.record.name, cause)
