"""One slot, as one of its writers holds it: its lease, its logs, its other writers and its state."""

import math
from collections.abc import Mapping
from enum import Enum, auto
from operator import attrgetter

from runctl.frontend.replies import RingGeometry
from runctl.frontend.status import FrontendStatus
from runctl.log.copysets import NodesetState
from runctl.log.requests import LogRequest
from runctl.log.writer import LogWriter
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap
from runctl.model.identifiers import Stream
from runctl.model.leases import Lease, WriterRole
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    TICKS_PER_SECOND,
    Tick,
    TickRange,
    clip_ranges,
    merge_ranges,
    subtract_ranges,
    to_seconds,
)
from runctl.protocol.leases import AssignedSlot, CaptureState, SlotProgress
from runctl.protocol.storage import Priority
from runctl.readout.core.claims import ProxyClaim
from runctl.readout.core.log_capture import LogCapture
from runctl.readout.core.loss_evidence import LossEvidence
from runctl.readout.core.other_writers import OtherWriters
from runctl.readout.core.statistics import SlotStatistics

# A helper reads in bursts, so it counts as saving a slot for this long after each read.
HELP_HOLD_S = 1.5
BLOCKED_STATES = (CaptureState.FRONTEND_UNREACHABLE, CaptureState.STORAGE_UNREACHABLE)

_get_refused, _get_age = attrgetter("refused"), attrgetter("lag.age_s")


class Admission(Enum):
    """What a slot has of its process's capacity."""

    # A working writer precedes this one, or the slot is excluded and has nothing to save.
    NOT_NEEDED = auto()
    LEADING = auto()
    REFUSED = auto()


