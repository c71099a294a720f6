"""Failures on the 752 slots of `two-cells`, where a row's loss keeps the controllers busy for seconds."""

from dataclasses import replace

import pytest

from runctl.sim.profiles import get_profile
from tests.cluster.cells.test_failures import check_declared_losses, check_row_loss_in_dump


@pytest.mark.xfail(strict=False, reason="`get slots` can time out after a row's loss on a busy machine")
def test_row_with_all_active_controllers_is_lost_in_a_dump(start_cluster):
    check_row_loss_in_dump(start_cluster("two-cells", {"dump.duration_s": 6, "processes": []}))


def test_declare_lost_records_losses_only_in_the_cell_of_the_disks(start_cluster):
    profile = replace(get_profile("two-cells"), archiver_count=0)
    check_declared_losses(start_cluster(profile, {"ring_depth_s": 6, "dump.pretrigger_s": 1, "processes": []}))
