"""Silence detection and readmission backoff. Time is passed in; nothing here does I/O."""

from collections import OrderedDict, deque

FIRST_BACKOFF_S = 3.0
MAX_BACKOFF_S = 300.0
# A server that works for this long after its backoff starts again from FIRST_BACKOFF_S.
STABLE_PERIOD_S = 20.0
MAX_STALL_COUNT = 1000


class ObserverClock:
    """Time during which this process was running. Its own stalls do not count as others' silence."""

    def __init__(self) -> None:
        self.time = 0.0
        # The part of the latest step that did not count.
        self.latest_stall_s = 0.0
        self._previous_reading: float | None = None
        # The time at the end of each recent stall, and its duration.
        self._stalls: deque[tuple[float, float]] = deque(maxlen=MAX_STALL_COUNT)

    def advance(self, monotonic_time: float, max_step_s: float) -> None:
        if self._previous_reading is not None:
            elapsed_s = monotonic_time - self._previous_reading
            self.time += min(elapsed_s, max_step_s)
            self.latest_stall_s = max(0.0, elapsed_s - max_step_s)
            if self.latest_stall_s:
                self._stalls.append((self.time, self.latest_stall_s))
        self._previous_reading = monotonic_time

    def compute_unobserved_time(self, monotonic_time: float) -> float:
        """Return the seconds since the latest step. After a stall, other tasks can run before the next one."""
        return 0.0 if self._previous_reading is None else monotonic_time - self._previous_reading

    def compute_elapsed_time(self, start_time: float) -> float:
        """Return the seconds since `start_time`, with the stalls. What was read after a stall may be from its start."""
        return self.time - start_time + sum(stall_s for end_time, stall_s in self._stalls if end_time >= start_time)


class SilenceDetector:
    """Nodes or racks, ordered by their latest heartbeat, so that a check costs time only for those that expire."""

    def __init__(self) -> None:
        self._last_heartbeat_times: OrderedDict[str, float] = OrderedDict()

    def record_heartbeat(self, sender: str, now: float) -> None:
        self._last_heartbeat_times[sender] = now
        self._last_heartbeat_times.move_to_end(sender)

    def expire_senders(self, now: float, timeout_s: float) -> list[str]:
        """Return and forget the senders that have been silent for longer than `timeout_s`."""
        expired = []
        while self._last_heartbeat_times and now - next(iter(self._last_heartbeat_times.values())) > timeout_s:
            expired.append(self._last_heartbeat_times.popitem(last=False)[0])
        return expired


class ReadmissionBackoff:
    """A server that fails is avoided after it returns, for three times longer after each repeat."""

    def __init__(self) -> None:
        self._duration_s = 0.0
        self._end_time = float("-inf")
        self._is_down = False

    def record_failure(self, now: float) -> None:
        if not self._is_down:
            is_repeat = now < self._end_time + STABLE_PERIOD_S
            self._duration_s = min(3 * self._duration_s, MAX_BACKOFF_S) if is_repeat else FIRST_BACKOFF_S
            self._is_down = True

    def record_return(self, now: float) -> None:
        if self._is_down:
            self._end_time = now + self._duration_s
            self._is_down = False

    def is_active(self, now: float) -> bool:
        return now < self._end_time
