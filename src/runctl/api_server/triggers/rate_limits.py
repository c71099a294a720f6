"""One token bucket for each trigger type. It does no I/O.

The limit is for the whole cluster, although API servers do not talk to each other: the front-ends that record decisions
count them, and each server also takes the other servers' decisions out of its own bucket.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from runctl.model.identifiers import Address
from runctl.model.trigger_types import TriggerTypeSpec

# A bucket holds the decisions of this time at `max_rate_hz`, such as the backlog of a sender's failover.
BURST_S = 2.0
# Even at the lowest rate, a decision that is slightly early passes.
MIN_BURST_COUNT = 2.0


def compute_burst_count(trigger_type: TriggerTypeSpec) -> float:
    return max(MIN_BURST_COUNT, BURST_S * trigger_type.max_rate_hz)


class RateLimits:
    def __init__(self) -> None:
        self._tokens: dict[str, float] = {}
        self._refill_time = 0.0
        # Each recorder's counts at the latest refill, plus what this server has recorded there since.
        self._expected_counts: dict[Address, Counter[str]] = {}

    def refill_buckets(
        self, trigger_types: Iterable[TriggerTypeSpec], recorded_counts: Mapping[Address, Mapping[str, int]], now: float
    ) -> None:
        """`recorded_counts` has the cumulative counts of the recorders that have just answered."""
        foreign_counts: Counter[str] = Counter()
        for address in recorded_counts.keys() & self._expected_counts.keys():
            foreign_counts |= Counter(recorded_counts[address]) - self._expected_counts[address]
        tokens = {}
        for trigger_type in trigger_types:
            name, burst_count = trigger_type.name, compute_burst_count(trigger_type)
            gain = trigger_type.max_rate_hz * (now - self._refill_time) - foreign_counts[name]
            tokens[name] = max(-burst_count, min(burst_count, self._tokens.get(name, burst_count) + gain))
        self._tokens, self._refill_time = tokens, now
        self._expected_counts = {address: Counter(counts) for address, counts in recorded_counts.items()}

    def take_token(self, type_name: str) -> bool:
        if has_token := self._tokens.get(type_name, 0) >= 1:
            self._tokens[type_name] -= 1
        return has_token

    def count_own_decision(self, recorder: Address, type_name: str) -> None:
        if recorder in self._expected_counts:
            self._expected_counts[recorder][type_name] += 1

    def forget_recorder(self, recorder: Address) -> None:
        """Call this if it is unknown how many of this server's decisions `recorder` has counted."""
        self._expected_counts.pop(recorder, None)
