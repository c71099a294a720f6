"""When a slot's owner or standby is replaced, and when a replaced one is retired. Nothing here does I/O.

The other writer keeps the data safe meanwhile, so eviction is slow and has four rules, which are the members of Cause.
"""

from collections.abc import Mapping
from enum import Enum

from msgspec import Struct

from runctl.model.leases import Lease, SlotRecord, Writer, WriterRole

ISOLATION_CRASH_COUNT = 3
# A crash is counted after the slot is placed again, so this is the first crash after a placement in isolation.
EXCLUSIVE_CRASH_COUNT = ISOLATION_CRASH_COUNT + 2
CRASH_WINDOW_S = 60.0
MAX_BACKOFF = 32
# The longest that a replaced writer which saves nothing keeps its lease for the data in its memory.
MAX_RETIREMENT_DELAY_S = 60.0


class Cause(Enum):
    EXITED = "its owner exited or left the configuration"
    SUPERSEDED = "its standby was saving and its owner was not"
    STALLED = "its owner was not saving and its standby was not known to work"
    OPERATOR = "an operator asked"


class WriterStatus(Struct, frozen=True, kw_only=True):
    """One writer of one slot, as the controller sees it now."""

    has_exited: bool = False
    # Its server is draining or no longer cabled, or its capacity was lowered.
    must_leave: bool = False
    # It reports, and has its newest lease and the current schedule.
    is_current: bool = False
    # It reports that it can save, whether or not it has to.
    is_working: bool = False
    is_saving: bool = False
    # It does not report, or it reports a fault of a front-end or of storage that the controller finds working.
    is_at_fault: bool = False
    # It holds unsaved ticks that have left the ring, or soon will.
    has_only_copy: bool = False
    # It cannot have been failing for its own fault since before this time.
    earliest_failure_time: float = 0.0
    # Its last heartbeat, if it is down. Every controller knows that, so a new term does not start counting again.
    silence_time: float = float("inf")


class SlotHistory:
    def __init__(self) -> None:
        # When each writer's latest failure began, and when it was last observed.
        self._failure_times: dict[Writer, tuple[float, float]] = {}
        self._failing_writers: set[Writer] = set()
        # Since when each failing writer has been at fault.
        self._fault_times: dict[Writer, float] = {}
        self._backoff = 1
        self._crash_count, self._crash_time = 0, float("-inf")

    def observe_writers(self, statuses: Mapping[Writer, WriterStatus], now: float) -> None:
        failing = {writer for writer, status in statuses.items() if not (status.is_current and status.is_working)}
        self._failure_times = {writer: times for writer, times in self._failure_times.items() if writer in statuses}
        for writer in failing:
            start_time = self._failure_times[writer][0] if writer in self._failing_writers else now
            status = statuses[writer]
            self._failure_times[writer] = max(min(start_time, status.silence_time), status.earliest_failure_time), now
        self._failing_writers = failing
        self._fault_times = {
            writer: max(
                self._fault_times.get(writer, min(now, statuses[writer].silence_time)), self._failure_times[writer][0]
            )
            for writer in failing
            if statuses[writer].is_at_fault
        }

    def find_cause(
        self, writer: Writer, statuses: Mapping[Writer, WriterStatus], now: float, timeout_s: float
    ) -> Cause | None:
        status = statuses[writer]
        if status.has_exited:
            return Cause.EXITED
        if self._get_failure_duration(writer, now) > timeout_s:
            for other in statuses.keys() - self._failing_writers:
                if other not in self._failure_times or now - self._failure_times[other][1] > timeout_s:
                    return Cause.SUPERSEDED
            # The first two moves are prompt, because the second owner may share the first one's fault.
            if now - self._fault_times.get(writer, now) > timeout_s * max(1, self._backoff // 2):
                return Cause.STALLED
        return Cause.OPERATOR if status.must_leave else None

    def can_retire(self, record: SlotRecord, lease: Lease, statuses: Mapping[Writer, WriterStatus], now: float) -> bool:
        """A writer that still reports is fenced only after its successor saves, and not while it has the only copy."""
        assert lease.writer
        status, owner = statuses[lease.writer], record.owner
        if status.has_exited:
            return True
        if lease.writer in (owner, record.find_writer(WriterRole.STANDBY)):
            return status.is_current
        if status.has_only_copy and self._get_failure_duration(lease.writer, now) < MAX_RETIREMENT_DELAY_S:
            return False
        return owner is None or statuses[owner].is_saving or (statuses[owner].is_current and not status.is_working)

    def record_move(self, cause: Cause, now: float) -> None:
        is_recent = now - self._crash_time < CRASH_WINDOW_S
        if cause is Cause.EXITED:
            self._crash_count, self._crash_time = 1 + (self._crash_count if is_recent else 0), now
        self._backoff = min(2 * self._backoff, MAX_BACKOFF) if cause is Cause.STALLED else 1

    def is_isolated(self, now: float) -> bool:
        return self._crash_count >= ISOLATION_CRASH_COUNT and now - self._crash_time < CRASH_WINDOW_S

    def needs_own_process(self, now: float) -> bool:
        return self.is_isolated(now) and self._crash_count >= EXCLUSIVE_CRASH_COUNT

    def is_obsolete(self, now: float, timeout_s: float) -> bool:
        """Return whether an empty history would lead to the same decisions."""
        last_failure_time = max([end for _, end in self._failure_times.values()], default=float("-inf"))
        return now - last_failure_time > timeout_s and now - self._crash_time > CRASH_WINDOW_S

    def _get_failure_duration(self, writer: Writer, now: float) -> float:
        return now - self._failure_times[writer][0] if writer in self._failing_writers else 0.0
