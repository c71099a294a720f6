"""Reports a cell that could not absorb the loss of a rack."""

from collections import Counter
from collections.abc import Collection, Iterator

from runctl.controller.cell.slots.table import SlotTable
from runctl.controller.health import describe_shortages
from runctl.controller.servers.membership import Membership
from runctl.model.formatting import format_count
from runctl.model.health import Condition, format_slots
from runctl.model.identifiers import NodeKind, SlotId


def list_capacity_shortages(
    membership: Membership, table: SlotTable, unreserved_slots: Collection[SlotId]
) -> Iterator[Condition]:
    return describe_shortages(dict(_list_shortages(membership, table, unreserved_slots)))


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
