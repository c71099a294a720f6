"""The slots that one process holds, and what its latest assignment and schedule say about them."""

from collections import defaultdict

from runctl.frontend.replies import RingGeometry
from runctl.log.decisions import DecisionRecord
from runctl.log.requests import LogRequest
from runctl.model.identifiers import Address, Epoch, SlotId, Stream
from runctl.model.leases import Writer
from runctl.model.schedule import Schedule
from runctl.model.spec import SlotSpec
from runctl.model.ticks import Tick
from runctl.model.timing import STALL_TIMEOUT_S, Timing
from runctl.protocol.history import DecisionKind
from runctl.protocol.leases import AssignedSlot, Assignment
from runctl.readout.core.slot import CapturedSlot
from runctl.runs.exclusions import collect_fully_excluded_slots

# Ticks with less than this fraction of the ring as headroom are read even if the window is full.
LOW_HEADROOM_FRACTION = 0.3


class SlotTable:
    def __init__(self, writer: Writer, timing: Timing, decisions: DecisionRecord) -> None:
        self.writer = writer
        self.timing = timing
        self._decisions = decisions
        self.captures: dict[SlotId, CapturedSlot] = {}
        self.captures_by_frontend: dict[Address, list[CapturedSlot]] = {}
        # By the name of each process that has a lease of any of these slots.
        self.captures_by_peer: dict[str, list[CapturedSlot]] = {}
        # Of the writers and storage nodes that any lease has named.
        self.addresses: dict[str, Address] = {}
        self.rows_by_rack: dict[str, str] = {}
        self.ring = RingGeometry(1, 1)
        self.slot_capacity = 0
        self._schedule = Schedule()
        # Logs of which the schedule asks the same share one request, which lets them form a group.
        self._requests: dict[object, LogRequest] = {}
        # When each slot that the latest assignment omits was first omitted.
        self._omission_times: dict[SlotId, float] = {}

    def get_urgent_tick(self, present_tick: Tick) -> Tick:
        """Return the tick before which headroom is low."""
        return Tick(present_tick - round((1 - LOW_HEADROOM_FRACTION) * self.ring.depth_ticks))

    def set_timing(self, timing: Timing) -> None:
        self.timing = timing

    def set_terms(self, assignment: Assignment, schedule: Schedule, now: float) -> None:
        """Then call `take_slot` for each slot of `assignment`, `apply_schedule` and `release_omitted_slots`."""
        self.addresses |= assignment.addresses
        self.rows_by_rack, self.slot_capacity = assignment.rows_by_rack, assignment.slot_capacity
        self.ring = RingGeometry(assignment.ring_depth_ticks, assignment.grid_ticks)
        self._schedule, self._requests = schedule, {}
        omitted_slots = self.captures.keys() - {slot.spec.slot for slot in assignment.slots}
        self._omission_times = {slot: self._omission_times.get(slot, now) for slot in omitted_slots}

    def take_slot(self, slot: AssignedSlot, now: float) -> bool:
        """Return whether this process's lease of `slot` has changed."""
        lease = next(lease for lease in slot.leases if lease.writer == self.writer)
        capture = self.captures.get(slot.spec.slot)
        if capture and capture.lease.epoch > lease.epoch:
            return False
        if has_changed := capture is None or capture.lease != lease:
            detail = f"role={lease.role} with epoch={lease.epoch}"
            self._decisions.add_decision(DecisionKind.LEASE_ACCEPTED, slot.spec.slot, detail, now)
        if capture and capture.spec.streams != slot.spec.streams:
            self._drop_slot(slot.spec.slot, "streams_changed", now)
        if slot.spec.slot not in self.captures:
            self.captures[slot.spec.slot] = CapturedSlot(slot, lease, self._get_requests(slot.spec))
        self.captures[slot.spec.slot].set_assignment(slot, lease)
        return has_changed

    def apply_schedule(self, capture: CapturedSlot) -> None:
        slot = capture.spec.slot
        own_exclusions = (exclusion for exclusion in self._schedule.exclusions if slot in exclusion.slots)
        capture.set_requests(self._get_requests(capture.spec), slot in collect_fully_excluded_slots(own_exclusions))

    def release_omitted_slots(self, now: float) -> bool:
        """Return whether any slot was dropped.

        An assignment can be outdated, so a writer that is saving waits for a newer one or for storage's refusal. A slot
        also stays until its claims are saved, because they occupy the process's capacity.
        """
        released_slots = [
            slot
            for slot, time in self._omission_times.items()
            if (self.captures[slot].others.is_preceded and not self.captures[slot].has_claims)
            or now - time > STALL_TIMEOUT_S
        ]
        for slot in released_slots:
            self._drop_slot(slot, "unassigned", now)
        return bool(released_slots)

    def drop_stale_lease(self, slot: SlotId, epoch: Epoch, now: float) -> bool:
        """Storage has refused `epoch`. Return whether this process still held it."""
        if is_held := slot in self.captures and self.captures[slot].lease.epoch == epoch:
            self._drop_slot(slot, "stale_epoch", now)
        return is_held

    def index_captures(self) -> None:
        """Call this after slots have been taken or dropped."""
        by_frontend: defaultdict[Address, list[CapturedSlot]] = defaultdict(list)
        by_peer: defaultdict[str, list[CapturedSlot]] = defaultdict(list)
        for capture in self.captures.values():
            by_frontend[capture.spec.frontend].append(capture)
            for name in capture.others.precedence:
                by_peer[name].append(capture)
        self.captures_by_frontend, self.captures_by_peer = dict(by_frontend), dict(by_peer)

    def _drop_slot(self, slot: SlotId, cause: str, now: float) -> None:
        self._decisions.add_decision(DecisionKind.LEASE_DROPPED, slot, cause, now)
        self._omission_times.pop(slot, None)
        for writer in self.captures.pop(slot).writers.values():
            writer.clear_queue()

    def _get_requests(self, spec: SlotSpec) -> dict[Stream, LogRequest]:
        exclusions = tuple([spec.slot in exclusion.slots for exclusion in self._schedule.exclusions])
        requests = {}
        for stream in spec.streams:
            if (key := (spec.module, spec.streams, stream, exclusions)) not in self._requests:
                self._requests[key] = LogRequest(self._schedule, spec, stream, *self.ring)
            requests[stream] = self._requests[key]
        return requests
