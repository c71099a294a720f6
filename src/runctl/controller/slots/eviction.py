"""Decides which slots need a new owner, and says why."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum
from statistics import median_low

from runctl.controller.context import ActiveContext
from runctl.controller.servers.membership import Member
from runctl.controller.slots.capacity import compute_slot_capacity, list_captured_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.segments import SlotRecord
from runctl.protocol.leases import CaptureState, SlotProgress

ISOLATION_CRASH_COUNT = 3
CRASH_MEMORY_S = 60.0
MAX_LAG_BACKOFF = 32
# The unsaved age, as a fraction of the ring, beyond which a slot that is capturing counts as falling behind.
MAX_LAG_FRACTION = 0.3
# A takeover syncs a fence, a spool, a tail, a chain change and new data, and each can wait for a sync in progress.
TAKEOVER_SYNC_COUNT = 10
# In an overloaded cluster, a slot moves only if its unsaved age exceeds the median by this factor.
OVERLOAD_AGE_FACTOR = 3
# With fewer capturing slots, the median may be that of one faulty owner.
MIN_OVERLOAD_SLOT_COUNT = 100
# So many changes of slot records queue in the controller for seconds, and the next reports still show that delay.
MASS_FAILOVER_CHANGE_COUNT = 500


class Cause(Enum):
    UNOWNED = "it had no owner"
    EXITED = "its owner exited"
    SILENT = "its owner went silent"
    REMOVED = "its owner left the configuration"
    NO_CAPACITY = "it had no capacity"
    LAGGING = "its owner did not keep up"
    DRAINING = "its server is draining"
    OVER_CAPACITY = "its server's capacity was lowered"
    OPERATOR = "an operator asked"

    @property
    def is_owner_gone(self) -> bool:
        return self in (Cause.UNOWNED, Cause.EXITED, Cause.SILENT, Cause.REMOVED)


@dataclass(slots=True)
class SlotHistory:
    # When the slot was last granted, or was last seen to keep up or to be blocked by something other than its owner.
    healthy_time: float
    grant_time: float
    lag_backoff: int = 1
    crash_count: int = 0
    crash_time: float = float("-inf")


def compute_overload_age(reports: Iterable[SlotProgress], ring_depth_s: float) -> float:
    """Return the unsaved age that an overload of the whole cluster explains, or 0 if most slots keep up."""
    ages_s = [report.unsaved_age_s for report in reports if report.state is CaptureState.CAPTURING]
    typical_age_s = median_low(ages_s) if len(ages_s) >= MIN_OVERLOAD_SLOT_COUNT else 0.0
    if typical_age_s <= MAX_LAG_FRACTION * ring_depth_s / 2:
        return 0.0
    # A faulty owner must lose its slots while their rings still hold the unsaved data.
    return min(OVERLOAD_AGE_FACTOR * typical_age_s, (typical_age_s + ring_depth_s) / 2)


class MassFailoverDetector:
    def __init__(self) -> None:
        # The changes of slot records since the latest scan, and between that scan and the one before.
        self._change_count = self._previous_change_count = 0
        self._start_time = math.inf

    def count_change(self, *_: object) -> None:
        self._change_count += 1

    def check_scan(self, now: float, ring_depth_s: float) -> bool:
        """Return whether a mass failover explains lag. Continual changes must not protect a faulty owner for ever."""
        change_count = self._change_count + self._previous_change_count
        self._previous_change_count, self._change_count = self._change_count, 0
        self._start_time = min(self._start_time, now) if change_count >= MASS_FAILOVER_CHANGE_COUNT else math.inf
        return 0 <= now - self._start_time < ring_depth_s / 2


class EvictionPolicy:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._clock = context.membership.clock
        self._histories: dict[SlotId, SlotHistory] = {}
        self._lagging_slots: set[SlotId] = set()
        self._scan_time = self._clock.time
        self._mass_failover = MassFailoverDetector()
        context.slots.listeners.append(self._mass_failover.count_change)

    def find_cause(self, slot: SlotId) -> Cause | None:
        context = self._context
        record = context.slot_records.get(slot)
        if record is None or record.owner is None:
            return Cause.UNOWNED
        member = context.membership.members.get(record.owner.node)
        if member is None:
            return Cause.REMOVED
        if member.has_exited or member.incarnation not in (record.owner.incarnation, None):
            return Cause.EXITED
        # Busy storage relays a dead writer's last appends late, so only the most recent flush counts as evidence.
        relay_delay_s = context.timing.rack_timeout_s - context.timing.writer_evidence_s
        is_silent = not member.is_alive and not context.membership.is_reconnecting(member)
        if is_silent and not self._is_writing(member, member.heard_time + relay_delay_s):
            return Cause.SILENT
        if member.node.server.name in context.directives.draining_servers:
            return Cause.DRAINING
        if record.is_gap_only:
            return Cause.NO_CAPACITY
        capacity = compute_slot_capacity(member.node)
        if (
            len(context.slots_by_node[member.node.name]) > capacity
            and slot in list_captured_slots(context, member)[capacity:]
        ):
            return Cause.OVER_CAPACITY
        return Cause.LAGGING if slot in self._lagging_slots else None

    def record_grant(self, slot: SlotId, cause: Cause) -> None:
        history, now = self._get_history(slot), self._clock.time
        history.healthy_time = history.grant_time = now
        self._lagging_slots.discard(slot)
        if cause is Cause.LAGGING:
            history.lag_backoff = min(2 * history.lag_backoff, MAX_LAG_BACKOFF)
        elif cause is Cause.EXITED:
            history.crash_count = 1 + (history.crash_count if now - history.crash_time < CRASH_MEMORY_S else 0)
            history.crash_time = now

    def list_isolated_slots(self) -> set[SlotId]:
        return {
            slot
            for slot, history in self._histories.items()
            if history.crash_count >= ISOLATION_CRASH_COUNT and self._clock.time - history.crash_time < CRASH_MEMORY_S
        }

    def find_lagging_slots(self) -> set[SlotId]:
        """Call this periodically. It returns the slots that have been behind through their owner's fault."""
        context, now = self._context, self._clock.time
        storage_members = context.membership.list_members(NodeKind.STORAGE)
        storage_racks = {member.node.server.rack for member in storage_members if member.is_serving_storage}
        can_save = len(storage_racks) >= context.spec.replica_count and context.is_store_reachable
        sync_latency_s = context.membership.compute_typical_sync_latency()
        tolerated_age_s = compute_overload_age(context.progress.reports.values(), context.spec.ring_depth_s)
        if sync_latency_s > context.timing.flush_interval_s:
            tolerated_age_s = max(tolerated_age_s, TAKEOVER_SYNC_COUNT * sync_latency_s)
        self._lagging_slots = set()
        elapsed_s, self._scan_time = now - self._scan_time, now
        # An owner that has reported a new schedule version since the previous scan is following the schedule.
        stuck_time = now - max(elapsed_s, context.timing.progress_interval_s)
        is_mass_failover = self._mass_failover.check_scan(now, context.spec.ring_depth_s)
        for slot, record in context.slot_records.items():
            history = self._get_history(slot)
            if not can_save or not self._is_owner_at_fault(record, tolerated_age_s, stuck_time):
                history.healthy_time = now
                if now - history.grant_time > context.spec.ring_depth_s:
                    history.lag_backoff = 1
            elif is_mass_failover or slot in context.progress.pending_changes:
                # The time that an owner waits for etcd is not its own, and a grant would invalidate its change.
                history.healthy_time = min(now, history.healthy_time + elapsed_s)
            # The first two moves are prompt, because the second owner may share the first one's fault.
            elif now - history.healthy_time > self._get_lag_timeout(slot) * max(1, history.lag_backoff // 2):
                self._lagging_slots.add(slot)
        return self._lagging_slots

    def _get_lag_timeout(self, slot: SlotId) -> float:
        """An owner reports a silent front-end only after a timeout of its own, during which the ring moves on."""
        progress, timeout_s = self._context.progress, self._context.timing.lag_timeout_s
        is_cut_off = progress.get_state(slot) is CaptureState.FRONTEND_UNREACHABLE
        # An owner whose front-end has just returned gets the whole timeout to reconnect.
        if is_cut_off and self._get_history(slot).healthy_time <= progress.state_change_times[slot]:
            return timeout_s / 2
        return timeout_s

    def _is_owner_at_fault(self, record: SlotRecord, tolerated_age_s: float, stuck_time: float) -> bool:
        context, slot = self._context, record.slot
        spec = context.spec.slots_by_id.get(slot)
        if record.owner is None or record.is_gap_only or spec is None:
            return False
        if not self._has_current_report(slot):
            # A report covers all the slots that its process captures, and so does the evidence from storage.
            if any(map(self._has_current_report, context.slots_by_node[record.owner.node])):
                return True
            member = context.membership.members.get(record.owner.node)
            if member and context.membership.is_reconnecting(member):
                return False
            has_taken_over = any(chain.open_segment.id.epoch == record.epoch for chain in record.chains.values())
            return not (member and has_taken_over and self._is_writing(member, 0.0))
        report = context.progress.reports[slot]
        version, version_time = context.progress.schedule_versions[slot]
        if context.schedule and version != context.schedule.version and version_time < stuck_time:
            return True
        # While most disks or owners are slow, another owner would be no faster, and would have to repeat the takeover.
        if report.unsaved_age_s < tolerated_age_s and report.state is not CaptureState.FRONTEND_UNREACHABLE:
            return False
        match report.state:
            case CaptureState.CAPTURING:
                return report.unsaved_age_s > MAX_LAG_FRACTION * context.spec.ring_depth_s
            case CaptureState.FRONTEND_UNREACHABLE:
                may_depend_on_owner = report.frontend_fault is None or report.frontend_fault.may_depend_on_reader
                return may_depend_on_owner and spec.frontend not in context.clock.unreachable
            case CaptureState.SPOOLING:
                segments = [segment for chain in record.chains.values() for segment in chain.unlinked]
                members = [
                    context.membership.members.get(item.node) for segment in segments for item in segment.replicas
                ]
                return all(member and member.is_serving_storage for member in members)
            case state:
                return state in (CaptureState.RECOVERING, CaptureState.STORAGE_UNREACHABLE)

    def _has_current_report(self, slot: SlotId) -> bool:
        context, report = self._context, self._context.progress.reports.get(slot)
        return (
            report is not None
            and report.epoch == context.slot_records[slot].epoch
            and self._clock.time - context.progress.report_times[slot] <= 2 * context.timing.progress_interval_s
        )

    def _is_writing(self, member: Member, after_time: float) -> bool:
        schedule = self._context.schedule
        return schedule is not None and self._context.membership.is_writing(member, schedule.version, after_time)

    def _get_history(self, slot: SlotId) -> SlotHistory:
        if slot not in self._histories:
            self._histories[slot] = SlotHistory(self._clock.time, self._clock.time)
        return self._histories[slot]
