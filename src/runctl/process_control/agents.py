"""The active controller's dealings with agents: it gives them the spec, and keeps their process reports."""

from collections.abc import Callable
from dataclasses import dataclass

from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICAS
from runctl.model.identifiers import NodeKind
from runctl.model.processes import ReplicaRecord, find_followed_partition
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.node.spec_codec import compute_spec_digest, pack_spec
from runctl.protocol.base import Done, Message, Request
from runctl.protocol.processes import (
    GetSpec,
    PackedSpec,
    ProcessReport,
    ProcessState,
    ProcessStatus,
    ReplicaAssignment,
    SpecVersion,
)
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import UnreachableError


@dataclass(eq=False)
class AgentTable:
    _store: TermStore
    _membership: Membership
    _router: Router

    def __post_init__(self) -> None:
        self._version: SpecVersion | None = None
        self._packed_spec: PackedSpec | None = None
        # Both are keyed by server name. A connection is kept until its server has been told of its removal.
        self._statuses: dict[str, dict[str, ProcessStatus]] = {}
        self._connections: dict[str, Connection] = {}
        # By server name: its `ProcessReport.down_times`, on this controller's clock.
        self._down_times: dict[str, dict[str, float]] = {}
        self.replicas: dict[str, ReplicaRecord] = {}
        self.report_listeners: list[Callable[[list[ProcessStatus]], None]] = []
        # Each gets the server's name, and a report that has failures.
        self.failure_listeners: list[Callable[[str, ProcessReport], None]] = []
        replica_view = self._store.mirror.get_view(REPLICAS)
        replica_view.listeners.append(self._index_replica)
        self.replicas.update((record.name, record) for record in replica_view.values.values())
        spec_view = self._store.mirror.get_view(SPEC)
        # The publisher's listener sends the version, so this one must run first.
        spec_view.listeners.insert(0, lambda _key, _old, spec: self._set_spec(spec))
        self._set_spec(spec_view.get())
        self._router.add(GetSpec, self._get_spec)
        self._router.add(ProcessReport, self._record_report)

    def find_agent(self, server: str) -> Member | None:
        return self._membership.members.get(f"{NodeKind.AGENT}-{server}")

    def is_reachable(self, server: str) -> bool:
        agent = self.find_agent(server)
        return agent is not None and agent.is_reachable

    def has_reported(self, server: str) -> bool:
        return server in self._statuses

    def list_reported_replicas(self, server: str) -> list[str]:
        """Unlike `replicas`, this includes those that have moved or been removed and are still stopping."""
        return [name for name, status in self._statuses.get(server, {}).items() if status.kind is NodeKind.DECLARED]

    def send_message(self, server: str, message: Message) -> None:
        if connection := self._connections.get(server):
            connection.send(message)

    async def call_agent(self, server: str, request: Request[Done], timeout_s: float) -> None:
        if (connection := self._connections.get(server)) is None:
            raise UnreachableError(f"the agent of server {server} is not connected")
        await connection.call(request, timeout_s)

    def get_daemon_status(self, node: NodeSpec) -> ProcessStatus:
        return self._get_status(node.name, node.kind, node.server.name, None)

    def get_replica_status(self, name: str) -> ProcessStatus:
        if record := self.replicas.get(name):
            return self._get_status(name, NodeKind.DECLARED, record.server, record.epoch)
        return ProcessStatus(name=name, kind=NodeKind.DECLARED, server=None, state=ProcessState.UNPLACED)

    def get_down_time(self, name: str) -> float:
        """Return since when the placed replica `name` has not run, or the present if its agent has not said."""
        record, now = self.replicas[name], self._membership.clock.time
        status = self._statuses.get(record.server, {}).get(name)
        return self._down_times[record.server].get(name, now) if status and status.epoch == record.epoch else now

    def is_in_target_state(self, name: str) -> bool:
        """Return whether the placed replica `name` has its partition's run state, or does not follow one."""
        partition = find_followed_partition(self._membership.spec, self.replicas[name].process)
        run_state = self.get_replica_status(name).run_state
        return partition is None or run_state == self._store.control.get_partition(partition).target

    def _get_status(self, name: str, kind: NodeKind, server: str, epoch: int | None) -> ProcessStatus:
        agent, status = self.find_agent(server), self._statuses.get(server, {}).get(name)
        is_alive = agent is not None and agent.is_alive
        if is_alive and status and status.epoch == epoch:
            return status
        state = ProcessState.STARTING if is_alive else ProcessState.UNKNOWN
        return ProcessStatus(name=name, kind=kind, server=server, state=state, epoch=epoch)

    def _index_replica(self, _key: str, old: ReplicaRecord | None, new: ReplicaRecord | None) -> None:
        if new:
            self.replicas[new.name] = new
        elif old:
            del self.replicas[old.name]

    def _set_spec(self, spec: ClusterSpec | None) -> None:
        if spec is None:
            return
        self._version = SpecVersion(spec.generation, compute_spec_digest(spec), spec.applied_time)
        self._packed_spec = None
        for server in [server for server in self._connections if server not in spec.servers_by_name]:
            self.send_removal(self._connections.pop(server))
            self._statuses.pop(server, None)
            self._down_times.pop(server, None)

    def send_removal(self, connection: Connection) -> None:
        """Make the agent of a server that has left the spec stop its processes."""
        if self._version:
            connection.send(ReplicaAssignment([]))
            connection.send(self._version)

    def send_spec_version(self, member: Member) -> None:
        if member.node.kind is NodeKind.AGENT and member.connection:
            self._connections[member.node.server.name] = member.connection
            if self._version:
                member.connection.send(self._version)

    def _get_spec(self, _connection: Connection, _request: GetSpec) -> PackedSpec:
        self._packed_spec = self._packed_spec or PackedSpec(pack_spec(self._membership.spec))
        return self._packed_spec

    def _record_report(self, connection: Connection, report: ProcessReport) -> None:
        if member := self._membership.find_member(connection):
            self._statuses[member.node.server.name] = {status.name: status for status in report.processes}
            offset_s = self._membership.clock.time - report.send_time
            down_times = {name: down_time + offset_s for name, down_time in report.down_times.items()}
            self._down_times[member.node.server.name] = down_times
            if report.failures:
                for failure_listener in self.failure_listeners:
                    failure_listener(member.node.server.name, report)
            for listener in self.report_listeners:
                listener(report.processes)
