"""How many more racks may fail together, while no controller acts, without leaving any slot unsaved.

A slot survives N racks if its first N + 1 writers work and are in distinct racks, if each of them reaches storage in
`replica_count` + N racks, and if they have room for all that those racks would leave to them.
"""

import math
from collections.abc import Collection

from runctl.model.identifiers import SlotId
from runctl.model.leases import Lease
from runctl.protocol.leases import WORKING_STATES
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.placement.grants import ACTIVE_ROLES
from runctl.slot_control.placement.leases import LeaseReconciler
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

# The count visits every lease, so it is repeated only this often.
REFRESH_INTERVAL_S = 1.0


class RackTolerance:
    def __init__(
        self, membership: Membership, table: SlotTable, progress: ProgressTable, leases: LeaseReconciler
    ) -> None:
        self._membership = membership
        self._table = table
        self._progress = progress
        self._leases = leases
        self._rack_count, self._refresh_time = 0, -math.inf

    def count_tolerated_racks(self) -> int:
        """Return 0, 1 or 2."""
        if self._membership.clock.time - self._refresh_time >= REFRESH_INTERVAL_S:
            self._rack_count, self._refresh_time = self._compute_rack_count(), self._membership.clock.time
        return self._rack_count

    def _compute_rack_count(self) -> int:
        planner = self._leases.get_planner()
        if self._leases.unreserved_slots:
            return 0
        rack_count = 1 if planner.capacity.ledger.list_exposed_slots() else 2
        slots = self._membership.spec.slots_by_id.keys() - planner.capacity.excluded_slots
        while rack_count and not self._have_working_writers(slots, rack_count, planner.nodesets.selector):
            rack_count -= 1
        return rack_count

    def _have_working_writers(self, slots: Collection[SlotId], rack_count: int, selector: NodesetSelector) -> bool:
        checked_terms: set[object] = set()

        def is_working(slot: SlotId, lease: Lease | None) -> bool:
            report = self._progress.find_lease_report(slot, lease)
            if (
                lease is None
                or report is None
                or (slot in report.slots and report.slots[slot].state not in WORKING_STATES)
            ):
                return False
            if (terms := (lease.writer, lease.nodeset)) in checked_terms:
                return True
            checked_terms.add(terms)
            return selector.count_spare_racks(lease.nodeset, report.message.unreachable_nodes) >= rack_count

        roles = ACTIVE_ROLES[: rack_count + 1]
        return all(is_working(slot, self._table.get_record(slot).find_lease(role)) for slot in slots for role in roles)
