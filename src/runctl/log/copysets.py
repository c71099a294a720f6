"""Which nodes of its nodeset a writer sends a batch to, as pure functions."""

from collections.abc import Collection, Mapping

from msgspec import Struct

from runctl.model.extents import StorageReplica, count_racks
from runctl.model.identifiers import Incarnation
from runctl.model.leases import Lease
from runctl.protocol.storage import Priority


class NodeStatus(Struct, gc=False):
    """One writer's view of a storage node."""

    # None while the node is not connected or its disk has failed.
    boot_id: Incarnation | None = None
    min_priority: Priority = Priority.RUN
    # The number of its unanswered appends that are overdue.
    late_count: int = 0
    # It has unanswered appends, and has answered none for the stall timeout.
    is_stalled: bool = False
    # When it was last late, or 0 if that was long ago.
    late_time: float = 0.0


def list_usable_replicas(lease: Lease, nodes: Mapping[str, NodeStatus]) -> list[StorageReplica]:
    return [replica for replica in lease.nodeset if nodes[replica.node].boot_id == replica.boot_id]


def list_working_replicas(lease: Lease, nodes: Mapping[str, NodeStatus]) -> list[StorageReplica]:
    return [replica for replica in list_usable_replicas(lease, nodes) if not nodes[replica.node].is_stalled]


def has_working_copyset(lease: Lease, nodes: Mapping[str, NodeStatus]) -> bool:
    return count_racks(list_working_replicas(lease, nodes)) >= lease.replica_count


def find_min_priority(lease: Lease, nodes: Mapping[str, NodeStatus]) -> Priority:
    """Return the lowest priority for which a working copyset has space, or for which any had space if none works."""
    replicas = list_working_replicas(lease, nodes) if has_working_copyset(lease, nodes) else lease.nodeset
    for priority in (Priority.RUN, Priority.DUMP):
        admitting = [replica for replica in replicas if nodes[replica.node].min_priority <= priority]
        if count_racks(admitting) >= lease.replica_count:
            return priority
    return Priority.ESSENTIAL


def select_targets(
    lease: Lease,
    priority: Priority,
    nodes: Mapping[str, NodeStatus],
    synced: Collection[StorageReplica] = (),
    unanswered: Collection[StorageReplica] = (),
) -> list[StorageReplica]:
    """Return the further replicas that complete a copyset: one without a late node if possible, and otherwise any.

    A batch is thus never sent to a spare node when that could not save it sooner, as when all nodes are overloaded.
    """
    spares = [
        replica
        for replica in list_usable_replicas(lease, nodes)
        if nodes[replica.node].min_priority <= priority and replica not in synced and replica not in unanswered
    ]
    spares.sort(key=lambda replica: (nodes[replica.node].late_count, nodes[replica.node].late_time))
    for allows_late in (False, True):
        copyset = {replica.rack: replica for replica in synced}
        for replica in (*unanswered, *spares):
            if len(copyset) < lease.replica_count and (allows_late or not nodes[replica.node].late_count):
                copyset.setdefault(replica.rack, replica)
        if len(copyset) >= lease.replica_count:
            return [replica for replica in copyset.values() if replica in spares]
    return []
