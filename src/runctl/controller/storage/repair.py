"""The repair reconciler: every committed tick has `replica_count` copies, or a `storage_lost` record."""

import asyncio
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.nodesets import StorageNode
from runctl.controller.slots.table import SlotTable
from runctl.controller.storage.copy_health import CopyConditionCache
from runctl.controller.storage.inventory import InventoryTracker
from runctl.controller.storage.lost_nodes import ArchiveLookup, LostNodeHandler
from runctl.controller.storage.replication import Replication, StorageSnapshot
from runctl.controller.storage.transfers import Route, TransferScheduler
from runctl.controller.term_store import TermStore
from runctl.controller.work_queue import WorkPriority, WorkQueue
from runctl.log.commit import limit_extent_changes
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import Extent, StorageReplica, list_extent_ranges, replace_extents
from runctl.model.formatting import format_count
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.spec import list_server_nodes
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.model.timing import SCAN_INTERVAL_S

# A node that restarts within this time keeps its extents.
REPLACEMENT_DELAY_S = 5.0


@dataclass(eq=False)
class RepairReconciler:
    _store: TermStore
    _membership: Membership
    _slots: SlotTable
    _work: WorkQueue
    _list_archived_ranges: ArchiveLookup

    def __post_init__(self) -> None:
        store, membership, slots = self._store, self._membership, self._slots
        self._tracker = tracker = InventoryTracker(store, membership, slots, self._work)
        self._transfers = TransferScheduler(store, membership, tracker, self._work, self._queue_commit)
        self._scanned_snapshot: StorageSnapshot | None = None
        self.lost_nodes = LostNodeHandler(store, membership, slots, tracker, self._list_archived_ranges)
        self.list_conditions = CopyConditionCache(membership, tracker).list_conditions

    async def run(self) -> None:
        """A pass looks only at the logs whose nodes or extents have changed, and at those that are still unsettled."""
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            self._request_commits()
            await self._repair_logs()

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

    async def _repair_logs(self) -> None:
        lost_nodes = self._store.directives.lost_nodes
        # A loss is irreversible, so it is never recorded from an earlier pass's assessment.
        await self._tracker.refresh_replications(() if lost_nodes else self._transfers.range_counts)
        await self.lost_nodes.apply_declarations(lost_nodes)
        self._transfers.record_repairs()
        logs = [log for log in self._tracker.unsettled if log not in self._transfers.range_counts]
        windows = [window for log in logs for window in self._tracker.list_windows(log)]
        await self._work.run_for_keys(self._plan_copies, windows, WorkPriority.REPAIR)

    def _plan_copies(self, window: LogRange) -> None:
        """Queue one more copy of each part that needs one."""
        log = window.slot, window.stream
        for part in self._tracker.find_unsettled_parts(window):
            if targets := tuple(node.name for node in self._list_targets(part)):
                route = Route(len(part.intact_copies), tuple(node.name for node in part.list_sources()), targets)
                self._transfers.add_ranges(route, log, list_extent_ranges(part.extents))
        if window.end_tick == MAX_TICK and log not in self._transfers.range_counts:
            self._queue_commit(log)

    def _queue_commit(self, log: LogId, start_tick: Tick = MIN_TICK) -> None:
        if start_tick < MAX_TICK:
            self._work.add_item(self._commit_replicas, LogRange(*log, start_tick, MAX_TICK), WorkPriority.REPAIR)

    def _commit_replicas(self, remaining: LogRange) -> None:
        """List in etcd the present holders of the first window of `remaining`, and then continue with the rest.

        What a busy slot or a refused commit leaves stays unsettled, so the next pass commits it.
        """
        log = slot, stream = remaining.slot, remaining.stream
        if self._slots.is_busy(slot):
            return
        window = self._tracker.list_windows(log, remaining.start_tick)[0]
        changes: list[Extent] = []
        for part in self._tracker.find_unsettled_parts(window):
            if (replicas := part.select_replicas()) != part.extents[0].replicas:
                changes += [replace(extent, replicas=replicas) for extent in part.extents]
        if not changes:
            self._queue_commit(log, window.end_tick)
            return
        committed = self._slots.extents.list_values(slot, stream)
        included = limit_extent_changes(committed, sorted(changes))
        extents = replace_extents(committed, list_extent_ranges(included), included)
        next_tick = window.end_tick if len(included) == len(changes) else included[-1].end_tick
        commit = self._slots.commit_change(self._slots.get_record(slot), {stream: extents})
        commit.add_done_callback(lambda _: self._queue_commit(log, next_tick))

    def _list_targets(self, part: Replication) -> list[StorageNode]:
        is_evacuation = not part.is_copy_missing
        if is_evacuation and self._store.control.is_dump_in_progress:
            return []
        targets = part.list_targets(part.list_incomplete_nodes())
        if targets or self._has_recent_failure(part):
            return targets
        return part.list_targets(self._tracker.snapshot.nodes.values())

    def _has_recent_failure(self, part: Replication) -> bool:
        membership = self._membership
        members = filter(None, (membership.members.get(copy.replica.node) for copy in part.copies))
        return any(
            (not member.is_alive or member.storage_report is None)
            and membership.clock.time - member.last_heartbeat_time < REPLACEMENT_DELAY_S
            for member in members
        )
