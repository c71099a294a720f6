import pytest

from runctl.sim.bench.roofline import BLOCK_BYTES, compute_sustained_rate
from runctl.sim.errors import SimulationError


def test_sustained_rate_omits_the_initial_burst():
    sync_times = [index / 500 for index in range(1000)] + [2 + index / 50 for index in range(401)]
    assert compute_sustained_rate(sync_times) == pytest.approx(50 * BLOCK_BYTES)


@pytest.mark.parametrize("sync_times", [[], [1.0]])
def test_disk_that_synced_almost_nothing_has_no_rate(sync_times):
    with pytest.raises(SimulationError, match="blocks were synced"):
        compute_sustained_rate(sync_times)
