"""Where dumps are written while only `replica_count` storage nodes have space for runs."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from runctl.log.writer import LogWriter
from runctl.model.identifiers import Stream
from runctl.storage.space import SpaceAccount
from tests.simulation import scenario
from tests.simulation.commands import Operator

DISK_BYTES = 2**30


async def play_dump_on_reserve(cluster, oracle, _faults, _is_tolerated, *, is_raw):
    # Simulated payloads fill no disk, so a disk that is made smaller consists of its dump reserve alone.
    SpaceAccount.dump_reserve_bytes = property(lambda space: space.capacity_bytes % DISK_BYTES)
    operator, record_save, copysets = Operator(cluster), LogWriter.record_save, {}

    def observe_save(writer, batch, part, copyset):
        if writer.stream is Stream.RAW:
            copysets[writer.slot] = copyset
        return record_save(writer, batch, part, copyset)

    async def count_raw_writers(delay_s):
        await asyncio.sleep(delay_s)
        counts = Counter(replica.node for copyset in copysets.values() for replica in copyset)
        copysets.clear()
        return counts

    LogWriter.record_save = observe_save
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    await operator.rebalance_slots()
    await operator.send_alert()
    balanced_counts = await count_raw_writers(cluster.spec.dump.duration_s + 1)
    assert len(balanced_counts) > cluster.spec.replica_count
    await operator.start_run(is_raw=is_raw)
    run_nodes = set(sorted(cluster.disks, key=balanced_counts.__getitem__)[: cluster.spec.replica_count])
    for name in cluster.disks.keys() - run_nodes:
        cluster.disks[name].total_bytes = DISK_BYTES // 2
    # The run needs the raw stream of slot 0, which has no other, or of all slots.
    assert set(await count_raw_writers(3)) == run_nodes

    await operator.send_alert()
    assert await count_raw_writers(0.5) == balanced_counts
    await count_raw_writers(cluster.spec.dump.duration_s)
    assert set(await count_raw_writers(0.5)) == run_nodes
    await asyncio.sleep(cluster.spec.ring_depth_s + 1)

    for disk in cluster.disks.values():
        disk.total_bytes = DISK_BYTES
    await asyncio.sleep(2.5)
    await operator.send_alert()
    assert await count_raw_writers(0.5) == balanced_counts
    await scenario.settle_runs(cluster, operator)
    await asyncio.sleep(0.5)
    assert await oracle.check_stored_logs(operator) == 0


@pytest.mark.parametrize("is_raw", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_dump_is_spread_over_the_reserves_of_all_nodes(seed, is_raw, monkeypatch):
    monkeypatch.setattr(scenario, "play_scenario", partial(play_dump_on_reserve, is_raw=is_raw))
    assert scenario.run_seed(seed, is_tolerated=True).failure == ""
