"""Tells each readout process its leases and the state of the storage nodes."""

from collections import defaultdict
from itertools import islice

from runctl.controller.context import ActiveContext
from runctl.controller.servers.membership import Member
from runctl.etcd.keys import DIRECTIVES
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.segments import SlotRecord
from runctl.model.ticks import to_ticks
from runctl.node.signals import Signal
from runctl.protocol.leases import Assignment, Lease, StorageMap, StorageNode
from runctl.protocol.storage import Priority

SLOW_DISK_FACTOR = 8
# A change of sync latency wakes no listener.
REFRESH_INTERVAL_S = 1.0
# A process gets a new storage map at once if it writes to a changed node or has just been greeted. The others get it
# in batches, so that they do not compete with a failover.
MAP_BATCH_SIZE = 128
MAP_BATCH_INTERVAL_S = 0.5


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


def list_replica_nodes(record: SlotRecord) -> list[str]:
    segments = [segment for chain in record.chains.values() for segment in (*chain.unlinked, chain.open_segment)]
    return [replica.node for segment in segments for replica in segment.replicas]


class AssignmentPublisher:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._changed = Signal()
        self._outdated_nodes: set[str] = set()
        self._storage_map = build_storage_map(context)
        # In the order in which their maps became outdated.
        self._nodes_without_storage_map: dict[str, None] = {}
        self._due_nodes: set[str] = set()
        self._batch_time = float("-inf")
        self._slots_by_replica: defaultdict[str, set[SlotId]] = defaultdict(set)
        for key, record in context.slots.values.items():
            self._index_replicas(key, None, record)
        context.slots.listeners.append(self._index_replicas)
        context.greeting_listeners.append(self._mark_member)
        context.slots.listeners.append(self._mark_owners)
        context.membership.change_listeners.append(self._changed.notify)
        context.mirror.get_view(DIRECTIVES).listeners.append(self._changed.notify)

    async def run(self) -> None:
        while True:
            await self._changed.wait(MAP_BATCH_INTERVAL_S if self._nodes_without_storage_map else REFRESH_INTERVAL_S)
            storage_map = build_storage_map(self._context)
            if storage_map != self._storage_map:
                self._set_storage_map(storage_map)
            self._send_updates()

    def _set_storage_map(self, storage_map: StorageMap) -> None:
        context = self._context
        changed_nodes = {node.name for node in set(storage_map.nodes) ^ set(self._storage_map.nodes)}
        owners = [context.slot_records[slot].owner for node in changed_nodes for slot in self._slots_by_replica[node]]
        self._due_nodes.update(owner.node for owner in owners if owner)
        self._storage_map = storage_map
        readouts = context.membership.list_members(NodeKind.READOUT)
        self._nodes_without_storage_map |= dict.fromkeys(member.node.name for member in readouts)

    def _send_updates(self) -> None:
        context, clock = self._context, self._context.membership.clock
        members = context.membership.list_members(NodeKind.READOUT)
        if len(members) <= MAP_BATCH_SIZE or clock.time >= self._batch_time + MAP_BATCH_INTERVAL_S:
            self._batch_time = clock.time
            self._due_nodes.update(islice(self._nodes_without_storage_map, MAP_BATCH_SIZE))
        due_nodes, self._due_nodes = self._due_nodes, set()
        for process_index, member in enumerate(members):
            name = member.node.name
            if name in due_nodes and name in self._nodes_without_storage_map:
                del self._nodes_without_storage_map[name]
                if member.connection:
                    member.connection.send(self._storage_map)
                    context.record_message()
            # A silent process is told when it returns.
            if name in self._outdated_nodes and member.is_alive and member.connection:
                self._outdated_nodes.remove(name)
                member.connection.send(self._build_assignment(member, process_index))
                context.record_message()

    def _mark_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.READOUT:
            self._outdated_nodes.add(member.node.name)
            self._nodes_without_storage_map[member.node.name] = None
            self._due_nodes.add(member.node.name)
            self._changed.notify()

    def _index_replicas(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        if old:
            for node in list_replica_nodes(old):
                self._slots_by_replica[node].discard(old.slot)
        if new:
            for node in list_replica_nodes(new):
                self._slots_by_replica[node].add(new.slot)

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
