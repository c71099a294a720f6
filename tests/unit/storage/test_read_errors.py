"""A failed read is no verdict on the stored bytes."""

import asyncio
import errno
import os

import pytest

from runctl.storage.scrub import READ_RETRY_INTERVAL_S, retry_failed_reads
from tests.simulation.virtual_loop import run_on_virtual_time
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import LOG_ID, build_chunk, build_fragments, corrupt_fragment, start_storage


class FailingReadDisk(MemoryDisk):
    error_number = None

    async def read_spans(self, name, spans, bypass_cache):
        if self.error_number:
            raise OSError(self.error_number, os.strerror(self.error_number))
        return await super().read_spans(name, spans, bypass_cache)


def run_with_failed_read(error_number, is_scrub, is_indexed, check_node):
    async def run_script():
        node = await start_storage(FailingReadDisk())
        for tick in range(0, 10, 2):
            await node.append_chunks(build_chunk(tick, tick + 2))
        if is_indexed:
            await node.restart()
            await node.service.maintain_files()
        retries = asyncio.create_task(retry_failed_reads(node.service.log))
        node.disk.error_number = error_number
        try:
            if is_scrub:
                await node.scrub_files()
            else:
                assert await node.read_fragments(0, 10) == []
            await check_node(node)
        finally:
            retries.cancel()
            await node.stop()

    run_on_virtual_time(run_script())


@pytest.mark.parametrize("is_indexed", [False, True])
@pytest.mark.parametrize("is_scrub", [False, True])
@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.ENFILE, errno.ENOMEM])
def test_shortage_of_descriptors_or_memory_marks_no_damage(error_number, is_scrub, is_indexed):
    async def check_node(node):
        assert await node.list_held_ranges() == [(0, 10)]
        node.disk.error_number = None
        assert await node.read_fragments(0, 10) == build_fragments(0, 10)

    run_with_failed_read(error_number, is_scrub, is_indexed, check_node)


@pytest.mark.parametrize("is_indexed", [False, True])
@pytest.mark.parametrize("is_scrub", [False, True])
def test_disk_error_counts_as_damage_only_while_it_lasts(is_scrub, is_indexed):
    async def check_node(node):
        await asyncio.sleep(10 * READ_RETRY_INTERVAL_S)
        assert node.service.log.index.damaged_ranges == {LOG_ID: [(0, 10)]}
        node.disk.error_number = None
        corrupt_fragment(node.disk, 5)
        await asyncio.sleep(1.5 * READ_RETRY_INTERVAL_S)
        assert node.service.log.index.damaged_ranges == {LOG_ID: [(4, 6)]}

    run_with_failed_read(errno.EIO, is_scrub, is_indexed, check_node)
