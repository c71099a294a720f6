"""Keeps a copy of this process's assignments and schedule on its storage nodes, and learns which of them have rejoined.

A successor gets the copy back from them. A restarted node rejoins the leases that the copy lists, and from then on this
process appends to it under its new boot ID. Nothing else in the writer knows of rejoins.
"""

import asyncio
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from runctl.log.rejoin import collect_leases, find_node_lease
from runctl.model.identifiers import CellId, Incarnation, SlotId
from runctl.model.leases import Lease
from runctl.model.timing import WRITER_KEEPALIVE_INTERVAL_S
from runctl.protocol.leases import AssignedSlot, Assignment
from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.rejoin import LeaseStates, ShareLeases, ShareSchedule, WriterRecord
from runctl.protocol.storage import BootId, GetBootId
from runctl.transport.connection import Connection

CALL_TIMEOUT_S = 10.0


def summarize_terms(record: WriterRecord) -> object:
    """Leave out what each commit of a log changes. Storage tells a successor what has been saved since."""
    return {
        cell: ([(slot.spec, slot.leases) for slot in assignment.slots], replace(assignment, slots=[]))
        for cell, assignment in record.assignments.items()
    }


class LeaseBackup:
    def __init__(
        self, node: str, get_connection: Callable[[str], Connection | None], on_rejoin: Callable[[], None]
    ) -> None:
        """`on_rejoin` is called when the result of `resolve_boot_ids` changes."""
        self._get_connection = get_connection
        self._on_rejoin = on_rejoin
        self.record = WriterRecord(node)
        self._terms = summarize_terms(self.record)
        self._leases: dict[SlotId, Lease] = {}
        # For each node of `_leases`: the connection on which it has got the present terms and was ready, or None.
        self._synced_connections: dict[str, Connection | None] = {}
        self._called_nodes: set[str] = set()
        self._has_unsent_schedule = False
        # For the leases of `_leases`: the boot IDs of the nodes that have rejoined them.
        self._boot_ids: dict[SlotId, dict[str, Incarnation]] = {}

    def update_record(self, assignments: Mapping[CellId, Assignment], schedule_update: ScheduleUpdate | None) -> None:
        """A `schedule_update` of None keeps the present one."""
        if schedule_update:
            self.set_schedule(schedule_update)
        self.record = replace(self.record, assignments=dict(assignments))
        if (terms := summarize_terms(self.record)) != self._terms:
            previous_leases, self._leases, self._terms = self._leases, collect_leases(self.record), terms
            self._boot_ids = {
                slot: boot_ids for slot, boot_ids in self._boot_ids.items() if self._is_current(slot, previous_leases)
            }
            nodes = (replica.node for lease in self._leases.values() for replica in lease.nodeset)
            self._synced_connections = dict.fromkeys(nodes)

    def set_schedule(self, update: ScheduleUpdate) -> None:
        previous, self.record = self.record.schedule_update, replace(self.record, schedule_update=update)
        self._has_unsent_schedule |= previous is None or not previous.schedule.has_same_requests(update.schedule)

    def resolve_boot_ids(self, assignment: Assignment) -> Assignment:
        """Return `assignment` with the boot IDs of the rejoined nodes in the leases of this process."""
        if not self._boot_ids:
            return assignment
        return replace(assignment, slots=[self._resolve_slot(slot) for slot in assignment.slots])

    def refresh_nodes(self, deferral_s: float) -> None:
        """Call this once per progress interval. The next call may be `deferral_s` later than that."""
        if self._has_unsent_schedule and self.record.schedule_update:
            self._has_unsent_schedule = False
            # A node that has no connection gets the whole record on its next one.
            for node_connection in filter(None, map(self._get_connection, self._synced_connections)):
                node_connection.send(ShareSchedule(self.record.node, self.record.schedule_update))
        for node, synced_connection in self._synced_connections.items():
            if node in self._called_nodes or (connection := self._get_connection(node)) is None:
                continue
            if connection is not synced_connection:
                self._called_nodes.add(node)
                call = connection.call(ShareLeases(self.record, is_from_writer=True), CALL_TIMEOUT_S)
                call.add_done_callback(partial(self._handle_states, node, connection, self._leases))
            elif connection.measure_receive_age() + deferral_s > WRITER_KEEPALIVE_INTERVAL_S:
                self._called_nodes.add(node)
                connection.call(GetBootId(), CALL_TIMEOUT_S).add_done_callback(partial(self._handle_keepalive, node))

    def _is_current(self, slot: SlotId, leases: Mapping[SlotId, Lease]) -> bool:
        """Return whether the lease of `slot` in `leases` is still that of this process, in any role."""
        lease = self._leases.get(slot)
        return lease is not None and replace(leases[slot], role=lease.role) == lease

    def _resolve_slot(self, slot: AssignedSlot) -> AssignedSlot:
        own_lease, boot_ids = find_node_lease(slot, self.record.node), self._boot_ids.get(slot.spec.slot)
        if own_lease is None or boot_ids is None:
            return slot
        nodeset = tuple(replace(old, boot_id=boot_ids.get(old.node, old.boot_id)) for old in own_lease.nodeset)
        leases = [replace(lease, nodeset=nodeset) if lease is own_lease else lease for lease in slot.leases]
        return replace(slot, leases=leases)

    def _handle_keepalive(self, node: str, call: asyncio.Future[BootId]) -> None:
        self._called_nodes.remove(node)
        call.exception()

    def _handle_states(
        self, node: str, connection: Connection, leases: dict[SlotId, Lease], call: asyncio.Future[LeaseStates]
    ) -> None:
        """`leases` is the value that `_leases` had at the request."""
        self._called_nodes.remove(node)
        if call.exception():
            return
        reply, is_ready, has_rejoined = call.result(), True, False
        for slot, lease in leases.items():
            listed_ids = [replica.boot_id for replica in lease.nodeset if replica.node == node]
            if not listed_ids or reply.boot_id in listed_ids or not self._is_current(slot, leases):
                continue
            if not reply.states[slot].is_ready:
                is_ready = False
            elif self._boot_ids.setdefault(slot, {}).get(node) != reply.boot_id:
                self._boot_ids[slot][node], has_rejoined = reply.boot_id, True
        if is_ready and leases is self._leases:
            self._synced_connections[node] = connection
        if has_rejoined:
            self._on_rejoin()
