"""Seeded dumps with slow links, disks and CPUs. `slow_scenario` runs any number of seeds."""

import pytest

from tests.simulation.loaded_dump import simulate_dump
from tests.simulation.slow_scenario import draw_load, list_violations


# Version 0.2.0 fails both seeds.
@pytest.mark.parametrize("seed", [0, 28])
def test_no_tick_overruns_while_a_writer_has_the_spare_rate(seed):
    metrics = simulate_dump(draw_load(seed))
    assert list_violations(metrics) == []
