"""One front-end process, which serves the rings of many slots."""

import asyncio
import gc
import os
from functools import cached_property, lru_cache, partial
from pathlib import Path

import uvloop

from runctl.frontend.client import READ_TIMEOUT_S
from runctl.model.chunks import Chunk, build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream
from runctl.model.ticks import MIN_TICK, Tick, TickRange, clip_ranges, floor_to_grid, to_seconds
from runctl.node.credentials import FRONTEND_KEY_FILE, read_keys
from runctl.node.files import raise_descriptor_limit
from runctl.node.memory import retain_freed_memory
from runctl.protocol.frontend import PROBE_BYTES, ReadRings, RingData, RingRead, SubmissionResults, SubmitDecisions
from runctl.ring.cutter import Cutter, RawSlot
from runctl.ring.entry_store import Entry, EntryKind
from runctl.ring.replies import ChunkSource, build_results, listen_for_readers
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.faults import (
    FAULTS_FILE,
    FaultPeriod,
    build_faulty_reply,
    list_dropped_ranges,
    read_fault_periods,
)
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import ConcurrentRead, Seek, SessionWriter, TriggerEntry, list_session_files
from runctl.sim.frontend.raw_source import SyntheticSource
from runctl.sim.frontend.settings import PLAN_FILE, FrontendPlan, StreamKey, StreamTraffic, index_traffic, read_plan
from runctl.transport.connection import Connection, HandlerResult

LEDGER_INTERVAL_S = 0.1
# Between runs, owners probe their streams more often than this.
MIN_SILENCE_S = 2.0


class Rings:
    """The rings advance with the clock, whether or not anything reads them."""

    def __init__(self, plan: FrontendPlan, session: SessionWriter) -> None:
        self._plan = plan
        self._session = session
        self._sources: dict[StreamKey, ChunkSource] = {}
        self._traffic: dict[StreamKey, StreamTraffic] = {}
        self._served_ticks: dict[StreamKey, Tick] = {}
        self._last_reads: dict[StreamKey, tuple[Connection | None, ConcurrentRead, Tick]] = {}
        self._last_service_tick = session.start_tick
        self._raw_slots: dict[SlotId, RawSlot] = {}
        # The trigger streams follow the true clock, because a faulty one would make their future readable.
        self._true_tick = session.start_tick
        self._fault_periods: list[FaultPeriod] = []
        self.add_streams(plan)

    @cached_property
    def cutter(self) -> Cutter:
        """Like that of `runctl.ring`, its store survives a restart, which the other streams do not."""
        plan, session = self._plan, self._session
        return Cutter(
            session.directory,
            self._raw_slots,
            plan.grid_ticks,
            plan.ring_depth_ticks,
            session.start_tick,
            self._record_entry,
        )

    def set_true_time(self, true_tick: Tick, fault_periods: list[FaultPeriod]) -> None:
        """Call this before each request, and before each step of `cutter`."""
        self._true_tick, self._fault_periods = true_tick, fault_periods

    def submit_decisions(self, request: SubmitDecisions) -> SubmissionResults:
        oldest_tick = Tick(self._get_newest_tick(self._true_tick) - self._plan.ring_depth_ticks)
        return self.cutter.submit_decisions(request, self._true_tick, oldest_tick)

    def add_streams(self, plan: FrontendPlan) -> None:
        for key, traffic in (streams := index_traffic([plan])).items():
            if self._traffic.get(key) != traffic:
                self._traffic[key] = traffic
                generator = StreamGenerator(traffic)
                generator.preload_noise()
                self._sources[key] = partial(self._generate_chunks, generator)
                if traffic.stream is Stream.RAW or (traffic.slot, Stream.RAW) not in streams:
                    list_dropped = partial(self._list_dropped_ranges, traffic.slot)
                    source = SyntheticSource(generator, self._get_ring_range, list_dropped)
                    self._raw_slots[traffic.slot] = RawSlot(traffic.bytes_per_s, source)

    def read_rings(
        self, reads: list[RingRead], present_tick: Tick, connection: Connection | None = None, is_live: bool = False
    ) -> RingData:
        """The ledger omits probes and live followers' reads, because the audit judges what the writers could save."""
        newest_tick = self._get_newest_tick(present_tick)
        oldest_tick = Tick(newest_tick - self._plan.ring_depth_ticks)
        self._session.record_production(newest_tick)
        if to_seconds(present_tick - self._last_service_tick) > MIN_SILENCE_S:
            self._session.record_silence(self._last_service_tick, present_tick)
        if reads and not is_live:
            self._last_service_tick = present_tick
        results = build_results(reads, oldest_tick, newest_tick, self._find_source)
        for read, chunks in zip(reads, results, strict=True):
            if chunks is not None and read.max_bytes > PROBE_BYTES and not is_live:
                self._record_seek(read, chunks, oldest_tick)
                self._record_concurrency(read, chunks, newest_tick, connection)
        return RingData(present_tick, oldest_tick, newest_tick, results, self._plan.latency_ticks, can_cut=True)

    def _get_newest_tick(self, present_tick: Tick) -> Tick:
        return floor_to_grid(present_tick - self._plan.latency_ticks, self._plan.grid_ticks)

    def _get_ring_range(self) -> TickRange:
        newest_tick = self._get_newest_tick(self._true_tick)
        return max(self._session.start_tick, Tick(newest_tick - self._plan.ring_depth_ticks)), newest_tick

    def _list_dropped_ranges(self, slot: SlotId) -> list[TickRange]:
        return list_dropped_ranges(self._fault_periods, slot)

    def _record_entry(self, entry: Entry) -> None:
        if entry.kind is not EntryKind.SUBMISSION:
            stream = Stream.TRIGGERED if entry.kind is EntryKind.CUT else Stream.DECISIONS
            self._session.record_trigger_entry(
                TriggerEntry(SlotId(entry.slot), stream.code, entry.tick, entry.checksum, entry.size)
            )

    def _record_seek(self, read: RingRead, chunks: list[Chunk], oldest_tick: Tick) -> None:
        if data_chunks := [chunk for chunk in chunks if not chunk.gap_reason]:
            key = read.slot, read.stream
            served_tick, readable_tick = data_chunks[0].start_tick, oldest_tick
            if read.stream not in TRIGGER_STREAMS:
                readable_tick = max(oldest_tick, self._session.start_tick)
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

    def _find_source(self, slot: SlotId, stream: Stream) -> ChunkSource | None:
        if stream in TRIGGER_STREAMS:
            return self.cutter.find_source(slot, stream, self._true_tick)
        return self._sources.get((slot, stream))

    def _generate_chunks(
        self, generator: StreamGenerator, start_tick: Tick, end_tick: Tick, max_bytes: int
    ) -> list[Chunk]:
        boot_tick = self._session.start_tick
        chunks = generator.build_chunks(max(start_tick, boot_tick), end_tick, max_bytes)
        if start_tick < boot_tick:
            chunks.insert(0, build_gap_chunk(Gap(start_tick, min(end_tick, boot_tick), GapReason.FRONTEND_DOWN)))
        return chunks


