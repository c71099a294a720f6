"""When a slot needs its auxiliary writer, when a writer is replaced, and when a lease is retired. There is no I/O.

Changing an auxiliary writer is cheap, and done on suspicion. Moving a slot is neither urgent nor free, so it needs one
of the facts in `Cause`. No rule judges whether a writer is slow: the writers share the work by their own progress, and
the controller only observes who did it.
"""

from collections.abc import Collection, Hashable, Mapping
from enum import Enum, auto

from msgspec import Struct

from runctl.model.leases import Lease, SlotRecord, Writer, WriterRole
from runctl.model.timing import MAX_RETENTION_S
from runctl.slot_control.placement.grants import ACTIVE_ROLES

ISOLATION_CRASH_COUNT = 3
# A crash is counted after the slot is placed again, so this is the first crash after a placement in isolation.
EXCLUSIVE_CRASH_COUNT = ISOLATION_CRASH_COUNT + 2
CRASH_WINDOW_S = 60.0
MAX_BACKOFF_FACTOR = 32
# An owner is superseded while it saves at most this fraction of its slot's ticks, and other writers save the rest.
MAX_SUPERSEDED_SHARE = 0.1
# These two are fractions of the eviction timeout. A new lease counts as a fault until its writer has reported it, so
# faults start an auxiliary writer only after a delay.
AUXILIARY_DELAY_FRACTION = 1 / 3
MAX_OBSERVATION_GAP_FRACTION = 1 / 2
# A writer gets the whole eviction timeout to recover from each silence, so that two short stalls do not count as a long
# one. It is evicted anyway once others have done its work for this multiple of the timeout.
INTERMITTENT_TIMEOUT_FACTOR = 2.5
# The unsaved age falls by a little with each save. Only a fall of this much shows that the writers are catching up.
MIN_CATCH_UP_S = 1.0


class Cause(Enum):
    """Why a writer is replaced. The value completes "the slot got a new owner because"."""

    EXITED = "its owner exited or left the configuration"
    SILENT = "its owner was silent"
    SUPERSEDED = "its standby was saving and its owner was not"
    OPERATOR = "an operator asked"
    RELOCATED = "another slot needed its owner's capacity"


class ControllerView(Enum):
    """What the controller knows of most writers."""

    # It is new or badly connected, so a missing report says little of its writer.
    INCOMPLETE = auto()
    # Their reports arrive, but wait in its queue. That shows only faults and backlogs that last.
    DELAYED = auto()
    CURRENT = auto()


class WriterStatus(Struct, frozen=True, kw_only=True):
    """One writer of one slot, as the controller sees it now."""

    has_exited: bool = False
    # Its server is draining or no longer cabled, or its capacity was lowered.
    must_leave: bool = False
    # The time since its last heartbeat or report. It is 0 until the writer counts as down.
    silence_s: float = 0.0
    # It reports, and has its newest lease and the current schedule.
    is_current: bool = False
    # It reports that it can save, whether or not it has to.
    is_working: bool = False
    # It is current and working, and does not leave the slot to another writer.
    is_saving: bool = False
    # It is saving, but the slot's oldest unsaved tick has waited longer than help from a standby explains.
    is_behind: bool = False
    # How long the slot's oldest unsaved tick has waited, as far as this writer knows.
    unsaved_age_s: float = 0.0
    # Its fraction of the ticks that the slot's writers have saved recently.
    saved_share: float = 0.0
    # The mean of that fraction over all the slots that its process owns. It is 0 unless this is one of them.
    process_share: float = 0.0
    # The slots in which its process leads have ticks that have waited long enough for their standbys to help.
    has_backlog: bool = False
    # It does not report, or it reports a fault of a front-end or of storage that the controller finds working.
    is_at_fault: bool = False
    # It would have to save the slot, but its process saves as many as its capacity allows.
    lacks_capacity: bool = False
    # It holds unsaved ticks that have left the ring, or soon will.
    has_only_copy: bool = False
    # It could still reach a copyset after the loss of any one rack.
    has_spare_node: bool = True

    @property
    def is_ready(self) -> bool:
        return self.is_current and self.is_working

    @property
    def is_keeping_up(self) -> bool:
        return self.is_saving and not self.is_behind


Statuses = Mapping[Writer, WriterStatus]


