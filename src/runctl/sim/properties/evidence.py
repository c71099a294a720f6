"""When each tick was requested and when it was saved. None of it comes from the status or from progress reports."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId
from runctl.model.schedule import LATE_FRACTION
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, TickRange, ceil_to_grid, merge_ranges, subtract_ranges, to_seconds, to_ticks


class RangeEvent(NamedTuple):
    """[start_tick, end_tick) was requested, or acknowledged by storage, at `event_tick`."""

    start_tick: Tick
    end_tick: Tick
    event_tick: Tick


class SavedRange(NamedTuple):
    """The first acknowledgement of requested ticks. The fields are those of the fragment that waited longest."""

    slot: SlotId
    # The later of the fragment's end and its first request.
    due_tick: Tick
    save_tick: Tick
    ring_headroom_s: float

    @property
    def unsaved_age_s(self) -> float:
        return to_seconds(self.save_tick - self.due_tick)


@dataclass
class CaptureEvidence:
    spec: ClusterSpec
    requests: defaultdict[LogId, list[RangeEvent]] = field(default_factory=lambda: defaultdict(list))
    # They may repeat ticks, and may include gap records.
    acknowledgements: defaultdict[LogId, list[RangeEvent]] = field(default_factory=lambda: defaultdict(list))
    losses: defaultdict[LogId, list[Gap]] = field(default_factory=lambda: defaultdict(list))

    def iterate_saves(self) -> Iterator[SavedRange]:
        for log, requests in self.requests.items():
            saves = select_first_events(self.acknowledgements[log])
            # `storage_lost` ticks were saved before they were lost.
            lost = [(gap.start_tick, gap.end_tick) for gap in self.losses[log] if gap.reason != GapReason.STORAGE_LOST]
            for request in select_first_events(requests):
                for start_tick, end_tick in subtract_ranges([request[:2]], lost):
                    first_index = bisect_right(saves, start_tick, key=attrgetter("end_tick"))
                    for save in saves[first_index : bisect_left(saves, end_tick, key=attrgetter("start_tick"))]:
                        yield self._measure_save(log[0], max(start_tick, save.start_tick), request, save)

    def _measure_save(self, slot: SlotId, first_tick: Tick, request: RangeEvent, save: RangeEvent) -> SavedRange:
        ring_depth_s = self.spec.ring_depth_s
        due_tick = max(ceil_to_grid(first_tick + 1, self.spec.grid_ticks), request.event_tick)
        # A late alert requests ticks that are leaving the ring already, so headroom starts at its first timely tick.
        timely_tick = max(first_tick, request.event_tick - to_ticks(ring_depth_s * (1 - LATE_FRACTION)))
        return SavedRange(slot, due_tick, save.event_tick, ring_depth_s - to_seconds(save.event_tick - timely_tick))


def select_first_events(events: Iterable[RangeEvent]) -> list[RangeEvent]:
    """Return sorted, disjoint ranges that give each tick of `events` its earliest `event_tick`."""
    covered: list[TickRange] = []
    first_events = []
    for start_tick, end_tick, event_tick in sorted(events, key=attrgetter("event_tick")):
        first_events += [RangeEvent(*part, event_tick) for part in subtract_ranges([(start_tick, end_tick)], covered)]
        covered = merge_ranges([*covered, (start_tick, end_tick)])
    return sorted(first_events)
