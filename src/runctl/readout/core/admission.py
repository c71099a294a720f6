"""Divides a process's capacity among the slots in which no working writer precedes it.

The controller has counted the owned slots. Among the others, one that is being saved is given up only for one that is
about to lose data, and only while the process keeps up. A standby cannot tell a dead owner from one that it merely does
not hear, so its last capacity could otherwise go to duplicates while an orphan overruns. So served slots come last.

A controller gives an orphan that does not fit to another process, or retires its leases, within seconds. If servers in
several racks fail while the control plane is down, neither happens. So ticks that are about to leave the ring are saved
even beyond the capacity, as long as the owned slots keep up.
"""

import math
from typing import NamedTuple

from runctl.model.frontend_faults import FrontendFault
from runctl.model.identifiers import Address, SlotId
from runctl.model.leases import WriterRole
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.readout.core.slot import Admission, CapturedSlot
from runctl.readout.core.slot_table import SlotTable

# After a partition, a writer's peers have reconnected within this time.
RECONNECTION_S = 2.0


class AdmissionRank(NamedTuple):
    """The highest gets capacity first."""

    is_owned: bool
    is_working: bool
    is_unserved: bool
    is_about_to_overrun: bool
    is_leading: bool


class CapacityDivider:
    def __init__(self, slots: SlotTable) -> None:
        self._slots = slots
        # The slots that a controller last knew their owners to be saving.
        self._served_slots: frozenset[SlotId] = frozenset()
        # By front-end: before this time, none of its slots is saved beyond the capacity.
        self._rescue_times: dict[Address, float] = {}

    def set_served_slots(self, slots: frozenset[SlotId]) -> None:
        self._served_slots = slots

    def admit_slots(self, append_latency_s: float, now: float) -> int:
        """Set the admission of every slot, and return the number of slots for which capacity is left."""
        candidates, used_count = [], 0
        for capture in self._slots.captures.values():
            if capture.others.is_preceded or not capture.needs_capacity:
                capture.set_admission(Admission.NOT_NEEDED)
                continue
            candidates.append(capture)
            used_count += capture.lease.role is WriterRole.OWNER or not capture.is_blocked
            # A process that is cut off hears no owner, and would read all its slots at the moment when it returns.
            if capture.frontend_fault is FrontendFault.UNREACHABLE:
                self._rescue_times[capture.spec.frontend] = now + RECONNECTION_S
        refused = self._select_refused_slots(candidates, append_latency_s, now)
        for capture in candidates:
            capture.set_admission(Admission.REFUSED if capture in refused else Admission.LEADING)
        return max(0, self._slots.slot_capacity - used_count)

    def _select_refused_slots(
        self, candidates: list[CapturedSlot], append_latency_s: float, now: float
    ) -> set[CapturedSlot]:
        if len(candidates) <= self._slots.slot_capacity:
            return set()
        max_backlog_s = STALL_TIMEOUT_S + self._slots.timing.flush_interval_s + append_latency_s
        late_roles = {
            capture.lease.role
            for capture in candidates
            if capture.is_leading and not capture.is_blocked and capture.backlog_s >= max_backlog_s
        }

        def rank_slot(capture: CapturedSlot) -> AdmissionRank:
            return AdmissionRank(
                is_owned=capture.lease.role is WriterRole.OWNER,
                is_working=not capture.is_blocked,
                is_unserved=capture.spec.slot not in self._served_slots,
                is_about_to_overrun=capture.has_low_headroom and (capture.is_leading or not late_roles),
                is_leading=capture.is_leading,
            )

        def is_rescued(capture: CapturedSlot) -> bool:
            has_reconnected = now >= self._rescue_times.get(capture.spec.frontend, -math.inf)
            return capture.has_low_headroom and has_reconnected and WriterRole.OWNER not in late_roles

        excess = sorted(candidates, key=rank_slot, reverse=True)[self._slots.slot_capacity :]
        return {capture for capture in excess if capture.lease.role is not WriterRole.OWNER and not is_rescued(capture)}
