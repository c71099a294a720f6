"""Client methods that send an alert, to every API server at once: any one of them may be cut off from the slots."""

import math
import queue
import shlex
import threading
import time
from collections.abc import Callable, Sequence
from datetime import datetime
from functools import cached_property

import httpx

from runctl.api.errors import ApiError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.base import generate_request_id
from runctl.api.schemas.dumps import AlertRequest, AlertResult, ClockReading
from runctl.client.arrival_time import measure_arrival_time
from runctl.client.base import (
    INITIAL_PROBE_TIMEOUT_S,
    MAX_PROBE_TIMEOUT_S,
    RETRY_INTERVAL_S,
    ClientBase,
    build_target,
    decode_error,
)
from runctl.model.ticks import Tick, to_ticks

# An alert is retried for this many failover timeouts, which by default is longer than the ring.
_ALERT_TIMEOUT_FACTOR = 3
# If the cluster's clock is less certain than this, it is read once more.
_MAX_CLOCK_UNCERTAINTY_S = 0.25
# The clocks drift apart by a few milliseconds in this time.
_READING_LIFETIME_S = 30.0

# Takes the endpoint, the method, the target, the body and the probe timeout.
RequestSender = Callable[[str, str, str, bytes | None, float], httpx.Response]


class ClockOffset:
    """Bounds on the cluster's clock minus this machine's monotonic clock. Its wall clock may be wrong.

    The server has read its clock at some time between a request and its reply's arrival. The server or the network
    may have stalled in that interval, so only further readings can narrow the bounds.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._min_ticks = self._max_ticks = 0
        self._expiry_time = -math.inf

    def get_bounds(self, now: float) -> tuple[int, int] | None:
        """Return the latest result of `add_reading`, unless it has expired."""
        with self._lock:
            return (self._min_ticks, self._max_ticks) if now < self._expiry_time else None

    def add_reading(self, tick: Tick, request_time: float, reply_time: float) -> tuple[int, int]:
        """Return the lowest and the highest offset that fit this reading and the recent ones."""
        min_ticks, max_ticks = tick - to_ticks(reply_time), tick - to_ticks(request_time)
        with self._lock:
            # Disjoint bounds show a step of the clock, or the small difference between two servers.
            if reply_time < self._expiry_time and min_ticks <= self._max_ticks and self._min_ticks <= max_ticks:
                min_ticks, max_ticks = max(min_ticks, self._min_ticks), min(max_ticks, self._max_ticks)
            if reply_time >= self._expiry_time or (min_ticks, max_ticks) != (self._min_ticks, self._max_ticks):
                self._expiry_time = reply_time + _READING_LIFETIME_S
            self._min_ticks, self._max_ticks = min_ticks, max_ticks
        return min_ticks, max_ticks


class AlertBroadcast:
    """One alert. Every attempt carries the detector time at which this object was created, however late it arrives."""

    def __init__(
        self,
        send_request: RequestSender,
        clock_offset: ClockOffset,
        path: str,
        parameters: dict[str, object],
        content: bytes,
    ) -> None:
        self._issued_time = time.monotonic()
        self._clock_offset = clock_offset
        self._send_request = send_request
        self._path = path
        self._parameters = parameters | {"request_id": generate_request_id()}
        self._content = content
        self._outcomes: queue.SimpleQueue[tuple[str, AlertResult | Exception]] = queue.SimpleQueue()
        self._finished = threading.Event()
        self._endpoints: set[str] = set()

    def send_to_all(
        self, endpoints: list[str], reload_endpoints: Callable[[], list[str]], retry_timeout_s: float
    ) -> AlertResult:
        """Return when all slots are confirmed, or when every server has been tried and one has accepted the alert."""
        self._add_endpoints(endpoints)
        results: dict[str, AlertResult] = {}
        errors: dict[str, Exception] = {}
        try:
            while True:
                endpoint, outcome = self._outcomes.get()
                if isinstance(outcome, AlertResult):
                    results[endpoint] = outcome
                else:
                    errors[endpoint] = outcome
                    self._add_endpoints(reload_endpoints())
                result = merge_results(list(results.values())) if results else None
                are_all_tried = results.keys() | errors.keys() == self._endpoints
                if result and (are_all_tried or (result.state and not result.unconfirmed_slots)):
                    return result
                if are_all_tried and (refusal := next(filter(_is_refusal, errors.values()), None)):
                    raise refusal
                if are_all_tried and time.monotonic() - self._issued_time >= retry_timeout_s:
                    raise OutcomeUnknownError("; ".join(dict.fromkeys(map(str, errors.values()))))
        finally:
            self._finished.set()

    def _add_endpoints(self, endpoints: list[str]) -> None:
        for endpoint in endpoints:
            if endpoint not in self._endpoints:
                self._endpoints.add(endpoint)
                threading.Thread(target=self._retry_endpoint, args=[endpoint], daemon=True).start()

    def _retry_endpoint(self, endpoint: str) -> None:
        probe_timeout_s = INITIAL_PROBE_TIMEOUT_S
        while True:
            try:
                self._outcomes.put((endpoint, self._send_alert(endpoint, probe_timeout_s)))
                return
            except httpx.TransportError as error:
                self._outcomes.put((endpoint, UnavailableError(f"API server {endpoint} did not respond ({error})")))
            except Exception as error:
                self._outcomes.put((endpoint, error))
                if _is_refusal(error):
                    return
            probe_timeout_s = min(2 * probe_timeout_s, MAX_PROBE_TIMEOUT_S)
            if self._finished.wait(RETRY_INTERVAL_S):
                return

    def _send_alert(self, endpoint: str, probe_timeout_s: float) -> AlertResult:
        if "issued_tick" not in self._parameters:
            self._fetch_issued_tick(endpoint, probe_timeout_s)
        target = build_target(self._path, dict(self._parameters))
        response = self._send_request(endpoint, "POST", target, self._content, probe_timeout_s)
        if not response.is_success:
            raise decode_error(response)
        return AlertResult.model_validate_json(response.content)

    def _fetch_issued_tick(self, endpoint: str, probe_timeout_s: float) -> None:
        """The lowest possible tick is used, so that the window has the whole look-back."""
        for is_last_reading in (False, True):
            request_time = time.monotonic()
            response = self._send_request(endpoint, "GET", "/clock", None, probe_timeout_s)
            reply_time = max(request_time, measure_arrival_time(response))
            present_tick = response.is_success and ClockReading.model_validate_json(response.content).present_tick
            if not present_tick or "issued_tick" in self._parameters:
                return
            min_ticks, max_ticks = self._clock_offset.add_reading(present_tick, request_time, reply_time)
            if is_last_reading or max_ticks - min_ticks <= to_ticks(_MAX_CLOCK_UNCERTAINTY_S):
                self._parameters.setdefault("issued_tick", max(0, to_ticks(self._issued_time) + min_ticks))
                return


def merge_results(results: list[AlertResult]) -> AlertResult:
    """Return the result with the most confirmed slots, plus the slots that other servers confirmed for its window."""
    best = min(results, key=lambda result: (result.state is None, len(result.unconfirmed_slots), result.number is None))
    others = (result.unconfirmed_slots for result in results if result.accepted_tick == best.accepted_tick)
    return best.model_copy(update={"unconfirmed_slots": sorted(set(best.unconfirmed_slots).intersection(*others))})


def _is_refusal(error: Exception) -> bool:
    return isinstance(error, ApiError) and httpx.codes.is_client_error(error.status_code)


class AlertMethods(ClientBase):
    @cached_property
    def _clock_offset(self) -> ClockOffset:
        return ClockOffset()

    def send_alert(
        self,
        alert_id: str | None = None,
        trigger_time: datetime | None = None,
        is_drill: bool = False,
        *,
        trigger_tick: Tick | None = None,
        trigger_age_s: float | None = None,
        equivalent_ids: Sequence[str] = (),
    ) -> AlertResult:
        """The default trigger is the time of this call. Raise OutcomeUnknownError if no slot's writer was reached.

        An alert that is too late for its whole look-back is a duplicate if one of `equivalent_ids` is recorded.
        """
        alert_id = generate_request_id() if alert_id is None else alert_id
        body = AlertRequest(
            id=alert_id,
            equivalent_ids=list(equivalent_ids) or None,
            trigger_time=trigger_time,
            trigger_tick=trigger_tick,
            trigger_age_s=trigger_age_s,
            is_drill=is_drill,
        )
        content = body.model_dump_json(exclude_none=True).encode()
        return self._broadcast_alert("/alerts", {}, content, f"Repeat it with --id {shlex.quote(alert_id)}")

    def send_notice(self, content: bytes, is_drill: bool = False) -> AlertResult:
        """`content` is a SNEWS 2.0 alert or a GCN notice as JSON, or a VOEvent."""
        return self._broadcast_alert("/alerts/notice", {"drill": is_drill}, content, "It is safe to repeat it")

    def get_clock(self) -> ClockReading:
        return self.get("/clock", ClockReading)

    def _broadcast_alert(self, path: str, parameters: dict[str, object], content: bytes, remedy: str) -> AlertResult:
        broadcast = AlertBroadcast(self._send_request, self._clock_offset, path, parameters, content)
        try:
            return broadcast.send_to_all(
                self._endpoints, self._reload_endpoints, _ALERT_TIMEOUT_FACTOR * self.failover_timeout_s
            )
        except OutcomeUnknownError as error:
            raise OutcomeUnknownError(f"no slot is known to capture the alert: {error}. {remedy}") from error
