"""The log reconciler: it gathers the inputs of `log.commit`, and sends the fences, copies and commits that follow."""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from runctl.controller.servers.membership import Membership
from runctl.controller.servers.storage_nodes import list_storage_nodes
from runctl.controller.slots.fences import FenceSender
from runctl.controller.slots.nodesets import NodesetSelector
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.table import SlotTable
from runctl.etcd.store import Outcome
from runctl.log.commit import LogFacts, decide_slot
from runctl.log.requests import LogRequest
from runctl.model.directives import Directives
from runctl.model.extents import Extent, StorageReplica
from runctl.model.gaps import Gap
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.schedule import compute_max_lookback_s
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    TICKS_PER_SECOND,
    Tick,
    floor_to_grid,
    intersect_ranges,
    merge_ranges,
    to_ticks,
)
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.node.pacing import SLICE_INTERVAL_S
from runctl.protocol.leases import WORKING_STATES, CaptureState, SlotProgress
from runctl.protocol.storage import CopyRange, Priority
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

# Reported extents are committed at least this often, which bounds what writers and controllers hold in memory.
MAX_COMMIT_INTERVAL_S = 60.0
# The slots that are decided in one iteration of the event loop.
SLICE_SIZE = 8
FENCE_BATCH_SIZE = 300
# A cluster with few slots is scanned more often, so that its holes close sooner.
SCANNED_SLOTS_PER_S = 200


def _is_rebuilding(record: SlotRecord) -> bool:
    return any(lease.writer is None for lease in record.leases)


def _find_held_tick(progress: SlotProgress, stream: Stream) -> Tick:
    """Return the first tick that the writer holds in memory, or that may be on its way there from the ring."""
    logs = [log for log in progress.streams if log.stream is stream]
    reads = [log.reading for log in logs if log.reading and progress.state in WORKING_STATES]
    return min([*reads, *(log.queued[0] for log in logs if log.queued)], default=(MAX_TICK,))[0]


