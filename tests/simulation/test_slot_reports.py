"""What the controller tells clients about slots while owners and controllers change."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL
from runctl.protocol.queries import GetSlots
from runctl.transport.errors import TransportError
from tests.simulation import scenario


async def poll_slots(cluster, operator, duration_s):
    deadline = cluster.loop.time() + duration_s
    slots = []
    while cluster.loop.time() < deadline:
        with contextlib.suppress(TransportError):
            slots += (await operator.controller.call(GetSlots())).slots
        await asyncio.sleep(0.001)
    assert slots
    return slots


async def restart_owners_while_the_store_is_down(cluster, operator):
    """A restarted process is not shown as the owner of its predecessor's epoch."""
    cluster.store.is_available = False
    for name in cluster.list_names(NodeKind.READOUT):
        cluster.kill_node(name)
        cluster.start_node(name)
    await asyncio.sleep(0.2)
    assert {slot.process for slot in await poll_slots(cluster, operator, 0.1)} == {None}
    cluster.store.is_available = True


async def kill_controller_and_owner(cluster, operator):
    """The new controller shows no saved tick below its predecessor's."""
    # The takeover must outlast the client's search for the new controller.
    cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, 0.1))
    await asyncio.sleep(1)
    earlier = {slot.slot: slot for slot in (await operator.controller.call(GetSlots())).slots}
    names = cluster.read_term(FIRST_CELL).node, earlier[1].process
    for name in names:
        cluster.kill_node(name)
    for slot in await poll_slots(cluster, operator, 2):
        assert all(slot.saved_ticks[stream] >= tick for stream, tick in earlier[slot.slot].saved_ticks.items())
    for name in names:
        cluster.start_node(name)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("play_script", [restart_owners_while_the_store_is_down, kill_controller_and_owner])
def test_slots_are_reported_correctly(play_script, seed):
    replacement = patch.object(
        scenario, "inject_single_faults", lambda cluster, operator, _: play_script(cluster, operator)
    )
    result = scenario.run_seed(seed, is_tolerated=True, mutate=replacement.start)
    assert not result.failure, result.failure
