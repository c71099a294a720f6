"""Keeps a live follower at the present when the detector clock steps back.

A clock that was an hour ahead leaves the follower's positions an hour in the future, where no ring has data. So those
positions return to the present. If the step back was the error instead, its correction restores them, because the
follower would otherwise read from storage an hour that it has processed already.
"""

from collections.abc import Callable
from typing import NamedTuple

from runctl.api.schemas.replicas import SlotShare
from runctl.model.blocks import Block
from runctl.model.followers import MAX_POSITION_LEAD_TICKS, UnreadRanges
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, TickRange, floor_to_grid, merge_ranges, to_seconds, to_ticks

CHECK_INTERVAL_S = 1.0


class _Rewind(NamedTuple):
    repeated_range: TickRange
    # Before this monotonic time, only a step forward can bring the clock to the end of `repeated_range`.
    min_end_time: float


class ClockStepTracker:
    def __init__(self, now: float) -> None:
        self._start_time = self._check_time = now
        # When each slot's position last advanced.
        self._advance_times: dict[SlotId, float] = {}
        self._rewinds: dict[SlotId, _Rewind] = {}

    def record_blocks(self, unread: UnreadRanges, blocks: list[Block], now: float) -> dict[SlotId, TickRange]:
        """Return, for each slot whose step back has been undone, the unread ticks that were processed before it."""
        processed = {}
        for block in blocks:
            if block.end_tick > unread[block.slot][-1][0]:
                self._advance_times[block.slot] = now
            if (rewind := self._rewinds.get(block.slot)) and block.end_tick > rewind.repeated_range[1]:
                del self._rewinds[block.slot]
                if now < rewind.min_end_time:
                    processed[block.slot] = rewind.repeated_range
        return processed

    def rewind_positions(self, unread: UnreadRanges, fetch_share: Callable[[], SlotShare], now: float) -> None:
        """Call this after a successful read. A slot whose own front-end is ahead still advances, and so stays."""
        if now - self._check_time < CHECK_INTERVAL_S:
            return
        self._check_time = now
        durations_s = {slot: now - self._advance_times.get(slot, self._start_time) for slot in unread}
        idle_slots = [slot for slot, idle_s in durations_s.items() if idle_s >= CHECK_INTERVAL_S]
        if not idle_slots or (share := fetch_share()).present_tick is None:
            return
        for slot in share.unread.keys() & idle_slots:
            position = unread[slot][-1][0]
            if (excess_ticks := position - share.present_tick - MAX_POSITION_LEAD_TICKS) > 0:
                idle_tick = floor_to_grid(share.present_tick - to_ticks(durations_s[slot]), share.grid_ticks)
                start_tick = max(idle_tick, share.unread[slot][0][0])
                unread[slot] = merge_ranges([*unread[slot], (start_tick, MAX_TICK)])
                self._rewinds[slot] = _Rewind((start_tick, position), now + to_seconds(excess_ticks))
