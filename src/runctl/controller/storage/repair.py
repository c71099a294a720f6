"""The repair reconciler: every committed tick has `replica_count` copies, or a `storage_lost` record."""

import asyncio
import logging
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.nodesets import StorageNode
from runctl.controller.slots.table import SlotTable
from runctl.controller.storage.copy_health import CopyConditionCache
from runctl.controller.storage.inventory import InventoryTracker
from runctl.controller.storage.lost_nodes import ArchiveLookup, LostNodeHandler
from runctl.controller.storage.replication import Replication, StorageSnapshot
from runctl.controller.term_store import TermStore
from runctl.model.blocks import LogId
from runctl.model.extents import StorageReplica, merge_extents
from runctl.model.formatting import format_count
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.spec import list_server_nodes
from runctl.model.ticks import subtract_ranges
from runctl.model.timing import DISK_CALL_TIMEOUT_S, SCAN_INTERVAL_S
from runctl.node.pacing import FailoverPacer
from runctl.node.signals import Broadcast
from runctl.protocol.storage import CopyRange
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# A node that restarts within this time keeps its extents.
REPLACEMENT_DELAY_S = 5.0
MIN_WORKER_COUNT = 4
NODES_PER_WORKER = 8


@dataclass(eq=False)
class RepairReconciler:
    _store: TermStore
    _membership: Membership
    _slots: SlotTable
    _list_archived_ranges: ArchiveLookup

    def __post_init__(self) -> None:
        store, membership, slots = self._store, self._membership, self._slots
        self._pacer = FailoverPacer()
        self._tracker = tracker = InventoryTracker(store, membership, slots)
        self._scanned_snapshot: StorageSnapshot | None = None
        self._queue: deque[LogId] = deque()
        self._queued = Broadcast()
        self._running_logs: set[LogId] = set()
        self._failure_counts: Counter[LogId] = Counter()
        # By server, the slots whose copies are not in the event log yet.
        self._repaired_slots: defaultdict[str, set[SlotId]] = defaultdict(set)
        self.lost_nodes = LostNodeHandler(store, membership, slots, tracker, self._list_archived_ranges)
        self.list_conditions = CopyConditionCache(membership, tracker).list_conditions
        # A new term usually begins with a failure.
        self._pacer.record_failover()
        slots.lease_listeners.append(lambda *_: self._pacer.record_failover())

    async def run(self) -> None:
        node_count = len(self._membership.list_members(NodeKind.STORAGE))
        async with asyncio.TaskGroup() as group:
            for _ in range(max(MIN_WORKER_COUNT, node_count // NODES_PER_WORKER)):
                group.create_task(self._run_worker())
            while True:
                await asyncio.sleep(SCAN_INTERVAL_S)
                self._request_commits()
                if not self._pacer.compute_deferral():
                    await self._scan_logs()

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        server_spec = self._membership.spec.servers_by_name[server]
        nodes = [node.name for node in list_server_nodes(server_spec, NodeKind.STORAGE)]
        if slots := self._list_leased_slots(lambda replica: replica.node in nodes):
            yield f"it is in the nodesets of slots {format_slots(slots)}"
        if extent_count := sum(map(self._tracker.count_required_extents, nodes)):
            yield f"it holds {format_count(extent_count, 'extent')}"

    def _list_leased_slots(self, is_selected: Callable[[StorageReplica], bool]) -> list[SlotId]:
        return [
            slot
            for slot, record in self._slots.records.items()
            if any(is_selected(replica) for lease in record.leases for replica in lease.nodeset)
        ]

    def _request_commits(self) -> None:
        """Only committed extents are repaired, and reported ones may list a node that has failed since."""
        snapshot = self._tracker.snapshot
        if snapshot is not self._scanned_snapshot:
            self._scanned_snapshot = snapshot
            self._slots.request_commit(self._list_leased_slots(lambda replica: not snapshot.is_working(replica)))

    async def _scan_logs(self) -> None:
        lost_nodes = self._store.directives.lost_nodes
        await self._tracker.refresh_replications()
        await self.lost_nodes.apply_declarations(lost_nodes)
        unsettled = self._tracker.unsettled
        self._queue = deque(sorted(unsettled, key=lambda log: min(len(part.intact_copies) for part in unsettled[log])))
        self._failure_counts = Counter({log: count for log, count in self._failure_counts.items() if log in unsettled})
        if self._repaired_slots and not self._running_logs:
            self._record_repairs()
        self._queued.notify()

    async def _run_worker(self) -> None:
        while True:
            await self._queued.wait_until(lambda: self._queue)
            log = self._queue.popleft()
            if log not in self._running_logs:
                self._running_logs.add(log)
                await self._repair_log(log)
                self._running_logs.remove(log)
            await asyncio.sleep(0)

    async def _repair_log(self, log: LogId) -> None:
        """Each step is planned afresh, so a change of any node redirects or ends the repair."""
        while True:
            await self._pacer.wait_until_quiet()
            parts = sorted(self._tracker.assess_log(log), key=lambda part: len(part.intact_copies))
            steps = [(part, target) for part in parts if (target := self._select_target(log, part))]
            if not steps:
                break
            # A step that keeps failing must not block the log's other steps.
            if not await self._copy_range(log, *steps[self._failure_counts[log] % len(steps)]):
                self._failure_counts[log] += 1
                break
        slot, stream = log
        parts = self._tracker.assess_log(log)
        extents = [part.build_extent() for part in parts]
        if extents != [part.extent for part in parts] and not self._slots.is_busy(slot):
            await self._slots.commit_change(self._slots.get_record(slot), {stream: merge_extents(extents)})

    def _select_target(self, log: LogId, part: Replication) -> StorageNode | None:
        is_evacuation = not part.is_copy_missing
        if is_evacuation and self._store.control.is_dump_in_progress:
            return None
        seed = f"{log} {self._failure_counts[log]}"
        target = part.select_target(part.list_incomplete_nodes(), seed)
        if target or self._has_recent_failure(part):
            return target
        return part.select_target(self._tracker.snapshot.nodes.values(), seed)

    def _has_recent_failure(self, part: Replication) -> bool:
        membership = self._membership
        members = filter(None, (membership.members.get(copy.replica.node) for copy in part.copies))
        return any(
            (not member.is_alive or member.storage_report is None)
            and membership.clock.time - member.last_heartbeat_time < REPLACEMENT_DELAY_S
            for member in members
        )

    async def _copy_range(self, log: LogId, part: Replication, target: StorageNode) -> bool:
        """Return whether `target` now holds any of the ticks."""
        member, bounds = self._membership.members[target.name], (part.extent.start_tick, part.extent.end_tick)
        request = CopyRange(*log, *bounds, [node.address for node in part.list_sources()])
        try:
            progress = await self._membership.call_member(target.name, request, DISK_CALL_TIMEOUT_S)
        except TransportError as error:
            logger.warning("cannot copy slot=%d stream=%s to node=%s: %s", *log, target.name, error)
            return False
        held = subtract_ranges([bounds], progress.missing)
        self._tracker.record_copy(log, StorageReplica(target.name, progress.boot_id, target.rack), held)
        if progress.copied_ticks:
            self._repaired_slots[member.node.server.name].add(request.slot)
        return bool(held)

    def _record_repairs(self) -> None:
        servers = tuple(sorted(self._repaired_slots))
        slots = tuple(sorted({slot for slots in self._repaired_slots.values() for slot in slots}))
        message = f"copied extents of slots {format_slots(slots)} to servers {format_names(servers)}"
        self._store.record_event("copies_repaired", message, slots=slots, servers=servers)
        self._repaired_slots.clear()
