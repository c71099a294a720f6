"""Says what would fail if servers were drained, and what redundancy would be lost."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from runctl.capacity.forecast import RackLoss, find_worst_rack_loss
from runctl.etcd.process_tables import REPLICAS
from runctl.model.formatting import format_bytes, format_count
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.processes import ReplicaRecord
from runctl.model.spec import NodeSpec, compute_quorum
from runctl.process_control.agents import AgentTable
from runctl.process_control.placement import describe_pinned_replicas, list_pinned_replicas
from runctl.protocol.capacity import GetFailedReadouts
from runctl.protocol.cells import DrainCapacity, GetDrainCapacity
from runctl.protocol.processes import ProcessState
from runctl.reconciliation.cells import CELL_CALL_TIMEOUT_S, CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.exclusions import collect_fully_excluded_slots
from runctl.transport.errors import TransportError


class _Service(NamedTuple):
    kind: NodeKind
    server_count: int
    min_count: int
    # The rack of each server that would still work.
    remaining_racks: list[str]

    def describe_remainder(self) -> str:
        return f"{len(self.remaining_racks)} of {self.server_count} {self.kind} servers would remain"


def _list_storage_hazards(cells: Sequence[DrainCapacity], replica_count: int) -> Iterator[str]:
    racks = {rack for cell in cells for rack in cell.storage_racks}
    if len(racks) < replica_count:
        yield f"storage would remain in {format_count(len(racks), 'rack')}, and replica_count is {replica_count}"
    moved_bytes, spare_bytes = sum(cell.moved_bytes for cell in cells), sum(cell.spare_bytes for cell in cells)
    if moved_bytes > spare_bytes:
        yield (
            f"{format_bytes(moved_bytes)} must be copied, "
            f"and the other storage nodes have {format_bytes(spare_bytes)} available"
        )


@dataclass(eq=False)
class DrainHazards:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _agents: AgentTable

    def __post_init__(self) -> None:
        # The latest arguments and result of `find_worst_rack_loss`. A drain's status is polled.
        self._rack_loss: tuple[object, RackLoss | None] = None, None

    async def list_hazards(self, server_name: str, other_servers: Collection[str]) -> list[str]:
        """Return what would fail without `server_name`, given that `other_servers` are drained too."""
        spec, removed_servers = self._membership.spec, {server_name, *other_servers}
        hazards = list(self.list_quorum_hazards(server_name, removed_servers))
        for process, names in list_pinned_replicas(spec, self.list_live_replicas(server_name), removed_servers):
            if process.required:
                hazards.append(describe_pinned_replicas(names))
        excluded_slots = collect_fully_excluded_slots(self._store.control.exclusions)
        hosted_slots = {slot.slot for slot in spec.slots if slot.frontend_server == server_name}
        if ring_slots := hosted_slots.difference(excluded_slots):
            hazards.append(f"the rings of slots {format_slots(ring_slots)} are in its memory (exclude those slots)")
        if server_name not in spec.cells_by_server:
            return hazards
        try:
            return [*await self._list_capacity_hazards(server_name, sorted(removed_servers)), *hazards]
        except TransportError as error:
            return [str(error), *hazards]

    async def _list_capacity_hazards(self, server_name: str, removed_servers: list[str]) -> list[str]:
        """Any cell may use the server, and a cell that it leaves short borrows, so all cells count."""
        spec, hazards = self._membership.spec, []
        replies = await self._fetch_capacities(removed_servers)
        slots = await self._list_unplaced_slots(removed_servers, replies)
        # A server without slots may have the room that the other drains need.
        if slots and not any(server_name in reply.owner_servers for reply in replies):
            other_servers = [name for name in removed_servers if name != server_name]
            other_slots = await self._list_unplaced_slots(other_servers, await self._fetch_capacities(other_servers))
            slots = slots if len(slots) > len(other_slots) else []
        if slots:
            hazards.append(f"no other server has capacity for slots {format_slots(slots)}")
        if any(server_name in reply.storage_servers for reply in replies):
            hazards += _list_storage_hazards(replies, spec.replica_count)
        return hazards

    async def _fetch_capacities(self, removed_servers: list[str]) -> list[DrainCapacity]:
        request = GetDrainCapacity(removed_servers)
        return await asyncio.gather(*(self._cells.call_cell(cell, request) for cell in self._membership.spec.cell_ids))

    async def _list_unplaced_slots(self, removed_servers: list[str], replies: list[DrainCapacity]) -> list[SlotId]:
        """Return the slots of `replies` that fit neither in their own cell nor in one that could lend."""
        slots = [slot for reply in replies for slot in reply.unplaced_slots]
        for cell, reply in zip(self._membership.spec.cell_ids, replies, strict=True):
            if slots and not reply.unplaced_slots:
                slots = (await self._cells.call_cell(cell, GetDrainCapacity(removed_servers, slots))).unplaced_slots
        return slots

    def list_live_replicas(self, server_name: str) -> list[ReplicaRecord]:
        is_live = server_name in self._membership.list_live_servers()
        replicas = self._store.mirror.get_view(REPLICAS).values.values() if is_live else ()
        return [replica for replica in replicas if replica.server == server_name]

    def list_quorum_hazards(self, server_name: str, removed_servers: Collection[str]) -> Iterator[str]:
        for service in self._list_services(server_name, removed_servers):
            if len(service.remaining_racks) < service.min_count:
                yield f"{service.describe_remainder()}; the minimum is {service.min_count}"

    async def list_warnings(self, server_name: str, other_servers: Collection[str]) -> AsyncIterator[str]:
        """Yield each further failure that the cluster would not absorb without `server_name` and `other_servers`."""
        spec, removed_servers = self._membership.spec, {server_name, *other_servers}
        roles = spec.servers_by_name[server_name].roles
        for service in self._list_services(server_name, removed_servers):
            largest_rack_count = max(Counter(service.remaining_racks).values(), default=0)
            if len(service.remaining_racks) - largest_rack_count < service.min_count:
                yield f"{service.describe_remainder()}, so one more failure could stop {service.kind}"
        storage_racks = {
            member.node.server.rack
            for member in self._membership.list_members(NodeKind.STORAGE)
            if member.is_serving_storage and member.node.server.name not in removed_servers
        }
        if NodeKind.STORAGE in roles and len(storage_racks) <= spec.replica_count:
            racks = format_count(len(storage_racks), "rack")
            yield f"storage would remain in {racks}, so losing one would stop capture"
        if spec.servers_by_name[server_name].slot_capacity and (
            loss := await self._find_worst_rack_loss(removed_servers)
        ):
            slots = format_count(len(loss.unplaced_slots), "slot")
            yield f"losing rack {loss.rack} would leave no capacity for {slots}"
        if NodeKind.ARCHIVER in roles:
            archivers = self._membership.list_members(NodeKind.ARCHIVER)
            servers = {member.node.server.name for member in archivers if member.is_alive} - removed_servers
            if len(servers) < spec.replica_count:
                remainder = format_count(len(servers), "archive server")
                yield f"{remainder} would remain, and replica_count is {spec.replica_count}"

    async def _find_worst_rack_loss(self, removed_servers: set[str]) -> RackLoss | None:
        spec = self._membership.spec
        cells = self._cells.list_current_summaries()
        replies = await self._cells.client.call_available_cells(cells, GetFailedReadouts(), CELL_CALL_TIMEOUT_S)
        unavailable = removed_servers.union(
            spec.servers_by_name.keys() - self._membership.list_live_servers(),
            *(reply.nodes for reply in replies.values()),
        )
        arguments = spec, unavailable, collect_fully_excluded_slots(self._store.control.exclusions)
        if arguments != self._rack_loss[0]:
            self._rack_loss = arguments, await asyncio.to_thread(find_worst_rack_loss, *arguments)
        return self._rack_loss[1]

    def list_working_api_nodes(self) -> list[NodeSpec]:
        """Until an agent has reported in this term, only its server's heartbeats are known."""
        agents, live_servers = self._agents, self._membership.list_live_servers()
        return [
            node
            for node in self._membership.spec.list_nodes(NodeKind.API)
            if agents.get_daemon_status(node).state is ProcessState.RUNNING
            or (node.server.name in live_servers and not agents.has_reported(node.server.name))
        ]

    def _list_services(self, server_name: str, removed_servers: Collection[str]) -> Iterator[_Service]:
        """Yield the control plane's services that `server_name` has a role in."""
        roles = self._membership.spec.servers_by_name[server_name].roles
        controllers = self._membership.peers
        working_servers = {
            NodeKind.ETCD: set(self._store.etcd.list_voting_servers()) if NodeKind.ETCD in roles else set(),
            NodeKind.CONTROLLER: {member.node.server.name for member in controllers if member.is_alive},
            NodeKind.API: {node.server.name for node in self.list_working_api_nodes()},
        }
        for kind, names in working_servers.items():
            if kind in roles:
                servers = [server for server in self._membership.spec.servers if kind in server.roles]
                remaining_names = names.difference(removed_servers)
                racks = [server.rack for server in servers if server.name in remaining_names]
                yield _Service(kind, len(servers), compute_quorum(len(servers)) if kind is NodeKind.ETCD else 1, racks)
