"""A complete front-end inside a lab's own program: the writers of all streams, and a thread that serves them."""

import asyncio
import contextlib
import operator
import threading
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future
from pathlib import Path

import uvloop

from runctl.model.frontend_settings import DEFAULT_LATENCY_S, FrontendSettings, StreamKey, check_latency
from runctl.model.identifiers import Stream
from runctl.model.ticks import Tick, to_ticks
from runctl.ring.clock import RingClock
from runctl.ring.directory import (
    RingError,
    create_ring_directory,
    get_ring_path,
    read_agent_settings,
    read_frontend_keys,
)
from runctl.ring.layout import compute_geometry
from runctl.ring.producer import RingProducer
from runctl.ring.server import RingServer
from runctl.ring.writer import StreamWriter

SEAL_INTERVAL_S = 0.01
# After a stall of the process, ticks are sealed this many times faster than they pass, so buffered frames still fit.
CATCH_UP_FACTOR = 4
MIN_STALL_TICKS = to_ticks(0.1)

# Any contiguous buffer works, such as a NumPy array.
Payload = bytes | bytearray | memoryview


def open_producer(settings: FrontendSettings, directory: Path, key: StreamKey) -> RingProducer:
    return RingProducer(get_ring_path(directory, key), compute_geometry(settings, key[1]), settings.depth_ticks)


