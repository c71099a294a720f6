"""Turns one stream's frames into fragments and gaps. It reads no clock.

Invariant: each frame is either appended exactly once, in the order of ticks, to the fragment that has its first tick,
or counted as refused. A continuous stream's frame covers `frame_ticks`, and every tick that no frame covers is a gap.
A self-triggered stream's frame covers one tick, and the other ticks are empty fragments unless they are marked as lost.
"""

import heapq
from bisect import bisect_right

from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, clip_ranges, floor_to_grid, merge_ranges, to_ticks
from runctl.ring.layout import Counter
from runctl.ring.producer import RingProducer

# Larger fragments save no CPU time.
FRAGMENT_BYTES = 2**20
# Frames that follow a missing one wait in memory until they amount to this, or until the latency has passed.
REORDER_BYTES = 2**21
# A frame further ahead of the clock has a wrong timestamp.
MAX_LEAD_TICKS = to_ticks(0.5)
MAX_REMEMBERED_GAP_COUNT = 4096
# A stall is not filled with empty fragments for longer than this.
MAX_QUIET_TICKS = to_ticks(60)


class StreamWriter:
    def __init__(
        self,
        producer: RingProducer,
        frame_ticks: int | None,
        present_tick: Tick,
        latency_ticks: int,
        fragment_ticks: int = MAX_TICK,
    ) -> None:
        """`frame_ticks` is None for a self-triggered stream. A fragment's frames start within `fragment_ticks`."""
        self.producer, self._fragment_ticks = producer, fragment_ticks
        self._is_continuous, self._frame_ticks = frame_ticks is not None, frame_ticks or 1
        self._grid_ticks, self._latency_ticks = producer.ring.geometry.grid_ticks, latency_ticks
        self._fragment_bytes = min(FRAGMENT_BYTES, producer.max_payload_bytes // 4)
        self._max_pending_bytes = REORDER_BYTES if self._is_continuous else producer.max_payload_bytes
        producer.record_frame_ticks(self._frame_ticks)
        if not producer.sealed_tick:
            producer.seal_ticks(present_tick - latency_ticks)
        # The fragment that is being built covers [_start_tick, _end_tick), and every earlier tick is sealed.
        self._start_tick: int = producer.sealed_tick
        self._end_tick: int = producer.sealed_tick
        # A heap of the first tick, the data and the frame count of the frames that cannot be appended yet.
        self._pending: list[tuple[int, bytes, int]] = []
        self._pending_bytes = 0
        self._recent_gaps: list[tuple[int, int]] = [(MIN_TICK, self._end_tick)]
        self._losses: list[TickRange] = []
        # Nothing has received the frames from before this start.
        self.mark_loss(MIN_TICK, present_tick)

    def write_frames(self, tick: int, data: memoryview, frame_count: int, present_tick: Tick) -> bool:
        """`data` holds consecutive frames of equal size. Return False if one of them is refused at once."""
        if len(data) // frame_count > self.producer.max_payload_bytes:
            self.producer.increase_counter(Counter.OVERSIZED_FRAMES, frame_count)
            self.mark_loss(tick, tick + 1)
            return False
        early_count = min(frame_count, frame_count - 1 - (present_tick + MAX_LEAD_TICKS - tick) // self._frame_ticks)
        if early_count > 0 or tick < self._end_tick:
            self.producer.record_refused_lead(tick - present_tick)
        if early_count > 0:
            self.producer.increase_counter(Counter.EARLY_FRAMES, early_count)
            if count := frame_count - early_count:
                self.write_frames(tick, data[: len(data) // frame_count * count], count, present_tick)
            return False
        is_accepted = tick >= self._end_tick
        if not is_accepted or (self._is_continuous and tick == self._end_tick):
            self._append_frames(tick, data, frame_count)
        else:
            heapq.heappush(self._pending, (tick, bytes(data), frame_count))
            self._pending_bytes += len(data)
        self._release_frames(MIN_TICK)
        return is_accepted

    def mark_loss(self, start_tick: int, end_tick: int) -> None:
        """Frames may be missing in this range, so its ticks that have no frame and are not sealed become gaps."""
        if not self._is_continuous:
            losses = [*self._losses, (Tick(start_tick), Tick(end_tick))]
            self._losses = merge_ranges(clip_ranges(losses, Tick(self._end_tick), MAX_TICK))

    def compute_due_tick(self, present_tick: Tick) -> Tick:
        return floor_to_grid(present_tick - self._latency_ticks, self._grid_ticks)

    def seal_due_ticks(self, present_tick: Tick) -> None:
        """Publish every grid interval that ended at least the latency before `present_tick`."""
        due_tick = self.compute_due_tick(present_tick)
        self._release_frames(due_tick)
        self._fill_ticks(due_tick, self._pending[0][0] if self._pending else MAX_TICK)
        self._release_frames(due_tick)

    def close(self) -> None:
        """Publish every accepted frame."""
        self._release_frames(MAX_TICK)
        self._end_fragment()
        self.producer.close()

    def _release_frames(self, due_tick: int) -> None:
        pending = self._pending
        while pending and (
            pending[0][0] < due_tick
            or (self._is_continuous and pending[0][0] <= self._end_tick)
            or self._pending_bytes > self._max_pending_bytes
        ):
            tick, data, frame_count = heapq.heappop(pending)
            self._pending_bytes -= len(data)
            self._fill_ticks(tick, tick)
            if self._is_continuous:
                self._append_frames(tick, memoryview(data), frame_count)
            else:
                self._append_simultaneous_frames(tick, data)

    def _append_simultaneous_frames(self, tick: int, first_frame: bytes) -> None:
        """Several channels may trigger at one tick. Only frames with the same bytes are duplicates."""
        frames, size = [first_frame], len(first_frame)
        while self._pending and self._pending[0][0] == tick:
            frame = heapq.heappop(self._pending)[1]
            self._pending_bytes -= len(frame)
            if frame == frames[-1]:
                self.producer.increase_counter(Counter.DUPLICATE_FRAMES, 1)
            elif size + len(frame) > self.producer.max_payload_bytes:
                self.producer.increase_counter(Counter.OVERSIZED_FRAMES, 1)
            else:
                frames.append(frame)
                size += len(frame)
        self._append_frames(tick, memoryview(b"".join(frames)), 1)
        self.producer.increase_counter(Counter.ACCEPTED_FRAMES, len(frames) - 1)

    def _append_frames(self, tick: int, data: memoryview, frame_count: int) -> None:
        """`tick` is at most `_end_tick`. The frames before `_end_tick` are refused."""
        producer, frame_ticks, frame_bytes = self.producer, self._frame_ticks, len(data) // frame_count
        while frame_count and tick < self._end_tick:
            producer.increase_counter(Counter.DUPLICATE_FRAMES if self._has_frame(tick) else Counter.LATE_FRAMES, 1)
            tick, data, frame_count = tick + frame_ticks, data[frame_bytes:], frame_count - 1
        if frame_count:
            self._fill_ticks(tick, tick)
            producer.increase_counter(Counter.ACCEPTED_FRAMES, frame_count)
        while frame_count:
            is_full = producer.payload_bytes + frame_bytes > self._fragment_bytes
            if producer.payload_bytes and (is_full or tick - self._start_tick >= self._fragment_ticks):
                self._commit_fragment(tick)
            fitting_count = max(1, (self._fragment_bytes - producer.payload_bytes) // frame_bytes)
            interval_count = -((tick % self._grid_ticks - self._grid_ticks) // frame_ticks)
            timely_count = max(1, -((tick - self._start_tick - self._fragment_ticks) // frame_ticks))
            count = min(frame_count, fitting_count, interval_count, timely_count)
            producer.append_payload(data[: count * frame_bytes])
            tick, data, frame_count = tick + count * frame_ticks, data[count * frame_bytes :], frame_count - count
            self._cover_ticks(tick)

    def _has_frame(self, tick: int) -> bool:
        index = bisect_right(self._recent_gaps, (tick, MAX_TICK)) - 1
        return self._is_continuous and index >= 0 and tick >= self._recent_gaps[index][1]

    def _fill_ticks(self, end_tick: int, next_frame_tick: int) -> None:
        """No frame starts from `_end_tick` to `end_tick`, and none is known before `next_frame_tick`."""
        if end_tick <= self._end_tick:
            return
        if self._is_continuous:
            self._skip_ticks(end_tick)
            return
        if end_tick - MAX_QUIET_TICKS > self._end_tick:
            self._skip_ticks(end_tick - MAX_QUIET_TICKS)
        for loss_start, loss_end in clip_ranges(self._losses, Tick(self._end_tick), Tick(next_frame_tick)):
            if loss_start < end_tick:
                self._cover_ticks(loss_start)
                self._skip_ticks(min(loss_end, end_tick))
        self._cover_ticks(end_tick)

    def _cover_ticks(self, end_tick: int) -> None:
        while (grid_tick := floor_to_grid(self._start_tick, self._grid_ticks) + self._grid_ticks) <= end_tick:
            self._commit_fragment(grid_tick)
        self._end_tick = end_tick

    def _skip_ticks(self, end_tick: int) -> None:
        """End the fragment, and make a gap from there to `end_tick`."""
        self._end_fragment()
        start_tick, gaps = self._end_tick, self._recent_gaps
        gaps.append((gaps.pop()[0] if gaps[-1][1] == start_tick else start_tick, end_tick))
        del gaps[:-MAX_REMEMBERED_GAP_COUNT]
        self.producer.seal_ticks(end_tick)
        self.producer.increase_counter(Counter.GAP_TICKS, end_tick - start_tick)
        self._start_tick = self._end_tick = end_tick

    def _end_fragment(self) -> None:
        if self._start_tick < self._end_tick:
            self._commit_fragment(self._end_tick)

    def _commit_fragment(self, end_tick: int) -> None:
        self.producer.commit_fragment(self._start_tick, end_tick)
        self._start_tick = end_tick
