"""What is saved: the committed logs, and on top of them what the writers have reported.

A reported extent will be in the log (F1), so readers and commands need not wait for its commit.
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.extents import (
    Extent,
    accumulate_epochs,
    clip_extents,
    extend_extents,
    select_extents,
)
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason, clip_gaps, merge_gaps
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.leases import Lease, SlotRecord, Writer, WriterRole
from runctl.model.ticks import (
    MAX_TICK,
    Tick,
    TickRange,
    TickSet,
    clip_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import CaptureState, ProgressReceipt, ReportProgress, SlotProgress
from runctl.protocol.membership import NOT_ACTIVE
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError

# A report that a peer relays is one interval late.
REPORT_LIFETIME_INTERVALS = 2.5
# These faults are in the front-end itself, so they also affect a standby that has not detected them yet.
_SHARED_FAULTS = (FrontendFault.LINK_DOWN, FrontendFault.UNKNOWN_STREAM, FrontendFault.CLOCK_STOPPED)


class ReportRank(NamedTuple):
    """The report with the highest rank describes its slot."""

    is_conclusive: bool
    is_owner: bool


def _rank_progress(progress: SlotProgress, is_owner: bool) -> ReportRank:
    is_conclusive = progress.state is CaptureState.CAPTURING or (is_owner and progress.frontend_fault in _SHARED_FAULTS)
    return ReportRank(is_conclusive, is_owner)


class WriterReport(NamedTuple):
    message: ReportProgress
    # When it arrived and when it was applied, on the observer's clock.
    time: float
    applied_time: float
    slots: dict[SlotId, SlotProgress]
    # Of the writer's first report that this term has applied.
    first_sequence: int = 0
    # That of `message`, or 0 once the writer's heartbeats have shown a fault.
    deferral_s: float = 0.0

    @property
    def renewal_time(self) -> float:
        """A steady writer reports any change at once, so its report counts as repeated until this time."""
        return self.applied_time + self.deferral_s

    def get_epoch(self, slot: SlotId) -> Epoch:
        return self.slots[slot].epoch if slot in self.slots else self.message.idle_epochs.get(slot, Epoch(0))


class QueuedReport(NamedTuple):
    message: ReportProgress
    arrival_time: float
    reply: asyncio.Future[ProgressReceipt]


class ProgressTable:
    def __init__(self, table: SlotTable, membership: Membership, work: WorkQueue) -> None:
        self._table = table
        self._membership = membership
        self._clock = membership.clock
        self.work = work
        # The lease reconciler keeps this current.
        self.can_grant_leases = False
        self._queued_reports: deque[QueuedReport] = deque()
        self._rates: dict[SlotId, float] = {}
        self._state_change_times: dict[SlotId, float] = {}
        self.extents: defaultdict[LogId, list[Extent]] = defaultdict(list)
        self.losses: defaultdict[LogId, list[Gap]] = defaultdict(list)
        # They include every stored gap of `extents`.
        self.stored_gap_ranges: dict[LogId, list[TickRange]] = {}
        # Each result of `list_unsaved_ranges`, after the two lists that it derives from.
        self._unsaved_ranges: dict[LogId, tuple[list[TickRange], list[Extent], list[TickRange]]] = {}
        # By node name: the slots that the writer owned and was capturing without a fault at its latest report.
        self._confirmed_slots: dict[str, set[SlotId]] = {}
        self.writer_reports: dict[str, WriterReport] = {}
        # The latest report of the writer that saves each slot, and its `renewal_time`.
        self.reports: dict[SlotId, SlotProgress] = {}
        self.report_times: dict[SlotId, float] = {}
        # Each gets every new report, after `reports` has the entries that no other writer's take precedence over.
        self.listeners: list[Callable[[ReportProgress], None]] = []
        membership.change_listeners.append(self._end_deferral)
        table.lease_listeners.append(self._withdraw_confirmation)
        table.record_listeners.append(self._apply_log_states)
        for record in table.records.values():
            self._apply_log_states(SlotRecord(record.slot), record)

    def add_extents(self, slot: SlotId, stream: Stream, extents: list[Extent]) -> None:
        self.extents[slot, stream] = extend_extents(self.extents[slot, stream], extents)

    def list_extents(self, slot: SlotId, stream: Stream) -> list[Extent]:
        """Return disjoint extents in order, with the epochs that readers show."""
        state, committed = self._table.get_log_state(slot, stream), self._table.extents.list_values(slot, stream)
        decided = subtract_ranges([(Tick(0), MAX_TICK)], self._table.list_uncommitted_ranges(slot, stream))
        final = [extent for extent in committed if extent.start_tick < state.final_tick]
        later = [*committed[len(final) :], *select_extents(self.extents[slot, stream], decided)]
        return [*final, *accumulate_epochs(later, state.final_epoch)]

    def list_unsaved_ranges(self, slot: SlotId, stream: Stream) -> list[TickRange]:
        """Return the uncommitted ticks that no writer has reported as saved. The last range ends at MAX_TICK."""
        uncommitted, extents = self._table.list_uncommitted_ranges(slot, stream), self.extents[slot, stream]
        cached = self._unsaved_ranges.get((slot, stream))
        if cached is None or cached[0] is not uncommitted or cached[1] is not extents:
            unsaved = subtract_ranges(uncommitted, [(extent.start_tick, extent.end_tick) for extent in extents])
            cached = self._unsaved_ranges[slot, stream] = uncommitted, extents, unsaved
        return cached[2]

    def list_uncommitted_gap_ranges(self, slot: SlotId, stream: Stream) -> list[TickRange]:
        """Return the reported, uncommitted ticks that may have stored gaps."""
        if not (ranges := self.stored_gap_ranges.get((slot, stream))):
            return []
        ranges = intersect_ranges(ranges, self._table.list_uncommitted_ranges(slot, stream))
        return subtract_ranges(ranges, self.list_unsaved_ranges(slot, stream))

    def list_uncounted_ranges(self, slot: SlotId, stream: Stream) -> list[TickRange]:
        """Return the saved ticks that may have stored gaps which the loss index lacks."""
        return [*self._table.get_log_state(slot, stream).uncounted, *self.list_uncommitted_gap_ranges(slot, stream)]

    def get_saved_tick(self, slot: SlotId, stream: Stream) -> Tick:
        """After a change of controller this is low until a writer has reported."""
        return self.list_unsaved_ranges(slot, stream)[-1][0]

    def get_rate(self, slot: SlotId) -> float:
        return self._rates.get(slot, 0.0)

    def get_expiry_time(self) -> float:
        """Return the time before which a report no longer says what its writer is doing."""
        applied_time = self._queued_reports[0].arrival_time if self._queued_reports else self._clock.time
        return applied_time - REPORT_LIFETIME_INTERVALS * self._membership.timing.progress_interval_s

    def find_report(self, writer: Writer | None) -> WriterReport | None:
        report = self.writer_reports.get(writer.node) if writer else None
        return report if report and report.message.writer == writer else None

    def find_current_report(self, writer: Writer | None) -> WriterReport | None:
        report = self.find_report(writer)
        is_current = (
            report and report.renewal_time >= self.get_expiry_time() and not self._membership.has_exited(writer)
        )
        return report if is_current else None

    def find_lease_report(self, slot: SlotId, lease: Lease | None) -> WriterReport | None:
        """Return the current report of the writer of `lease`, or of a later incarnation that has resumed `lease`."""
        if lease is None or lease.writer is None or (report := self.writer_reports.get(lease.writer.node)) is None:
            return None
        is_holder = report.message.writer == lease.writer or report.get_epoch(slot) in lease.epochs
        return self.find_current_report(report.message.writer) if is_holder else None

    def list_confirmed_slots(self) -> set[SlotId]:
        """Return most of the slots whose state is CAPTURING, at a fraction of the cost of `get_state`."""
        writers = [report.message.writer for report in self.writer_reports.values()]
        return set().union(
            *[self._confirmed_slots[writer.node] for writer in writers if self.find_current_report(writer)]
        )

    def find_slot_progress(self, slot: SlotId) -> SlotProgress | None:
        """Return the slot's entry of `reports`, unless that has expired."""
        return self.reports[slot] if self.report_times.get(slot, -math.inf) >= self.get_expiry_time() else None

    def get_state(self, slot: SlotId) -> CaptureState:
        record, progress, now = self._table.get_record(slot), self.find_slot_progress(slot), self._clock.time
        if (owner := record.owner) is None:
            if record.no_capacity_tick < MAX_TICK:
                return CaptureState.UNOWNED
            # An outage of etcd can delay the commit of a shortage until long after the writers have resumed.
            return CaptureState.RECOVERING if self._has_capturing_writer(record) else CaptureState.NO_CAPACITY
        if progress is None:
            member = self._membership.members.get(owner.node)
            # Time enough to replace the owner has passed, so no process could.
            is_overdue = (
                member is None
                or now - member.last_heartbeat_time > self._membership.timing.eviction_timeout_s + STALL_TIMEOUT_S
            )
            return CaptureState.UNOWNED if is_overdue else CaptureState.RECOVERING
        if progress.state is CaptureState.CAPTURING:
            report = self.find_current_report(owner)
            is_settled = report and slot in report.slots and report.slots[slot] is progress
            return CaptureState.CAPTURING if is_settled and progress.epoch == record.epoch else CaptureState.RECOVERING
        # A writer with a new nodeset has yet to connect, which must not refuse a run.
        is_recent = now - self._state_change_times[slot] < STALL_TIMEOUT_S
        is_connecting = is_recent and progress.state is CaptureState.STORAGE_UNREACHABLE
        return CaptureState.RECOVERING if is_connecting else progress.state

    def _has_capturing_writer(self, record: SlotRecord) -> bool:
        reports = filter(None, (self.find_lease_report(record.slot, lease) for lease in record.list_valid_leases()))
        entries = filter(None, (report.slots.get(record.slot) for report in reports))
        return any(progress.state is CaptureState.CAPTURING for progress in entries)

    def estimate_headroom(self, slot: SlotId) -> float:
        """Return the ring headroom that `slot` has if nothing was saved since its latest report, or 0 without one."""
        if slot not in self.reports:
            return 0.0
        age_s = max(0.0, self._clock.time - self.report_times[slot])
        return max(0.0, self.reports[slot].ring_headroom_s - age_s)

    def handle_report(self, _: Connection, message: ReportProgress) -> asyncio.Future[ProgressReceipt]:
        """A writer awaits the reply before it sends another report, so a controller that is behind gets fewer."""
        report = QueuedReport(message, self._clock.time, asyncio.get_running_loop().create_future())
        self._queued_reports.append(report)
        self.work.add_item(self._apply_next_report, None, WorkPriority.REPORTS)
        return report.reply

    def refuse_queued_reports(self, *_: object) -> None:
        """The term has ended, and the writers must report to its successor without waiting for a timeout."""
        while self._queued_reports:
            self._queued_reports.popleft().reply.set_exception(RefusedError("the term has ended", NOT_ACTIVE))

    def _apply_next_report(self, _key: None) -> None:
        report = self._queued_reports.popleft()
        if self._queued_reports:
            self.work.add_item(self._apply_next_report, None, WorkPriority.REPORTS)
        has_base = self._has_base(report.message)
        served_slots = self._list_served_slots(report.message)
        deferral_s = self._membership.timing.compute_report_deferral(len(self.writer_reports))
        report.reply.set_result(ProgressReceipt(self.can_grant_leases, served_slots, has_base, deferral_s))
        if has_base:
            self._apply_report(report.message, report.arrival_time)

    def _has_base(self, message: ReportProgress) -> bool:
        """Return whether this term knows the extents and losses that `message` omits."""
        if message.base_sequence is None:
            return True
        previous = self.find_report(message.writer)
        return previous is not None and previous.first_sequence <= message.base_sequence

    def _list_served_slots(self, message: ReportProgress) -> list[SlotId]:
        """A standby that is only cut off from a working owner cannot tell that from the owner's failure."""
        owned_slots = self._table.slots_by_owner.get(message.writer, ())
        return [
            progress.slot
            for progress in message.slots
            if progress.slot not in owned_slots
            if (report := self.find_current_report(self._table.get_record(progress.slot).owner))
            and report.message.writer.node in self._membership.alive_nodes
            and progress.slot in self._confirmed_slots[report.message.writer.node]
        ]

    def _apply_report(self, message: ReportProgress, arrival_time: float) -> None:
        previous = self.find_report(message.writer)
        is_outdated = previous is not None and previous.message.sequence >= message.sequence
        # A report includes the earlier ones. A slow controller gets each again through a peer, and skips it then.
        known_slots = previous.slots if previous and is_outdated else ()
        for progress in message.slots:
            if progress.slot not in known_slots:
                for log in progress.streams:
                    if log.extents and log.extents != self.extents[progress.slot, log.stream]:
                        self.add_extents(progress.slot, log.stream, log.extents)
                    if log.stored_gap_range:
                        known_ranges = self.stored_gap_ranges.get((progress.slot, log.stream), [])
                        self.stored_gap_ranges[progress.slot, log.stream] = merge_ranges(
                            [*known_ranges, log.stored_gap_range]
                        )
                    if log.losses:
                        self.losses[progress.slot, log.stream] = merge_gaps(
                            self.losses[progress.slot, log.stream] + log.losses
                        )
        if is_outdated or self._membership.has_exited(message.writer):
            return
        now = self._clock.time
        slots = {progress.slot: progress for progress in message.slots}
        first_sequence = previous.first_sequence if previous else message.sequence
        deferral_s = message.deferral_s if message.writer.node in self._membership.alive_nodes else 0.0
        report = WriterReport(message, arrival_time, now, slots, first_sequence, deferral_s)
        self.writer_reports[message.writer.node] = report
        confirmed = self._confirmed_slots[message.writer.node] = {
            progress.slot
            for progress in message.slots
            if progress.state is CaptureState.CAPTURING and not progress.frontend_fault
            if (lease := self._table.get_record(progress.slot).find_lease(WriterRole.OWNER))
            and lease.epoch == progress.epoch
        }
        accepted = [
            progress
            for progress in message.slots
            if progress.slot in confirmed or self._is_representative(message.writer, progress)
        ]
        for progress in accepted:
            slot = progress.slot
            if slot not in self.reports or self.reports[slot].state is not progress.state:
                self._state_change_times[slot] = now
            self.reports[slot], self.report_times[slot] = progress, report.renewal_time
            self._rates[slot] = sum([log.bytes_per_s for log in progress.streams])
        for listener in self.listeners:
            listener(message)

    def _is_representative(self, writer: Writer, progress: SlotProgress) -> bool:
        """A slot is described by a writer that is capturing if there is one, and by its owner if that is no worse."""
        leases = self._table.get_record(progress.slot).list_valid_leases()
        own_leases = [lease for lease in leases if lease.writer == writer or progress.epoch in lease.epochs]
        is_owner = any(lease.role is WriterRole.OWNER for lease in own_leases)
        rank = _rank_progress(progress, is_owner)
        if rank.is_conclusive and rank.is_owner:
            return True
        for lease in leases:
            report = self.find_lease_report(progress.slot, lease) if lease not in own_leases else None
            other = report.slots.get(progress.slot) if report else None
            is_alive = report is not None and report.message.writer.node in self._membership.alive_nodes
            if other and _rank_progress(other, lease.role is WriterRole.OWNER and is_alive) > rank:
                return False
        return bool(own_leases)

    def _end_deferral(self, member: Member) -> None:
        """A writer that has failed cannot report a change."""
        report = self.writer_reports.get(member.node.name)
        if report and report.deferral_s and not member.is_alive:
            self.writer_reports[member.node.name] = report._replace(deferral_s=0.0)
            for slot, progress in report.slots.items():
                if self.reports.get(slot) is progress:
                    self.report_times[slot] = report.applied_time

    def _withdraw_confirmation(self, old: SlotRecord, _new: SlotRecord) -> None:
        if old.owner and old.owner.node in self._confirmed_slots:
            self._confirmed_slots[old.owner.node].discard(old.slot)

    def _discard_committed_extents(self, log: LogId) -> None:
        """While a fence is blocked, the final tick stands still, but the extents after it are committed."""
        uncommitted = TickSet(self._table.list_uncommitted_ranges(*log))
        self.extents[log] = [
            extent
            for extent in self.extents[log]
            if uncommitted.list_present_ranges(extent.start_tick, extent.end_tick)
        ]

    def _apply_log_states(self, _old: SlotRecord, record: SlotRecord) -> None:
        """Discard the reports of final ticks, and add the gaps that were reported in earlier terms."""
        for stream, state in record.logs.items():
            log = record.slot, stream
            self.extents[log] = clip_extents(self.extents[log], state.final_tick, MAX_TICK)
            if ranges := self.stored_gap_ranges.get(log):
                self.stored_gap_ranges[log] = clip_ranges(ranges, state.final_tick, MAX_TICK)
            # The mirror applies the extents of a commit after its record.
            if len(self.extents[log]) > 1:
                self.work.add_item(self._discard_committed_extents, log, WorkPriority.PERIODIC_COMMITS)
            gaps = [Gap(*tick_range, GapReason.FRONTEND_DOWN) for tick_range in state.frontend_gaps]
            self.losses[log] = clip_gaps(merge_gaps(self.losses[log] + gaps), state.final_tick, MAX_TICK)
