"""TCP's retransmission backoff can stall one connection for seconds while the network works."""

import asyncio

from tests.simulation import scenario
from tests.simulation.world import FRONTEND


def test_stalled_frontend_connection_moves_no_slot():
    async def play_script(world, operator):
        await asyncio.sleep(1)
        record = world.read_slot_record(1)
        connection = world.daemons[record.owner.node]._frontend_peers.get_connection(FRONTEND)
        connection._transmit = lambda *_: None
        await asyncio.sleep(4)
        assert world.read_slot_record(1).epoch == record.epoch

    scenario.run_script(play_script)
