"""The log reconciler: it runs `log.commit` for a slot when needed, and sends the resulting fences, copies and commits.

A slot whose logs only grow needs no decision, because readers use the writers' reports. It gets one when:

- someone awaits ranges that are now saved, such as the end of a run or of an archive file;
- extents have been trimmed, a lease has been retired, a fence is in progress, or a copy has failed;
- requested ticks are lost, by a writer's report or because they have left the ring;
- reported ticks with stored gaps are half a ring old;
- a reader or the archive waits at a hole that no writer can fill, such as the one between two runs;
- MAX_COMMIT_INTERVAL_S has passed.

Each of these events queues `_check_slot`, which also sets a timer for the only condition that no event announces: the
time at which the slot's first unsaved tick leaves the ring.
"""

import asyncio
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from runctl.etcd.store import Outcome
from runctl.log.commit import MAX_CHANGE_COUNT, LogFacts, SlotDecision, decide_slot
from runctl.log.forgotten_trims import trim_unexplained_losses
from runctl.model.blocks import LogRange
from runctl.model.directives import Directives
from runctl.model.extents import Extent, StorageReplica
from runctl.model.gaps import GapReason
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.schedule import Schedule
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    clip_ranges,
    intersect_ranges,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.leases import ReportProgress
from runctl.protocol.storage import CopyRanges, FenceEntry, Priority
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import StorageNode, list_destroyed_nodes, list_storage_nodes
from runctl.reconciliation.work_queue import WorkPriority
from runctl.slot_control.logs.fences import FenceSender
from runctl.slot_control.logs.log_facts import ArchivedRangeLookup, FactCollector
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# Reported extents are committed at least this often, which bounds what writers and controllers hold in memory.
MAX_COMMIT_INTERVAL_S = 60.0
# The periodic commits of this many consecutive slots share a transaction. The next group's are one second earlier.
PERIODIC_GROUP_SLOT_COUNT = 16


