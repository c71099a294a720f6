"""Judges each slot by what happens to its requested ticks, whatever the cause. Time is passed in; there is no I/O.

Invariant: a slot has no `degraded` outcome only while an observation proves that, within the stall timeout, it saved
requested ticks, or was readable and had none to save. A missing or late observation therefore never hides a stall.
"""

import math
from bisect import bisect_left
from collections.abc import Mapping, Set
from dataclasses import dataclass, field
from enum import Enum, auto

from msgspec import Struct

from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, Tick, TickRange, clip_ranges, count_ticks, merge_ranges, to_ticks
from runctl.model.timing import Timing

STALL_TIMEOUT_S = 2.0
LOSS_WINDOW_S = 10.0
MAX_LOSS_FRACTION = 0.01
MAX_SMALL_LOSS_TICKS = to_ticks(MAX_LOSS_FRACTION * LOSS_WINDOW_S)
# Headroom is compared between two consecutive intervals of each length. The longer one reveals a slow decrease.
TREND_INTERVALS_S = (2.0, 10.0)
OVERRUN_HORIZON_S = 2.0
# An observed outcome lasts this much longer than its evidence, so that health does not flap.
CLEAR_DELAY_S = 3.0


class SlotOutcome(Enum):
    """Of several that apply to a slot, the first is reported."""

    STALLED = auto()
    UNREPORTED = auto()
    LOSING = auto()
    OVERRUNNING = auto()
    FALLING_BEHIND = auto()
    SMALL_LOSS = auto()


class SlotObservation(Struct, frozen=True, kw_only=True, gc=False):
    """One report of a slot's writer. The figures apply at its arrival, and leave out `alert_late` ticks."""

    slot: SlotId
    # How long the oldest requested tick that is not saved has waited; 0 if there is none.
    unsaved_age_s: float
    # The time until the ring overwrites that tick. It is negative after that.
    ring_headroom_s: float
    # Whether the oldest unsaved tick of the previous observation has been saved, or recorded as a loss.
    has_progressed: bool
    is_readable: bool = True
    # The time that the report took to arrive.
    report_age_s: float = 0.0
    # The part of `unsaved_age_s` that a tick may take to reach the ring.
    frontend_latency_s: float = 0.0


class HeadroomHistory:
    def __init__(self) -> None:
        self._times: list[float] = []
        self._headrooms_s: list[float] = []

    def add_sample(self, now: float, headroom_s: float, noise_s: float) -> None:
        times, headrooms_s = self._times, self._headrooms_s
        # Only a new look-back lowers headroom faster than time passes, and that step is not a trend.
        is_step = times and headrooms_s[-1] - headroom_s > now - times[-1] + noise_s
        expired_count = len(times) if is_step else bisect_left(times, now - 2 * TREND_INTERVALS_S[-1])
        del times[:expired_count], headrooms_s[:expired_count]
        times.append(now)
        headrooms_s.append(headroom_s)

    def predict_headroom(self, horizon_s: float) -> float:
        """Return the headroom after `horizon_s`, if it falls by as much as in the last `horizon_s`."""
        start_index = bisect_left(self._times, self._times[-1] - horizon_s)
        return 2 * self._headrooms_s[-1] - max(self._headrooms_s[start_index:])

    def is_falling(self, noise_s: float) -> bool:
        """Each save raises headroom for a moment, so the maxima and the minima are compared, not single samples."""
        times, headrooms_s = self._times, self._headrooms_s
        if headrooms_s[-1] >= max(headrooms_s) - noise_s:
            return False
        for interval_s in TREND_INTERVALS_S:
            middle_index = bisect_left(times, times[-1] - interval_s)
            earlier = headrooms_s[bisect_left(times, times[-1] - 2 * interval_s) : middle_index]
            later = headrooms_s[middle_index:]
            if earlier and min(max(earlier) - max(later), min(earlier) - min(later)) > noise_s:
                return True
        return False


@dataclass(slots=True)
class _SlotHistory:
    report_time: float = -math.inf
    # The latest time at which the slot is known to have saved, or to have been readable with nothing to save.
    progress_time: float = -math.inf
    headroom: HeadroomHistory = field(default_factory=HeadroomHistory)


