"""Reports a cell that could not absorb the loss of a rack."""

from collections import Counter
from collections.abc import Collection, Iterator

from runctl.health.controllers import describe_shortages
from runctl.model.formatting import format_count
from runctl.model.health import Condition, format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import WriterRole
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.placement.capacity import CapacityTracker
from runctl.slot_control.placement.grants import ACTIVE_ROLES
from runctl.slot_control.placement.leases import LeaseReconciler
from runctl.slot_control.placement.standbys import SlotNodes
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable


def list_capacity_shortages(
    membership: Membership, table: SlotTable, progress: ProgressTable, leases: LeaseReconciler
) -> Iterator[Condition]:
    unreserved_slots = _list_unreserved_slots(membership, table, progress, leases)
    return describe_shortages(dict(_list_shortages(membership, table, unreserved_slots)))


def _list_unreserved_slots(
    membership: Membership, table: SlotTable, progress: ProgressTable, leases: LeaseReconciler
) -> Collection[SlotId]:
    """The planner counts a lease that a restarted writer has resumed as ended, because it is about to replace it.

    Without etcd it cannot, and the resumed lease goes on using its room and protecting its slot.
    """

    def find_holder(slot: SlotId, role: WriterRole) -> str | None:
        lease = table.get_record(slot).find_lease(role)
        if (
            lease
            and lease.writer
            and (not membership.has_exited(lease.writer) or progress.find_lease_report(slot, lease))
        ):
            return lease.writer.node
        return None

    def find_holders(slot: SlotId) -> SlotNodes:
        return SlotNodes(*(find_holder(slot, role) for role in ACTIVE_ROLES))

    slots = leases.unreserved_slots
    if not slots or progress.can_grant_leases:
        return slots
    planned = leases.get_planner().capacity
    if all(find_holders(slot) == planned.get_running_nodes(table.get_record(slot)) for slot in slots):
        return slots
    capacity = CapacityTracker(table, progress, membership, planned.draining_servers, planned.excluded_slots)
    holders = {slot: find_holders(slot) for slot in membership.spec.slots_by_id}
    for slot, nodes in holders.items():
        capacity.ledger.set_slot(capacity.build_load(slot), nodes)
    return [
        slot
        for slot, nodes in holders.items()
        if (slot in slots or (nodes.standby and slot not in planned.excluded_slots))
        if not capacity.ledger.is_reserved(slot)
    ]


def _list_shortages(
    membership: Membership, table: SlotTable, unreserved_slots: Collection[SlotId]
) -> Iterator[tuple[NodeKind, str]]:
    spec = membership.spec
    racks = {
        slot: member.node.server.rack
        for slot in unreserved_slots
        if (member := membership.find_writer_member(table.get_record(slot).owner))
    }
    for rack, _ in Counter(racks.values()).most_common(1):
        slots = [slot for slot in racks if racks[slot] == rack]
        yield NodeKind.READOUT, f"losing rack {rack} would leave no capacity for slots {format_slots(slots)}"
    storage_racks = {
        member.node.server.rack for member in membership.list_members(NodeKind.STORAGE) if member.is_serving_storage
    }
    if spec.slots and len(storage_racks) <= spec.replica_count:
        yield (
            NodeKind.STORAGE,
            f"storage works in only {format_count(len(storage_racks), 'rack')}, "
            f"and replica_count is {spec.replica_count}",
        )
