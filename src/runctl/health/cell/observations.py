"""Feeds the owners' reports and the loss index to the OutcomeTracker.

An owner measures its lag against its own schedule and its front-end's clock, and either can be wrong. So the lag is
also measured here, from the saved ticks, the published schedule and the cluster's clock, and the worse figure applies.
"""

import asyncio
import math
from bisect import bisect_right
from dataclasses import dataclass
from operator import itemgetter

from msgspec import Struct

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.frontend.clock import DetectorClock
from runctl.log.writer import EXACT_LOSS_COUNT
from runctl.model.gaps import Gap, GapReason, list_gap_ranges
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.leases import WriterRole
from runctl.model.outcomes import OVERRUN_HORIZON_S, STALL_TIMEOUT_S, OutcomeTracker, SlotObservation
from runctl.model.spec import SlotSpec
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    clip_ranges,
    intersect_ranges,
    subtract_ranges,
    to_seconds,
)
from runctl.protocol.leases import CaptureState, ReportProgress, SlotProgress
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.work_queue import WorkPriority
from runctl.slot_control.state.lag import LagEstimator
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable

# A slot that keeps up, by its own report and by the previous measurement, is measured at most this often. A skipped
# report only withholds a proof of progress, so it cannot hide a stall.
STEADY_OBSERVATION_INTERVAL_S = 0.4

_REPLACED_ROLES = (WriterRole.OUTGOING, WriterRole.RETIRED)
_get_end_tick = itemgetter(1)


class SlotPosition(Struct, gc=False):
    """A slot's logs at one report."""

    # The oldest requested tick that is not saved, and the monotonic time since which the slot has owed data.
    unsaved_tick: Tick
    due_time: float
    saved_tick_sum: float


