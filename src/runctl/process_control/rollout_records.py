"""Keeps each declared process's `RolloutRecord` in etcd up to date with what its replicas do."""

import asyncio
import itertools
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICAS, ROLLOUTS
from runctl.etcd.store import Outcome, Transaction
from runctl.model.health import Condition, Health
from runctl.model.identifiers import NodeKind
from runctl.model.processes import EPOCHS_PER_TERM, ReplicaRecord, RolloutFailure, RolloutRecord, list_replica_names
from runctl.model.spec import ClusterSpec, ProcessSpec
from runctl.process_control.agents import AgentTable
from runctl.process_control.placement import build_template
from runctl.process_control.rollouts import FollowerProgress, ReplicaObservation, RolloutTracker
from runctl.protocol.processes import ProcessStatus, UnfinishedRollouts
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore


@dataclass
class RolloutAssessment:
    unproven_replicas: set[str] = field(default_factory=set)
    unproven_processes: set[str] = field(default_factory=set)
    fallback_versions: dict[str, ProcessSpec] = field(default_factory=dict)
    good_versions: dict[str, ProcessSpec] = field(default_factory=dict)
    # Whether some declared version is neither good nor failed yet.
    is_undecided: bool = False


@dataclass(eq=False)
class RolloutRecorder:
    _store: TermStore
    _membership: Membership
    _agents: AgentTable
    # By replica name. `FollowerMonitor` updates it.
    _follower_progress: Mapping[str, FollowerProgress]

    def __post_init__(self) -> None:
        self._view = self._store.mirror.get_view(ROLLOUTS)
        self._tracker = RolloutTracker()
        self._versions = itertools.count(self._store.term * EPOCHS_PER_TERM + 1)
        # None until this term has assessed the rollouts.
        self._unfinished: UnfinishedRollouts | None = None
        # By process name: the generation that declared its version, if this term has seen that `apply`.
        self._generations: dict[str, int] = {}
        self._store.mirror.get_view(SPEC).listeners.append(self._record_generations)
        self._agents.report_listeners.append(self._observe_statuses)
        self._store.mirror.get_view(REPLICAS).listeners.append(self._forget_replica)

    async def update_records(self) -> RolloutAssessment | None:
        """Return None if a record was not stored. Replacing a replica could then lose the only good version."""
        spec, assessment = self._membership.spec, RolloutAssessment()
        changes: dict[str, RolloutRecord | None] = {ROLLOUTS.split_key(key)[0]: None for key in self._view.values}
        unfinished = {}
        for process in spec.processes:
            names = (name for name in list_replica_names(process) if name in self._agents.replicas)
            record, unproven = self._tracker.decide_rollout(
                process,
                self._get_usable_record(process.name),
                list(map(self._build_observation, names)),
                self._membership.clock.time,
            )
            if record.failure and process.name in self._generations:
                record = replace(record, failure=replace(record.failure, generation=self._generations[process.name]))
            changes[process.name] = record
            if record == (self._view.get(process.name) or RolloutRecord()):
                del changes[process.name]
            if record.good_version:
                assessment.good_versions[process.name] = record.good_version
                if record.good_version != build_template(process):
                    unfinished[process.name] = record
            if unproven:
                assessment.unproven_replicas |= unproven
                assessment.unproven_processes.add(process.name)
            if (record.failure or record.is_recovered) and record.good_version:
                assessment.fallback_versions[process.name] = record.good_version
            elif process.replicas and record.good_version != build_template(process):
                assessment.is_undecided = True
        are_stored = all(await asyncio.gather(*(self._commit_record(*change) for change in changes.items())))
        if not are_stored or self._membership.spec is not spec:
            return None
        sent = self._unfinished
        if sent is None or (sent.records, sent.spec_applied_time) != (unfinished, spec.applied_time):
            self._unfinished = UnfinishedRollouts(next(self._versions), unfinished, spec.applied_time)
            for server in spec.servers_by_name:
                self._agents.send_message(server, self._unfinished)
        return assessment

    def send_unfinished_rollouts(self, member: Member) -> None:
        if member.node.kind is NodeKind.AGENT and self._unfinished:
            self._agents.send_message(member.node.server.name, self._unfinished)

    def observe_oversized_replicas(self, replicas_by_process: Mapping[str, str]) -> None:
        self._tracker.observe_oversized_replicas(replicas_by_process, self._membership.clock.time)

    def list_conditions(self) -> Iterator[Condition]:
        for record in self._view.values.values():
            if record.failure:
                yield Condition(
                    key=f"rollout_halted/{record.failure.version.name}",
                    health=Health.HEALTHY,
                    cause=_describe_failure(record.failure),
                    remedy=_describe_remedy(record.failure, self._membership.spec.generation),
                    subjects=(record.failure.replica,),
                )

    def _record_generations(self, _key: str, old: ClusterSpec | None, new: ClusterSpec | None) -> None:
        if old is None or new is None or new.generation != old.generation + 1:
            self._generations.clear()
            return
        old_versions = {process.name: build_template(process) for process in old.processes}
        for process in new.processes:
            if build_template(process) != old_versions.get(process.name):
                self._generations[process.name] = new.generation

    def _get_usable_record(self, name: str) -> RolloutRecord:
        """A version cannot run again once its partition has been removed."""
        record = self._view.get(name) or RolloutRecord()
        partitions = (None, *(partition.name for partition in self._membership.spec.partitions))
        return record if record.good_version and record.good_version.partition in partitions else RolloutRecord()

    def _build_observation(self, name: str) -> ReplicaObservation:
        status, progress = self._agents.get_replica_status(name), self._follower_progress.get(name)
        return ReplicaObservation(self._agents.replicas[name], status, progress, self._agents.is_in_target_state(name))

    def _observe_statuses(self, statuses: list[ProcessStatus]) -> None:
        """A report may describe a stale copy, so each status is looked up again."""
        for status in statuses:
            if status.name in self._agents.replicas:
                self._tracker.observe_replica(self._build_observation(status.name), self._membership.clock.time)

    def _forget_replica(self, _key: str, old: ReplicaRecord | None, _new: ReplicaRecord | None) -> None:
        if old:
            self._tracker.forget_replica(old.name)

    async def _commit_record(self, name: str, record: RolloutRecord | None) -> bool:
        key = ROLLOUTS.build_key(name)
        compares = {key: self._view.get_revision(name)}
        puts = {key: ROLLOUTS.encode(record)} if record else {}
        if record and record.failure and record.failure != (self._view.get(name) or RolloutRecord()).failure:
            puts |= self._store.build_event_put("rollout_halted", _describe_failure(record.failure))
        return await self._store.batches.submit(Transaction(compares, puts, [] if record else [key])) is Outcome.APPLIED


def _describe_failure(failure: RolloutFailure) -> str:
    return (
        f"the rollout of process {failure.version.name} is halted, and its replicas return to the last good version, "
        f"because {failure.replica} failed: {failure.cause}"
    )


def _describe_remedy(failure: RolloutFailure, generation: int) -> str:
    """`config rollback` undoes only the latest generation, which may have changed something else."""
    if failure.generation == generation:
        command = f"runctl config rollback --expect-generation {generation}"
        return f"return to the previous file with `{command}`, or apply a corrected one"
    return (
        f"apply a file with a corrected or the last good version of {failure.version.name}; see `runctl config history`"
    )
