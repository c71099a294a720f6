"""Decides whether the next report to the controllers may be late.

A writer is steady while it keeps up with the slots that it owns, saves no other, and sees no fault. Its reports then
differ only in the saved ticks, so it defers them as far as its controller allows. It reports at once when that ends.
"""

import math

from runctl.model.leases import WriterRole
from runctl.protocol.leases import CaptureState, ReportProgress
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.core.slot_table import SlotTable

# A backlog of up to this many flush intervals is that of a writer that keeps up.
STEADY_BACKLOG_FLUSH_COUNT = 2.5


def _is_slot_steady(capture: CapturedSlot, max_backlog_s: float) -> bool:
    if capture.state is not CaptureState.CAPTURING or capture.frontend_fault:
        return False
    if capture.lease.role is WriterRole.OWNER:
        return capture.backlog_s <= max_backlog_s
    return not capture.is_saving


class SteadinessMonitor:
    def __init__(self, slots: SlotTable) -> None:
        self._slots = slots
        # It is infinite unless the next report is deferred.
        self._check_time = math.inf

    def choose_deferral(self, report: ReportProgress, max_deferral_s: float, now: float) -> float:
        """Return the `deferral_s` of `report`, which is about to be sent."""
        max_backlog_s = self._get_max_backlog()
        is_steady = (
            max_deferral_s > 0
            and not (report.late_nodes or report.unreachable_nodes or report.bottleneck)
            and all(
                self._slots.captures[progress.slot].lease.role is WriterRole.OWNER
                and progress.backlog_s <= max_backlog_s
                and not any(log.losses for log in progress.streams)
                for progress in report.slots
            )
            and self._are_slots_steady()
        )
        self._check_time = now + self._slots.timing.progress_interval_s if is_steady else math.inf
        return max_deferral_s if is_steady else 0.0

    def end_deferral(self) -> bool:
        """Return whether the next report was deferred."""
        was_deferred, self._check_time = self._check_time < math.inf, math.inf
        return was_deferred

    def take_change(self, now: float) -> bool:
        """Return True, once, if the next report is deferred and the writer is no longer steady."""
        if now < self._check_time:
            return False
        is_steady = self._are_slots_steady()
        self._check_time = now + self._slots.timing.progress_interval_s / 2 if is_steady else math.inf
        return not is_steady

    def _get_max_backlog(self) -> float:
        return STEADY_BACKLOG_FLUSH_COUNT * self._slots.timing.flush_interval_s

    def _are_slots_steady(self) -> bool:
        max_backlog_s = self._get_max_backlog()
        return all(_is_slot_steady(capture, max_backlog_s) for capture in self._slots.captures.values())
