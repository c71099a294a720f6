"""An owner that gets an outdated assignment, which omits one of its leases.

A deposed controller can forward its successor's grant before the successor's first, older assignment arrives.
"""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.queries import MoveSlots
from tests.simulation.scenario import run_script


async def omit_lease(cluster, operator, duration_s):
    """Return the number of grants of slot 1 that follow. Its owner keeps saving slot 0 all the time."""
    record = cluster.read_slot_record(1)
    await operator.controller.call(MoveSlots([0], cluster.nodes[record.owner.node].server.name, "operator"))
    await asyncio.sleep(0.5)
    owner = cluster.daemons[record.owner.node]
    assignment = owner._assignment
    assert [slot.spec.slot for slot in assignment.slots[:2]] == [0, 1]
    owner._set_assignment(replace(assignment, slots=assignment.slots[:1]))
    await asyncio.sleep(duration_s)
    owner._set_assignment(assignment)
    await asyncio.sleep(STALL_TIMEOUT_S + cluster.spec.ring_depth_s)
    return cluster.read_slot_record(1).epoch - record.epoch


async def restore_lease_before_release(cluster, operator):
    assert await omit_lease(cluster, operator, 0.001) == 0


async def restore_lease_after_release(cluster, operator):
    assert await omit_lease(cluster, operator, STALL_TIMEOUT_S + 0.5) == 0


@pytest.mark.parametrize("play_script", [restore_lease_before_release, restore_lease_after_release])
def test_outdated_assignment_loses_nothing(play_script):
    run_script(play_script)
