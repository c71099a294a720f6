"""The state of the storage nodes, as placement and repair see it."""

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.nodesets import StorageNode
from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.protocol.storage import Priority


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
                is_draining=is_released or node.server.name in directives.draining_servers,
                is_declared_lost=node.name in directives.lost_nodes,
                silent_boot_id=member.incarnation if may_return and not member.is_serving_storage else None,
            )
        )
    return nodes
