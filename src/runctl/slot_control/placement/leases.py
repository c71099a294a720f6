"""The lease reconciler: every declared slot has an owner, a standby and an auxiliary writer that work.

Work follows changes. A slot is queued when its record changes, when one of its writers fails or reports something
unusual, or when a node of its nodeset changes. It then queues itself again until its writers are back to normal:

    writers.py describes the writers -> eviction.py decides who goes -> planning.py chooses who comes -> one commit

A rack's failure changes the leases of most slots, which takes a busy controller seconds. Nearly all of them are being
saved meanwhile. The few that are not, or that are behind, are endangered, and do not wait for their turn.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from runctl.capacity.placement import Candidate, SlotLoad
from runctl.etcd.store import Outcome
from runctl.log.shortages import find_shortage_start
from runctl.model.directives import Directives
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import LogState, SlotRecord, Writer, WriterRole
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.model.timing import BOOT_SETTLE_S
from runctl.node.signals import Broadcast
from runctl.protocol.leases import ReportProgress
from runctl.reconciliation.batching import EventPart
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.servers.storage_nodes import list_storage_nodes
from runctl.reconciliation.watchdog import Watchdog
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.placement.bottlenecks import BottleneckMonitor
from runctl.slot_control.placement.capacity import CapacityTracker
from runctl.slot_control.placement.eviction import Cause, ControllerView, SlotHistory, Statuses
from runctl.slot_control.placement.grants import retire_leases
from runctl.slot_control.placement.move_events import MoveEventBuilder, OwnerChange
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.placement.planning import SlotNeeds, SlotPlanner
from runctl.slot_control.placement.writers import WriterMonitor
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

SPREAD_DELAY_S = 1.0
# A controller that has started this recently, and has heard no readout process, may only have booted before them.
COLD_START_TIMEOUT_S = 30.0
# A move that multiplies a process's rate by more than this also gives it a new nodeset.
MAX_RATE_GROWTH = 2
# In an overloaded cluster every slot is behind. At most this many in each check interval go before all other work.
MAX_ENDANGERED_COUNT = 16


class PendingCommit(NamedTuple):
    record: SlotRecord
    outcome: asyncio.Future[Outcome]


def _is_steady(record: SlotRecord, statuses: Statuses, history: SlotHistory) -> bool:
    """Return whether the slot has an owner that keeps up and only idle other writers, so that no timeout runs."""
    if history.has_new_helper():
        return False
    for lease in record.list_valid_leases():
        assert lease.writer
        status = statuses[lease.writer]
        if lease.role is WriterRole.OWNER:
            is_normal = status.is_keeping_up
        else:
            is_normal = lease.role is not WriterRole.OUTGOING and status.is_ready and not status.is_saving
        if not is_normal or not status.has_spare_node:
            return False
    return True


def _update_set(slots: set[SlotId], slot: SlotId, is_included: bool) -> None:
    if is_included:
        slots.add(slot)
    else:
        slots.discard(slot)


class LeaseReconciler:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        writers: WriterMonitor,
        membership: Membership,
        work: WorkQueue,
        watchdog: Watchdog,
        get_directives: Callable[[], Directives],
        get_present_tick: Callable[[], Tick | None],
        build_event_put: Callable[..., dict[str, bytes]],
        can_commit: Callable[[], bool],
    ) -> None:
        """`can_commit` returns whether etcd answers and holds a configuration."""
        self._table = table
        self._progress = progress
        self._writers = writers
        self._membership = membership
        self._work = work
        self._watchdog = watchdog
        self._clock = membership.clock
        self._get_directives = get_directives
        self._get_present_tick = get_present_tick
        self._can_commit = can_commit
        self._move_events = MoveEventBuilder(membership, build_event_put)
        self._bottlenecks = BottleneckMonitor(table, progress, membership)
        self._histories: defaultdict[SlotId, SlotHistory] = defaultdict(SlotHistory)
        self._commits: dict[SlotId, PendingCommit] = {}
        # The operator who asked for each move in progress.
        self._actors: dict[SlotId, str] = {}
        self._slot_reconciled = Broadcast()
        self._has_term_ended = False
        # They are not steady, so a timer queues them again.
        self._watched_slots: set[SlotId] = set()
        self._endangered_check_times: dict[SlotId, float] = {}
        # Their lease changes wait for a commit of their logs.
        self._blocked_slots: set[SlotId] = set()
        # They lack an owner or a reserved standby, or could not be planned. They are retried when capacity changes.
        self._waiting_slots: set[SlotId] = set()
        self._has_capacity_changed = False
        # Their next plan looks for a better standby.
        self._review_slots: set[SlotId] = set()
        self._auxiliary_review_slots: set[SlotId] = set()
        # The slots without a working standby or a spare storage node, and those without spare capacity.
        self._unprotected_slots: set[SlotId] = set()
        self.unreserved_slots: set[SlotId] = set()
        # The slots that wait for a new owner, or none of whose writers works. Another cell may lend them capacity.
        self.unserved_slots: set[SlotId] = set()
        # The slots that a move waits to find room for, each with the servers that it must not go to.
        self.moving_slots: dict[SlotId, tuple[str, ...]] = {}
        # A writer is blocked if it reports a fault of a front-end or of storage that the controller finds working.
        # These are the slots whose owners are blocked, and when each server last had a blocked writer.
        self.blocked_owner_slots: set[SlotId] = set()
        self._server_block_times: dict[str, float] = {}
        self._arrival_time = self._clock.time
        # When a process could last be given slots.
        self._candidate_time = max(self._clock.time, COLD_START_TIMEOUT_S)
        # `_refresh_cluster` keeps these three current.
        self._can_place, self._view = False, ControllerView.INCOMPLETE
        self._storage_nodes = list_storage_nodes(membership, get_directives())
        self._planner = self._create_planner()
        membership.change_listeners.append(self._handle_member_change)
        table.record_listeners.append(self._handle_record_change)
        progress.listeners.append(self._handle_report)

    async def run(self) -> None:
        """Look for the changes that no event announces, such as an overdue report or the end of a backoff."""
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._monitor_commits())
                while True:
                    self.queue_refresh()
                    self._work.add_item(self._reconcile_endangered_slots, None, WorkPriority.REPORTS)
                    await asyncio.sleep(self._get_check_interval())
        finally:
            self._has_term_ended = True
            self._slot_reconciled.notify()

    def get_planner(self) -> SlotPlanner:
        """Return the planner for the current configuration. Only a new configuration or a drain visits all slots."""
        capacity, draining_servers = self._planner.capacity, self._get_directives().draining_servers
        if capacity.spec is not self._membership.spec or capacity.draining_servers != draining_servers:
            self._planner = self._create_planner()
        return self._planner

    async def move_slots(self, targets: Mapping[SlotId, str], actor: str, resets_nodesets: bool = False) -> None:
        """Try once to give each slot of `targets` to its node. `resets_nodesets` also balances all nodesets anew."""
        if resets_nodesets:
            processes = self.get_planner().capacity.ledger.list_candidates()
            targets = {load.slot: process.node for process in processes for load in process.slot_loads} | dict(targets)
        self._actors = dict.fromkeys(targets, actor)
        ledger = self.get_planner().capacity.ledger
        old_rates = ledger.sum_saved_rates()
        self._set_targets(targets)
        # A nodeset that was chosen for a much lower rate would load its disks unevenly.
        outgrown = [node for node, rate in ledger.sum_saved_rates().items() if rate > MAX_RATE_GROWTH * old_rates[node]]
        self._queue_slots(self._planner.nodesets.discard_nodesets(ledger.processes if resets_nodesets else outgrown))
        try:
            for slot in targets:
                await self._slot_reconciled.wait_until(partial(self._is_move_finished, slot))
        finally:
            self._actors = {}

    def displace_excluded_slots(self, loads: Sequence[SlotLoad], processes: Sequence[Candidate]) -> None:
        """Start to make room in `processes` for `loads`, which are another cell's."""
        self._set_targets(dict.fromkeys(self.get_planner().displace_excluded_slots(loads, processes).excluded_slots))

    def list_blocked_servers(self) -> tuple[str, ...]:
        """A server that has lost all its leases reports no fault, so its last one counts for a while."""
        min_time = self._clock.time - self._membership.spec.ring_depth_s
        return tuple(sorted(server for server, time in self._server_block_times.items() if time > min_time))

    def list_conditions(self) -> Iterator[Condition]:
        yield from self._bottlenecks.list_conditions()
        for key, slots, description, remedy in (
            (
                "slots_isolated",
                {slot for slot, history in self._histories.items() if history.is_isolated(self._clock.time)},
                "are isolated because their owners keep crashing",
                "read the owner's log with `runctl logs`; repair the front-end or `runctl exclude` the slots",
            ),
            (
                "slots_unprotected",
                self._unprotected_slots,
                "lack a working standby or a spare storage node",
                "none, unless it lasts more than a few seconds; then restore servers, or add some in another rack",
            ),
        ):
            if slots:
                cause = f"slots {format_slots(slots)} {description}"
                yield Condition(key=key, health=Health.AT_RISK, cause=cause, remedy=remedy, slots=tuple(sorted(slots)))

    async def _monitor_commits(self) -> None:
        """A commit that never finishes would block its slot for good, so it ends the term."""
        while True:
            if outcomes := [commit.outcome for commit in self._commits.values()]:
                with self._watchdog.monitor_pass("leases"):
                    await asyncio.wait(outcomes)
            await asyncio.sleep(self._membership.timing.eviction_timeout_s)

    def _reconcile_endangered_slots(self, _key: None) -> None:
        """Stalled slots go first, and then those that are behind. One item lets them share a commit."""
        # Without most writers' reports, most slots only seem to be stalled.
        if self._view is ControllerView.INCOMPLETE:
            return
        groups, check_times = self._writers.list_endangered_slots(), self._endangered_check_times
        self._endangered_check_times = {slot: check_times.get(slot, 0.0) for group in groups for slot in group}
        slots = [slot for group in groups for slot in sorted(group, key=self._rank_slot)][:MAX_ENDANGERED_COUNT]
        for slot in slots:
            self._endangered_check_times[slot] = self._clock.time
            self._reconcile_slot(slot)
        if unplaced_slots := [slot for slot in slots if slot in self._planner.unplaced_loads]:
            self._place_owners(None)
            for slot in unplaced_slots:
                self._reconcile_slot(slot)

    def _rank_slot(self, slot: SlotId) -> tuple[float, float]:
        """Endangered slots take turns, and each round starts with the least ring headroom.

        A slot that found no capacity has not had its turn at a process that has arrived since.
        """
        check_time = self._endangered_check_times[slot]
        is_check_outdated = check_time < self._arrival_time and self._get_expected_record(slot).owner is None
        return 0.0 if is_check_outdated else check_time, self._progress.estimate_headroom(slot)

    def _get_check_interval(self) -> float:
        return self._membership.timing.progress_interval_s / 2

    def _is_move_finished(self, slot: SlotId) -> bool:
        return self._has_term_ended or (slot not in self._planner.targets and slot not in self._commits)

    def _get_expected_record(self, slot: SlotId) -> SlotRecord:
        return self._commits[slot].record if slot in self._commits else self._table.get_record(slot)

    def _create_planner(self) -> SlotPlanner:
        membership = self._membership
        draining_servers = self._get_directives().draining_servers
        excluded_slots = self._writers.refresh_excluded_slots(self._get_present_tick())
        capacity = CapacityTracker(self._table, self._progress, membership, draining_servers, excluded_slots)
        self._storage_nodes = list_storage_nodes(membership, self._get_directives())
        selector = NodesetSelector(self._storage_nodes, membership.spec.replica_count)
        planner = SlotPlanner(membership, capacity, selector, self._histories)
        slots = sorted({*membership.spec.slots_by_id, *self._table.records})
        for slot in slots:
            planner.account_record(self._get_expected_record(slot))
        self.queue_refresh()
        self._review_slots.update(slots)
        self._auxiliary_review_slots.update(slots)
        self._queue_slots(slots)
        return planner

    def queue_refresh(self, *_: object) -> None:
        # It has the priority of a report, because the slots' decisions depend on it.
        self._work.add_item(self._refresh_cluster, None, WorkPriority.REPORTS)

    def _queue_slots(self, slots: Iterable[SlotId], priority: WorkPriority = WorkPriority.LEASES) -> None:
        for slot in slots:
            self._work.add_item(self._reconcile_slot, slot, priority)

    def _queue_unwatched_slots(self, slots: Iterable[SlotId]) -> None:
        self._queue_slots(slot for slot in slots if slot not in self._watched_slots)

    def _handle_report(self, report: ReportProgress) -> None:
        self._queue_unwatched_slots(self._writers.list_unusual_slots(report, self._planner.nodesets.selector))

    def _handle_member_change(self, member: Member) -> None:
        if member.node.kind in (NodeKind.READOUT, NodeKind.STORAGE):
            self.queue_refresh()
        if member.node.kind is NodeKind.READOUT:
            self._has_capacity_changed = True
            # The arrival of a borrowed process is no sign that the cell's own are starting.
            if not self._membership.is_foreign(member.node):
                self._arrival_time = self._clock.time
            planner = self.get_planner()
            if not member.is_reachable:
                planner.capacity.refresh_process(member)
            # Until its predecessor's slots have had their turn, a restarted process would otherwise seem to be full.
            for slot in sorted(self._table.slots_by_node[member.node.name]):
                planner.account_record(self._get_expected_record(slot))
            self._queue_slots(self._table.slots_by_node[member.node.name])

    def _handle_record_change(self, old: SlotRecord, new: SlotRecord) -> None:
        if new.slot in self._blocked_slots or old.list_valid_leases() != new.list_valid_leases():
            self._queue_slots([new.slot])

    def _refresh_cluster(self, _key: None) -> None:
        """Update what all slots' decisions share. The cost follows the number of daemons, not of slots."""
        membership, planner = self._membership, self.get_planner()
        ledger = planner.capacity.ledger
        if planner.refresh_processes():
            self._has_capacity_changed = True
            # The delay lets the other servers of a rack return, so that each standby is replaced only once.
            for rack in sorted({process.rack for process in ledger.processes.values()}):
                self._work.add_delayed_item(self._spread_standbys, rack, WorkPriority.NODESETS, SPREAD_DELAY_S)
            self._queue_auxiliary_review()
        if has_candidates := bool(ledger.list_candidates()):
            self._candidate_time = self._clock.time
        # A controller that hears too few daemons may be the one that is cut off, and then no change could help.
        self._can_place = has_candidates and not membership.is_isolated() and not self.is_booting()
        self._progress.can_grant_leases = self._can_place and self._can_commit()
        self._view = self._writers.assess_view()
        self._refresh_storage_nodes()
        self._refresh_exclusions()
        for node in planner.capacity.refresh_rates():
            self._waiting_slots |= ledger.list_unreserved_slots(node)
            self._queue_auxiliary_review()
            self._has_capacity_changed = True
        membership.writer_rates.has_unreserved_slots = bool(self.unreserved_slots)
        for node in self._writers.list_overdue_nodes():
            self._queue_unwatched_slots(self._table.slots_by_node[node])
        if self._has_capacity_changed and self._can_place and self._can_commit():
            self._has_capacity_changed = False
            self._review_slots |= self._waiting_slots
            for slot in sorted(self._waiting_slots):
                has_owner = self._table.get_record(slot).owner is not None
                self._queue_slots([slot], WorkPriority.NODESETS if has_owner else WorkPriority.LEASES)

    def _refresh_exclusions(self) -> None:
        capacity = self._planner.capacity
        excluded_slots = self._writers.refresh_excluded_slots(self._get_present_tick())
        changed_slots, capacity.excluded_slots = sorted(capacity.excluded_slots ^ excluded_slots), excluded_slots
        records = list(map(self._get_expected_record, changed_slots))
        for record in records:
            self._planner.account_record(record)
            self._has_capacity_changed = True
        # A slot that is included again takes back the room that other slots' standbys may have reserved.
        for node in {node for record in records for node in capacity.get_running_nodes(record) if node}:
            self._waiting_slots |= capacity.ledger.list_unreserved_slots(node)
        self._queue_slots(changed_slots)
        time = self._planner.displacement_time
        if time is not None and self._clock.time - time > self._membership.timing.eviction_timeout_s:
            self._planner.displacement_time, self._has_capacity_changed = None, True

    def _refresh_storage_nodes(self) -> None:
        nodes = list_storage_nodes(self._membership, self._get_directives())
        if nodes == self._storage_nodes:
            return
        self._storage_nodes, self._has_capacity_changed = nodes, True
        selector = NodesetSelector(nodes, self._membership.spec.replica_count)
        for slot, is_urgent in sorted(self._planner.nodesets.set_selector(selector).items()):
            self._queue_slots([slot], WorkPriority.LEASES if is_urgent else WorkPriority.NODESETS)

    def is_booting(self) -> bool:
        """Return whether no owner is running and more readout processes or storage nodes are about to arrive."""
        membership = self._membership
        return (
            self._clock.time - self._arrival_time < BOOT_SETTLE_S
            and not (
                all(member.incarnation is not None for member in membership.list_members(NodeKind.READOUT))
                and all(member.storage_report for member in membership.list_members(NodeKind.STORAGE))
            )
            and not any(map(self._progress.find_report, self._table.slots_by_owner))
        )

    def _spread_standbys(self, owner_rack: str) -> None:
        slots = self.get_planner().capacity.ledger.list_concentrated_slots(owner_rack)
        self._review_slots.update(slots)
        self._queue_slots(slots, WorkPriority.NODESETS)

    def _queue_auxiliary_review(self) -> None:
        self._work.add_delayed_item(self._review_auxiliaries, None, WorkPriority.NODESETS, SPREAD_DELAY_S)

    def _review_auxiliaries(self, _key: None) -> None:
        slots = self.get_planner().capacity.ledger.list_exposed_slots()
        self._auxiliary_review_slots.update(slots)
        self._queue_slots(slots, WorkPriority.NODESETS)

    def _place_owners(self, _key: None) -> None:
        planner = self.get_planner()
        headrooms_s = {slot: self._progress.estimate_headroom(slot) for slot in planner.unplaced_loads}
        self._waiting_slots.update(planner.unplaced_loads)
        self._set_targets(planner.place_owners(headrooms_s))

    def _set_targets(self, targets: Mapping[SlotId, str | None]) -> None:
        planner = self.get_planner()
        planner.targets.update(targets)
        for slot in targets:
            planner.unplaced_loads.pop(slot, None)
            planner.account_record(self._get_expected_record(slot))
        self._queue_slots(planner.sort_slots(targets))

    def _reconcile_slot(self, slot: SlotId) -> None:
        planner, record, history = self.get_planner(), self._table.get_record(slot), self._histories[slot]
        statuses = self._writers.describe_writers(record, planner.nodesets.selector, planner.capacity.draining_servers)
        timeout_s = self._membership.timing.eviction_timeout_s
        history.observe_writers(record, statuses, self._clock.time, timeout_s, self._view is ControllerView.CURRENT)
        self._record_blocked_writers(record, statuses)
        if slot not in self._commits:
            self._change_leases(record, statuses, history)
        _update_set(self._unprotected_slots, slot, self._is_unprotected(record, statuses))
        _update_set(self._watched_slots, slot, slot in self._blocked_slots or not _is_steady(record, statuses, history))
        if slot in self._watched_slots:
            self._work.add_delayed_item(self._reconcile_slot, slot, WorkPriority.LEASES, self._get_check_interval())
        elif (remaining_s := history.get_crash_expiry_time() - self._clock.time) > 0:
            delay_s = remaining_s + self._get_check_interval()
            self._work.add_delayed_item(self._reconcile_slot, slot, WorkPriority.NODESETS, delay_s)
        else:
            del self._histories[slot]
        self._slot_reconciled.notify()

    def _record_blocked_writers(self, record: SlotRecord, statuses: Statuses) -> None:
        writers = [
            writer
            for writer, status in statuses.items()
            if status.is_current and status.is_at_fault and not status.lacks_capacity
        ]
        _update_set(self.blocked_owner_slots, record.slot, record.owner in writers)
        for writer in writers:
            self._server_block_times[self._membership.members[writer.node].node.server.name] = self._clock.time

    def _change_leases(self, record: SlotRecord, statuses: Statuses, history: SlotHistory) -> None:
        slot, planner = record.slot, self._planner
        causes = history.find_causes()
        outgoing = [lease for lease in record.leases if lease.role is WriterRole.OUTGOING]
        new_record = retire_leases(record, [lease.epoch for lease in outgoing if history.can_retire(lease)])
        planner.unplaced_loads.pop(slot, None)
        can_plan = self._can_place and self._can_commit()
        needs_auxiliary = history.needs_auxiliary(self._view)
        _update_set(planner.auxiliaries.helped_slots, slot, needs_auxiliary)
        if needs_auxiliary:
            # Its auxiliary writer may be replaced by one that suits only the present fault.
            self._auxiliary_review_slots.add(slot)
        if can_plan:
            reviews_auxiliary = slot in self._auxiliary_review_slots and _is_steady(record, statuses, history)
            needs = SlotNeeds(statuses, causes, needs_auxiliary, slot in self._review_slots, reviews_auxiliary)
            new_record = planner.plan_leases(new_record, needs)
            if slot in planner.unplaced_loads:
                self._work.add_item(self._place_owners, None, WorkPriority.LEASES)
                return
            if self._is_shortage_unproven(record, statuses, new_record.owner != record.owner):
                new_record = replace(new_record, no_capacity_tick=MIN_TICK)
            # With a target and no owner, the slot lacks storage and not capacity.
            if new_record.owner or not planner.targets.get(slot):
                new_record = self._complete_record(new_record, new_record.owner != record.owner)
        else:
            self._has_capacity_changed = True
            # The owner keeps its lease, because only this controller may be cut off. If so, no tick is lost.
            if (
                record.owner
                and causes.get(record.owner) in (Cause.EXITED, Cause.SILENT)
                and self._has_lost_all_processes()
            ):
                new_record = self._begin_shortage(new_record)
        has_changed = new_record != record and self._can_commit()
        self._set_blocked(slot, has_changed and self._table.is_busy(slot))
        if slot not in self._blocked_slots:
            planner.targets.pop(slot, None)
            if _is_steady(record, statuses, history):
                self._review_slots.discard(slot)
                if can_plan:
                    self._auxiliary_review_slots.discard(slot)
            if has_changed:
                self._start_commit(record, new_record, causes)
        expected = self._get_expected_record(slot)
        planner.account_record(expected)
        is_declared = slot in self._membership.spec.slots_by_id
        needs_standby = is_declared and expected.owner is not None and not history.is_isolated(self._clock.time)
        is_unreserved = needs_standby and not planner.capacity.ledger.is_reserved(slot)
        is_included = slot not in planner.capacity.excluded_slots
        _update_set(self.unreserved_slots, slot, is_included and is_unreserved)
        needs_owner = is_declared and (expected.owner is None or expected.owner in causes)
        _update_set(self._waiting_slots, slot, not can_plan or needs_owner or is_unreserved)
        is_stalled = needs_auxiliary and not any(status.is_ready for status in statuses.values())
        is_unserved = needs_owner or (is_stalled and expected.owner == record.owner)
        _update_set(self.unserved_slots, slot, is_included and is_unserved)

    def _set_blocked(self, slot: SlotId, is_blocked: bool) -> None:
        if is_blocked != (slot in self._blocked_slots):
            _update_set(self._blocked_slots, slot, is_blocked)
            self._work.add_item(self._reserve_blocked_slots, None, WorkPriority.REPORTS)

    def _reserve_blocked_slots(self, _key: None) -> None:
        self._table.reserve_slots(set(self._blocked_slots))

    def _is_unprotected(self, record: SlotRecord, statuses: Statuses) -> bool:
        lease = record.find_lease(WriterRole.OWNER)
        if lease is None or lease.writer is None:
            return False
        if not self._planner.nodesets.selector.has_spare_node(lease.nodeset):
            return True
        # An owner that cannot save has a condition of its own.
        if not statuses[lease.writer].is_working:
            return False
        # A replaced writer would take over from the owner until the new standby has its lease.
        successors = (
            statuses[other.writer]
            for other in record.list_valid_leases()
            if other.role in (WriterRole.STANDBY, WriterRole.OUTGOING) and other.writer and other.writer != lease.writer
        )
        has_successor = any(status.is_working and status.has_spare_node for status in successors)
        return not (statuses[lease.writer].has_spare_node and has_successor)

    def _has_lost_all_processes(self) -> bool:
        return self._clock.time - self._candidate_time > self._membership.timing.eviction_timeout_s

    def _begin_shortage(self, record: SlotRecord) -> SlotRecord:
        if record.no_capacity_tick == MAX_TICK:
            return record
        timing = self._membership.timing
        delay_s = timing.failure_timeout_s + timing.eviction_timeout_s
        start_tick = find_shortage_start(self._get_present_tick() or MIN_TICK, delay_s)
        return replace(record, no_capacity_tick=MAX_TICK, shortage_start_tick=start_tick)

    def _is_shortage_unproven(self, record: SlotRecord, statuses: Statuses, is_owner_replaced: bool) -> bool:
        """Return whether a period without any process has ended, in which the owner may have been cut off or slow."""
        if record.owner is None or record.no_capacity_tick < MAX_TICK or self._membership.has_exited(record.owner):
            return False
        return is_owner_replaced or statuses[record.owner].is_current

    def _complete_record(self, record: SlotRecord, has_new_owner: bool) -> SlotRecord:
        """Add the declared streams, and record whether the slot has capacity."""
        if (spec := self._membership.spec.slots_by_id.get(record.slot)) is None:
            return record
        record = record if record.owner else self._begin_shortage(record)
        no_capacity_tick = record.no_capacity_tick
        if record.owner and no_capacity_tick == MAX_TICK and has_new_owner:
            no_capacity_tick = self._get_present_tick() or MIN_TICK
        return replace(
            record, logs=dict.fromkeys(spec.streams, LogState()) | record.logs, no_capacity_tick=no_capacity_tick
        )

    def _start_commit(self, old: SlotRecord, new: SlotRecord, causes: Mapping[Writer, Cause]) -> None:
        for writer, cause in causes.items():
            # Its heartbeats look normal and its process now has room, so placement would otherwise prefer it.
            if cause is Cause.SUPERSEDED and writer != old.find_writer(WriterRole.AUXILIARY):
                self._membership.record_lag(self._membership.members[writer.node].node.server.name)
        is_relocated = new.slot not in self._actors and self._planner.is_relocated(new.slot)
        owner_cause = causes.get(old.owner, Cause.RELOCATED if is_relocated else Cause.OPERATOR) if old.owner else None
        change = OwnerChange(new.slot, old.owner, new.owner, owner_cause, self._actors.get(new.slot))
        self._table.planned_owners[new.slot] = new.owner if change.is_planned else None
        event_part = EventPart(self._move_events.build_puts, change) if old.owner != new.owner else None
        outcome = self._table.commit_change(new, event_part=event_part)
        self._commits[new.slot] = PendingCommit(new, outcome)
        outcome.add_done_callback(lambda _: self._finish_commit(old, owner_cause))

    def _finish_commit(self, old: SlotRecord, owner_cause: Cause | None) -> None:
        slot = old.slot
        new, outcome = self._commits.pop(slot)
        self._has_capacity_changed = True
        self._slot_reconciled.notify()
        if outcome.cancelled() or outcome.result() is not Outcome.APPLIED:
            self._work.add_delayed_item(self._reconcile_slot, slot, WorkPriority.LEASES, self._get_check_interval())
            return
        self._queue_slots([slot])
        if old.owner != new.owner or old.find_writer(WriterRole.STANDBY) != new.find_writer(WriterRole.STANDBY):
            self._queue_auxiliary_review()
        if old.owner == new.owner:
            return
        if owner_cause is Cause.EXITED and self._membership.has_crashed(old.owner):
            self._histories[slot].record_crash(self._clock.time)
        if new.owner:
            # The slot may have taken the room that its new owner had reserved for other slots' standbys.
            self._waiting_slots |= self.get_planner().capacity.ledger.list_unreserved_slots(new.owner.node)
