"""Probes of one API server, which all waiting requests of a client share. Each request's own would overload it."""

import math
import threading
import time
from collections.abc import Callable

import httpx


class SharedProbe:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._start_time = self._end_time = -math.inf
        self._error: httpx.TransportError | None = None

    def find_error(
        self, send_probe: Callable[[], object], request_time: float, min_end_time: float
    ) -> httpx.TransportError | None:
        """Return the error of a probe that ended after `min_end_time`, or None if it succeeded.

        A failed probe that started before `request_time` does not count, because the server may have returned since.
        """
        with self._lock:
            if self._end_time < min_end_time or (self._error and self._start_time < request_time):
                self._start_time, self._error = time.monotonic(), None
                try:
                    send_probe()
                except httpx.TransportError as error:
                    self._error = error
                self._end_time = time.monotonic()
            return self._error
