"""Says what this cell would have left if servers were drained, and which slots a draining server still has."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.capacity.placement import copy_candidates
from runctl.capacity.relocation import add_slots
from runctl.maintenance.cell.failed_readouts import FailedReadouts
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.spec import iterate_server_nodes
from runctl.protocol.capacity import FailedReadoutList, GetFailedReadouts
from runctl.protocol.cells import DrainCapacity, GetDrainCapacity
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import can_receive_copies, compute_required_reserve, list_storage_nodes
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.loans import LoanReconciler
from runctl.slot_control.placement.capacity import CapacityTracker, list_owned_slots
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection


@dataclass(eq=False)
class CellDrainHazards:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _loans: LoanReconciler
    _failed_readouts: FailedReadouts

    async def list_failed_readouts(self, _: Connection, _request: GetFailedReadouts) -> FailedReadoutList:
        return FailedReadoutList(sorted(await self._failed_readouts.list_nodes()))

    async def assess_capacity(self, _: Connection, request: GetDrainCapacity) -> DrainCapacity:
        failed_nodes = await self._failed_readouts.list_nodes()
        membership, removed_servers = self._membership, set(request.removed_servers)
        owners = {
            slot: member.node.server.name
            for member in membership.list_members(NodeKind.READOUT)
            if member.node.server.name in removed_servers
            for slot in list_owned_slots(self._table, member)
            if slot in membership.spec.slots_by_id
        }
        unplaced_slots = self._list_unplaced_slots(owners, removed_servers, failed_nodes) if owners else []
        readouts = [member.node for member in membership.list_members(NodeKind.READOUT)]
        working_servers = {node.server.name for node in readouts if node.name not in failed_nodes} - removed_servers
        unusable_servers = {node.server.name for node in readouts} - working_servers
        unplaced_slots += self._loans.list_unplaceable_slots(request.foreign_slots, unusable_servers)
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

    def _list_unplaced_slots(
        self, slots: Collection[SlotId], removed_servers: set[str], failed_nodes: set[str]
    ) -> list[SlotId]:
        draining_servers = {*removed_servers, *self._store.directives.draining_servers}
        excluded_slots = self._loans.get_excluded_slots()
        capacity = CapacityTracker(self._table, self._progress, self._membership, draining_servers, excluded_slots)
        loads = [capacity.build_load(slot) for slot in slots if slot not in excluded_slots]
        processes = [process for process in capacity.ledger.list_candidates() if process.node not in failed_nodes]
        return sorted(load.slot for load in add_slots(loads, copy_candidates(processes, omits_excluded_slots=True)))
