"""S8, ENOSPC and trimming."""

import itertools

import pytest
from msgspec.structs import replace

from runctl.model.chunks import build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.protocol.storage import AppendResult, GetInventory, Presence, Priority
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import SEGMENT_ID, build_chunk, build_fragments, run_in_loop, start_storage

MIB = 2**20
FRAGMENT_BYTES = 30_000


async def append_until_full(node, start_tick, priority):
    """Return the first tick that was refused."""
    for tick in itertools.count(start_tick):
        result = await node.append_chunks(build_chunk(tick, tick + 1, FRAGMENT_BYTES), priority=priority)
        if result is not AppendResult.SYNCED:
            break
    assert result is AppendResult.NO_SPACE
    return tick


async def append_gap(node, tick):
    gap = build_gap_chunk(Gap(tick, tick + 1, GapReason.STORAGE_FULL))
    return await node.append_chunks(gap, priority=Priority.ESSENTIAL)


@pytest.mark.parametrize(("total_bytes", "disk_capacity_bytes"), [(8 * MIB, None), (1024 * MIB, 8 * MIB)])
@run_in_loop
async def test_filling_disk_refuses_runs_then_dumps_and_recovers_after_a_trim(total_bytes, disk_capacity_bytes):
    node = await start_storage(MemoryDisk(total_bytes), 2 * MIB, disk_capacity_bytes)
    run_end_tick = await append_until_full(node, 0, Priority.RUN)
    assert node.service.log.space.min_priority is Priority.DUMP
    end_tick = await append_until_full(node, run_end_tick, Priority.DUMP)
    assert (end_tick - run_end_tick) * FRAGMENT_BYTES == pytest.approx(2 * MIB, rel=0.12)
    assert await append_gap(node, end_tick) is AppendResult.SYNCED
    assert node.service.log.space.used_bytes == node.disk.used_bytes <= 8 * MIB

    await node.trim_log(run_end_tick)
    assert await node.append_chunks(build_chunk(end_tick + 1, end_tick + 2)) is AppendResult.SYNCED
    assert await node.read_fragments(run_end_tick, end_tick) == build_fragments(run_end_tick, end_tick, FRAGMENT_BYTES)


@run_in_loop
async def test_unexpected_enospc_keeps_gaps_and_fences_working_and_is_reversible():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 1))
    total_bytes, node.disk.total_bytes = node.disk.total_bytes, node.disk.used_bytes + 8192
    assert await node.append_chunks(build_chunk(1, 2, FRAGMENT_BYTES)) is AppendResult.NO_SPACE
    assert await append_gap(node, 1) is AppendResult.SYNCED

    await node.restart()
    assert (await node.fence_segment(epoch=1)).gaps == [Gap(1, 2, GapReason.STORAGE_FULL)]
    assert await node.append_chunks(build_chunk(2, 3)) is AppendResult.NO_SPACE

    node.disk.total_bytes = total_bytes
    await node.service.maintain_files()
    assert await node.append_chunks(build_chunk(2, 3)) is AppendResult.SYNCED
    assert await node.read_fragments(0, 3) == build_fragments(0, 1) + build_fragments(2, 3)


@run_in_loop
async def test_fences_and_deletion_work_after_gap_records_have_used_their_reserve():
    node = await start_storage(MemoryDisk(8 * MIB))
    tick = data_end_tick = await append_until_full(node, 0, Priority.RUN)
    while await append_gap(node, tick) is AppendResult.SYNCED:
        tick += 1
    assert tick > data_end_tick + 48
    assert (await node.fence_segment(epoch=1)).end_tick == tick
    await node.trim_log(data_end_tick)
    assert await node.append_chunks(build_chunk(tick, tick + 1)) is AppendResult.SYNCED


@pytest.mark.parametrize("restart_count", [0, 1, 2])
@run_in_loop
async def test_fences_and_segment_bounds_outlive_their_deleted_file(restart_count):
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 4), replicated_tick=0)
    await node.fence_segment(epoch=5)
    await node.trim_log(4)
    assert "000000000001.log" not in node.disk.files
    for _ in range(restart_count):
        node.disk.lose_power()
        await node.restart()
        await node.service.maintain_files()
    result = await node.fence_segment(epoch=2)
    assert (result.epoch, result.end_tick, result.replicated_tick, result.tail) == (5, 4, 4, [])
    assert await node.get_presence(3) is Presence.ABSENT


