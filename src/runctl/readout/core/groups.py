"""Forms groups of logs, and decides which ticks each group may take from the ring.

Every writer follows one rule. It may take the requested ticks that no writer has saved or claimed: at once if no other
writer precedes it, and otherwise when they have waited for the help delay. The owner precedes all others, and then the
lower epoch does. A writer that is silent or reports a fault has neither precedence nor claims, and a claim lapses when
it is overdue. A wrong guess costs only duplicate bytes.

The rule is applied once for each group: the logs of one front-end for which all its inputs are equal. They get one
read, and so one batch and one range of saved ticks, which keeps them equal. Groups are formed anew in every pass and
have no state of their own. So a log that falls behind, or that another writer saves too, is simply a group of one, and
it is back in its group once it has caught up.
"""

import math
from collections.abc import Container, Iterable

from runctl.frontend.status import READ_TIMEOUT_S
from runctl.model.identifiers import SlotId
from runctl.model.leases import WriterRole
from runctl.model.ticks import (
    MIN_TICK,
    TICKS_PER_SECOND,
    Tick,
    TickRange,
    ceil_to_grid,
    count_ticks,
    floor_to_grid,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.model.timing import JITTER_S
from runctl.protocol.leases import CaptureState
from runctl.protocol.storage import Priority
from runctl.readout.core.claims import ReadCandidate, ReadStep, TakeoverTimeouts
from runctl.readout.core.events import Instant
from runctl.readout.core.log_capture import NO_LAG, Lag, LogCapture
from runctl.readout.core.slot import Admission, CapturedSlot
from runctl.readout.core.slot_table import SlotTable

# Beyond either limit on the unsaved data of one log, the rest waits in the ring. A fast slot may hold 0.2 s.
MAX_QUEUED_BYTES = 64 * 2**20
MAX_QUEUED_RING_DEPTHS = 2
MAX_READ_TICKS = TICKS_PER_SECOND
# A backlog is read in steps of at least this duration, so that all slots advance together, within these sizes: the
# first is for each log, and the second for a whole group.
READ_STEP_S = 0.25
MIN_READ_STEP_BYTES = 2**18
MAX_READ_STEP_BYTES = 16 * 2**20
# A request to a front-end that is down can wait until its timeout, and a step of its range must then be in the ring.
OUTAGE_READ_TICKS = MAX_READ_TICKS + to_ticks(READ_TIMEOUT_S)
# Beyond the help delay. The first buffers of a fast log are slow, so its backlog grows a little in any look-back.
FAST_LOG_GROWTH_S = 0.5
# While storage works but is the bottleneck, buffered ticks only delay an overrun. So a log that has this much in memory
# reads no expiring ticks beyond the window.
MAX_EXPIRING_READ_BYTES = 2 * 2**20


class LogGroup:
    """The first member stands for all in every decision. Only their rates differ."""

    __slots__ = ("bytes_per_tick", "capture", "log", "members", "unsaved_ranges")

    def __init__(self, capture: CapturedSlot, log: LogCapture, unsaved_ranges: list[TickRange]) -> None:
        self.capture, self.log, self.unsaved_ranges = capture, log, unsaved_ranges
        self.members = [log]
        self.bytes_per_tick = log.bytes_per_tick

    def add_member(self, log: LogCapture) -> None:
        self.members.append(log)
        self.bytes_per_tick += log.bytes_per_tick


def form_groups(
    logs: Iterable[tuple[CapturedSlot, LogCapture]], stalled_slots: Container[SlotId], now: float
) -> list[LogGroup]:
    """Return the groups of those `logs` that have ticks to save. They must be of one front-end.

    One step of a group fits into one reply. So a fast slot is alone, and its backlog delays no slow one.
    """
    groups: list[LogGroup] = []
    open_groups: dict[object, LogGroup] = {}
    max_bytes_per_tick = _get_max_group_rate()
    for capture, log in logs:
        writer, unsaved = log.writer, log.list_unsaved_ranges(capture.min_priority)
        if not unsaved and not writer.resave_ranges:
            log.record_pass(NO_LAG)
            continue
        has_other_writer = capture.others.reports or capture.others.is_preceded
        is_alone = has_other_writer or writer.resave_ranges or log.bytes_per_tick > max_bytes_per_tick
        key = log if is_alone else _build_group_key(capture, log, unsaved, capture.spec.slot in stalled_slots, now)
        group = open_groups.get(key)
        if group and group.bytes_per_tick + log.bytes_per_tick <= max_bytes_per_tick:
            group.add_member(log)
        else:
            open_groups[key] = LogGroup(capture, log, unsaved)
            groups.append(open_groups[key])
    return groups


def _build_group_key(
    capture: CapturedSlot, log: LogCapture, unsaved: list[TickRange], is_stalled: bool, now: float
) -> tuple[object, ...]:
    """Return everything but the rate that `find_candidate`, and the granting of its result, read of a log."""
    return (
        log.request,
        capture.lease.nodeset,
        capture.lease.role is WriterRole.OWNER,
        capture.state,
        capture.min_priority,
        capture.is_leading,
        is_stalled,
        now < capture.read_resume_time,
        *unsaved,
        *log.writer.queue,
        *log.reads,
    )


def find_candidate(
    group: LogGroup, slots: SlotTable, timeouts: TakeoverTimeouts, step: ReadStep, expired_tick: Tick, now: Instant
) -> ReadCandidate | None:
    """Record the lag of `group`, and return the oldest range from `expired_tick` on that it may take."""
    capture, log, backlog_tick = group.capture, group.log, group.log.backlog_tick
    lag = measure_lag(log, group.unsaved_ranges[0][0], slots, now.tick) if group.unsaved_ranges else NO_LAG
    for member in group.members:
        member.record_pass(lag)
    if capture.admission is Admission.REFUSED or now.time < capture.read_resume_time or _is_queue_full(group, slots):
        return None
    # A replaced writer is about to be fenced. What it read now, no other writer would read, and it could not save.
    if capture.others.is_preceded and capture.lease.role is WriterRole.OUTGOING:
        return None
    if (unclaimed := _find_unclaimed_range(group, expired_tick, now.tick, timeouts)) is None:
        return None
    # A helper goes on to the end of a backlog. If it stopped at the help delay, each read would be an extent.
    if (
        capture.others.is_preceded
        and backlog_tick != unclaimed[0]
        and not _needs_help(log, unclaimed[0], slots, timeouts, now)
    ):
        return None
    return build_candidate(group, unclaimed, slots, step, now.tick)


def _needs_help(
    log: LogCapture, unclaimed_tick: Tick, slots: SlotTable, timeouts: TakeoverTimeouts, now: Instant
) -> bool:
    """A fast log's look-back takes seconds in any case, and a second writer of it costs buffers and duplicates.

    So that log gets help only when its backlog grows, or its headroom is low.
    """
    lag = measure_lag(log, unclaimed_tick, slots, now.tick)
    if log.bytes_per_tick <= _get_max_group_rate() or lag.has_low_headroom:
        return lag.age_s > timeouts.help_delay_s
    growth_s = to_seconds(log.measure_backlog_growth(max(0, now.tick - unclaimed_tick)))
    return min(lag.age_s, growth_s - FAST_LOG_GROWTH_S) > timeouts.help_delay_s


def _get_max_group_rate() -> float:
    """Return the bytes per tick at which one step fills one reply. A log with more is fast."""
    return MAX_READ_STEP_BYTES / to_ticks(READ_STEP_S)


def build_candidate(
    group: LogGroup, unclaimed: TickRange, slots: SlotTable, step: ReadStep, present_tick: Tick
) -> ReadCandidate:
    """Return the candidate for the first step of `unclaimed`."""
    capture, request, start_tick = group.capture, group.log.request, unclaimed[0]
    bytes_per_tick, is_help = group.bytes_per_tick, capture.others.is_preceded
    min_step_bytes = step.byte_count * len(group.members)
    step_bytes = min(max(to_ticks(step.duration_s) * bytes_per_tick, min_step_bytes), MAX_READ_STEP_BYTES)
    is_unreadable = capture.state is CaptureState.FRONTEND_UNREACHABLE
    step_ticks = OUTAGE_READ_TICKS if is_unreadable else min(MAX_READ_TICKS, math.ceil(step_bytes / bytes_per_tick))
    first_tick = max(start_tick, present_tick - slots.ring.depth_ticks)
    end_tick = min(unclaimed[1], ceil_to_grid(first_tick + step_ticks, slots.ring.grid_ticks))
    tick_count = max(0, min(end_tick, present_tick) - first_tick)
    # This size cuts the long range of an outage short, or it would saturate a link that only seemed to be down.
    max_bytes = step_bytes if is_unreadable else max(MAX_READ_STEP_BYTES, slots.ring.grid_ticks * bytes_per_tick)
    byte_count = min(tick_count * bytes_per_tick, max_bytes)
    available_tick = min(unclaimed[1], floor_to_grid(present_tick, slots.ring.grid_ticks))
    has_low_headroom = start_tick <= slots.get_urgent_tick(present_tick)
    return ReadCandidate(
        tuple([log.writer.slot for log in group.members]),
        group.log.writer.stream,
        start_tick,
        end_tick,
        byte_count,
        tick_count,
        is_help=is_help,
        is_urgent=has_low_headroom and request.get_priority(start_tick, end_tick) is Priority.DUMP,
        is_forced=is_unreadable
        or (has_low_headroom and not is_help and _can_buffer(group, start_tick, first_tick, slots)),
        # Near the ring's end, reserved ticks could expire unread while another writer skips them.
        available_tick=available_tick if step_ticks < to_ticks(READ_STEP_S) and not has_low_headroom else MIN_TICK,
    )


def _can_buffer(group: LogGroup, start_tick: Tick, first_tick: int, slots: SlotTable) -> bool:
    """Return whether memory can prevent the loss of the ticks from `start_tick`. The ring has `first_tick`."""
    # A late alert's oldest ticks have low headroom although storage keeps up. So do the next, while those are queued.
    # Over a saturated link, reading those would only displace appends.
    queued_ranges = group.log.writer.list_queued_ranges() if group.log.read_duration_s < JITTER_S else []
    oldest_tick = min([first_tick, *[tick for tick, _ in queued_ranges]])
    is_requested_late = oldest_tick <= slots.get_urgent_tick(group.log.request.find_accepted_tick(start_tick))
    return (
        group.capture.state is CaptureState.STORAGE_UNREACHABLE
        or is_requested_late
        or sum([log.count_claimed_bytes() for log in group.members]) < MAX_EXPIRING_READ_BYTES * len(group.members)
    )


def measure_lag(log: LogCapture, unsaved_tick: Tick, slots: SlotTable, present_tick: Tick) -> Lag:
    age_s = to_seconds(log.request.measure_lag(unsaved_tick, present_tick)[0])
    return Lag(unsaved_tick, age_s, unsaved_tick <= slots.get_urgent_tick(present_tick))


def _is_queue_full(group: LogGroup, slots: SlotTable) -> bool:
    if not group.log.writer.queue:
        return False
    if count_ticks(group.log.writer.list_queued_ranges()) >= MAX_QUEUED_RING_DEPTHS * slots.ring.depth_ticks:
        return True
    max_bytes = max(MAX_QUEUED_BYTES, 0.2 * group.capture.spec.dump_bytes_per_s)
    return any(log.writer.count_queued_bytes() >= max_bytes for log in group.members)


def _find_unclaimed_range(
    group: LogGroup, expired_tick: Tick, present_tick: Tick, timeouts: TakeoverTimeouts
) -> TickRange | None:
    """Ticks whose storage nodes are all down are saved again by the leading writer, once it has no backlog."""
    capture, log, writer = group.capture, group.log, group.log.writer
    excluded = [(MIN_TICK, expired_tick), *writer.list_queued_ranges(), *log.list_read_ranges()]
    if capture.others.reports:
        # If two writers have reserved the same ticks, the one that precedes keeps them.
        own_range = None if capture.others.is_preceded else log.reserved_range
        excluded += capture.others.list_claims(writer.stream, present_tick, timeouts.claim_timeout_s, own_range)
    unclaimed = subtract_ranges(group.unsaved_ranges, excluded)
    if writer.resave_ranges and capture.min_priority is Priority.RUN and not capture.others.is_preceded:
        has_backlog = unclaimed and unclaimed[0][0] < present_tick - MAX_READ_TICKS
        unclaimed = unclaimed if has_backlog else subtract_ranges(writer.resave_ranges, excluded) or unclaimed
    return unclaimed[0] if unclaimed else None
