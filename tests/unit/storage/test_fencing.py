"""F2 and the boot ID (F3) on one node."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from runctl.model.identifiers import Stream
from runctl.protocol.storage import Append, AppendResult, Fence, FenceEntry, HeldRange
from runctl.transport.errors import RefusedError
from tests.support.storage_node import (
    OTHER_LOG_ID,
    SLOT,
    BlockingDisk,
    build_chunk,
    build_fragments,
    run_in_loop,
    run_ready_tasks,
    start_storage,
)

REDUCED_LOG_ID = (SLOT, Stream.REDUCED)


@pytest.mark.parametrize(
    ("retired_epochs", "fence_tick", "expected"),
    [([(0, 2)], 0, AppendResult.STALE_EPOCH), ([], 5, AppendResult.BELOW_FENCE)],
)
@run_in_loop
async def test_fence_lists_every_earlier_append_and_refuses_every_later_one(retired_epochs, fence_tick, expected):
    node = await start_storage(BlockingDisk())
    service = node.service
    syncing = service.append_entries(Append([node.build_entry([build_chunk(0, 2)])]))
    await node.disk.sync_started.wait()
    queued = service.append_entries(Append([node.build_entry([build_chunk(2, 4)])]))
    entry = FenceEntry(SLOT, retired_epochs, {Stream.RAW: fence_tick}, {Stream.RAW: 0})
    fences = [asyncio.ensure_future(service.fence_slots(Fence([entry]))) for _ in range(2)]
    assert await node.append_chunks(build_chunk(4, 6)) is expected
    await run_ready_tasks()
    assert not any(fence.done() for fence in fences)
    node.disk.sync_allowed.set()
    for fence in fences:
        assert (await fence).results[0][0].held == [HeldRange(0, 4, 1)]
    node.disk.lose_power()
    assert (await syncing).results == (await queued).results == [AppendResult.SYNCED]
    assert service.stale_write_count == (expected is AppendResult.STALE_EPOCH)
    await node.restart()
    assert await node.read_fragments(0, 9) == build_fragments(0, 4)


@pytest.mark.parametrize("fences", list(itertools.permutations([([(0, 2)], 4), ([(0, 3), (4, 6)], 2), ([], 0)])))
@run_in_loop
async def test_fences_accumulate_in_any_order(fences):
    node = await start_storage()
    for retired_epochs, fence_tick in fences:
        await node.fence_log(*retired_epochs, fence_tick=fence_tick)
    results = {epoch: await node.append_chunks(build_chunk(4, 5), epoch=epoch) for epoch in range(7, 0, -1)}
    assert {epoch for epoch in results if results[epoch] is AppendResult.STALE_EPOCH} == {1, 2, 4, 5}
    assert {epoch for epoch in results if results[epoch] is AppendResult.SYNCED} == {3, 6, 7}
    assert await node.append_chunks(build_chunk(3, 5), epoch=7) is AppendResult.BELOW_FENCE


@run_in_loop
async def test_retired_epochs_apply_to_one_slot_and_fence_ticks_to_one_stream():
    node = await start_storage()
    assert (await node.fence_log((0, 2), fence_tick=5)).held == []
    chunks = [build_chunk(4, 6)]
    entries = [
        node.build_entry(chunks, REDUCED_LOG_ID, epoch=1),
        node.build_entry(chunks, REDUCED_LOG_ID, epoch=2),
        node.build_entry(chunks, epoch=2),
        node.build_entry(chunks, OTHER_LOG_ID, epoch=1),
    ]
    reply = await node.service.append_entries(Append(entries))
    assert (reply.results, reply.fence_ticks) == (["stale_epoch", "synced", "below_fence", "synced"], {2: 5})
    assert await node.list_held_ranges() == []


@run_in_loop
async def test_retired_epoch_is_refused_even_for_ticks_that_the_node_holds():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    await node.fence_log((0, 2))
    assert await node.append_chunks(build_chunk(0, 2)) is AppendResult.STALE_EPOCH


@run_in_loop
async def test_answer_lists_the_ranges_of_all_epochs_from_the_final_tick():
    node = await start_storage()
    for start_tick, end_tick, epoch in [(12, 14, 1), (0, 2, 1), (4, 8, 1), (8, 10, 2)]:
        await node.append_chunks(build_chunk(start_tick, end_tick, epoch=epoch), epoch=epoch)
    inventory = await node.fence_log((0, 2), final_tick=6)
    assert inventory.held == [HeldRange(4, 8, 1), HeldRange(8, 10, 2), HeldRange(12, 14, 1)]


@pytest.mark.parametrize(
    ("disk_state", "expected_ranges"), [("intact", [(0, 4)]), ("rolled_back", [(0, 2)]), ("wiped", [])]
)
@run_in_loop
async def test_restarted_node_refuses_its_old_boot_id_and_reports_the_new_one(disk_state, expected_ranges):
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2))
    snapshots = {"wiped": {}, "rolled_back": node.disk.take_snapshot()}
    entry = node.build_entry([build_chunk(2, 4)])
    await node.service.append_entries(Append([entry]))
    await node.fence_log((0, 2))
    snapshots["intact"] = node.disk.take_snapshot()
    node.disk.restore_snapshot(snapshots[disk_state])
    await node.restart()
    reply = await node.service.append_entries(Append([entry, replace(entry, chunks=[build_chunk(4, 6)])]))
    assert reply.results == [AppendResult.WRONG_BOOT_ID] * 2
    assert reply.boot_id == (await node.service.fence_slots(Fence([]))).boot_id == node.service.boot_id != entry.boot_id
    assert await node.list_held_ranges() == expected_ranges


@run_in_loop
async def test_fence_is_not_answered_if_the_sync_before_it_fails():
    node = await start_storage()
    node.disk.is_sync_failing = True
    append = node.append_chunks(build_chunk(0, 1), log_id=OTHER_LOG_ID)
    result, fence_error = await asyncio.gather(append, node.fence_log((0, 2)), return_exceptions=True)
    assert isinstance(fence_error, RefusedError)
    assert result is fence_error.code is AppendResult.DISK_FAILED
    assert node.disk.sync_count == 1


@run_in_loop
async def test_answer_omits_an_append_that_ran_out_of_space():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 1))
    node.disk.total_bytes = node.disk.used_bytes
    result, inventory = await asyncio.gather(node.append_chunks(build_chunk(1, 2)), node.fence_log((0, 2)))
    assert (result, inventory.held) == (AppendResult.NO_SPACE, [HeldRange(0, 1, 1)])
    assert await node.append_chunks(build_chunk(1, 2)) is AppendResult.STALE_EPOCH


@run_in_loop
async def test_highest_epoch_is_reported_at_once_and_is_durable_with_its_data_or_after_maintenance():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 1), epoch=3)
    node.disk.lose_power()
    await node.restart()
    await node.append_chunks(build_chunk(1, 2), epoch=2)
    assert await node.get_epochs() == {SLOT: 3}
    await node.fence_log((0, 2), (4, 6))
    assert await node.get_epochs() == {SLOT: 5}
    await node.service.maintain_files()
    node.disk.lose_power()
    await node.restart()
    assert await node.get_epochs() == {SLOT: 5}


@run_in_loop
async def test_hung_append_that_a_fence_omits_is_never_acknowledged(monkeypatch):
    monkeypatch.setattr("runctl.storage.group_commit.HUNG_WRITE_AGE_S", 0.01)
    disk = BlockingDisk()
    disk.sync_allowed.set()
    node = await start_storage(disk)
    await node.append_chunks(build_chunk(0, 5))
    disk.sync_allowed.clear()
    entries = [node.build_entry([build_chunk(5, 9)]), node.build_entry([build_chunk(9, 12, epoch=2)], epoch=2)]
    reply = asyncio.ensure_future(node.service.append_entries(Append(entries)))
    inventory = await asyncio.wait_for(node.fence_log((0, 2)), 10)
    assert [(held.start_tick, held.end_tick) for held in inventory.held] == [(0, 5)]
    disk.sync_allowed.set()
    assert (await reply).results == [AppendResult.STALE_EPOCH, AppendResult.SYNCED]
