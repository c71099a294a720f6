"""The repair reconciler: every committed tick has `replica_count` copies, or a `storage_lost` record.

A copy is made as soon as a node counts as down, because any other node may hold the only remaining copy of some ticks.
If the node returns, the transfers end, so a restart costs only what was copied meanwhile.

Work starts when a storage node changes, or an extent with an invalid copyset is committed. One pass takes all logs that
have become stale since the previous one, so that each node is asked once for its inventory of them. While anything is
left unsettled, a timer repeats the pass for those logs. A cluster with nothing to repair runs no pass.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from runctl.log.commit import limit_extent_changes
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import Extent, StorageReplica, list_extent_ranges, replace_extents
from runctl.model.formatting import format_count
from runctl.model.health import format_slots
from runctl.model.identifiers import Incarnation, NodeKind, SlotId
from runctl.model.leases import SlotRecord
from runctl.model.spec import list_server_nodes
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, floor_to_grid, to_ticks
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.reconciliation.batching import EventPart
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import LatencyClass, StorageNode, is_node_state_unknown
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.copy_health import CopyConditionCache
from runctl.slot_control.storage.inventory import InventoryTracker
from runctl.slot_control.storage.lost_nodes import ArchiveLookup, LostNodeHandler
from runctl.slot_control.storage.replication import Replication
from runctl.slot_control.storage.transfers import Route, TransferScheduler

# No event announces that a writer has saved ticks again, or that a node which gave no inventory would now give one.
RETRY_DELAY_S = 0.5


def _list_leased_replicas(record: SlotRecord) -> set[StorageReplica]:
    return {replica for lease in record.leases for replica in lease.nodeset}


@dataclass(eq=False)
class RepairReconciler:
    _store: TermStore
    _membership: Membership
    _slots: SlotTable
    _work: WorkQueue
    _list_archived_ranges: ArchiveLookup
    _get_past_tick: Callable[[], Tick | None]

    def __post_init__(self) -> None:
        store, membership, slots = self._store, self._membership, self._slots
        self._is_pass_running = self._is_pass_due = self._is_retry_due = False
        self._slots_by_replica: defaultdict[StorageReplica, set[SlotId]] = defaultdict(set)
        # When this term first saw each node's declaration.
        self._declaration_times: dict[str, float] = {}
        self._tracker = tracker = InventoryTracker(store, membership, slots, self._work, self._queue_pass)
        self._transfers = TransferScheduler(store, membership, tracker, self._work, self._queue_commit)
        self.lost_nodes = LostNodeHandler(
            store, membership, slots, tracker, self._list_archived_ranges, self._list_leased_slots
        )
        self.list_conditions = CopyConditionCache(membership, tracker, slots).list_conditions
        for slot, record in slots.records.items():
            self._index_leases(SlotRecord(slot), record)
        slots.record_listeners.append(self._index_leases)
        tracker.node_listeners.append(self._handle_node_change)

    async def run(self) -> None:
        """Nodes may have failed before this term. The work queue does the rest."""
        self._handle_node_change()

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        server_spec = self._membership.spec.servers_by_name[server]
        nodes = [node.name for node in list_server_nodes(server_spec, NodeKind.STORAGE)]
        if slots := self._list_leased_slots(lambda replica: replica.node in nodes):
            yield f"it is in the nodesets of slots {format_slots(slots)}"
        if extent_count := sum(map(self._tracker.count_required_extents, nodes)):
            yield f"it holds {format_count(extent_count, 'extent')}"

    def is_earlier_boot_listed(self, node: str, boot_id: Incarnation) -> bool:
        """Return whether a lease or a committed extent lists `node` with another boot ID than `boot_id`."""
        replicas = chain(self._slots_by_replica, self._tracker.copyset_counts)
        return any(replica.node == node and replica.boot_id != boot_id for replica in replicas)

    def _index_leases(self, old: SlotRecord, new: SlotRecord) -> None:
        if old.leases == new.leases:
            return
        old_replicas, new_replicas = _list_leased_replicas(old), _list_leased_replicas(new)
        for replica in new_replicas - old_replicas:
            self._slots_by_replica[replica].add(new.slot)
        for replica in old_replicas - new_replicas:
            self._slots_by_replica[replica].discard(new.slot)
            if not self._slots_by_replica[replica]:
                del self._slots_by_replica[replica]

    def _list_leased_slots(self, is_selected: Callable[[StorageReplica], bool]) -> set[SlotId]:
        return {slot for replica, slots in self._slots_by_replica.items() if is_selected(replica) for slot in slots}

    def _handle_node_change(self) -> None:
        """Only committed extents are repaired, and reported ones may list a node that has failed since."""
        snapshot = self._tracker.snapshot
        self._slots.request_commit(self._list_leased_slots(lambda replica: not snapshot.is_working(replica)))
        self._queue_retry(None)

    def _queue_pass(self) -> None:
        self._is_pass_due = True
        self._work.add_item(self._start_pass, None, WorkPriority.REPAIR)

    def _queue_retry(self, _key: None) -> None:
        self._is_retry_due = True
        self._queue_pass()

    def _start_pass(self, _key: None) -> None:
        if not self._is_pass_running:
            self._is_pass_running = True
            self._work.start_task(self._run_pass())

    async def _run_pass(self) -> None:
        tracker, lost_nodes, is_retry = self._tracker, self._store.directives.lost_nodes, self._is_retry_due
        self._is_pass_due = self._is_retry_due = False
        expired_tick = self._find_expired_tick()
        await self.lost_nodes.record_returned_nodes()
        logs = await tracker.refresh_replications(self._list_retried_logs() if is_retry else ())
        if is_retry:
            await self.lost_nodes.apply_declarations(lost_nodes, expired_tick)
            self._transfers.record_repairs()
        idle_logs = [log for log in logs if log not in self._transfers.range_counts]
        windows = [window for log in idle_logs for window in tracker.list_windows(log)]
        await self._work.run_for_keys(self._plan_copies, windows, WorkPriority.REPAIR)
        self._is_pass_running = False
        if self._is_pass_due:
            self._queue_pass()
        if tracker.unsettled or tracker.list_damaged_logs() or lost_nodes or not self._transfers.is_finished:
            self._work.add_delayed_item(self._queue_retry, None, WorkPriority.REPAIR, RETRY_DELAY_S)

    def _find_expired_tick(self) -> Tick:
        """Return the tick before which no writer can save ticks again. The margin is for an append in flight.

        Without a trusted clock, the ticks of declared nodes have all expired one ring depth after the declaration.
        """
        spec, past_tick, now = self._membership.spec, self._get_past_tick(), self._membership.clock.time
        expiry_s, times = spec.ring_depth_s + STALL_TIMEOUT_S, self._declaration_times
        self._declaration_times = {node: times.get(node, now) for node in self._store.directives.lost_nodes}
        if past_tick is None:
            return MAX_TICK if all(now - time >= expiry_s for time in self._declaration_times.values()) else MIN_TICK
        return floor_to_grid(past_tick - to_ticks(expiry_s), spec.grid_ticks)

    def _list_retried_logs(self) -> set[LogId]:
        logs = set(self._tracker.unsettled)
        # A loss is irreversible, so it is never recorded from an earlier pass's assessment.
        if not self._store.directives.lost_nodes:
            logs -= self._transfers.range_counts.keys()
        return logs | self._tracker.list_damaged_logs()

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
        event_part = EventPart(self._transfers.build_pending_event, slot)
        commit = self._slots.commit_change(self._slots.get_record(slot), {stream: extents}, event_part=event_part)
        commit.add_done_callback(lambda _: self._queue_commit(log, next_tick))

    def _list_targets(self, part: Replication) -> list[StorageNode]:
        is_evacuation = not part.is_copy_missing
        if is_evacuation and self._store.control.is_dump_in_progress:
            return []
        targets = part.list_targets(part.list_incomplete_nodes())
        # A wiped node is refilled by preference, but one that takes no copy must not leave the ticks without one.
        can_refill = any(
            node.latency_class < LatencyClass.STALLING and not self._transfers.has_recent_failure(node.name)
            for node in targets
        )
        if can_refill or any(is_node_state_unknown(self._membership, copy.replica.node) for copy in part.copies):
            return targets
        return part.list_targets(self._tracker.snapshot.nodes.values())
