"""Reads all the slots that one process has on one front-end, with one request per flush."""

import asyncio
import weakref
from collections.abc import Callable, Iterator

from runctl.frontend.client import FrontendClient
from runctl.log.replication import MAX_MESSAGE_BYTES
from runctl.log.writer import LogWriter
from runctl.model.chunks import split_chunks
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick, TickRange, ceil_to_grid, to_seconds, to_ticks
from runctl.model.timing import JITTER_S
from runctl.node.signals import Signal
from runctl.protocol.frontend import RingRead
from runctl.readout.capture import SlotCapture

MAX_REPLY_BYTES = 16 * 2**20
# A backlog is read in steps of this duration, so that all slots advance together, or of this size if that is longer.
READ_STEP_S = 0.25
MIN_READ_STEP_BYTES = 2**18
# With less than this fraction of the ring as headroom, data is read into memory even if storage cannot take it yet.
BUFFERING_HEADROOM_FRACTION = 0.4
MIN_DELAY_S = 0.002
# An idle standby checks this often that its front-end answers and that its owner misses nothing.
STANDBY_POLL_INTERVAL_S = 0.5


class FrontendPoller:
    def __init__(
        self,
        frontend: FrontendClient,
        get_delay: Callable[[float | None], float],
        request_flush: Callable[[], None],
        is_throttled: Callable[[LogWriter], bool],
    ) -> None:
        """`get_delay` returns the time until a timer of the given period, or else the flush timer, is due."""
        self.frontend = frontend
        self.captures: list[SlotCapture] = []
        self.read_requested = Signal()
        # The ranges of the request in flight.
        self.reads: dict[SlotId, dict[Stream, TickRange]] = {}
        self._standby_check_time = 0.0
        self._get_delay = get_delay
        self._request_flush = request_flush
        self._is_throttled = is_throttled
        # The logs whose last read did not reach the ring's newest tick.
        self._backlogged_writers: weakref.WeakSet[LogWriter] = weakref.WeakSet()

    def check_all_slots(self) -> None:
        self._standby_check_time = 0.0
        self.read_requested.notify()

    def handle_save(self, writer: LogWriter) -> None:
        if writer in self._backlogged_writers:
            self.read_requested.notify()

    async def run(self) -> None:
        while True:
            await self.read_requested.wait(await self._read_slots() if self.captures else None)

    def _plan_reads(
        self, capture: SlotCapture, present_tick: Tick, expired_tick: Tick
    ) -> Iterator[tuple[Stream, TickRange]]:
        for stream, (start_tick, end_tick) in capture.plan_reads(present_tick, expired_tick):
            depth_ticks, grid_ticks = self.frontend.get_geometry()
            headroom_ticks = max(0, start_tick + depth_ticks - present_tick)
            if headroom_ticks > BUFFERING_HEADROOM_FRACTION * depth_ticks and self._is_throttled(
                capture.writers[stream]
            ):
                continue
            bytes_per_s = capture.spec.raw_bytes_per_s if stream is Stream.RAW else capture.spec.reduced_bytes_per_s
            step_ticks = to_ticks(max(READ_STEP_S, MIN_READ_STEP_BYTES / max(1, bytes_per_s)))
            limit_tick = ceil_to_grid(present_tick - depth_ticks + headroom_ticks + step_ticks, grid_ticks)
            yield stream, (start_tick, min(end_tick, limit_tick))

    async def _read_slots(self) -> float:
        """Return the time until the next read."""
        frontend = self.frontend
        present_tick, expired_tick = frontend.get_present_tick(), frontend.get_expired_tick()
        captures, now = self.captures, asyncio.get_running_loop().time()
        if now - self._standby_check_time > STANDBY_POLL_INTERVAL_S - JITTER_S:
            self._standby_check_time = now
        else:
            captures = [capture for capture in captures if capture.is_saving]
        planned = [
            (capture, *read) for capture in captures for read in self._plan_reads(capture, present_tick, expired_tick)
        ]
        max_bytes = MAX_REPLY_BYTES // (len(planned) or 1)
        for capture, stream, tick_range in planned:
            self.reads.setdefault(capture.spec.slot, {})[stream] = tick_range
        data = await frontend.read_rings(
            [RingRead(capture.spec.slot, stream, *tick_range, max_bytes) for capture, stream, tick_range in planned],
            [capture.spec for capture in self.captures],
        )
        self.reads = {}
        is_standby = not planned and all(capture.is_preceded for capture in self.captures)
        delay_s = self._get_delay(STANDBY_POLL_INTERVAL_S if is_standby else None)
        if data:
            for (capture, stream, (_, end_tick)), chunks in zip(planned, data.results, strict=True):
                for group in split_chunks(chunks or [], MAX_MESSAGE_BYTES):
                    capture.add_chunks(stream, group)
                self._backlogged_writers.discard(capture.writers[stream])
                if (chunks and chunks[-1].end_tick < data.newest_tick) or end_tick <= data.oldest_tick:
                    self._backlogged_writers.add(capture.writers[stream])
                    self.read_requested.notify()
                elif end_tick > data.newest_tick:
                    # The end of a window is read as soon as it exists, because `run stop` waits for it.
                    delay_s = min(
                        delay_s,
                        max(0.0, to_seconds(end_tick + (data.max_latency_ticks or 0) - data.present_tick))
                        + MIN_DELAY_S,
                    )
        if not is_standby:
            expired_tick = frontend.get_expired_tick()
            for capture in captures:
                capture.record_overruns(expired_tick)
            self._request_flush()
        return delay_s
