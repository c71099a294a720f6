"""Summarizes whether a dump would get every slot. This is the only part of live time that knows single slots.

It uses the evidence from which health is computed, but not health itself, which starts 2 s after a stall and stays
`degraded` for up to 13 s after it.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from runctl.frontend.clock import get_monotonic_time
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.live_time import Finding, LiveState, ReadinessSummary
from runctl.model.outcomes import OutcomeTracker, derive_stall_timeout
from runctl.model.ticks import MAX_TICK, Tick, clip_ranges, merge_ranges, to_ticks
from runctl.protocol.leases import CaptureState
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.membership import Membership
from runctl.runs.live_time_subjects import format_slot_subject
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex

# In the state RECOVERING a standby saves, and in STORAGE_FULL the disks still have their dump reserve.
FAILED_STATES = (
    CaptureState.UNOWNED,
    CaptureState.NO_CAPACITY,
    CaptureState.FRONTEND_UNREACHABLE,
    CaptureState.STORAGE_UNREACHABLE,
)


@dataclass(eq=False)
class DumpReadiness:
    _membership: Membership
    _progress: ProgressTable
    _requests: RequestIndex
    _outcomes: OutcomeTracker

    def __post_init__(self) -> None:
        self._start_time = get_monotonic_time()

    def build_summary(self, present_tick: Tick) -> ReadinessSummary:
        slots, findings = set(self._membership.spec.slots_by_id), []
        for exclusion in self._requests.schedule.exclusions:
            is_in_effect = exclusion.applies_to_dumps and exclusion.start_tick <= present_tick < exclusion.stop_tick
            if is_in_effect and (excluded_slots := slots & exclusion.slots):
                findings.append(_build_finding(LiveState.SLOTS_EXCLUDED, excluded_slots))
                slots -= excluded_slots
        now, stall_timeout_s = get_monotonic_time(), derive_stall_timeout(self._membership.timing)
        if now - self._start_time < stall_timeout_s and not self._outcomes.has_observed_slots(slots):
            return ReadinessSummary(present_tick, [Finding(LiveState.UNKNOWN)])

        states = {slot: self._progress.get_state(slot) for slot in slots - self._progress.list_confirmed_slots()}
        # A run that loses its data for lack of space says nothing about a dump.
        slots -= {slot for slot, state in states.items() if state is CaptureState.STORAGE_FULL}
        progress_times = {slot: max(self._outcomes.get_progress_time(slot), self._start_time) for slot in slots}
        oldest_time = min(progress_times.values(), default=now)
        failed_slots = {slot for slot, state in states.items() if state in FAILED_STATES}
        failed_slots |= slots & self._outcomes.list_overrunning_slots(now)
        if oldest_time <= now - stall_timeout_s:
            failed_slots |= {slot for slot, time in progress_times.items() if time <= now - stall_timeout_s}
        if failed_slots:
            failure_time = min(map(progress_times.__getitem__, failed_slots))
            start_tick = Tick(present_tick - to_ticks(now - failure_time))
            findings.append(_build_finding(LiveState.SLOTS_UNAVAILABLE, failed_slots, start_tick))
            oldest_time = min((progress_times[slot] for slot in slots - failed_slots), default=math.inf)
        findings += [*self._list_loss_findings(slots), *self._list_storage_findings()]
        # Any other slot that has not progressed since `oldest_time` may yet turn out to have stalled then.
        return ReadinessSummary(Tick(present_tick - to_ticks(max(0.0, now - oldest_time))), findings)

    def _list_loss_findings(self, slots: set[SlotId]) -> Iterator[Finding]:
        losses = {slot: ranges for slot, ranges in self._outcomes.get_recent_losses().items() if slot in slots}
        for start_tick, end_tick in merge_ranges(tick_range for ranges in losses.values() for tick_range in ranges):
            lost_slots = {slot for slot, ranges in losses.items() if clip_ranges(ranges, start_tick, end_tick)}
            yield Finding(LiveState.SLOTS_UNAVAILABLE, format_slot_subject(lost_slots), start_tick, end_tick)

    def _list_storage_findings(self) -> Iterator[Finding]:
        """Between runs no writer appends, so none notices that the disks would refuse a dump, or fill up during it."""
        spec, free_bytes_by_rack = self._membership.spec, Counter[str]()
        for member in self._membership.list_members(NodeKind.STORAGE):
            report = member.storage_report
            if member.is_serving_storage and report and report.min_priority <= Priority.DUMP:
                free_bytes_by_rack[member.node.server.rack] += report.free_bytes
        # A rack holds at most one copy of each tick.
        dump_bytes = round(spec.compute_dump_bytes())
        usable_bytes = sum(min(free_bytes, dump_bytes) for free_bytes in free_bytes_by_rack.values())
        has_room = len(free_bytes_by_rack) >= spec.replica_count and usable_bytes >= spec.replica_count * dump_bytes
        if spec.slots and not has_room:
            yield Finding(LiveState.SLOTS_UNAVAILABLE, "storage")


def _build_finding(state: LiveState, slots: set[SlotId], start_tick: Tick = MAX_TICK) -> Finding:
    return Finding(state, format_slot_subject(slots), start_tick)
