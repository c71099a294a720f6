"""A request that is harmless to repeat, so it also goes to the next API server while one has not answered."""

import queue
import threading
import time
from collections.abc import Callable, Iterator

import httpx

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.client.base import RETRY_INTERVAL_S, decode_error


class HedgedRequest:
    def __init__(
        self,
        send_request: Callable[[str], httpx.Response],
        iterate_endpoints: Callable[[], Iterator[str]],
        hedge_delay_s: float,
    ) -> None:
        self._send_request = send_request
        self._iterate_endpoints = iterate_endpoints
        self._hedge_delay_s = hedge_delay_s
        self._outcomes: queue.SimpleQueue[tuple[str, httpx.Response | Exception]] = queue.SimpleQueue()
        self._pending_endpoints: set[str] = set()
        self._failures: dict[str, str] = {}
        self._refusal: Exception | None = None
        self.attempt_count = 0
        # An attempt has failed after its server may have acted on it.
        self.has_unknown_attempt = False

    def fetch_first_reply(self, timeout_s: float) -> tuple[str, bytes]:
        """Return the endpoint and the body of the first success. No attempt starts after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        endpoints = self._iterate_endpoints()
        while (may_start := time.monotonic() < deadline and not self._refusal) or self._pending_endpoints:
            endpoint = next(endpoints, None) if may_start else None
            if endpoint is None:
                endpoints = self._iterate_endpoints()
            elif endpoint not in self._pending_endpoints:
                self._pending_endpoints.add(endpoint)
                self.attempt_count += 1
                threading.Thread(target=self._run_attempt, args=[endpoint], daemon=True).start()
            if reply := self._receive_reply(self._hedge_delay_s if endpoint else RETRY_INTERVAL_S):
                return reply
        message = "; ".join(dict.fromkeys(self._failures.values()))
        if self.has_unknown_attempt:
            raise OutcomeUnknownError(message)
        raise self._refusal or UnavailableError(message)

    def iterate_later_replies(self) -> Iterator[bytes]:
        """Wait for the attempts that are still in progress, and yield the bodies of those that succeed."""
        while self._pending_endpoints:
            if reply := self._receive_reply(None):
                yield reply[1]

    def _run_attempt(self, endpoint: str) -> None:
        try:
            self._outcomes.put((endpoint, self._send_request(endpoint)))
        except Exception as error:
            self._outcomes.put((endpoint, error))

    def _receive_reply(self, timeout_s: float | None) -> tuple[str, bytes] | None:
        try:
            endpoint, outcome = self._outcomes.get(timeout=timeout_s)
        except queue.Empty:
            return None
        self._pending_endpoints.remove(endpoint)
        if isinstance(outcome, httpx.TransportError):
            self._failures[endpoint] = f"API server {endpoint} did not respond ({outcome})"
            self.has_unknown_attempt |= not isinstance(outcome, httpx.ConnectError | httpx.ConnectTimeout)
        elif isinstance(outcome, Exception):
            raise outcome
        elif outcome.is_success:
            return endpoint, outcome.content
        else:
            self._failures[endpoint] = str(error := decode_error(outcome))
            if outcome.is_client_error:
                self._refusal = error
            else:
                self.has_unknown_attempt |= not isinstance(error, UnavailableError)
        return None
