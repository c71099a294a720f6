"""Compares what the storage nodes hold with the segments that etcd lists.

A node's answers count only for the boot that gave them, so a wiped or rolled-back disk is found when it returns (S5).
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from runctl.controller.context import ActiveContext
from runctl.controller.segments.replication import Copy, Replication, count_writable_domains
from runctl.controller.servers.membership import Member
from runctl.controller.slots.assignments import build_storage_map
from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.model.gaps import GapReason
from runctl.model.identifiers import Incarnation, NodeKind
from runctl.model.segments import Replica, Segment, SegmentId
from runctl.model.ticks import TickRange, subtract_ranges
from runctl.protocol.leases import StorageNode
from runctl.protocol.storage import GetInventory
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

INVENTORY_TIMEOUT_S = 2.0
MAX_INVENTORY_SEGMENT_COUNT = 1000
# The segments assessed in one iteration of the event loop.
SLICE_SIZE = 32
SLICE_INTERVAL_S = 0.005


@dataclass
class NodeInventory:
    boot_id: Incarnation
    ranges: dict[SegmentId, list[TickRange]] = field(default_factory=dict)


class InventoryTracker:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._inventories: dict[str, NodeInventory] = {}
        self._nodes: dict[str, StorageNode] | None = None
        self._separates_rows = True
        self._unchecked_ids: set[SegmentId] = set()
        self._refreshing_ids: set[SegmentId] = set()
        self.sealed_segments: dict[SegmentId, Segment] = {}
        self._sealed_ids_by_node: defaultdict[str, set[SegmentId]] = defaultdict(set)
        # The segments that needed attention at the latest `refresh_replications`.
        self.unsettled: dict[SegmentId, Replication] = {}
        for key, segment in context.segments.view.values.items():
            self._index_segment(key, None, segment)
        context.segments.view.listeners.append(self._index_segment)
        context.membership.change_listeners.append(self._check_member)
        context.mirror.get_view(SPEC).listeners.append(self._check_all_segments)
        context.mirror.get_view(DIRECTIVES).listeners.append(self._check_all_segments)

    @property
    def nodes(self) -> dict[str, StorageNode]:
        if self._nodes is None:
            self._nodes = {node.name: node for node in build_storage_map(self._context).nodes}
            separates_rows = count_writable_domains(self._nodes.values(), True) >= self._context.spec.replica_count
            if separates_rows != self._separates_rows:
                self._separates_rows = separates_rows
                self._unchecked_ids.update(self.sealed_segments)
        return self._nodes

    def assess_segment(self, segment_id: SegmentId) -> Replication | None:
        """Return None if no chain lists the segment."""
        segment = self.sealed_segments.get(segment_id) or self._find_chain_segment(segment_id)
        if segment is None:
            return None
        replication = self._assess_ranges(segment, self._list_untrimmed_ranges(segment))
        # A loss record with no copy left needs none, because readers find it in the loss index.
        indexed = [
            (gap.start_tick, gap.end_tick)
            for tick_range in replication.unavailable
            for gap in self._context.losses.list_losses(segment_id.slot, segment_id.stream, *tick_range)
        ]
        return self._assess_ranges(segment, subtract_ranges(replication.required, indexed)) if indexed else replication

    def _assess_ranges(self, segment: Segment, required: list[TickRange]) -> Replication:
        segment_id = segment.id
        copies = [self._describe_copy(replica, segment_id, required) for replica in segment.replicas]
        for name in segment.partial_nodes:
            boot_id = self._inventories[name].boot_id if name in self._inventories else Incarnation(0)
            copies.append(self._describe_copy(Replica(name, boot_id), segment_id, required))
        listed_nodes = segment.list_nodes()
        for name, inventory in self._inventories.items():
            if segment_id in inventory.ranges and name not in listed_nodes:
                copy = self._describe_copy(Replica(name, inventory.boot_id), segment_id, required)
                if copy.missing not in (None, required):
                    copies.append(copy)
        return Replication(segment, required, copies, self._context.spec.replica_count, self._separates_rows)

    def count_required_segments(self, node: str) -> int:
        """Count the sealed segments that list `node` and are neither trimmed nor lost."""
        return sum(self._is_required(self.sealed_segments[key]) for key in self._sealed_ids_by_node[node])

    def count_unsettled_segments(self) -> int:
        return max(len(self.unsettled), len(self._unchecked_ids), len(self._refreshing_ids))

    def list_unverified_copies(self) -> list[tuple[SegmentId, str]]:
        """Return the copies on failed or restarted nodes that no refresh has assessed yet, so health need not wait."""
        nodes = self.nodes

        def is_verified(segment_id: SegmentId, replica: Replica) -> bool:
            boot_id = nodes[replica.node].boot_id if replica.node in nodes else None
            return boot_id == replica.boot_id or bool(boot_id and self._get_held_ranges(replica.node, segment_id))

        return [
            (segment_id, replica.node)
            for segment_id in self._unchecked_ids | self._refreshing_ids
            if segment_id in self.sealed_segments
            for replica in self.sealed_segments[segment_id].replicas
            if not is_verified(segment_id, replica)
        ]

    async def refresh_replications(self) -> None:
        damaged = {
            (member.node.name, segment_id)
            for member in self._context.membership.list_members(NodeKind.STORAGE)
            if member.is_alive and member.storage_report
            for segment_id in member.storage_report.damaged_segments
        }
        segment_ids = sorted({*self._unchecked_ids, *self.unsettled, *(segment_id for _, segment_id in damaged)})
        self._refreshing_ids, self._unchecked_ids = self._unchecked_ids, set()
        queries = [
            (copy.replica.node, segment_id)
            async for segment_id, replication in self._iterate_replications(segment_ids)
            for copy in replication.copies
            if copy.missing != [] or (copy.replica.node, segment_id) in damaged
        ]
        await self._fetch_inventories(queries)
        unsettled: dict[SegmentId, Replication] = {}
        unreadable_ids = await self._update_unsettled(unsettled, segment_ids)
        # A replica that was replaced while it was down or draining still has its copy.
        await self._fetch_inventories(
            [(node, key) for key in unreadable_ids for node in self.nodes if self._get_held_ranges(node, key) is None]
        )
        await self._update_unsettled(unsettled, unreadable_ids)
        self.unsettled, self._refreshing_ids = unsettled, set()
        for segment_id in set(segment_ids) - unsettled.keys() - self.sealed_segments.keys():
            self._forget_segment(segment_id)

    async def _update_unsettled(
        self, unsettled: dict[SegmentId, Replication], segment_ids: list[SegmentId]
    ) -> list[SegmentId]:
        """Return the sealed segments among `segment_ids` that have ticks with no readable copy."""
        unreadable_ids = []
        async for segment_id, replication in self._iterate_replications(segment_ids):
            unsettled.pop(segment_id, None)
            if self._needs_work(replication):
                unsettled[segment_id] = replication
            if replication.is_copy_missing and replication.unavailable and segment_id in self.sealed_segments:
                unreadable_ids.append(segment_id)
        return unreadable_ids

    async def _fetch_inventories(self, queries: list[tuple[str, SegmentId]]) -> None:
        ids_by_node: defaultdict[str, list[SegmentId]] = defaultdict(list)
        for node, segment_id in queries:
            ids_by_node[node].append(segment_id)
        await asyncio.gather(*(self.fetch_inventory(*item) for item in ids_by_node.items()))

    async def fetch_inventory(self, node: str, segment_ids: list[SegmentId]) -> None:
        member = self._context.membership.members.get(node)
        if not (member and member.connection and member.is_reachable):
            return
        segment_ids = segment_ids[:MAX_INVENTORY_SEGMENT_COUNT]
        sealed_ids = {segment_id for segment_id in segment_ids if segment_id in self.sealed_segments}
        try:
            reply = await member.connection.call(GetInventory(segment_ids), INVENTORY_TIMEOUT_S)
        except TransportError as error:
            logger.warning("node=%s gave no inventory: %s", node, error)
            return
        if node not in self._inventories or self._inventories[node].boot_id != reply.boot_id:
            self._inventories[node] = NodeInventory(reply.boot_id)
        ranges = {segment.segment_id: segment.ranges for segment in reply.segments}
        for segment_id in segment_ids:
            # A segment that was sealed during the call may have grown after the node answered.
            if segment_id in sealed_ids or segment_id not in self.sealed_segments:
                self._inventories[node].ranges[segment_id] = ranges.get(segment_id, [])

    def _needs_work(self, replication: Replication) -> bool:
        if replication.segment.id in self.sealed_segments:
            return not replication.is_settled
        # The replicas of a segment in a slot's record are its writer's concern. Only damage is repaired here.
        return any(copy.missing for copy in replication.copies)

    async def _iterate_replications(self, segment_ids: list[SegmentId]) -> AsyncIterator[tuple[SegmentId, Replication]]:
        for index, segment_id in enumerate(segment_ids):
            if index % SLICE_SIZE == 0:
                await asyncio.sleep(SLICE_INTERVAL_S)
            if replication := self.assess_segment(segment_id):
                yield segment_id, replication

    def _find_chain_segment(self, segment_id: SegmentId) -> Segment | None:
        record = self._context.slot_records.get(segment_id.slot)
        chain = record.chains.get(segment_id.stream) if record else None
        segments = (*chain.unlinked, chain.open_segment) if chain else ()
        return next((segment for segment in segments if segment.id == segment_id), None)

    def _list_untrimmed_ranges(self, segment: Segment) -> list[TickRange]:
        context, log = self._context, (segment.id.slot, segment.id.stream)
        start_tick = max(segment.start_tick, context.get_trimmed_tick(*log))
        end_tick = segment.end_tick if segment.is_sealed else context.progress.get_saved_tick(*log)
        return [(start_tick, end_tick)] if start_tick < end_tick else []

    def _is_required(self, segment: Segment) -> bool:
        losses = self._context.losses.list_losses(segment.id.slot, segment.id.stream)
        lost = [(gap.start_tick, gap.end_tick) for gap in losses if gap.reason is GapReason.STORAGE_LOST]
        return bool(subtract_ranges(self._list_untrimmed_ranges(segment), lost))

    def _get_held_ranges(self, node: str, segment_id: SegmentId) -> list[TickRange] | None:
        member, inventory = self._context.membership.members.get(node), self._inventories.get(node)
        is_current = member and inventory and member.incarnation == inventory.boot_id
        return inventory.ranges.get(segment_id) if inventory and is_current else None

    def _describe_copy(self, replica: Replica, segment_id: SegmentId, required: list[TickRange]) -> Copy:
        member = self._context.membership.members.get(replica.node)
        if member is None or not member.is_alive:
            return Copy(replica, None, None)
        held = self._get_held_ranges(replica.node, segment_id)
        return Copy(replica, self.nodes[replica.node], None if held is None else subtract_ranges(required, held))

    def _index_segment(self, _key: str, old: Segment | None, new: Segment | None) -> None:
        if old and self.sealed_segments.get(old.id) == old:
            del self.sealed_segments[old.id]
            for node in old.list_nodes():
                self._sealed_ids_by_node[node].discard(old.id)
        if new:
            self.sealed_segments[new.id] = new
            self._unchecked_ids.add(new.id)
            for node in new.list_nodes():
                self._sealed_ids_by_node[node].add(new.id)
        if not (old and new and replace(old, replicas=new.replicas, partial_nodes=new.partial_nodes) == new):
            for segment in filter(None, (old, new)):
                self._forget_segment(segment.id)

    def _forget_segment(self, segment_id: SegmentId) -> None:
        for inventory in self._inventories.values():
            inventory.ranges.pop(segment_id, None)

    def _check_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE:
            self._nodes = None
            self._unchecked_ids |= self._sealed_ids_by_node[member.node.name]

    def _check_all_segments(self, *_: object) -> None:
        self._nodes = None
        self._unchecked_ids.update(self.sealed_segments)
