"""A node acknowledges only synced ticks, and stores a set of them, whichever epochs send them."""

import asyncio

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.model.chunks import build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import merge_ranges
from runctl.protocol.storage import Append, AppendReply, AppendResult, HeldRange, Priority
from runctl.storage import group_commit
from runctl.transport.errors import RefusedError
from tests.support.storage_node import (
    LOG_ID,
    BlockingDisk,
    build_chunk,
    build_fragments,
    run_in_loop,
    run_ready_tasks,
    start_storage,
)


@run_in_loop
async def test_unsynced_append_is_neither_acknowledged_nor_readable():
    node = await start_storage(BlockingDisk())
    append = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    await node.disk.sync_started.wait()
    resent = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    await run_ready_tasks()
    assert not append.done() and not resent.done()
    assert await node.read_fragments(0, 2) == await node.list_held_ranges() == []
    node.disk.sync_allowed.set()
    assert [await append, await resent] == [AppendResult.SYNCED] * 2
    node.disk.lose_power()
    await node.restart()
    assert await node.read_fragments(0, 9) == build_fragments(0, 2)


@pytest.mark.parametrize("epoch", [1, 2])
@pytest.mark.parametrize("is_same_commit", [False, True])
@run_in_loop
async def test_resent_chunks_are_stored_once(epoch, is_same_commit):
    node = await start_storage()
    first = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    if not is_same_commit:
        await first
    second = node.append_chunks(build_chunk(0, 2, epoch=epoch), build_chunk(2, 4, epoch=epoch), epoch=epoch)
    assert await asyncio.gather(first, second) == [AppendResult.SYNCED] * 2
    assert await node.read_fragments(0, 9) == build_fragments(0, 4)
    assert b"".join(node.disk.files.values()).count(build_chunk(0, 2).data.view) == 1


# start tick, tick count, epoch
chunk_fields = st.tuples(st.integers(0, 20), st.integers(1, 6), st.integers(1, 2))


@given(st.lists(st.lists(chunk_fields, min_size=1, max_size=3), max_size=8))
@run_in_loop
async def test_node_holds_the_union_of_overlapping_chunks_in_any_order(commits):
    node = await start_storage()
    for fields in commits:
        chunks = [build_chunk(tick, tick + tick_count, epoch=epoch) for tick, tick_count, epoch in fields]
        results = await asyncio.gather(*(node.append_chunks(chunk, epoch=chunk.epoch) for chunk in chunks))
        assert set(results) == {AppendResult.SYNCED}
    expected = merge_ranges((tick, tick + tick_count) for fields in commits for tick, tick_count, _ in fields)
    # The first restart scans the log file, and the second loads its index file.
    for _ in range(3):
        assert merge_ranges(await node.list_held_ranges()) == expected
        for start_tick, end_tick in expected:
            assert await node.read_fragments(start_tick, 99) == build_fragments(start_tick, end_tick)
        await node.service.maintain_files()
        await node.restart()


@run_in_loop
async def test_index_does_not_grow_with_the_chunks_of_an_interleaved_lookback():
    node = await start_storage()
    for tick in range(10):
        await node.append_chunks(build_chunk(100 + tick, 101 + tick))
        await node.append_chunks(build_chunk(tick, tick + 1))
    assert len(node.service.log.index.locations[LOG_ID]) == len(node.service.log.files[1].sequences) == 2


@pytest.mark.parametrize(
    "chunks",
    [
        [build_chunk(2, 3), build_chunk(4, 5)],
        [build_chunk(2, 4), build_chunk(3, 5)],
        [build_chunk(2, 3), replace(build_chunk(3, 4), checksum=1)],
        [replace(build_chunk(2, 3), epoch=-1)],
        [build_chunk(2**63 - 1, 2**63)],
        [build_chunk(2, 3), build_gap_chunk(Gap(3, 4, GapReason.RING_OVERRUN))],
    ],
)
@run_in_loop
async def test_invalid_entry_is_refused_whole(chunks):
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    assert await node.append_chunks(*chunks) is AppendResult.BAD_CHECKSUM
    assert await node.list_held_ranges() == [(0, 2)]


@run_in_loop
async def test_failed_sync_is_never_retried():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    node.disk.is_sync_failing = True
    assert await node.append_chunks(build_chunk(2, 4)) is AppendResult.DISK_FAILED
    node.disk.is_sync_failing = False
    sync_count = node.disk.sync_count
    for chunk in (build_chunk(0, 2), build_chunk(2, 4)):
        assert await node.append_chunks(chunk) is AppendResult.DISK_FAILED
    with pytest.raises(RefusedError, match="the disk has failed"):
        await node.fence_log((0, 3))
    await node.service.maintain_files()
    assert node.disk.sync_count == sync_count
    assert await node.read_fragments(0, 4) == build_fragments(0, 2)
    assert (await node.service.append_entries(Append([]))).boot_id is None


@run_in_loop
async def test_restart_syncs_an_unsynced_commit_before_reporting_it():
    node = await start_storage(BlockingDisk())
    append = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    await node.disk.sync_started.wait()
    await node.stop()
    append.cancel()
    node.disk.sync_allowed.set()
    await node.restart()
    assert (await node.fence_log((0, 2))).held == [HeldRange(0, 2, 1)]
    node.disk.lose_power()
    await node.restart()
    assert await node.read_fragments(0, 2) == build_fragments(0, 2)


@run_in_loop
async def test_concurrent_appends_share_one_sync():
    node = await start_storage()
    appends = [node.append_chunks(build_chunk(tick, tick + 1)) for tick in range(20)]
    assert set(await asyncio.gather(*appends)) == {AppendResult.SYNCED}
    assert node.disk.sync_count == 1


@run_in_loop
async def test_stalled_disk_bounds_the_queue_and_still_accepts_probes_and_fences(monkeypatch):
    monkeypatch.setattr(group_commit, "MAX_QUEUED_BYTES", 200)
    node = await start_storage(BlockingDisk())
    first = asyncio.create_task(node.append_chunks(build_chunk(0, 1)))
    await node.disk.sync_started.wait()
    with pytest.raises(RefusedError, match="waiting for the disk"):
        await node.append_chunks(build_chunk(1, 2))
    probe_reply = await node.service.append_entries(Append([]))
    assert replace(probe_reply, disk_s=0.0) == AppendReply([], node.service.boot_id, Priority.RUN)
    assert probe_reply.disk_s > 0
    fence = asyncio.create_task(node.fence_log((0, 2)))
    await run_ready_tasks()
    node.disk.sync_allowed.set()
    assert (await first, (await fence).held) == (AppendResult.SYNCED, [HeldRange(0, 1, 1)])
    assert await node.append_chunks(build_chunk(1, 2), epoch=2) is AppendResult.SYNCED
