"""A declared node that has returned, as seen by a cell that has no data on it."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from runctl.model.directives import Directives
from runctl.slot_control.storage.lost_nodes import LostNodeHandler
from tests.support.storage_node import run_in_loop


@pytest.mark.parametrize(("cell_count", "is_forgotten"), [(1, True), (2, False)])
@run_in_loop
async def test_only_a_lone_cell_forgets_a_returned_node_that_it_does_not_need(cell_count, is_forgotten):
    store = MagicMock(
        directives=Directives(lost_nodes=("storage-a",), returned_nodes=("storage-a",)), commit=AsyncMock()
    )
    membership, tracker = MagicMock(members={}), MagicMock(unsettled={})
    membership.cluster_spec.cells = [None] * cell_count
    tracker.count_required_extents.return_value = 0
    await LostNodeHandler(store, membership, MagicMock(), tracker, MagicMock(), lambda _: set()).record_returned_nodes()
    assert store.commit.called == is_forgotten
