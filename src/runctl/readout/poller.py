"""Reads all the slots that one process has on one front-end, with one request per flush."""

import asyncio
import math
import weakref
from collections.abc import Callable, Collection

from runctl.frontend.client import READ_TIMEOUT_S, FrontendClient
from runctl.log.replication import MAX_MESSAGE_BYTES
from runctl.log.writer import LogWriter
from runctl.model.chunks import split_chunks
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import TickRange, to_seconds
from runctl.model.timing import JITTER_S, MIN_TIMER_DELAY_S
from runctl.node.signals import Signal
from runctl.protocol.frontend import RingData, RingRead
from runctl.readout.capture import MAX_READ_TICKS, MIN_READ_STEP_BYTES, SlotCapture

MAX_REPLY_BYTES = 16 * 2**20
# A backlog that fills replies is striped over three connections, and one more per 0.5 GB/s of its slot, up to this.
CONNECTION_COUNT = 6
# On a saturated link, reads shrink to this duration, so that the front-end does not seem to have failed.
TARGET_READ_S = 0.4
# A request to a front-end that is down can wait until its timeout, and a step of its range must then be in the ring.
OUTAGE_STEP_COUNT = 1 + READ_TIMEOUT_S / to_seconds(MAX_READ_TICKS)
# An idle standby checks this often that its owner misses nothing, and that its front-end answers.
STANDBY_POLL_INTERVAL_S = 0.5
STANDBY_PROBE_INTERVAL_S = 1.25


