"""Says whether the slots have regained the redundancy that the cluster can give them, so that maintenance may go on."""

from runctl.controller.context import ActiveContext
from runctl.controller.servers.storage_nodes import list_storage_nodes
from runctl.controller.slots.nodesets import NodesetSelector
from runctl.controller.storage.copy_health import COPY_MISSING
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.leases import Role, SlotRecord
from runctl.protocol.leases import CaptureState

UNSETTLED_STATES = (CaptureState.RECOVERING, CaptureState.STORAGE_UNREACHABLE)


def find_missing_redundancy(context: ActiveContext) -> str | None:
    """Return what to wait for. A standby or a spare storage node that no server could provide is not awaited."""
    membership, spec = context.membership, context.spec
    selector = NodesetSelector(list_storage_nodes(membership, context.directives), spec.replica_count)
    slots_by_condition = {condition.key: set(condition.slots) for condition in context.list_conditions()}
    readout_servers = {
        member.node.server.name for member in membership.list_members(NodeKind.READOUT) if member.is_alive
    }.difference(context.directives.draining_servers)

    def find_shortage(record: SlotRecord) -> str | None:
        state = context.progress.get_state(record.slot)
        if state in UNSETTLED_STATES or record.find_lease(Role.OUTGOING):
            return "to be saving"
        if (lease := record.find_lease(Role.OWNER)) is None:
            return None
        if membership.has_exited(lease.writer):
            return "to be saving"
        if selector.can_improve(lease.nodeset):
            return "to have a complete nodeset"
        if standby := record.find_writer(Role.STANDBY):
            is_unprotected = record.slot in slots_by_condition.get("slots_unprotected", ())
            lacks_standby = membership.has_exited(standby) or (
                is_unprotected and selector.has_spare_node(lease.nodeset)
            )
        else:
            lacks_standby = sum(spec.is_cabled(record.slot, server) for server in readout_servers) > 1
        return "to have a working standby" if lacks_standby else None

    shortages = {slot: find_shortage(record) for slot, record in context.slots.records.items()}
    if shortage := next(filter(None, shortages.values()), None):
        return f"slots {format_slots(slot for slot in shortages if shortages[slot] == shortage)} {shortage}"
    if slots := slots_by_condition.get(COPY_MISSING.key):
        return f"the repair of the missing copies of slots {format_slots(slots)}"
    return None
