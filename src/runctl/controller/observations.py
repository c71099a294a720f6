"""Feeds the owners' reports and the loss index to the OutcomeTracker.

An owner measures its lag against its own schedule and its front-end's clock, and either can be wrong. So the lag is
also measured here, from the saved ticks, the published schedule and the cluster's clock, and the worse figure applies.
"""

import asyncio
import math
from typing import NamedTuple

from runctl.controller.backfill import list_pending_ranges
from runctl.controller.context import ActiveContext
from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.model.gaps import Gap
from runctl.model.identifiers import FRONTEND_STREAMS, SlotId, Stream
from runctl.model.outcomes import STALL_TIMEOUT_S, OutcomeTracker, SlotObservation
from runctl.model.schedule import Schedule, compute_requested_ranges, list_timely_ranges
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK, Tick, TickRange, intersect_ranges, to_seconds, to_ticks
from runctl.protocol.leases import CaptureState, SlotProgress


class LogPosition(NamedTuple):
    """A slot's logs at one report."""

    # The oldest requested tick that is not saved, and the monotonic time since which the slot has owed data.
    unsaved_tick: Tick
    due_time: float
    saved_tick_sum: float


class RequestIndex:
    """The ticks that one schedule requests in time. Slots with the same requests share one computation."""

    def __init__(self, schedule: Schedule, spec: ClusterSpec) -> None:
        self.schedule = schedule
        self._spec = spec
        self._ranges: dict[tuple[object, ...], dict[Stream, list[TickRange]]] = {}

    def get_requested_ranges(self, slot: SlotSpec) -> dict[Stream, list[TickRange]]:
        """Streams without requested ticks are omitted."""
        key = (slot.module, slot.streams, *[slot.slot in exclusion.slots for exclusion in self.schedule.exclusions])
        if key not in self._ranges:
            self._ranges[key] = {
                stream: ranges for stream in slot.streams if (ranges := self._compute_timely_ranges(slot, stream))
            }
        return self._ranges[key]

    def find_due_tick(self, slot: SlotSpec, stream: Stream, tick: Tick) -> Tick:
        """Return when the requested `tick` began to wait: it existed, and a window that holds it was accepted."""
        accepted_ticks = [
            window.accepted_tick
            for window in self.schedule.windows
            if window.start_tick <= tick < window.stop_tick and window.covers_stream(slot, stream)
        ]
        return max(tick, min(accepted_ticks))

    def _compute_timely_ranges(self, slot: SlotSpec, stream: Stream) -> list[TickRange]:
        windows = [window for window in self.schedule.windows if window.covers_stream(slot, stream)]
        timely_ranges = list_timely_ranges(windows, to_ticks(self._spec.ring_depth_s), self._spec.grid_ticks)
        return intersect_ranges(compute_requested_ranges(self.schedule, slot, stream), timely_ranges)


class SlotObserver:
    def __init__(self, context: ActiveContext, tracker: OutcomeTracker) -> None:
        self._context = context
        self._tracker = tracker
        self._requests = RequestIndex(Schedule(), context.spec)
        self._positions: dict[SlotId, LogPosition] = {}
        context.progress.listeners.append(self._observe_reports)
        context.losses.view.listeners.append(self._observe_loss)
        for key, loss in context.losses.view.values.items():
            self._observe_loss(key, None, loss)

    def _observe_loss(self, key: str, _old: Gap | None, loss: Gap | None) -> None:
        slot, stream = parse_log_key(LOSSES, key)
        if loss and stream in FRONTEND_STREAMS:
            self._tracker.record_loss(slot, loss)

    def _observe_reports(self, reports: list[SlotProgress]) -> None:
        context = self._context
        if context.schedule and context.schedule is not self._requests.schedule:
            self._requests = RequestIndex(context.schedule, context.spec)
        now, present_tick = asyncio.get_running_loop().time(), context.clock.get_present_tick()
        # Without the detector time, a slot that saves nothing looks like one that has nothing to save.
        if present_tick is None:
            return
        for report in reports:
            slot = context.spec.slots_by_id.get(report.slot)
            # Until its takeover ends, an owner reports the start of the open segment as its saved tick.
            is_saved_tick_known = report.state is not CaptureState.RECOVERING or report.slot in self._positions
            if slot and is_saved_tick_known and context.progress.reports[report.slot] is report:
                observation = self._build_observation(slot, report, now, present_tick)
                self._tracker.record_observation(observation, now, context.timing)

    def _build_observation(
        self, slot: SlotSpec, report: SlotProgress, now: float, present_tick: Tick
    ) -> SlotObservation:
        # A saved tick has passed, even if the clock has gone back since.
        present_tick = max([present_tick, *[stream.saved_tick for stream in report.streams]])
        unsaved_tick, due_tick = self._find_oldest_unsaved_tick(slot, report)
        due_time = now - to_seconds(present_tick - due_tick) if due_tick <= present_tick else math.inf
        previous = self._positions.get(slot.slot, LogPosition(MAX_TICK, math.inf, math.inf))
        # A tick keeps ageing even if every detector clock stops.
        if unsaved_tick == previous.unsaved_tick:
            due_time = min(due_time, previous.due_time)
        saved_tick_sum = sum([stream.saved_tick for stream in report.streams])
        self._positions[slot.slot] = LogPosition(unsaved_tick, due_time, saved_tick_sum)
        has_progressed = unsaved_tick > previous.unsaved_tick
        # Without a known request, the owner may still be saving an alert that has not reached etcd.
        if unsaved_tick == MAX_TICK:
            has_progressed = saved_tick_sum > previous.saved_tick_sum
        measured_age_s = max(0.0, now - due_time)
        headroom_s = self._context.spec.ring_depth_s - to_seconds(max(0, present_tick - unsaved_tick))
        # The owner's headroom includes `alert_late` ticks, until it has recorded them with its next flush.
        if report.unsaved_age_s > STALL_TIMEOUT_S / 2:
            headroom_s = min(headroom_s, report.ring_headroom_s)
        return SlotObservation(
            slot=slot.slot,
            unsaved_age_s=max(measured_age_s, report.unsaved_age_s),
            ring_headroom_s=headroom_s,
            has_progressed=has_progressed,
            is_readable=report.state is not CaptureState.FRONTEND_UNREACHABLE,
            report_age_s=max(0.0, measured_age_s - report.unsaved_age_s),
        )

    def _find_oldest_unsaved_tick(self, slot: SlotSpec, report: SlotProgress) -> tuple[Tick, Tick]:
        """Return the oldest requested tick that is not saved, and the earliest due tick. Both may be MAX_TICK."""
        context, unsaved_tick, due_tick = self._context, MAX_TICK, MAX_TICK
        # The saved ticks leave out a spool, so only the owner's figures describe it.
        if report.state is CaptureState.SPOOLING:
            return unsaved_tick, due_tick
        for stream, requested in self._requests.get_requested_ranges(slot).items():
            saved_tick = context.progress.get_saved_tick(slot.slot, stream)
            unsaved_ranges = [*list_pending_ranges(context, slot.slot, stream), (saved_tick, MAX_TICK)]
            ticks = [
                max(start_tick, unsaved_start_tick)
                for unsaved_start_tick, unsaved_end_tick in unsaved_ranges
                for start_tick, end_tick in requested
                if start_tick < unsaved_end_tick and unsaved_start_tick < end_tick
            ]
            if ticks:
                unsaved_tick = min(unsaved_tick, *ticks)
                due_tick = min(due_tick, self._requests.find_due_tick(slot, stream, min(ticks)))
        return unsaved_tick, due_tick
