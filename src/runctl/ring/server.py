"""Serves the rings of one directory with the front-end protocol. Their producers may be other processes."""

import asyncio
import contextlib
import itertools
import logging
import os
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from pathlib import Path

from runctl.model.addresses import parse_address
from runctl.model.formats import UnsupportedFormatError
from runctl.model.frontend_settings import MAX_LATENCY_S, FrontendSettings, StreamKey
from runctl.model.identifiers import TRIGGER_STREAMS, SlotId, Stream
from runctl.model.ticks import MIN_TICK, Tick, floor_to_grid, to_ticks
from runctl.protocol.frontend import ReadRings, RingData, SubmissionResults, SubmitDecisions
from runctl.ring.clock import RingClock
from runctl.ring.cutter import Cutter, RawSlot
from runctl.ring.directory import RingError, get_ring_path
from runctl.ring.layout import RingFile
from runctl.ring.monitor import CHECK_INTERVAL_S, CounterMonitor
from runctl.ring.reader import RingReader
from runctl.ring.replies import ChunkSource, build_results, listen_for_readers
from runctl.transport.connection import Connection
from runctl.transport.network import Listener

logger = logging.getLogger(__name__)

PIN_INTERVAL_S = 0.05
# A stream whose producer has stalled holds back the others for at most this long. Its own results are then short.
MAX_STREAM_LAG_TICKS = to_ticks(MAX_LATENCY_S + 0.1)


class RingServer:
    def __init__(
        self,
        settings: FrontendSettings,
        directory: Path,
        clock: RingClock,
        read_other_counters: Callable[[], dict[str, dict[str, int]]] = dict,
    ) -> None:
        self._settings = settings
        self._depth_ticks = settings.depth_ticks
        self._clock = clock
        self._read_other_counters = read_other_counters
        self._paths = {key: get_ring_path(directory, key) for key in settings.list_streams()}
        self._readers: dict[StreamKey, RingReader] = {}
        self._open_errors: dict[StreamKey, str] = {}
        self._newest_tick = MIN_TICK
        self._directory = directory
        self._raw_slots = dict.fromkeys(settings.list_slots(), RawSlot(settings.get_rate(settings.cut_stream), None))

    @cached_property
    def _cutter(self) -> Cutter:
        """It is first used after the address is bound, which excludes a second server of this directory."""
        grid_ticks, present_tick = self._settings.grid_ticks, self._clock.get_present_tick()
        return Cutter(self._directory, self._raw_slots, grid_ticks, self._depth_ticks, present_tick)

    async def listen(self, keys: Sequence[bytes]) -> Listener:
        self.open_rings()
        address = parse_address(self._settings.address)
        return await listen_for_readers(address, keys, self.read_rings, self.submit_decisions)

    async def maintain_rings(self) -> None:
        """Run this in a task for as long as the server listens."""
        with contextlib.closing(self._cutter):
            async with asyncio.TaskGroup() as group:
                group.create_task(self._cutter.run(self._clock.get_present_tick))
                await self._repeat_maintenance()

    async def _repeat_maintenance(self) -> None:
        monitor = CounterMonitor(self._clock)
        for step in itertools.count():
            for reader in self._readers.values():
                reader.update_pins()
            if step % round(CHECK_INTERVAL_S / PIN_INTERVAL_S) == 0:
                self.open_rings()
                rings = {reader.ring.path.stem: reader.ring for reader in self._readers.values()}
                monitor.check_counters(
                    {name: ring.read_counters() for name, ring in rings.items()} | self._read_other_counters(),
                    {name: ring.read_refused_lead() for name, ring in rings.items()},
                )
            await asyncio.sleep(PIN_INTERVAL_S)

    def open_rings(self) -> None:
        """Open the files that are new or have been replaced. A stream without a usable file is unknown to readers."""
        for key, path in self._paths.items():
            with contextlib.suppress(KeyError, OSError):
                if os.path.samestat(path.stat(), os.fstat(self._readers[key].ring.mapping.descriptor)):
                    continue
            try:
                ring = RingFile(path)
                if ring.geometry.grid_ticks != self._settings.grid_ticks:
                    raise RingError(f"{path} has grid_ticks={ring.geometry.grid_ticks}")
                self._readers[key] = RingReader(ring)
                if key[1] is self._settings.cut_stream:
                    self._raw_slots[key[0]] = self._raw_slots[key[0]]._replace(source=self._readers[key])
            except (OSError, RingError, UnsupportedFormatError) as error:
                if self._open_errors.get(key) != str(error):
                    logger.warning("cannot open the ring of stream %s of slot %d: %s", key[1], key[0], error)
                self._open_errors[key] = str(error)

    def read_rings(self, connection: Connection, request: ReadRings) -> RingData:
        """The reply states no `max_latency_ticks`, because a producer that stalls publishes its frames late."""

        def find_source(slot: SlotId, stream: Stream) -> ChunkSource | None:
            if stream in TRIGGER_STREAMS:
                return self._cutter.find_source(slot, stream, present_tick)
            reader = self._readers.get((slot, stream))
            return partial(reader.read_chunks, connection) if reader else None

        present_tick = self._clock.get_present_tick()
        oldest_tick = self._advance_rings(present_tick)
        results = build_results(request.reads, oldest_tick, self._newest_tick, find_source)
        return RingData(max(present_tick, self._newest_tick), oldest_tick, self._newest_tick, results, can_cut=True)

    def submit_decisions(self, _connection: Connection, request: SubmitDecisions) -> SubmissionResults:
        present_tick = self._clock.get_present_tick()
        return self._cutter.submit_decisions(request, present_tick, self._advance_rings(present_tick))

    def _advance_rings(self, present_tick: Tick) -> Tick:
        """Update `_newest_tick`, and return the oldest tick."""
        sealed_ticks = [reader.sealed_tick for reader in self._readers.values()] or [present_tick]
        sealed_tick = min(present_tick, max(min(sealed_ticks), max(sealed_ticks) - MAX_STREAM_LAG_TICKS))
        # Trigger entries expire by the clock, so they must become readable even if every producer stalls.
        entries_end_tick = self._cutter.last_entry_tick + self._settings.grid_ticks
        sealed_tick = max(sealed_tick, min(entries_end_tick, present_tick - MAX_STREAM_LAG_TICKS))
        self._newest_tick = max(self._newest_tick, floor_to_grid(sealed_tick, self._settings.grid_ticks))
        return Tick(max(MIN_TICK, self._newest_tick - self._depth_ticks))