class LogReconciler:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        requests: RequestIndex,
        history: Sequence[RequestIndex],
        membership: Membership,
        get_directives: Callable[[], Directives],
        get_past_tick: Callable[[], Tick | None],
        get_present_tick: Callable[[], Tick | None],
        list_archived_ranges: ArchivedRangeLookup,
    ) -> None:
        self._table = table
        self._progress = progress
        self._requests = requests
        self._facts = FactCollector(
            table, progress, requests, history, membership, get_past_tick, get_present_tick, list_archived_ranges
        )
        self._membership = membership
        self._work = work = progress.work
        self._get_directives = get_directives
        self._list_archived_ranges = list_archived_ranges
        self._fences = FenceSender(
            membership, work, partial(self._queue_checks, priority=WorkPriority.FENCES), get_directives
        )
        self._copying_slots: set[SlotId] = set()
        # By slot, the nodes to which a copy has failed since its last successful one.
        self._failed_targets: defaultdict[SlotId, set[str]] = defaultdict(set)
        # Since when each slot's copies have been failing.
        self._copy_failure_times: dict[SlotId, float] = {}
        # Their checks found another commit in progress, and are repeated when it changes the record.
        self._blocked_slots: set[SlotId] = set()
        table.request_listeners.append(self._queue_checks)
        table.reader_listeners.append(self._observe_reader)
        table.record_listeners.append(self._observe_record)
        progress.listeners.append(self._observe_report)
        requests.listeners.append(self._observe_schedule)

    async def run(self) -> None:
        """Queue each slot's first check. The work queue does the rest."""
        for slot, record in sorted(self._table.records.items()):
            self._observe_record(SlotRecord(slot), record)

    def list_conditions(self) -> Iterator[Condition]:
        overdue_time = self._membership.clock.time - self._membership.timing.eviction_timeout_s
        if slots := tuple(sorted(slot for slot, time in self._copy_failure_times.items() if time < overdue_time)):
            yield Condition(
                key="storage_copy_failed",
                health=Health.AT_RISK,
                cause=f"slots {format_slots(slots)} have data on too few storage nodes, and it cannot be copied",
                remedy="restore the storage servers and their links; see `runctl get storage`",
                slots=slots,
            )
        if waiting := self._fences.find_blocking_nodes(list_destroyed_nodes(self._membership, self._get_directives())):
            slots = tuple(sorted(waiting))
            servers = {node.removeprefix(f"{NodeKind.STORAGE}-") for nodes in waiting.values() for node in nodes}
            yield Condition(
                key="slots_unfenced",
                health=Health.AT_RISK,
                cause=f"slots {format_slots(slots)} have pending ranges or cannot be archived, because the storage "
                f"nodes of servers {format_names(sorted(servers))} do not answer",
                remedy="restore those servers; if their data is gone for good, `runctl declare-lost` them",
                slots=slots,
            )

    def _observe_record(self, old: SlotRecord, new: SlotRecord) -> None:
        if not old.logs:
            offset_s = new.slot // PERIODIC_GROUP_SLOT_COUNT % MAX_COMMIT_INTERVAL_S
            self._queue_periodic_commit(new.slot, MAX_COMMIT_INTERVAL_S - offset_s)
        if not old.logs or old.leases != new.leases or new.slot in self._blocked_slots:
            self._queue_checks([new.slot], WorkPriority.FENCES)

    def _observe_report(self, report: ReportProgress) -> None:
        for progress in report.slots:
            # A slot with a fence is checked at its answer, and on a timer.
            if progress.slot in self._table.awaited_ranges and not self._fences.is_requested(progress.slot):
                self._queue_checks([progress.slot])
            for log in progress.streams:
                if log.losses or log.stored_gap_range:
                    self._queue_later_check(progress.slot)

    def _observe_reader(self, slot: SlotId, stream: Stream) -> None:
        """A follower cannot pass the hole between two runs until that is committed as `not_requested`."""
        hole = self._progress.list_unsaved_ranges(slot, stream)[0]
        if not clip_ranges(self._requests.list_ranges(slot, stream), *hole):
            self._table.await_ranges(slot, stream, [hole])

    def _observe_schedule(self, old: Schedule, new: Schedule) -> None:
        """A slot has no timer for ticks that were not requested at its latest check, so all slots need another."""
        old_windows = [replace(window, stop_tick=MAX_TICK) for window in old.windows]
        new_windows = [window for window in new.windows if replace(window, stop_tick=MAX_TICK) not in old_windows]
        delay_s = self._compute_expiry_delay(min((window.start_tick for window in new_windows), default=MAX_TICK))
        self._work.add_delayed_item(self._queue_all_checks, None, WorkPriority.SETTLEMENT, delay_s)

    def _queue_all_checks(self, _key: None) -> None:
        self._queue_checks(self._table.records)

    def _queue_checks(self, slots: Iterable[SlotId], priority: WorkPriority = WorkPriority.SETTLEMENT) -> None:
        for slot in slots:
            self._work.add_item(self._check_slot, slot, priority)

    def _queue_later_check(self, slot: SlotId, delay_s: float = 0.0) -> None:
        """The facts change with the writers' reports, so a timer that is shorter than their interval gains nothing."""
        delay_s = max(delay_s, self._membership.timing.progress_interval_s)
        self._work.add_delayed_item(self._check_slot, slot, WorkPriority.SETTLEMENT, delay_s)

    def _queue_periodic_commit(self, slot: SlotId, delay_s: float) -> None:
        self._work.add_delayed_item(self._commit_periodically, slot, WorkPriority.PERIODIC_COMMITS, delay_s)

    def _commit_periodically(self, slot: SlotId) -> None:
        """This commit also closes the holes that nobody waits for."""
        self._queue_periodic_commit(slot, MAX_COMMIT_INTERVAL_S)
        self._table.due_slots.add(slot)
        self._check_slot(slot)

    def _check_slot(self, slot: SlotId) -> None:
        table = self._table
        if slot not in table.records:
            self._forget_copy_failures(slot)
            return
        if table.is_busy(slot) or slot in table.reserved_slots:
            self._blocked_slots.add(slot)
            self._queue_later_check(slot)
            return
        self._blocked_slots.discard(slot)
        delay_s = self._compute_decision_delay(table.records[slot])
        if delay_s <= 0:
            self._reconcile_slot(table.records[slot])
        if delay_s < math.inf:
            self._queue_later_check(slot, delay_s)

    def _compute_decision_delay(self, record: SlotRecord) -> float:
        """Return the time until the slot needs a decision, if no event comes first. This is cheaper than deciding."""
        has_retired_lease = any(lease.role is WriterRole.RETIRED for lease in record.leases)
        is_fencing_or_copying = self._fences.is_requested(record.slot) or record.slot in self._copy_failure_times
        if has_retired_lease or is_fencing_or_copying or self._is_commit_due(record):
            return 0.0
        return min((self._compute_gap_delay(record.slot, stream) for stream in record.logs), default=math.inf)

    def _is_commit_due(self, record: SlotRecord) -> bool:
        slot = record.slot
        return slot in self._table.due_slots or any(
            not intersect_ranges(awaited, self._progress.list_unsaved_ranges(slot, stream))
            for stream in record.logs
            for awaited in self._table.list_awaited_ranges(slot, stream)
        )

    def _compute_gap_delay(self, slot: SlotId, stream: Stream) -> float:
        """Return the time until the log may have a gap that must be committed without waiting for other changes."""
        unsaved, requested = self._progress.list_unsaved_ranges(slot, stream), self._requests.list_ranges(slot, stream)
        if self._progress.losses[slot, stream] or self._table.list_skipped_ranges(slot, stream, requested):
            return 0.0
        delay_s = math.inf
        if missing := intersect_ranges(requested, unsaved):
            delay_s = self._compute_expiry_delay(missing[0][0])
        if ranges := self._progress.list_uncommitted_gap_ranges(slot, stream):
            # They are pending until they are counted, and a pending tick that has left the ring looks like a loss.
            count_tick = Tick(ranges[0][0] - to_ticks(self._membership.spec.ring_depth_s / 2))
            delay_s = min(delay_s, self._compute_expiry_delay(count_tick))
        hole_start_tick, hole_end_tick = unsaved[0]
        if hole_end_tick == MAX_TICK or clip_ranges(requested, hole_start_tick, hole_end_tick):
            return delay_s
        if any(awaited[0][0] < hole_end_tick for awaited in self._table.list_awaited_ranges(slot, stream)):
            expired_tick = self._facts.find_reported_ticks(self._table.records[slot], stream).expired_tick
            if hole_end_tick <= max(expired_tick, self._facts.find_requestable_tick(slot, stream)):
                return 0.0
            # No decision can close the hole until the writers have reported that it has left the ring.
            interval_s = self._membership.timing.progress_interval_s
            return min(delay_s, max(interval_s, self._compute_expiry_delay(hole_end_tick)))
        return delay_s

    def _compute_expiry_delay(self, tick: Tick) -> float:
        """Return the time until `tick` leaves the ring. The clock can step, so it is at most the ring's depth."""
        interval_s = self._membership.timing.progress_interval_s
        ring_tick = self._facts.find_ring_tick(interval_s)
        if ring_tick == MIN_TICK:
            return 2 * interval_s
        return min(to_seconds(tick - ring_tick), self._membership.spec.ring_depth_s)

    def _reconcile_slot(self, record: SlotRecord) -> None:
        table, slot = self._table, record.slot
        logs = {stream: self._facts.collect_facts(record, stream) for stream in record.logs}
        lost_nodes = list_destroyed_nodes(self._membership, self._get_directives())
        # A tick gets the highest epoch among the answers, and no writer reports the epochs of a log that is rebuilt.
        is_deferred = record.is_rebuilding and self._fences.is_collecting_answers(slot, lost_nodes)
        answers = {} if is_deferred else self._fences.get_answers(slot)
        decision = decide_slot(record, logs, answers, lost_nodes, self._membership.spec.replica_count)
        if record.is_rebuilding:
            for stream in list(decision.losses):
                self._trim_unexplained_losses(record, stream, logs[stream], decision)
        if record.is_rebuilding and answers and not decision.trimmed_ticks:
            table.examined_slots.add(slot)
        self._start_fence_or_copies(decision)
        # The fence's answers will need a commit in a few milliseconds, which includes the reported extents too.
        expects_answer = self._fences.is_awaiting_answer(slot, self._membership.timing.progress_interval_s)
        if not decision.is_urgent and (expects_answer or not (decision.has_new_reasons or self._is_commit_due(record))):
            return
        table.due_slots.discard(slot)
        if decision.record != record or decision.extents or decision.losses or decision.trimmed_ticks:
            commit = table.commit_change(decision.record, decision.extents, decision.losses, decision.trimmed_ticks)
            commit.add_done_callback(partial(self._finish_commit, decision))

    def _trim_unexplained_losses(
        self, old: SlotRecord, stream: Stream, facts: LogFacts, decision: SlotDecision
    ) -> None:
        """Only a log's own loss raises an alarm, so those that would raise one stay unless an archiver is lost."""
        if not self._list_archived_ranges(old.slot, stream).is_recovering:
            return
        ranges, reasons = facts.requested, [GapReason.CAUSE_UNKNOWN, GapReason.STORAGE_LOST]
        if not any(node.startswith(f"{NodeKind.ARCHIVER}-") for node in self._get_directives().lost_nodes):
            # The ticks of settled runs and dumps.
            ranges = subtract_ranges(facts.history, self._requests.list_ranges(old.slot, stream))
            reasons = [GapReason.CAUSE_UNKNOWN]
        trim_unexplained_losses(decision, stream, facts, old.logs[stream].final_tick, ranges, reasons)

    def _finish_commit(self, decision: SlotDecision, commit: asyncio.Future[Outcome]) -> None:
        slot = decision.record.slot
        if commit.result() is not Outcome.APPLIED:
            self._table.due_slots.add(slot)
            self._queue_later_check(slot)
        elif decision.is_partial:
            self._table.request_commit([slot])

    def _start_fence_or_copies(self, decision: SlotDecision) -> None:
        slot = decision.record.slot
        if decision.copies:
            # A later answer may show that the data has enough copies, but a hung disk must not delay the copy.
            timeout_s = self._membership.timing.eviction_timeout_s
            if slot not in self._copying_slots and not self._fences.is_awaiting_answer(slot, timeout_s):
                self._copying_slots.add(slot)
                self._work.start_task(self._copy_extents(slot, decision.copies))
        elif decision.fence and not self._has_fence_served(decision, decision.fence):
            self._fences.request_fence(decision.record, decision.fence)
        elif not decision.is_partial:
            self._fences.discard_answers(slot)
            self._forget_copy_failures(slot)

    def _has_fence_served(self, decision: SlotDecision, fence: FenceEntry) -> bool:
        """Return whether the answers have closed holes, and `fence` is only for those of runs that have begun since.

        With runs in quick succession, a busy controller would otherwise fence each slot again and again. If anyone
        waits for the later holes, the slot's next check requests their fence.
        """
        record = decision.record
        return (
            all(lease.role is not WriterRole.RETIRED for lease in record.leases)
            and not (decision.losses or decision.is_partial)
            and all(
                record.logs[stream].final_tick > fence.final_ticks[stream]
                and not self._progress.losses[record.slot, stream]
                for stream, tick in fence.fence_ticks.items()
                if tick
            )
        )

    def _forget_copy_failures(self, slot: SlotId) -> None:
        self._failed_targets.pop(slot, None)
        self._copy_failure_times.pop(slot, None)

    async def _copy_extents(self, slot: SlotId, copies: list[tuple[Stream, Extent]]) -> None:
        """Complete the copysets of data that a fence has found on too few nodes (F7)."""
        groups: defaultdict[tuple[Stream, tuple[StorageReplica, ...]], list[Extent]] = defaultdict(list)
        for stream, extent in copies[:MAX_CHANGE_COUNT]:
            groups[stream, extent.replicas].append(extent)
        try:
            for (stream, _), extents in groups.items():
                await self._copy_group(slot, stream, extents)
            self._forget_copy_failures(slot)
            self._table.request_commit([slot])
        except TransportError as error:
            # New answers show a source that has failed or found its copy damaged.
            logger.warning("cannot copy the uncommitted data of slot=%d: %s", slot, error)
            self._copy_failure_times.setdefault(slot, self._membership.clock.time)
            self._fences.discard_answers(slot)
            # A later answer may have made the copy unnecessary, and only a decision shows that.
            self._queue_later_check(slot)
        finally:
            self._copying_slots.remove(slot)

    def _select_targets(self, slot: SlotId, sources: list[StorageNode], nodes: list[StorageNode]) -> list[StorageNode]:
        """Return the nodes that complete a copyset. One that has failed is tried again only after all others."""
        count, failed_targets = self._membership.spec.replica_count, self._failed_targets[slot]
        selector = NodesetSelector([node for node in nodes if node.name not in failed_targets], count)
        # A node of the slot's own nodesets may have the data already.
        leases = self._table.get_record(slot).leases
        loads = Counter({replica.node: -1 for lease in leases for replica in lease.nodeset})
        copyset = selector.extend_copyset(sources, count, Priority.DUMP, loads)
        if len(copyset) < count:
            failed_targets.clear()
            raise TransportError(f"storage takes the copy in fewer than {count} racks")
        return copyset[len(sources) :]

    async def _copy_group(self, slot: SlotId, stream: Stream, extents: list[Extent]) -> None:
        """All `extents` have the same replicas."""
        nodes = list_storage_nodes(self._membership, self._get_directives())
        # Any boot that has answered is a source, even if it has failed or is declared lost, or its rack is renamed.
        boots = {(replica.node, replica.boot_id) for replica in extents[0].replicas}
        members = self._membership.members
        alive = [replace(node, boot_id=members[node.name].incarnation) for node in nodes if members[node.name].is_alive]
        sources = list({node.rack: node for node in alive if (node.name, node.boot_id) in boots}.values())
        if not sources:
            raise TransportError(f"none of its holders {format_names(sorted(node for node, _ in boots))} works")
        addresses = [node.address for node in sources]
        ranges = [LogRange(slot, stream, extent.start_tick, extent.end_tick) for extent in extents]
        request = CopyRanges(ranges, addresses, Priority.ESSENTIAL)
        replicas = [node.replica for node in sources]
        for node in self._select_targets(slot, sources, nodes):
            self._failed_targets[slot].add(node.name)
            while (reply := await self._membership.call_member(node.name, request, DISK_CALL_TIMEOUT_S)).missing:
                if not reply.copied_ticks:
                    raise TransportError(f"{node.name} could not read {reply.missing[0]} from any source")
            self._failed_targets[slot].discard(node.name)
            replicas.append(StorageReplica(node.name, reply.boot_id, node.rack))
        holders = tuple(sorted(replicas))
        self._progress.add_extents(slot, stream, [replace(extent, replicas=holders) for extent in extents])
