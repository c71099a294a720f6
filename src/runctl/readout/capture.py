"""Moves one slot's requested ticks from its ring to its log.

A loss is recorded only for ticks that have left the ring, or that block admitted data behind them. A `not_requested`
record is written only together with the record after it, and the backfill log takes any look-back that it blocks.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.frontend.client import FrontendClient
from runctl.log.replication import Replicator
from runctl.log.slot_log import ChainStore, SlotLog
from runctl.log.writer import SegmentWriter
from runctl.model.chunks import Chunk, build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.schedule import MAX_TRIGGER_AGE_S, Schedule
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    TICKS_PER_SECOND,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    floor_to_grid,
    to_seconds,
    to_ticks,
)
from runctl.model.timing import MIN_FLUSH_INTERVAL_S
from runctl.protocol.leases import CaptureState, Lease, SlotProgress, StreamProgress
from runctl.protocol.storage import Priority
from runctl.readout.backfill import has_unrecovered_segment, list_skippable_ranges
from runctl.readout.demand import StreamDemand, find_next_range
from runctl.readout.trace import SaveTrace

# Beyond this much unsaved data per stream, the rest waits in the ring.
MAX_QUEUED_BYTES = 64 * 2**20
# A continuing loss is recorded in steps of this length, because a full disk has little room for gap records.
LOSS_STEP_TICKS = TICKS_PER_SECOND
# The length of one read, in flush intervals.
CATCH_UP_SPEED = 8
RATE_AVERAGING_S = 1.0
# A new owner that finds one of these at the end of the log attributes the adjoining loss to it too.
CONTINUING_REASONS = (GapReason.NO_CAPACITY, GapReason.STORAGE_FULL, GapReason.FRONTEND_DOWN)


@dataclass(kw_only=True)
class CaptureServices:
    """What the slots of one process share."""

    replicator: Replicator
    chain_store: ChainStore
    trace: SaveTrace
    request_report: Callable[[], None]
    schedule: Schedule
    ring_depth_ticks: int
    grid_ticks: int


@dataclass(slots=True)
class StreamStatistics:
    durable_bytes: int = 0
    bytes_per_s: float = 0.0


class SlotCapture:
    def __init__(self, lease: Lease, frontend: FrontendClient, services: CaptureServices) -> None:
        self.spec = lease.spec
        self.log = SlotLog(lease, services.replicator, services.chain_store, self)
        self.frontend = frontend
        self.request_read: Callable[[], None] = lambda: None
        # The streams whose latest read left requested data in the ring.
        self.backlogged_streams: set[Stream] = set()
        self._services = services
        self._epoch = lease.record.epoch
        # Why each stream last fell behind. Ticks that leave the ring before it has caught up are lost for that reason.
        self._loss_reasons: dict[Stream, GapReason] = {}
        self._statistics = {stream: StreamStatistics() for stream in self.spec.log_streams}
        self._peak_age_ticks, self._min_headroom_ticks = 0, services.ring_depth_ticks
        self.apply_schedule()

    def apply_schedule(self) -> None:
        services = self._services
        self._demands = {
            stream: StreamDemand(services.schedule, self.spec, stream, services.ring_depth_ticks, services.grid_ticks)
            for stream in self.spec.streams
        }
        self._update_backfill_demand()

    def plan_reads(self) -> Iterator[tuple[Stream, TickRange]]:
        """A backlog is read in steps, each after the previous one is saved, so storage's queues stay short."""
        services = self._services
        oldest_tick = self.get_oldest_tick()
        flush_ticks = ceil_to_grid(to_ticks(services.replicator.get_timing().flush_interval_s), services.grid_ticks)
        for stream, writer in self.log.writers.items():
            if writer.queued_bytes < MAX_QUEUED_BYTES and (next_range := self._find_next_read(stream, writer)):
                start_tick, end_tick = next_range
                # The first step of a window is short, because the oldest data of all slots is the most urgent.
                is_first_step = start_tick > max(writer.end_tick, oldest_tick + flush_ticks)
                step_ticks = flush_ticks * (1 if is_first_step else CATCH_UP_SPEED)
                yield stream, (start_tick, Tick(min(end_tick, max(start_tick, oldest_tick) + step_ticks)))

    def append_ring_data(self, stream: Stream, start_tick: Tick, chunks: list[Chunk]) -> bool:
        """Append the checked result of a read from `start_tick`, and return whether that read was still current."""
        writer = self.log.writers.get(stream)
        next_range = self._find_next_read(stream, writer) if writer else None
        if writer is None or next_range is None or next_range[0] != start_tick:
            return False
        for chunk in chunks:
            self._append_gaps(stream, writer, chunk.start_tick)
            priority = self._demands[stream].get_priority(chunk.start_tick, chunk.end_tick)
            writer.append_chunk(replace(chunk, epoch=self._epoch), priority)
        return True

    def record_losses(self) -> None:
        """Write gap records for the requested ticks that have left the ring."""
        oldest_tick = self.frontend.get_expired_tick()
        for stream, writer in self.log.writers.items():
            obstacle = self._find_obstacle(stream, writer) if self._demands[stream].requested else None
            if obstacle:
                self._loss_reasons[stream] = obstacle
            lost = writer.end_tick < oldest_tick and clip_ranges(
                self._demands[stream].requested, writer.end_tick, oldest_tick
            )
            if lost and (lost[0][1] < oldest_tick or oldest_tick - lost[0][0] >= LOSS_STEP_TICKS):
                self._append_gaps(stream, writer, lost[-1][1])
            elif not lost and not obstacle:
                self._loss_reasons[stream] = GapReason.RING_OVERRUN
        # Readers wait at a skipped range until the backfill log has passed it.
        if backfill_writer := self.log.writers.get(Stream.BACKFILL):
            for _, end_tick in self._skippable_ranges:
                if backfill_writer.end_tick < end_tick <= oldest_tick:
                    self._append_gaps(Stream.BACKFILL, backfill_writer, end_tick)

    def get_oldest_tick(self) -> Tick:
        """Return an estimate of the ring's oldest tick that is never too late."""
        present_tick = self.frontend.get_present_tick()
        return max(MIN_TICK, floor_to_grid(present_tick - self._services.ring_depth_ticks, self._services.grid_ticks))

    def get_requestable_tick(self, stream: Stream) -> Tick:
        """Return a lower bound of the ticks of `stream` that a current or future window needs backfilled."""
        dump_stream = self.spec.dump_stream
        if stream not in (dump_stream, Stream.BACKFILL):
            return MAX_TICK
        reach_ticks = to_ticks(MAX_TRIGGER_AGE_S) + self._services.ring_depth_ticks
        return min(self._demands[dump_stream].first_requested_tick, Tick(self.get_oldest_tick() - reach_ticks))

    def classify_gaps(self, stream: Stream, start_tick: Tick, end_tick: Tick) -> list[Gap]:
        final_gap = self.log.final_gaps.get(stream)
        inherited = final_gap.reason if final_gap and final_gap.reason in CONTINUING_REASONS else GapReason.RING_OVERRUN
        return self._demands[stream].classify_gaps(start_tick, end_tick, self._loss_reasons.get(stream, inherited))

    def get_next_priority(self, stream: Stream, tick: Tick) -> Priority:
        """Return the priority of the first requested data from `tick` on. Idle logs of raw data expect a dump."""
        demand = self._demands[stream]
        if next_range := find_next_range(demand.requested, tick):
            return demand.get_priority(next_range[0], Tick(next_range[0] + 1))
        return Priority.RUN if stream is Stream.REDUCED else Priority.DUMP

    def handle_log_change(self) -> None:
        self._update_backfill_demand()
        self.request_read()
        # In a large cluster, hundreds of extra reports would delay the chain changes of the remaining slots.
        is_cluster_large = self._services.replicator.get_timing().flush_interval_s > MIN_FLUSH_INTERVAL_S
        if self.log.has_taken_over and not is_cluster_large:
            self._services.request_report()

    def handle_durable_chunks(self, stream: Stream, chunks: list[Chunk]) -> None:
        start_tick, end_tick = chunks[0].start_tick, chunks[-1].end_tick
        self._services.trace.record_save(self.spec.slot, stream.code, self._epoch, start_tick, end_tick)
        size = sum([len(chunk.data) for chunk in chunks])
        self._statistics[stream].durable_bytes += size
        self._sample_lag(stream, start_tick)
        writer = self.log.writers[stream]
        if writer.queued_bytes + size >= MAX_QUEUED_BYTES or (stream in self.backlogged_streams and not writer.queue):
            self.request_read()
        for range_start, range_end in self._demands[stream].requested:
            if start_tick <= range_start < end_tick or start_tick < range_end <= end_tick:
                self._services.request_report()

    def build_progress(self, elapsed_s: float) -> SlotProgress:
        """`elapsed_s` is the time since the previous call."""
        streams = []
        for stream, statistics in self._statistics.items():
            expected_bytes = statistics.bytes_per_s * elapsed_s
            statistics.bytes_per_s += (statistics.durable_bytes - expected_bytes) / max(elapsed_s, RATE_AVERAGING_S)
            statistics.durable_bytes = 0
            if writer := self.log.writers.get(stream):
                self._sample_lag(stream, writer.durable_tick)
            gaps = self.log.list_saved_gaps(stream)
            losses, skipped = (
                [gap for gap in gaps if gap.reason.is_loss],
                [gap for gap in gaps if not gap.reason.is_loss],
            )
            streams.append(
                StreamProgress(stream, self.log.get_saved_tick(stream), losses, skipped, round(statistics.bytes_per_s))
            )
        age_s, headroom_s = to_seconds(self._peak_age_ticks), to_seconds(self._min_headroom_ticks)
        self._peak_age_ticks, self._min_headroom_ticks = 0, self._services.ring_depth_ticks
        fault = self.frontend.get_slot_fault(self.spec)
        return SlotProgress(self.spec.slot, self._epoch, self.get_state(), age_s, headroom_s, streams, fault)

    def get_state(self) -> CaptureState:
        writers = self.log.writers
        if not self.log.has_taken_over or not writers:
            return (
                CaptureState.RECOVERING
                if self._services.replicator.selector.selection
                else CaptureState.STORAGE_UNREACHABLE
            )
        if self.log.record.is_gap_only:
            return CaptureState.NO_CAPACITY
        if not all(self._services.replicator.selector.are_working(item.segment.replicas) for item in writers.values()):
            return CaptureState.STORAGE_UNREACHABLE
        # Each new pair of replicas seems to work until it times out, so an owner that is cut off would look healthy.
        if self.log.unsuccessful_change_count > 1 and any(writer.queue for writer in writers.values()):
            return CaptureState.STORAGE_UNREACHABLE
        if (fault := self.frontend.get_slot_fault(self.spec)) and fault.blocks_reading:
            return CaptureState.FRONTEND_UNREACHABLE
        if any(self._get_min_priority(writer) > Priority.RUN for writer in writers.values()):
            return CaptureState.STORAGE_FULL
        return CaptureState.SPOOLING if any(map(self.log.is_spooling, writers)) else CaptureState.CAPTURING

    def _get_min_priority(self, writer: SegmentWriter) -> Priority:
        if self.log.record.is_gap_only:
            return Priority.ESSENTIAL
        # Ticks must not be given up as `storage_full` just before the writer moves to nodes that have space.
        selector, replicas = self._services.replicator.selector, writer.segment.replicas
        return min(map(selector.get_min_priority, (replicas, selector.selection or replicas)))

    def _find_next_read(self, stream: Stream, writer: SegmentWriter) -> TickRange | None:
        demand = self._demands[stream]
        if not demand.requested:
            return None
        return find_next_range(demand.list_admitted_ranges(self._get_min_priority(writer)), writer.end_tick)

    def _find_obstacle(self, stream: Stream, writer: SegmentWriter) -> GapReason | None:
        if self.log.record.is_gap_only:
            return GapReason.NO_CAPACITY
        if self.frontend.is_stream_down(self.spec.slot, self.spec.get_source_stream(stream)):
            return GapReason.FRONTEND_DOWN
        return GapReason.STORAGE_FULL if self._get_min_priority(writer) > Priority.RUN else None

    def _append_gaps(self, stream: Stream, writer: SegmentWriter, end_tick: Tick) -> None:
        if writer.end_tick < end_tick:
            for gap in self.classify_gaps(stream, writer.end_tick, end_tick):
                writer.append_chunk(build_gap_chunk(gap, self._epoch), Priority.ESSENTIAL)
            if stream is self.spec.dump_stream:
                self._update_backfill_demand()

    def _update_backfill_demand(self) -> None:
        stream = self.spec.dump_stream
        demand = self._demands[stream]
        self._skippable_ranges = list_skippable_ranges(self.log, stream, demand.lookback_end_tick)
        self._demands[Stream.BACKFILL] = demand.derive_backfill(self._skippable_ranges)

    def _sample_lag(self, stream: Stream, durable_tick: Tick) -> None:
        # The backfill log then duplicates ticks that may have been saved long ago.
        if stream is Stream.BACKFILL and has_unrecovered_segment(self.log, self.spec.dump_stream):
            return
        age_ticks, headroom_ticks = self._demands[stream].measure_lag(durable_tick, self.frontend.get_present_tick())
        self._peak_age_ticks = max(self._peak_age_ticks, age_ticks)
        self._min_headroom_ticks = min(self._min_headroom_ticks, headroom_ticks)
