"""Gathers the inputs of `log.commit` from etcd's mirror, the writers' reports, the schedule and the clock."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.log.commit import LogFacts
from runctl.log.requests import LogRequest
from runctl.log.shortages import list_shortage_gaps
from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.leases import SlotRecord
from runctl.model.schedule import compute_max_lookback_s
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, clip_ranges, floor_to_grid, merge_ranges, to_ticks
from runctl.protocol.leases import CaptureState, SlotProgress
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable


class RecoveredRanges(NamedTuple):
    # Whether the run controller will still compare the trimmed ticks with the archive.
    is_recovering: bool
    # The archived ticks of a log whose trims etcd may have forgotten, or None until they are known.
    ranges: list[TickRange] | None


ArchivedRangeLookup = Callable[[SlotId, Stream], RecoveredRanges]


def _find_held_tick(progress: SlotProgress, stream: Stream) -> Tick:
    """Return the first tick that the writer holds in memory, or that may be on its way there from the ring."""
    logs = [log for log in progress.streams if log.stream is stream]
    reads = [log.reading for log in logs if log.reading]
    return min([*reads, *(log.queued[0] for log in logs if log.queued)], default=(MAX_TICK,))[0]


class ReportedTicks(NamedTuple):
    """As in LogFacts."""

    expired_tick: Tick
    queued_tick: Tick


class FactCollector:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        requests: RequestIndex,
        history: Sequence[RequestIndex],
        membership: Membership,
        get_past_tick: Callable[[], Tick | None],
        get_present_tick: Callable[[], Tick | None],
        list_archived_ranges: ArchivedRangeLookup,
    ) -> None:
        """`get_past_tick` returns a tick that the detector has certainly passed, or None if no clock can be trusted.

        `history` has the past requests of runs and dumps, which a log that is rebuilt must honour too.
        """
        self._table = table
        self._progress = progress
        self._requests = requests
        self._history = history
        self._membership = membership
        self._clock = membership.clock
        self._get_past_tick = get_past_tick
        self._get_present_tick = get_present_tick
        self._list_archived_ranges = list_archived_ranges
        self._start_time = self._clock.time

    def find_ring_tick(self, age_s: float = 0.0) -> Tick:
        """Return a tick that had certainly left the rings `age_s` ago. It is MIN_TICK if no clock can be trusted."""
        spec, past_tick = self._membership.spec, self._get_past_tick()
        if past_tick is None:
            return MIN_TICK
        return floor_to_grid(past_tick - to_ticks(spec.ring_depth_s + age_s), spec.grid_ticks)

    def find_requestable_tick(self, slot: SlotId, stream: Stream) -> Tick:
        """Return the lowest tick at which a new window can start. Only a dump's window starts in the past.

        An alert that was accepted without etcd is recorded after the outage, however long that has lasted.
        """
        spec = self._membership.spec
        if slot in spec.slots_by_id and spec.slots_by_id[slot].dump_stream is stream:
            leases = self._table.get_record(slot).list_valid_leases()
            reports = filter(None, (self._progress.find_report(lease.writer) for lease in leases))
            held_ticks = [report.message.held_alert_tick for report in reports]
            return min([self.find_ring_tick(compute_max_lookback_s(spec)), *held_ticks])
        # After a cold start, a wrong clock can have saved ticks that are still far ahead.
        return min(self._progress.get_saved_tick(slot, stream), self._get_past_tick() or MIN_TICK)

    def find_reported_ticks(self, record: SlotRecord, stream: Stream) -> ReportedTicks:
        spec, timing, progress, slot = self._membership.spec, self._membership.timing, self._progress, record.slot
        max_age_s, queued_tick, report_tick = 0.0, MAX_TICK, MAX_TICK
        for lease in record.list_valid_leases():
            report = progress.find_report(lease.writer)
            age_s = self._clock.time - (report.time if report else self._start_time)
            # A writer that stays silent and cannot be replaced must not keep a loss pending.
            if min(age_s, self._clock.time - self._membership.isolation_end_time) < 2 * timing.eviction_timeout_s:
                # Until it has reported, it may hold any tick in memory, or know why it was lost.
                max_age_s, queued_tick = max(max_age_s, age_s), queued_tick if report else MIN_TICK
                if report and slot in report.slots:
                    queued_tick = min(queued_tick, _find_held_tick(report.slots[slot], stream))
                    report_tick = min(report_tick, report.slots[slot].report_tick)
        # A report can be much older than `max_age_s`: it may have waited in a socket, and the observer's clock stands
        # still while this process is paused. Its writer may since have read any tick that the ring held then.
        reported_ring_tick = report_tick - to_ticks(spec.ring_depth_s + timing.progress_interval_s)
        # The margin is for a read that was in flight at the report.
        ring_tick = self.find_ring_tick(max_age_s + timing.progress_interval_s)
        return ReportedTicks(min(ring_tick, floor_to_grid(reported_ring_tick, spec.grid_ticks)), queued_tick)

    def collect_facts(self, record: SlotRecord, stream: Stream) -> LogFacts:
        spec, progress, slot = self._membership.spec, self._progress, record.slot
        expired_tick, queued_tick = self.find_reported_ticks(record, stream)
        current_request = self._requests.find_request(slot, stream)
        indexes = self._history if record.is_rebuilding else ()
        past_requests = [request for index in indexes if (request := index.find_request(slot, stream))]
        requests = [current_request, *past_requests] if current_request else past_requests
        history = [ticks for request in past_requests for ticks in request.ranges]
        slot_spec, is_schedule_outdated = spec.slots_by_id.get(slot), self._is_schedule_outdated(record)
        return LogFacts(
            trimmed_tick=self._table.get_trimmed_tick(slot, stream),
            committed_extents=self._table.extents.list_values(slot, stream),
            committed_losses=self._table.losses.list_losses(slot, stream),
            archived_skips=self._table.archived_skips.list_skipped_ranges((slot, stream)),
            reported_extents=progress.extents[slot, stream],
            reported_losses=self._list_past_losses(slot, stream),
            stored_gap_ranges=progress.stored_gap_ranges.get((slot, stream), []),
            unsavable=self._list_unsavable_ranges(record, current_request) if current_request else [],
            requested=merge_ranges(ticks for request in requests for ticks in request.ranges),
            has_all_requests=slot_spec is not None and stream is not slot_spec.dump_stream and not is_schedule_outdated,
            timely=merge_ranges(ticks for request in requests for ticks in request.timely_ranges),
            expired_tick=expired_tick,
            queued_tick=MIN_TICK if is_schedule_outdated else queued_tick,
            requestable_tick=self.find_requestable_tick(slot, stream),
            history=clip_ranges(history, MIN_TICK, self._get_past_tick() or MAX_TICK) if history else [],
            archived=self._list_archived_ranges(slot, stream).ranges if record.is_rebuilding else [],
        )

    def _list_past_losses(self, slot: SlotId, stream: Stream) -> list[Gap]:
        """Return the reported losses up to this controller's clock. A writer's clock may be ahead of it."""
        losses, present_tick = self._progress.losses[slot, stream], self._get_present_tick()
        if not losses or present_tick is None or losses[-1].end_tick <= present_tick:
            return losses
        return clip_gaps(losses, MIN_TICK, floor_to_grid(present_tick, self._membership.spec.grid_ticks))

    def _is_schedule_outdated(self, record: SlotRecord) -> bool:
        """Return whether one of the slot's writers follows a newer schedule than this controller's, or a proposal.

        Suppose that a run stops while the controller is paused. When it wakes, it can read new reports
        before its watch brings the stop. It would then record the ticks after the stop as lost.
        """
        reports = filter(None, (self._progress.find_report(lease.writer) for lease in record.list_valid_leases()))
        versions = (max(report.message.schedule_version, report.message.proposed_version) for report in reports)
        return any(version > self._requests.schedule.version for version in versions)

    def _list_unsavable_ranges(self, record: SlotRecord, request: LogRequest) -> list[Gap]:
        is_full, min_priority = self._progress.get_state(record.slot) is CaptureState.STORAGE_FULL, Priority.DUMP
        # The writer that reports the full disks need not be the owner, and has a nodeset of its own.
        epoch = self._progress.reports[record.slot].epoch if is_full else None
        leases = (lease for lease in record.leases if epoch is not None and epoch in lease.epochs)
        if lease := next(leases, None):
            members = filter(None, (self._membership.members.get(replica.node) for replica in lease.nodeset))
            reports = filter(None, (member.storage_report for member in members if member.is_serving_storage))
            if sum(report.min_priority <= Priority.DUMP for report in reports) < lease.replica_count:
                min_priority = Priority.ESSENTIAL
        outages = [*self._list_reported_outages(record), *self._list_shortage_gaps(record)]
        return request.list_unsavable_ranges(outages, min_priority, MAX_TICK if is_full else MIN_TICK)

    def _list_reported_outages(self, record: SlotRecord) -> list[Gap]:
        """A new writer takes seconds to detect an outage, so those of all writers count."""
        outages = []
        for lease in record.list_valid_leases():
            report = self._progress.find_current_report(lease.writer)
            if report and (progress := report.slots.get(record.slot)):
                # A standby that lacks capacity explains nothing while another writer has the slot.
                is_leading = progress is self._progress.reports.get(record.slot)
                outages += [gap for gap in progress.outages if is_leading or gap.reason is not GapReason.NO_CAPACITY]
        return outages

    def _list_shortage_gaps(self, record: SlotRecord) -> list[Gap]:
        spec, period = self._membership.spec, (record.shortage_start_tick, record.no_capacity_tick)
        gaps = list_shortage_gaps(*period, to_ticks(spec.ring_depth_s), spec.grid_ticks)
        # This controller hears no writer at all. They may be off, starved, or cut off and losing data to another cause.
        is_unheard = (
            record.owner and record.no_capacity_tick == MAX_TICK and not self._membership.has_exited(record.owner)
        )
        if gaps and (is_unheard or self._has_resumed_process()):
            return [replace(gap, reason=GapReason.CAUSE_UNKNOWN) for gap in gaps]
        return gaps

    def _has_resumed_process(self) -> bool:
        """A readout process that was only silent may have had the capacity, and have been slow or cut off."""
        min_time = self._clock.time - self._membership.spec.ring_depth_s
        members = self._membership.list_members(NodeKind.READOUT)
        return any(member.resume_time is not None and member.resume_time > min_time for member in members)
