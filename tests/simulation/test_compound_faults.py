"""Scripted combinations of faults that the design tolerates. Each must lose nothing."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.etcd.keys import EVENTS, SLOTS, TERM
from runctl.model.identifiers import Stream
from runctl.model.timing import derive_timing
from runctl.sim.promises import RESUME_BOUND_S
from tests.simulation import commands, scenario


def count_automatic_grants(world, slot):
    """The scenario's operators move slots too."""
    moves = [
        event for event in world.read_table(EVENTS).values() if event.kind == "slots_moved" and slot in event.slots
    ]
    return world.read_slot_record(slot).epoch - sum(event.actor == "operator" for event in moves)


async def kill_owner_while_all_disks_are_slow(world, operator):
    """Commits take 1 s on average. Changing replicas or owners gains nothing, and discards the work in progress."""
    world.disk_latencies_s.update(dict.fromkeys(world.disks, 1.0))
    await asyncio.sleep(2)
    grant_count = count_automatic_grants(world, 1)
    world.kill_node(world.read_slot_record(1).owner.node)
    await asyncio.sleep(12)
    # An operator's move can take the place of the one automatic grant.
    assert count_automatic_grants(world, 1) <= grant_count + 1
    world.disk_latencies_s.update(dict.fromkeys(world.disks, 0.004))


async def kill_owner_while_store_commits_are_slow(world, operator):
    """A new grant would invalidate the chain change that the owner is waiting for."""
    commit = world.store.commit

    async def commit_slowly(*arguments):
        await asyncio.sleep(world.random.uniform(1.0, 1.9))
        return await commit(*arguments)

    with patch.object(world.store, "commit", commit_slowly):
        # The operators' moves end within 5 s.
        await asyncio.sleep(12)
        record = world.read_slot_record(1)
        world.kill_node(record.owner.node)
        await asyncio.sleep(12)
    assert world.read_slot_record(1).epoch == record.epoch + 1


async def kill_replica_while_store_reads_are_slow(world, operator):
    """The controller must neither resign nor refuse the segment changes."""
    get_keys, term = world.store.get_keys, world.read_table(TERM)

    async def get_keys_slowly(*arguments):
        await asyncio.sleep(1.5)
        return await get_keys(*arguments)

    with patch.object(world.store, "get_keys", get_keys_slowly):
        await asyncio.sleep(12)
        node = world.read_slot_record(1).chains[Stream.REDUCED].open_segment.replicas[0].node
        world.kill_node(node)
        await asyncio.sleep(12)
    world.start_node(node)
    assert world.read_table(TERM) == term


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("play_script", "max_age_s"),
    [
        # The commits that a takeover must wait for take 6 s on average (journal/slow-disks.md).
        (kill_owner_while_all_disks_are_slow, RESUME_BOUND_S),
        (kill_owner_while_store_commits_are_slow, scenario.MAX_TOLERATED_AGE_S),
        (kill_replica_while_store_reads_are_slow, scenario.MAX_TOLERATED_AGE_S),
    ],
)
def test_compound_fault_loses_nothing(play_script, max_age_s, seed, monkeypatch):
    # An alert with an earlier trigger has less ring headroom than these faults take.
    monkeypatch.setattr(commands, "MAX_TRIGGER_AGE_S", 0.0)
    replacement = patch.multiple(
        scenario,
        inject_single_faults=lambda world, operator, _: play_script(world, operator),
        MAX_TOLERATED_AGE_S=max_age_s,
    )
    result = scenario.run_seed(seed, is_tolerated=True, mutate=replacement.start)
    assert not result.failure, result.failure


async def slow_down_all_disks(world, operator):
    """An append waits for two commits of at most 2 s each, so only needless replica changes can exceed the limit."""
    with patch.dict(world.disk_latencies_s, dict.fromkeys(world.disks, 1.0)):
        await asyncio.sleep(14)
    assert {record.epoch for record in world.read_table(SLOTS).values()} == {1}


async def detect_dead_owner_while_all_disks_are_slow(world, operator):
    """The dead owner's last appends are synced much later, which must not count as evidence that it is alive."""
    with patch.dict(world.disk_latencies_s, dict.fromkeys(world.disks, 0.4)):
        await asyncio.sleep(3)
        world.kill_node(world.read_slot_record(1).owner.node)
        await asyncio.sleep(derive_timing(world.spec).failure_timeout_s * 2.2)
        assert world.read_slot_record(1).epoch == 2
        await asyncio.sleep(4)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("play_script", [slow_down_all_disks, detect_dead_owner_while_all_disks_are_slow])
def test_slow_disks_cost_only_their_latency(play_script, seed):
    scenario.run_script(play_script, seed)
