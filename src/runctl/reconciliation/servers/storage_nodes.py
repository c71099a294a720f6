"""The state of the storage nodes, as placement and repair see it."""

from collections.abc import Iterable
from enum import IntEnum

from msgspec import Struct

from runctl.model.directives import Directives
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address, Incarnation, NodeKind
from runctl.model.spec import ClusterSpec
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.membership import Membership

# A node that this controller may merely have failed to hear counts as down after this much silence.
UNKNOWN_STATE_TIMEOUT_S = 5.0
# A writer can bypass this many dead, full or slow nodes without the controller (journal/leases-by-progress.md).
SPARE_NODE_COUNT = 3


class LatencyClass(IntEnum):
    NORMAL = 0
    # Writers leave the node while others are faster.
    SLOW = 1
    # An append may wait for two syncs, after which its writer counts the node as unreachable.
    STALLING = 2


def classify_latency(latency_s: float, flush_interval_s: float) -> LatencyClass:
    if latency_s > STALL_TIMEOUT_S / 2:
        return LatencyClass.STALLING
    return LatencyClass.SLOW if latency_s > flush_interval_s else LatencyClass.NORMAL


class StorageNode(Struct, frozen=True, gc=False):
    name: str
    address: Address
    rack: str
    row: str | None
    # None while the node is down or its disk has failed.
    boot_id: Incarnation | None
    min_priority: Priority = Priority.RUN
    is_draining: bool = False
    is_declared_lost: bool = False
    # Its boot ID while it has been silent for less than the eviction timeout.
    silent_boot_id: Incarnation | None = None
    server: str | None = None
    latency_class: LatencyClass = LatencyClass.NORMAL
    # It would still take runs after its share of one dump.
    has_room_for_dump: bool = True

    @property
    def replica(self) -> StorageReplica:
        assert self.boot_id is not None
        return StorageReplica(self.name, self.boot_id, self.rack)


def get_failure_domain(node: StorageNode, separates_rows: bool) -> tuple[str, str]:
    return ("row", node.row) if node.row and separates_rows else ("rack", node.rack)


def can_keep_copies(node: StorageNode) -> bool:
    return node.boot_id is not None and not node.is_draining and not node.is_declared_lost


def can_receive_copies(node: StorageNode) -> bool:
    return can_keep_copies(node) and node.min_priority is Priority.RUN


def count_writable_domains(nodes: Iterable[StorageNode], separates_rows: bool = False) -> int:
    return len({get_failure_domain(node, separates_rows) for node in nodes if can_receive_copies(node)})


def compute_required_reserve(spec: ClusterSpec, directives: Directives) -> int:
    """Return the dump reserve of each node of the cell `spec`. Draining and declared nodes hold no part of it."""
    if not directives.draining_servers and not directives.lost_nodes:
        return spec.dump_reserve_bytes
    nodes = [
        node
        for node in spec.list_nodes(NodeKind.STORAGE)
        if node.server.name not in directives.draining_servers and node.name not in directives.lost_nodes
    ]
    return max(spec.dump_reserve_bytes, spec.compute_dump_reserve(nodes))


def is_node_state_unknown(membership: Membership, node: str) -> bool:
    """Return whether `node` is still starting, or is silent while this controller has just started or stalled."""
    member = membership.members.get(node)
    if member is None or membership.clock.time - member.last_heartbeat_time >= UNKNOWN_STATE_TIMEOUT_S:
        return False
    return member.storage_report is None if member.is_alive else not membership.is_silence_conclusive()


def list_destroyed_nodes(membership: Membership, directives: Directives) -> list[str]:
    """Return the declared nodes that count as empty without an answer. One that responds, or may, must be asked."""
    return [
        node
        for node in directives.absent_nodes
        if node not in membership.alive_nodes and not is_node_state_unknown(membership, node)
    ]


def list_unreachable_nodes(membership: Membership) -> set[str]:
    """Return the nodes whose data link is down. If too few others work, the nodes' peers may be at fault instead."""
    nodes, working_racks = set(), set()
    for member in membership.list_members(NodeKind.STORAGE):
        if member.storage_report and member.storage_report.is_data_link_down:
            nodes.add(member.node.name)
        elif member.is_serving_storage:
            working_racks.add(member.node.server.rack)
    return nodes if len(working_racks) >= membership.spec.replica_count else set()


def list_storage_nodes(membership: Membership, directives: Directives) -> list[StorageNode]:
    eviction_time = membership.clock.time - membership.timing.eviction_timeout_s
    unreachable_nodes = list_unreachable_nodes(membership)
    nodes = []
    for member in membership.list_members(NodeKind.STORAGE):
        node, report = member.node, member.storage_report
        may_return = (
            not (member.has_exited or (report and report.is_disk_failed)) and member.last_heartbeat_time > eviction_time
        )
        is_working = member.is_serving_storage and node.name not in unreachable_nodes
        # Another cell's node that is not on loan is treated like a draining one, so that this cell's use of it ends.
        is_released = membership.is_foreign(node) and node.name not in membership.borrowed_storage_nodes
        nodes.append(
            StorageNode(
                node.name,
                node.address,
                node.server.rack,
                node.server.row,
                server=node.server.name,
                boot_id=member.incarnation if is_working else None,
                min_priority=report.min_priority if report else Priority.RUN,
                latency_class=classify_latency(
                    report.sustained_latency_s if report else 0.0, membership.timing.flush_interval_s
                ),
                has_room_for_dump=report is None or report.has_room_for_dump,
                is_draining=is_released or node.server.name in directives.draining_servers,
                is_declared_lost=node.name in directives.lost_nodes,
                silent_boot_id=member.incarnation if may_return and not member.is_serving_storage else None,
            )
        )
    return nodes
