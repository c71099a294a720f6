"""A sector that cannot be read at a node's start costs only the ticks in it."""

import errno

from runctl.storage.disk import BLOCK_SIZE
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import build_chunk, build_fragments, run_in_loop, start_storage


class BadSectorDisk(MemoryDisk):
    bad_offsets = ()

    async def read_spans(self, name, spans, bypass_cache):
        is_bad = any(offset <= bad < offset + size for offset, size in spans for bad in self.bad_offsets)
        if is_bad and name.endswith(".log"):
            raise OSError(errno.EIO, f"injected bad sector in file={name}")
        return await super().read_spans(name, spans, bypass_cache)


async def restart_with_bad_blocks(block_indexes):
    """Each of five ticks is in a commit of one block."""
    node = await start_storage(BadSectorDisk())
    for tick in range(5):
        await node.append_chunks(build_chunk(tick, tick + 1))
    node.disk.bad_offsets = [index * BLOCK_SIZE for index in block_indexes]
    await node.restart()
    await node.service.maintain_files()
    return node


@run_in_loop
async def test_node_starts_and_serves_the_rest_of_an_unindexed_file():
    node = await restart_with_bad_blocks([2])
    assert not node.service.committer.is_disk_failed
    assert await node.list_held_ranges() == [(0, 2), (3, 5)]
    assert await node.read_fragments(3, 5) == build_fragments(3, 5)


@run_in_loop
async def test_file_that_is_unreadable_as_a_whole_fails_the_disk_and_is_kept():
    node = await restart_with_bad_blocks(range(5))
    assert node.service.committer.is_disk_failed
    node.disk.bad_offsets = ()
    await node.restart()
    assert await node.list_held_ranges() == [(0, 5)]
