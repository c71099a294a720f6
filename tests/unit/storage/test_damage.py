"""Damage is found, reported, confined to its chunk and repaired."""

import asyncio

import pytest

from runctl.model.blocks import LogRange
from runctl.protocol.storage import AppendResult, CopyRanges, GetInventory, HeldRange, Priority
from runctl.storage.copier import RangeCopier, read_ranges
from runctl.storage.disk import BLOCK_SIZE
from runctl.transport.errors import RefusedError
from tests.support.storage_node import (
    LOG_ID,
    build_chunk,
    build_fragments,
    corrupt_fragment,
    run_in_loop,
    start_storage,
)


class LocalPeers:
    """A PeerPool whose addresses are harnesses."""

    async def call(self, node, request, timeout_s):
        if isinstance(request, GetInventory):
            return await node.service.get_inventory(request)
        return await read_ranges(node.service, request)


async def start_replica():
    node = await start_storage()
    for tick in range(0, 10, 2):
        await node.append_chunks(build_chunk(tick, tick + 2))
    return node


async def copy_until_done(target, sources, priority=Priority.RUN):
    """Return the ticks that `target` still lacks."""
    copier = RangeCopier(target.service, LocalPeers())
    while (
        progress := await copier.copy_ranges(CopyRanges([LogRange(*LOG_ID, 0, 10)], sources, priority))
    ).copied_ticks:
        pass
    return [(missing.start_tick, missing.end_tick) for missing in progress.missing]


@pytest.mark.parametrize("is_restarted", [False, True])
@run_in_loop
async def test_damaged_chunk_is_reported_and_hides_nothing_else(is_restarted):
    node = await start_replica()
    corrupt_fragment(node.disk, 5)
    content = node.disk.take_snapshot()
    if is_restarted:
        await node.restart()
    assert node.disk.take_snapshot() == content
    assert await node.read_fragments(0, 10) == build_fragments(0, 4)
    assert await node.read_fragments(6, 10) == build_fragments(6, 10)
    inventory = await node.fence_log((0, 2))
    assert (inventory.held, inventory.damaged) == ([HeldRange(0, 4, 1), HeldRange(6, 10, 1)], [(4, 6)])


@run_in_loop
async def test_read_error_is_reported_and_a_later_scrub_clears_it():
    node = await start_replica()
    node.disk.is_read_failing = True
    assert await node.read_fragments(0, 10) == []
    assert node.service.log.index.damaged_ranges
    node.disk.is_read_failing = False
    await node.scrub_files()
    assert not node.service.log.index.damaged_ranges


@pytest.mark.parametrize("is_resent", [False, True])
@run_in_loop
async def test_copy_or_append_repairs_a_damaged_chunk_permanently(is_resent):
    node, source = await start_replica(), await start_replica()
    corrupt_fragment(node.disk, 5)
    await node.scrub_files()
    assert node.service.log.index.damaged_ranges == {LOG_ID: [(4, 6)]}
    if is_resent:
        assert await node.append_chunks(build_chunk(4, 6)) is AppendResult.SYNCED
    else:
        assert await copy_until_done(node, [source]) == []
    await node.append_chunks(build_chunk(10, 12))
    # The first restart scans the log file, and the second loads its index file.
    for _ in range(3):
        await node.scrub_files()
        assert await node.read_fragments(0, 12) == build_fragments(0, 12)
        assert not node.service.log.index.damaged_ranges
        await node.restart()
        await node.service.maintain_files()


@run_in_loop
async def test_two_damaged_sources_complete_a_copy_on_a_fenced_node():
    sources = [await start_replica(), await start_replica()]
    corrupt_fragment(sources[0].disk, 2)
    corrupt_fragment(sources[1].disk, 6)
    target = await start_storage()
    await target.fence_log((0, 9), fence_tick=10)
    assert await copy_until_done(target, sources[:1]) == [(2, 4)]
    assert await copy_until_done(target, sources) == []
    assert await target.read_fragments(0, 10) == build_fragments(0, 10)


@run_in_loop
async def test_copy_continues_after_damage_that_its_first_read_reveals():
    source, target = await start_replica(), await start_storage()
    corrupt_fragment(source.disk, 0)
    assert await copy_until_done(target, [source]) == [(0, 2)]


@run_in_loop
async def test_full_file_system_takes_only_an_essential_copy():
    source, target = await start_replica(), await start_storage()
    target.disk.total_bytes = target.disk.used_bytes
    with pytest.raises(RefusedError, match="no_space"):
        await copy_until_done(target, [source], Priority.DUMP)
    assert await copy_until_done(target, [source], Priority.ESSENTIAL) == []
    target.disk.lose_power()
    await target.restart()
    assert await target.read_fragments(0, 10) == build_fragments(0, 10)


@run_in_loop
async def test_checkpoint_survives_a_damaged_chunk_in_its_commit():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 4), epoch=5)
    await asyncio.gather(node.trim_log(4), node.append_chunks(build_chunk(4, 5)))
    assert [len(data) for name, data in node.disk.files.items() if name.endswith(".log")] == [BLOCK_SIZE]
    corrupt_fragment(node.disk, 4)
    for _ in range(2):
        await node.restart()
        assert (await node.get_epochs(), (await node.fence_log()).trimmed_tick) == ({LOG_ID[0]: 5}, 4)
        await node.service.maintain_files()


@run_in_loop
async def test_damage_to_any_byte_of_an_index_file_loses_nothing():
    node = await start_replica()
    await node.restart()
    await node.service.maintain_files()
    snapshot, name = node.disk.take_snapshot(), "000000000001.index"
    for offset in range(len(snapshot[name])):
        node.disk.restore_snapshot(snapshot)
        node.disk.flip_byte(name, offset)
        await node.restart()
        assert await node.read_fragments(0, 10) == build_fragments(0, 10)
        await node.service.maintain_files()
        assert node.disk.files[name] == snapshot[name]


@run_in_loop
async def test_restart_reads_no_indexed_log_file(monkeypatch):
    node = await start_replica()
    await node.restart()
    await node.service.maintain_files()
    read_names, read_spans = set(), node.disk.read_spans

    def record_read(name, spans, bypass_cache):
        read_names.add(name)
        return read_spans(name, spans, bypass_cache)

    monkeypatch.setattr(node.disk, "read_spans", record_read)
    await node.restart()
    assert read_names == {"000000000001.index"}
