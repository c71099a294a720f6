"""Seeded dumps with slow links, disks and CPUs. `slow_scenario` runs any number of seeds."""

import pytest

from tests.simulation.loaded_dump import simulate_dump
from tests.simulation.slow_scenario import draw_load, list_violations


# Version 0.2.0 fails seeds 0 and 28. In the others, both writers of a slot are slow while the control plane is down.
@pytest.mark.parametrize("seed", [0, 3, 28, 76, 89])
@pytest.mark.usefixtures("has_dormant_leases")
def test_no_tick_overruns_while_a_writer_has_the_spare_rate(seed):
    metrics = simulate_dump(draw_load(seed))
    assert list_violations(metrics) == []
    assert not metrics.lost_s
    assert metrics.min_ring_headroom_s > 0
