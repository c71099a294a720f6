"""How far the slots lag behind their front-ends, as far as this controller knows.

A writer's report can misstate the lag in both directions, and its figures are then unknown instead of wrong:

- It understates the lag if it waited for a stalled controller, or if the writer lacks a window. The controller's own
  measurement, from the saved ticks and the schedule, is then larger.
- It overstates the lag after a blackout. The new writer counts from the last commit, up to a minute ago, although
  its predecessor saved all but the last seconds. Only the fence reveals that, and the report after the fence still has
  the old peak. A controller that has followed the slot without interruption knows how old its data can be.
"""

import asyncio
import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from runctl.model.identifiers import SlotId
from runctl.model.leases import SlotRecord
from runctl.model.ticks import MAX_TICK
from runctl.protocol.leases import SlotProgress
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex

# Two measurements of one unsaved age agree if they differ by at most this much.
AGE_TOLERANCE_S = 1.0


class Lag(NamedTuple):
    """Both fields are None if the lag is unknown."""

    unsaved_age_s: float | None
    ring_headroom_s: float | None


UNKNOWN_LAG = Lag(None, None)


class ConfirmedReport(NamedTuple):
    """A slot's latest report whose unsaved age the controller's own measurement has confirmed."""

    unsaved_age_s: float
    monotonic_time: float
    observer_time: float


@dataclass(eq=False)
class LagEstimator:
    _membership: Membership
    _progress: ProgressTable
    _requests: RequestIndex

    def __post_init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._confirmed_reports: dict[SlotId, ConfirmedReport] = {}
        # By slot: the latest observer's time at which this controller knew what each of its writers had saved.
        self._informed_times: dict[SlotId, float] = {}

    def list_reporting_slots(self, slots: Collection[SlotId]) -> list[SlotId]:
        """Return those of `slots` whose reported rates are current."""
        overdue_time = self._membership.clock.time - self._membership.timing.eviction_timeout_s / 2
        return [slot for slot in slots if self._progress.report_times.get(slot, overdue_time) > overdue_time]

    def check_report(self, record: SlotRecord, reported_age_s: float, measured_age_s: float) -> bool:
        """Compare a slot's new report with the controller's measurement. Return whether it may overstate the lag."""
        now, previous = self._get_time(), self._confirmed_reports.get(record.slot)
        if self.has_heard_all_writers(record.slot) or all(
            self._progress.find_current_report(lease.writer) for lease in record.leases
        ):
            self._informed_times[record.slot] = self._membership.clock.time
        max_age_s = measured_age_s if self.has_heard_all_writers(record.slot) else 0.0
        if previous and previous.observer_time > self._membership.visibility.interruption_time:
            max_age_s = max(max_age_s, previous.unsaved_age_s + now - previous.monotonic_time)
        is_overstated = reported_age_s > max_age_s + AGE_TOLERANCE_S
        if not is_overstated and reported_age_s >= measured_age_s - AGE_TOLERANCE_S:
            age_s = max(reported_age_s, measured_age_s)
            self._confirmed_reports[record.slot] = ConfirmedReport(age_s, now, self._membership.clock.time)
        elif previous and now - previous.monotonic_time > AGE_TOLERANCE_S:
            # A brief disagreement is normal: writers learn of each other's saves before the controller does.
            del self._confirmed_reports[record.slot]
        return is_overstated

    def has_heard_all_writers(self, slot: SlotId) -> bool:
        """If not, a hole in the log of `slot` may hold what a writer saved before it failed, until the fence tells."""
        return self._informed_times.get(slot, -math.inf) > self._membership.visibility.interruption_time

    def is_known(self, slot: SlotId) -> bool:
        """Return whether a recent report of `slot` was confirmed, and a later one would have been heard."""
        if (report := self._confirmed_reports.get(slot)) is None:
            return False
        elapsed_s = self._get_time() - report.monotonic_time
        if elapsed_s <= AGE_TOLERANCE_S:
            return True
        stall_s = elapsed_s - (self._membership.clock.time - report.observer_time)
        return stall_s <= AGE_TOLERANCE_S and report.observer_time > self._membership.visibility.interruption_time

    def is_plausible(self, report: SlotProgress) -> bool:
        """Return whether the slot's confirmed unsaved age can have grown to that of `report`."""
        if (confirmed := self._confirmed_reports.get(report.slot)) is None:
            return False
        elapsed_s = self._get_time() - confirmed.monotonic_time
        return report.unsaved_age_s <= confirmed.unsaved_age_s + elapsed_s + AGE_TOLERANCE_S

    def estimate_lag(self, slots: Collection[SlotId]) -> Lag:
        """Return the worst unsaved age and ring headroom of `slots`. While a report is overdue, both get worse."""
        progress, now = self._progress, self._membership.clock.time
        # An excluded slot may have no writer, and its last report would then lose headroom without end.
        if self._requests.schedule.exclusions:
            slots = self._omit_excluded_slots(slots)
        reports = list(filter(None, map(progress.reports.get, slots)))
        ages_s = [report.unsaved_age_s for report in reports]
        headrooms_s = [report.ring_headroom_s for report in reports]
        if self._requests.schedule.windows:
            if not all(map(self.is_known, slots)) or not all(map(self.is_plausible, reports)):
                return UNKNOWN_LAG
            report_times, overdue_time = progress.report_times, now - 2 * self._membership.timing.progress_interval_s
            for report in [report for report in reports if report_times[report.slot] < overdue_time]:
                report_age_s = now - report_times[report.slot]
                ages_s.append(report.unsaved_age_s + report_age_s)
                headrooms_s.append(max(0.0, report.ring_headroom_s - report_age_s))
        return Lag(max(ages_s, default=0.0), min(headrooms_s, default=self._membership.spec.ring_depth_s))

    def _omit_excluded_slots(self, slots: Collection[SlotId]) -> set[SlotId]:
        schedule, included_slots = self._requests.schedule, set(slots)
        has_dump = any(window.is_dump for window in schedule.windows)
        for exclusion in schedule.exclusions:
            if exclusion.stop_tick == MAX_TICK and (exclusion.applies_to_dumps or not has_dump):
                included_slots = included_slots - exclusion.slots
        return included_slots
