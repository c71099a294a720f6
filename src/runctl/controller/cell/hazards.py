"""Says what would fail in this cell if servers were drained, and which slots a draining server still has."""

from collections.abc import Iterator
from dataclasses import dataclass

from runctl.controller.servers.membership import Membership
from runctl.controller.servers.storage_nodes import list_storage_nodes
from runctl.controller.slots.capacity import CapacityTracker, list_owned_slots
from runctl.controller.slots.placement import place_slots
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.controller.storage.replication import count_writable_domains
from runctl.controller.term_store import TermStore
from runctl.model.formatting import format_bytes, format_count
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.spec import iterate_server_nodes
from runctl.protocol.cells import GetDrainHazards, Obstacles
from runctl.transport.connection import Connection


@dataclass(eq=False)
class CellDrainHazards:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable

    def list_hazards(self, _: Connection, request: GetDrainHazards) -> Obstacles:
        removed_servers = {request.server, *request.other_servers}
        hazards = list(self._list_readout_hazards(request.server, removed_servers))
        members = self._membership.list_members(NodeKind.STORAGE)
        if any(member.is_serving_storage and member.node.server.name == request.server for member in members):
            hazards += self._list_storage_hazards(removed_servers)
        return Obstacles(hazards)

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        nodes = iterate_server_nodes(self._membership.spec.servers_by_name[server])
        if slots := [slot for node in nodes for slot in self._table.slots_by_node.get(node.name, ())]:
            yield f"it owns or stands by for slots {format_slots(slots)}"

    def _list_readout_hazards(self, server_name: str, removed_servers: set[str]) -> Iterator[str]:
        owners = {
            slot: member.node.server.name
            for member in self._membership.list_members(NodeKind.READOUT)
            if member.node.server.name in removed_servers
            for slot in list_owned_slots(self._table, member)
            if slot in self._membership.spec.slots_by_id
        }
        if server_name in owners.values():
            draining_servers = {*removed_servers, *self._store.directives.draining_servers}
            capacity = CapacityTracker(self._table, self._progress, self._membership, draining_servers)
            candidates = capacity.ledger.list_candidates()
            placement = place_slots([capacity.build_load(slot) for slot in owners], candidates)
            if unplaced := [slot for slot in owners if slot not in placement]:
                yield f"no other server has capacity for slots {format_slots(unplaced)}"

    def _list_storage_hazards(self, removed_servers: set[str]) -> Iterator[str]:
        members = self._membership.list_members(NodeKind.STORAGE)
        removed_nodes = {member.node.name for member in members if member.node.server.name in removed_servers}
        spec, nodes = self._membership.spec, list_storage_nodes(self._membership, self._store.directives)
        domain_count = count_writable_domains(node for node in nodes if node.name not in removed_nodes)
        if domain_count < spec.replica_count:
            racks = format_count(domain_count, "rack")
            yield f"storage would remain in {racks}, and replica_count is {spec.replica_count}"
        moved_bytes = spare_bytes = 0
        for member in members:
            if (report := member.storage_report) and member.node.name in removed_nodes:
                moved_bytes += report.backlog_bytes
            elif report and member.is_serving_storage:
                spare_bytes += max(0, report.free_bytes - report.dump_reserve_bytes)
        if moved_bytes > spare_bytes:
            yield (
                f"{format_bytes(moved_bytes)} must be copied, "
                f"and the other storage nodes have {format_bytes(spare_bytes)} available"
            )
