"""Decides what one writer of a slot reads from the ring. Time is passed in; nothing here does I/O.

Every writer follows one rule. It may take the requested ticks that no writer has saved or claimed: at once if no other
writer precedes it, and otherwise when they have waited for the help delay. The owner precedes all others, and then the
lower epoch does. A writer that is silent or reports a fault has neither precedence nor claims, and a claim lapses when
it is overdue. A wrong guess costs only duplicate bytes.
"""

import math
from collections.abc import Callable, Iterable
from itertools import groupby
from operator import attrgetter

from runctl.frontend.client import READ_TIMEOUT_S
from runctl.frontend.outages import OutageLimit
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
    floor_to_grid,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.frontend import RingData
from runctl.protocol.leases import (
    WORKING_STATES,
    AssignedSlot,
    CaptureState,
    SlotProgress,
    StreamProgress,
)
from runctl.protocol.storage import Priority
from runctl.readout.claims import Demand, Pace, ProxyClaim
from runctl.readout.statistics import SlotStatistics
from runctl.runs.exclusions import collect_fully_excluded_slots

# Beyond either limit on the unsaved data of one log, the rest waits in the ring. A fast slot may hold 0.1 s.
MAX_QUEUED_BYTES = 64 * 2**20
MAX_QUEUED_RING_DEPTHS = 2
MAX_READ_TICKS = TICKS_PER_SECOND
# A backlog is read in steps of at least this duration, so that all slots advance together, within these sizes.
READ_STEP_S = 0.25
MIN_READ_STEP_BYTES = 2**18
MAX_READ_STEP_BYTES = 16 * 2**20
# A request to a front-end that is down can wait until its timeout, and a step of its range must then be in the ring.
OUTAGE_READ_TICKS = MAX_READ_TICKS + to_ticks(READ_TIMEOUT_S)
# Ticks with less than this fraction of the ring as headroom are read even if the window is full.
LOW_HEADROOM_FRACTION = 0.3
# Ticks with less than this fraction of the ring as headroom are sent to this many proxies at once.
EXPIRING_FRACTION = 0.2
EXPIRING_PROXY_COUNT = 3
# While storage works but is the bottleneck, more memory would only delay a loss. So a log reads only this much of them.
MAX_RESCUED_BYTES = 2 * 2**20
# A helper reads in bursts, so it counts as saving a slot for this long after each read.
HELP_HOLD_S = 1.5
BLOCKED_STATES = (CaptureState.FRONTEND_UNREACHABLE, CaptureState.STORAGE_UNREACHABLE)

_get_gap_reason = attrgetter("gap_reason")


def queue_ring_chunks(
    writer: LogWriter, chunks: list[Chunk], get_priority: Callable[[Tick, Tick], Priority], claim_time: float
) -> None:
    """Queue the data among the consecutive `chunks`, and record their gaps as losses."""
    for reason, group in groupby(chunks, key=_get_gap_reason):
        run = list(group)
        start_tick, end_tick = run[0].start_tick, run[-1].end_tick
        if reason:
            writer.add_losses([Gap(start_tick, end_tick, reason)])
        else:
            writer.queue_chunks(run, get_priority(start_tick, end_tick), claim_time)


