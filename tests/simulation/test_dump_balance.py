"""Where dumps are written while only `replica_count` storage nodes have space for runs."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from runctl.etcd.keys import SLOTS
from runctl.model.identifiers import Stream
from runctl.storage.space import SpaceAccount
from tests.simulation import scenario
from tests.simulation.commands import Operator

DISK_BYTES = 2**30


def count_raw_writers(world):
    chains = [record.chains[Stream.RAW] for record in world.read_table(SLOTS).values()]
    return Counter(replica.node for chain in chains for replica in chain.open_segment.replicas)


async def wait_until_raw_writers(world, predicate, timeout_s):
    deadline = world.loop.time() + timeout_s
    while not predicate(writer_counts := count_raw_writers(world)):
        assert world.loop.time() < deadline, f"the raw writers per node are {writer_counts} after {timeout_s} s"
        await asyncio.sleep(0.01)


async def play_dump_on_reserve(world, oracle, _faults, _is_tolerated, *, is_raw):
    # Simulated payloads fill no disk, so a disk that is made smaller consists of its dump reserve alone.
    SpaceAccount.dump_reserve_bytes = property(lambda space: space.capacity_bytes % DISK_BYTES)
    operator = Operator(world)
    await world.boot()
    await scenario.wait_until_capturing(world, operator)
    await operator.rebalance_slots()
    await operator.start_run(is_raw=is_raw)
    await asyncio.sleep(2)
    balanced_counts = count_raw_writers(world)
    run_nodes = set(sorted(world.disks, key=balanced_counts.__getitem__)[: world.spec.replica_count])
    for name in world.disks.keys() - run_nodes:
        world.disks[name].total_bytes = DISK_BYTES // 2
    # The run needs the raw stream of slot 0, which has no other, or of all slots.
    await wait_until_raw_writers(world, lambda counts: counts != balanced_counts, 3)
    await asyncio.sleep(2)
    assert (set(count_raw_writers(world)) == run_nodes) == is_raw

    await operator.send_alert()
    await wait_until_raw_writers(world, lambda counts: counts == balanced_counts, 0.5)
    await wait_until_raw_writers(world, lambda counts: counts != balanced_counts, world.spec.dump.duration_s + 1)
    await asyncio.sleep(world.spec.ring_depth_s + 1)

    for disk in world.disks.values():
        disk.total_bytes = DISK_BYTES
    await wait_until_raw_writers(world, lambda counts: counts == balanced_counts, 3)
    await scenario.settle_runs(world, operator)
    await asyncio.sleep(0.5)
    assert await oracle.check_stored_logs(operator) == 0


@pytest.mark.parametrize("is_raw", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_dump_is_spread_over_the_reserves_of_all_nodes(seed, is_raw, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", partial(play_dump_on_reserve, is_raw=is_raw))
    assert scenario.run_seed(seed, is_tolerated=True).failure == ""
