"""The generators' detector clock: the monotonic clock plus an offset that is fixed once per boot of the machine."""

import fcntl
import time
from pathlib import Path
from typing import NamedTuple

from runctl.model.ticks import TICKS_PER_SECOND, Tick, to_seconds, to_ticks

NANOSECONDS_PER_TICK = 10**9 // TICKS_PER_SECOND


class GeneratorClock(NamedTuple):
    offset_ticks: int

    def get_present_tick(self) -> Tick:
        return Tick(time.monotonic_ns() // NANOSECONDS_PER_TICK + self.offset_ticks)

    def to_tick(self, monotonic_time: float) -> Tick:
        return Tick(to_ticks(monotonic_time) + self.offset_ticks)

    def to_monotonic_time(self, tick: int) -> float:
        return to_seconds(tick - self.offset_ticks)


def open_clock(directory: Path, utc_offset_s: int = 0) -> GeneratorClock:
    """Return the clock that all users of `directory` share. The first one sets it to UTC plus `utc_offset_s`."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    with (directory / f"clock-{boot_id}").open("a+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        if text := file.read():
            return GeneratorClock(int(text))
        offset_ticks = (time.time_ns() - time.monotonic_ns()) // NANOSECONDS_PER_TICK + utc_offset_s * TICKS_PER_SECOND
        file.write(str(offset_ticks))
        return GeneratorClock(offset_ticks)
