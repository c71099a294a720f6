"""A small cluster whose storage maps are sent in batches, as those of a large one are."""

from unittest.mock import patch

import pytest

from runctl.controller.slots import assignments
from tests.simulation import scenario


@pytest.mark.parametrize("seed", range(3))
def test_tolerated_faults_lose_nothing_while_storage_maps_are_delayed(seed):
    replacement = patch.object(assignments, "MAP_BATCH_SIZE", 1)
    result = scenario.run_seed(seed, is_tolerated=True, mutate=replacement.start)
    assert not result.failure, result.failure
