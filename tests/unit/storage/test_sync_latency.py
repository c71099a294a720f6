"""The latency that a node reports after its writers have left it, in virtual time."""

import asyncio

import pytest

from runctl.model.timing import SCAN_INTERVAL_S
from tests.simulation.virtual_loop import VirtualLoop
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import build_chunk, start_storage

FAST_COMMIT_S, LATE_COMMIT_S = 0.002, 0.12


@pytest.mark.parametrize(
    ("first_commit_s", "lasting_commit_s", "sample_count"),
    [(LATE_COMMIT_S, LATE_COMMIT_S, 2), (LATE_COMMIT_S, FAST_COMMIT_S, 1), (0.07, LATE_COMMIT_S, 3)],
)
def test_idle_node_measures_whether_one_late_commit_was_an_outlier(first_commit_s, lasting_commit_s, sample_count):
    async def run_scenario():
        commit_s = FAST_COMMIT_S
        # A commit is one write and one sync.
        node = await start_storage(MemoryDisk(get_latency=lambda: commit_s / 2))
        for tick in range(5):
            await node.append_chunks(build_chunk(tick, tick + 1))
        commit_s = first_commit_s
        await node.append_chunks(build_chunk(5, 6))
        commit_s = lasting_commit_s
        for _ in range(20):
            await asyncio.sleep(SCAN_INTERVAL_S)
            await node.service.maintain_files()
        assert node.service.committer.get_sync_latency() == pytest.approx(lasting_commit_s, rel=0.1)
        assert node.disk.sync_count == 6 + sample_count
        await node.stop()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(run_scenario())
