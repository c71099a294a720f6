"""Says what this cell would have left if servers were drained, and which slots a draining server still has."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.capacity.placement import copy_candidates, place_slots
from runctl.controller.cell.loans import LoanReconciler
from runctl.controller.cell.slots.capacity import CapacityTracker, list_owned_slots
from runctl.controller.cell.slots.progress import ProgressTable
from runctl.controller.cell.slots.table import SlotTable
from runctl.controller.servers.membership import Membership
from runctl.controller.servers.storage_nodes import can_receive_copies, compute_required_reserve, list_storage_nodes
from runctl.controller.term_store import TermStore
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.spec import iterate_server_nodes
from runctl.protocol.cells import DrainCapacity, GetDrainCapacity
from runctl.transport.connection import Connection


@dataclass(eq=False)
class CellDrainHazards:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _loans: LoanReconciler

    def assess_capacity(self, _: Connection, request: GetDrainCapacity) -> DrainCapacity:
        membership, removed_servers = self._membership, set(request.removed_servers)
        owners = {
            slot: member.node.server.name
            for member in membership.list_members(NodeKind.READOUT)
            if member.node.server.name in removed_servers
            for slot in list_owned_slots(self._table, member)
            if slot in membership.spec.slots_by_id
        }
        unplaced_slots = self._list_unplaced_slots(owners, removed_servers) if owners else []
        unplaced_slots += self._loans.list_unplaceable_slots(request.foreign_slots, removed_servers)
        members = membership.list_home_members(NodeKind.STORAGE)
        remaining_nodes = {member.node.name for member in members if member.node.server.name not in removed_servers}
        writable_nodes = filter(can_receive_copies, list_storage_nodes(membership, self._store.directives))
        directives = self._store.directives
        draining_servers = tuple(removed_servers.union(directives.draining_servers))
        # The remaining nodes also take over the dump reserve of the drained ones.
        reserve_bytes = compute_required_reserve(
            membership.home_spec, replace(directives, draining_servers=draining_servers)
        )
        moved_bytes = spare_bytes = 0
        for member in members:
            if (report := member.storage_report) and member.node.name not in remaining_nodes:
                moved_bytes += report.backlog_bytes
            elif report and member.is_serving_storage:
                reserved_bytes = max(report.dump_reserve_bytes, min(reserve_bytes, report.capacity_bytes // 2))
                spare_bytes += max(0, report.free_bytes - reserved_bytes)
        return DrainCapacity(
            unplaced_slots=unplaced_slots,
            owner_servers=sorted(set(owners.values())),
            storage_servers=sorted(
                removed_servers & {member.node.server.name for member in members if member.is_serving_storage}
            ),
            storage_racks=sorted({node.rack for node in writable_nodes if node.name in remaining_nodes}),
            moved_bytes=moved_bytes,
            spare_bytes=spare_bytes,
        )

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        nodes = iterate_server_nodes(self._membership.spec.servers_by_name[server])
        if slots := [slot for node in nodes for slot in self._table.slots_by_node.get(node.name, ())]:
            yield f"it owns or stands by for slots {format_slots(slots)}"

    def _list_unplaced_slots(self, slots: Collection[SlotId], removed_servers: set[str]) -> list[SlotId]:
        draining_servers = {*removed_servers, *self._store.directives.draining_servers}
        excluded_slots = self._loans.get_excluded_slots()
        capacity = CapacityTracker(self._table, self._progress, self._membership, draining_servers, excluded_slots)
        slots = [slot for slot in slots if slot not in excluded_slots]
        candidates = copy_candidates(capacity.ledger.list_candidates(), omits_excluded_slots=True)
        placement = place_slots([capacity.build_load(slot) for slot in slots], candidates)
        return [slot for slot in slots if slot not in placement]