class SlotCapture:
    def __init__(self, slot: AssignedSlot, lease: Lease) -> None:
        self.spec = slot.spec
        self.lease = lease
        self.writers = {stream: LogWriter(slot.spec.slot, stream, lease) for stream in slot.spec.streams}
        # The process keeps these seven current.
        self.frontend_latency_s = 0.0
        self.frontend_fault: FrontendFault | None = None
        # The ticks that leave the ring during the front-end's latest outage.
        self.outage_range: TickRange | None = None
        self.state = CaptureState.CAPTURING
        self.min_priority = Priority.RUN
        # If no working writer precedes this one: whether the process has capacity for the slot, or lacks it.
        self.is_leading = self.lacks_capacity = False
        # The duration of one read of a backlog, which the process adapts to its window.
        self.read_step_s = READ_STEP_S
        # The reads in flight with their start times, and the start time of the latest read.
        self.reads: dict[Demand, float] = {}
        self.read_time = -math.inf
        self.proxy_claims: list[ProxyClaim] = []
        # Until this time, only proxies read for this writer.
        self.read_resume_time = -math.inf
        # The streams that are read without waiting for the next flush, with the tick at which each continues.
        self.backlog_ticks: dict[Stream, Tick] = {}
        # How long the slot's oldest unsaved tick had waited at the latest `list_demands`, and whether it was urgent.
        self.unsaved_age_s, self.has_low_headroom = 0.0, False
        self.oldest_unsaved_tick = MAX_TICK
        self.statistics = SlotStatistics(self.writers)
        # When a helper last saved a tick first, while this writer was leading.
        self.help_time = -math.inf
        # Something was saved since the last report to the other writers.
        self.has_unreported_extent = False
        # Whether each other writer precedes this one, by node name.
        self.peers: dict[str, bool] = {}
        # The latest report of each other writer that is saving.
        self._peer_reports: dict[str, SlotProgress] = {}
        self._unmerged_reports: dict[str, SlotProgress] = {}
        # Whether a writer that precedes this one says that it is saving, and the highest unsaved age in their reports.
        self.is_preceded, self._peer_age_s = False, -math.inf
        # The declared rate of each stream until it has been read, and then the measured one.
        declared_rates = {Stream.RAW: slot.spec.raw_bytes_per_s, Stream.REDUCED: slot.spec.reduced_bytes_per_s}
        self._bytes_per_tick = {stream: max(1, declared_rates[stream]) / TICKS_PER_SECOND for stream in self.writers}
        self._requests: dict[Stream, LogRequest] = {}
        self._is_excluded = False
        self._active_streams: set[Stream] = set()
        # The ring's oldest tick when this writer last did not lack capacity.
        self._capacity_tick: Tick | None = None
        self._outage_limit = OutageLimit()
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
        self._summarize_peer_reports()
        for stream, writer in self.writers.items():
            writer.set_lease(lease, slot.first_ticks[stream], slot.saved_ranges[stream])
            writer.set_unavailable_ranges(slot.unavailable_ranges.get(stream, []))
            writer.stored_ranges = slot.stored_ranges.get(stream, writer.stored_ranges)
            writer.add_peer_progress([], slot.losses.get(stream, []))

    def set_schedule(self, schedule: Schedule, ring_depth_ticks: int, grid_ticks: int) -> None:
        self._ring_depth_ticks, self._grid_ticks = ring_depth_ticks, grid_ticks
        own_exclusions = (exclusion for exclusion in schedule.exclusions if self.spec.slot in exclusion.slots)
        self._is_excluded = self.spec.slot in collect_fully_excluded_slots(own_exclusions)
        self._requests = {
            stream: LogRequest(schedule, self.spec, stream, ring_depth_ticks, grid_ticks) for stream in self.writers
        }
        # An alert can request ticks that are already queued for a drill or a raw run.
        for stream, writer in self.writers.items():
            for batch in writer.queue:
                batch.priority = max(batch.priority, self._requests[stream].get_priority(*batch.tick_range))

    def list_saved_stop_ticks(self) -> set[Tick]:
        """Return the ends of the requested ranges whose last tick is saved."""
        return {
            end_tick
            for stream, request in self._requests.items()
            for _, end_tick in request.ranges
            if clip_ranges(self.writers[stream].saved_ranges, Tick(end_tick - 1), end_tick)
        }

    def set_peer_report(self, node: str, report: SlotProgress | None) -> None:
        """None means that the writer on `node` is silent, or is not saving this slot."""
        if report is None:
            self._peer_reports.pop(node, None)
        else:
            # Reports are cumulative, so an idle standby needs only the last.
            self._peer_reports[node] = self._unmerged_reports[node] = report
            if self._has_queued_data():
                self.merge_peer_reports()
        self._summarize_peer_reports()

    def _summarize_peer_reports(self) -> None:
        self.is_preceded, self._peer_age_s = False, -math.inf
        for node, report in self._peer_reports.items():
            self._peer_age_s = max(self._peer_age_s, report.backlog_s)
            if self.peers.get(node) and report.state in WORKING_STATES:
                self.is_preceded = True

    @property
    def backlog_s(self) -> float:
        """The part of `unsaved_age_s` that a faster writer could avoid."""
        return max(0.0, self.unsaved_age_s - self.frontend_latency_s)

    @property
    def has_saving_peer(self) -> bool:
        return bool(self._peer_reports)

    @property
    def is_saving(self) -> bool:
        return not self.is_preceded or self.has_unreported_extent or self.has_claims

    @property
    def is_idle(self) -> bool:
        """Whether every requested tick, future ones included, is saved or lost."""
        return not self.has_claims and not any(
            writer.resave_ranges or writer.list_unsaved_ranges(self._requests[stream].ranges)
            for stream, writer in self.writers.items()
        )

    @property
    def needs_capacity(self) -> bool:
        return not (self._is_excluded and self.is_idle)

    @property
    def has_claims(self) -> bool:
        return bool(self.reads) or self._has_queued_data()

    @property
    def is_blocked(self) -> bool:
        return self.state in BLOCKED_STATES

    @property
    def has_new_statistics(self) -> bool:
        return self._min_headroom_ticks != MAX_TICK

    @property
    def is_shared(self) -> bool:
        """Whether this writer reads or holds unsaved data while another is saving too."""
        return bool(self._peer_reports) and self.has_claims

    def get_urgent_tick(self, present_tick: Tick) -> Tick:
        """Return the tick before which headroom is low."""
        return Tick(present_tick - round((1 - LOW_HEADROOM_FRACTION) * self._ring_depth_ticks))

    def is_recently_read(self, now: float) -> bool:
        return now - self.read_time < HELP_HOLD_S

    def has_late_peer(self, age_s: float) -> bool:
        """Return whether another writer reports ticks that have been unsaved for `age_s`."""
        return self._peer_age_s >= age_s

    def count_claimed_bytes(self) -> float:
        return sum(map(self._count_log_claims, self.writers.values())) if self.has_claims else 0.0

    def measure_claim_age(self, now: float) -> float:
        if not self.has_claims:
            return 0.0
        times = [batch.claim_time for writer in self.writers.values() for batch in writer.queue]
        return now - min([now, *times, *self.reads.values()])

    def estimate_rate(self) -> float:
        """Return the bytes per second of the streams that have ticks to save."""
        return TICKS_PER_SECOND * sum([self._bytes_per_tick[stream] for stream in self._active_streams])

    def list_demands(self, present_tick: Tick, oldest_tick: Tick, pace: Pace, now: float) -> list[Demand]:
        """Return the oldest range of each stream, from `oldest_tick` on, that this writer may take."""
        self.merge_peer_reports()
        self._record_shares(now)
        backlog_ticks, self.backlog_ticks = self.backlog_ticks, {}
        self.unsaved_age_s, self.has_low_headroom, self._active_streams = 0.0, False, set()
        self.oldest_unsaved_tick = MAX_TICK
        demands = []
        for stream, writer in self.writers.items():
            if self.min_priority is not Priority.RUN:
                writer.discard_batches(self.min_priority)
            unsaved = writer.list_unsaved_ranges(self._requests[stream].list_admitted_ranges(self.min_priority))
            if unsaved:
                self._active_streams.add(stream)
                self.oldest_unsaved_tick = min(self.oldest_unsaved_tick, unsaved[0][0])
                self.unsaved_age_s = max(self.unsaved_age_s, self._measure_age(stream, unsaved[0][0], present_tick))
                self.has_low_headroom |= unsaved[0][0] <= self.get_urgent_tick(present_tick)
            unclaimed = self._find_unclaimed_range(writer, unsaved, present_tick, oldest_tick, pace)
            if unclaimed is None or self.lacks_capacity or now < self.read_resume_time or self._is_queue_full(writer):
                continue
            # A helper goes on to the end of a backlog. If it stopped at the help delay, each read would be an extent.
            is_continuation = backlog_ticks.get(stream) == unclaimed[0]
            if (
                not self.is_preceded
                or is_continuation
                or self._measure_age(stream, unclaimed[0], present_tick) > pace.help_delay_s
            ):
                demands.append(self._build_demand(writer, unclaimed, present_tick))
        return demands

    def start_read(self, read: Demand, present_tick: Tick, now: float) -> None:
        self.reads[read] = self.read_time = now
        self.backlog_ticks.pop(read.stream, None)
        if read.end_tick < present_tick:
            self.backlog_ticks[read.stream] = read.end_tick

    def finish_read(self, read: Demand, chunk_groups: Iterable[list[Chunk]], reply: RingData | None) -> None:
        """Queue each of `chunk_groups` as a batch. Together they are the result of `read` in `reply`."""
        claim_time, stream = self.reads.pop(read), read.stream
        chunks = []
        for group in chunk_groups:
            self.add_chunks(stream, group, claim_time)
            chunks += group
        if data_ticks := sum([chunk.end_tick - chunk.start_tick for chunk in chunks if not chunk.gap_reason]):
            bytes_per_tick = sum([len(chunk.data) for chunk in chunks]) / data_ticks
            self._bytes_per_tick[stream] = max(bytes_per_tick, (self._bytes_per_tick[stream] + bytes_per_tick) / 2)
        if reply and chunks and chunks[-1].end_tick < reply.newest_tick:
            self.backlog_ticks.setdefault(stream, chunks[-1].end_tick)
        elif reply and read.end_tick <= reply.oldest_tick:
            self.backlog_ticks[stream] = reply.oldest_tick
        elif not chunks:
            self.backlog_ticks.pop(stream, None)

    def add_chunks(self, stream: Stream, chunks: list[Chunk], claim_time: float) -> None:
        """Take the consecutive `chunks` that a front-end has returned."""
        self.merge_peer_reports()
        queue_ring_chunks(self.writers[stream], chunks, self._requests[stream].get_priority, claim_time)

    def get_priority(self, demand: Demand) -> Priority:
        return self._requests[demand.stream].get_priority(demand.start_tick, demand.end_tick)

    def find_proxy_demand(self, present_tick: Tick, round_trip_ticks: int, now: float) -> Demand | None:
        self.merge_peer_reports()
        demands = [
            self._build_demand(writer, tick_range, present_tick)._replace(end_tick=tick_range[1])
            for writer in self.writers.values()
            if (tick_range := self._find_proxy_range(writer, present_tick, round_trip_ticks, now))
        ]
        return min(demands, key=lambda demand: (not demand.is_urgent, demand.start_tick), default=None)

    def _find_proxy_range(
        self, writer: LogWriter, present_tick: Tick, round_trip_ticks: int, now: float
    ) -> TickRange | None:
        """Return the oldest range that has no claim which is likely to be saved soon.

        A refusal of ticks that are about to leave the ring would come too late. So several proxies get those, and no
        later ticks overtake them. That applies `round_trip_ticks` early, the delay until the next request.
        """
        stream, grid_ticks = writer.stream, self._grid_ticks
        newest_tick = floor_to_grid(present_tick - to_ticks(self.frontend_latency_s + STALL_TIMEOUT_S / 2), grid_ticks)
        oldest_tick = floor_to_grid(newest_tick - self._ring_depth_ticks, grid_ticks)
        requested = self._requests[stream].list_admitted_ranges(self.min_priority)
        if not (unsaved := clip_ranges(writer.list_unsaved_ranges(requested), oldest_tick, newest_tick)):
            return None
        claims = [
            claim.tick_range for claim in self.proxy_claims if claim.stream is stream and now < claim.overdue_time
        ]
        if is_expiring := unsaved[0][0] < self._get_expiring_tick(present_tick) + round_trip_ticks:
            if sum(start <= unsaved[0][0] < end for start, end in claims) >= EXPIRING_PROXY_COUNT:
                return None
        else:
            claims += self._list_peer_claims(stream, present_tick, STALL_TIMEOUT_S)
            # A blocked writer's failed reads are repeated, so its claims can stay recent although none is ever saved.
            if not self.is_blocked and self.measure_claim_age(now) < STALL_TIMEOUT_S:
                claims += writer.list_queued_ranges() + self._list_read_ranges(stream)
            if not (unsaved := subtract_ranges(unsaved, claims)):
                return None
        # A round trip of a slow process can take seconds, and each must gain on the ring.
        max_ticks, max_bytes = (
            (self._ring_depth_ticks // 2, MAX_QUEUED_BYTES) if is_expiring else (MAX_READ_TICKS, MAX_READ_STEP_BYTES)
        )
        step_ticks = min(max_ticks, math.ceil(max_bytes / self._bytes_per_tick[stream]))
        first_tick = max(unsaved[0][0], present_tick - self._ring_depth_ticks)
        end_tick = unsaved[-1 if is_expiring else 0][1]
        return unsaved[0][0], min(end_tick, ceil_to_grid(first_tick + step_ticks, grid_ticks))

    def _get_expiring_tick(self, present_tick: Tick) -> Tick:
        return Tick(present_tick - round((1 - EXPIRING_FRACTION) * self._ring_depth_ticks))

    def add_proxy_claim(self, demand: Demand, now: float) -> ProxyClaim:
        """Each further claim of a range lasts twice as long, because over a slow link every reply is late."""
        earlier_count = sum(
            claim.stream is demand.stream and claim.tick_range[0] <= demand.start_tick < claim.tick_range[1]
            for claim in self.proxy_claims
        )
        overdue_time = now + 2**earlier_count * STALL_TIMEOUT_S
        self.proxy_claims.append(
            ProxyClaim(demand.stream, (demand.start_tick, demand.end_tick), self.lease.epoch, overdue_time)
        )
        return self.proxy_claims[-1]

    def set_outage_range(self, outage_range: TickRange | None, present_tick: Tick) -> None:
        """Call this after `state` and `frontend_fault` have been set."""
        if outage_range:
            expiring_tick, can_save = Tick(present_tick - self._ring_depth_ticks), self.state is CaptureState.CAPTURING
            self._outage_limit.record_state(self.frontend_fault is not None, can_save, expiring_tick, self._grid_ticks)
        self.outage_range = self._outage_limit.limit_range(outage_range)

    def record_overruns(self, oldest_tick: Tick) -> None:
        """Record the requested ticks that have left the ring."""
        has_shortage = self.state is CaptureState.NO_CAPACITY
        if not has_shortage or self._capacity_tick is None:
            self._capacity_tick = oldest_tick
        # After a blackout, a full standby leads for the moment in which its owner has yet to connect. The ticks that
        # expire then were not lost for lack of capacity, so it leaves their reason to the owner.
        is_shortage_new = has_shortage and oldest_tick - self._capacity_tick < to_ticks(STALL_TIMEOUT_S)
        if self.is_preceded or is_shortage_new:
            return
        self.merge_peer_reports()
        for stream, writer in self.writers.items():
            expired = clip_ranges(writer.list_unsaved_ranges(self._requests[stream].ranges), MIN_TICK, oldest_tick)
            if expired and (lost := subtract_ranges(expired, self._list_held_ranges(writer))):
                unsavable = self._requests[stream].list_unsavable_ranges(
                    self.state, self.min_priority, self.outage_range
                )
                overruns = subtract_gaps([Gap(*tick_range, GapReason.RING_OVERRUN) for tick_range in lost], unsavable)
                writer.add_losses(intersect_gaps(unsavable, lost) + overruns)

    def record_save(self, batch: Batch, present_tick: Tick) -> bool:
        """Return whether `batch` has the first or last tick of a requested range, for which a command may wait."""
        stream, (start_tick, end_tick) = batch.writer.stream, batch.tick_range
        self.has_unreported_extent = True
        self.statistics.saved_bytes[stream] += batch.byte_count
        self._sample_lag(stream, start_tick, present_tick)
        return any(start == start_tick or start_tick < end <= end_tick for start, end in self._requests[stream].ranges)

    def update_statistics(self, elapsed_s: float, present_tick: Tick) -> tuple[float, float]:
        """Return the peak unsaved age and the least headroom of the `elapsed_s` since the previous call."""
        self.merge_peer_reports()
        self.statistics.update_rates(elapsed_s)
        for stream, writer in self.writers.items():
            if unsaved := writer.list_unsaved_ranges(self._requests[stream].ranges):
                self._sample_lag(stream, unsaved[0][0], present_tick)
        age_ticks, headroom_ticks = self._peak_age_ticks, min(self._min_headroom_ticks, self._ring_depth_ticks)
        self._peak_age_ticks, self._min_headroom_ticks = 0, MAX_TICK
        return to_seconds(age_ticks), to_seconds(headroom_ticks)

    def build_progress(
        self, now: float, lag: tuple[float, float] | None = None, report_tick: Tick = MAX_TICK
    ) -> SlotProgress:
        """`lag` is the result of `update_statistics`. Without it, the progress has the current unsaved age."""
        streams = []
        for stream, writer in self.writers.items():
            reads = sorted(self._list_read_ranges(stream)) if self.reads else None
            reading = (reads[0][0], reads[-1][1]) if reads else None
            bytes_per_s = round(self.statistics.bytes_per_s[stream])
            streams.append(
                StreamProgress(stream, writer.extents, writer.losses, writer.list_queued_ranges(), reading, bytes_per_s)
            )
        return SlotProgress(
            self.spec.slot,
            self.lease.epoch,
            self.state,
            *(lag or (self.unsaved_age_s, 0.0)),
            streams,
            self.frontend_fault,
            saved_share=self.statistics.get_saved_share(now),
            claim_age_s=self.measure_claim_age(now),
            report_tick=report_tick,
            outage_range=self.outage_range,
            frontend_latency_s=self.frontend_latency_s,
        )

    def _list_held_ranges(self, writer: LogWriter) -> list[TickRange]:
        """Return the ticks that any writer has in memory, or that may be on their way there from the ring.

        They can be saved after they have left the ring, unless a reported loss makes the controller fence them first.
        """
        held = writer.list_queued_ranges()
        held += [claim.tick_range for claim in self.proxy_claims if claim.stream is writer.stream]
        if self.state is not CaptureState.FRONTEND_UNREACHABLE:
            held += self._list_read_ranges(writer.stream)
        for report in self._peer_reports.values():
            for progress in report.streams:
                if progress.stream is writer.stream:
                    held += progress.queued
                    if progress.reading and report.state is not CaptureState.FRONTEND_UNREACHABLE:
                        held.append(progress.reading)
        return held

    def _has_queued_data(self) -> bool:
        # This runs several times per slot and flush, so it avoids a generator.
        for writer in self.writers.values():  # noqa: SIM110
            if writer.queue:
                return True
        return False

    def merge_peer_reports(self) -> None:
        while self._unmerged_reports:
            for progress in self._unmerged_reports.popitem()[1].streams:
                if writer := self.writers.get(progress.stream):
                    writer.add_peer_progress(progress.extents, progress.losses)

    def _record_shares(self, now: float) -> None:
        for stream, writer in self.writers.items():
            if not writer.own_tick_count and not writer.peer_tick_count:
                continue
            # What a failed owner saved is not help. Its standby would otherwise start with the smallest window.
            if writer.peer_tick_count and self._peer_reports and not self.is_preceded:
                self.help_time = now
            size = self._bytes_per_tick[stream]
            self.statistics.record_shares(size * writer.own_tick_count, size * writer.peer_tick_count, now)
            writer.own_tick_count = writer.peer_tick_count = 0

    def _count_log_claims(self, writer: LogWriter) -> float:
        """Return the bytes of one log that are being read or are queued."""
        if not self.reads:
            return writer.count_queued_bytes()
        return writer.count_queued_bytes() + sum(
            [read.byte_count for read in self.reads if read.stream is writer.stream]
        )

    def _list_read_ranges(self, stream: Stream) -> list[TickRange]:
        return [(read.start_tick, read.end_tick) for read in self.reads if read.stream is stream]

    def _list_peer_claims(self, stream: Stream, present_tick: Tick, claim_timeout_s: float) -> list[TickRange]:
        claims = []
        for report in self._peer_reports.values():
            claim_age_s = report.claim_age_s + to_seconds(max(0, present_tick - report.report_tick))
            if report.state not in WORKING_STATES or claim_age_s > claim_timeout_s:
                continue
            for progress in report.streams:
                if progress.stream is stream:
                    claims += [*progress.queued, progress.reading] if progress.reading else progress.queued
        return claims

    def _find_unclaimed_range(
        self, writer: LogWriter, unsaved: list[TickRange], present_tick: Tick, oldest_tick: Tick, pace: Pace
    ) -> TickRange | None:
        """Ticks whose storage nodes are all down are saved again by the leading writer, once it has no backlog."""
        if not unsaved and not writer.resave_ranges:
            return None
        if (
            not (writer.resave_ranges or writer.queue or self.reads or self._peer_reports)
            and unsaved[0][0] >= oldest_tick
        ):
            return unsaved[0]
        own_claims = writer.list_queued_ranges() + self._list_read_ranges(writer.stream)
        peer_claims = self._list_peer_claims(writer.stream, present_tick, pace.claim_timeout_s)
        excluded = [(MIN_TICK, oldest_tick), *own_claims, *peer_claims]
        unclaimed = subtract_ranges(unsaved, excluded)
        has_backlog = unclaimed and unclaimed[0][0] < present_tick - MAX_READ_TICKS
        if writer.resave_ranges and self.min_priority is Priority.RUN and not (self.is_preceded or has_backlog):
            unclaimed = subtract_ranges(writer.resave_ranges, excluded) or unclaimed
        return unclaimed[0] if unclaimed else None

    def _build_demand(self, writer: LogWriter, unclaimed: TickRange, present_tick: Tick) -> Demand:
        stream, start_tick = writer.stream, unclaimed[0]
        bytes_per_tick = self._bytes_per_tick[stream]
        step_bytes = min(max(to_ticks(self.read_step_s) * bytes_per_tick, MIN_READ_STEP_BYTES), MAX_READ_STEP_BYTES)
        is_unreadable = self.state is CaptureState.FRONTEND_UNREACHABLE
        step_ticks = OUTAGE_READ_TICKS if is_unreadable else min(MAX_READ_TICKS, math.ceil(step_bytes / bytes_per_tick))
        first_tick = max(start_tick, present_tick - self._ring_depth_ticks)
        end_tick = min(unclaimed[1], ceil_to_grid(first_tick + step_ticks, self._grid_ticks))
        tick_count = max(0, min(end_tick, present_tick) - first_tick)
        # This size cuts the long range of an outage short, or it would saturate a link that only seemed to be down.
        byte_count = min(tick_count * bytes_per_tick, step_bytes if is_unreadable else MAX_READ_STEP_BYTES)
        has_low_headroom = start_tick <= self.get_urgent_tick(present_tick)
        # A late alert's oldest ticks have low headroom although storage keeps up, so there memory prevents a loss.
        is_requested_late = first_tick <= self.get_urgent_tick(self._requests[stream].find_accepted_tick(start_tick))
        can_buffer = (
            self.state is CaptureState.STORAGE_UNREACHABLE
            or is_requested_late
            or self._count_log_claims(writer) < MAX_RESCUED_BYTES
        )
        return Demand(
            self.spec.slot,
            stream,
            start_tick,
            end_tick,
            byte_count,
            tick_count,
            is_help=self.is_preceded,
            is_urgent=has_low_headroom and self._requests[stream].get_priority(start_tick, end_tick) is Priority.DUMP,
            is_forced=is_unreadable or (has_low_headroom and can_buffer and not self.is_preceded),
        )

    def _is_queue_full(self, writer: LogWriter) -> bool:
        if not writer.queue:
            return False
        return (
            writer.count_queued_bytes() >= max(MAX_QUEUED_BYTES, 0.1 * self.spec.dump_bytes_per_s)
            or count_ticks(writer.list_queued_ranges()) >= MAX_QUEUED_RING_DEPTHS * self._ring_depth_ticks
        )

    def _measure_age(self, stream: Stream, unsaved_tick: Tick, present_tick: Tick) -> float:
        return to_seconds(self._requests[stream].measure_lag(unsaved_tick, present_tick)[0])

    def _sample_lag(self, stream: Stream, unsaved_tick: Tick, present_tick: Tick) -> None:
        age_ticks, headroom_ticks = self._requests[stream].measure_lag(unsaved_tick, present_tick)
        self._peak_age_ticks = max(self._peak_age_ticks, age_ticks)
        self._min_headroom_ticks = min(self._min_headroom_ticks, headroom_ticks)
