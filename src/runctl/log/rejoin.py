"""The quorums of a lease's nodeset, and the merging of a writer's records, as pure functions.

Invariant: a node that is ready for a lease knows every complete fence and every granted epoch of that lease, unless it
is one of the few nodes that the fence or claim did without. A fence does without fewer than `replica_count` racks, and
a claim without fewer than half. So a restarted node that merges `replica_count` ready peers, and at least half of the
racks, meets one that knows. `tests/support/models` checks this for any number of restarts.
"""

from collections.abc import Collection

from msgspec.structs import replace

from runctl.model.identifiers import Epoch, SlotId
from runctl.model.leases import Lease
from runctl.protocol.leases import AssignedSlot, Assignment
from runctl.protocol.rejoin import WriterRecord


def list_voters(lease: Lease) -> list[str]:
    """Return the first node of each rack, so that a rack's loss costs one vote however many nodes it has."""
    return list({replica.rack: replica.node for replica in reversed(lease.nodeset)}.values())


def is_majority(lease: Lease, nodes: Collection[str]) -> bool:
    voters = list_voters(lease)
    return 2 * sum(voter in nodes for voter in voters) > len(voters)


def has_rejoin_quorum(lease: Lease, ready_peers: Collection[str]) -> bool:
    voters = list_voters(lease)
    peer_count = sum(voter in ready_peers for voter in voters)
    return peer_count >= lease.replica_count and 2 * peer_count >= len(voters)


def find_node_lease(slot: AssignedSlot, node: str) -> Lease | None:
    """Return the lease of any incarnation of the readout process `node`."""
    return next((lease for lease in slot.leases if lease.writer and lease.writer.node == node), None)


def collect_leases(record: WriterRecord) -> dict[SlotId, Lease]:
    slots = (slot for assignment in record.assignments.values() for slot in assignment.slots)
    return {slot.spec.slot: lease for slot in slots if (lease := find_node_lease(slot, record.node))}


def remove_slots(record: WriterRecord, slots: Collection[SlotId]) -> WriterRecord:
    assignments = {
        cell: replace(assignment, slots=[slot for slot in assignment.slots if slot.spec.slot not in slots])
        for cell, assignment in record.assignments.items()
    }
    return replace(record, assignments=assignments)


def merge_records(known: WriterRecord, received: WriterRecord) -> WriterRecord:
    """Return the later schedule, and the later leases of each slot. Either record can be the older one."""
    assignments = dict(known.assignments)
    for cell, assignment in received.assignments.items():
        assignments[cell] = _merge_assignments(known.node, assignments.get(cell, assignment), assignment)
    updates = [update for update in (known.schedule_update, received.schedule_update) if update]
    return WriterRecord(known.node, assignments, max(updates, key=lambda update: update.schedule.version, default=None))


def _merge_assignments(node: str, known: Assignment, received: Assignment) -> Assignment:
    def rank_slot(slot: AssignedSlot) -> tuple[Epoch, Epoch]:
        own_lease = find_node_lease(slot, node)
        return own_lease.epoch if own_lease else Epoch(0), max((lease.epoch for lease in slot.leases), default=Epoch(0))

    slots = {slot.spec.slot: slot for slot in known.slots}
    for slot in received.slots:
        slots[slot.spec.slot] = max(slots.get(slot.spec.slot, slot), slot, key=rank_slot)
    return replace(known, slots=list(slots.values()), addresses=received.addresses | known.addresses)