async def serve_frontend(frontend_directory: Path, credentials_directory: Path) -> None:
    plan = read_plan(frontend_directory)
    clock = open_clock(frontend_directory.parent)
    keys = read_keys(credentials_directory / FRONTEND_KEY_FILE)
    # A process that cannot bind must leave no session in the ledger. No request is handled before the next `await`.
    await listen_for_readers(
        plan.address,
        keys,
        lambda connection, request: serve_reads(connection, request),
        lambda _, request: serve_decisions(request),
    )
    # The detector runs before the cluster does, so only a restart begins with empty rings.
    history_ticks = 0 if list_session_files(frontend_directory) else plan.ring_depth_ticks
    start_tick = floor_to_grid(clock.get_present_tick() - history_ticks, plan.grid_ticks)
    rings = Rings(plan, SessionWriter(frontend_directory, start_tick))
    faults_path, plan_path = str(frontend_directory / FAULTS_FILE), str(frontend_directory / PLAN_FILE)

    @lru_cache(1)
    def read_periods(*_file_version: int) -> list[FaultPeriod]:
        return read_fault_periods(frontend_directory)

    @lru_cache(1)
    def load_plan(*_file_version: int) -> None:
        rings.add_streams(read_plan(frontend_directory))

    def advance_rings() -> tuple[Tick, list[FaultPeriod]]:
        # The clock is read first, so that no tick is served from a plan that was replaced before that tick.
        present_tick, plan_status = clock.get_present_tick(), os.stat(plan_path)
        load_plan(plan_status.st_ino, plan_status.st_mtime_ns)
        status = os.stat(faults_path) if os.access(faults_path, os.F_OK) else None
        periods = read_periods(status.st_ino, status.st_mtime_ns) if status else []
        rings.set_true_time(present_tick, periods)
        return present_tick, periods

    def serve_decisions(request: SubmitDecisions) -> SubmissionResults:
        advance_rings()
        return rings.submit_decisions(request)

    def serve_reads(connection: Connection, request: ReadRings) -> HandlerResult:
        present_tick, periods = advance_rings()
        read_rings = partial(rings.read_rings, connection=connection, is_live=request.is_live is True)
        return build_faulty_reply(read_rings, request.reads, periods, present_tick)

    gc.freeze()
    async with asyncio.TaskGroup() as group:
        group.create_task(rings.cutter.run(lambda: advance_rings()[0]))
        while True:
            rings.read_rings([], clock.get_present_tick())
            await asyncio.sleep(LEDGER_INTERVAL_S)


def run_frontend(frontend_directory: Path, credentials_directory: Path) -> None:
    retain_freed_memory()
    raise_descriptor_limit()
    uvloop.run(serve_frontend(frontend_directory, credentials_directory))
