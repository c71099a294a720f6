"""The failures of a server's processes that no controller has recorded yet, and its latest ones. No I/O."""

import secrets
from collections import deque
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from runctl.protocol.history import ProcessExit
from runctl.protocol.processes import FailureReport

MAX_FAILURE_COUNT = 200


class FailureLog:
    def __init__(self) -> None:
        self.failures: dict[str, FailureReport] = {}
        # The latest, whether or not they are recorded.
        self.exits: deque[ProcessExit] = deque(maxlen=MAX_FAILURE_COUNT)

    def add_failure(self, name: str, cause: str, wall_time: float, now: float) -> None:
        self.exits.append(ProcessExit(now, name, cause))
        if len(self.failures) < MAX_FAILURE_COUNT:
            failure = FailureReport(
                id=secrets.token_hex(4), name=name, cause=cause, wall_time=wall_time, start_time=now
            )
            self.failures[failure.id] = failure

    def mark_recoveries(self, is_working: Callable[[str], bool], now: float) -> None:
        for failure in self.failures.values():
            if failure.recovery_time is None and is_working(failure.name):
                self.failures[failure.id] = replace(failure, recovery_time=now)

    def remove_failures(self, ids: Iterable[str]) -> None:
        for failure_id in ids:
            self.failures.pop(failure_id, None)
