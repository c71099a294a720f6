"""The conditions about missing and unreadable copies."""

from collections.abc import Collection

from msgspec.structs import replace

from runctl.model.blocks import LogId
from runctl.model.formatting import format_count
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import NodeKind
from runctl.reconciliation.servers.membership import Membership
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

    def __init__(self, membership: Membership, tracker: InventoryTracker) -> None:
        self._membership = membership
        self._tracker = tracker
        self._conditions: list[Condition] = []
        self._tracker_version: int | None = None

    def list_conditions(self) -> list[Condition]:
        if self._tracker_version != self._tracker.version:
            affected = {UNREADABLE: [], COPY_MISSING: self._tracker.list_unverified_copies()}
            for log, parts in self._tracker.unsettled.items():
                for part in parts:
                    if part.is_copy_missing:
                        nodes = [copy.replica.node for copy in part.copies if copy not in part.intact_copies]
                        # After a rise of replica_count, no node is at fault.
                        copies = [(log, node) for node in nodes or [""]]
                        affected[UNREADABLE if part.is_unreadable else COPY_MISSING] += copies
            self._conditions = [self._add_copies(condition, copies) for condition, copies in affected.items() if copies]
            self._tracker_version = self._tracker.version
        return self._conditions

    def _add_copies(self, condition: Condition, copies: Collection[tuple[LogId, str]]) -> Condition:
        """Return `condition` with the affected logs, slots and servers added."""
        logs = {log for log, _ in copies}
        slots = tuple(sorted({slot for slot, _ in logs}))
        modules = {spec.module for slot in slots if (spec := self._membership.spec.slots_by_id.get(slot))}
        cause = f"{format_count(len(logs), 'log')} of slots {format_slots(slots)}: {condition.cause}"
        if servers := sorted({node.removeprefix(f"{NodeKind.STORAGE}-") for _, node in copies if node}):
            cause += f", because the copies on servers {format_names(servers)} are unreachable, incomplete or damaged"
        return replace(condition, cause=cause, modules=tuple(sorted(modules)), slots=slots)
