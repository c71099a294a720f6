"""The rolling software restart: one rack at a time, and within a rack one kind of process at a time.

A step records the PIDs that it replaces before it acts, and agents restart a process only if it still has that PID.
So the successor of a controller, which the restart itself replaces, repeats no restart and skips none.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.members import fetch_member_reports
from runctl.etcd.process_tables import RESTART
from runctl.etcd.store import Transaction
from runctl.maintenance.run.hazards import DrainHazards
from runctl.maintenance.run.rolling_reboot import RebootSteps
from runctl.model.formatting import format_count
from runctl.model.health import format_names
from runctl.model.identifiers import NodeKind
from runctl.model.processes import RESTART_ORDER, RestartRecord
from runctl.model.spec import NodeSpec, compute_quorum
from runctl.node.signals import Signal
from runctl.process_control.agents import AgentTable
from runctl.protocol.processes import ProcessState, ProcessStatus, RestartAgent, RestartProcess
from runctl.protocol.queries import GetSlots, MoveSlots, RebalanceSlots
from runctl.protocol.store_members import MemberState
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

SCAN_INTERVAL_S = 0.1
MOVE_TIMEOUT_S = 5.0


@dataclass(eq=False)
class RestartReconciler:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _node: NodeSpec
    _network: Network
    _hazards: DrainHazards
    _list_drain_blockers: Callable[[str], list[str]]
    _agents: AgentTable
    _may_have_dump: Callable[[], Awaitable[bool]]

    def __post_init__(self) -> None:
        self._peers = PeerPool(self._network)
        self._view = self._store.mirror.get_view(RESTART)
        self._reboot = RebootSteps(
            self._store,
            self._membership,
            self._hazards,
            self._cells,
            self._list_drain_blockers,
            self._agents,
            self._is_serving,
            self._may_have_dump,
        )
        self._changed = Signal()
        self._view.listeners.append(self._changed.notify)

    async def run(self) -> None:
        with contextlib.closing(self._peers):
            while True:
                record, revision = self._view.get(), self._view.get_revision()
                if record is None or record.state != "running":
                    await self._changed.wait()
                    continue
                advance = self._reboot.advance_reboot if record.is_reboot else self._advance_restart
                if (updated := await advance(record)) != record:
                    await self._commit_record(record, updated, revision)
                await self._changed.wait(SCAN_INTERVAL_S)

    async def _commit_record(self, old: RestartRecord, record: RestartRecord, revision: int) -> None:
        if not record.remaining_racks:
            await self._request_moves(RebalanceSlots(record.operator))
        key = RESTART.build_key()
        compares, puts = {key: revision}, {key: RESTART.encode(record)}
        if record.drained_servers != old.drained_servers:
            directives = self._store.directives.remove_drains(old.drained_servers + record.drained_servers)
            directives = replace(directives, pending_drains=directives.pending_drains + record.drained_servers)
            compares[DIRECTIVES.build_key()] = self._store.mirror.get_view(DIRECTIVES).get_revision()
            puts[DIRECTIVES.build_key()] = DIRECTIVES.encode(directives)
        if record.failure:
            puts |= self._store.build_event_put("restart_failed", f"the rolling reboot has failed: {record.failure}")
        elif old.batch and not record.batch:
            message = f"servers {format_names(old.batch)} have rebooted"
            puts |= self._store.build_event_put("servers_rebooted", message, servers=old.batch)
        elif not record.remaining_racks:
            noun = "reboot" if record.is_reboot else "restart"
            message = f"the rolling {noun} has finished; skipped servers: {format_names(record.skipped_servers)}"
            puts |= self._store.build_event_put("restart_finished", message)
        await self._store.commit(Transaction(compares, puts))

    async def _advance_restart(self, record: RestartRecord) -> RestartRecord:
        rack, kind = record.remaining_racks[0], record.kind
        servers = [server.name for server in self._membership.spec.servers if server.rack == rack]
        if blocker := await self._find_blocker(kind, servers):
            return replace(record, waiting_for=blocker)
        if record.old_instances is None:
            return await self._begin_step(record, servers)
        statuses = {status.name: status for status in self._list_statuses(kind, servers)}
        unfinished: dict[str, str] = {}
        for name, old_instance in record.old_instances.items():
            status = statuses.get(name)
            if status is None or (
                self._get_instance(status) != old_instance and await self._is_settled(status, record)
            ):
                continue
            # The replicas of one declared process restart one after another.
            group = self._agents.replicas[name].process.name if name in self._agents.replicas else name
            if unfinished.setdefault(group, name) == name and self._get_instance(status) == old_instance:
                request = RestartAgent() if kind is NodeKind.AGENT else RestartProcess(name, old_instance)
                self._agents.send_message(str(status.server), request)
        if unfinished:
            return replace(record, waiting_for=f"{format_names(list(unfinished.values()))} to restart")
        if kind is NodeKind.STORAGE and record.old_instances:
            # Writers must have reported on the new boot IDs before the next step judges their slots.
            await asyncio.sleep(2 * self._membership.timing.progress_interval_s)
        next_index = (RESTART_ORDER.index(kind) + 1) % len(RESTART_ORDER)
        racks = record.remaining_racks if next_index else record.remaining_racks[1:]
        return replace(record, remaining_racks=racks, kind=RESTART_ORDER[next_index], old_instances=None)

    async def _begin_step(self, record: RestartRecord, servers: list[str]) -> RestartRecord:
        skipped_servers = record.skipped_servers
        if record.kind is NodeKind.AGENT:
            skipped_servers += tuple(server for server in servers if not self._agents.is_reachable(server))
        statuses = self._list_statuses(record.kind, [server for server in servers if server not in skipped_servers])
        if unknown := [status.name for status in statuses if status.state is ProcessState.UNKNOWN]:
            return replace(record, waiting_for=f"the agents of {format_names(unknown)}")
        if record.kind is NodeKind.READOUT:
            try:
                reply = await self._cells.client.get_slots(GetSlots(), MOVE_TIMEOUT_S)
            except TransportError:
                return replace(record, waiting_for="an active controller in every cell")
            names = {status.name for status in statuses}
            slots = [slot.slot for slot in reply.slots if slot.process in names]
            # Without spare capacity the slots stay, and the ring covers the milliseconds of their owner's restart.
            await self._request_moves(MoveSlots(slots, None, record.operator, excluded_servers=servers))
        instances = {status.name: instance for status in statuses if (instance := self._get_instance(status))}
        broken = tuple([status.name for status in statuses if not await self._is_serving(status)])
        return replace(record, old_instances=instances, broken_processes=broken, skipped_servers=skipped_servers)

    async def _is_settled(self, status: ProcessStatus, record: RestartRecord) -> bool:
        """Return whether the restarted process works, or did not work before its restart either."""
        if await self._is_serving(status):
            return True
        if status.name not in record.broken_processes or status.state is ProcessState.UNKNOWN:
            return False
        if replica := self._agents.replicas.get(status.name):
            # It may only have been starting, and the next replica must not stop before this one is ready.
            down_s = self._membership.clock.time - self._agents.get_down_time(status.name)
            timeouts_s = {process.name: process.ready_timeout_s for process in self._membership.spec.processes}
            return down_s > timeouts_s.get(replica.process.name, 0)
        return status.pid is not None or status.state is ProcessState.BACKOFF

    async def _request_moves(self, request: MoveSlots | RebalanceSlots) -> None:
        try:
            await self._cells.client.move_slots(request, MOVE_TIMEOUT_S)
        except TransportError as error:
            logger.info("the rolling restart moved no slots: %s", error)

    def _list_statuses(self, kind: NodeKind, servers: list[str]) -> list[ProcessStatus]:
        if kind is NodeKind.DECLARED:
            # A front-end receives nothing while it restarts, so only an operator may choose the moment.
            replicas = [replica for replica in self._agents.replicas.values() if not replica.process.is_frontend]
            names = sorted(replica.name for replica in replicas if replica.server in servers)
            return [self._agents.get_replica_status(name) for name in names]
        nodes = self._membership.spec.list_nodes(kind)
        return [self._agents.get_daemon_status(node) for node in nodes if node.server.name in servers]

    def _get_instance(self, status: ProcessStatus) -> int | None:
        """An agent keeps its PID when it executes itself again, so its incarnation stands for it."""
        is_agent = status.kind is NodeKind.AGENT
        return self._membership.members[status.name].incarnation if is_agent else status.pid

    async def _is_serving(self, status: ProcessStatus) -> bool:
        if status.kind is NodeKind.AGENT:
            return self._agents.is_reachable(str(status.server))
        member = self._membership.members.get(status.name)
        if status.state is not ProcessState.RUNNING or member is None or status.kind is NodeKind.API:
            return status.state is ProcessState.RUNNING
        if status.kind is NodeKind.ETCD:
            reports = await fetch_member_reports(self._peers, [member.node.server])
            return any(report.state is MemberState.VOTER for report in reports)
        if status.kind is NodeKind.STORAGE and not member.is_serving_storage:
            return False
        # Controllers send heartbeats, but do not register.
        return member.is_alive and (status.kind is NodeKind.CONTROLLER or member.pid == status.pid)

    async def _find_blocker(self, kind: NodeKind, servers: list[str]) -> str | None:
        if await self._may_have_dump():
            return "the end of the dump in progress"
        if any(self._agents.is_reachable(server) and not self._agents.has_reported(server) for server in servers):
            return "the agents' reports"
        affects_capture = kind in (NodeKind.AGENT, NodeKind.READOUT, NodeKind.STORAGE)
        if affects_capture and (cause := await self._cells.find_missing_redundancy()):
            return cause
        nodes = self._membership.spec.list_nodes(kind)
        others = [node for node in nodes if node.server.name not in servers]
        if len(others) == len(nodes):
            return None
        # A cluster that is declared without redundancy accepts a short outage.
        required_count = min(self._count_required_racks(kind, nodes), len({node.server.rack for node in others}))
        serving_racks: set[str] = set()
        for node in others:
            if len(serving_racks) < required_count and await self._is_serving(self._agents.get_daemon_status(node)):
                serving_racks.add(node.server.rack)
        if len(serving_racks) >= required_count:
            return None
        return f"{kind} to be serving in {format_count(required_count, 'other rack')}"

    def _count_required_racks(self, kind: NodeKind, nodes: list[NodeSpec]) -> int:
        counts = {
            NodeKind.ETCD: compute_quorum(len(nodes)),
            NodeKind.STORAGE: self._membership.spec.replica_count,
            NodeKind.CONTROLLER: 1,
            NodeKind.API: 1,
        }
        return counts.get(kind, 0)
