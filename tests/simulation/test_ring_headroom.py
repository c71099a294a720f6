"""A writer's queue outlasts the ring at the simulation's rates, which must not hide an outage."""

import asyncio

import pytest

from runctl.protocol.queries import GetSlots
from tests.simulation import faults
from tests.simulation.scenario import run_script
from tests.support.headroom import HeadroomExemption

# The look-back starts with 2 s of headroom, and the outage is shorter than the limit on unsaved age.
TRIGGER_AGE_S = 3.0
OUTAGE_S = 3.0


async def pause_all_storage_during_lookback(cluster, operator):
    for name in cluster.disks:
        cluster.processes[name].is_paused = True
    await operator.send_alert(TRIGGER_AGE_S)
    await asyncio.sleep(OUTAGE_S)
    for name in cluster.disks:
        cluster.processes[name].resume()


async def lose_replica_and_store_quorum_during_lookback(cluster, operator):
    [slot] = (await operator.controller.call(GetSlots(1))).slots
    for _ in faults.cut_power(cluster, [f"storage-{slot.storage_servers[0]}"]):
        await operator.send_alert(TRIGGER_AGE_S)
        # The schedule reaches the owners before they miss the replica.
        await asyncio.sleep(0.02)
        for _ in faults.lose_store_quorum(cluster):
            await asyncio.sleep(OUTAGE_S)


def test_fragment_that_only_the_queue_preserved_fails_the_scenario():
    run_script(pause_all_storage_during_lookback, headroom_exemption=HeadroomExemption.TESTS_QUEUE)
    with pytest.raises(AssertionError, match="P1: min_ring_headroom_s=-"):
        run_script(pause_all_storage_during_lookback)


def test_replica_that_fails_without_a_store_quorum_costs_no_lookback():
    run_script(lose_replica_and_store_quorum_during_lookback)
