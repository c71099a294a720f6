"""TCP's retransmission backoff can stall one connection for seconds while the network works."""

import asyncio

from tests.simulation import scenario
from tests.simulation.virtual_cluster import FRONTEND


def test_stalled_frontend_connection_moves_no_slot():
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        record = cluster.read_slot_record(1)
        connection = cluster.daemons[record.owner.node]._frontend_peers.get_connection(FRONTEND)
        connection._transmit = lambda *_: None
        await asyncio.sleep(4)
        assert cluster.read_slot_record(1).epoch == record.epoch

    scenario.run_script(play_script)