class Frontend:
    """Any thread may call the methods."""

    def __init__(
        self,
        settings: FrontendSettings,
        clock: RingClock,
        writers: dict[StreamKey, StreamWriter],
        continuous_streams: set[Stream],
        latency_ticks: int,
    ) -> None:
        self.settings = settings
        self._clock = clock
        self._writers: Mapping[tuple[int, str], StreamWriter] = dict(writers.items())
        self._continuous_streams = continuous_streams
        self._latency_ticks = latency_ticks
        # The clock at the previous seal, and the tick that the writers were then given as the present.
        self._last_clock_tick = self._seal_tick = clock.get_present_tick()
        self._lock = threading.Lock()
        self._server_result: Future[None] = Future()
        self._is_closing = False

    def get_present_tick(self) -> Tick:
        return self._clock.get_present_tick()

    def write_frame(self, slot: int, tick: int, payload: Payload, stream: str = "raw") -> bool:
        """Copy a frame whose first tick is `tick` into the ring. Return False if it is refused at once."""
        return self.write_frames(slot, tick, payload, 1, stream)

    def write_frames(self, slot: int, tick: int, payload: Payload, frame_count: int, stream: str = "raw") -> bool:
        """Like `write_frame`, for `frame_count` consecutive frames of equal size from a continuous stream."""
        writer, data = self._get_writer(slot, stream), memoryview(payload)
        if frame_count < 1 or not data.nbytes or data.nbytes % frame_count:
            raise ValueError(f"a payload of {data.nbytes} bytes is not frame_count={frame_count} non-empty frames")
        if frame_count > 1 and stream not in self._continuous_streams:
            raise ValueError(f"stream {stream} is self-triggered, so each frame needs its own tick; use write_frame")
        data = data.cast("B") if data.c_contiguous else memoryview(data.tobytes())
        with self._lock:
            self._check_server()
            return writer.write_frames(operator.index(tick), data, frame_count, self._clock.get_present_tick())

    def mark_loss(self, slot: int, start_tick: int, end_tick: int, stream: str = "raw") -> None:
        """State that a self-triggered stream may lack frames in this range, so that its silence there is a gap."""
        with self._lock:
            self._get_writer(slot, stream).mark_loss(operator.index(start_tick), operator.index(end_tick))

    def read_counters(self, slot: int, stream: str = "raw") -> dict[str, int]:
        return self._get_writer(slot, stream).producer.ring.read_counters()

    def _get_writer(self, slot: int, stream: str) -> StreamWriter:
        if writer := self._writers.get((slot, stream)):
            return writer
        raise ValueError(
            f"the front-end has no stream {stream!r} of slot {slot!r}; "
            f"its settings have slots={self.settings.slots} and streams={list(self.settings.streams)}"
        )

    def _seal_due_ticks(self) -> None:
        with self._lock:
            present_tick = self._clock.get_present_tick()
            elapsed_ticks = present_tick - self._last_clock_tick
            is_stall = elapsed_ticks > max(self._latency_ticks // 2, MIN_STALL_TICKS)
            step_ticks = 0 if is_stall else CATCH_UP_FACTOR * max(elapsed_ticks, to_ticks(SEAL_INTERVAL_S))
            min_tick = present_tick - self.settings.depth_ticks // 2
            self._seal_tick = Tick(min(present_tick, max(min_tick, self._seal_tick + step_ticks)))
            for writer in self._writers.values():
                # Nothing has read the electronics meanwhile, so a self-triggered stream's silence proves nothing.
                # That includes the frames that were still on their way when the stall began.
                if is_stall:
                    writer.mark_loss(self._last_clock_tick - self._latency_ticks, present_tick)
                writer.seal_due_ticks(self._seal_tick)
            self._last_clock_tick = present_tick

    def _check_server(self) -> None:
        if self._server_result.done():
            raise RingError("the front-end has stopped serving") from self._server_result.exception()

    @contextlib.contextmanager
    def _serve_in_thread(self, server: RingServer, keys: Sequence[bytes]) -> Iterator[None]:
        is_started = threading.Event()

        async def serve_rings() -> None:
            with contextlib.closing(await server.listen(keys)):
                async with asyncio.TaskGroup() as group:
                    maintenance = group.create_task(server.maintain_rings())
                    while not self._is_closing:
                        self._seal_due_ticks()
                        is_started.set()
                        await asyncio.sleep(SEAL_INTERVAL_S)
                    maintenance.cancel()

        def run_server() -> None:
            try:
                self._server_result.set_result(uvloop.run(serve_rings()))
            except BaseException as error:
                self._server_result.set_exception(error)
            is_started.set()

        thread = threading.Thread(target=run_server, name="ring-server", daemon=True)
        thread.start()
        try:
            is_started.wait()
            if self._server_result.done():
                self._server_result.result()
            yield
        finally:
            self._is_closing = True
            thread.join()
            # A call in another thread may have passed `_check_server`.
            with self._lock:
                pass


@contextlib.contextmanager
def open_frontend(
    settings: FrontendSettings | None = None,
    *,
    frame_ticks: int | Mapping[str, int | None] | None,
    latency_s: float = DEFAULT_LATENCY_S,
    key_path: Path | str | None = None,
    directory: Path | str | None = None,
) -> Iterator[Frontend]:
    """Serve the frames that are written inside the `with` block. The rings outlive it, for the next start.

    `frame_ticks` is the ticks from one frame to the next, or None for a self-triggered stream, or one of those for each
    stream. A frame may be refused if it is written more than `latency_s` after its tick. Under an agent, `settings`,
    `key_path` and `directory` come from the environment.
    """
    settings = settings or read_agent_settings()
    streams = map(str, settings.streams)
    periods = frame_ticks if isinstance(frame_ticks, Mapping) else dict.fromkeys(streams, frame_ticks)
    if set(periods) != set(settings.streams):
        raise ValueError(f"frame_ticks has the streams {list(periods)}; expected {list(settings.streams)}")
    for period in periods.values():
        check_latency(latency_s, period if period is None else operator.index(period))
    keys, directory = read_frontend_keys(key_path), create_ring_directory(settings, directory)
    clock = RingClock(directory, settings.utc_offset_s)
    with contextlib.ExitStack() as stack:
        producers = {
            key: stack.enter_context(contextlib.closing(open_producer(settings, directory, key)))
            for key in settings.list_streams()
        }
        present_tick, writers = clock.get_present_tick(), {}
        for key, producer in producers.items():
            fragment_ticks = settings.get_fragment_ticks(key[1])
            writers[key] = StreamWriter(producer, periods[key[1]], present_tick, to_ticks(latency_s), fragment_ticks)
            stack.callback(writers[key].close)
        frontend = Frontend(
            settings, clock, writers, {Stream(name) for name in periods if periods[name]}, to_ticks(latency_s)
        )
        stack.enter_context(frontend._serve_in_thread(RingServer(settings, directory, clock), keys))
        yield frontend
