"""When in each flush interval a writer reads its rings.

A small append costs a storage node far less than the commit that syncs it. So the writers of a cell flush together, at
a phase that each takes from the cluster clock, and a node syncs all their appends in one commit. That phase is just
after the end of a grid interval, when the rings have a new fragment. Bulk data would only queue up if it came at once,
so a writer with a large flush keeps the random phase of its process.
"""

from typing import NamedTuple

from runctl.model.identifiers import CellId
from runctl.model.ticks import floor_to_grid, to_seconds, to_ticks
from runctl.model.timing import PHASE_STEP
from runctl.readout.core.events import Instant

# It exceeds the error of a timer.
GRID_OFFSET_TICKS = to_ticks(0.003)
# The usual intervals divide it. Any other has one shorter period in each.
PHASE_PERIOD_TICKS = to_ticks(3600)


class FlushPhase(NamedTuple):
    cell: CellId
    # The result of `derive_timer_phase`.
    process_phase_s: float

    def compute_shared_phase(self, flush_interval_s: float, grid_ticks: int, now: Instant) -> float:
        """Return a monotonic time at which the cell's writers poll. Cells differ, which evens out the load."""
        if not now.tick:
            return self.process_phase_s
        phase_ticks = floor_to_grid(to_ticks(self.cell * PHASE_STEP % 1 * flush_interval_s), grid_ticks)
        return now.time - to_seconds((now.tick - phase_ticks - GRID_OFFSET_TICKS) % PHASE_PERIOD_TICKS)
