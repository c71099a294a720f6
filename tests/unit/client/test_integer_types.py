"""Requests keep every integer exact, whatever its type. HDF5 files hold ticks as NumPy integers."""

import numpy as np
import pytest

from runctl.api.schemas.data import DataSelection
from runctl.api.schemas.dumps import AlertRequest

TICK = 112_500_000_000_000_005


class IndexOnlyInteger:
    def __index__(self):
        return TICK


@pytest.mark.parametrize("tick", [np.uint64(TICK), np.int64(TICK), np.array(TICK), IndexOnlyInteger()])
def test_tick_is_exact(tick):
    assert AlertRequest(id="burst", trigger_tick=tick).trigger_tick == TICK
    assert DataSelection(start_tick=tick).start_tick == TICK