@run_in_loop
async def test_file_is_kept_while_any_log_in_it_is_untrimmed():
    node = await start_storage()
    other_id = replace(SEGMENT_ID, slot=8)
    await node.append_chunks(build_chunk(0, 4))
    await node.append_chunks(build_chunk(0, 4), segment_id=other_id)
    await node.restart()
    await node.trim_log(4)
    await node.trim_log(3, other_id)
    await node.restart()
    assert await node.read_fragments(3, 4, other_id) == build_fragments(3, 4)


@run_in_loop
async def test_inventory_forgets_trimmed_segments_except_the_newest():
    node = await start_storage()
    for epoch in (1, 2, 3):
        segment_id = replace(SEGMENT_ID, epoch=epoch)
        await node.append_chunks(build_chunk(epoch, epoch + 1), segment_id=segment_id, start_tick=epoch)
    await node.trim_log(10)
    inventory = await node.service.get_inventory(GetInventory())
    assert [(item.segment_id, item.end_tick, item.ranges) for item in inventory.segments] == [(segment_id, 4, [])]
    assert inventory.epochs == {SEGMENT_ID.slot: 3}


@run_in_loop
async def test_recovered_tails_stay_within_the_declared_capacity_and_leave_room_for_gaps():
    node = await start_storage(disk_capacity_bytes=8 * MIB)
    end_tick = await append_until_full(node, 0, Priority.ESSENTIAL)
    assert await append_gap(node, end_tick) is AppendResult.SYNCED
    await node.service.maintain_files()
    assert node.disk.used_bytes <= 8 * MIB


@pytest.mark.parametrize("priority", [Priority.RUN, Priority.DUMP, Priority.ESSENTIAL])
@run_in_loop
async def test_full_disk_takes_gaps_and_fences_indefinitely_within_the_declared_capacity(priority):
    node = await start_storage(dump_reserve_bytes=MIB, disk_capacity_bytes=8 * MIB)
    start_tick = await append_until_full(node, 0, priority)
    end_tick = start_tick + 600
    other_id = replace(SEGMENT_ID, slot=8)
    for tick in range(start_tick, end_tick):
        assert await append_gap(node, tick) is AppendResult.SYNCED
        assert (await node.fence_segment(tick, other_id)).epoch == tick
        assert node.disk.used_bytes <= 8 * MIB
        if tick % 2:
            await node.service.maintain_files()
        if tick % 101 == 0:
            node.disk.lose_power()
            await node.restart()

    node.disk.lose_power()
    await node.restart()
    assert (await node.fence_segment(epoch=1)).gaps == [Gap(start_tick, end_tick, GapReason.STORAGE_FULL)]
    assert (await node.fence_segment(1, other_id)).epoch == end_tick - 1
    assert await node.read_fragments(0, end_tick) == build_fragments(0, start_tick, FRAGMENT_BYTES)


@run_in_loop
async def test_metadata_and_index_files_count_towards_the_declared_capacity():
    node = await start_storage(disk_capacity_bytes=4 * MIB)
    for start_tick in itertools.count(0, 100):
        chunks = [build_chunk(tick, tick + 1) for tick in range(start_tick, start_tick + 100)]
        if await node.append_chunks(*chunks, priority=Priority.ESSENTIAL) is not AppendResult.SYNCED:
            break
    await node.service.maintain_files()
    assert 3 * MIB < node.disk.used_bytes <= 4 * MIB


@run_in_loop
async def test_gaps_and_fences_work_after_the_capacity_is_lowered_below_the_usage():
    node = await start_storage(disk_capacity_bytes=8 * MIB)
    end_tick = await append_until_full(node, 0, Priority.RUN)
    node.service.log.space.disk_capacity_bytes = 4 * MIB
    assert await append_gap(node, end_tick) is AppendResult.SYNCED
    assert (await node.fence_segment(epoch=2)).end_tick == end_tick + 1