class FrontendPoller:
    def __init__(
        self,
        frontend: FrontendClient,
        get_delay: Callable[[float | None], float],
        request_flush: Callable[[], None],
        throttled_writers: Collection[LogWriter],
    ) -> None:
        """`get_delay` returns the time until a timer of the given period, or else the flush timer, is due."""
        self.frontend = frontend
        self.captures: list[SlotCapture] = []
        self._read_requested = Signal()
        # The ranges of the requests in flight.
        self.reads: dict[SlotId, list[tuple[Stream, TickRange]]] = {}
        self._parallel_reads_requested = [Signal() for _ in range(1, CONNECTION_COUNT)]
        # Until the next poll, only backlogs are read, so that the other logs keep one batch per flush.
        self._poll_time = self._standby_check_time = 0.0
        self._step_fraction = 1.0
        self._get_delay = get_delay
        self._request_flush = request_flush
        self._throttled_writers = throttled_writers
        # The logs whose last read did not reach the ring's newest tick, and how many parallel connections they need.
        self._backlogged_writers: weakref.WeakKeyDictionary[LogWriter, int] = weakref.WeakKeyDictionary()

    def check_all_slots(self) -> None:
        self._standby_check_time = 0.0
        self.request_poll()

    def request_poll(self) -> None:
        self._poll_time = 0.0
        self._read_requested.notify()

    def get_read_ranges(self, slot: SlotId) -> dict[Stream, TickRange]:
        """Return, for each stream, the range that covers its reads in flight."""
        ranges: dict[Stream, TickRange] = {}
        for stream, tick_range in sorted(self.reads.get(slot, ())):
            ranges[stream] = ranges.get(stream, tick_range)[0], tick_range[1]
        return ranges

    def continue_backlog(self, writer: LogWriter) -> None:
        if writer in self._backlogged_writers:
            self._read_requested.notify()
            for signal in self._parallel_reads_requested[: self._backlogged_writers[writer]]:
                signal.notify()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for connection_index, signal in enumerate(self._parallel_reads_requested, 1):
                group.create_task(self._read_backlogs(connection_index, signal))
            await self._poll_slots()

    def _has_backlog(self, capture: SlotCapture) -> bool:
        return any(writer in self._backlogged_writers for writer in capture.writers.values())

    def _adapt_step(self, data: RingData, duration_s: float) -> None:
        """Only a reply of some size can be slow for lack of bandwidth."""
        if duration_s < TARGET_READ_S:
            self._step_fraction = min(1.0, self._step_fraction * (2 - duration_s / TARGET_READ_S))
        elif sum([len(chunk.data) for chunks in data.results for chunk in chunks or ()]) > MIN_READ_STEP_BYTES:
            self._step_fraction *= TARGET_READ_S / duration_s

    async def _read_backlogs(self, connection_index: int, read_requested: Signal) -> None:
        while True:
            await read_requested.wait()
            await self._read_slots(False, connection_index)

    async def _poll_slots(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            if self.captures:
                is_poll = loop.time() + MIN_TIMER_DELAY_S >= self._poll_time
                if is_poll:
                    self._poll_time = math.inf
                delay_s = await self._read_slots(is_poll)
                self._poll_time = min(self._poll_time, loop.time() + delay_s)
            await self._read_requested.wait(max(0.0, self._poll_time - loop.time()) if self.captures else None)

    async def _read_slots(self, is_poll: bool, connection_index: int = 0) -> float:
        """Return the time until the next poll."""
        frontend = self.frontend
        present_tick, expired_tick = frontend.get_present_tick(), frontend.get_expired_tick()
        captures, now = self.captures, asyncio.get_running_loop().time()
        if is_poll and now - self._standby_check_time > STANDBY_POLL_INTERVAL_S - JITTER_S:
            self._standby_check_time = now
        else:
            captures = [capture for capture in captures if capture.is_saving or self._has_backlog(capture)]
        was_frontend_down = frontend.is_down
        # No tick before the reads may lack its reason when the front-end's return is reported.
        for capture in captures if was_frontend_down else ():
            capture.record_overruns(expired_tick, was_frontend_down)
        planned = [
            (capture, stream, tick_range)
            for capture in captures
            for stream, tick_range in capture.plan_reads(
                present_tick,
                expired_tick,
                self._throttled_writers,
                self.reads.get(capture.spec.slot, ()),
                self._step_fraction * (OUTAGE_STEP_COUNT if was_frontend_down else 1),
            )
            if is_poll or capture.writers[stream] in self._backlogged_writers
        ]
        if not planned and not is_poll:
            return math.inf
        is_standby = not planned and all(capture.is_preceded for capture in self.captures)
        if is_standby and now - frontend.reply_time < STANDBY_PROBE_INTERVAL_S:
            return self._get_delay(STANDBY_POLL_INTERVAL_S)
        full_bytes = MAX_REPLY_BYTES // (len(planned) or 1)
        max_bytes = math.ceil(self._step_fraction * full_bytes)
        for capture, stream, tick_range in planned:
            self.reads.setdefault(capture.spec.slot, []).append((stream, tick_range))
            capture.pending_read_count += 1
        # The flush tells the other writer which ticks this one has taken.
        if any(capture.is_shared for capture, _, _ in planned):
            self._request_flush()
        data = await frontend.read_rings(
            [RingRead(capture.spec.slot, stream, *tick_range, max_bytes) for capture, stream, tick_range in planned],
            [capture.spec for capture in self.captures],
            connection_index,
        )
        for capture, stream, tick_range in planned:
            self.reads[capture.spec.slot].remove((stream, tick_range))
            capture.pending_read_count -= 1
        self.reads = {slot: reads for slot, reads in self.reads.items() if reads}
        is_standby = not planned and all(capture.is_preceded for capture in self.captures)
        delay_s = self._get_delay(STANDBY_POLL_INTERVAL_S if is_standby else None)
        if data:
            self._adapt_step(data, asyncio.get_running_loop().time() - now)
            for (capture, stream, (_, end_tick)), chunks in zip(planned, data.results, strict=True):
                for group in split_chunks(chunks or [], MAX_MESSAGE_BYTES):
                    capture.add_chunks(stream, group)
                self._backlogged_writers.pop(writer := capture.writers[stream], None)
                if (chunks and chunks[-1].end_tick < data.newest_tick) or end_tick <= data.oldest_tick:
                    is_full = sum([len(chunk.data) for chunk in chunks or ()]) >= full_bytes
                    self._backlogged_writers[writer] = 2 + int(capture.spec.dump_bytes_per_s / 0.5e9) if is_full else 0
                    self.continue_backlog(writer)
                elif end_tick > data.newest_tick:
                    # The end of a window is read as soon as it exists, because `run stop` waits for it.
                    remaining_s = to_seconds(end_tick + (data.max_latency_ticks or 0) - data.present_tick)
                    delay_s = min(delay_s, max(0.0, remaining_s) + MIN_TIMER_DELAY_S)
        if not is_standby:
            expired_tick = frontend.get_expired_tick()
            for capture in captures:
                capture.record_overruns(expired_tick, was_frontend_down)
            self._request_flush()
        return delay_s
