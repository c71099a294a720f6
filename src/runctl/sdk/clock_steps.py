"""Keeps a live follower at the present when the detector clock steps back.

A clock that was an hour ahead leaves the follower's positions an hour in the future, where no ring has data. So those
positions return to the present. If the step back was the error instead, its correction restores them, because the
follower would otherwise read from storage an hour that it has processed already. The checkpoint has each rewind, so
the follower may restart between the two steps.
"""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from runctl.api.schemas.replicas import FirstStartInfo, RewindInfo, SlotShare
from runctl.model.blocks import Block
from runctl.model.followers import MAX_POSITION_LEAD_TICKS, Rewind, UnreadRanges
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, floor_to_grid, merge_ranges, to_seconds, to_ticks

CHECK_INTERVAL_S = 1.0


class ClockStepTracker:
    """`now` is the monotonic time. The wall clock, which may step too, only measures the time across a restart."""

    def __init__(self, now: float) -> None:
        self._start_time = self._check_time = now
        # When each slot's position last advanced.
        self._advance_times: dict[SlotId, float] = {}
        # Their `start_time` is monotonic.
        self._rewinds: dict[SlotId, Rewind] = {}
        # The position at the first start of the process, and the time of that start.
        self._first_start: tuple[Tick, float] | None = None

    def set_first_start(self, first_start: FirstStartInfo | None, now: float) -> None:
        self._first_start = (first_start.tick, now - first_start.age_s) if first_start else None

    def list_rewinds(self, wall_offset_s: float) -> dict[SlotId, RewindInfo]:
        """Return the rewinds for a checkpoint. `wall_offset_s` is the wall time minus the monotonic time."""
        return {
            slot: RewindInfo.model_validate(replace(rewind, start_time=rewind.start_time + wall_offset_s))
            for slot, rewind in self._rewinds.items()
        }

    def restore_rewinds(self, rewinds: Mapping[SlotId, RewindInfo], wall_offset_s: float) -> None:
        for slot, rewind in rewinds.items():
            self._rewinds[slot] = Rewind(rewind.start_tick, rewind.end_tick, rewind.start_time - wall_offset_s)

    def record_blocks(self, unread: UnreadRanges, blocks: list[Block], now: float) -> dict[SlotId, TickRange]:
        """Return, for each slot whose step back has been undone, the unread ticks that were processed before it."""
        processed = {}
        # A slot's last block is the one from its ring.
        for slot, end_tick in {block.slot: block.end_tick for block in blocks}.items():
            if end_tick > unread[slot][-1][0]:
                self._advance_times[slot] = now
            if (rewind := self._rewinds.get(slot)) and end_tick > rewind.end_tick:
                del self._rewinds[slot]
                # This is about 0 if the clock has only run on, and the size of the step back if that was undone.
                lead_s = to_seconds(end_tick - rewind.start_tick) - (now - rewind.start_time)
                if 2 * lead_s > to_seconds(rewind.end_tick - rewind.start_tick):
                    processed[slot] = rewind.start_tick, rewind.end_tick
        return processed

    def rewind_positions(self, unread: UnreadRanges, fetch_share: Callable[[], SlotShare], now: float) -> None:
        """Call this after a successful read. A slot whose own front-end is ahead still advances, and so stays."""
        if now - self._check_time < CHECK_INTERVAL_S:
            return
        self._check_time = now
        self._rewinds = {slot: rewind for slot, rewind in self._rewinds.items() if slot in unread}
        durations_s = {slot: now - self._advance_times.get(slot, self._start_time) for slot in unread}
        idle_slots = [slot for slot, idle_s in durations_s.items() if idle_s >= CHECK_INTERVAL_S]
        if not idle_slots or (share := fetch_share()).present_tick is None:
            return
        for slot in share.unread.keys() & idle_slots:
            position = unread[slot][-1][0]
            if position > share.present_tick + MAX_POSITION_LEAD_TICKS:
                idle_tick = floor_to_grid(share.present_tick - to_ticks(durations_s[slot]), share.grid_ticks)
                start_tick = max(idle_tick, share.unread[slot][0][0])
                if self._first_start and unread[slot] == [(self._first_start[0], MAX_TICK)]:
                    # The slot has delivered nothing, so it starts where a right clock would have placed it.
                    first_tick = share.unread[slot][0][0] - to_ticks(now - self._first_start[1])
                    start_tick = floor_to_grid(max(MIN_TICK, first_tick), share.grid_ticks)
                unread[slot] = merge_ranges([*unread[slot], (start_tick, MAX_TICK)])
                self._rewinds[slot] = Rewind(start_tick, position, now - to_seconds(share.present_tick - start_tick))
