"""The drain reconciler: starts requested drains when it is safe, and says when a server can be rebooted.

Once a server is in `Directives.draining_servers`, each other reconciler moves its own work away.
"""

import logging
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from runctl.controller.context import ActiveContext
from runctl.controller.health import list_live_servers
from runctl.controller.processes.placement import describe_pinned_replicas, list_pinned_replicas
from runctl.controller.servers.storage_nodes import list_storage_nodes
from runctl.controller.slots.capacity import CapacitySnapshot, list_owned_slots
from runctl.controller.slots.placement import place_slots
from runctl.controller.storage.replication import count_writable_domains
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.processes import ReplicaRecord
from runctl.model.spec import compute_quorum, iterate_server_nodes, list_server_nodes
from runctl.node.signals import Signal
from runctl.protocol.maintenance import CheckDrain, DrainState, DrainStatus, GetDrainStatus
from runctl.runs.tables import CONTROL
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

SCAN_INTERVAL_S = 0.5
MIRROR_TIMEOUT_S = 1.0


def list_hazards(context: ActiveContext, server_name: str, other_servers: Collection[str]) -> Iterator[str]:
    """Yield what would fail without `server_name`, given that `other_servers` are drained too."""
    removed_servers = {server_name, *other_servers}
    yield from _list_readout_hazards(context, server_name, removed_servers)
    nodes = list_server_nodes(context.spec.servers_by_name[server_name], NodeKind.STORAGE)
    if any(context.membership.members[node.name].is_serving_storage for node in nodes):
        yield from _list_storage_hazards(context, removed_servers)
    yield from list_quorum_hazards(context, server_name, removed_servers)
    for process, names in list_pinned_replicas(
        context.spec, _list_live_replicas(context, server_name), removed_servers
    ):
        if process.required:
            yield describe_pinned_replicas(names)


def _list_live_replicas(context: ActiveContext, server_name: str) -> list[ReplicaRecord]:
    replicas = context.mirror.get_view(REPLICAS).values.values() if server_name in list_live_servers(context) else ()
    return [replica for replica in replicas if replica.server == server_name]


def list_quorum_hazards(context: ActiveContext, server_name: str, removed_servers: Collection[str]) -> Iterator[str]:
    server = context.spec.servers_by_name[server_name]
    controllers = context.membership.list_members(NodeKind.CONTROLLER)
    working_servers = {
        NodeKind.ETCD: set(context.store.list_voting_servers()) if NodeKind.ETCD in server.roles else set(),
        NodeKind.CONTROLLER: {member.node.server.name for member in controllers if member.is_alive},
        NodeKind.API: list_live_servers(context),
    }
    for kind, servers in working_servers.items():
        members = context.membership.list_members(kind)
        remaining_count = sum(member.node.server.name in servers.difference(removed_servers) for member in members)
        required_count = compute_quorum(len(members)) if kind is NodeKind.ETCD else 1
        if kind in server.roles and remaining_count < required_count:
            yield f"{remaining_count} of {len(members)} {kind} servers would remain; the minimum is {required_count}"


def _list_readout_hazards(context: ActiveContext, server_name: str, removed_servers: set[str]) -> Iterator[str]:
    owners = {
        slot: member.node.server.name
        for member in context.membership.list_members(NodeKind.READOUT)
        if member.node.server.name in removed_servers
        for slot in list_owned_slots(context.slots, member)
        if slot in context.spec.slots_by_id
    }
    if server_name in owners.values():
        snapshot = CapacitySnapshot(
            context.slots,
            context.progress,
            context.membership,
            {*removed_servers, *context.directives.draining_servers},
        )
        candidates = list(snapshot.candidates.values())
        placement = place_slots([snapshot.build_load(slot) for slot in owners], candidates)
        if unplaced := [slot for slot in owners if slot not in placement]:
            yield f"no other server has capacity for slots {format_slots(unplaced)}"


