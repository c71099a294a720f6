"""A large backlog is written to several files at once."""

import asyncio
import random

import pytest

from runctl.protocol.storage import Append, AppendResult, Priority
from runctl.storage.group_commit import MIN_WRITE_LIMIT_BYTES
from runctl.storage.log_format import build_file_name
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import (
    build_chunk,
    build_fragments,
    corrupt_fragment,
    run_in_loop,
    run_ready_tasks,
    start_storage,
)

SIZE = MIN_WRITE_LIMIT_BYTES


class FirstFileBlockingDisk(MemoryDisk):
    def __init__(self):
        super().__init__()
        self.write_allowed = asyncio.Event()

    async def append_durably(self, name, offset, buffers):
        if name == build_file_name(1):
            await self.write_allowed.wait()
        await super().append_durably(name, offset, buffers)


async def start_blocked_commit(**options):
    """Return a node, and its append of tick 0, whose write does not return."""
    node = await start_storage(FirstFileBlockingDisk(), **options)
    node.service.committer._write_limit_bytes = 100 * SIZE
    entry = node.build_entry([build_chunk(0, 1, SIZE)])
    append = asyncio.ensure_future(node.service.append_entries(Append([entry])))
    await run_ready_tasks()
    return node, append


@run_in_loop
async def test_fence_waits_for_a_commit_that_a_later_one_has_overtaken():
    node, first = await start_blocked_commit()
    assert await node.append_chunks(build_chunk(1, 2, SIZE)) is AppendResult.SYNCED
    fence = asyncio.ensure_future(node.fence_log((1, 2)))
    await node.service.maintain_files()
    await run_ready_tasks()
    assert not first.done() and not fence.done()
    node.disk.write_allowed.set()
    assert [(held.start_tick, held.end_tick) for held in (await fence).held] == [(0, 2)]
    await node.service.maintain_files()
    await node.restart()
    assert await node.read_fragments(0, 2) == build_fragments(0, 2, SIZE)


@run_in_loop
async def test_duplicate_of_an_unsynced_append_survives_a_power_loss():
    node, _ = await start_blocked_commit()
    assert await node.append_chunks(build_chunk(0, 1, SIZE)) is AppendResult.SYNCED
    await node.stop()
    node.disk.lose_power(random.Random(1))
    await node.restart()
    assert await node.read_fragments(0, 1) == build_fragments(0, 1, SIZE)


@run_in_loop
async def test_repair_replaces_a_damaged_copy_in_any_open_file():
    node, first = await start_blocked_commit()
    await node.append_chunks(build_chunk(1, 2, SIZE))
    node.disk.write_allowed.set()
    await first
    corrupt_fragment(node.disk, 1, SIZE)
    assert await node.read_fragments(1, 2) == []
    node.disk.get_latency, node.service.committer._write_limit_bytes = lambda: 0.1, 100 * SIZE
    append = asyncio.ensure_future(node.append_chunks(build_chunk(2, 3, SIZE)))
    await run_ready_tasks()
    await node.append_chunks(build_chunk(1, 2, SIZE))
    await append
    node.disk.get_latency = lambda: 0.0
    await node.restart()
    assert await node.read_fragments(0, 3) == build_fragments(0, 3, SIZE)


@pytest.mark.parametrize("priority", list(Priority))
@run_in_loop
async def test_concurrent_commits_share_the_capacity(priority):
    node, _ = await start_blocked_commit(disk_capacity_bytes=int(1.8 * SIZE))
    assert await node.append_chunks(build_chunk(1, 2, SIZE), priority=priority) is AppendResult.NO_SPACE
