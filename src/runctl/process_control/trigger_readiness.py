"""Summarizes whether a burst would be seen in time, and whether an API server would take its alert."""

from collections.abc import Iterator
from dataclasses import dataclass

from runctl.model.control import RunState
from runctl.model.followers import Checkpoint, derive_lag_limit_s
from runctl.model.identifiers import NodeKind, select_declared_streams
from runctl.model.live_time import Finding, LiveState, ReadinessSummary
from runctl.model.names import REPLICA_PRINCIPAL_PREFIX
from runctl.model.processes import format_replica_name, list_replica_names
from runctl.model.spec import ProcessSpec
from runctl.model.ticks import Tick, to_ticks
from runctl.process_control.agents import AgentTable
from runctl.process_control.followers import FollowerMonitor, select_checkpoints
from runctl.protocol.processes import ProcessState, ProcessStatus
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.coverage import get_group_slots, list_group_streams

# The roles that can both read data and send alerts.
TRIGGER_ROLES = ("operator", "expert")


@dataclass(eq=False)
class TriggerReadiness:
    _store: TermStore
    _membership: Membership
    _agents: AgentTable
    _followers: FollowerMonitor

    def build_summary(self, present_tick: Tick) -> ReadinessSummary:
        checkpoints: dict[str, dict[int, Checkpoint]] = {}
        for name, index, checkpoint in select_checkpoints(self._store.mirror, self._followers.checkpoints):
            checkpoints.setdefault(name, {})[index] = checkpoint
        required = [process for process in self._membership.spec.processes if process.required]
        followers = [process for process in required if process.name in checkpoints]
        findings = list(self._list_api_findings())
        decided_tick = present_tick
        for process in followers:
            if not process.replicas:
                findings.append(Finding(LiveState.FOLLOWER_ABSENT, process.name))
            for index in range(process.replicas):
                name = format_replica_name(process.name, index)
                summary = self._summarize_replica(name, checkpoints[process.name].get(index), present_tick)
                decided_tick = min(decided_tick, summary.decided_tick)
                findings += summary.findings
            findings += self._list_mute_findings(process)
        # A trigger whose first version cannot start has never stored the checkpoint that would show it to be one.
        for process in required:
            if process.name not in checkpoints and process.api_role in TRIGGER_ROLES:
                statuses = map(self._agents.get_replica_status, list_replica_names(process))
                findings += [Finding(LiveState.FOLLOWER_ABSENT, item.name) for item in filter(self._is_down, statuses)]
        if not followers:
            findings.append(Finding(LiveState.UNWATCHED))
        elif not any(self._receives_data(process, checkpoints[process.name]) for process in followers):
            findings.append(Finding(LiveState.FOLLOWER_IDLE, followers[0].name))
        return ReadinessSummary(decided_tick, findings)

    def _summarize_replica(self, name: str, checkpoint: Checkpoint | None, present_tick: Tick) -> ReadinessSummary:
        """A replica whose agent is silent may still work, so its checkpoints alone decide."""
        if checkpoint is None:
            return ReadinessSummary(present_tick, [Finding(LiveState.FOLLOWER_ABSENT, name)])
        status = self._agents.get_replica_status(name)
        findings = [Finding(LiveState.FOLLOWER_ABSENT, name)] if self._is_down(status) else []
        processed_tick = self._followers.find_processed_tick(name, checkpoint, present_tick)
        # An alert for a burst before this tick would now be too late for its look-back.
        late_tick = Tick(present_tick - to_ticks(derive_lag_limit_s(self._membership.spec)))
        if processed_tick < late_tick:
            if not self._followers.are_checkpoints_current():
                state = LiveState.UNKNOWN
            elif status.state is ProcessState.RUNNING:
                state = LiveState.FOLLOWER_BEHIND
            else:
                state = LiveState.FOLLOWER_ABSENT
            findings.append(Finding(state, name, processed_tick, late_tick))
        return ReadinessSummary(max(processed_tick, late_tick), findings)

    def _list_mute_findings(self, process: ProcessSpec) -> Iterator[Finding]:
        """A muted replica sees a burst in its slots, and starts no dump."""
        for name in list_replica_names(process):
            if REPLICA_PRINCIPAL_PREFIX + name in self._store.control.muted_sources:
                yield Finding(LiveState.FOLLOWER_ABSENT, name)

    def _receives_data(self, process: ProcessSpec, checkpoints: dict[int, Checkpoint]) -> bool:
        return any(
            checkpoint.is_live or self._is_saving(checkpoint)
            for index, checkpoint in checkpoints.items()
            if index < process.replicas
        )

    def _is_saving(self, checkpoint: Checkpoint) -> bool:
        """Return whether a run saves the stream of `checkpoint` on any of its slots. A sole stream serves as both."""
        return any(
            (len(select_declared_streams(group.streams)) == 1 or checkpoint.stream in list_group_streams(run, group))
            and not get_group_slots(group).isdisjoint(checkpoint.unread.keys() - checkpoint.end_ticks.keys())
            for run in self._store.control.runs.values()
            if run.state is RunState.RUNNING
            for group in run.slot_groups
        )

    def _list_api_findings(self) -> Iterator[Finding]:
        statuses = list(map(self._agents.get_daemon_status, self._membership.spec.list_nodes(NodeKind.API)))
        if not any(status.state is ProcessState.RUNNING for status in statuses):
            yield Finding(LiveState.API_UNAVAILABLE if all(map(self._is_down, statuses)) else LiveState.UNKNOWN)

    def _is_down(self, status: ProcessStatus) -> bool:
        """In a new term, a process is listed as `starting` until its agent has reported."""
        if status.state in (ProcessState.RUNNING, ProcessState.UNKNOWN):
            return False
        return status.server is None or self._agents.has_reported(status.server)