def _list_storage_hazards(context: ActiveContext, removed_servers: set[str]) -> Iterator[str]:
    members = context.membership.list_members(NodeKind.STORAGE)
    removed_nodes = {member.node.name for member in members if member.node.server.name in removed_servers}
    domain_count = count_writable_domains(
        node for node in list_storage_nodes(context.membership, context.directives) if node.name not in removed_nodes
    )
    if domain_count < context.spec.replica_count:
        yield f"storage would remain in {domain_count} racks, and replica_count is {context.spec.replica_count}"
    moved_bytes = available_bytes = 0
    for member in members:
        if (report := member.storage_report) and member.node.name in removed_nodes:
            moved_bytes += report.backlog_bytes
        elif report and member.is_serving_storage:
            available_bytes += max(0, report.free_bytes - report.dump_reserve_bytes)
    if moved_bytes > available_bytes:
        yield f"{moved_bytes} bytes must be copied, and the other storage nodes have {available_bytes} bytes available"


class DrainReconciler:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._control = context.mirror.get_view(CONTROL)
        self._directives = context.mirror.get_view(DIRECTIVES)
        self._changed = Signal()
        self._directives.listeners.append(self._changed.notify)
        context.drain_blocker_sources.append(self._list_role_blockers)
        context.router.add(CheckDrain, self._check_drain)
        context.router.add(GetDrainStatus, self._get_status)

    async def run(self) -> None:
        context = self._context
        while True:
            await self._changed.wait(SCAN_INTERVAL_S)
            for server in context.directives.pending_drains:
                is_requested = server in context.directives.pending_drains and server in context.spec.servers_by_name
                if is_requested and not self._list_start_blockers(server):
                    await self._start_drain(server)
            draining_servers = context.directives.draining_servers
            if context.store.get_leader_server() in draining_servers:
                try:
                    await context.store.transfer_leadership(draining_servers)
                except StoreUnavailableError as error:
                    logger.warning("cannot move the etcd leader away from servers=%s: %s", draining_servers, error)

    async def _start_drain(self, server: str) -> None:
        context, old = self._context, self._context.directives
        pending_drains = tuple(name for name in old.pending_drains if name != server)
        new = replace(old, pending_drains=pending_drains, draining_servers=(*old.draining_servers, server))
        # Comparing the control record makes a drain lose a race with an alert.
        key = DIRECTIVES.build_key()
        compares = {key: self._directives.get_revision(), CONTROL.build_key(): self._control.get_revision()}
        if (await context.commit(Transaction(compares, {key: DIRECTIVES.encode(new)}))).outcome is Outcome.APPLIED:
            context.record_event("drain_started", f"server {server} is giving up its work", servers=(server,))

    def _list_start_blockers(self, server: str) -> list[str]:
        if self._context.control.is_dump_in_progress:
            return ["a dump is in progress"]
        return list(list_hazards(self._context, server, self._context.directives.draining_servers))

    def _list_role_blockers(self, server: str) -> Iterator[str]:
        context = self._context
        nodes = iterate_server_nodes(context.spec.servers_by_name[server])
        if slots := [slot for node in nodes for slot in context.slots.slots_by_node.get(node.name, ())]:
            yield f"it owns or stands by for slots {format_slots(slots)}"
        if context.node.node.server.name == server:
            yield "it runs the active controller"
        if context.store.get_leader_server() == server:
            yield "it runs the etcd leader"
        # Another server may have failed since the drain began.
        yield from list_quorum_hazards(context, server, context.directives.draining_servers)

    def _require_server(self, server: str) -> None:
        if server not in self._context.spec.servers_by_name:
            raise RefusedError(f"server {server!r} is not in the configuration", "not_found")

    def _check_drain(self, _: Connection, request: CheckDrain) -> None:
        self._require_server(request.server)
        if hazards := list(list_hazards(self._context, request.server, request.other_servers)):
            raise RefusedError(
                f"draining server {request.server} is unsafe: {'; '.join(hazards)}; restore or undrain other servers"
            )

    async def _get_status(self, _: Connection, request: GetDrainStatus) -> DrainStatus:
        if not await self._context.mirror.wait_for_revision(request.directives_revision, MIRROR_TIMEOUT_S):
            raise RefusedError("the controller has not caught up with etcd; try again", "unavailable")
        server, directives = request.server, self._context.directives
        self._require_server(server)
        if server in directives.pending_drains:
            return DrainStatus(server, DrainState.PENDING, self._list_start_blockers(server))
        if server not in directives.draining_servers:
            return DrainStatus(server, DrainState.IN_SERVICE, [])
        blockers = self._context.list_drain_blockers(server)
        names = sorted(replica.name for replica in _list_live_replicas(self._context, server))
        return DrainStatus(server, DrainState.DRAINING if blockers else DrainState.DRAINED, blockers, names)
