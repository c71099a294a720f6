"""Decides which of the ranges that a process could read it claims now.

Work goes to whoever can finish it first. A process claims the oldest ticks that fit its window, and helps another
writer only with ticks that are clearly older than its own backlog. So a process that falls behind by helping is helped
by its own standbys, and when all are equally behind, nobody helps.
"""

from collections import deque
from collections.abc import Collection, Iterable
from typing import NamedTuple

from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, ceil_to_grid, to_ticks

# How long a tick waits for the writer that precedes, beyond the flush interval and the latency, before another helps.
HELP_DELAY_S = 0.25
# A backlog is not read until this fraction of the window is free, or each save would cause one more small read.
MIN_FREE_WINDOW_FRACTION = 0.2
# A log that needs less than this fraction of the window does not wait for older ticks, so a run goes on in a look-back.
NEGLIGIBLE_WINDOW_FRACTION = 1 / 256


class TakeoverTimeouts(NamedTuple):
    """How a process compares itself with the other writers of its slots."""

    # How long a tick may stay unclaimed before this process helps.
    help_delay_s: float
    # The age from which another writer's claim is overdue, and this process would clearly finish sooner.
    claim_timeout_s: float


class ReadStep(NamedTuple):
    """The least size of one read of a backlog."""

    duration_s: float
    # For each log.
    byte_count: float


class ReadCandidate(NamedTuple):
    """The oldest ticks of one group of logs that no writer has claimed, up to the size of one read."""

    slots: tuple[SlotId, ...]
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    # The expected size of the ticks that exist already, for all `slots` together, and their number.
    byte_count: float
    tick_count: int
    # Another writer precedes this one.
    is_help: bool = False
    # Dump data with little headroom, which goes before all run data.
    is_urgent: bool = False
    # It is read even if the window is full.
    is_forced: bool = False
    # For a log that is read in steps of less than READ_STEP_S: the end of the unclaimed ticks that exist already.
    available_tick: Tick = MIN_TICK


class ProxyClaim(NamedTuple):
    """A range that a proxy has been asked to transfer. It may refuse or be slow, so no writer skips the range."""

    slot: SlotId
    stream: Stream
    tick_range: TickRange
    epoch: Epoch
    # From this time on, a second proxy may get the range.
    overdue_time: float


class BacklogHistory:
    """The oldest unclaimed ticks of a process's own slots during the last HELP_DELAY_S.

    A healthy writer saves a look-back at ten times the detector's rate, so a lead of HELP_DELAY_S in ticks is only a
    tenth of that in time. The writers that finish first would help all others, with ticks that those have read since
    their last reports. So a process helps only with ticks that it has itself passed HELP_DELAY_S ago.
    """

    def __init__(self) -> None:
        self._samples: deque[tuple[float, Tick]] = deque()

    def record_backlog(self, tick: Tick, now: float) -> None:
        self._samples.append((now, tick))
        while self._samples[0][0] < now - HELP_DELAY_S:
            self._samples.popleft()

    def find_oldest_tick(self, now: float) -> Tick:
        return min([tick for time, tick in self._samples if time >= now - HELP_DELAY_S], default=MAX_TICK)


def select_help(
    candidates: Iterable[ReadCandidate], own_backlog_tick: Tick, helped_slots: Collection[SlotId], slot_count: int
) -> list[ReadCandidate]:
    """Return those of the other writers' `candidates` with which this process helps, for at most `slot_count` slots.

    `own_backlog_tick` is the oldest unclaimed tick of its own slots. It keeps to the `helped_slots` of the last
    moments, because a server that took turns among slots would in effect save more of them than its capacity.
    """
    older = [candidate for candidate in candidates if candidate.start_tick < own_backlog_tick - to_ticks(HELP_DELAY_S)]
    return limit_slots(older, helped_slots, slot_count)


def limit_slots(
    candidates: Iterable[ReadCandidate], busy_slots: Collection[SlotId], slot_count: int
) -> list[ReadCandidate]:
    """Return the `candidates` of at most `slot_count` slots. The `busy_slots` count first, then the oldest ticks."""
    candidates = sorted(candidates, key=lambda candidate: candidate.start_tick)
    slots = set(
        list(dict.fromkeys([*busy_slots, *(slot for candidate in candidates for slot in candidate.slots)]))[:slot_count]
    )
    return [_restrict_candidate(candidate, slots) for candidate in candidates if not slots.isdisjoint(candidate.slots)]


def _restrict_candidate(candidate: ReadCandidate, slots: Collection[SlotId]) -> ReadCandidate:
    kept_slots = tuple([slot for slot in candidate.slots if slot in slots])
    return candidate._replace(
        slots=kept_slots, byte_count=candidate.byte_count * (len(kept_slots) / len(candidate.slots))
    )


def grant_candidates(
    candidates: list[ReadCandidate], window_bytes: float, limit_bytes: float, claimed_bytes: float, grid_ticks: int
) -> list[ReadCandidate]:
    """Return the oldest `candidates` that fit `limit_bytes`, of which `claimed_bytes` are taken. One may be cut."""
    free_bytes = limit_bytes - claimed_bytes
    if free_bytes < min(
        MIN_FREE_WINDOW_FRACTION * limit_bytes, sum([candidate.byte_count for candidate in candidates])
    ):
        free_bytes = 0.0
    grants = []
    for candidate in sorted(candidates, key=_rank_candidate):
        negligible_bytes = NEGLIGIBLE_WINDOW_FRACTION * window_bytes * len(candidate.slots)
        if candidate.is_forced or candidate.byte_count <= max(free_bytes, negligible_bytes):
            grants.append(candidate)
        elif free_bytes > 0:
            grants.append(_shorten_candidate(candidate, free_bytes, grid_ticks))
        free_bytes -= candidate.byte_count
    return grants


def _rank_candidate(candidate: ReadCandidate) -> tuple[bool, bool, Tick]:
    """Triggered data gets only the part of the window that a dump leaves, however old it is."""
    return not candidate.is_urgent, candidate.stream is Stream.TRIGGERED, candidate.start_tick


def _shorten_candidate(candidate: ReadCandidate, byte_count: float, grid_ticks: int) -> ReadCandidate:
    bytes_per_tick = candidate.byte_count / candidate.tick_count
    end_tick = min(
        candidate.end_tick, ceil_to_grid(candidate.start_tick + 1 + int(byte_count / bytes_per_tick), grid_ticks)
    )
    tick_count = end_tick - candidate.start_tick
    return candidate._replace(end_tick=end_tick, byte_count=bytes_per_tick * tick_count, tick_count=tick_count)
