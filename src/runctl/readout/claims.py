"""Decides which of the ranges that a process could read it claims now. There is no I/O here.

Work goes to whoever can finish it first. A process claims the oldest ticks that fit its window, and helps another
writer only with ticks that are clearly older than its own backlog. So a process that falls behind by helping is helped
by its own standbys, and when all are equally behind, nobody helps.
"""

from collections import deque
from collections.abc import Collection, Iterable
from typing import NamedTuple

from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.ticks import MAX_TICK, Tick, TickRange, ceil_to_grid, to_ticks

# How long a tick waits for the writer that precedes, beyond the flush interval and the latency, before another helps.
HELP_DELAY_S = 0.25
# A backlog is not read until this fraction of the window is free, or each save would cause one more small read.
MIN_FREE_WINDOW_FRACTION = 0.2
# A log that needs less than this fraction of the window does not wait for older ticks, so a run goes on in a look-back.
NEGLIGIBLE_WINDOW_FRACTION = 1 / 256


class Pace(NamedTuple):
    """How a process compares itself with the other writers of its slots."""

    # How long a tick may stay unclaimed before this process helps.
    help_delay_s: float
    # The age from which another writer's claim is overdue, and this process would clearly finish sooner.
    claim_timeout_s: float


class Demand(NamedTuple):
    """The oldest ticks of one log that no writer has claimed, up to the size of one read."""

    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    # The expected size of the ticks that exist already, and their number.
    byte_count: float
    tick_count: int
    # Another writer precedes this one.
    is_help: bool = False
    # Dump data with little headroom, which goes before all run data.
    is_urgent: bool = False
    # It is read even if the window is full.
    is_forced: bool = False


class ProxyClaim(NamedTuple):
    """A range that a proxy has been asked to transfer. It may refuse or be slow, so no writer skips the range."""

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
    demands: Iterable[Demand], own_backlog_tick: Tick, helped_slots: Collection[SlotId], slot_count: int
) -> list[Demand]:
    """Return those of the other writers' `demands` with which this process helps, for at most `slot_count` slots.

    `own_backlog_tick` is the oldest unclaimed tick of its own slots. It keeps to the `helped_slots` of the last
    moments, because a server that took turns among slots would in effect save more of them than its capacity.
    """
    older = [demand for demand in demands if demand.start_tick < own_backlog_tick - to_ticks(HELP_DELAY_S)]
    return limit_slots(older, helped_slots, slot_count)


def limit_slots(demands: Iterable[Demand], busy_slots: Collection[SlotId], slot_count: int) -> list[Demand]:
    """Return the `demands` of at most `slot_count` slots. The `busy_slots` count first, and then the oldest ticks."""
    demands = sorted(demands, key=lambda demand: demand.start_tick)
    slots = list(dict.fromkeys([*busy_slots, *(demand.slot for demand in demands)]))[:slot_count]
    return [demand for demand in demands if demand.slot in slots]


def grant_demands(demands: list[Demand], window_bytes: float, claimed_bytes: float, grid_ticks: int) -> list[Demand]:
    """Return the oldest `demands` that fit the window, of which `claimed_bytes` are taken. One may be shortened."""
    free_bytes = window_bytes - claimed_bytes
    if free_bytes < min(MIN_FREE_WINDOW_FRACTION * window_bytes, sum([demand.byte_count for demand in demands])):
        free_bytes = 0.0
    grants = []
    for demand in sorted(demands, key=lambda demand: (not demand.is_urgent, demand.start_tick)):
        if demand.is_forced or demand.byte_count <= max(free_bytes, NEGLIGIBLE_WINDOW_FRACTION * window_bytes):
            grants.append(demand)
        elif free_bytes > 0:
            grants.append(_shorten_demand(demand, free_bytes, grid_ticks))
        free_bytes -= demand.byte_count
    return grants


def _shorten_demand(demand: Demand, byte_count: float, grid_ticks: int) -> Demand:
    bytes_per_tick = demand.byte_count / demand.tick_count
    end_tick = min(demand.end_tick, ceil_to_grid(demand.start_tick + 1 + int(byte_count / bytes_per_tick), grid_ticks))
    tick_count = end_tick - demand.start_tick
    return demand._replace(end_tick=end_tick, byte_count=bytes_per_tick * tick_count, tick_count=tick_count)
