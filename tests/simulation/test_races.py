"""Orders of events that random faults seldom produce. `test_mutations.py` shows which mistake each one exposes."""

import asyncio
from contextlib import nullcontext
from unittest.mock import patch

import pytest

from runctl.etcd.store import DEFAULT_TIMEOUT_S
from runctl.model.identifiers import Stream
from runctl.protocol.queries import MoveSlots
from runctl.transport.errors import RefusedError
from tests.simulation import faults
from tests.simulation.scenario import hold_fault, run_script

COMMIT_DELAY_S = 0.6


def read_open_segment(world):
    return world.read_slot_record(1).chains[Stream.REDUCED].open_segment


async def lose_power_when_takeover_is_listed(world, operator):
    await asyncio.sleep(1)
    world.kill_node(world.read_slot_record(1).owner.node)
    with patch.dict(world.disk_latencies_s, dict.fromkeys(world.disks, 0.1)):
        async with asyncio.timeout(5):
            while read_open_segment(world).id.epoch == 1:
                await asyncio.sleep(0.001)
    await hold_fault(world, faults.lose_all_power, 0.1)


async def race_grant_and_chain_change(world, operator, grant_delay_s, change_delay_s):
    """Both are built from the same revision of slot 1's record, because neither commits before the other starts."""
    commit = world.store.commit

    async def commit_slowly(*arguments):
        await asyncio.sleep(COMMIT_DELAY_S)
        return await commit(*arguments)

    await asyncio.sleep(1)
    replica_node = read_open_segment(world).replicas[0].node
    with patch.object(world.store, "commit", commit_slowly):
        world.loop.call_later(change_delay_s, world.kill_node, replica_node)
        await asyncio.sleep(grant_delay_s)
        with pytest.raises(RefusedError, match="0 of 1 moves") if grant_delay_s > change_delay_s else nullcontext():
            await operator.controller.call(MoveSlots([1], None, "operator"))
        await asyncio.sleep(2 * COMMIT_DELAY_S)
    world.start_node(replica_node)


async def grant_during_chain_change(world, operator):
    await race_grant_and_chain_change(world, operator, grant_delay_s=0.3, change_delay_s=0)


async def change_chain_during_grant(world, operator):
    await race_grant_and_chain_change(world, operator, grant_delay_s=0, change_delay_s=0.1)


async def start_run_while_stop_is_unanswered(world, operator):
    commit = world.store.commit

    async def commit_with_late_reply(*arguments):
        world.store.commit = commit
        result = await commit(*arguments)
        await asyncio.sleep(2 * DEFAULT_TIMEOUT_S)
        return result

    await asyncio.sleep(0.7)
    world.store.commit = commit_with_late_reply
    stop = asyncio.create_task(operator.stop_run())
    await asyncio.sleep(0.5)
    await operator.start_run()
    assert len(operator.started_run_numbers) == 2 and not stop.done()
    await stop


@pytest.mark.parametrize(
    "play_script",
    [
        lose_power_when_takeover_is_listed,
        grant_during_chain_change,
        change_chain_during_grant,
        start_run_while_stop_is_unanswered,
    ],
)
def test_race_loses_nothing(play_script):
    run_script(play_script)
