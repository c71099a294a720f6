"""Joins the cells' evidence of whether a dump would have got every slot."""

from typing import NamedTuple

from runctl.frontend.clock import get_monotonic_time
from runctl.model.identifiers import CellId
from runctl.model.live_time import Finding, LiveState, ReadinessSummary
from runctl.model.ticks import MIN_TICK, Tick, to_seconds
from runctl.protocol.cells import CellSummary
from runctl.reconciliation.cells import CellMonitor
from runctl.runs.live_time import MAX_SUMMARY_GAP_TICKS


class CellEvidence(NamedTuple):
    term: int
    # On the monotonic clock.
    arrival_time: float
    summary: ReadinessSummary


class CellReadiness:
    def __init__(self, cells: CellMonitor) -> None:
        self._cells = cells
        self._latest: dict[CellId, CellEvidence] = {}
        # Those of all summaries since the previous call of `build_summary`.
        self._findings: dict[Finding, None] = {}
        cells.listeners.append(self._observe_summary)

    def build_summary(self, present_tick: Tick) -> ReadinessSummary:
        findings, self._findings, decided_tick = list(self._findings), {}, present_tick
        for cell in self._cells.cell_ids:
            latest = self._latest.get(cell)
            if latest and not _is_overdue(latest):
                decided_tick = min(decided_tick, latest.summary.decided_tick)
                findings += latest.summary.findings
            else:
                findings.append(_build_unknown_finding(latest))
        return ReadinessSummary(decided_tick, findings)

    def _observe_summary(self, cell: CellId, summary: CellSummary) -> None:
        if summary.readiness is None:
            return
        previous = self._latest.get(cell)
        # A new controller proves nothing about the time before its term.
        if previous is None or previous.term != summary.term or _is_overdue(previous):
            self._findings[_build_unknown_finding(previous)] = None
        self._findings |= dict.fromkeys(summary.readiness.findings)
        self._latest[cell] = CellEvidence(summary.term, get_monotonic_time(), summary.readiness)


def _is_overdue(evidence: CellEvidence) -> bool:
    return get_monotonic_time() - evidence.arrival_time > to_seconds(MAX_SUMMARY_GAP_TICKS)


def _build_unknown_finding(latest: CellEvidence | None) -> Finding:
    return Finding(LiveState.UNKNOWN, "", latest.summary.decided_tick if latest else MIN_TICK)
