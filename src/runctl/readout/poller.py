"""Reads all the slots that one process has on one front-end, with one request per flush."""

import asyncio
from collections.abc import Callable

from runctl.frontend.client import FrontendClient
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import TickRange, to_seconds
from runctl.model.timing import JITTER_S
from runctl.node.signals import Signal
from runctl.protocol.frontend import RingRead
from runctl.readout.capture import SlotCapture

MAX_READ_BYTES = 4 * 2**20
MAX_REPLY_BYTES = 16 * 2**20
MIN_DELAY_S = 0.002
# An idle standby checks this often that its front-end answers and that its owner misses nothing.
STANDBY_POLL_INTERVAL_S = 0.5


class FrontendPoller:
    def __init__(
        self, frontend: FrontendClient, get_delay: Callable[[float | None], float], request_flush: Callable[[], None]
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

    def check_all_slots(self) -> None:
        self._standby_check_time = 0.0
        self.read_requested.notify()

    async def run(self) -> None:
        while True:
            await self.read_requested.wait(await self._read_slots() if self.captures else None)

    async def _read_slots(self) -> float:
        """Return the time until the next read."""
        frontend = self.frontend
        present_tick, expired_tick = frontend.get_present_tick(), frontend.get_expired_tick()
        captures, now = self.captures, asyncio.get_running_loop().time()
        if now - self._standby_check_time > STANDBY_POLL_INTERVAL_S - JITTER_S:
            self._standby_check_time = now
        else:
            captures = [capture for capture in captures if capture.is_saving]
        planned = [(capture, *read) for capture in captures for read in capture.plan_reads(present_tick, expired_tick)]
        max_bytes = min(MAX_READ_BYTES, MAX_REPLY_BYTES // (len(planned) or 1))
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
                capture.add_chunks(stream, chunks or [])
                if (chunks and chunks[-1].end_tick < data.newest_tick) or end_tick <= data.oldest_tick:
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
