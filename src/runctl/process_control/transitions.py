"""Takes the declared processes of each partition through its transitions, and tells the run reconciler the result."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICAS
from runctl.model.control import ControlRecord, ProcessTarget
from runctl.model.identifiers import NodeKind
from runctl.model.processes import (
    DesiredRunState,
    ReplicaRecord,
    RunDetails,
    build_replica_specs,
    find_followed_partition,
    plan_transition,
)
from runctl.model.ticks import MAX_TICK
from runctl.node.signals import Broadcast, Signal
from runctl.process_control.agents import AgentTable
from runctl.process_control.transition_plan import Participant, TransitionPlan
from runctl.process_control.transition_reports import TransitionReports
from runctl.protocol.processes import ProcessState, ProcessStatus, RunStateUpdate
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.tables import CONTROL

FIRST_REPORT_TIMEOUT_S = 0.5


@dataclass(eq=False)
class TransitionReconciler:
    _store: TermStore
    _membership: Membership
    _transitions: TransitionReports
    _agents: AgentTable

    def __post_init__(self) -> None:
        self._control = self._store.mirror.get_view(CONTROL)
        self._changed = Signal()
        self._reported = Broadcast()
        self._plans: dict[str, TransitionPlan] = {}
        # By partition: the replicas of the current stage whose status has not changed since the stage was computed.
        self._awaited: dict[str, dict[str, ProcessStatus]] = {}
        # By server: the target that its agent last received for each replica.
        self._sent_targets: defaultdict[str, dict[str, ProcessTarget]] = defaultdict(dict)
        self._control.listeners.append(self._changed.notify)
        self._store.mirror.get_view(SPEC).listeners.append(self._changed.notify)
        self._store.mirror.get_view(REPLICAS).listeners.append(self._forget_replica)
        self._membership.change_listeners.append(self.forget_agent)
        self._agents.report_listeners += [self._observe_statuses, self._reported.notify]

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        await self._wait_for_first_reports()
        while True:
            control = self._control.get() or ControlRecord()
            self._awaited = {}
            deadlines = [
                self._advance_partition(control, partition.name) for partition in self._membership.spec.partitions
            ]
            await self._changed.wait(min((max(0.001, end - loop.time()) for end in deadlines if end), default=None))

    async def _wait_for_first_reports(self) -> None:
        """Until its agent has reported in this term, a replica would be taken for one that is only starting."""
        servers = [server.name for server in self._membership.spec.servers if self._agents.is_reachable(server.name)]

        def have_all_reported() -> bool:
            while servers and self._agents.has_reported(servers[-1]):
                servers.pop()
            return not servers

        await self._reported.wait_until(have_all_reported, FIRST_REPORT_TIMEOUT_S)

    def _forget_replica(self, _key: str, old: ReplicaRecord | None, _new: ReplicaRecord | None) -> None:
        if old:
            self._sent_targets[old.server].pop(old.name, None)
        self._changed.notify()

    def forget_agent(self, member: Member) -> None:
        if member.node.kind is NodeKind.AGENT:
            sent_targets = self._sent_targets.pop(member.node.server.name, {})
            if sent_targets or self._awaited:
                self._changed.notify()

    def _observe_statuses(self, statuses: list[ProcessStatus]) -> None:
        """A stage is recomputed once, when its last replica has answered, so a report costs no full scan."""
        for awaited in self._awaited.values():
            for status in statuses:
                # A replica that has only begun its step has not answered.
                old = awaited.get(status.name)
                if old and replace(old, next_run_state=status.next_run_state) != status:
                    del awaited[status.name]
                    if not awaited or status.state is not ProcessState.RUNNING:
                        self._changed.notify()

    def _advance_partition(self, control: ControlRecord, name: str) -> float | None:
        """Return the deadline of the current stage, if a transition is in progress."""
        partition, participants = control.get_partition(name), self._list_participants(name)
        if partition.finished_sequence == partition.sequence:
            followers = (participant.status.name for participant in participants if participant.is_follower)
            self._send_targets(control, name, dict.fromkeys(followers, partition.target))
            return None
        if name not in self._plans or self._plans[name].sequence != partition.sequence:
            self._plans[name] = TransitionPlan(partition)
        stage = self._plans[name].compute_stage(participants, asyncio.get_running_loop().time())
        self._awaited[name] = stage.awaited
        self._send_targets(control, name, stage.targets)
        self._transitions.report(name, stage.report)
        return stage.deadline

    def _list_participants(self, partition: str) -> list[Participant]:
        participants = []
        for name, process in build_replica_specs(self._membership.spec, self._agents.replicas.values()).items():
            is_follower = find_followed_partition(self._membership.spec, process) == partition
            if is_follower or (process.required and process.partition in (None, partition)):
                participants.append(Participant(process, self._get_status(name), is_follower))
        return participants

    def _get_status(self, name: str) -> ProcessStatus:
        """A transition is in flight from its sending on, although the agent's report of it arrives later."""
        status = self._agents.get_replica_status(name)
        target = self._sent_targets.get(status.server or "", {}).get(name)
        if target is None or status.next_run_state or status.state is not ProcessState.RUNNING:
            return status
        step = plan_transition(status.run_state or ProcessTarget(), target)
        return replace(status, next_run_state=step[1]) if step else status

    def _send_targets(self, control: ControlRecord, partition: str, targets: dict[str, ProcessTarget]) -> None:
        runs = tuple(
            RunDetails(
                run.number, run.settings.run_type, run.start_tick, None if run.stop_tick == MAX_TICK else run.stop_tick
            )
            for run in control.runs.values()
            if run.partition == partition
        )
        updates: defaultdict[str, dict[str, DesiredRunState]] = defaultdict(dict)
        for name, target in targets.items():
            if (replica := self._agents.replicas.get(name)) and self._sent_targets[replica.server].get(name) != target:
                self._sent_targets[replica.server][name] = target
                updates[replica.server][name] = DesiredRunState(partition, target, runs)
        for server, states in updates.items():
            self._agents.send_message(server, RunStateUpdate(states))
