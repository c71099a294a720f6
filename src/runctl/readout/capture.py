"""Decides what one writer of a slot reads from the ring. Time is passed in; nothing here does I/O.

Every writer follows one rule: save what the schedule requests, less what another writer has saved or is saving. It
leaves that work to a writer that precedes it, which is the owner or one with a lower epoch, for as long as that writer
reports and keeps up. A wrong guess costs only duplicate bytes.
"""

import math
from collections.abc import Collection, Iterator
from itertools import groupby

from runctl.log.requests import LogRequest
from runctl.log.writer import Batch, LogWriter
from runctl.model.chunks import Chunk
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason, intersect_gaps, subtract_gaps
from runctl.model.identifiers import Stream
from runctl.model.leases import Lease, WriterRole
from runctl.model.schedule import Schedule
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    TICKS_PER_SECOND,
    Tick,
    TickRange,
    ceil_to_grid,
    clip_ranges,
    count_ticks,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import (
    WORKING_STATES,
    AssignedSlot,
    CaptureState,
    SlotProgress,
    StreamProgress,
)
from runctl.protocol.storage import Priority

# Beyond either limit on the unsaved data of one log, the rest waits in the ring. A fast slot may hold 0.1 s.
MAX_QUEUED_BYTES = 64 * 2**20
MAX_QUEUED_RING_DEPTHS = 2
MAX_READ_TICKS = TICKS_PER_SECOND
# A backlog is read in steps of this duration, so that all slots advance together, within these sizes.
READ_STEP_S = 0.25
MIN_READ_STEP_BYTES = 2**18
MAX_READ_STEP_BYTES = 2**27
# While storage works but is the bottleneck, more memory would only delay a loss. This much is held at low headroom.
MAX_THROTTLED_BYTES = 2 * 2**20
# Below this fraction of the ring as headroom, a standby shares the backlog of an owner that is still saving.
SHARING_HEADROOM_FRACTION = 0.4
LOW_HEADROOM_FRACTION = 0.3
RATE_AVERAGING_S = 1.0


