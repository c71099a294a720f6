"""S1, S2, S5 and S7 on one node."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.model.chunks import build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.protocol.storage import Append, AppendResult, Presence, WriterStatus
from runctl.storage import group_commit
from runctl.transport.errors import RefusedError
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import (
    SEGMENT_ID,
    build_chunk,
    build_fragments,
    corrupt_fragment,
    run_in_loop,
    start_storage,
)


class BlockingDisk(MemoryDisk):
    """A sync sets `sync_started` and then waits for `sync_allowed`."""

    def __init__(self):
        super().__init__()
        self.sync_started = asyncio.Event()
        self.sync_allowed = asyncio.Event()

    async def sync_file(self, name):
        self.sync_started.set()
        await self.sync_allowed.wait()
        await super().sync_file(name)


async def run_ready_tasks():
    for _ in range(20):
        await asyncio.sleep(0)


@run_in_loop
async def test_unsynced_append_is_neither_acknowledged_nor_readable():
    node = await start_storage(BlockingDisk())
    append = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    await node.disk.sync_started.wait()
    resent = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    await run_ready_tasks()
    assert not append.done() and not resent.done()
    assert await node.read_fragments(0, 2) == []
    node.disk.sync_allowed.set()
    assert [await append, await resent] == [AppendResult.SYNCED] * 2
    node.disk.lose_power()
    await node.restart()
    assert await node.read_fragments(0, 9) == build_fragments(0, 2)


@run_in_loop
async def test_fence_covers_the_admitted_append_and_rejects_the_queued_one():
    node = await start_storage(BlockingDisk())
    admitted = asyncio.create_task(node.append_chunks(build_chunk(0, 2)))
    await node.disk.sync_started.wait()
    queued = asyncio.create_task(node.append_chunks(build_chunk(2, 4)))
    fence = asyncio.create_task(node.fence_segment(epoch=2))
    await run_ready_tasks()
    assert not fence.done()
    node.disk.sync_allowed.set()
    assert (await fence).end_tick == 2
    assert (await fence).tail == [build_chunk(0, 2)]
    assert [await admitted, await queued] == [AppendResult.SYNCED, AppendResult.STALE_EPOCH]
    assert node.service.stale_write_count == 1


@run_in_loop
async def test_fence_is_answered_only_after_its_own_sync():
    node = await start_storage(BlockingDisk())
    fence = asyncio.create_task(node.fence_segment(epoch=2))
    await node.disk.sync_started.wait()
    await run_ready_tasks()
    assert not fence.done()
    node.disk.sync_allowed.set()
    assert (await fence).epoch == 2


@run_in_loop
async def test_fence_of_an_unknown_segment_covers_both_streams_and_survives_power_loss():
    node = await start_storage()
    assert (await node.fence_segment(epoch=3)).end_tick == 0
    node.disk.lose_power()
    await node.restart()
    for stream in Stream:
        segment_id = replace(SEGMENT_ID, stream=stream, epoch=2)
        assert await node.append_chunks(build_chunk(0, 1), segment_id=segment_id) is AppendResult.STALE_EPOCH
    assert (await node.fence_segment(epoch=2)).epoch == 3
    assert await node.append_chunks(build_chunk(0, 1), segment_id=replace(SEGMENT_ID, epoch=3)) is AppendResult.SYNCED
    assert await node.append_chunks(build_chunk(0, 1), segment_id=replace(SEGMENT_ID, slot=8)) is AppendResult.SYNCED


@run_in_loop
async def test_fence_returns_the_unreplicated_tail_and_merged_gaps():
    node = await start_storage()
    gaps = [build_gap_chunk(Gap(tick, tick + 1, GapReason.RING_OVERRUN), epoch=1) for tick in (12, 13)]
    await node.append_chunks(build_chunk(10, 12), gaps[0], start_tick=10)
    await node.append_chunks(gaps[1], build_chunk(14, 16), start_tick=10, replicated_tick=12)
    await node.append_chunks(start_tick=10, replicated_tick=13)
    result = await node.fence_segment(epoch=2)
    assert (result.end_tick, result.replicated_tick) == (16, 13)
    assert result.tail == [gaps[1], build_chunk(14, 16)]
    assert result.gaps == [Gap(12, 14, GapReason.RING_OVERRUN)]


@run_in_loop
async def test_resent_chunks_are_stored_once():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    assert await node.append_chunks(build_chunk(0, 2), build_chunk(2, 4)) is AppendResult.SYNCED
    assert await node.read_fragments(0, 9) == build_fragments(0, 4)
    assert b"".join(node.disk.files.values()).count(build_chunk(0, 2).data.view) == 1


@pytest.mark.parametrize(
    ("chunks", "expected"),
    [
        ([build_chunk(3, 4)], AppendResult.NOT_CONTIGUOUS),
        ([build_chunk(1, 4)], AppendResult.NOT_CONTIGUOUS),
        ([build_chunk(2, 3), build_chunk(4, 5)], AppendResult.NOT_CONTIGUOUS),
        ([build_chunk(2, 3), replace(build_chunk(3, 4), checksum=1)], AppendResult.BAD_CHECKSUM),
        ([replace(build_chunk(2, 3), epoch=-1)], AppendResult.BAD_CHECKSUM),
        ([build_gap_chunk(Gap(2, 2**63, GapReason.RING_OVERRUN))], AppendResult.BAD_CHECKSUM),
    ],
)
@run_in_loop
async def test_invalid_entry_is_refused_whole(chunks, expected):
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    assert await node.append_chunks(*chunks) is expected
    assert (await node.fence_segment(epoch=2)).end_tick == 2


@run_in_loop
async def test_rolled_back_node_refuses_its_old_boot_id_and_denies_nothing():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    snapshot = node.disk.take_snapshot()
    entry = node.build_entry([build_chunk(2, 4)])
    await node.service.append_entries(Append([entry]))
    assert await node.get_presence(4) is Presence.ABSENT
    for content in (snapshot, {}):
        node.disk.restore_snapshot(content)
        await node.restart()
        assert (await node.service.append_entries(Append([entry]))).results == [AppendResult.WRONG_BOOT_ID]
        assert await node.get_presence(2) is Presence.UNKNOWN


@run_in_loop
async def test_failed_sync_is_never_retried():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    node.disk.is_sync_failing = True
    assert await node.append_chunks(build_chunk(2, 4)) is AppendResult.DISK_FAILED
    node.disk.is_sync_failing = False
    sync_count = node.disk.sync_count
    assert await node.append_chunks(build_chunk(2, 4)) is AppendResult.DISK_FAILED
    with pytest.raises(RefusedError, match="disk_failed"):
        await node.fence_segment(epoch=2)
    await node.service.maintain_files()
    assert node.disk.sync_count == sync_count
    assert await node.read_fragments(0, 4) == build_fragments(0, 2)
    assert await node.get_presence(2) is Presence.UNKNOWN


@run_in_loop
async def test_restart_syncs_an_unsynced_commit_before_reporting_it():
    node = await start_storage(BlockingDisk())
    node.service.append_entries(Append([node.build_entry([build_chunk(0, 2)])]))
    await node.disk.sync_started.wait()
    await node.stop()
    node.disk.sync_allowed.set()
    await node.restart()
    assert (await node.fence_segment(epoch=2)).end_tick == 2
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
async def test_writer_status_is_relayed_once_and_only_if_every_entry_is_synced():
    node = await start_storage()
    valid, invalid = node.build_entry([build_chunk(0, 1)]), node.build_entry([build_chunk(5, 6)])
    await node.service.append_entries(Append([valid], WriterStatus(1, 9)))
    await node.service.append_entries(Append([valid, invalid], WriterStatus(2, 9)))
    assert node.service.collect_writers() == (WriterStatus(1, 9),)
    assert node.service.collect_writers() == ()


@run_in_loop
async def test_stalled_disk_bounds_the_queue_and_still_accepts_fences(monkeypatch):
    monkeypatch.setattr(group_commit, "MAX_QUEUED_BYTES", 200)
    node = await start_storage(BlockingDisk())
    first = asyncio.create_task(node.append_chunks(build_chunk(0, 1)))
    await node.disk.sync_started.wait()
    with pytest.raises(RefusedError, match="waiting for the disk"):
        await node.append_chunks(build_chunk(1, 2))
    fence = asyncio.create_task(node.fence_segment(epoch=2))
    await run_ready_tasks()
    node.disk.sync_allowed.set()
    assert (await first, (await fence).end_tick) == (AppendResult.SYNCED, 1)


@run_in_loop
async def test_append_of_a_newer_epoch_fences_a_node_that_missed_the_fence():
    node = await start_storage(MemoryDisk())
    assert await node.append_chunks(build_chunk(0, 2), segment_id=replace(SEGMENT_ID, epoch=2)) is AppendResult.SYNCED
    assert await node.append_chunks(build_chunk(0, 2)) is AppendResult.STALE_EPOCH


@pytest.mark.parametrize(("slow_commit_s", "sync_count"), [(-1.0, 1), (60.0, 2)])
@run_in_loop
async def test_fence_shares_a_sync_only_on_a_slow_disk_and_survives_damage(monkeypatch, slow_commit_s, sync_count):
    monkeypatch.setattr(group_commit, "SLOW_COMMIT_S", slow_commit_s)
    node = await start_storage()
    *results, fence = await asyncio.gather(
        node.append_chunks(build_chunk(0, 1)),
        node.append_chunks(build_chunk(0, 1), segment_id=replace(SEGMENT_ID, slot=8)),
        node.fence_segment(epoch=2),
    )
    assert (results, fence.end_tick) == ([AppendResult.STALE_EPOCH, AppendResult.SYNCED], 0)
    assert node.disk.sync_count == sync_count
    corrupt_fragment(node.disk, 0)
    # The first start scans the log file, and the second reads its index file.
    for _ in range(2):
        await node.restart()
        assert await node.append_chunks(build_chunk(0, 1)) is AppendResult.STALE_EPOCH
        await node.service.maintain_files()


@run_in_loop
async def test_fence_in_a_shared_commit_uses_a_reserve_file_after_enospc(monkeypatch):
    monkeypatch.setattr(group_commit, "SLOW_COMMIT_S", -1.0)
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 1))
    node.disk.total_bytes = node.disk.used_bytes
    result, fence = await asyncio.gather(
        node.append_chunks(build_chunk(0, 1), segment_id=replace(SEGMENT_ID, slot=8)), node.fence_segment(epoch=2)
    )
    assert (result, fence.end_tick) == (AppendResult.NO_SPACE, 1)
    await node.restart()
    assert await node.append_chunks(build_chunk(1, 2)) is AppendResult.STALE_EPOCH


@run_in_loop
async def test_fence_in_a_shared_commit_is_refused_after_a_failed_sync(monkeypatch):
    monkeypatch.setattr(group_commit, "SLOW_COMMIT_S", -1.0)
    node = await start_storage()
    node.disk.is_sync_failing = True
    append = node.append_chunks(build_chunk(0, 1), segment_id=replace(SEGMENT_ID, slot=8))
    result, fence_error = await asyncio.gather(append, node.fence_segment(epoch=2), return_exceptions=True)
    assert result is AppendResult.DISK_FAILED
    assert isinstance(fence_error, RefusedError)
    assert node.disk.sync_count == 1
