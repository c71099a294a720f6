"""What every controller, active or standby, knows about the daemons. It is kept in memory only."""

import logging
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Set
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec.structs import replace

from runctl.capacity.writer_rates import WriterRates
from runctl.model.identifiers import CellId, Incarnation, NodeKind
from runctl.model.leases import Writer
from runctl.model.loans import CapacityShare
from runctl.model.spec import CELL_KINDS, ClusterSpec, NodeSpec
from runctl.model.timing import CAPTURE_KINDS, derive_timing
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.cells import DaemonState
from runctl.protocol.membership import Heartbeat, HighWaterMarks, NodeExit, NodeStop, Register, StorageReport
from runctl.reconciliation.servers.detector import ObserverClock, ReadmissionBackoff, SilenceDetector
from runctl.reconciliation.servers.visibility import Visibility, is_silence_widespread
from runctl.transport.connection import Connection
from runctl.transport.errors import UnreachableError

logger = logging.getLogger(__name__)

_get_disk_state = attrgetter("min_priority", "has_room_for_dump", "is_disk_failed", "damaged_logs")


@dataclass(eq=False, slots=True)
class Member:
    node: NodeSpec
    incarnation: Incarnation | None = None
    pid: int | None = None
    is_alive: bool = False
    # Its agent has reported the exit of this incarnation.
    has_exited: bool = False
    # The latest incarnation that went silent with its connection open, as in a power loss, and has no reported exit.
    vanished_incarnation: Incarnation | None = None
    # The latest incarnation that has sent NodeStop.
    stopped_incarnation: Incarnation | None = None
    connection: Connection | None = None
    marks: HighWaterMarks = field(default_factory=HighWaterMarks)
    storage_report: StorageReport | None = None
    heartbeat: Heartbeat | None = None
    last_heartbeat_time: float = 0.0
    # When it was last heard again after it had counted as down.
    return_time: float = 0.0
    # The incarnation of the latest return, and when one last returned that had been silent for the eviction timeout.
    returned_incarnation: Incarnation | None = None
    resume_time: float | None = None
    # In a run controller: what the member's cell last said of it. It is None while that cell has no current summary.
    cell_state: DaemonState | None = None
    past_incarnations: deque[Incarnation | None] = field(default_factory=lambda: deque(maxlen=8))

    @property
    def writer(self) -> Writer | None:
        return None if self.incarnation is None else Writer(self.node.name, self.incarnation)

    @property
    def is_reachable(self) -> bool:
        if self.cell_state:
            return self.cell_state.is_reachable
        return self.is_alive and self.connection is not None and not self.connection.is_closed

    @property
    def is_serving_storage(self) -> bool:
        return self.is_alive and self.storage_report is not None and not self.storage_report.is_disk_failed


