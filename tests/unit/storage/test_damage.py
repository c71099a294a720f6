"""S4: damage is found, reported as unknown, confined to its chunk and repaired."""

import pytest

from runctl.model.ticks import subtract_ranges
from runctl.protocol.storage import CopySegment, GetInventory, Presence
from runctl.storage.copier import SegmentCopier
from tests.support.storage_node import (
    SEGMENT_ID,
    build_chunk,
    build_fragments,
    corrupt_fragment,
    run_in_loop,
    start_storage,
)


class LocalPeers:
    """A PeerPool whose addresses are harnesses."""

    async def call(self, node, request, timeout_s):
        handler = node.service.get_inventory if isinstance(request, GetInventory) else node.service.read_segment
        return await handler(request)


async def start_replica():
    node = await start_storage()
    for tick in range(0, 10, 2):
        await node.append_chunks(build_chunk(tick, tick + 2))
    return node


async def copy_until_done(target, sources):
    """Return the ticks that `target` still lacks."""
    copier = SegmentCopier(target.service, LocalPeers())
    while (await copier.copy_segment(CopySegment(SEGMENT_ID, 0, 10, sources))).copied_ticks:
        pass
    return subtract_ranges([(0, 10)], target.service.log.index.list_readable_ranges(SEGMENT_ID))


@pytest.mark.parametrize("is_restarted", [False, True])
@run_in_loop
async def test_damaged_chunk_is_unknown_and_hides_nothing_else(is_restarted):
    node = await start_replica()
    corrupt_fragment(node.disk, 5)
    content = node.disk.take_snapshot()
    if is_restarted:
        await node.restart()
    assert node.disk.take_snapshot() == content
    assert await node.get_presence(4) is Presence.UNKNOWN
    assert await node.read_fragments(6, 10) == build_fragments(6, 10)
    result = await node.fence_segment(epoch=2)
    assert (result.end_tick, result.tail) == (10, [build_chunk(0, 2), build_chunk(2, 4)])
    assert node.service.log.index.damaged_ranges == {SEGMENT_ID: [(4, 6)]}


@run_in_loop
async def test_read_error_is_unknown_and_a_later_scrub_clears_it():
    node = await start_replica()
    node.disk.is_read_failing = True
    assert await node.get_presence(0) is Presence.UNKNOWN
    assert node.service.log.index.damaged_ranges
    node.disk.is_read_failing = False
    await node.scrub_files()
    assert not node.service.log.index.damaged_ranges


@run_in_loop
async def test_open_segment_is_repaired_in_place_and_stays_repaired():
    node, source = await start_replica(), await start_replica()
    corrupt_fragment(node.disk, 5)
    await node.scrub_files()
    assert node.service.log.index.damaged_ranges == {SEGMENT_ID: [(4, 6)]}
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
    await target.fence_segment(epoch=9)
    assert await copy_until_done(target, sources[:1]) == [(2, 4)]
    assert await copy_until_done(target, sources) == []
    assert await target.read_fragments(0, 10) == build_fragments(0, 10)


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
