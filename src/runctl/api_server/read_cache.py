"""Lets the requests of one export share the controller's replies about archived data, which no longer changes."""

import asyncio
from collections.abc import Sequence
from itertools import takewhile

from runctl.archive.source import FileLocations, SavedLog
from runctl.model.blocks import LogId, LogRange

# It bounds the cache's size, and the time for which a released file is still read from an archiver that has it.
LIFETIME_S = 2.0


class ReadCache:
    def __init__(self) -> None:
        self.locations: FileLocations = {}
        self.logs: dict[LogId, SavedLog] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_logs(self, logs: dict[LogId, SavedLog]) -> None:
        self.logs.update(logs)
        self._timer = self._timer or asyncio.get_running_loop().call_later(LIFETIME_S, self.clear)

    def clear(self) -> None:
        """A read in progress keeps the dictionaries that it has."""
        if self._timer:
            self._timer.cancel()
        self.locations, self.logs, self._timer = {}, {}, None

    def list_archived_prefix(self, ranges: Sequence[LogRange]) -> list[LogRange]:
        """Return the longest prefix of `ranges` for which `logs` has layouts that show them as trimmed."""

        def is_cached(log_range: LogRange) -> bool:
            log = self.logs.get((log_range.slot, log_range.stream))
            return log is not None and log.is_trimmed(log_range.start_tick, log_range.end_tick)

        return list(takewhile(is_cached, ranges))