def is_owner_superseded(owner: WriterStatus, others: Collection[WriterStatus]) -> bool:
    """Return whether `others` do the work of `owner`, and keep up with it."""
    if not any(other.is_keeping_up for other in others):
        return False
    others_share = sum(other.saved_share for other in others)
    # Between runs nothing is saved. Then it suffices that another writer has taken over from an owner at fault.
    if owner.is_at_fault and (owner.is_current or others_share == 0):
        return True
    # Under load, a process that is only slower than its helpers can leave one slot to them while it saves its others,
    # and a helper can keep that slot current at the cost of its own. A move would relieve nobody in either case.
    if owner.is_saving and (
        owner.process_share > MAX_SUPERSEDED_SHARE or any(other.has_backlog for other in others if other.saved_share)
    ):
        return False
    # Two writers that cannot hear each other both save everything, so both shares must agree.
    return owner.saved_share <= MAX_SUPERSEDED_SHARE and others_share >= 1 - MAX_SUPERSEDED_SHARE


def _reports_fault(status: WriterStatus) -> bool:
    return status.is_current and status.is_at_fault and not status.is_saving


class DurationTracker:
    """Measures for how long each key has been in every observation."""

    def __init__(self) -> None:
        self._start_times: dict[Hashable, float] = {}
        self._observation_time = 0.0

    def observe_keys(self, keys: Collection[Hashable], now: float, max_gap_s: float = float("inf")) -> None:
        """Two observations that are over `max_gap_s` apart say nothing about the time between them."""
        known_times = self._start_times if now - self._observation_time <= max_gap_s else {}
        self._start_times = {key: known_times.get(key, now) for key in keys}
        self._observation_time = now

    def get_duration(self, key: Hashable) -> float:
        return self._observation_time - self._start_times.get(key, self._observation_time)


class BacklogTrend:
    """Measures for how long a slot's backlog has not shrunk while `writer` has been helping."""

    def __init__(self, writer: Writer, now: float) -> None:
        self.writer = writer
        self.progress_time = now
        # The highest unsaved age since `progress_time`.
        self._peak_age_s = 0.0

    def observe_age(self, unsaved_age_s: float, now: float) -> None:
        self._peak_age_s = max(self._peak_age_s, unsaved_age_s)
        if unsaved_age_s < self._peak_age_s - MIN_CATCH_UP_S:
            self.progress_time, self._peak_age_s = now, unsaved_age_s


