import asyncio

import pytest

from tests.simulation import faults
from tests.simulation.scenario import run_script

STALL_S = 2.0


@pytest.mark.parametrize("gap_s", [0.2, 0.4])
def test_two_partitions_that_are_each_shorter_than_the_eviction_timeout_move_no_slot(gap_s):
    async def play_script(cluster, _operator):
        owner = cluster.read_slot_record(1).owner
        for _ in range(6):
            await asyncio.sleep(5.03)
            for _ in range(2):
                for _ in faults.cut_links(cluster, [faults.get_host(cluster, owner.node)], faults.list_hosts(cluster)):
                    await asyncio.sleep(STALL_S)
                await asyncio.sleep(gap_s)
        await asyncio.sleep(STALL_S)
        assert cluster.read_slot_record(1).move_count == 0

    run_script(play_script)
