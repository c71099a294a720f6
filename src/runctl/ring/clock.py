"""A front-end's detector clock: the monotonic clock plus an offset, which its processes share and a restart keeps.

Sealing a tick is irreversible, so a step of the wall clock must not move this clock while it agrees with the frames.
"""

import time
from pathlib import Path

from runctl.model.ticks import TICKS_PER_SECOND, Tick
from runctl.ring.directory import map_integers

CLOCK_FILE = "clock"
_NANOSECONDS_PER_TICK = 10**9 // TICKS_PER_SECOND


class RingClock:
    def __init__(self, directory: Path, utc_offset_s: int) -> None:
        self._utc_offset_ticks = utc_offset_s * TICKS_PER_SECOND
        # UTC minus the monotonic clock, in ticks.
        self._offset = map_integers(directory / CLOCK_FILE, 1)
        if not self._offset[0]:
            self.adopt_wall_clock()

    def get_present_tick(self) -> Tick:
        return Tick(time.monotonic_ns() // _NANOSECONDS_PER_TICK + self._offset[0] + self._utc_offset_ticks)

    def measure_wall_lead(self) -> int:
        """Return the ticks by which the wall clock has stepped forward since it was adopted."""
        return (time.time_ns() - time.monotonic_ns()) // _NANOSECONDS_PER_TICK - self._offset[0]

    def adopt_wall_clock(self) -> None:
        self._offset[0] += self.measure_wall_lead()
