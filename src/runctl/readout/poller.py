"""Reads all the slots that one process owns on one front-end, with one request per flush."""

from collections.abc import Callable

from runctl.frontend.client import FrontendClient
from runctl.model.ticks import to_seconds
from runctl.node.signals import Signal
from runctl.protocol.frontend import RingRead
from runctl.readout.capture import SlotCapture

MAX_READ_BYTES = 4 * 2**20
MAX_REPLY_BYTES = 16 * 2**20
MIN_DELAY_S = 0.002


class FrontendPoller:
    def __init__(
        self, frontend: FrontendClient, get_flush_delay: Callable[[], float], request_flush: Callable[[], None]
    ) -> None:
        self.frontend = frontend
        self.captures: list[SlotCapture] = []
        self.read_requested = Signal()
        self.is_reading = False
        self._get_flush_delay = get_flush_delay
        self._request_flush = request_flush

    def add_capture(self, capture: SlotCapture) -> None:
        capture.frontend, capture.request_read = self.frontend, self.read_requested.notify
        self.captures.append(capture)
        self.read_requested.notify()

    async def run(self) -> None:
        while True:
            await self.read_requested.wait(await self._read_slots() if self.captures else None)

    async def _read_slots(self) -> float:
        """Return the time until the next read."""
        planned = [(capture, *read) for capture in self.captures for read in capture.plan_reads()]
        max_bytes = min(MAX_READ_BYTES, MAX_REPLY_BYTES // (len(planned) or 1))
        reads = [
            RingRead(capture.spec.slot, capture.spec.get_source_stream(stream), *tick_range, max_bytes)
            for capture, stream, tick_range in planned
        ]
        self.is_reading = True
        data = await self.frontend.read_rings(reads, [capture.spec for capture in self.captures])
        self.is_reading = False
        delay_s = self._get_flush_delay()
        if data:
            for (capture, stream, (start_tick, end_tick)), chunks in zip(planned, data.results, strict=True):
                is_appended = capture.append_ring_data(stream, start_tick, chunks or [])
                capture.backlogged_streams.discard(stream)
                if is_appended and chunks and chunks[-1].end_tick < min(end_tick, data.newest_tick):
                    self.read_requested.notify()
                elif end_tick < data.newest_tick:
                    capture.backlogged_streams.add(stream)
                elif end_tick > data.newest_tick and not self.frontend.is_down:
                    # The end of a window is read as soon as it exists, because `run stop` waits for it.
                    remaining_ticks = end_tick + (data.max_latency_ticks or 0) - data.present_tick
                    delay_s = min(delay_s, max(0.0, to_seconds(remaining_ticks)) + MIN_DELAY_S)
        for capture in self.captures:
            capture.record_losses()
        self._request_flush()
        return delay_s
