"""The process that fills the rings of one UDP port.

Ticks are sealed by the time at which the socket was last found empty. So a stall of this process delays the frames
that wait in the socket's buffer, but does not make them late.
"""

import contextlib
import select
import time
from pathlib import Path

from runctl.gateway.counters import PortCounter, map_port_counters
from runctl.gateway.datagrams import DatagramSocket
from runctl.gateway.parser import FrameParser, ParsedBatch
from runctl.gateway.processes import ProducerControl
from runctl.gateway.sequences import SequenceTracker
from runctl.model.addresses import parse_address
from runctl.model.frame_formats import SEQUENCE_FIELD
from runctl.model.frontend_settings import FrontendSettings, UdpPort
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.ticks import MAX_TICK, Tick, to_ticks
from runctl.ring.clock import RingClock
from runctl.ring.frontend import open_producer
from runctl.ring.writer import MAX_LEAD_TICKS, StreamWriter

SEAL_INTERVAL_S = 0.005
# After a batch that was not full, the next one may accumulate for this long. Each batch has a fixed cost.
MAX_BATCH_DELAY_S = 0.001
# If the socket is never empty for this many intervals, the rings advance anyway. A stall counts as one interval.
MAX_BACKLOG_SEAL_COUNT = 80


class PortWriter:
    """Passes the frames of one port to the writers of its sources. It does no I/O."""

    def __init__(self, port: UdpPort, writers: list[StreamWriter], counters: memoryview, present_tick: Tick) -> None:
        self._writers, self._counters, self._start_tick = writers, counters, present_tick
        self._latency_ticks, self._last_seal_tick = to_ticks(port.latency_s), present_tick
        sequence = None if port.frame_format.frame_ticks else port.frame_format.fields.get(SEQUENCE_FIELD)
        self._trackers = [SequenceTracker(sequence.modulus) for _ in writers] if sequence else []

    def write_batch(self, batch: ParsedBatch, present_tick: Tick) -> None:
        self._counters[PortCounter.MALFORMED_DATAGRAMS] += batch.malformed_count
        self._counters[PortCounter.UNKNOWN_FRAMES] += batch.unknown_count
        for source_index, tick, data, frame_count, sequence in batch.runs:
            self._writers[source_index].write_frames(tick, data, frame_count, present_tick)
            if self._trackers and tick <= present_tick + MAX_LEAD_TICKS:
                tracker = self._trackers[source_index]
                # No sequence number can show a loss before the first frame, so the gap of this start extends to it.
                # A later first frame gets no gap, because that would report a quiet source as down.
                if not tracker.has_frames and self._start_tick < tick < self._start_tick + self._latency_ticks:
                    self._writers[source_index].mark_loss(self._start_tick, tick)
                tracker.add_frame(sequence, tick)

    def seal_ticks(self, drained_tick: Tick, present_tick: Tick, drop_count: int, count_delay_ticks: int = 0) -> None:
        """Every frame that arrived before `drained_tick` was written, or is one of `drop_count` new drops.

        Those were counted after `present_tick`, and at most `count_delay_ticks` after it.
        """
        self._counters[PortCounter.KERNEL_DROPS] += drop_count
        self.record_missing_frames(drained_tick)
        for writer in self._writers:
            if drop_count:
                writer.mark_loss(self._last_seal_tick - self._latency_ticks, present_tick + count_delay_ticks)
            writer.seal_due_ticks(drained_tick)
        self._last_seal_tick = present_tick

    def record_missing_frames(self, drained_tick: Tick) -> None:
        for tracker, writer in zip(self._trackers, self._writers, strict=False):
            for jump in tracker.pop_losses(writer.compute_due_tick(drained_tick)):
                self._counters[PortCounter.MISSING_FRAMES] += jump.missing_count
                writer.mark_loss(jump.start_tick, jump.end_tick)


def receive_port(settings: FrontendSettings, directory: Path, port: UdpPort, control: ProducerControl) -> None:
    clock, parser, stream = RingClock(directory, settings.utc_offset_s), FrameParser(port), Stream(port.stream)
    address = Address(port.host or parse_address(settings.address).host, port.port)
    with contextlib.ExitStack() as stack:
        producers = [open_producer(settings, directory, (SlotId(source.slot), stream)) for source in port.sources]
        datagrams = DatagramSocket(address, settings.get_rate(stream) * len(producers), parser.buffers)
        stack.callback(datagrams.close)
        sealed_tick = drained_tick = clock.get_present_tick()
        frame_ticks, latency_ticks = port.frame_format.frame_ticks, to_ticks(port.latency_s)
        timing = frame_ticks, sealed_tick, latency_ticks, settings.get_fragment_ticks(stream)
        writers = [StreamWriter(producer, *timing) for producer in producers]
        for writer in writers:
            stack.callback(writer.close)
        port_writer = PortWriter(port, writers, map_port_counters(directory, port.port), sealed_tick)
        port_writer.seal_ticks(drained_tick, drained_tick, 0)
        control.report_ready()
        batch_delay_s, seal_interval_ticks = min(MAX_BATCH_DELAY_S, datagrams.buffered_s / 8), to_ticks(SEAL_INTERVAL_S)
        poller, backlog_seal_count = select.poll(), 0
        poller.register(datagrams.socket, select.POLLIN)
        while True:
            call_tick = clock.get_present_tick()
            sizes = datagrams.receive_datagrams()
            present_tick, is_drained = clock.get_present_tick(), len(sizes) < len(parser.buffers)
            if len(sizes):
                port_writer.write_batch(parser.parse_batch(sizes, present_tick), present_tick)
            if is_drained:
                drained_tick, backlog_seal_count = call_tick, 0
            if abs(call_tick - sealed_tick) >= seal_interval_ticks:
                if (backlog_seal_count := backlog_seal_count + 1) > MAX_BACKLOG_SEAL_COUNT:
                    drained_tick = Tick(max(drained_tick, call_tick - MAX_BACKLOG_SEAL_COUNT * seal_interval_ticks))
                drop_count = datagrams.count_new_drops()
                count_delay_ticks = max(0, clock.get_present_tick() - present_tick)
                port_writer.seal_ticks(drained_tick, present_tick, drop_count, count_delay_ticks)
                sealed_tick = call_tick
                if not control.is_running():
                    port_writer.record_missing_frames(MAX_TICK)
                    return
            if not len(sizes):
                poller.poll(1e3 * SEAL_INTERVAL_S)
            elif is_drained:
                time.sleep(batch_delay_s)
