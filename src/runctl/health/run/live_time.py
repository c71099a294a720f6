"""Records supernova live time. It reads only summaries, and time that it does not record stays unknown."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from runctl.frontend.clock import DetectorClock
from runctl.model.live_time import LiveSegment, ReadinessSummary
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.reconciliation.periodic_records import RecordUpdate
from runctl.reconciliation.servers.membership import Membership
from runctl.runs.live_time import SUMMARY_INTERVAL_S, LiveTimeTracker, mark_unknown
from runctl.runs.live_time_records import DAY_TICKS, LIVE_TIME, clip_segments, extend_record, get_day_start


@dataclass(eq=False)
class LiveTimeRecorder:
    _membership: Membership
    _clock: DetectorClock
    # Each is given the present tick.
    _summary_sources: Sequence[Callable[[Tick], ReadinessSummary]]

    def __post_init__(self) -> None:
        self._tracker: LiveTimeTracker | None = None
        self._uncommitted: list[LiveSegment] = []
        # What is stored from this tick on was recorded under a clock that was ahead.
        self._future_tick = MAX_TICK

    async def run(self) -> None:
        """Decide segments. PeriodicCommitter stores them, so a commit that waits for etcd delays no summary."""
        while True:
            self.decide_segments()
            await asyncio.sleep(SUMMARY_INTERVAL_S)

    def decide_segments(self) -> None:
        if (present_tick := self._clock.get_confirmed_tick()) is None:
            return
        self._tracker = self._tracker or LiveTimeTracker(present_tick)
        segments = self._tracker.add_summaries(present_tick, self._collect_summaries(present_tick))
        # The wall clock must agree, or a cluster clock that is an hour behind would erase a true hour.
        future_tick = max(present_tick, self._clock.get_wall_tick())
        self._future_tick = min(self._future_tick, future_tick)
        self._uncommitted = clip_segments(self._uncommitted, MIN_TICK, future_tick)
        # Unknown time needs no record. After a step of the clock, it could span thousands of days.
        self._uncommitted = [
            segment for segment in extend_record(self._uncommitted, segments) if not segment.is_unknown
        ]

    def _collect_summaries(self, present_tick: Tick) -> list[ReadinessSummary]:
        summaries = [build_summary(present_tick) for build_summary in self._summary_sources]
        return summaries if self._membership.is_silence_conclusive() else list(map(mark_unknown, summaries))

    def list_keys(self) -> list[str]:
        """Return the key of the oldest day that has uncommitted segments."""
        return [LIVE_TIME.build_key(get_day_start(segment.start_tick)) for segment in self._uncommitted[:1]]

    def build_update(self, values: Mapping[str, bytes | None]) -> RecordUpdate | None:
        keys = self.list_keys()
        # The first segment may have been decided while the keys were being read.
        if not keys or keys[0] not in values:
            return None
        day_start_tick, stored_value = get_day_start(self._uncommitted[0].start_tick), values[keys[0]]
        segments = clip_segments(self._uncommitted, day_start_tick, Tick(day_start_tick + DAY_TICKS))
        stored = clip_segments(LIVE_TIME.decode(stored_value) if stored_value else [], MIN_TICK, self._future_tick)
        record = extend_record(stored, segments)
        return RecordUpdate({keys[0]: LIVE_TIME.encode(record)}, partial(self._discard_segments, segments[-1].end_tick))

    def _discard_segments(self, committed_tick: Tick) -> None:
        self._uncommitted = clip_segments(self._uncommitted, committed_tick, MAX_TICK)
        self._future_tick = MAX_TICK
