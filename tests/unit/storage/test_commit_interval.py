"""Small appends share a commit, and neither a fence nor a large append waits for the commit interval."""

import asyncio

from runctl.protocol.storage import AppendResult
from runctl.storage.group_commit import MAX_DEFERRED_BYTES
from tests.support.storage_node import build_chunk, run_in_loop, start_storage


@run_in_loop
async def test_fence_overtakes_a_deferred_append():
    node = await start_storage()
    node.service.committer.commit_interval_s = 4.0
    assert await node.append_chunks(build_chunk(0, 1)) is AppendResult.SYNCED
    append = asyncio.create_task(node.append_chunks(build_chunk(1, 2)))
    await asyncio.wait([append], timeout=0.05)
    assert (await node.fence_segment(2)).end_tick == 1
    assert await append is AppendResult.STALE_EPOCH


@run_in_loop
async def test_large_append_is_not_deferred():
    node = await start_storage()
    node.service.committer.commit_interval_s = 3600.0
    assert await node.append_chunks(build_chunk(0, 1)) is AppendResult.SYNCED
    async with asyncio.timeout(60):
        assert await node.append_chunks(build_chunk(1, 2, MAX_DEFERRED_BYTES)) is AppendResult.SYNCED
