"""Both nodes of a copyset lose power. What the ring still has is saved again, and can be read before any repair."""

import asyncio

import pytest

from runctl.log.reader import LogReader
from runctl.protocol.queries import GetLogLayouts
from tests.simulation.scenario import run_script
from tests.simulation.test_fencing_rules import cut_power
from tests.simulation.virtual_cluster import use_two_replicas


async def fetch_layouts(operator):
    return await operator.controller.call(GetLogLayouts(slots=[0]))


@pytest.mark.parametrize("interval_s", [0, 2, 4])
def test_ticks_of_a_failed_copyset_can_be_read_1_5_s_later(interval_s):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        extent = (await fetch_layouts(operator)).layouts[0].extents[-1]
        first_node, second_node = (replica.node for replica in extent.replicas)
        with cut_power(cluster, [first_node]):
            await asyncio.sleep(interval_s)
            with cut_power(cluster, [second_node]):
                await asyncio.sleep(1.5)
                layouts, tick = await fetch_layouts(operator), extent.start_tick
                reader = LogReader(operator.peers)
                while tick < extent.end_tick:
                    chunks = await reader.read_chunks(layouts, layouts.layouts[0], tick, extent.end_tick, 2**20)
                    assert not any(chunk.gap_reason for chunk in chunks)
                    tick = chunks[-1].end_tick

    run_script(play_script, edit_spec=use_two_replicas)
