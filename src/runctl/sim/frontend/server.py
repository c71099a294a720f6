"""One front-end process, which serves the rings of many slots."""

import asyncio
import gc
import os
from functools import lru_cache, partial
from pathlib import Path

import uvloop

from runctl.frontend.client import READ_TIMEOUT_S
from runctl.model.chunks import Chunk, build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import MIN_TICK, Tick, clip_ranges, floor_to_grid, to_seconds
from runctl.node.credentials import FRONTEND_KEY_FILE, read_keys
from runctl.node.files import raise_descriptor_limit
from runctl.node.memory import retain_freed_memory
from runctl.protocol.frontend import PROBE_BYTES, ReadRings, RingData, RingRead
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.faults import FAULTS_FILE, FaultPeriod, build_faulty_reply, read_fault_periods
from runctl.sim.frontend.generator import Allocator, StreamGenerator
from runctl.sim.frontend.ledger import ConcurrentRead, Seek, SessionWriter, list_session_files
from runctl.sim.frontend.settings import PLAN_FILE, FrontendPlan, StreamKey, StreamTraffic, index_traffic, read_plan
from runctl.transport.buffers import BULK_BYTES, acquire_buffer
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.frames import MAX_FRAME_BYTES
from runctl.transport.tcp import FrontendNetwork
from runctl.transport.threads import ThreadPool

# Reads after this many bytes of a reply get no chunks, so the reply always fits in a frame.
MAX_REPLY_BYTES = MAX_FRAME_BYTES // 2
LEDGER_INTERVAL_S = 0.1
# Between runs, owners probe their streams more often than this.
MIN_SILENCE_S = 2.0
GENERATOR_THREAD_COUNT = 6


class ReplyArena:
    """Puts the large chunks of one reply next to each other, so that one `sendfile` call sends them."""

    _free = memoryview(b"")

    def allocate_chunk(self, size: int) -> memoryview:
        if len(self._free) < size:
            self._free = acquire_buffer(MAX_FRAME_BYTES, is_memory_file=True)
        buffer, self._free = self._free[:size], self._free[size:]
        return buffer


class Rings:
    """The rings advance with the clock, whether or not anything reads them."""

    def __init__(self, plan: FrontendPlan, session: SessionWriter) -> None:
        self._plan = plan
        self._session = session
        self._generators: dict[StreamKey, StreamGenerator] = {}
        self._traffic: dict[StreamKey, StreamTraffic] = {}
        self._served_ticks: dict[StreamKey, Tick] = {}
        self._last_reads: dict[StreamKey, tuple[Connection | None, ConcurrentRead, Tick]] = {}
        self._last_service_tick = session.start_tick
        self.add_streams(plan)

    def add_streams(self, plan: FrontendPlan) -> None:
        for key, traffic in index_traffic([plan]).items():
            if self._traffic.get(key) != traffic:
                self._traffic[key] = traffic
                self._generators[key] = StreamGenerator(traffic)

    def has_bulk_read(self, reads: list[RingRead], present_tick: Tick) -> bool:
        """Return whether one of `reads` has fragments so large that their generator seldom holds the GIL."""
        for read in reads:
            if read.max_bytes >= BULK_BYTES and (traffic := self._traffic.get((read.slot, read.stream))):
                tick_count = min(min(read.end_tick, present_tick) - read.start_tick, traffic.grid_ticks)
                if traffic.bytes_per_s * to_seconds(tick_count) >= BULK_BYTES:
                    return True
        return False

    def read_rings(
        self, reads: list[RingRead], present_tick: Tick, connection: Connection | None = None, is_live: bool = False
    ) -> RingData:
        """The ledger omits probes and live followers' reads, because the audit judges what the writers could save."""
        newest_tick = floor_to_grid(present_tick - self._plan.latency_ticks, self._plan.grid_ticks)
        oldest_tick = Tick(newest_tick - self._plan.ring_depth_ticks)
        self._session.record_production(newest_tick)
        if to_seconds(present_tick - self._last_service_tick) > MIN_SILENCE_S:
            self._session.record_silence(self._last_service_tick, present_tick)
        if reads and not is_live:
            self._last_service_tick = present_tick
        results: list[list[Chunk] | None] = []
        free_bytes, allocate = MAX_REPLY_BYTES, ReplyArena().allocate_chunk
        for read in reads:
            chunks = self._read_ring(read, oldest_tick, newest_tick, free_bytes, allocate)
            results.append(chunks)
            if chunks is not None and read.max_bytes > PROBE_BYTES and not is_live:
                self._record_seek(read, chunks, oldest_tick)
                self._record_concurrency(read, chunks, newest_tick, connection)
            for chunk in chunks or ():
                free_bytes -= len(chunk.data.view)
        return RingData(present_tick, oldest_tick, newest_tick, results, self._plan.latency_ticks)

    def _record_seek(self, read: RingRead, chunks: list[Chunk], oldest_tick: Tick) -> None:
        if data_chunks := [chunk for chunk in chunks if not chunk.gap_reason]:
            key = read.slot, read.stream
            served_tick, readable_tick = data_chunks[0].start_tick, max(oldest_tick, self._session.start_tick)
            if served_tick != self._served_ticks.get(key) or served_tick == readable_tick:
                self._session.record_seek(Seek(read.slot, read.stream.code, served_tick, readable_tick))
            self._served_ticks[key] = data_chunks[-1].end_tick

    def _record_concurrency(
        self, read: RingRead, chunks: list[Chunk], newest_tick: Tick, connection: Connection | None
    ) -> None:
        data_chunks = [chunk for chunk in chunks if not chunk.gap_reason]
        served_range = (data_chunks[0].start_tick, data_chunks[-1].end_tick) if data_chunks else (MIN_TICK, MIN_TICK)
        reader_host = connection.peer_host.encode() if connection else b""
        for tick_range in clip_ranges([(read.start_tick, read.end_tick)], MIN_TICK, newest_tick):
            key = read.slot, read.stream
            record = ConcurrentRead(read.slot, read.stream.code, *tick_range, *served_range, newest_tick, reader_host)
            last_connection, last_record, last_tick = self._last_reads.get(key, (connection, record, newest_tick))
            self._last_reads[key] = connection, record, newest_tick
            if connection is not last_connection and to_seconds(newest_tick - last_tick) <= READ_TIMEOUT_S:
                self._session.record_concurrent_read(last_record)
                self._session.record_concurrent_read(record)

    def _read_ring(
        self, read: RingRead, oldest_tick: Tick, newest_tick: Tick, free_bytes: int, allocate: Allocator
    ) -> list[Chunk] | None:
        generator = self._generators.get((read.slot, read.stream))
        if generator is None:
            return None
        start_tick, end_tick = max(read.start_tick, oldest_tick), min(read.end_tick, newest_tick)
        if start_tick >= end_tick or free_bytes <= 0:
            return []
        boot_tick = self._session.start_tick
        chunks = generator.build_chunks(max(start_tick, boot_tick), end_tick, min(read.max_bytes, free_bytes), allocate)
        if start_tick < boot_tick:
            chunks.insert(0, build_gap_chunk(Gap(start_tick, min(end_tick, boot_tick), GapReason.FRONTEND_DOWN)))
        return chunks


