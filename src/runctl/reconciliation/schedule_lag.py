"""Detects that this controller judges the slots by an outdated schedule.

Suppose that slots are included again, or a run starts, while the controller's watch of etcd is stalled. The controller
still takes those slots for idle, so they can save nothing and have no condition. API servers and writers state the
newest schedule version that they know. A controller that lacks it says so, and reads the store again.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from runctl.etcd.store import StoreUnavailableError
from runctl.model.alarms import CONTROLLER_BEHIND_KEY
from runctl.model.health import Condition, Health
from runctl.node.signals import Signal
from runctl.reconciliation.term_store import TermStore
from runctl.runs.tables import CONTROL

# Others usually learn of a change a few milliseconds before the controller. A stall must show within 3 s, and each API
# server asks for the health at least every 2 s.
MAX_LAG_S = 0.75


@dataclass(eq=False)
class ScheduleLagMonitor:
    _store: TermStore

    def __post_init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        # The versions that this controller lacked when it heard of them, in order, each with that monotonic time.
        self._missing_versions: deque[tuple[int, float]] = deque()
        self._newest_version = 0
        self._version_missed = Signal()

    def observe_version(self, schedule_version: int) -> None:
        if schedule_version > self._newest_version:
            self._newest_version = schedule_version
            self._missing_versions.append((schedule_version, self._get_time()))
            self._version_missed.notify()

    async def run(self) -> None:
        while True:
            await self._version_missed.wait()
            while self._missing_versions:
                await asyncio.sleep(MAX_LAG_S)
                if self._measure_lag() >= MAX_LAG_S:
                    with contextlib.suppress(StoreUnavailableError):
                        [entry] = (await self._store.etcd.get_keys([CONTROL.prefix])).entries
                        await self._store.mirror.catch_up(entry.revision)

    def list_conditions(self) -> Iterator[Condition]:
        if self._measure_lag() >= MAX_LAG_S:
            yield Condition(
                key=CONTROLLER_BEHIND_KEY,
                health=Health.DEGRADED,
                cause=f"{self._store.controller_name} has not received the latest change of runs, dumps or exclusions "
                "from etcd, so it cannot confirm that the requested data is being saved",
                remedy="check the load of that server, and its connection to the servers that have the etcd role",
            )

    def _measure_lag(self) -> float:
        """Return for how long this controller has known of a version that it lacks."""
        while self._missing_versions and self._missing_versions[0][0] <= self._store.control.schedule_version:
            self._missing_versions.popleft()
        return self._get_time() - self._missing_versions[0][1] if self._missing_versions else 0.0
