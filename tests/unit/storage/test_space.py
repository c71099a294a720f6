"""Space reserves, ENOSPC and trimming."""

import itertools

import pytest

from runctl.protocol.storage import AppendResult, GetInventory, HeldRange, LogInventory, Priority
from runctl.storage.space import SpaceAccount
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import (
    LOG_ID,
    OTHER_LOG_ID,
    SLOT,
    build_chunk,
    build_fragments,
    run_in_loop,
    start_storage,
)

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


async def append_essential(node, tick):
    return await node.append_chunks(build_chunk(tick, tick + 1), priority=Priority.ESSENTIAL)


@pytest.mark.parametrize(("total_bytes", "disk_capacity_bytes"), [(8 * MIB, None), (1024 * MIB, 8 * MIB)])
@run_in_loop
async def test_filling_disk_refuses_runs_then_dumps_and_recovers_after_a_trim(total_bytes, disk_capacity_bytes):
    node = await start_storage(MemoryDisk(total_bytes), 2 * MIB, disk_capacity_bytes)
    run_end_tick = await append_until_full(node, 0, Priority.RUN)
    assert node.service.log.space.min_priority is Priority.DUMP
    end_tick = await append_until_full(node, run_end_tick, Priority.DUMP)
    assert (end_tick - run_end_tick) * FRAGMENT_BYTES == pytest.approx(2 * MIB, rel=0.12)
    assert await append_essential(node, end_tick) is AppendResult.SYNCED
    assert node.service.log.space.used_bytes == node.disk.used_bytes <= 8 * MIB

    await node.trim_log(run_end_tick)
    assert await node.append_chunks(build_chunk(end_tick + 1, end_tick + 2)) is AppendResult.SYNCED
    assert await node.read_fragments(run_end_tick, end_tick) == build_fragments(run_end_tick, end_tick, FRAGMENT_BYTES)


@run_in_loop
async def test_unexpected_enospc_keeps_essential_writes_and_fences_working_and_is_reversible():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 1))
    total_bytes, node.disk.total_bytes = node.disk.total_bytes, node.disk.used_bytes + 8192
    assert await node.append_chunks(build_chunk(1, 2, FRAGMENT_BYTES)) is AppendResult.NO_SPACE
    assert await append_essential(node, 1) is AppendResult.SYNCED

    await node.restart()
    assert (await node.fence_log()).held == [HeldRange(0, 2, 1)]
    assert await node.append_chunks(build_chunk(2, 3)) is AppendResult.NO_SPACE

    node.disk.total_bytes = total_bytes
    await node.service.maintain_files()
    assert await node.append_chunks(build_chunk(2, 3)) is AppendResult.SYNCED
    assert await node.read_fragments(0, 3) == build_fragments(0, 3)


@run_in_loop
async def test_fences_and_deletion_work_after_essential_writes_have_used_their_reserve():
    node = await start_storage(MemoryDisk(8 * MIB))
    tick = data_end_tick = await append_until_full(node, 0, Priority.RUN)
    while await append_essential(node, tick) is AppendResult.SYNCED:
        tick += 1
    assert tick > data_end_tick + 48
    assert (await node.fence_log()).held == [HeldRange(0, tick, 1)]
    await node.trim_log(data_end_tick)
    assert await node.append_chunks(build_chunk(tick, tick + 1)) is AppendResult.SYNCED


@pytest.mark.parametrize("restart_count", [0, 1, 2])
@run_in_loop
async def test_epochs_and_trims_outlive_their_deleted_file(restart_count):
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 4))
    await node.fence_log((0, 6))
    await node.trim_log(4)
    assert "000000000001.log" not in node.disk.files
    for _ in range(restart_count):
        node.disk.lose_power()
        await node.restart()
        await node.service.maintain_files()
    inventory = await node.service.get_inventory(GetInventory())
    assert (inventory.epochs, inventory.logs) == ({SLOT: 5}, [LogInventory(*LOG_ID, 4, [], [])])
    assert await node.append_chunks(build_chunk(3, 5), epoch=6) is AppendResult.BELOW_FENCE


@run_in_loop
async def test_file_is_kept_while_any_log_in_it_is_untrimmed():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 4))
    await node.append_chunks(build_chunk(0, 4), log_id=OTHER_LOG_ID)
    await node.restart()
    await node.trim_log(4)
    await node.trim_log(3, OTHER_LOG_ID)
    await node.restart()
    assert await node.read_fragments(3, 4, OTHER_LOG_ID) == build_fragments(3, 4)


@run_in_loop
async def test_only_a_trim_deletes_ticks_even_if_they_are_fenced_final_or_duplicated():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 4))
    await node.restart()
    await node.append_chunks(build_chunk(2, 6, epoch=2), epoch=2)
    for trimmed_tick in range(7):
        await node.fence_log((0, 3), fence_tick=9, final_tick=9)
        await node.trim_log(trimmed_tick)
        node.disk.lose_power()
        await node.restart()
        assert await node.read_fragments(trimmed_tick, 6) == build_fragments(trimmed_tick, 6)
    assert not any(node.disk.has_synced(fragment.payload) for fragment in build_fragments(0, 6))


@pytest.mark.parametrize("priority", [Priority.RUN, Priority.DUMP, Priority.ESSENTIAL])
@run_in_loop
async def test_full_node_does_not_grow_and_still_answers_fences_and_duplicates(priority):
    node = await start_storage(dump_reserve_bytes=MIB, disk_capacity_bytes=8 * MIB)
    end_tick = await append_until_full(node, 0, priority)
    await node.restart()
    await node.service.maintain_files()
    # A restart forgets the margin for readmission.
    end_tick = await append_until_full(node, end_tick, priority)
    await node.restart()
    await node.service.maintain_files()
    used_bytes = node.disk.used_bytes
    for epoch in range(2, 602):
        assert (await node.fence_log((0, epoch))).held == [HeldRange(0, end_tick, 1)]
        for tick, expected in [(end_tick - 1, AppendResult.SYNCED), (end_tick, AppendResult.NO_SPACE)]:
            chunk = build_chunk(tick, tick + 1, FRAGMENT_BYTES)
            assert await node.append_chunks(chunk, epoch=epoch, priority=priority) is expected
        assert node.disk.used_bytes == used_bytes <= 8 * MIB
        if epoch % 2:
            await node.service.maintain_files()
        if epoch % 101 == 0:
            node.disk.lose_power()
            await node.restart()
    assert await node.read_fragments(0, end_tick) == build_fragments(0, end_tick, FRAGMENT_BYTES)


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
async def test_fences_and_deletion_work_after_the_capacity_is_lowered_below_the_usage():
    node = await start_storage(disk_capacity_bytes=8 * MIB)
    end_tick = await append_until_full(node, 0, Priority.RUN)
    node.service.log.space.disk_capacity_bytes = 4 * MIB
    assert (await node.fence_log((0, 2))).held == [HeldRange(0, end_tick, 1)]
    await node.trim_log(end_tick)
    assert await node.append_chunks(build_chunk(end_tick, end_tick + 1), epoch=2) is AppendResult.SYNCED


def test_dump_of_unknown_size_gets_half_of_the_space_that_other_programs_leave():
    space = SpaceAccount(
        0, None, is_dump_size_unknown=True, file_system_total_bytes=2**40, file_system_free_bytes=2**36
    )
    space.add_usage(2**34)
    assert (space.min_priority, space.dump_reserve_bytes) == (Priority.RUN, 2**35)
    space.add_usage(2**34)
    assert space.min_priority is Priority.DUMP
