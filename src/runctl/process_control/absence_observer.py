"""Gives the absence tracker each change in the state of a required replica, with its detector time."""

import asyncio
import re
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICAS
from runctl.frontend.clock import DetectorClock
from runctl.model.control import ProcessAbsence
from runctl.model.identifiers import NodeKind
from runctl.model.processes import ReplicaRecord
from runctl.model.ticks import Tick, to_ticks
from runctl.process_control.agents import AgentTable
from runctl.process_control.lost_servers import is_responsive
from runctl.process_control.transition_reports import TransitionReports
from runctl.protocol.processes import FailureReport, ProcessState, ProcessStatus
from runctl.reconciliation.outages import OutageRecorder
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.absences import MAX_ABSENCE_COUNT, AbsenceTracker, ReplicaObservation, list_requirements
from runctl.runs.change import ControlChange

# It joins the time before this process started to the absence that the process has observed itself.
PROCESS_START_MARGIN_S = 0.1


@dataclass(eq=False)
class AbsenceObserver:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock
    _transitions: TransitionReports
    _agents: AgentTable
    _control_plane_outages: OutageRecorder

    def __post_init__(self) -> None:
        self._tracker = AbsenceTracker()
        self._loop = asyncio.get_running_loop()
        # The detector clock minus the monotonic clock. Reading the former for each report would cost too much.
        self._clock_offset: int | None = None
        self._needs_scan = True
        # The replicas at the start of this term, until their agents have had the time to be heard.
        self._initial_replicas = list(self._agents.replicas.values())
        # Their ticks are still those of the monotonic clock.
        self._outages: deque[ProcessAbsence] = deque(maxlen=MAX_ABSENCE_COUNT + 1)
        self._agents.report_listeners.append(
            lambda statuses: self._observe_replicas(status.name for status in statuses)
        )
        self._membership.change_listeners.append(self._check_member)
        self._store.mirror.get_view(SPEC).listeners.append(self._request_scan)
        self._store.mirror.get_view(REPLICAS).listeners.append(self._observe_placement)
        self._transitions.run_updaters.append(self._update_runs)

    def observe_failure(self, failure: FailureReport, send_time: float) -> None:
        if self._needs_scan or failure.name in self._tracker.requirements:
            offset_s = self._loop.time() - send_time
            start_tick, end_tick = (
                Tick(to_ticks(time + offset_s)) for time in (failure.start_time, failure.recovery_time or send_time)
            )
            self._outages.append(ProcessAbsence(failure.name, start_tick, end_tick, _omit_output(failure.cause)))

    def _request_scan(self, *_: object) -> None:
        self._needs_scan = True

    def _observe_placement(self, _key: str, old: ReplicaRecord | None, _new: ReplicaRecord | None) -> None:
        """A replica leaves a lost server before the agent there times out, so its state may never be `unknown`."""
        self._needs_scan = True
        if old is None or old.name not in self._tracker.requirements or self._clock_offset is None:
            return
        membership, agent = self._membership, self._agents.find_agent(old.server)
        if agent and not is_responsive(membership, agent):
            time = self._loop.time() - membership.clock.compute_elapsed_time(agent.last_heartbeat_time)
            status = ProcessStatus(name=old.name, kind=NodeKind.DECLARED, server=old.server, state=ProcessState.UNKNOWN)
            tick = Tick(self._clock_offset + to_ticks(time))
            self._tracker.add_observation(old.name, ReplicaObservation(tick, describe_absence(status)))

    def _check_member(self, member: Member) -> None:
        self._needs_scan |= member.node.kind is NodeKind.AGENT

    def _update_runs(self, change: ControlChange) -> None:
        if (present_tick := self._clock.get_confirmed_tick()) is None:
            return
        self._clock_offset = present_tick - to_ticks(self._loop.time())
        if self._needs_scan:
            self._needs_scan = False
            self._tracker.set_requirements(list_requirements(change.spec, self._agents.replicas.values()))
            self._observe_replicas(self._tracker.requirements)
        while self._outages:
            outage = self._outages.popleft()
            start_tick, end_tick = (Tick(tick + self._clock_offset) for tick in (outage.start_tick, outage.end_tick))
            # The margin joins the outage to the observation that the same report has made.
            self._tracker.add_outage(
                replace(outage, start_tick=start_tick, end_tick=Tick(end_tick + change.spec.grid_ticks))
            )
        self._observe_unheard_agents(present_tick)
        self._tracker.update_runs(change, present_tick)

    def _observe_unheard_agents(self, present_tick: Tick) -> None:
        """An agent that this process has never heard may have been silent since the previous term."""
        clock, start_tick = self._membership.clock, self._control_plane_outages.previous_term_tick
        if start_tick is None or not self._initial_replicas:
            return
        end_tick = Tick(present_tick - to_ticks(clock.compute_elapsed_time(0.0) - PROCESS_START_MARGIN_S))
        unheard = [
            replica
            for replica in self._initial_replicas
            if (agent := self._agents.find_agent(replica.server))
            and agent.incarnation is None
            and start_tick < end_tick
        ]
        self._initial_replicas = []
        for replica in unheard:
            is_replaced = self._agents.replicas.get(replica.name) != replica
            if is_replaced or clock.time > self._membership.timing.agent_timeout_s:
                status = ProcessStatus(
                    name=replica.name, kind=NodeKind.DECLARED, server=replica.server, state=ProcessState.UNKNOWN
                )
                self._tracker.add_outage(ProcessAbsence(replica.name, start_tick, end_tick, describe_absence(status)))
            else:
                self._initial_replicas.append(replica)

    def _observe_replicas(self, names: Iterable[str]) -> None:
        if self._clock_offset is None:
            return
        for name in filter(self._tracker.requirements.__contains__, names):
            status, time = self._agents.get_replica_status(name), self._loop.time()
            if status.server and (agent := self._agents.find_agent(status.server)):
                if status.state is ProcessState.UNKNOWN:
                    time -= self._membership.clock.compute_elapsed_time(agent.last_heartbeat_time)
                elif not self._agents.has_reported(status.server):
                    continue
            run_number = status.run_state.run_number if status.run_state else None
            tick = Tick(self._clock_offset + to_ticks(time))
            self._tracker.add_observation(name, ReplicaObservation(tick, describe_absence(status), run_number))


def _omit_output(cause: str) -> str:
    """A process's output can hold secrets, and the schedule, which has the open runs, is sent unencrypted."""
    return re.sub(r"(exited with code \d+): .*", r"\1", cause, flags=re.DOTALL)


def describe_absence(status: ProcessStatus) -> str:
    """Return why the replica does not take part in a run, or an empty string."""
    causes = {
        ProcessState.RUNNING: "",
        ProcessState.STARTING: "it was not ready",
        ProcessState.STOPPING: "it was being restarted",
        ProcessState.UNPLACED: "it had no server",
        ProcessState.UNKNOWN: f"its state was unknown, because the agent of server {status.server} was unreachable",
    }
    return causes.get(status.state, _omit_output(status.last_error) or "it failed")
