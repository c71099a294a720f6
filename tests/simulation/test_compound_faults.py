"""Scripted combinations of faults that the design tolerates. Each must lose nothing."""

import asyncio
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import pytest

from runctl.etcd.keys import EVENTS, SLOTS, TERM
from runctl.model.identifiers import Stream
from runctl.model.timing import derive_timing
from tests.simulation import scenario
from tests.support.headroom import HeadroomExemption


@contextmanager
def record_owners(world, slot):
    """Yield a dictionary of the owner of `slot` by epoch, from the present epoch on."""
    record, apply_transaction = world.read_slot_record(slot), world.store.apply_transaction
    owners = {record.epoch: record.owner}

    def apply_and_record(transaction):
        result, record = apply_transaction(transaction), world.read_slot_record(slot)
        owners[record.epoch] = record.owner
        return result

    with patch.object(world.store, "apply_transaction", apply_and_record):
        yield owners


def list_operator_epochs(world, slot):
    """Return the epochs of `slot` that were granted for the scenario's operators."""
    moves = [
        event for event in world.read_table(EVENTS).values() if event.kind == "slots_moved" and slot in event.slots
    ]
    assert len(moves) == world.read_slot_record(slot).epoch
    return [epoch for epoch, event in enumerate(moves, start=1) if event.actor == "operator"]


def derive_detection_limit(world):
    return derive_timing(world.spec).failure_timeout_s * 2.2


async def kill_owner_while_all_disks_are_slow(world, operator):
    """Commits take 1 s on average. Changing replicas or owners gains nothing, and discards the work in progress."""
    world.disk_latencies_s.update(dict.fromkeys(world.disks, 1.0))
    await asyncio.sleep(2)
    record, detection_s = world.read_slot_record(1), derive_detection_limit(world)
    with record_owners(world, 1) as owners:
        world.kill_node(record.owner.node)
        await asyncio.sleep(detection_s)
        # Otherwise a later move by an operator could hide a missing grant.
        assert record.epoch + 1 in owners
        await asyncio.sleep(12 - detection_s)
    # Until the death is detected, an operator can move the slot away from the dead owner, and back to it.
    required_epochs = {epoch + 1 for epoch, owner in owners.items() if owner == record.owner}
    operator_epochs = set(list_operator_epochs(world, 1))
    automatic_epochs = set(owners) - {record.epoch} - operator_epochs
    assert automatic_epochs == required_epochs - operator_epochs
    assert all(owners[epoch] != record.owner for epoch in automatic_epochs)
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
    "play_script",
    [
        kill_owner_while_all_disks_are_slow,
        kill_owner_while_store_commits_are_slow,
        kill_replica_while_store_reads_are_slow,
    ],
)
def test_compound_fault_loses_nothing(play_script, seed):
    replacement = patch.object(
        scenario, "inject_single_faults", lambda world, operator, _: play_script(world, operator)
    )
    # One append then takes up to 4 s, and the operators' look-backs start with as little as 2.5 s of headroom.
    exemption = HeadroomExemption.TESTS_QUEUE if play_script is kill_owner_while_all_disks_are_slow else None
    result = scenario.run_seed(seed, is_tolerated=True, mutate=replacement.start, headroom_exemption=exemption)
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
        await asyncio.sleep(derive_detection_limit(world))
        assert world.read_slot_record(1).epoch == 2
        await asyncio.sleep(4)


async def kill_owner_while_every_commit_takes_one_second(world, operator):
    """The oldest fragment waits for two commits of each owner, so the fence must not add a commit of its own."""
    await asyncio.sleep(world.spec.ring_depth_s)
    with ExitStack() as stack:
        for disk in world.disks.values():
            stack.enter_context(patch.object(disk, "get_latency", lambda: 0.5))
        await asyncio.sleep(world.random.uniform(5, 6))
        world.kill_node(world.read_slot_record(1).owner.node)
        await asyncio.sleep(derive_detection_limit(world) + derive_timing(world.spec).seal_timeout_s)
        chain = world.read_slot_record(1).chains[Stream.REDUCED]
        # The spool omits the ticks that are known to be replicated.
        assert chain.unlinked and chain.open_segment.start_tick > world.get_oldest_tick()
        await asyncio.sleep(8)
    assert [world.read_slot_record(slot).epoch for slot in range(3)] == [1, 2, 1]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "play_script",
    [slow_down_all_disks, detect_dead_owner_while_all_disks_are_slow, kill_owner_while_every_commit_takes_one_second],
)
def test_slow_disks_cost_only_their_latency(play_script, seed):
    scenario.run_script(play_script, seed)
