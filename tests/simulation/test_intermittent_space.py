"""Disks alternate between full and not full while the writers read the oldest ticks of the rings."""

import asyncio
import random
from collections import defaultdict

import pytest

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.log.writer import LogWriter
from runctl.model.gaps import GapReason
from runctl.model.ticks import clip_ranges
from runctl.storage.space import SpaceAccount
from tests.simulation.health_checks import run_health_script


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_no_tick_that_a_writer_has_read_is_lost_while_storage_is_intermittently_full(seed, monkeypatch):
    reads, build_parts = defaultdict(list), LogWriter.build_parts
    # By `id` of a node's SpaceAccount: how many more commits it takes before it is full.
    commit_quotas, add_usage = defaultdict(int), SpaceAccount.add_usage

    def record_read(writer, chunks, *arguments):
        reads[writer.slot, writer.stream].append((chunks[0].start_tick, chunks[-1].end_tick))
        return build_parts(writer, chunks, *arguments)

    def use_quota(space, byte_count):
        commit_quotas[id(space)] -= 1
        add_usage(space, byte_count)

    def get_reserve_bytes(space):
        return 0 if commit_quotas[id(space)] > 0 else space.capacity_bytes

    async def play_script(cluster, operator):
        generator = random.Random(seed)
        await operator.start_run()
        await asyncio.sleep(2)
        with monkeypatch.context() as full_disks:
            full_disks.setattr(SpaceAccount, "add_usage", use_quota)
            full_disks.setattr(SpaceAccount, "dump_reserve_bytes", property(get_reserve_bytes))
            await asyncio.sleep(cluster.spec.ring_depth_s + 2)
            monkeypatch.setattr(LogWriter, "build_parts", record_read)
            for _ in range(20):
                for key in generator.sample(list(commit_quotas), 3):
                    commit_quotas[key] = generator.randint(1, 3)
                await asyncio.sleep(generator.uniform(0.2, 1))
        await asyncio.sleep(2 * cluster.spec.ring_depth_s)
        losses = cluster.read_table(LOSSES)
        assert GapReason.STORAGE_FULL in {loss.reason for loss in losses.values()}
        discarded = [
            loss
            for key, loss in losses.items()
            if clip_ranges(reads[parse_log_key(LOSSES, key)], loss.start_tick, loss.end_tick)
        ]
        assert reads and not discarded

    run_health_script(play_script, seed)
