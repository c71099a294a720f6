"""The division of cores between the control plane and the other simulated machines."""

import pytest

from runctl.sim.host.cores import select_cores, separate_controllers
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document


def test_control_plane_of_a_large_cluster_has_its_own_cores():
    assert select_cores(True, 1080, set(range(32))) == set(range(6))
    assert select_cores(False, 1080, set(range(32))) == set(range(6, 32))


@pytest.mark.parametrize(("server_count", "core_count"), [(14, 32), (140, 2), (1080, 8)])
def test_small_cluster_or_machine_shares_all_cores(server_count, core_count):
    cores = set(range(core_count))
    assert select_cores(True, server_count, cores) == select_cores(False, server_count, cores) == cores


def test_only_a_pinned_control_plane_separates_the_controllers():
    large, lab = (validate_document(build_profile(name))[0] for name in ("large", "lab"))
    cores = set(range(32))
    assert separate_controllers(set(range(6)), large.servers_by_name["r9-s1"], large, cores) == {0, 1}
    assert separate_controllers(set(range(6)), large.servers_by_name["r9-s3"], large, cores) == set(range(2, 6))
    assert separate_controllers(cores, lab.servers_by_name["r1-s1"], lab, cores) == cores
