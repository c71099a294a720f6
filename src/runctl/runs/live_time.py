"""Decides the supernova live state of each tick from periodic summaries. Ticks are passed in; there is no I/O.

Invariant: a tick is live only if every source has proven that, and a decision is never revised. So each tick waits for
the slowest source. For example, a trigger that hangs at tick T looks as it always does until its lag limit has passed.
Its summaries keep `decided_tick` at T meanwhile, and if the controller fails then, those ticks stay unknown.
"""

from collections.abc import Sequence

from runctl.model.live_time import Finding, LiveSegment, LiveState, ReadinessSummary, build_segment
from runctl.model.ticks import MAX_TICK, Tick, resolve_overlaps, to_ticks
from runctl.runs.live_time_subjects import merge_subjects

SUMMARY_INTERVAL_S = 0.5
# A summary describes the present, so it says nothing about a longer interval than this since the previous one.
MAX_SUMMARY_GAP_TICKS = to_ticks(2.0)
# These follow from etcd's records, and not from what the controller hears.
CONFIGURED_STATES = (LiveState.FOLLOWER_IDLE, LiveState.SLOTS_EXCLUDED, LiveState.UNWATCHED)
_PRECEDENCE = {state: index for index, state in enumerate(LiveState)}


class LiveTimeTracker:
    def __init__(self, start_tick: Tick) -> None:
        self._previous_tick = self._decided_tick = start_tick
        # Closed findings that end after `_decided_tick`.
        self._findings: list[Finding] = []

    def add_summaries(self, present_tick: Tick, summaries: Sequence[ReadinessSummary]) -> list[LiveSegment]:
        """Return the segments that are now decided, in tick order."""
        previous_tick, self._previous_tick = self._previous_tick, present_tick
        if abs(present_tick - previous_tick) > MAX_SUMMARY_GAP_TICKS:
            # The caller was paused or the clock has stepped. After a pause every slot looks stalled, and is not.
            self._findings.append(Finding(LiveState.UNKNOWN, "", self._decided_tick, present_tick))
            segments = self._decide_ticks(present_tick)
            self._decided_tick, self._findings = present_tick, []
            return segments
        for summary in summaries:
            for finding in summary.findings:
                if finding.end_tick == MAX_TICK:
                    start_tick = min(finding.start_tick, previous_tick)
                    finding = Finding(finding.state, finding.subject, start_tick, present_tick)
                self._findings.append(finding)
        return self._decide_ticks(min(present_tick, *(summary.decided_tick for summary in summaries)))

    def _decide_ticks(self, end_tick: Tick) -> list[LiveSegment]:
        start_tick = self._decided_tick
        findings = sorted(self._findings, key=lambda finding: _PRECEDENCE[finding.state])
        findings.append(Finding(LiveState.LIVE, "", start_tick, end_tick))
        ranges = [(max(finding.start_tick, start_tick), min(finding.end_tick, end_tick)) for finding in findings]
        self._decided_tick = max(start_tick, end_tick)
        self._findings = [finding for finding in self._findings if finding.end_tick > self._decided_tick]
        segments = []
        for part_start_tick, part_end_tick, index in resolve_overlaps(ranges):
            state = findings[index].state
            subject = merge_subjects(
                finding.subject
                for finding in findings
                if finding.state is state and finding.start_tick < part_end_tick and part_start_tick < finding.end_tick
            )
            segments.append(build_segment(state, part_start_tick, part_end_tick, subject))
        return segments


def mark_unknown(summary: ReadinessSummary) -> ReadinessSummary:
    """For a controller that is cut off or starved: slots and followers that look failed to it may be working."""
    findings = [
        finding
        if finding.state in CONFIGURED_STATES
        else Finding(LiveState.UNKNOWN, "", finding.start_tick, finding.end_tick)
        for finding in summary.findings
    ]
    return summary._replace(findings=findings)
