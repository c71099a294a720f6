"""Detects a reconciler whose pass does not finish, so that its controller's term ends and a new one starts afresh."""

from collections.abc import Iterator
from contextlib import contextmanager

from runctl.reconciliation.servers.detector import ObserverClock

# Far longer than the deadline of any call that a pass makes.
PASS_TIMEOUT_S = 30.0


class Watchdog:
    def __init__(self, clock: ObserverClock) -> None:
        self._clock = clock
        self._deadlines: dict[str, float] = {}

    @contextmanager
    def monitor_pass(self, reconciler: str, timeout_s: float = PASS_TIMEOUT_S) -> Iterator[None]:
        self._deadlines[reconciler] = self._clock.time + timeout_s
        try:
            yield
        finally:
            del self._deadlines[reconciler]

    def list_stalled_reconcilers(self) -> list[str]:
        return [reconciler for reconciler, deadline in self._deadlines.items() if deadline < self._clock.time]
