"""The conditions about missing and unreadable copies."""

from collections.abc import Collection

from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.formatting import format_count
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import NodeKind
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.inventory import InventoryTracker

UNREADABLE = Condition(
    key="storage_unreadable",
    health=Health.AT_RISK,
    cause="some ticks have no readable copy",
    remedy="restore those servers; if their data is gone for good, `runctl declare-lost` them",
)
COPY_MISSING = Condition(
    key="storage_copy_missing",
    health=Health.AT_RISK,
    cause="some ticks lack a copy",
    remedy="none while the count falls: repair is automatic if another rack has storage space",
)


class CopyConditionCache:
    """The conditions can describe thousands of copies, so they are reused until the tracker changes."""

    def __init__(self, membership: Membership, tracker: InventoryTracker, slots: SlotTable) -> None:
        self._membership = membership
        self._tracker = tracker
        self._slots = slots
        self._conditions: list[Condition] = []
        self._inputs: tuple[int, list[tuple[LogId, str]]] | None = None

    def list_conditions(self) -> list[Condition]:
        uncommitted_copies = self._list_uncommitted_copies()
        if self._inputs != (inputs := (self._tracker.version, uncommitted_copies)):
            affected = {UNREADABLE: [], COPY_MISSING: self._tracker.list_unverified_copies() + uncommitted_copies}
            for log, parts in self._tracker.unsettled.items():
                for part in parts:
                    if part.is_copy_missing:
                        nodes = [copy.replica.node for copy in part.copies if copy not in part.intact_copies]
                        # After a rise of replica_count, no node is at fault.
                        copies = [(log, node) for node in nodes or [""]]
                        affected[UNREADABLE if part.is_unreadable else COPY_MISSING] += copies
            self._conditions = [self._add_copies(condition, copies) for condition, copies in affected.items() if copies]
            self._inputs = inputs
        return self._conditions

    def _list_uncommitted_copies(self) -> list[tuple[LogId, str]]:
        """A lease with a lower `replica_count` saves too few copies. The tracker sees them all once it is dropped."""
        replica_count = self._membership.spec.replica_count
        records = self._slots.records.values()
        slots = {record.slot for record in records for lease in record.leases if lease.replica_count < replica_count}
        return [((slot, stream), "") for slot in sorted(slots) for stream in self._slots.records[slot].logs]

    def _add_copies(self, condition: Condition, copies: Collection[tuple[LogId, str]]) -> Condition:
        """Return `condition` with the affected logs, slots and servers added."""
        logs = {log for log, _ in copies}
        slots = tuple(sorted({slot for slot, _ in logs}))
        modules = {spec.module for slot in slots if (spec := self._membership.spec.slots_by_id.get(slot))}
        cause = f"{format_count(len(logs), 'log')} of slots {format_slots(slots)}: {condition.cause}"
        if servers := sorted({node.removeprefix(f"{NodeKind.STORAGE}-") for _, node in copies if node}):
            cause += f", because the copies on servers {format_names(servers)} are unreachable, incomplete or damaged"
        return replace(condition, cause=cause, modules=tuple(sorted(modules)), slots=slots)
