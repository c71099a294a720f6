"""Follows the lowest ring headroom, and records it in an event for each failover."""

import asyncio
import math
from dataclasses import dataclass

from runctl.health.cell.failovers import Failover
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.leases import SlotRecord
from runctl.protocol.leases import ReportProgress
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.state.lag import UNKNOWN_LAG, LagEstimator
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

CHECK_INTERVAL_S = 5.0
_NO_MINIMUM = float("inf"), 0.0


@dataclass(eq=False)
class HeadroomRecorder:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _lag: LagEstimator

    def __post_init__(self) -> None:
        self._min_headroom_s = float("inf")
        self._failover: Failover | None = None
        # Each slot's lowest recent headroom, and when that expires. A standby passes it before its promotion.
        self._recent_minima: dict[SlotId, tuple[float, float]] = {}
        self._table.lease_listeners.append(self._observe_owner)
        self._progress.listeners.append(self._observe_reports)

    async def run(self) -> None:
        membership = self._membership
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            self._include_overdue_slots()
            # By then, a slot that has not recovered has no headroom left.
            if self._failover and membership.clock.time - self._failover.start_time > membership.spec.ring_depth_s:
                self._record_failover(self._failover)

    def _observe_owner(self, old: SlotRecord, new: SlotRecord) -> None:
        if old.owner and new.owner and new.owner not in (old.owner, self._table.planned_owners.get(new.slot)):
            spec = self._membership.spec
            self._failover = self._failover or Failover(self._membership.clock.time, spec.ring_depth_s)
            nodes = filter(None, map(spec.nodes_by_name.get, (old.owner.node, new.owner.node)))
            self._failover.record_move(new.slot, new.epoch, [node.server.name for node in nodes])
            self._failover.is_headroom_known &= self._lag.estimate_lag([new.slot]) != UNKNOWN_LAG
            headroom_s, expiry_time = self._recent_minima.get(new.slot, _NO_MINIMUM)
            if self._membership.clock.time <= expiry_time:
                self._failover.min_ring_headroom_s = min(self._failover.min_ring_headroom_s, headroom_s)
                self._min_headroom_s = min(self._min_headroom_s, headroom_s)

    def _observe_reports(self, message: ReportProgress) -> None:
        now = self._membership.clock.time
        for report in message.slots:
            is_representative = self._progress.reports.get(report.slot) is report
            is_plausible = self._lag.is_plausible(report)
            if not self._lag.is_known(report.slot) or (is_representative and not is_plausible):
                if self._failover and report.slot in self._failover.unfinished_epochs:
                    self._failover.is_headroom_known = False
                continue
            headroom_s, expiry_time = self._recent_minima.get(report.slot, _NO_MINIMUM)
            if is_plausible and (report.ring_headroom_s <= headroom_s or now > expiry_time):
                expiry_time = now + 2 * self._membership.timing.eviction_timeout_s
                self._recent_minima[report.slot] = report.ring_headroom_s, expiry_time
            if is_representative:
                self._min_headroom_s = min(self._min_headroom_s, report.ring_headroom_s)
                if self._failover:
                    self._failover.record_report(report)
        if self._failover and not self._failover.unfinished_epochs:
            self._record_failover(self._failover)

    def _record_failover(self, failover: Failover) -> None:
        self._failover = None
        unfinished = failover.unfinished_epochs
        headroom_s = self._lag.estimate_lag(unfinished).ring_headroom_s if failover.is_headroom_known else None
        message = f"slots {format_slots(failover.slots)} changed owner; "
        if headroom_s is None:
            message += "the lowest headroom is unknown"
        else:
            headroom_s = min(headroom_s, failover.min_ring_headroom_s)
            message += f"lowest reported headroom {headroom_s:.2f} s"
        self._store.record_event(
            "failover",
            message + (f"; slots {format_slots(unfinished)} have not recovered yet" if unfinished else ""),
            slots=tuple(sorted(failover.slots)),
            servers=tuple(sorted(failover.servers)),
            min_ring_headroom_s=headroom_s,
        )

    def take_lowest_headroom(self) -> float | None:
        """Return the lowest headroom since the previous call. It leaves out unknown lags."""
        headroom_s, self._min_headroom_s = self._min_headroom_s, math.inf
        return headroom_s if headroom_s < math.inf else None

    def _include_overdue_slots(self) -> None:
        """A slot whose writers are silent loses headroom that no report shows."""
        if known_slots := list(filter(self._lag.is_known, self._membership.spec.slots_by_id)):
            headroom_s = self._lag.estimate_lag(known_slots).ring_headroom_s
            self._min_headroom_s = min(self._min_headroom_s, math.inf if headroom_s is None else headroom_s)
