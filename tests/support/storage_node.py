"""A storage service without a network, and chunks whose content follows from their ticks."""

import asyncio
import functools
import itertools
import random

from runctl.model.chunks import Fragment, build_data_chunk, iterate_fragments
from runctl.model.identifiers import Stream
from runctl.model.segments import SegmentId
from runctl.protocol.storage import Append, AppendEntry, Fence, FenceEntry, Priority, ReadSegment, Trim
from runctl.storage.scrub import scrub_file
from runctl.storage.service import StorageService
from runctl.storage.space import SpaceAccount
from tests.support.memory_disk import MemoryDisk

SEGMENT_ID = SegmentId(7, Stream.RAW, 1, 0)
_boot_ids = itertools.count(1)


def run_in_loop(test):
    @functools.wraps(test)
    def run_test(*arguments, **options):
        asyncio.run(test(*arguments, **options))

    return run_test


def build_fragments(start_tick, end_tick, size=100):
    """Return one fragment of `size` bytes per tick."""
    return [Fragment(tick, tick + 1, 0, random.Random(tick).randbytes(size)) for tick in range(start_tick, end_tick)]


def build_chunk(start_tick, end_tick, size=100):
    return build_data_chunk(build_fragments(start_tick, end_tick, size), epoch=1)


class StorageHarness:
    def __init__(self, disk, dump_reserve_bytes, disk_capacity_bytes):
        self.disk = disk
        self._space_settings = (dump_reserve_bytes, disk_capacity_bytes)
        self._task = None

    async def stop(self):
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def restart(self):
        await self.stop()
        self.service = StorageService(self.disk, SpaceAccount(*self._space_settings), next(_boot_ids))
        await self.service.load_log()
        self._task = asyncio.create_task(self.service.committer.run())

    def build_entry(self, chunks, segment_id=SEGMENT_ID, start_tick=0, replicated_tick=0, priority=Priority.RUN):
        return AppendEntry(segment_id, self.service.boot_id, start_tick, replicated_tick, priority, list(chunks))

    async def append_chunks(self, *chunks, **options):
        reply = await self.service.append_entries(Append([self.build_entry(chunks, **options)]))
        return reply.results[0]

    async def fence_segment(self, epoch, segment_id=SEGMENT_ID):
        reply = await self.service.fence_segments(Fence([FenceEntry(segment_id, epoch)]))
        return reply.results[0]

    async def get_presence(self, tick, segment_id=SEGMENT_ID):
        return (await self.service.read_segment(ReadSegment(segment_id, tick, tick + 1))).presence

    async def read_fragments(self, start_tick, end_tick, segment_id=SEGMENT_ID):
        """Return the fragments of the readable prefix of the range."""
        fragments = []
        while chunks := (await self.service.read_segment(ReadSegment(segment_id, start_tick, end_tick))).chunks:
            fragments += [fragment for chunk in chunks for fragment in iterate_fragments(chunk)]
            start_tick = chunks[-1].end_tick
        return fragments

    async def trim_log(self, tick, segment_id=SEGMENT_ID):
        self.service.apply_trims([Trim(segment_id.slot, segment_id.stream, tick)])
        await self.service.maintain_files()

    async def scrub_files(self):
        for file in list(self.service.log.files.values()):
            await scrub_file(self.service.log, file, lambda byte_count: asyncio.sleep(0))


async def start_storage(disk=None, dump_reserve_bytes=0, disk_capacity_bytes=None):
    harness = StorageHarness(disk or MemoryDisk(), dump_reserve_bytes, disk_capacity_bytes)
    await harness.restart()
    return harness


def corrupt_fragment(disk, tick, size=100):
    """Flip a byte in the newest stored copy of the fragment at `tick`."""
    [fragment] = build_fragments(tick, tick + 1, size)
    name = max(name for name, data in disk.files.items() if fragment.payload in data)
    disk.flip_byte(name, disk.files[name].rindex(fragment.payload))
