"""One log of a slot, as its writer reads it: what is requested, what is being read, and how far behind it is."""

from msgspec import Struct

from runctl.log.requests import LogRequest
from runctl.log.writer import LogWriter
from runctl.model.chunks import Chunk
from runctl.model.ticks import MAX_TICK, TICKS_PER_SECOND, Tick, TickRange
from runctl.protocol.frontend import RingData
from runctl.protocol.storage import Priority
from runctl.readout.core.gap_budget import GapBudget


class Lag(Struct, frozen=True):
    """Of a log's oldest unsaved tick that storage admits."""

    oldest_tick: Tick = MAX_TICK
    age_s: float = 0.0
    has_low_headroom: bool = False


NO_LAG = Lag()


class GroupRead(Struct, eq=False):
    """One range that is being read for all the logs of a group."""

    tick_range: TickRange
    start_time: float


class LogCapture:
    def __init__(self, writer: LogWriter, request: LogRequest, declared_bytes_per_s: float) -> None:
        self.writer = writer
        self.request = request
        self.gap_budget = GapBudget()
        # The declared rate until the log has been read, and then the measured one.
        self.bytes_per_tick = max(1, declared_bytes_per_s) / TICKS_PER_SECOND
        # The reads in flight, each with the expected size of this log's result.
        self.reads: dict[GroupRead, float] = {}
        self._latest_read: GroupRead | None = None
        # Of the latest read that has finished.
        self.read_duration_s = 0.0
        # If the log is read without waiting for the next flush: the tick at which it continues.
        self.backlog_tick: Tick | None = None
        # The ticks of a fast log's backlog that this writer claims before it reads them. See `reserve_ticks`.
        self.reserved_range: TickRange | None = None
        # The shortest backlog that a preceding writer has left, since the log last had nothing to save.
        self._min_backlog_ticks = int(MAX_TICK)
        # At the latest pass that has looked at this log.
        self.lag = NO_LAG

    def set_request(self, request: LogRequest) -> None:
        self.request = request
        self.writer.raise_priorities(request.get_priority)

    def list_unsaved_ranges(self, min_priority: Priority = Priority.RUN) -> list[TickRange]:
        return self.writer.list_unsaved_ranges(self.request.list_admitted_ranges(min_priority))

    def list_read_ranges(self) -> list[TickRange]:
        return [read.tick_range for read in self.reads]

    def find_reading_range(self) -> TickRange | None:
        """Return `StreamProgress.reading`. A reservation lasts only while this writer is working on the log."""
        if not self.reads and not (self.reserved_range and self.writer.queue):
            return None
        ranges = [*self.list_read_ranges(), *filter(None, [self.reserved_range])]
        return min(ranges)[0], max([end_tick for _, end_tick in ranges])

    def reserve_ticks(self, read: GroupRead, max_end_tick: Tick) -> None:
        """Claim the ticks from `read` up to `max_end_tick`, unless it continues a reservation. MIN_TICK ends that.

        A fast log's reads follow each other more quickly than a report arrives. Two writers that share its backlog
        would take the same next fragment half of the time. With reservations, they can collide only once in each.
        """
        start_tick, end_tick = read.tick_range
        if max_end_tick and self.reserved_range and self.reserved_range[0] <= start_tick < self.reserved_range[1]:
            max_end_tick = self.reserved_range[1]
        self.reserved_range = (end_tick, max_end_tick) if end_tick < max_end_tick else None

    def count_claimed_bytes(self) -> float:
        """Return the bytes that are being read or are queued."""
        return self.writer.count_queued_bytes() + sum(self.reads.values())

    def record_pass(self, lag: Lag) -> None:
        """The log has a backlog again only if the pass calls `set_backlog`."""
        self.lag, self.backlog_tick = lag, None
        if lag is NO_LAG:
            self._min_backlog_ticks = MAX_TICK

    def measure_backlog_growth(self, backlog_ticks: int) -> int:
        """Record the length of a preceding writer's backlog, and return by how much it exceeds the shortest."""
        self._min_backlog_ticks = min(self._min_backlog_ticks, backlog_ticks)
        return backlog_ticks - self._min_backlog_ticks

    def set_backlog(self, tick: Tick) -> None:
        self.backlog_tick = tick

    def start_read(self, read: GroupRead, byte_count: float, present_tick: Tick) -> None:
        self.reads[read], self._latest_read = byte_count, read
        self.backlog_tick = read.tick_range[1] if read.tick_range[1] < present_tick else None

    def finish_read(self, read: GroupRead, chunks: list[Chunk], reply: RingData | None, now: float) -> None:
        """`chunks` is this log's result of `read` in `reply`."""
        del self.reads[read]
        self.read_duration_s = now - read.start_time
        tick_count = byte_count = 0
        for chunk in chunks:
            if not chunk.gap_reason:
                tick_count += chunk.end_tick - chunk.start_tick
                byte_count += len(chunk.data.view)
        if tick_count:
            bytes_per_tick = byte_count / tick_count
            self.bytes_per_tick = max(bytes_per_tick, (self.bytes_per_tick + bytes_per_tick) / 2)
        # The ticks after an earlier read's range have been asked for, and each reply would otherwise ask again.
        end_tick = MAX_TICK if read is self._latest_read else read.tick_range[1]
        if reply and chunks and chunks[-1].end_tick < min(end_tick, reply.newest_tick):
            self.backlog_tick = self.backlog_tick or chunks[-1].end_tick
        elif reply and read.tick_range[1] <= reply.oldest_tick:
            self.backlog_tick = reply.oldest_tick
        elif not chunks:
            self.backlog_tick = None
