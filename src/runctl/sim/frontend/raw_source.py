"""A synthetic raw stream, as the cut of `runctl.ring` reads it."""

from collections.abc import Callable
from dataclasses import dataclass

from runctl.model.chunks import Fragment, iterate_fragments
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import Tick, TickRange, clip_ranges
from runctl.sim.frontend.generator import StreamGenerator


@dataclass(frozen=True)
class SyntheticSource:
    generator: StreamGenerator
    # Returns the ticks for which the ring has data. They start on the grid.
    get_ring_range: Callable[[], TickRange]
    list_dropped_ranges: Callable[[], list[TickRange]]
    frame_ticks: int = 1

    @property
    def sealed_tick(self) -> Tick:
        return self.get_ring_range()[1]

    def read_parts(self, start_tick: Tick, end_tick: Tick, max_bytes: int) -> list[Fragment | Gap]:
        if start_tick < (oldest_tick := self.get_ring_range()[0]):
            return [Gap(start_tick, min(end_tick, oldest_tick), GapReason.FRONTEND_DOWN)]
        chunk = self.generator.build_chunk(self.generator.find_fragment_start(start_tick), end_tick, max_bytes)
        assert chunk is not None
        dropped = self.list_dropped_ranges()
        return [
            Gap(*fragment[:2], GapReason.FRONTEND_DOWN) if dropped and clip_ranges(dropped, *fragment[:2]) else fragment
            for fragment in iterate_fragments(chunk)
        ]