class LogReconciler:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        requests: RequestIndex,
        history: RequestIndex,
        membership: Membership,
        get_directives: Callable[[], Directives],
        get_past_tick: Callable[[], Tick | None],
    ) -> None:
        """`get_past_tick` returns a tick that the detector has certainly passed, or None if no clock can be trusted.

        `history` has the requests of settled runs and dumps, which a log that is rebuilt must honour too.
        """
        self._table = table
        self._progress = progress
        self._requests = requests
        self._history = history
        self._membership = membership
        self._clock = membership.clock
        self._get_directives = get_directives
        self._get_past_tick = get_past_tick
        self._start_time = self._clock.time
        self._group = asyncio.TaskGroup()
        self._fences = FenceSender(membership, self._group, table.request_commit)
        self._copying_slots: set[SlotId] = set()
        self._commit_times: defaultdict[SlotId, float] = defaultdict(lambda: self._start_time)

    async def run(self) -> None:
        table, scan_time = self._table, self._start_time
        async with self._group:
            while True:
                interval_s = self._membership.timing.progress_interval_s
                await table.commit_requested.wait(interval_s / 2)
                slots = table.due_slots & table.records.keys()
                if self._clock.time - scan_time >= min(2 * interval_s, len(table.records) / SCANNED_SLOTS_PER_S):
                    scan_time, slots = self._clock.time, set(table.records)
                ring_tick = self._find_ring_tick(0.0)
                for index, slot in enumerate(
                    (slot for slot in sorted(slots) if self._needs_decision(slot, ring_tick)), 1
                ):
                    self._reconcile_slot(table.get_record(slot))
                    if index % FENCE_BATCH_SIZE == 0:
                        self._fences.send_fences()
                    if index % SLICE_SIZE == 0:
                        await asyncio.sleep(SLICE_INTERVAL_S)
                self._fences.send_fences()

    def list_conditions(self) -> Iterator[Condition]:
        if waiting := self._fences.find_overdue_nodes(self._get_directives().lost_nodes):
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

    def _is_due(self, slot: SlotId) -> bool:
        return slot in self._table.due_slots or self._clock.time - self._commit_times[slot] > MAX_COMMIT_INTERVAL_S

    def _reconcile_slot(self, record: SlotRecord) -> None:
        table, slot, is_due = self._table, record.slot, self._is_due(record.slot)
        table.due_slots.discard(slot)
        logs = {stream: self._collect_facts(record, stream) for stream in record.logs}
        lost_nodes, replica_count = self._get_directives().lost_nodes, self._membership.spec.replica_count
        # A tick gets the highest epoch among the answers, and no writer reports the epochs of a log that is rebuilt.
        is_deferred = _is_rebuilding(record) and self._fences.is_collecting_answers(slot, lost_nodes)
        answers = {} if is_deferred else self._fences.get_answers(slot)
        decision = decide_slot(record, logs, answers, lost_nodes, replica_count)
        if is_due:
            self._commit_times[slot] = self._clock.time
        is_changed = decision.record != record or decision.extents or decision.losses or decision.trimmed_ticks
        if is_changed and (is_due or decision.is_urgent):
            commit = table.commit_change(decision.record, decision.extents, decision.losses, decision.trimmed_ticks)
            commit.add_done_callback(
                lambda _: None if commit.result() is Outcome.APPLIED else table.due_slots.add(slot)
            )
        if decision.copies:
            # A later answer may show that the data has enough copies.
            if slot not in self._copying_slots and not self._fences.is_awaiting_answer(slot):
                self._copying_slots.add(slot)
                self._group.create_task(self._copy_extents(slot, decision.copies))
        elif decision.fence:
            self._fences.request_fence(decision.record, decision.fence)
        else:
            self._fences.discard_answers(slot)

    def _needs_decision(self, slot: SlotId, ring_tick: Tick) -> bool:
        """A cheap test that is false for a slot whose logs only grow, until it is due."""
        record, progress = self._table.get_record(slot), self._progress
        if self._table.is_busy(slot) or slot in self._table.reserved_slots:
            return False
        if self._is_due(slot):
            return True
        for stream, state in record.logs.items():
            unsaved, requested = progress.list_unsaved_ranges(slot, stream), self._requests.list_ranges(slot, stream)
            extents = self._table.extents.list_values(slot, stream)
            if progress.losses[slot, stream]:
                return True
            # The hole before a new run is closed only after the command that started the run has finished.
            is_run_established = unsaved[-1][0] - unsaved[0][1] > TICKS_PER_SECOND and not self._has_lookback(
                slot, stream
            )
            if unsaved[0][1] <= ring_tick or is_run_established:
                return True
            if extents and extents[0].end_tick <= self._table.get_trimmed_tick(slot, stream):
                return True
            if requested and intersect_ranges([*state.skipped, (unsaved[0][0], ring_tick)], requested):
                return True
        return self._fences.is_requested(slot) or any(lease.role is WriterRole.RETIRED for lease in record.leases)

    def _has_lookback(self, slot: SlotId, stream: Stream) -> bool:
        spec = self._membership.spec.slots_by_id.get(slot)
        return spec is not None and spec.dump_stream is stream

    def _find_ring_tick(self, age_s: float) -> Tick:
        """Return a tick that had certainly left the rings `age_s` ago."""
        spec, past_tick = self._membership.spec, self._get_past_tick()
        return (
            floor_to_grid(past_tick - to_ticks(spec.ring_depth_s + age_s), spec.grid_ticks) if past_tick else MIN_TICK
        )

    def _collect_facts(self, record: SlotRecord, stream: Stream) -> LogFacts:
        spec, timing, progress, slot = self._membership.spec, self._membership.timing, self._progress, record.slot
        max_age_s, queued_tick = 0.0, MAX_TICK
        for lease in record.list_valid_leases():
            report = progress.find_report(lease.writer)
            age_s = self._clock.time - (report.time if report else self._start_time)
            # A writer that stays silent and cannot be replaced must not keep a loss pending.
            if min(age_s, self._clock.time - self._membership.isolation_end_time) < 2 * timing.eviction_timeout_s:
                # Until it has reported, it may hold any tick in memory, or know why it was lost.
                max_age_s, queued_tick = max(max_age_s, age_s), queued_tick if report else MIN_TICK
                if report and slot in report.slots:
                    queued_tick = min(queued_tick, _find_held_tick(report.slots[slot], stream))
        slot_spec = spec.slots_by_id.get(slot)
        indexes = [self._requests, self._history] if _is_rebuilding(record) else [self._requests]
        requests = [index.get_request(slot_spec, stream) for index in indexes] if slot_spec else []
        return LogFacts(
            trimmed_tick=self._table.get_trimmed_tick(slot, stream),
            committed_extents=self._table.extents.list_values(slot, stream),
            committed_losses=self._table.losses.list_losses(slot, stream),
            reported_extents=progress.extents[slot, stream],
            reported_losses=progress.losses[slot, stream],
            unsavable=self._list_unsavable_ranges(record, requests[0]) if requests else [],
            requested=merge_ranges(ticks for request in requests for ticks in request.ranges),
            timely=merge_ranges(ticks for request in requests for ticks in request.timely_ranges),
            # The margin is for a read that was in flight at the report.
            expired_tick=self._find_ring_tick(max_age_s + timing.progress_interval_s),
            queued_tick=queued_tick,
            requestable_tick=self._find_ring_tick(compute_max_lookback_s(spec))
            if self._has_lookback(slot, stream)
            # After a cold start, a wrong clock can have saved ticks that are still far ahead.
            else min(progress.get_saved_tick(slot, stream), self._get_past_tick() or MIN_TICK),
        )

    def _list_unsavable_ranges(self, record: SlotRecord, request: LogRequest) -> list[Gap]:
        state, min_priority = self._progress.get_state(record.slot), Priority.DUMP
        if state is CaptureState.STORAGE_FULL and (lease := record.find_lease(WriterRole.OWNER)):
            members = filter(None, (self._membership.members.get(replica.node) for replica in lease.nodeset))
            reports = filter(None, (member.storage_report for member in members if member.is_serving_storage))
            if sum(report.min_priority <= Priority.DUMP for report in reports) < lease.replica_count:
                min_priority = Priority.ESSENTIAL
        return request.list_unsavable_ranges(state, min_priority)

    async def _copy_extents(self, slot: SlotId, copies: list[tuple[Stream, Extent]]) -> None:
        try:
            for stream, extent in copies:
                await self._copy_extent(slot, stream, extent)
            self._table.request_commit([slot])
        except TransportError as error:
            # New answers show a source that has failed or found its copy damaged.
            logger.warning("cannot copy the uncommitted data of slot=%d: %s", slot, error)
            self._fences.discard_answers(slot)
        finally:
            self._copying_slots.remove(slot)

    async def _copy_extent(self, slot: SlotId, stream: Stream, extent: Extent) -> None:
        count, nodes = self._membership.spec.replica_count, list_storage_nodes(self._membership, self._get_directives())
        selector = NodesetSelector(nodes, count)
        sources = list({node.rack: node for node in selector.list_working_nodes(extent.replicas)}.values())
        # A node of the slot's own nodesets may have the data already.
        leases = self._table.get_record(slot).leases
        loads = Counter({replica.node: -1 for lease in leases for replica in lease.nodeset})
        copyset = selector.extend_copyset(sources, count, Priority.DUMP, loads, "")
        if not sources or len(copyset) < count:
            raise TransportError(f"no source works, or storage works in fewer than {count} racks")
        addresses = [node.address for node in sources]
        request = CopyRange(slot, stream, extent.start_tick, extent.end_tick, addresses, Priority.ESSENTIAL)
        replicas = [node.replica for node in sources]
        for node in copyset[len(sources) :]:
            while (reply := await self._membership.call_member(node.name, request, DISK_CALL_TIMEOUT_S)).missing:
                if not reply.copied_ticks:
                    raise TransportError(f"{node.name} could not read ticks {reply.missing[0]} from any source")
            replicas.append(StorageReplica(node.name, reply.boot_id, node.rack))
        copied = Extent(extent.start_tick, extent.end_tick, extent.epoch, tuple(sorted(replicas)))
        self._progress.add_extents(slot, stream, [copied])
