"""What a drill shows. Unlike a measurement of one node, it also loads what the nodes share, such as switches."""

from collections.abc import Sequence
from statistics import fmean, median

from runctl.capacity.demand import compute_rate_factor
from runctl.model.capacity import Resource, ResourceMargin
from runctl.model.spec import ClusterSpec
from runctl.model.timing import STALL_TIMEOUT_S

MIN_SATURATION_S = 5.0


class DrillObserver:
    def __init__(self, ring_depth_s: float) -> None:
        self.min_ring_headroom_s = ring_depth_s
        # The time and the rate of each observation since the median slot last kept up.
        self._saturated_rates: list[tuple[float, float]] = []

    def add_observation(
        self,
        now: float,
        bytes_per_s: float,
        unsaved_ages_s: Sequence[float],
        headrooms_s: Sequence[float],
        has_fault: bool,
    ) -> None:
        self.min_ring_headroom_s = min([self.min_ring_headroom_s, *headrooms_s])
        if not has_fault and median(unsaved_ages_s or [0.0]) > 2 * STALL_TIMEOUT_S:
            self._saturated_rates.append((now, bytes_per_s))
        else:
            self._saturated_rates.clear()

    def compute_saturated_rate(self) -> float | None:
        """Return None unless the cluster is still behind. The rate of one that keeps up says nothing of its limit."""
        rates = self._saturated_rates
        return fmean(rate for _, rate in rates) if rates and rates[-1][0] - rates[0][0] >= MIN_SATURATION_S else None


def list_drill_margins(spec: ClusterSpec, saturated_bytes_per_s: float | None) -> list[ResourceMargin]:
    """`spec` has the slots of one cell."""
    required_bytes_per_s = compute_rate_factor(spec) * sum(slot.dump_bytes_per_s for slot in spec.slots)
    if not (saturated_bytes_per_s and required_bytes_per_s):
        return []
    return [
        ResourceMargin(
            resource=Resource.THROUGHPUT,
            name=spec.name if len(spec.cells) == 1 else f"cell {spec.cells_by_slot[spec.slots[0].slot]}",
            required_bytes_per_s=required_bytes_per_s,
            measured_bytes_per_s=saturated_bytes_per_s,
        )
    ]
