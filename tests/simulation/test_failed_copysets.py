"""Both nodes of a copyset lose power.

If the second fails some seconds after the first, repair has copied the ticks by then. Otherwise, what the ring still
has is saved again, and can be read before any repair.
"""

import asyncio
from functools import partial

import pytest

from runctl.log.reader import LogReader
from runctl.model.leases import WriterRole
from runctl.protocol.queries import GetLogLayouts
from runctl.slot_control.placement.assignments import AssignmentPublisher
from tests.simulation.scenario import run_script
from tests.simulation.test_fencing_rules import cut_nodes, cut_power
from tests.simulation.virtual_cluster import scale_spec, use_two_replicas


async def fetch_layouts(operator):
    return await operator.controller.call(GetLogLayouts(slots=[0]))


async def fetch_last_extent(operator):
    return (await fetch_layouts(operator)).layouts[0].extents[-1]


async def read_after_power_losses(cluster, operator, extent, interval_s):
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


async def read_ticks_from_the_ring(cluster, operator, interval_s=0):
    await asyncio.sleep(1)
    # Only the ring can supply the ticks, because repair needs the links between the storage nodes.
    with cut_nodes(cluster, cluster.disks, cluster.disks):
        await read_after_power_losses(cluster, operator, await fetch_last_extent(operator), interval_s)


@pytest.mark.parametrize("interval_s", [0, 2, 4])
def test_ticks_of_a_failed_copyset_can_be_read_1_5_s_later(interval_s):
    run_script(partial(read_ticks_from_the_ring, interval_s=interval_s), edit_spec=use_two_replicas)


def test_owner_saves_ticks_again_although_its_standby_was_the_first_to_learn_that_they_are_unavailable(monkeypatch):
    check_slot = AssignmentPublisher._check_slot

    def check_slot_after_assignment(publisher, slot):
        """A new lease for any other slot of the standby's process causes such an assignment."""
        publisher._send_assignment(publisher._table.get_record(slot).find_lease(WriterRole.STANDBY).writer.node)
        check_slot(publisher, slot)

    monkeypatch.setattr(AssignmentPublisher, "_check_slot", check_slot_after_assignment)
    run_script(read_ticks_from_the_ring, edit_spec=lambda spec: scale_spec(use_two_replicas(spec), 1, 2))


@pytest.mark.parametrize("is_dump", [False, True])
@pytest.mark.parametrize("interval_s", [1, 2, 4.5])
def test_ticks_that_have_left_the_ring_are_copied_between_two_failures(interval_s, is_dump):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        extent = await fetch_last_extent(operator)
        await asyncio.sleep(cluster.spec.ring_depth_s)
        if is_dump:
            await operator.send_alert()
        await read_after_power_losses(cluster, operator, extent, interval_s)

    run_script(play_script, edit_spec=use_two_replicas)
