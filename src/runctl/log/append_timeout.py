"""An append timeout that follows the latency of most storage nodes. Time is passed in; nothing here does I/O.

A segment change discards the acknowledgements in flight. So with a fixed timeout that every node exceeds, a writer
would change replicas for ever and save nothing.
"""

from statistics import median_low
from typing import NamedTuple

LATENCY_FACTOR = 3
MAX_TIMEOUT_S = 5.0
# The fraction of a node's peak latency that remains after each faster round trip.
PEAK_DECAY = 0.9
SAMPLE_LIFETIME_S = 3.0


class LatencySample(NamedTuple):
    time: float = 0.0
    peak_s: float = 0.0
    peak_time: float = 0.0


class AppendTimeout:
    def __init__(self) -> None:
        self._samples: dict[str, LatencySample] = {}
        self.estimate_s = 0.0

    def record_reply(self, node: str, send_time: float, now: float) -> None:
        """One slow commit answers many appends, so only an append sent after the peak's last change lowers it."""
        previous = self._samples.get(node, LatencySample())
        if send_time >= previous.peak_time:
            self._samples[node] = LatencySample(now, max(now - send_time, PEAK_DECAY * previous.peak_s), now)
        else:
            self.record_wait(node, send_time, now)

    def record_wait(self, node: str, send_time: float, now: float) -> None:
        """The age of an unanswered append is a lower bound on its latency."""
        previous, age_s = self._samples.get(node, LatencySample()), now - send_time
        self._samples[node] = LatencySample(now, age_s, now) if age_s > previous.peak_s else previous._replace(time=now)

    def update_estimate(self, now: float) -> None:
        """The low median ignores one slow replica of two, which is therefore still replaced promptly."""
        self._samples = {node: item for node, item in self._samples.items() if now - item.time < SAMPLE_LIFETIME_S}
        typical_s = median_low([sample.peak_s for sample in self._samples.values()] or [0.0])
        self.estimate_s = min(LATENCY_FACTOR * typical_s, MAX_TIMEOUT_S)
