"""Small appends share a commit, and no fence, large append or new epoch waits for the commit delay."""

import asyncio

import pytest

from runctl.protocol.storage import AppendResult, HeldRange
from runctl.storage.group_commit import MAX_DEFERRED_BYTES
from tests.support.storage_node import build_chunk, run_in_loop, start_storage


@run_in_loop
async def test_fence_ends_the_deferral_of_an_append():
    node = await start_storage()
    node.service.committer.commit_delay_s = 3600.0
    assert await node.append_chunks(build_chunk(0, 1)) is AppendResult.SYNCED
    append = asyncio.create_task(node.append_chunks(build_chunk(1, 2)))
    await asyncio.wait([append], timeout=0.05)
    assert not append.done()
    async with asyncio.timeout(60):
        assert (await node.fence_log((0, 2))).held == [HeldRange(0, 2, 1)]
    assert await append is AppendResult.SYNCED


@pytest.mark.parametrize(("size", "epoch"), [(MAX_DEFERRED_BYTES, 1), (100, 2)])
@run_in_loop
async def test_large_append_or_new_epoch_is_not_deferred(size, epoch):
    node = await start_storage()
    node.service.committer.commit_delay_s = 3600.0
    assert await node.append_chunks(build_chunk(0, 1)) is AppendResult.SYNCED
    async with asyncio.timeout(60):
        assert await node.append_chunks(build_chunk(1, 2, size), epoch=epoch) is AppendResult.SYNCED


@run_in_loop
async def test_first_append_after_a_change_of_writer_is_not_deferred():
    node = await start_storage()
    node.service.committer.commit_delay_s = 3600.0
    async with asyncio.timeout(60):
        for tick, epoch in enumerate([1, 2, 1, 2]):
            assert await node.append_chunks(build_chunk(tick, tick + 1), epoch=epoch) is AppendResult.SYNCED
