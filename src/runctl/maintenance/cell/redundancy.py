"""Says whether the slots have regained the redundancy that the cluster can give them, so that maintenance may go on."""

from collections.abc import Callable
from dataclasses import dataclass

from runctl.model.health import Condition, format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.leases import SlotRecord, WriterRole
from runctl.protocol.leases import CaptureState
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import list_storage_nodes
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.placement.grants import list_active_leases
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.copy_health import COPY_MISSING

UNSETTLED_STATES = (CaptureState.RECOVERING, CaptureState.STORAGE_UNREACHABLE)


@dataclass(eq=False)
class RedundancyChecker:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _list_conditions: Callable[[], list[Condition]]

    def find_missing_redundancy(self) -> str | None:
        """Return what to wait for. A standby or a spare storage node that no server could provide is not awaited."""
        membership, spec = self._membership, self._membership.spec
        selector = NodesetSelector(list_storage_nodes(membership, self._store.directives), spec.replica_count)
        slots_by_condition = {condition.key: set(condition.slots) for condition in self._list_conditions()}
        readout_servers = {
            member.node.server.name for member in membership.list_members(NodeKind.READOUT) if member.is_alive
        }.difference(self._store.directives.draining_servers)

        def find_shortage(record: SlotRecord) -> str | None:
            state = self._progress.get_state(record.slot)
            if state in UNSETTLED_STATES or record.find_lease(WriterRole.OUTGOING):
                return "to be saving"
            if (lease := record.find_lease(WriterRole.OWNER)) is None:
                return None
            if membership.has_exited(lease.writer):
                return "to be saving"
            if any(selector.can_improve(active.nodeset) for active in list_active_leases(record)):
                return "to have a complete nodeset"
            if standby := record.find_writer(WriterRole.STANDBY):
                is_unprotected = record.slot in slots_by_condition.get("slots_unprotected", ())
                lacks_standby = membership.has_exited(standby) or (
                    is_unprotected and selector.has_spare_node(lease.nodeset)
                )
            else:
                lacks_standby = sum(spec.is_cabled(record.slot, server) for server in readout_servers) > 1
            return "to have a working standby" if lacks_standby else None

        shortages = {slot: find_shortage(record) for slot, record in self._table.records.items()}
        if shortage := next(filter(None, shortages.values()), None):
            return f"slots {format_slots(slot for slot in shortages if shortages[slot] == shortage)} {shortage}"
        if slots := slots_by_condition.get(COPY_MISSING.key):
            return f"the repair of the missing copies of slots {format_slots(slots)}"
        return None
