"""Supernova live time: the state of each tick, the evidence that decides it, and the form in which it is stored."""

from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct

from runctl.model.ticks import MAX_TICK, Tick


class LiveState(StrEnum):
    """What would have become of a burst at some tick. Of several states that apply, the first is recorded."""

    SLOTS_UNAVAILABLE = "slots_unavailable"
    API_UNAVAILABLE = "api_unavailable"
    FOLLOWER_ABSENT = "follower_absent"
    FOLLOWER_BEHIND = "follower_behind"
    # Every required follower reads saved data, and no run gives it any.
    FOLLOWER_IDLE = "follower_idle"
    UNKNOWN = "unknown"
    # Last of the causes, so that it is exactly the time that would have been live with those slots left out.
    SLOTS_EXCLUDED = "slots_excluded"
    # An alert would have given a complete dump, but no required follower was declared that could send one.
    UNWATCHED = "unwatched"
    LIVE = "live"

    @property
    def is_live(self) -> bool:
        return self in (LiveState.UNWATCHED, LiveState.LIVE)


DEAD_TIME_CAUSES = tuple(state for state in LiveState if not state.is_live)


class Finding(Struct, frozen=True):
    """A range of ticks that is not in the state LIVE."""

    state: LiveState
    # What was at fault, such as "slots 0-3".
    subject: str = ""
    # A finding without an end holds at present. It counts from the previous summary, or from an earlier `start_tick`.
    start_tick: Tick = MAX_TICK
    end_tick: Tick = MAX_TICK


class ReadinessSummary(NamedTuple):
    """What one source, such as the slots or the followers, knows at present. Its size does not grow with the slots."""

    # Before this tick, whatever no finding of this or an earlier summary covers is proven to be live.
    decided_tick: Tick
    findings: list[Finding]


class LiveSegment(Struct, frozen=True, array_like=True):
    start_tick: Tick
    end_tick: Tick
    # One state for the whole range, unless segments were merged to bound the size of a record.
    tick_counts: dict[LiveState, int]
    # What was at fault at any time in the range.
    subject: str = ""

    @property
    def is_unknown(self) -> bool:
        return self.tick_counts.keys() == {LiveState.UNKNOWN}


def build_segment(state: LiveState, start_tick: Tick, end_tick: Tick, subject: str = "") -> LiveSegment:
    return LiveSegment(start_tick, end_tick, {state: end_tick - start_tick}, subject)