class SlotHistory:
    """Call `observe_writers` first. The other methods decide on its latest arguments."""

    def __init__(self) -> None:
        self._unready = DurationTracker()
        self._at_fault = DurationTracker()
        self._outgoing = DurationTracker()
        self._superseded = DurationTracker()
        self._superseded_while_up = DurationTracker()
        # The owner, while it reports a fault of its own and another writer saves, however far behind that is.
        self._covered_fault = DurationTracker()
        self._is_owner_superseded = False
        self._auxiliary_trend: BacklogTrend | None = None
        self._crash_count, self._crash_time = 0, float("-inf")
        # The nodes that have been the auxiliary writer since the slot last had a writer that kept up.
        self.auxiliary_nodes: list[str] = []
        # When one of those last got a successor.
        self._helper_time = float("-inf")

    def observe_writers(
        self, record: SlotRecord, statuses: Statuses, now: float, timeout_s: float, is_view_complete: bool = True
    ) -> None:
        """`timeout_s` is the eviction timeout.

        `is_view_complete` is false while the controller misses most writers' reports. A controller that is cut off
        hears only the standby on its own server, which has taken over because it is cut off too. That time must not
        count against the owner, or the owner would lose its slot at the moment when the controller returns.
        """
        self._record, self._statuses, self._now, self._timeout_s = record, statuses, now, timeout_s
        max_gap_s = MAX_OBSERVATION_GAP_FRACTION * timeout_s
        self._unready.observe_keys([writer for writer in statuses if not statuses[writer].is_ready], now)
        self._outgoing.observe_keys([lease.epoch for lease in record.leases if lease.role is WriterRole.OUTGOING], now)
        self._at_fault.observe_keys([writer for writer in statuses if statuses[writer].is_at_fault], now, max_gap_s)
        # A replaced writer that gets a role again has a new timeout. Otherwise two failing standbys would alternate
        # at every commit.
        active_writers = filter(None, map(record.find_writer, ACTIVE_ROLES))
        superseded = [writer for writer in active_writers if is_view_complete and self._is_superseded(writer)]
        self._superseded.observe_keys(superseded, now, max_gap_s)
        live_writers = [writer for writer in superseded if not statuses[writer].silence_s]
        self._superseded_while_up.observe_keys(live_writers, now, max_gap_s)
        is_covered = is_view_complete and any(status.is_saving for status in statuses.values())
        owners = [owner for owner in filter(None, [record.owner]) if is_covered and _reports_fault(statuses[owner])]
        self._covered_fault.observe_keys(owners, now, max_gap_s)
        self._is_owner_superseded = record.owner in superseded
        auxiliary = record.find_writer(WriterRole.AUXILIARY)
        if auxiliary and self.auxiliary_nodes and auxiliary.node not in self.auxiliary_nodes:
            self._helper_time = now
        if any(status.is_keeping_up for status in statuses.values()):
            self.auxiliary_nodes.clear()
            # Its data has not kept a writer from catching up, so a slot that shared the process would lose nothing.
            self._crash_count = min(self._crash_count, ISOLATION_CRASH_COUNT)
        elif auxiliary and self.auxiliary_nodes[-1:] != [auxiliary.node]:
            self.auxiliary_nodes.append(auxiliary.node)
        if auxiliary is None or not self.auxiliary_nodes:
            self._auxiliary_trend = None
        elif self._auxiliary_trend is None or self._auxiliary_trend.writer != auxiliary:
            self._auxiliary_trend = BacklogTrend(auxiliary, now)
        elif statuses[auxiliary].is_saving:
            self._auxiliary_trend.observe_age(statuses[auxiliary].unsaved_age_s, now)

    def find_causes(self) -> dict[Writer, Cause]:
        """Return the writers that should give up their role."""
        causes = {}
        for role in (WriterRole.OWNER, WriterRole.STANDBY, WriterRole.AUXILIARY):
            writer = self._record.find_writer(role)
            if writer and (cause := self._find_cause(writer, role)):
                causes[writer] = cause
        return causes

    def needs_auxiliary(self, view: ControllerView = ControllerView.CURRENT) -> bool:
        """Return whether the owner and the standby do not suffice, although a third writer might."""
        writers = list(filter(None, (self._record.owner, self._record.find_writer(WriterRole.STANDBY))))
        statuses = [self._statuses[writer] for writer in writers]
        if view is ControllerView.INCOMPLETE or not writers or any(status.is_keeping_up for status in statuses):
            return False
        if any(status.is_behind for status in statuses):
            # The short backlog of a look-back may be gone by the time that a delayed report is applied.
            if view is ControllerView.DELAYED and all(status.unsaved_age_s < self._timeout_s for status in statuses):
                return False
            # An isolated slot is behind after each crash, and would crash the auxiliary writer too.
            return not self.is_isolated(self._now)
        delay_s = AUXILIARY_DELAY_FRACTION * self._timeout_s
        has_silent_writer = any(status.silence_s for status in statuses)
        return all(
            status.silence_s or status.lacks_capacity or self._measure_fault(writer, has_silent_writer) > delay_s
            for writer, status in zip(writers, statuses, strict=True)
        )

    def is_auxiliary_too_slow(self) -> bool:
        """Return whether the slot is behind and has not been catching up, although it has an auxiliary writer."""
        trend = self._auxiliary_trend
        return trend is not None and self._now - trend.progress_time > self._get_auxiliary_timeout()

    def has_new_helper(self) -> bool:
        """Return whether the auxiliary writer was chosen for a need just now. That need may return at once."""
        return self._now - self._helper_time < self._timeout_s

    def is_auxiliary_untried(self) -> bool:
        """Return whether the auxiliary writer was chosen before the slot needed it, and has not begun to save."""
        writer = self._record.find_writer(WriterRole.AUXILIARY)
        return writer is not None and self.auxiliary_nodes == [writer.node] and not self._statuses[writer].is_saving

    def is_auxiliary_failing(self) -> bool:
        """Return whether the auxiliary writer is down, full or too slow, or is untried and has a fault too."""
        if (writer := self._record.find_writer(WriterRole.AUXILIARY)) is None:
            return False
        status = self._statuses[writer]
        has_fault = self._at_fault.get_duration(writer) > AUXILIARY_DELAY_FRACTION * self._timeout_s
        is_unusable = bool(status.silence_s) or status.lacks_capacity or (has_fault and self.is_auxiliary_untried())
        return is_unusable or self.is_auxiliary_too_slow()

    def can_retire(self, lease: Lease) -> bool:
        """A writer that still reports is fenced only after its successor saves, and not while it has the only copy."""
        assert lease.writer
        record, statuses = self._record, self._statuses
        status, standby = statuses[lease.writer], record.find_writer(WriterRole.STANDBY)
        if status.has_exited:
            return True
        active_writers = list(filter(None, map(record.find_writer, ACTIVE_ROLES)))
        if lease.writer in active_writers:
            # Leases that were renewed together end together, so that they share one commit and one fence.
            others = (statuses[writer] for writer in active_writers)
            return status.is_current and all(
                other.is_current or other.silence_s or other.has_exited for other in others
            )
        # While the slot is behind, this writer may have read expiring ticks since its report, or be about to.
        is_slot_behind = any(other.unsaved_age_s > self._timeout_s for other in statuses.values())
        is_alive = status.silence_s <= self._timeout_s
        if record.owner and is_slot_behind and is_alive and self._outgoing.get_duration(lease.epoch) < MAX_RETENTION_S:
            return False
        if status.has_only_copy and self._unready.get_duration(lease.writer) < MAX_RETENTION_S:
            return False
        if record.owner is None:
            return True
        if not status.is_working:
            return statuses[record.owner].is_current
        # Until a new standby has its lease, this writer is the one that would take over from the owner.
        return statuses[record.owner].is_saving and (standby is None or statuses[standby].is_current)

    def record_crash(self, now: float) -> None:
        is_recent = now - self._crash_time < CRASH_WINDOW_S
        self._crash_count, self._crash_time = 1 + (self._crash_count if is_recent else 0), now

    def get_crash_expiry_time(self) -> float:
        return self._crash_time + CRASH_WINDOW_S

    def is_isolated(self, now: float) -> bool:
        return self._crash_count >= ISOLATION_CRASH_COUNT and now < self.get_crash_expiry_time()

    def needs_own_process(self, now: float) -> bool:
        return self.is_isolated(now) and self._crash_count >= EXCLUSIVE_CRASH_COUNT

    def _measure_fault(self, writer: Writer, is_last_writer: bool) -> float:
        """Return for how long `writer` has been at fault.

        When a front-end fails or returns, both writers seem to be at fault until the controller notices. That does not
        matter for the last writer of a slot, which needs another anyway. So any earlier sign of its fault counts too.
        """
        status = self._statuses[writer]
        if is_last_writer and status.is_at_fault:
            return max(status.unsaved_age_s, self._unready.get_duration(writer))
        return self._at_fault.get_duration(writer)

    def _get_auxiliary_timeout(self) -> float:
        """Every server may share the problem of the slot's writers, and then further attempts should be rare."""
        return float(min(2 ** (len(self.auxiliary_nodes) - 1), MAX_BACKOFF_FACTOR) * self._timeout_s)

    def _is_superseded(self, writer: Writer) -> bool:
        status = self._statuses[writer]
        others = [self._statuses[other] for other in self._statuses if other != writer]
        if writer == self._record.owner:
            return is_owner_superseded(status, others)
        return not status.is_ready and any(other.is_keeping_up for other in others)

    def _find_cause(self, writer: Writer, role: WriterRole) -> Cause | None:
        status = self._statuses[writer]
        if status.has_exited:
            return Cause.EXITED
        if status.silence_s > self._timeout_s:
            return Cause.SILENT
        if (
            self._superseded_while_up.get_duration(writer) > self._timeout_s
            or self._superseded.get_duration(writer) > INTERMITTENT_TIMEOUT_FACTOR * self._timeout_s
            or (self._is_owner_superseded and self._covered_fault.get_duration(writer) > self._timeout_s)
        ):
            return Cause.SUPERSEDED
        is_needed = role is WriterRole.AUXILIARY and self.auxiliary_nodes
        if is_needed and self._at_fault.get_duration(writer) > self._get_auxiliary_timeout():
            return Cause.SUPERSEDED
        return Cause.OPERATOR if status.must_leave else None