async def serve_frontend(frontend_directory: Path, credentials_directory: Path) -> None:
    plan = read_plan(frontend_directory)
    clock = open_clock(frontend_directory.parent)
    router = Router(tolerates_idle_peers=True)
    # A process that cannot bind must leave no session in the ledger.
    await FrontendNetwork(read_keys(credentials_directory / FRONTEND_KEY_FILE), is_relay=True).listen(
        plan.address, router
    )
    # The detector runs before the cluster does, so only a restart begins with empty rings.
    history_ticks = 0 if list_session_files(frontend_directory) else plan.ring_depth_ticks
    start_tick = floor_to_grid(clock.get_present_tick() - history_ticks, plan.grid_ticks)
    rings = Rings(plan, SessionWriter(frontend_directory, start_tick))
    faults_path, plan_path = str(frontend_directory / FAULTS_FILE), str(frontend_directory / PLAN_FILE)
    threads = ThreadPool(GENERATOR_THREAD_COUNT, "generator")

    @lru_cache(1)
    def read_periods(*_file_version: int) -> list[FaultPeriod]:
        return read_fault_periods(frontend_directory)

    @lru_cache(1)
    def load_plan(*_file_version: int) -> None:
        rings.add_streams(read_plan(frontend_directory))

    def serve_request(connection: Connection, request: ReadRings) -> HandlerResult:
        # The clock is read first, so that no tick is served from a plan that was replaced before that tick.
        present_tick, plan_status = clock.get_present_tick(), os.stat(plan_path)
        load_plan(plan_status.st_ino, plan_status.st_mtime_ns)
        status = os.stat(faults_path) if os.access(faults_path, os.F_OK) else None
        periods = read_periods(status.st_ino, status.st_mtime_ns) if status else []
        read_rings = partial(rings.read_rings, connection=connection, is_live=request.is_live is True)
        build_reply = partial(build_faulty_reply, read_rings, request.reads, periods, present_tick)
        return threads.submit_call(build_reply) if rings.has_bulk_read(request.reads, present_tick) else build_reply()

    router.add(ReadRings, serve_request)
    gc.freeze()
    while True:
        rings.read_rings([], clock.get_present_tick())
        await asyncio.sleep(LEDGER_INTERVAL_S)


def run_frontend(frontend_directory: Path, credentials_directory: Path) -> None:
    retain_freed_memory()
    raise_descriptor_limit()
    uvloop.run(serve_frontend(frontend_directory, credentials_directory))
