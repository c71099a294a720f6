"""The division of cores between the control plane and the other simulated machines."""

import pytest

from runctl.sim.host.cores import select_cores


def test_control_plane_of_a_large_cluster_has_its_own_cores():
    assert select_cores(True, 1080, set(range(32))) == set(range(9))
    assert select_cores(False, 1080, set(range(32))) == set(range(9, 32))


@pytest.mark.parametrize(("server_count", "core_count"), [(14, 32), (140, 2), (1080, 8)])
def test_small_cluster_or_machine_shares_all_cores(server_count, core_count):
    cores = set(range(core_count))
    assert select_cores(True, server_count, cores) == select_cores(False, server_count, cores) == cores
