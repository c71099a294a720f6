"""The repair reconciler: every saved tick has `replica_count` copies, or a `storage_lost` record."""

import asyncio
import logging
from collections import Counter, defaultdict, deque

from runctl.controller.context import ActiveContext
from runctl.controller.segments.inventory import InventoryTracker
from runctl.controller.segments.lost_nodes import LostNodeHandler
from runctl.controller.segments.replication import Replication
from runctl.controller.segments.storage_health import CopyConditionCache
from runctl.etcd.keys import SEGMENTS, build_segment_key
from runctl.etcd.store import Transaction
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.segments import SegmentId
from runctl.node.pacing import FailoverPacer
from runctl.node.signals import Broadcast
from runctl.protocol.leases import StorageNode
from runctl.protocol.storage import CopySegment
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

SCAN_INTERVAL_S = 0.5
# A node that restarts within this time keeps its sealed segments.
REPLACEMENT_DELAY_S = 5.0
COPY_TIMEOUT_S = 30.0
MIN_WORKER_COUNT = 4
NODES_PER_WORKER = 8


class RepairReconciler:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._pacer = FailoverPacer()
        self._tracker = InventoryTracker(context)
        self._lost_nodes = LostNodeHandler(context, self._tracker)
        self._queue: deque[SegmentId] = deque()
        self._queued = Broadcast()
        self._running_ids: set[SegmentId] = set()
        self._failure_counts: Counter[SegmentId] = Counter()
        # By server, the slots whose copies are not in the event log yet.
        self._repaired_slots: defaultdict[str, set[SlotId]] = defaultdict(set)
        # A new term usually begins with a failure.
        self._pacer.record_failover()
        context.slots.listeners.append(lambda *_: self._pacer.record_failover())
        context.condition_sources.append(CopyConditionCache(context, self._tracker).list_conditions)
        context.drain_blocker_sources.append(self._list_drain_blockers)

    async def run(self) -> None:
        node_count = len(self._context.membership.list_members(NodeKind.STORAGE))
        async with asyncio.TaskGroup() as group:
            for _ in range(max(MIN_WORKER_COUNT, node_count // NODES_PER_WORKER)):
                group.create_task(self._run_worker())
            while True:
                await asyncio.sleep(SCAN_INTERVAL_S)
                await self._pacer.wait_until_quiet()
                await self._scan_segments()

    async def _scan_segments(self) -> None:
        lost_nodes = self._context.directives.lost_nodes
        await self._tracker.refresh_replications()
        await self._lost_nodes.apply_declarations(lost_nodes)
        unsettled = self._tracker.unsettled
        self._queue = deque(sorted(unsettled, key=lambda segment_id: len(unsettled[segment_id].intact_copies)))
        self._failure_counts = Counter({key: count for key, count in self._failure_counts.items() if key in unsettled})
        if self._repaired_slots and not self._running_ids:
            self._record_repairs()
        self._queued.notify()

    async def _run_worker(self) -> None:
        while True:
            await self._queued.wait_until(lambda: self._queue)
            segment_id = self._queue.popleft()
            if segment_id not in self._running_ids:
                self._running_ids.add(segment_id)
                await self._repair_segment(segment_id)
                self._running_ids.remove(segment_id)
            await asyncio.sleep(0)

    async def _repair_segment(self, segment_id: SegmentId) -> None:
        """Each step is planned afresh, so a change of any node redirects or ends the repair."""
        while True:
            await self._pacer.wait_until_quiet()
            replication = self._tracker.assess_segment(segment_id)
            if replication is None:
                return
            target = self._choose_target(replication)
            if target is None:
                await self._update_replicas(replication)
                return
            if not await self._copy_step(replication, target):
                self._failure_counts[segment_id] += 1
                return

    def _choose_target(self, replication: Replication) -> StorageNode | None:
        segment_id = replication.segment.id
        is_evacuation = not replication.is_copy_missing
        if replication.is_replicated or (is_evacuation and self._context.control.is_dump_in_progress):
            return None
        if incomplete_nodes := replication.list_incomplete_nodes():
            return incomplete_nodes[self._failure_counts[segment_id] % len(incomplete_nodes)]
        if segment_id not in self._tracker.sealed_segments or self._has_recent_failure(replication):
            return None
        return replication.choose_new_node(list(self._tracker.nodes.values()), self._failure_counts[segment_id])

    def _has_recent_failure(self, replication: Replication) -> bool:
        membership = self._context.membership
        members = filter(None, (membership.members.get(copy.replica.node) for copy in replication.copies))
        return any(
            (not member.is_alive or member.storage_report is None)
            and membership.clock.time - member.heard_time < REPLACEMENT_DELAY_S
            for member in members
        )

    async def _copy_step(self, replication: Replication, target: StorageNode) -> bool:
        """Return whether `target` received any ticks."""
        member, segment_id = self._context.membership.members[target.name], replication.segment.id
        sources = [copy.node.address for copy in replication.copies if copy.node and copy.node.name != target.name]
        if member.connection is None:
            return False
        request = CopySegment(segment_id, replication.required[0][0], replication.required[-1][1], sources)
        try:
            progress = await member.connection.call(request, COPY_TIMEOUT_S)
        except TransportError as error:
            logger.warning("cannot copy segment=%s to node=%s: %s", segment_id, target.name, error)
            return False
        await self._tracker.fetch_inventory(target.name, [segment_id])
        if progress.copied_ticks:
            self._repaired_slots[member.node.server.name].add(segment_id.slot)
        return progress.copied_ticks > 0

    async def _update_replicas(self, replication: Replication) -> None:
        """`replication` must be of this iteration of the event loop, so that it matches the compared revision."""
        segment = replication.build_record()
        if segment.id in self._tracker.sealed_segments and replication.required and segment != replication.segment:
            key = build_segment_key(segment)
            puts = {key: SEGMENTS.encode(segment)}
            await self._context.batches.submit(Transaction({key: self._context.segments.view.revisions[key]}, puts))

    def _record_repairs(self) -> None:
        servers = tuple(sorted(self._repaired_slots))
        slots = tuple(sorted({slot for slots in self._repaired_slots.values() for slot in slots}))
        message = f"copied segments of slots {format_slots(slots)} to servers {format_names(servers)}"
        self._context.record_event("copies_repaired", message, slots=slots, servers=servers)
        self._repaired_slots.clear()

    def _list_drain_blockers(self, server: str) -> list[str]:
        context, node = self._context, f"{NodeKind.STORAGE}-{server}"
        open_count = sum(
            replica.node == node
            for record in context.slot_records.values()
            for stream, chain in record.chains.items()
            # A slot that has left the configuration has no owner to seal its last segment.
            if record.owner
            or context.get_trimmed_tick(record.slot, stream) < context.progress.get_saved_tick(record.slot, stream)
            for segment in (*chain.unlinked, chain.open_segment)
            for replica in segment.replicas
        )
        counts = {"open": open_count, "sealed": self._tracker.count_required_segments(node)}
        return [f"it holds {count} {state} segments" for state, count in counts.items() if count]
