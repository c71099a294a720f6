"""Queries that wait for a controller's work queue are refused when its term ends."""

import asyncio

import pytest

from runctl.protocol.membership import NOT_ACTIVE
from runctl.reconciliation.work_queue import WorkPriority
from runctl.transport.errors import RefusedError
from tests.simulation.scenario import run_script
from tests.simulation.virtual_cluster import CONTROLLER_KINDS


@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_waiting_and_later_queries_are_refused_as_not_active(cell):
    async def play_script(cluster, _operator):
        term = cluster.daemons[cluster.read_term(cell).node].active
        # The postponement keeps the first query queued until the term has ended.
        term.work.set_postponement(True)
        term.work.set_postponement = lambda _: None
        waiting_query = asyncio.create_task(term.work.map_keys(str, range(100), WorkPriority.ARCHIVE))
        term.is_replaced = lambda: True
        for query in (waiting_query, term.work.map_keys(str, range(100), WorkPriority.QUERIES)):
            with pytest.raises(RefusedError) as raised:
                await asyncio.wait_for(query, 1)
            assert raised.value.code == NOT_ACTIVE

    run_script(play_script)
