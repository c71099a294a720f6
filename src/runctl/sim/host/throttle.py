"""Limits the CPU share of processes by stopping them for part of each period. Unlike a cgroup, this needs no root."""

import signal
import time
from collections.abc import Callable

from runctl.sim.processes import signal_processes

# The default period of the kernel's own CPU bandwidth control.
PERIOD_S = 0.1


class Throttle:
    def __init__(self, cpu_percent: float, list_pids: Callable[[], set[int]]) -> None:
        """`list_pids` must omit the processes that are stopped for another reason, because they would be continued."""
        self._run_s = PERIOD_S * cpu_percent / 100
        self._list_pids = list_pids
        self._pids: set[int] = set()
        self._is_stopped = False
        self._switch_time = time.monotonic()

    def switch_if_due(self) -> float:
        """Stop or continue the processes, and return the time until the next switch."""
        if time.monotonic() >= self._switch_time:
            if self._is_stopped:
                # Listing takes milliseconds, which would otherwise be added to the processes' share.
                pids = self._list_pids()
                self.continue_processes()
                self._pids = pids
            else:
                self._pids = self._pids or self._list_pids()
                signal_processes(self._pids, signal.SIGSTOP)
                self._is_stopped, self._switch_time = True, time.monotonic() + PERIOD_S - self._run_s
        return max(0.0, self._switch_time - time.monotonic())

    def continue_processes(self) -> None:
        """Call this before anything that blocks, or that changes the result of `list_pids`."""
        if self._is_stopped:
            signal_processes(self._pids, signal.SIGCONT)
            self._is_stopped, self._switch_time = False, time.monotonic() + self._run_s
        self._pids = set()
