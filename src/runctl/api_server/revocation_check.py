"""Reads the token table from etcd for requests that may wait, because the mirror can lack a revocation.

A server that has restarted, resumed or reconnected answers requests before its watch has caught up. So a request waits
for a linearizable read that began after it arrived. It goes ahead without one only if etcd is unavailable or slow, and
the table is also read periodically, so that an outage is already known when a request arrives.

The read includes the control record, for which a status request would otherwise need a second one.
"""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple

from runctl.etcd.shift_tables import TOKENS, TokenRecord
from runctl.etcd.store import DEFAULT_TIMEOUT_S, STORE_RETRY_INTERVAL_S, Entry, Store, StoreUnavailableError
from runctl.node.signals import Broadcast, Signal
from runctl.runs.tables import CONTROL

LOOKUP_TIMEOUT_S = 0.3
_READ_INTERVAL_S = 0.5
# While this process runs, the latest finished read began at most this long ago, even during an outage.
_MAX_ATTEMPT_AGE_S = 2 * (DEFAULT_TIMEOUT_S + _READ_INTERVAL_S)


class ControlRead(NamedTuple):
    # The reads are numbered from 1, in the order in which they begin.
    number: int
    # That of the store when the read began.
    discontinuity_count: int
    entry: Entry


class RevocationCheck:
    """Call `run` in a task. Concurrent requests share one read."""

    def __init__(self, store: Store, on_records: Callable[[dict[str, TokenRecord]], None]) -> None:
        self._store = store
        self._on_records = on_records
        self.started_count = self._finished_count = 0
        self.latest_read: ControlRead | None = None
        # The start time and the result of the latest finished read.
        self._attempt_time = -math.inf
        self._has_failed = False
        self._read_requested = Signal()
        self._read_finished = Broadcast()

    async def wait_for_recent_attempt(self) -> None:
        """Return at once, unless this process has just started or resumed and knows nothing about etcd."""
        min_time = asyncio.get_running_loop().time() - _MAX_ATTEMPT_AGE_S
        await self._read_finished.wait_until(lambda: self._attempt_time >= min_time, _MAX_ATTEMPT_AGE_S)

    async def wait_for_new_read(self) -> bool:
        """Return False without waiting if etcd is known to be unavailable."""
        started_count = self.started_count
        self._read_requested.notify()
        await self.wait_for_recent_attempt()
        if self._has_failed and self._store.get_leader_server() is None:
            return False
        await self._read_finished.wait_until(lambda: self._finished_count > started_count, LOOKUP_TIMEOUT_S)
        return True

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        known_value = None
        while True:
            self.started_count += 1
            start_time, discontinuity_count = loop.time(), self._store.count_discontinuities()
            try:
                entry, control_entry = (await self._store.get_keys([TOKENS.build_key(), CONTROL.build_key()])).entries
            except StoreUnavailableError:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
                # A read that timed out while this process was stalled says nothing about etcd.
                if loop.time() - start_time > DEFAULT_TIMEOUT_S + _READ_INTERVAL_S and not self._has_failed:
                    continue
                self._has_failed = True
            else:
                self._has_failed = False
                self.latest_read = ControlRead(self.started_count, discontinuity_count, control_entry)
                if entry.value and entry.value != known_value:
                    known_value = entry.value
                    self._on_records(TOKENS.decode(entry.value))
            self._attempt_time, self._finished_count = start_time, self.started_count
            self._read_finished.notify()
            await self._read_requested.wait(0 if self._has_failed else _READ_INTERVAL_S)