class Membership:
    """Times are on `clock`. The api and etcd daemons send no heartbeats, so they are never alive here."""

    def __init__(self, spec: ClusterSpec, cell: CellId | None = None) -> None:
        """With `cell`, the members are that cell's daemons and controllers. Otherwise they are all daemons."""
        self.cell = cell
        self.clock = ObserverClock()
        self.visibility = Visibility()
        self._cut_off_check_time = 0.0
        self.members: dict[str, Member] = {}
        self.readmission_backoffs: defaultdict[str, ReadmissionBackoff] = defaultdict(ReadmissionBackoff)
        # Called when a member registers, returns, fails or restarts, or its disk changes state.
        self.change_listeners: list[Callable[[Member], None]] = []
        # When a member last returned while `is_isolated` was true.
        self.isolation_end_time = 0.0
        self._lag_times: dict[str, float] = {}
        self.writer_rates = WriterRates()
        self._detectors = {kind: SilenceDetector() for kind in NodeKind}
        self._members_by_connection: dict[Connection, Member] = {}
        # cell/foreign_members.py keeps these three current. They are the daemons of other cells that are members too,
        # the storage nodes among them that may take new data, and this cell's part of each shared readout process.
        self.foreign_nodes: Set[str] = frozenset()
        self.borrowed_storage_nodes: Set[str] = frozenset()
        self.shares: dict[str, CapacityShare] = {}
        # The controller keeps this current.
        self.draining_servers: Set[str] = frozenset()
        self.set_spec(spec)

    def set_spec(self, spec: ClusterSpec) -> None:
        self.cluster_spec = spec
        # Unlike `spec`, `home_spec` never has servers of other cells.
        self.spec = self.home_spec = spec if self.cell is None else spec.select_cell(self.cell)
        if self.cell is not None and self.foreign_nodes:
            self.spec = spec.select_cell(self.cell, filter(None, map(spec.nodes_by_name.get, self.foreign_nodes)))
        self.timing = derive_timing(spec)
        nodes = spec.nodes_by_name
        if self.cell is not None:
            daemons = [node for kind in CELL_KINDS for node in self.spec.list_nodes(kind)]
            nodes = {node.name: node for node in (*daemons, *spec.list_controllers(self.cell))}
        self.members = {name: self.members.get(name) or Member(node) for name, node in nodes.items()}
        self._members_by_kind: dict[NodeKind, list[Member]] = {kind: [] for kind in NodeKind}
        self._members_by_server: defaultdict[str, list[Member]] = defaultdict(list)
        for name, member in self.members.items():
            member.node = nodes[name]
            self._members_by_kind[member.node.kind].append(member)
            self._members_by_server[member.node.server.name].append(member)
        data_members = [*self.list_members(NodeKind.READOUT), *self.list_members(NodeKind.STORAGE)]
        # The names of `foreign_nodes`, and of the daemons of the same kind on their servers.
        self.foreign_members = {member.node.name for member in data_members if self.is_foreign(member.node)}
        self._data_server_racks = {member.node.server.name: member.node.server.rack for member in data_members}
        # The server of each member whose heartbeats this controller hears, by the member's name.
        self.alive_nodes = {
            name: member.node.server.name
            for name, member in self.members.items()
            if member.is_alive and not member.cell_state
        }
        # The controllers that compete for the same term as this one, which is among them.
        self.peers = [self.members[node.name] for node in spec.list_controllers(self.cell)]

    @property
    def alive_count(self) -> int:
        """Elections compare it. Foreign members do not count, because each controller releases them at another time."""
        return len(self.alive_nodes) - sum(name in self.alive_nodes for name in self.foreign_members)

    def list_members(self, kind: NodeKind) -> list[Member]:
        return self._members_by_kind[kind]

    def is_foreign(self, node: NodeSpec) -> bool:
        """Return whether `node`, a readout process or storage node, belongs to another cell."""
        return node.server.name not in self.home_spec.servers_by_name

    def list_home_members(self, kind: NodeKind) -> list[Member]:
        return [member for member in self._members_by_kind[kind] if not self.is_foreign(member.node)]

    def list_live_servers(self) -> set[str]:
        return {member.node.server.name for member in self.members.values() if member.is_alive}

    def find_member(self, connection: Connection) -> Member | None:
        return self._members_by_connection.get(connection)

    def find_writer_member(self, writer: Writer | None) -> Member | None:
        return self.members.get(writer.node) if writer else None

    def has_exited(self, writer: Writer | None) -> bool:
        """Return whether `writer` is known to have ended, or has left the configuration."""
        member = self.find_writer_member(writer)
        return not writer or not member or member.has_exited or member.incarnation not in (writer.incarnation, None)

    def has_crashed(self, writer: Writer | None) -> bool:
        """Return whether `writer` has exited by itself: it was not stopped or removed, and its server did not fail."""
        if writer is None or (member := self.find_writer_member(writer)) is None:
            return False
        other_endings = member.vanished_incarnation, member.stopped_incarnation
        return self.has_exited(writer) and writer.incarnation not in other_endings

    def call_member(self, name: str, request: Request[ReplyT], timeout_s: float) -> Awaitable[ReplyT]:
        member = self.members.get(name)
        if member is None or member.connection is None:
            raise UnreachableError(f"{name} has not registered with this controller")
        return member.connection.call(request, timeout_s)

    def is_in_backoff(self, server: str) -> bool:
        return self.readmission_backoffs[server].is_active(self.clock.time)

    def has_lagged(self, server: str) -> bool:
        """Return whether `server` has recently lost a slot for not keeping up, which its heartbeats do not show."""
        return self.clock.time - self._lag_times.get(server, float("-inf")) < self.spec.ring_depth_s

    def record_lag(self, server: str) -> None:
        self._lag_times[server] = self.clock.time
        # Without declared rates nothing is measured, so nothing could end the suspicion.
        if any(slot.dump_bytes_per_s for slot in self.spec.slots):
            for member in self._members_by_server[server]:
                if member.node.kind is NodeKind.READOUT and not self.is_foreign(member.node):
                    self.writer_rates.add_suspect(member.node.name)
        if not self.is_in_backoff(server):
            self.readmission_backoffs[server].record_failure(self.clock.time)
            self.readmission_backoffs[server].record_return(self.clock.time)

    def is_suspected(self, member: Member) -> bool:
        """Servers that fail together can expire a few milliseconds apart, and none should get another's slots."""
        return self.clock.time - member.last_heartbeat_time > self.timing.get_suspicion_timeout(member.node.kind)

    def is_unreliable(self, member: Member) -> bool:
        return self.is_suspected(member) or self.has_lagged(member.node.server.name)

    def is_majority_reachable(self) -> bool:
        """If this is false, it may be this controller that is cut off."""
        # The cells' controllers share the run controllers' servers, and would outnumber the agents of a small cluster.
        kinds = (NodeKind.AGENT,) if self.cell is None else CELL_KINDS
        daemons = (member for kind in kinds for member in self.list_members(kind))
        members = [*self.peers, *(member for member in daemons if member.node.server.name in self._data_server_racks)]
        # A drained server may be switched off, so its silence says nothing about this controller's network.
        suspected = [member for member in members if self.is_suspected(member)]
        drained_count = sum(member.node.server.name in self.draining_servers for member in suspected)
        return 2 * (len(suspected) - drained_count) < len(members) - drained_count

    def is_silence_conclusive(self) -> bool:
        """Return whether a member that is not alive has failed. Otherwise this controller may have missed it."""
        return self.visibility.is_silence_conclusive(self.clock.time)

    def is_state_known(self, member: Member) -> bool:
        """Like `is_silence_conclusive`, for the controller that hears `member`."""
        if self.cell is None and member.node.kind in CELL_KINDS:
            return member.cell_state is not None and member.cell_state.is_silence_conclusive
        return self.is_silence_conclusive()

    def is_cut_off(self) -> bool:
        """Unlike `visibility.is_cut_off`, this scans the members, and is true before any of them has timed out."""
        if self.is_majority_reachable():
            return False
        members = (member for member in self.members.values() if member.is_alive and not self.is_suspected(member))
        heard_servers = {member.node.server.name for member in members}
        off_servers = self.draining_servers - heard_servers
        racks_by_server = {name: rack for name, rack in self._data_server_racks.items() if name not in off_servers}
        return is_silence_widespread(racks_by_server, heard_servers)

    def is_isolated(self) -> bool:
        """Return whether the members that this controller hears are too few to save anything by themselves."""
        racks = {member.node.server.rack for member in self.list_members(NodeKind.STORAGE) if member.is_alive}
        has_writer = any(member.is_alive for member in self.list_members(NodeKind.READOUT))
        return not has_writer or (len(racks) < self.spec.replica_count and not self.is_majority_reachable())

    def is_server_down(self, node: str) -> bool:
        """Return whether every daemon on the server of `node` is silent, while most others are heard."""
        members = self._members_by_server[self.members[node].node.server.name] if node in self.members else []
        silent_time = self.clock.time - self.timing.failure_timeout_s
        return all(member.last_heartbeat_time < silent_time for member in members) and self.is_majority_reachable()

    def record_registration(self, connection: Connection, registration: Register) -> Member | None:
        member = self.members.get(registration.node)
        # Incarnations have no order, so a delayed first message of an ended process displaces the running one.
        if member and not member.is_alive and registration.incarnation in member.past_incarnations:
            member.past_incarnations.remove(registration.incarnation)
        if member is None or not self._adopt_incarnation(member, registration.incarnation):
            connection.close(f"node={registration.node} is not in the spec, or has been restarted")
            return None
        if member.connection and member.connection is not connection:
            self.disconnect_member(member)
        member.connection, member.pid, member.marks = connection, registration.pid, registration.marks
        self._members_by_connection[connection] = member
        connection.keepalive_interval_s = self.timing.keepalive_interval_s
        self._mark_alive(member)
        return member

    def record_heartbeat(self, heartbeat: Heartbeat) -> None:
        member = self.members.get(heartbeat.node)
        if member is None or not self._adopt_incarnation(member, heartbeat.incarnation):
            return
        if member.heartbeat and heartbeat.sequence <= member.heartbeat.sequence:
            return
        member.heartbeat = heartbeat
        self._mark_alive(member)

    def record_exit(self, _: Connection, report: NodeExit) -> None:
        member = self.members.get(report.node)
        if member and member.pid == report.pid and not member.has_exited:
            member.has_exited, member.vanished_incarnation = True, None
            self._mark_failed(member)

    def record_stop(self, connection: Connection, _: NodeStop) -> None:
        if member := self.find_member(connection):
            member.stopped_incarnation = member.incarnation

    def record_storage_report(self, connection: Connection, report: StorageReport) -> None:
        if member := self.find_member(connection):
            # A disk can have logs of several cells, and each repairs its own.
            if report.damaged_logs:
                own_logs = [log for log in report.damaged_logs if self.cluster_spec.find_slot_cell(log[0]) == self.cell]
                report = replace(report, damaged_logs=own_logs)
            old, member.storage_report = member.storage_report, report
            if old is None or _get_disk_state(old) != _get_disk_state(report):
                self.notify_change(member)

    def record_cell_state(self, member: Member, state: DaemonState | None) -> None:
        """Adopt what the controller of its cell observes of `member`, which sends no heartbeats to a run controller."""
        member.cell_state, member.is_alive = state, state is not None and state.is_alive
        if state:
            member.incarnation, member.pid, member.storage_report = state.incarnation, state.pid, state.storage_report
            member.last_heartbeat_time = self.clock.time - state.silence_s

    def expire_silent_members(self) -> None:
        silent_members = []
        for kind, detector in self._detectors.items():
            names = detector.expire_senders(self.clock.time, self.timing.get_failure_timeout(kind))
            silent_members += [self.members[name] for name in names if name in self.members]
        self._update_visibility(has_new_silence=bool(silent_members))
        for member in silent_members:
            if member.is_alive:
                logger.warning("%s went silent", member.node.name)
                if member.is_reachable:
                    member.vanished_incarnation = member.incarnation
                self._mark_failed(member, is_conclusive=self.is_silence_conclusive())

    def notify_change(self, member: Member) -> None:
        for listener in self.change_listeners:
            listener(member)

    def _update_visibility(self, has_new_silence: bool) -> None:
        """The members are scanned only when some time out, at the start, and periodically while they are cut off."""
        visibility, now = self.visibility, self.clock.time
        if has_new_silence or (not self.is_silence_conclusive() and now >= self._cut_off_check_time):
            self._cut_off_check_time = now + self.timing.heartbeat_interval_s
            visibility.is_cut_off = self.is_cut_off()
        visibility.record_check(now, self.clock.latest_stall_s)

    def _adopt_incarnation(self, member: Member, incarnation: Incarnation) -> bool:
        """Return False for a delayed message of a process that has ended."""
        if incarnation == member.incarnation:
            return not member.has_exited
        if incarnation in member.past_incarnations:
            return False
        if member.is_alive:
            self._mark_failed(member)
        self.disconnect_member(member)
        member.past_incarnations.append(member.incarnation)
        member.incarnation, member.has_exited = incarnation, False
        member.pid = member.heartbeat = member.storage_report = None
        return True

    def disconnect_member(self, member: Member) -> None:
        if member.connection:
            del self._members_by_connection[member.connection]
            member.connection.close()
            member.connection = None

    def _mark_alive(self, member: Member) -> None:
        silence_s, member.last_heartbeat_time = self.clock.time - member.last_heartbeat_time, self.clock.time
        self._detectors[member.node.kind].record_heartbeat(member.node.name, member.last_heartbeat_time)
        if not member.is_alive:
            if member.node.kind in CAPTURE_KINDS and self.is_isolated():
                self.isolation_end_time = self.clock.time
            member.is_alive, member.return_time = True, self.clock.time
            if member.returned_incarnation == member.incarnation and silence_s > self.timing.eviction_timeout_s:
                member.resume_time = self.clock.time
            member.returned_incarnation = member.incarnation
            if member.vanished_incarnation == member.incarnation:
                member.vanished_incarnation = None
            self.alive_nodes[member.node.name] = member.node.server.name
            if member.node.kind is NodeKind.READOUT:
                self.readmission_backoffs[member.node.server.name].record_return(self.clock.time)
            self.notify_change(member)

    def _mark_failed(self, member: Member, is_conclusive: bool = True) -> None:
        self.alive_nodes.pop(member.node.name, None)
        member.is_alive = False
        if member.node.kind is NodeKind.READOUT and is_conclusive:
            self.readmission_backoffs[member.node.server.name].record_failure(self.clock.time)
        self.notify_change(member)
