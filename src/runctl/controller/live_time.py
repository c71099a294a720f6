"""Records supernova live time. It reads only summaries, and time that it does not record stays unknown."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from runctl.controller.servers.membership import Membership
from runctl.controller.term_store import TermStore
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.live_time import Finding, LiveSegment, LiveState, ReadinessSummary
from runctl.model.ticks import MAX_TICK, Tick
from runctl.node.signals import Signal
from runctl.runs.live_time import SUMMARY_INTERVAL_S, LiveTimeTracker
from runctl.runs.live_time_records import DAY_TICKS, LIVE_TIME, clip_segments, extend_record, get_day_start

# These follow from etcd's records, and not from what the controller hears.
CONFIGURED_STATES = (LiveState.FOLLOWER_IDLE, LiveState.SLOTS_EXCLUDED, LiveState.UNWATCHED)


@dataclass(eq=False)
class LiveTimeRecorder:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock
    # Each is given the present tick.
    _summary_sources: Sequence[Callable[[Tick], ReadinessSummary]]

    def __post_init__(self) -> None:
        self._uncommitted: list[LiveSegment] = []
        self._decided = Signal()

    async def run(self) -> None:
        """A commit that waits for etcd must not interrupt the summaries."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._commit_segments())
            await self._decide_segments()

    async def _decide_segments(self) -> None:
        tracker = None
        while True:
            if (present_tick := self._clock.get_confirmed_tick()) is not None:
                tracker = tracker or LiveTimeTracker(present_tick)
                segments = tracker.add_summaries(present_tick, self._collect_summaries(present_tick))
                # Unknown time needs no record. After a step of the clock, it could span thousands of days.
                self._uncommitted = [
                    segment
                    for segment in extend_record(self._uncommitted, segments)
                    if segment.tick_counts.keys() != {LiveState.UNKNOWN}
                ]
                self._decided.notify()
            await asyncio.sleep(SUMMARY_INTERVAL_S)

    def _collect_summaries(self, present_tick: Tick) -> list[ReadinessSummary]:
        summaries = [build_summary(present_tick) for build_summary in self._summary_sources]
        if self._membership.is_silence_conclusive():
            return summaries
        # This controller is cut off or starved, so slots and followers that look failed may be working.
        return [summary._replace(findings=list(map(_mark_unknown, summary.findings))) for summary in summaries]

    async def _commit_segments(self) -> None:
        while True:
            await self._decided.wait()
            with contextlib.suppress(StoreUnavailableError):
                if self._uncommitted:
                    await self._commit_oldest_day()

    async def _commit_oldest_day(self) -> None:
        day_start_tick = get_day_start(self._uncommitted[0].start_tick)
        (entry,) = (await self._store.etcd.get_keys([LIVE_TIME.build_key(day_start_tick)])).entries
        segments = clip_segments(self._uncommitted, day_start_tick, Tick(day_start_tick + DAY_TICKS))
        record = extend_record(LIVE_TIME.decode(entry.value) if entry.value else [], segments)
        transaction = Transaction({entry.key: entry.revision}, {entry.key: LIVE_TIME.encode(record)})
        # While etcd is slow this commit is always in flight, so it must not occupy one of the few concurrent batches.
        if (await self._store.commit(transaction)).outcome is Outcome.APPLIED:
            self._uncommitted = clip_segments(self._uncommitted, segments[-1].end_tick, MAX_TICK)


def _mark_unknown(finding: Finding) -> Finding:
    if finding.state in CONFIGURED_STATES:
        return finding
    return Finding(LiveState.UNKNOWN, "", finding.start_tick, finding.end_tick)
