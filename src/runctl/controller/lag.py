"""How far the slots lag behind their front-ends, according to their latest reports."""

from collections.abc import Collection
from dataclasses import dataclass

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.model.identifiers import SlotId


@dataclass(eq=False)
class LagEstimator:
    _membership: Membership
    _progress: ProgressTable
    _requests: RequestIndex

    def list_reporting_slots(self, slots: Collection[SlotId]) -> list[SlotId]:
        """Return those of `slots` whose reported rates are current."""
        overdue_time = self._membership.clock.time - self._membership.timing.eviction_timeout_s / 2
        return [slot for slot in slots if self._progress.report_times.get(slot, overdue_time) > overdue_time]

    def estimate_lag(self, slots: Collection[SlotId]) -> tuple[float, float]:
        """Return the worst unsaved age and ring headroom of `slots`. While a report is overdue, both get worse."""
        progress, now = self._progress, self._membership.clock.time
        reports = list(filter(None, map(progress.reports.get, slots)))
        ages_s = [report.unsaved_age_s for report in reports]
        headrooms_s = [report.ring_headroom_s for report in reports]
        if self._requests.schedule.windows:
            report_times, overdue_time = progress.report_times, now - 2 * self._membership.timing.progress_interval_s
            for report in [report for report in reports if report_times[report.slot] < overdue_time]:
                report_age_s = now - report_times[report.slot]
                ages_s.append(report.unsaved_age_s + report_age_s)
                headrooms_s.append(max(0.0, report.ring_headroom_s - report_age_s))
        return max(ages_s, default=0.0), min(headrooms_s, default=self._membership.spec.ring_depth_s)
