"""Periodic callbacks that share their timers, and so their wake-ups.

A storage node has about 100 connections, and checks each for silence once a second. With one timer per connection,
those checks woke it more often than anything else between runs.
"""

import asyncio
from collections.abc import Callable

from runctl.model.timing import PHASE_STEP


def derive_timer_phase(incarnation: int) -> float:
    """Return the time at which all periodic timers of a process are due. Processes differ, which evens out the load."""
    return incarnation % 1_000_000 / 1000


class SharedTimers:
    def __init__(self, phase_s: float) -> None:
        self._phase_s = phase_s
        self._callbacks: dict[tuple[asyncio.AbstractEventLoop, float], list[Callable[[], None]]] = {}

    def schedule_callback(self, callback: Callable[[], None], interval_s: float, group_index: int) -> float:
        """Call `callback` once, in 0.5 to 1.5 times `interval_s`, and return that time.

        Each `group_index` has its own phase. A callback that schedules itself runs every `interval_s`.
        """
        loop = asyncio.get_running_loop()
        phase = (self._phase_s / interval_s + group_index * PHASE_STEP) % 1
        due_time = (round(loop.time() / interval_s - phase) + 1 + phase) * interval_s
        if (loop, due_time) not in self._callbacks:
            self._callbacks[loop, due_time] = []
            loop.call_at(due_time, self._run_callbacks, loop, due_time)
        self._callbacks[loop, due_time].append(callback)
        return due_time

    def _run_callbacks(self, loop: asyncio.AbstractEventLoop, due_time: float) -> None:
        for callback in self._callbacks.pop((loop, due_time)):
            callback()