class CapturedSlot:
    def __init__(self, slot: AssignedSlot, lease: Lease, requests: Mapping[Stream, LogRequest]) -> None:
        self.spec = slot.spec
        self.lease = lease
        self.writers = {stream: LogWriter(slot.spec.slot, stream, lease) for stream in slot.spec.streams}
        self.logs = {
            stream: LogCapture(writer, requests[stream], slot.spec.get_declared_rate(stream))
            for stream, writer in self.writers.items()
        }
        # This is a third writer, which follows the slot only every DORMANT_INTERVAL_S.
        self.is_dormant = False
        self.others = OtherWriters(slot.spec.slot, self.writers)
        self.evidence = LossEvidence(slot.is_rebuilding)
        self.statistics = SlotStatistics(self.writers)
        self.state = CaptureState.CAPTURING
        self.frontend_fault: FrontendFault | None = None
        self.frontend_latency_s = 0.0
        # The lowest priority for which storage has space.
        self.min_priority = Priority.RUN
        self.admission = Admission.NOT_NEEDED
        # When the latest read started.
        self.read_time = -math.inf
        self.proxy_claims: list[ProxyClaim] = []
        # Until this time, only proxies read for this writer.
        self.read_resume_time = -math.inf
        # Something was saved since the last report to the other writers.
        self._has_unreported_extent = False
        self._is_excluded = False

    @property
    def is_leading(self) -> bool:
        return self.admission is Admission.LEADING

    @property
    def is_blocked(self) -> bool:
        return self.state in BLOCKED_STATES

    @property
    def has_claims(self) -> bool:
        """Whether any ticks are being read or are queued."""
        # This runs several times per slot and flush, so it avoids a generator.
        for log in self.logs.values():  # noqa: SIM110
            if log.reads or log.writer.queue:
                return True
        return False

    @property
    def is_saving(self) -> bool:
        if not self.others.is_preceded or self._has_unreported_extent or self.has_claims:
            return True
        return any(map(_get_refused, self.writers.values()))

    @property
    def is_shared(self) -> bool:
        """Whether this writer reads or holds unsaved data while another is saving too."""
        return bool(self.others.reports) and self.has_claims

    @property
    def is_idle(self) -> bool:
        """Whether every requested tick, future ones included, is saved or lost."""
        return not self.has_claims and not any(
            log.writer.resave_ranges or log.list_unsaved_ranges() for log in self.logs.values()
        )

    @property
    def needs_capacity(self) -> bool:
        return not (self._is_excluded and self.is_idle)

    @property
    def unsaved_age_s(self) -> float:
        """How long the oldest unsaved tick had waited at the latest pass."""
        return float(max(map(_get_age, self.logs.values())))

    @property
    def backlog_s(self) -> float:
        """The part of `unsaved_age_s` that a faster writer could avoid."""
        return max(0.0, self.unsaved_age_s - self.frontend_latency_s)

    @property
    def has_low_headroom(self) -> bool:
        return any(log.lag.has_low_headroom for log in self.logs.values())

    def is_recently_read(self, now: float) -> bool:
        return now - self.read_time < HELP_HOLD_S

    def count_claimed_bytes(self) -> float:
        return sum([log.count_claimed_bytes() for log in self.logs.values()])

    def measure_claim_age(self, now: float) -> float:
        """Return how long ago this writer began to read the oldest ticks that it has not saved yet."""
        oldest_time = now
        for log in self.logs.values():
            for batch in log.writer.queue:
                oldest_time = min(oldest_time, batch.claim_time)
            for read in log.reads:
                oldest_time = min(oldest_time, read.start_time)
        return now - oldest_time

    def estimate_rate(self) -> float:
        """Return the bytes per second of the streams that have ticks to save."""
        active_rates = [log.bytes_per_tick for log in self.logs.values() if log.lag.oldest_tick < MAX_TICK]
        return TICKS_PER_SECOND * sum(active_rates)

    def list_saved_stop_ticks(self) -> set[Tick]:
        """Return the ends of the requested ranges whose last tick is saved."""
        return {
            end_tick
            for log in self.logs.values()
            for _, end_tick in log.request.ranges
            if clip_ranges(log.writer.saved_ranges, Tick(end_tick - 1), end_tick)
        }

    def set_assignment(self, slot: AssignedSlot, lease: Lease) -> None:
        self.spec, self.lease = slot.spec, lease
        self.is_dormant = lease.role is WriterRole.AUXILIARY and slot.is_served
        self.others.set_leases(lease, slot.leases, slot.is_served)
        for stream, writer in self.writers.items():
            writer.set_lease(lease, slot.first_ticks[stream], slot.saved_ranges[stream])
            writer.set_unavailable_ranges(slot.unavailable_ranges.get(stream, []))
            writer.set_stored_ranges(slot.stored_ranges.get(stream, writer.stored_ranges))
            writer.add_peer_progress([], slot.losses.get(stream, []))

    def set_requests(self, requests: Mapping[Stream, LogRequest], is_excluded: bool) -> None:
        self._is_excluded = is_excluded
        for stream, log in self.logs.items():
            log.set_request(requests[stream])

    def set_admission(self, admission: Admission) -> None:
        self.admission = admission

    def set_frontend_latency(self, latency_s: float) -> None:
        self.frontend_latency_s = latency_s

    def set_peer_report(self, node: str, report: SlotProgress | None, interval_s: float = 0.0) -> None:
        """None means that the writer on `node` is silent, or is not saving this slot."""
        self.others.set_report(node, report, interval_s)
        if report and self.others.precedence.get(node):
            self.evidence.shortage.discard_shortage()
        # The report may show that queued data is saved, which then need not be sent.
        if self.has_claims:
            self.others.merge_reports()

    def update_state(self, storage: NodesetState, frontend: FrontendStatus) -> bool:
        """Return whether `state` has changed."""
        self.min_priority, self.frontend_fault = storage.min_priority, frontend.faults.get(self.spec.slot)
        if self.frontend_fault and self.frontend_fault.blocks_reading:
            state = CaptureState.FRONTEND_UNREACHABLE
        elif not storage.has_copyset:
            state = CaptureState.STORAGE_UNREACHABLE
        elif self.admission is Admission.REFUSED:
            state = CaptureState.NO_CAPACITY
        else:
            state = CaptureState.CAPTURING if self.min_priority is Priority.RUN else CaptureState.STORAGE_FULL
        # Its standby stops once it reports that it is saving, so it must not leave its reads to proxies.
        if self.is_blocked and state not in BLOCKED_STATES:
            self.read_resume_time = -math.inf
        has_changed, self.state = state is not self.state, state
        return has_changed

    def update_evidence(self, frontend: FrontendStatus, present_tick: Tick, ring: RingGeometry) -> None:
        outages = frontend.outages.get(self.spec.slot, [])
        self.evidence.record_state(self.state, self.min_priority, outages, present_tick, ring)

    def record_read(self, now: float) -> None:
        self.read_time = now

    def pause_reads(self, resume_time: float) -> None:
        self.read_resume_time = resume_time

    def add_proxy_claim(self, claim: ProxyClaim) -> None:
        self.proxy_claims.append(claim)

    def remove_proxy_claim(self, claim: ProxyClaim) -> None:
        self.proxy_claims = [other for other in self.proxy_claims if other is not claim]

    def mark_extents_unreported(self) -> None:
        self._has_unreported_extent = True

    def mark_extents_reported(self) -> None:
        self._has_unreported_extent = False

    def update_shares(self, now: float) -> None:
        """Pass on to the statistics how many bytes this writer and the others were the first to save."""
        # What a failed owner saved is not help. Its standby would otherwise start with the smallest window.
        is_helpable = bool(self.others.reports) and not self.others.is_preceded
        for log in self.logs.values():
            own_tick_count, peer_tick_count = log.writer.take_tick_counts()
            size = log.bytes_per_tick
            self.statistics.record_shares(size * own_tick_count, size * peer_tick_count, is_helpable, now)

    def apply_min_priority(self, log: LogCapture, ring_depth_ticks: int, now: float) -> None:
        """Call `others.merge_reports` first."""
        writer = log.writer
        writer.apply_min_priority(self.min_priority, log.request.get_priority)
        if writer.refused:
            surviving = merge_ranges(writer.saved_ranges + self.others.list_held_ranges(writer.stream))
            surviving = subtract_ranges(surviving, log.request.list_admitted_ranges(self.min_priority))
            writer.refused.discard_old_parts(surviving, to_seconds(ring_depth_ticks), now)

    def has_expired_ticks(self, expired_tick: Tick) -> bool:
        """Return whether unsaved ticks before `expired_tick` may be this writer's to record as lost."""
        if self.others.is_preceded:
            return False
        for log in self.logs.values():
            if (unsaved := log.list_unsaved_ranges()) and unsaved[0][0] < expired_tick:
                return True
        return False

    def record_overruns(self, expired_tick: Tick) -> list[Gap]:
        """Record and return the loss of the requested ticks before `expired_tick` that no writer holds."""
        self.others.merge_reports()
        losses = []
        for log in self.logs.values():
            expired = clip_ranges(log.list_unsaved_ranges(), MIN_TICK, expired_tick)
            if expired and (lost := subtract_ranges(expired, self._list_held_ranges(log))):
                if unobserved := clip_ranges(lost, MIN_TICK, self.evidence.first_observed_tick or MIN_TICK):
                    log.writer.leave_ranges(unobserved)
                    lost = subtract_ranges(lost, unobserved)
                log_losses = self.evidence.attribute_losses(log.request, lost)
                log.writer.add_losses(log_losses)
                losses += log_losses
        return losses

    def _list_held_ranges(self, log: LogCapture) -> list[TickRange]:
        """Return the ticks that any writer has in memory, or that may be on their way there from the ring.

        They can be saved after they have left the ring, unless a reported loss makes the controller fence them first.
        Every read in flight counts: a starved writer's reply may be waiting in its socket, and only a usable reply
        shows that an outage has ended.
        """
        stream = log.writer.stream
        held = log.writer.list_held_ranges() + self.others.list_held_ranges(stream)
        held += [claim.tick_range for claim in self.proxy_claims if claim.stream is stream]
        return held + log.list_read_ranges()
