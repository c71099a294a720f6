"""Tells each readout process its leases and the state of the storage nodes."""

from runctl.controller.context import ActiveContext
from runctl.controller.membership import Member
from runctl.etcd.keys import DIRECTIVES
from runctl.model.identifiers import NodeKind
from runctl.model.segments import SlotRecord
from runctl.model.ticks import to_ticks
from runctl.node.signals import Signal
from runctl.protocol.leases import Assignment, Lease, StorageMap, StorageNode
from runctl.protocol.storage import Priority

SLOW_DISK_FACTOR = 8
# A change of sync latency wakes no listener.
REFRESH_INTERVAL_S = 1.0


def build_storage_map(context: ActiveContext) -> StorageMap:
    directives = context.directives
    members = context.membership.list_members(NodeKind.STORAGE)
    # Writers leave only a disk that is much slower than the others, because they gain nothing when all are busy.
    typical_latency_s = context.membership.compute_typical_sync_latency()
    slow_latency_s = max(context.timing.flush_interval_s, SLOW_DISK_FACTOR * typical_latency_s)
    nodes = []
    for member in members:
        node, report = member.node, member.storage_report
        nodes.append(
            StorageNode(
                node.name,
                node.address,
                node.server.rack,
                node.server.row,
                boot_id=member.incarnation if member.is_serving_storage else None,
                min_priority=report.min_priority if report else Priority.RUN,
                is_draining=node.server.name in directives.draining_servers,
                is_declared_lost=node.name in directives.lost_nodes,
                is_slow=report is not None and report.sync_latency_s > slow_latency_s,
            )
        )
    return StorageMap(nodes, context.spec.replica_count)


class AssignmentPublisher:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._changed = Signal()
        self._outdated_nodes: set[str] = set()
        self._storage_map = build_storage_map(context)
        self._nodes_with_storage_map: set[str] = set()
        context.greeting_listeners.append(self._mark_member)
        context.slots.listeners.append(self._mark_owners)
        context.membership.change_listeners.append(self._changed.notify)
        context.mirror.get_view(DIRECTIVES).listeners.append(self._changed.notify)

    async def run(self) -> None:
        while True:
            await self._changed.wait(REFRESH_INTERVAL_S)
            storage_map = build_storage_map(self._context)
            if storage_map != self._storage_map:
                self._storage_map = storage_map
                self._nodes_with_storage_map.clear()
            for process_index, member in enumerate(self._context.membership.list_members(NodeKind.READOUT)):
                if member.connection is None:
                    continue
                if member.node.name not in self._nodes_with_storage_map:
                    self._nodes_with_storage_map.add(member.node.name)
                    member.connection.send(storage_map)
                # A silent process is told when it returns.
                if member.node.name in self._outdated_nodes and member.is_alive:
                    self._outdated_nodes.remove(member.node.name)
                    member.connection.send(self._build_assignment(member, process_index))

    def _mark_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.READOUT:
            self._outdated_nodes.add(member.node.name)
            self._nodes_with_storage_map.discard(member.node.name)
            self._changed.notify()

    def _mark_owners(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        if not (old and new and old.epoch == new.epoch):
            self._outdated_nodes.update(record.owner.node for record in (old, new) if record and record.owner)
            self._changed.notify()

    def _build_assignment(self, member: Member, process_index: int) -> Assignment:
        context, spec = self._context, self._context.spec
        records = [context.slot_records[slot] for slot in sorted(context.slots_by_node[member.node.name])]
        leases = [
            Lease(spec.slots_by_id[record.slot], record, context.slots.get_revision(record.slot))
            for record in records
            if record.owner and record.owner.incarnation == member.incarnation and record.slot in spec.slots_by_id
        ]
        return Assignment(leases, to_ticks(spec.ring_depth_s), spec.grid_ticks, process_index)
