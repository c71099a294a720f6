"""Builds the summaries that the run controller polls for."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from runctl.controller.term import TermRouter
from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.health.cell.dump_readiness import DumpReadiness
from runctl.health.cell.headroom import HeadroomRecorder
from runctl.health.cell.losses import LossReporter
from runctl.model.control import ControlRecord
from runctl.model.health import Condition
from runctl.model.identifiers import Address
from runctl.model.live_time import ReadinessSummary
from runctl.model.outcomes import OutcomeTracker
from runctl.model.spec import CELL_KINDS
from runctl.protocol.cells import CellSummary, DaemonState, GetCellSummary
from runctl.protocol.leases import CaptureState
from runctl.reconciliation.schedule_lag import ScheduleLagMonitor
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.live_time import SUMMARY_INTERVAL_S, mark_unknown
from runctl.runs.tables import CONTROL, REBUILD
from runctl.slot_control.logs.settlement import SettlementMonitor
from runctl.slot_control.state.lag import LagEstimator
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

# A slot is `degraded` until it has reported in this term, which an ordinary change of controller need not show.
FIRST_SUMMARY_TIMEOUT_S = 0.6
FIRST_SUMMARY_POLL_INTERVAL_S = 0.02


@dataclass(eq=False)
class SummaryBuilder:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _clock: DetectorClock
    _lag: LagEstimator
    _outcomes: OutcomeTracker
    _settlement: SettlementMonitor
    _headroom: HeadroomRecorder
    _readiness: DumpReadiness
    _schedule_lag: ScheduleLagMonitor
    _router: TermRouter
    _list_conditions: Callable[[], list[Condition]]
    _list_drain_blockers: Callable[[str], list[str]]

    def __post_init__(self) -> None:
        self._losses = LossReporter(self._store, self._table)
        self._start_time = get_monotonic_time()
        self._readiness_time = -math.inf
        # Replaced when the reconcilers start.
        self.list_readmissible_nodes: Callable[[], list[str]] = list
        self.count_tolerated_racks: Callable[[], int | None] = lambda: None
        # Set when something has happened that a command may be waiting for.
        self._urgent = asyncio.Event()
        self._settlement.listeners.append(self._urgent.set)
        for view in (self._store.mirror.get_view(SPEC), self._store.mirror.get_view(DIRECTIVES)):
            view.listeners.append(lambda *_: self._urgent.set())
        self._store.mirror.get_view(CONTROL).listeners.append(self._observe_control)

    async def wait_for_summary(self, request: GetCellSummary, arrival_time: float) -> CellSummary:
        """`request` had reached this host at the monotonic `arrival_time`."""
        slots = self._membership.spec.slots_by_id.keys()
        self._schedule_lag.observe_version(request.schedule_version)
        while (
            get_monotonic_time() < self._start_time + FIRST_SUMMARY_TIMEOUT_S
            and not self._outcomes.has_observed_slots(slots)
        ):
            await asyncio.sleep(FIRST_SUMMARY_POLL_INTERVAL_S)
        if not request.is_first:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._membership.timing.summary_interval_s):
                    await self._urgent.wait()
        self._urgent.clear()
        return self._build_summary(request.send_time, get_monotonic_time() - arrival_time)

    def _observe_control(self, _key: str, old: ControlRecord | None, new: ControlRecord | None) -> None:
        if (old and old.exclusions) != (new and new.exclusions):
            self._urgent.set()

    def _build_summary(self, request_time: float, held_s: float) -> CellSummary:
        mirror, membership, spec = self._store.mirror, self._membership, self._membership.spec
        lag, conditions = self._lag.estimate_lag(spec.slots_by_id), self._list_conditions()
        draining_servers = self._store.directives.draining_servers if self._router.is_complete else ()
        return CellSummary(
            term=self._store.term,
            request_time=request_time,
            held_s=held_s,
            control_revision=mirror.get_view(CONTROL).get_revision(),
            spec_revision=mirror.get_view(SPEC).get_revision(),
            directives_revision=mirror.get_view(DIRECTIVES).get_revision(),
            conditions=conditions,
            loss_conditions=list(self._losses.list_conditions()),
            members=[
                self._describe_member(member) for kind in CELL_KINDS for member in membership.list_home_members(kind)
            ],
            borrowed_slot_counts=self._count_borrowed_slots(),
            readmissible_nodes=self.list_readmissible_nodes(),
            is_silence_conclusive=membership.is_silence_conclusive(),
            has_all_reports=self._progress.reports.keys() >= spec.slots_by_id.keys(),
            is_rebuilding=mirror.get_view(REBUILD).get() is not None
            and any(record.is_rebuilding for record in self._table.records.values()),
            settlements=self._settlement.list_settlements() if self._router.is_complete else [],
            losses=self._losses.list_summaries(),
            drain_blockers={
                name: self._list_drain_blockers(name) if name in spec.servers_by_name else []
                for name in draining_servers
            },
            is_reconciling=self._router.is_complete,
            unreachable_frontends=self._list_unreachable_frontends(),
            bytes_per_s=sum(map(self._progress.get_rate, self._lag.list_reporting_slots(spec.slots_by_id))),
            max_unsaved_age_s=lag.unsaved_age_s,
            min_ring_headroom_s=lag.ring_headroom_s,
            tolerated_rack_loss_count=self.count_tolerated_racks() if membership.is_silence_conclusive() else None,
            lowest_headroom_s=self._headroom.take_lowest_headroom(),
            readiness=self._build_readiness(),
        )

    def _count_borrowed_slots(self) -> dict[str, int]:
        counts: Counter[str] = Counter()
        for member in filter(None, map(self._membership.members.get, self._membership.shares)):
            if self._membership.is_foreign(member.node):
                counts[member.node.server.name] += len(self._table.slots_by_owner.get(member.writer, ()))
        return dict(counts)

    def _describe_member(self, member: Member) -> DaemonState:
        membership = self._membership
        return DaemonState(
            member.node.name,
            member.incarnation,
            member.pid,
            member.is_alive,
            member.is_reachable,
            membership.clock.time - member.last_heartbeat_time,
            membership.is_silence_conclusive(),
            membership.is_in_backoff(member.node.server.name),
            len(self._table.slots_by_owner.get(member.writer, ())),
            member.storage_report,
        )

    def _list_unreachable_frontends(self) -> list[Address]:
        progress, specs, state = self._progress, self._membership.spec.slots_by_id, CaptureState.FRONTEND_UNREACHABLE
        slots = [slot for slot, report in progress.reports.items() if report.state is state and slot in specs]
        return sorted({specs[slot].frontend for slot in slots if progress.get_state(slot) is state})

    def _build_readiness(self) -> ReadinessSummary | None:
        present_tick, now = self._clock.get_confirmed_tick(), get_monotonic_time()
        if present_tick is None or not self._router.is_complete or now - self._readiness_time < SUMMARY_INTERVAL_S / 2:
            return None
        self._readiness_time = now
        summary = self._readiness.build_summary(present_tick)
        return summary if self._membership.is_silence_conclusive() else mark_unknown(summary)
