"""A storage service without a network, and chunks whose content follows from their ticks."""

import asyncio
import functools
import itertools
import random

from runctl.model.chunks import Fragment, build_data_chunk, iterate_fragments
from runctl.model.identifiers import Stream
from runctl.protocol.storage import Append, AppendEntry, Fence, FenceEntry, GetInventory, Priority, ReadLog, Trim
from runctl.storage.scrub import scrub_file
from runctl.storage.service import StorageService
from runctl.storage.space import SpaceAccount
from tests.support.memory_disk import MemoryDisk

SLOT = 7
LOG_ID = (SLOT, Stream.RAW)
OTHER_LOG_ID = (8, Stream.RAW)
_boot_ids = itertools.count(1)


def run_in_loop(test):
    @functools.wraps(test)
    def run_test(*arguments, **options):
        asyncio.run(test(*arguments, **options))

    return run_test


async def run_ready_tasks():
    for _ in range(20):
        await asyncio.sleep(0)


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


def build_fragments(start_tick, end_tick, size=100):
    """Return one fragment of `size` bytes per tick."""
    return [Fragment(tick, tick + 1, 0, random.Random(tick).randbytes(size)) for tick in range(start_tick, end_tick)]


def build_chunk(start_tick, end_tick, size=100, epoch=1):
    return build_data_chunk(build_fragments(start_tick, end_tick, size), epoch)


class StorageHarness:
    def __init__(self, disk, dump_reserve_bytes, disk_capacity_bytes, dump_streams):
        self.disk = disk
        self._dump_streams = dump_streams
        self._space_settings = (dump_reserve_bytes, disk_capacity_bytes)
        self._task = None

    async def stop(self):
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def restart(self):
        await self.stop()
        self.service = StorageService(
            self.disk, SpaceAccount(*self._space_settings), next(_boot_ids), self._dump_streams
        )
        await self.service.load_log()
        self._task = asyncio.create_task(self.service.committer.run())

    def build_entry(self, chunks, log_id=LOG_ID, epoch=1, priority=Priority.RUN):
        return AppendEntry(*log_id, epoch, self.service.boot_id, priority, list(chunks))

    async def append_chunks(self, *chunks, **options):
        reply = await self.service.append_entries(Append([self.build_entry(chunks, **options)]))
        return reply.results[0]

    async def fence_log(self, *retired_epochs, fence_tick=0, final_tick=0, log_id=LOG_ID):
        """Return the log's inventory. Each of `retired_epochs` is a half-open range."""
        slot, stream = log_id
        entry = FenceEntry(slot, list(retired_epochs), {stream: fence_tick}, {stream: final_tick})
        [[inventory]] = (await self.service.fence_slots(Fence([entry]))).results
        return inventory

    async def list_held_ranges(self, log_id=LOG_ID):
        [inventory] = (await self.service.get_inventory(GetInventory([log_id]))).logs
        return [(held.start_tick, held.end_tick) for held in inventory.held]

    async def get_epochs(self):
        return (await self.service.get_inventory(GetInventory())).epochs

    async def read_fragments(self, start_tick, end_tick, log_id=LOG_ID):
        """Return the fragments of the readable prefix of the range."""
        fragments = []
        while chunks := (await self.service.read_log(ReadLog(*log_id, start_tick, end_tick))).chunks:
            fragments += [fragment for chunk in chunks for fragment in iterate_fragments(chunk)]
            start_tick = chunks[-1].end_tick
        return fragments

    async def trim_log(self, tick, log_id=LOG_ID):
        self.service.apply_trims([Trim(*log_id, tick)])
        await self.service.maintain_files()

    async def scrub_files(self):
        for file in list(self.service.log.files.values()):
            await scrub_file(self.service.log, file, lambda byte_count: asyncio.sleep(0))


async def start_storage(disk=None, dump_reserve_bytes=0, disk_capacity_bytes=None, dump_streams=None):
    harness = StorageHarness(disk or MemoryDisk(), dump_reserve_bytes, disk_capacity_bytes, dump_streams or {})
    await harness.restart()
    return harness


def corrupt_fragment(disk, tick, size=100):
    """Flip a byte in the newest stored copy of the fragment at `tick`."""
    [fragment] = build_fragments(tick, tick + 1, size)
    name = max(name for name, data in disk.files.items() if fragment.payload in data)
    disk.flip_byte(name, disk.files[name].rindex(fragment.payload))