class SlotCapture:
    def __init__(self, slot: AssignedSlot, lease: Lease) -> None:
        self.spec = slot.spec
        self.lease = lease
        self.writers = {stream: LogWriter(slot.spec.slot, stream, lease) for stream in slot.spec.streams}
        # The process keeps these four current.
        self.frontend_fault: FrontendFault | None = None
        self.state = CaptureState.CAPTURING
        self.min_priority = Priority.RUN
        self.pending_read_count = 0
        # Something was saved since the last report to the other writers.
        self.has_unreported_extent = False
        # Whether each other writer precedes this one, by node name.
        self.peers: dict[str, bool] = {}
        # The latest report of each other writer that is saving.
        self._peer_reports: dict[str, SlotProgress] = {}
        self._unmerged_reports: dict[str, SlotProgress] = {}
        self._saved_bytes = dict.fromkeys(self.writers, 0)
        self._rates = dict.fromkeys(self.writers, 0.0)
        self._peak_age_ticks, self._min_headroom_ticks = 0, int(MAX_TICK)

    def set_assignment(self, slot: AssignedSlot, lease: Lease) -> None:
        self.spec, self.lease = slot.spec, lease
        self.peers = {
            other.writer.node: lease.role is not WriterRole.OWNER
            and (other.role is WriterRole.OWNER or other.epoch < lease.epoch)
            for other in slot.leases
            if other.writer and other is not lease
        }
        self._peer_reports = {node: report for node, report in self._peer_reports.items() if node in self.peers}
        for stream, writer in self.writers.items():
            writer.set_lease(lease, slot.first_ticks[stream], slot.saved_ranges[stream])
            writer.set_unavailable_ranges(slot.unavailable_ranges.get(stream, []))
            writer.add_peer_progress([], slot.losses.get(stream, []))

    def set_schedule(self, schedule: Schedule, ring_depth_ticks: int, grid_ticks: int) -> None:
        self._ring_depth_ticks, self._grid_ticks = ring_depth_ticks, grid_ticks
        self._requests = {
            stream: LogRequest(schedule, self.spec, stream, ring_depth_ticks, grid_ticks) for stream in self.writers
        }

    def set_peer_report(self, node: str, report: SlotProgress | None) -> None:
        """None means that the writer on `node` is silent, or is not saving this slot."""
        if report is None:
            self._peer_reports.pop(node, None)
            return
        # Reports are cumulative, so an idle standby needs only the last.
        self._peer_reports[node] = self._unmerged_reports[node] = report
        if self._has_queued_data():
            self._merge_peer_reports()

    @property
    def is_preceded(self) -> bool:
        """Whether a writer that precedes this one says that it is saving."""
        return bool(self._peer_reports) and any(
            self.peers.get(node) and report.state in WORKING_STATES for node, report in self._peer_reports.items()
        )

    @property
    def is_saving(self) -> bool:
        return (
            not self.is_preceded or self.has_unreported_extent or self.pending_read_count > 0 or self._has_queued_data()
        )

    @property
    def has_new_statistics(self) -> bool:
        return self._min_headroom_ticks != MAX_TICK

    @property
    def is_shared(self) -> bool:
        """Whether this writer reads or holds unsaved data while another is saving too."""
        return bool(self._peer_reports) and (self.pending_read_count > 0 or self._has_queued_data())

    def get_urgent_tick(self, present_tick: Tick) -> Tick:
        """Return the tick before which headroom is low."""
        return Tick(present_tick - round((1 - LOW_HEADROOM_FRACTION) * self._ring_depth_ticks))

    def plan_reads(
        self,
        present_tick: Tick,
        oldest_tick: Tick,
        throttled_writers: Collection[LogWriter] = (),
        reads: Collection[tuple[Stream, TickRange]] = (),
        step_fraction: float = 1.0,
    ) -> Iterator[tuple[Stream, TickRange]]:
        """Yield the oldest range of each stream from `oldest_tick` on that this writer should read.

        `throttled_writers` are the logs of this process whose data is waiting for storage to take more, and
        `reads` are in flight. A `step_fraction` below 1 shortens the ranges.
        """
        self._merge_peer_reports()
        is_preceded = self.is_preceded
        for stream, writer in self.writers.items():
            if self.min_priority is not Priority.RUN:
                writer.discard_batches(self.min_priority)
            request = self._requests[stream]
            unsaved = writer.list_unsaved_ranges(request.list_admitted_ranges(self.min_priority))
            if not unsaved and not writer.resave_ranges:
                continue
            queued, claimed = writer.list_queued_ranges(), self._list_peer_claims(stream)
            excluded = [(MIN_TICK, oldest_tick), *queued, *claimed, *[read[1] for read in reads if read[0] is stream]]
            missing = subtract_ranges(unsaved, excluded)
            has_backlog = missing and missing[0][0] < present_tick - MAX_READ_TICKS
            if writer.resave_ranges and self.min_priority is Priority.RUN and not (is_preceded or has_backlog):
                missing = subtract_ranges(writer.resave_ranges, excluded) or missing
            if not missing or (queued and self._is_queue_full(writer, queued)):
                continue
            start_tick, end_tick = missing[0]
            is_urgent = start_tick <= self.get_urgent_tick(present_tick)
            if writer in throttled_writers and not (is_urgent and self._can_buffer(writer)):
                continue
            if is_preceded:
                age_ticks, _ = request.measure_lag(start_tick, present_tick)
                # Without a claim, the other writer's schedule probably lacks this window.
                can_help = not claimed or self._can_share_backlog(start_tick, present_tick, throttled_writers)
                if not can_help or to_seconds(age_ticks) <= STALL_TIMEOUT_S:
                    continue
            step_ticks = math.ceil(step_fraction * self._compute_read_step(stream))
            limit_tick = max(start_tick, present_tick - self._ring_depth_ticks) + step_ticks
            yield stream, (start_tick, min(end_tick, ceil_to_grid(limit_tick, self._grid_ticks)))

    def add_chunks(self, stream: Stream, chunks: list[Chunk]) -> None:
        """Take the consecutive `chunks` that a front-end has returned."""
        self._merge_peer_reports()
        writer = self.writers[stream]
        for reason, group in groupby(chunks, key=lambda chunk: chunk.gap_reason):
            run = list(group)
            start_tick, end_tick = run[0].start_tick, run[-1].end_tick
            if reason:
                writer.add_losses([Gap(start_tick, end_tick, reason)])
            else:
                writer.queue_chunks(run, self._requests[stream].get_priority(start_tick, end_tick))

    def record_overruns(self, oldest_tick: Tick, was_frontend_down: bool = False) -> None:
        """Record the requested ticks that have left the ring. The read that ends an outage reveals the last ones."""
        state = CaptureState.FRONTEND_UNREACHABLE if was_frontend_down else self.state
        self._merge_peer_reports()
        for stream, writer in self.writers.items():
            expired = writer.list_unsaved_ranges(clip_ranges(self._requests[stream].ranges, MIN_TICK, oldest_tick))
            if expired and not self.is_preceded:
                lost = subtract_ranges(expired, writer.list_queued_ranges())
                unsavable = self._requests[stream].list_unsavable_ranges(state, self.min_priority)
                overruns = subtract_gaps([Gap(*tick_range, GapReason.RING_OVERRUN) for tick_range in lost], unsavable)
                writer.add_losses(intersect_gaps(unsavable, lost) + overruns)

    def record_save(self, batch: Batch, present_tick: Tick) -> bool:
        """Return whether `batch` has the first or last tick of a requested range, for which a command may wait."""
        stream, (start_tick, end_tick) = batch.writer.stream, batch.tick_range
        self.has_unreported_extent = True
        self._saved_bytes[stream] += batch.byte_count
        self._sample_lag(stream, start_tick, present_tick)
        return any(start == start_tick or start_tick < end <= end_tick for start, end in self._requests[stream].ranges)

    def update_statistics(self, elapsed_s: float, present_tick: Tick) -> tuple[float, float]:
        """Return the peak unsaved age and the least headroom of the `elapsed_s` since the previous call."""
        self._merge_peer_reports()
        for stream, writer in self.writers.items():
            expected_bytes = self._rates[stream] * elapsed_s
            self._rates[stream] += (self._saved_bytes[stream] - expected_bytes) / max(elapsed_s, RATE_AVERAGING_S)
            self._saved_bytes[stream] = 0
            if unsaved := writer.list_unsaved_ranges(self._requests[stream].ranges):
                self._sample_lag(stream, unsaved[0][0], present_tick)
        age_ticks, headroom_ticks = self._peak_age_ticks, min(self._min_headroom_ticks, self._ring_depth_ticks)
        self._peak_age_ticks, self._min_headroom_ticks = 0, MAX_TICK
        return to_seconds(age_ticks), to_seconds(headroom_ticks)

    def build_progress(self, reads: dict[Stream, TickRange], lag: tuple[float, float] = (0, 0)) -> SlotProgress:
        streams = [
            StreamProgress(
                stream, log.extents, log.losses, log.list_queued_ranges(), reads.get(stream), round(self._rates[stream])
            )
            for stream, log in self.writers.items()
        ]
        return SlotProgress(self.spec.slot, self.lease.epoch, self.state, *lag, streams, self.frontend_fault)

    def _has_queued_data(self) -> bool:
        return any(writer.queue for writer in self.writers.values())

    def _merge_peer_reports(self) -> None:
        while self._unmerged_reports:
            for progress in self._unmerged_reports.popitem()[1].streams:
                if writer := self.writers.get(progress.stream):
                    writer.add_peer_progress(progress.extents, progress.losses)

    def _list_peer_claims(self, stream: Stream) -> list[TickRange]:
        claims = []
        for report in self._peer_reports.values():
            for progress in report.streams:
                if progress.stream is stream and report.state in WORKING_STATES:
                    claims += [*progress.queued, progress.reading] if progress.reading else progress.queued
        return claims

    def _compute_read_step(self, stream: Stream) -> int:
        bytes_per_s = max(1, self.spec.raw_bytes_per_s if stream is Stream.RAW else self.spec.reduced_bytes_per_s)
        step_bytes = min(max(READ_STEP_S * bytes_per_s, MIN_READ_STEP_BYTES), MAX_READ_STEP_BYTES)
        return min(MAX_READ_TICKS, to_ticks(step_bytes / bytes_per_s))

    def _can_share_backlog(
        self, start_tick: Tick, present_tick: Tick, throttled_writers: Collection[LogWriter]
    ) -> bool:
        """A process whose own data waits for storage takes only ticks that are clearly older."""
        return start_tick < present_tick - (1 - SHARING_HEADROOM_FRACTION) * self._ring_depth_ticks and all(
            batch.tick_range[0] > start_tick + MAX_READ_TICKS for writer in throttled_writers for batch in writer.queue
        )

    def _can_buffer(self, writer: LogWriter) -> bool:
        queued_bytes = sum([batch.byte_count for batch in writer.queue])
        return self.state is CaptureState.STORAGE_UNREACHABLE or queued_bytes < MAX_THROTTLED_BYTES

    def _is_queue_full(self, writer: LogWriter, queued: list[TickRange]) -> bool:
        max_bytes = max(MAX_QUEUED_BYTES, 0.1 * self.spec.dump_bytes_per_s)
        queued_bytes = sum([batch.byte_count for batch in writer.queue])
        return queued_bytes >= max_bytes or count_ticks(queued) >= MAX_QUEUED_RING_DEPTHS * self._ring_depth_ticks

    def _sample_lag(self, stream: Stream, unsaved_tick: Tick, present_tick: Tick) -> None:
        age_ticks, headroom_ticks = self._requests[stream].measure_lag(unsaved_tick, present_tick)
        self._peak_age_ticks = max(self._peak_age_ticks, age_ticks)
        self._min_headroom_ticks = min(self._min_headroom_ticks, headroom_ticks)