class OutcomeTracker:
    """`now` is a monotonic time that includes the caller's own stalls, because the rings advance during them."""

    def __init__(self) -> None:
        self._histories: dict[SlotId, _SlotHistory] = {}
        self._lost_ranges: dict[SlotId, list[TickRange]] = {}
        self._expiry_times: dict[tuple[SlotId, SlotOutcome], float] = {}

    def has_observed_slots(self, slots: Set[SlotId]) -> bool:
        return self._histories.keys() >= slots

    def get_progress_time(self, slot: SlotId) -> float:
        """Return the latest time at which `slot` is known to have saved, or been readable with nothing to save."""
        return history.progress_time if (history := self._histories.get(slot)) else -math.inf

    def list_overrunning_slots(self, now: float) -> set[SlotId]:
        expiry_times = self._expiry_times.items()
        return {slot for (slot, outcome), time in expiry_times if outcome is SlotOutcome.OVERRUNNING and time > now}

    def get_recent_losses(self) -> Mapping[SlotId, list[TickRange]]:
        """Return each slot's lost ranges of about the last LOSS_WINDOW_S. They may overlap."""
        return self._lost_ranges

    def record_observation(self, observation: SlotObservation, now: float, timing: Timing) -> None:
        slot = observation.slot
        history = self._histories.get(slot) or self._histories.setdefault(slot, _SlotHistory())
        previous_time, history.report_time = history.report_time, now - observation.report_age_s
        if observation.is_readable:
            history.progress_time = max(history.progress_time, now - observation.unsaved_age_s)
        if observation.has_progressed:
            # After missed reports, the save may have been at the start of the silence.
            save_time = min(history.report_time, previous_time + timing.progress_interval_s)
            history.progress_time = max(history.progress_time, save_time)
        noise_s = 2.5 * timing.flush_interval_s
        # A report that has waited, as for a paused controller, is evidence only of the time at which it was sent.
        history.headroom.add_sample(now, observation.ring_headroom_s + observation.report_age_s, noise_s)
        if history.report_time - history.progress_time >= derive_stall_timeout(timing):
            self._expiry_times[slot, SlotOutcome.STALLED] = now + CLEAR_DELAY_S
        # A slot that has saved all but its latest ticks is not losing headroom.
        is_current = observation.unsaved_age_s <= noise_s + observation.frontend_latency_s
        if is_current and observation.ring_headroom_s > 2 * OVERRUN_HORIZON_S:
            return
        if history.headroom.predict_headroom(OVERRUN_HORIZON_S) <= 0:
            self._expiry_times[slot, SlotOutcome.OVERRUNNING] = now + CLEAR_DELAY_S
        elif history.headroom.is_falling(noise_s):
            self._expiry_times[slot, SlotOutcome.FALLING_BEHIND] = now + CLEAR_DELAY_S
            # A slot that keeps losing headroom has not recovered.
            for key in self._expiry_times.keys() & {(slot, SlotOutcome.STALLED), (slot, SlotOutcome.OVERRUNNING)}:
                self._expiry_times[key] = now + CLEAR_DELAY_S

    def record_loss(self, slot: SlotId, loss: Gap) -> None:
        """Losses may repeat or overlap. A tick that several streams of `slot` lost counts once."""
        if loss.reason is not GapReason.ALERT_LATE:
            self._lost_ranges.setdefault(slot, []).append((loss.start_tick, loss.end_tick))

    def record_total(self, slot: SlotId, total: Gap, known_ticks: int) -> None:
        """The ticks that `total` has gained since it had `known_ticks` count as one loss at its end."""
        [recent] = clip_gaps([total], Tick(total.end_tick - to_ticks(LOSS_WINDOW_S)), total.end_tick)
        if (tick_count := min(recent.lost_ticks, total.lost_ticks - known_ticks)) > 0:
            self.record_loss(slot, Gap(Tick(total.end_tick - tick_count), total.end_tick, total.reason))

    def assess_slots(
        self, slots: Set[SlotId], now: float, present_tick: Tick | None, timing: Timing
    ) -> dict[SlotId, SlotOutcome]:
        """Return the outcome of each of `slots` that has one."""
        if present_tick is not None:
            self._assess_losses(now, present_tick)
        self._expiry_times = {key: time for key, time in self._expiry_times.items() if time > now}
        overdue_time = now - derive_stall_timeout(timing)
        candidates = [*self._expiry_times, *((slot, SlotOutcome.SMALL_LOSS) for slot in self._lost_ranges)]
        candidates += [(slot, SlotOutcome.UNREPORTED) for slot in slots - self._histories.keys()]
        silent_time = now - 2 * timing.progress_interval_s
        candidates += [
            (slot, SlotOutcome.UNREPORTED if history.report_time < silent_time else SlotOutcome.STALLED)
            for slot, history in self._histories.items()
            if history.progress_time <= overdue_time
        ]
        candidates.sort(key=lambda candidate: candidate[1].value, reverse=True)
        return {slot: outcome for slot, outcome in candidates if slot in slots}

    def _assess_losses(self, now: float, present_tick: Tick) -> None:
        start_tick = Tick(present_tick - to_ticks(LOSS_WINDOW_S))
        self._lost_ranges = {
            slot: recent_ranges
            for slot, ranges in self._lost_ranges.items()
            if (recent_ranges := merge_ranges(clip_ranges(ranges, start_tick, MAX_TICK)))
        }
        for slot, ranges in self._lost_ranges.items():
            if count_ticks(ranges) > MAX_SMALL_LOSS_TICKS:
                self._expiry_times[slot, SlotOutcome.LOSING] = now + CLEAR_DELAY_S


def derive_stall_timeout(timing: Timing) -> float:
    """Return STALL_TIMEOUT_S, or more if reports are too infrequent to prove progress within it."""
    return max(STALL_TIMEOUT_S, 3 * timing.progress_interval_s)
