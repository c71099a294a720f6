"""What the capacity monitor and the lease reconciler know of readout processes that may be too slow for a dump."""

import math
from dataclasses import dataclass, field


@dataclass
class WriterRates:
    # By node: the highest sum of declared rates that it can save. It is 0 until a suspect has been measured.
    limits: dict[str, float] = field(default_factory=dict)
    # While this is true, a repaired process is needed as a standby, and must not wait for its hourly measurement.
    has_unreserved_slots: bool = False

    def get_limit(self, node: str) -> float:
        return self.limits.get(node, math.inf)

    def add_suspect(self, node: str) -> None:
        self.limits[node] = 0.0

    def is_suspect(self, node: str) -> bool:
        return self.get_limit(node) == 0
