"""Compares what the storage nodes hold with the committed extents.

A node's answers count only for the boot that gave them, so a wiped or rolled-back disk is found when it returns.

A log is stale from the moment one of its extents lists an invalid copyset, because a node has changed or because the
extent has just been committed, until a refresh has assessed it. Only stale logs cost any work.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from itertools import chain, pairwise, product

from runctl.etcd.extent_pages import ExtentPage
from runctl.etcd.keys import DIRECTIVES, EXTENTS, SPEC, parse_log_key
from runctl.log.commit import MAX_CHANGE_COUNT
from runctl.model.blocks import LogId, LogRange
from runctl.model.extents import Extent, StorageReplica, clip_extents, list_extent_ranges, select_extents
from runctl.model.gaps import GapReason, list_gap_ranges
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, TickSet, find_overlap, merge_ranges, subtract_ranges
from runctl.protocol.storage import GetInventory
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.servers.storage_nodes import list_storage_nodes
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.replication import NodeAnswer, Replication, StorageSnapshot
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

INVENTORY_TIMEOUT_S = 2.0


class InventoryTracker:
    def __init__(
        self, store: TermStore, membership: Membership, slots: SlotTable, work: WorkQueue, on_stale: Callable[[], None]
    ) -> None:
        """`on_stale` is called when logs need `refresh_replications`."""
        self._work = work
        self._store = store
        self._membership = membership
        self._slots = slots
        self._on_stale = on_stale
        self._snapshot = self._build_snapshot()
        self._is_snapshot_outdated = False
        # The snapshot with which `_invalid_copysets` was last computed.
        self._checked_snapshot = self._snapshot
        self._answers: dict[LogId, dict[str, NodeAnswer]] = {}
        # The logs that a node has received ticks of during this refresh. Its inventory may predate them.
        self._copied: set[tuple[LogId, str]] = set()
        self._logs_by_copyset: dict[tuple[StorageReplica, ...], Counter[LogId]] = {}
        # For each replica that committed extents list, the number of its copysets.
        self.copyset_counts: Counter[StorageReplica] = Counter()
        self._invalid_copysets: set[tuple[StorageReplica, ...]] = set()
        self._stale_logs: set[LogId] = set()
        self._refreshing_logs: set[LogId] = set()
        # The unreadable logs of the latest refresh, and the snapshot whose nodes then all answered for them.
        self._searched_logs: dict[LogId, StorageSnapshot] = {}
        # What needed attention at each log's latest refresh.
        self.unsettled: dict[LogId, list[Replication]] = {}
        # It increases when `unsettled` or the result of `list_unverified_copies` may have changed.
        self.version = 0
        # Each is called after a storage node, the spec or the directives have changed.
        self.node_listeners: list[Callable[[], None]] = []
        for key, page in slots.extents.view.values.items():
            self._index_page(key, None, page)
        slots.extents.view.listeners.append(self._index_page)
        membership.change_listeners.append(self._observe_member)
        store.mirror.get_view(SPEC).listeners.append(self._queue_copyset_check)
        store.mirror.get_view(DIRECTIVES).listeners.append(self._queue_copyset_check)

    @property
    def snapshot(self) -> StorageSnapshot:
        """It stays the same object while its contents are equal, because a new one ends all transfers."""
        if self._is_snapshot_outdated:
            self._is_snapshot_outdated = False
            if (snapshot := self._build_snapshot()) != self._snapshot:
                self._snapshot = snapshot
        return self._snapshot

    def list_windows(self, log: LogId, start_tick: Tick = MIN_TICK) -> list[LogRange]:
        """Divide the ticks of `log` from `start_tick` on into ranges that one work item can assess and commit."""
        extents = self._slots.extents.list_values(*log)
        first_index = find_overlap(extents, start_tick, MAX_TICK).start + MAX_CHANGE_COUNT
        boundaries = [extent.start_tick for extent in extents[first_index::MAX_CHANGE_COUNT]]
        return [LogRange(*log, *bounds) for bounds in pairwise([start_tick, *boundaries, MAX_TICK])]

    def find_unsettled_parts(self, window: LogRange) -> list[Replication]:
        """Return the parts of the extents in `window` that need a copy, or other replicas in etcd."""
        snapshot, members = self.snapshot, self._membership.members
        answers = {
            node: answer
            for node, answer in self._answers.get((window.slot, window.stream), {}).items()
            if node in snapshot.nodes and members[node].incarnation == answer.replica.boot_id
        }
        parts = snapshot.assess_extents(self._list_required_extents(window), answers)
        return [part for part in parts if not part.is_settled]

    def is_search_complete(self, log: LogId) -> bool:
        """Return whether every node that responds now has answered the latest refresh's search for ticks of `log`."""
        return self._searched_logs.get(log) is self.snapshot

    def record_copy(self, log: LogId, replica: StorageReplica, ranges: list[TickRange]) -> None:
        answers = self._answers.setdefault(log, {})
        old = answers.get(replica.node)
        _, held, missing = old if old and old.replica == replica else NodeAnswer(replica, TickSet(), TickSet())
        answers[replica.node] = NodeAnswer(
            replica, TickSet(held.ranges + ranges), TickSet(subtract_ranges(missing.ranges, ranges))
        )
        self._copied.add((log, replica.node))

    def count_required_extents(self, node: str) -> int:
        """Count the committed extents that list `node` and are neither trimmed nor lost."""
        copysets = {copyset for copyset in self._logs_by_copyset if any(replica.node == node for replica in copyset)}
        logs = self._collect_logs(copysets)
        extents = (self._list_required_extents(LogRange(*log, MIN_TICK, MAX_TICK)) for log in logs)
        return sum(extent.replicas in copysets for extent in chain.from_iterable(extents))

    def list_unverified_copies(self) -> list[tuple[LogId, str]]:
        """Return the copies that may be missing and that no refresh has assessed yet, so health need not wait.

        The node is "" if all listed replicas work, but are too few for the present configuration.
        """
        snapshot, logs = self.snapshot, self._stale_logs | self._refreshing_logs
        copies: list[tuple[LogId, str]] = []
        is_checked = snapshot is self._checked_snapshot
        for copyset in self._invalid_copysets if is_checked else self._logs_by_copyset:
            nodes = [replica.node for replica in copyset if not snapshot.is_working(replica)]
            if nodes or not snapshot.has_enough_copies(copyset):
                listed_logs = self._logs_by_copyset[copyset].keys()
                copies += product(listed_logs & logs if is_checked else listed_logs, nodes or [""])
        return copies

    def list_damaged_logs(self) -> set[LogId]:
        reports = [self._membership.members[node].storage_report for node in self.snapshot.nodes]
        return {log for report in reports if report for log in report.damaged_logs}

    def get_trimmed_tick(self, log: LogId) -> Tick:
        return self._slots.get_trimmed_tick(*log)

    async def refresh_replications(self, other_logs: Iterable[LogId]) -> list[LogId]:
        """Update `unsettled` for the stale logs and for `other_logs`, and return those of them that it then lists."""
        self._refreshing_logs, self._stale_logs, self._copied = self._stale_logs, set(), set()
        logs = self._refreshing_logs.union(other_logs)
        holders: dict[LogId, Collection[str]] = {}

        def collect_holders(log: LogId) -> None:
            listed = {replica.node for extent in self._slots.extents.list_values(*log) for replica in extent.replicas}
            holders[log] = listed.union(self._answers.get(log, ()))

        await self._work.run_for_keys(collect_holders, sorted(logs), WorkPriority.REPAIR)
        await self._fetch_inventories(holders)
        unsettled = await self._find_unsettled(logs)
        # A replica that was replaced while it was down still has its copy, and another node may have a duplicate.
        unreadable_logs = [log for log, parts in unsettled.items() if any(part.is_unreadable for part in parts)]
        snapshot = self.snapshot
        has_all_answers = await self._fetch_inventories(dict.fromkeys(unreadable_logs, snapshot.nodes))
        self._searched_logs = dict.fromkeys(unreadable_logs if has_all_answers else (), snapshot)
        unsettled |= await self._find_unsettled(unreadable_logs)
        self.unsettled = {log: parts for log, parts in (self.unsettled | unsettled).items() if parts}
        self._refreshing_logs = set()
        self.version += 1
        self._answers = {log: answers for log, answers in self._answers.items() if log in self.unsettled}
        return [log for log, parts in unsettled.items() if parts]

    async def _find_unsettled(self, logs: Iterable[LogId]) -> dict[LogId, list[Replication]]:
        unsettled: dict[LogId, list[Replication]] = {log: [] for log in sorted(logs)}

        def assess_window(window: LogRange) -> None:
            unsettled[window.slot, window.stream] += self.find_unsettled_parts(window)

        windows = [window for log in unsettled for window in self.list_windows(log)]
        await self._work.run_for_keys(assess_window, windows, WorkPriority.REPAIR)
        return unsettled

    async def _fetch_inventories(self, nodes_by_log: dict[LogId, Collection[str]]) -> bool:
        """Return whether all nodes have answered."""
        logs_by_node: defaultdict[str, list[LogId]] = defaultdict(list)
        for log, nodes in nodes_by_log.items():
            for node in sorted(nodes):
                logs_by_node[node].append(log)
        # Ticks that are committed during a call may have been synced after the node answered.
        committed = {log: list_extent_ranges(self._slots.extents.list_values(*log)) for log in nodes_by_log}
        calls = [self._fetch_inventory(node, logs, committed) for node, logs in logs_by_node.items()]
        return all(await asyncio.gather(*calls))

    async def _fetch_inventory(self, node: str, logs: list[LogId], committed: dict[LogId, list[TickRange]]) -> bool:
        member = self._membership.members.get(node)
        if not (member and member.connection and member.is_reachable):
            return False
        try:
            reply = await member.connection.call(GetInventory(logs), INVENTORY_TIMEOUT_S)
        except TransportError as error:
            logger.warning("node=%s gave no inventory: %s", node, error)
            return False
        held: defaultdict[LogId, list[TickRange]] = defaultdict(list)
        for inventory in reply.logs:
            log = inventory.slot, inventory.stream
            # A node can learn of a trim before a rolled-back store does.
            ranges = [
                (MIN_TICK, inventory.trimmed_tick),
                *((part.start_tick, part.end_tick) for part in inventory.held),
            ]
            held[log] = merge_ranges(ranges)
            final_range = MIN_TICK, self._slots.get_log_state(*log).final_tick
            if inventory.damaged and subtract_ranges(inventory.damaged, [final_range, *committed[log]]):
                self._slots.request_commit([inventory.slot])
        replica = StorageReplica(node, reply.boot_id, member.node.server.rack)
        for log in logs:
            if (log, node) not in self._copied:
                answer = NodeAnswer(replica, TickSet(held[log]), TickSet(subtract_ranges(committed[log], held[log])))
                self._answers.setdefault(log, {})[node] = answer
        return True

    def _list_required_extents(self, window: LogRange) -> list[Extent]:
        slot, stream, start_tick, end_tick = window
        start_tick = max(start_tick, self._slots.get_trimmed_tick(slot, stream))
        committed = self._slots.extents.list_values(slot, stream)
        extents = clip_extents(committed[find_overlap(committed, start_tick, end_tick)], start_tick, end_tick)
        losses = self._slots.losses.list_losses(slot, stream, start_tick, end_tick)
        lost_ranges = list_gap_ranges(gap for gap in losses if gap.reason is GapReason.STORAGE_LOST)
        return select_extents(extents, lost_ranges) if lost_ranges else extents

    def _collect_logs(self, copysets: Iterable[tuple[StorageReplica, ...]]) -> set[LogId]:
        return {log for copyset in copysets for log in self._logs_by_copyset.get(copyset, ())}

    def _index_page(self, key: str, old_page: ExtentPage | None, new_page: ExtentPage | None) -> None:
        log, old_extents, new_extents = parse_log_key(EXTENTS, key), set(old_page or ()), set(new_page or ())
        for extent in sorted(new_extents - old_extents):
            if extent.replicas not in self._logs_by_copyset:
                self.copyset_counts.update(extent.replicas)
            self._logs_by_copyset.setdefault(extent.replicas, Counter())[log] += 1
        copysets = {extent.replicas for extent in new_extents - old_extents}
        if invalid_copysets := [copyset for copyset in copysets if not self.snapshot.is_valid_copyset(copyset)]:
            self._invalid_copysets.update(invalid_copysets)
            self._mark_stale([log])
        for extent in old_extents - new_extents:
            counts = self._logs_by_copyset[extent.replicas]
            counts[log] -= 1
            if not counts[log]:
                del counts[log]
            if not counts:
                del self._logs_by_copyset[extent.replicas]
                self.copyset_counts -= Counter(extent.replicas)
                self._invalid_copysets.discard(extent.replicas)

    def _build_snapshot(self) -> StorageSnapshot:
        membership = self._membership
        nodes = list_storage_nodes(membership, self._store.directives)
        responding_nodes = [node for node in nodes if membership.members[node.name].is_alive]
        return StorageSnapshot(responding_nodes, membership.spec.replica_count)

    def _observe_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE:
            self._queue_copyset_check()

    def _queue_copyset_check(self, *_: object) -> None:
        """Health depends on the check, so it is more urgent than the repair that follows it."""
        self._is_snapshot_outdated = True
        self.version += 1
        self._work.add_item(self._check_copysets, None, WorkPriority.FENCES)

    def _check_copysets(self, _key: None) -> None:
        snapshot = self._checked_snapshot = self.snapshot
        self._invalid_copysets = {
            copyset for copyset in self._logs_by_copyset if not snapshot.is_valid_copyset(copyset)
        }
        self._mark_stale(self._collect_logs(self._invalid_copysets))
        for listener in self.node_listeners:
            listener()

    def _mark_stale(self, logs: Collection[LogId]) -> None:
        self.version += 1
        if logs:
            self._stale_logs.update(logs)
            self._on_stale()