@dataclass(eq=False)
class SlotObserver:
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _requests: RequestIndex
    _clock: DetectorClock
    _tracker: OutcomeTracker
    _lag: LagEstimator

    def __post_init__(self) -> None:
        self._positions: dict[SlotId, SlotPosition] = {}
        self._next_times: dict[SlotId, float] = {}
        # The slots that had saved a later tick than the present at their latest report, and that tick.
        self.leading_slots: dict[SlotId, Tick] = {}
        self._progress.listeners.append(self._accept_report)
        self._table.losses.view.listeners.append(self._observe_loss)
        for key, loss in self._table.losses.view.values.items():
            self._observe_loss(key, None, loss)

    def _observe_loss(self, key: str, old: Gap | None, loss: Gap | None) -> None:
        if loss and loss.lost_ticks:
            self._tracker.record_total(parse_log_key(LOSSES, key)[0], loss, old.lost_ticks if old else 0)
        elif loss:
            self._tracker.record_loss(parse_log_key(LOSSES, key)[0], loss)

    def _accept_report(self, message: ReportProgress) -> None:
        """The measurement is most of a report's cost, and a stop waits only for its extents."""
        if self._progress.work.is_postponing:
            self._progress.work.add_item(self._observe_writer, message.writer.node, WorkPriority.FENCES)
        else:
            self._observe_reports(message)

    def _observe_writer(self, node: str) -> None:
        self._observe_reports(self._progress.writer_reports[node].message)

    def _observe_reports(self, message: ReportProgress) -> None:
        now, present_tick = asyncio.get_running_loop().time(), self._clock.get_present_tick()
        # Without the detector time, a slot that saves nothing looks like one that has nothing to save.
        if present_tick is None:
            return
        timing = self._membership.timing
        steady_age_s = 2.5 * timing.flush_interval_s
        for report in message.slots:
            slot = self._membership.spec.slots_by_id.get(report.slot)
            if slot is None or self._progress.reports.get(report.slot) is not report:
                continue
            is_steady = report.state is CaptureState.CAPTURING and report.backlog_s <= steady_age_s
            if is_steady and now < self._next_times.get(report.slot, now):
                continue
            self._next_times[report.slot] = now
            if observation := self._build_observation(slot, report, now, present_tick):
                self._tracker.record_observation(observation, now, timing)
                if (
                    is_steady
                    and observation.unsaved_age_s <= steady_age_s + report.frontend_latency_s
                    and self._lag.has_heard_all_writers(report.slot)
                ):
                    self._next_times[report.slot] = now + STEADY_OBSERVATION_INTERVAL_S

    def _build_observation(
        self, slot: SlotSpec, report: SlotProgress, now: float, present_tick: Tick
    ) -> SlotObservation | None:
        """Return None for an overrun that may not have happened. The slot is then `degraded` for lack of a report."""
        saved_ticks, unsaved_tick, due_tick = self._inspect_logs(slot, present_tick, self._find_resume_tick(report))
        self.leading_slots.pop(slot.slot, None)
        if max(saved_ticks) > present_tick:
            self.leading_slots[slot.slot] = max(saved_ticks)
        # A saved tick has passed, even if the clock has gone back since.
        present_tick = max(present_tick, *saved_ticks)
        due_time = now - to_seconds(present_tick - due_tick) if due_tick <= present_tick else math.inf
        previous = self._positions.get(slot.slot) or SlotPosition(MAX_TICK, math.inf, math.inf)
        # A tick keeps ageing even if every detector clock stops.
        if unsaved_tick == previous.unsaved_tick:
            due_time = min(due_time, previous.due_time)
        saved_tick_sum = sum(saved_ticks)
        self._positions[slot.slot] = SlotPosition(unsaved_tick, due_time, saved_tick_sum)
        has_progressed = unsaved_tick > previous.unsaved_tick
        # Without a known request, the owner may still be saving an alert that has not reached etcd.
        if unsaved_tick == MAX_TICK:
            has_progressed = saved_tick_sum > previous.saved_tick_sum
        measured_age_s = max(0.0, now - due_time)
        # If the cluster clock may be behind, a low age proves nothing, and only `has_progressed` shows capture.
        possible_age_s = to_seconds(present_tick + self._clock.state.get_possible_lag_ticks(now) - due_tick)
        headroom_s = self._membership.spec.ring_depth_s - to_seconds(max(0, present_tick - unsaved_tick))
        # The owner's headroom includes `alert_late` ticks, until it has recorded them with its next flush.
        if report.backlog_s > STALL_TIMEOUT_S / 2:
            headroom_s = min(headroom_s, report.ring_headroom_s)
        is_overstated = self._lag.check_report(self._table.get_record(slot.slot), report.unsaved_age_s, measured_age_s)
        if is_overstated and headroom_s <= OVERRUN_HORIZON_S:
            return None
        # A writer with full headroom lacks the window or the time, so its low age does not show a delayed report.
        is_measuring = report.ring_headroom_s < self._membership.spec.ring_depth_s
        return SlotObservation(
            slot=slot.slot,
            unsaved_age_s=max(measured_age_s, possible_age_s, report.unsaved_age_s),
            ring_headroom_s=headroom_s,
            has_progressed=has_progressed,
            is_readable=report.state is not CaptureState.FRONTEND_UNREACHABLE,
            report_age_s=max(0.0, measured_age_s - report.unsaved_age_s) if is_measuring else 0.0,
            frontend_latency_s=report.frontend_latency_s,
        )

    def _find_resume_tick(self, report: SlotProgress) -> Tick:
        """Return the first tick that the writer has saved under a resumed lease, or MIN_TICK if it has no such lease.

        Its predecessor's last saves were never reported, so until a fence finds them, they look like a stall here.
        The writer has learned them from storage, and its own unsaved age covers the earlier ticks. The hole outlasts
        the lease's replacement, so for any other writer the result is that of the latest replaced, resumed lease.
        """
        leases = self._table.get_record(report.slot).leases
        resumed_epochs = [lease.epochs[1:] for lease in leases if lease.role in _REPLACED_ROLES]
        if any(report.epoch in lease.epochs[1:] for lease in leases):
            resumed_epochs = [range(report.epoch, report.epoch + 1)]
        first_ticks: dict[Epoch, Tick] = {}
        if not resumed_epochs:
            return MIN_TICK
        for log in report.streams:
            for extent in self._progress.extents[report.slot, log.stream]:
                if any(extent.epoch in epochs for epochs in resumed_epochs):
                    first_ticks[extent.epoch] = min(extent.start_tick, first_ticks.get(extent.epoch, MAX_TICK))
        return max(first_ticks.values(), default=MIN_TICK)

    def _inspect_logs(self, slot: SlotSpec, present_tick: Tick, resume_tick: Tick) -> tuple[list[Tick], Tick, Tick]:
        """Return each log's saved tick, the oldest requested tick that is not saved, and the earliest due tick.

        The last two may be MAX_TICK. Data that a wrong clock has placed beyond a hole at `present_tick` is ignored.
        So are the holes before `resume_tick`, except for their reported losses.
        """
        saved_ticks, unsaved_tick, due_tick = [], MAX_TICK, MAX_TICK
        for stream in slot.streams:
            unsaved = self._progress.list_unsaved_ranges(slot.slot, stream)
            request = self._requests.get_request(slot, stream)
            # If the clock has stepped back to before an open run, the hole at `present_tick` is not being filled.
            open_start_tick = request.ranges[-1][0] if request.ranges and request.ranges[-1][1] == MAX_TICK else 0
            index = bisect_right(unsaved, max(present_tick, open_start_tick), hi=len(unsaved) - 1, key=_get_end_tick)
            saved_ticks.append(unsaved[index][0])
            if not request.timely_ranges:
                continue
            unsaved = intersect_ranges(unsaved, request.timely_ranges)
            # A loss counts from when a writer observes it, which can be a ring's depth before its commit.
            if losses := self._progress.losses[slot.slot, stream][-EXACT_LOSS_COUNT:]:
                for tick_range in intersect_ranges(unsaved, lost := list_gap_ranges(losses)):
                    self._tracker.record_loss(slot.slot, Gap(*tick_range, GapReason.RING_OVERRUN))
                unsaved = subtract_ranges(unsaved, lost)
            if unsaved := clip_ranges(unsaved, resume_tick, MAX_TICK):
                unsaved_tick = min(unsaved_tick, unsaved[0][0])
                due_tick = min(due_tick, max(unsaved[0][0], request.find_accepted_tick(unsaved[0][0])))
        return saved_ticks, unsaved_tick, due_tick
