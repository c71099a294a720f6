"""An in-memory Disk with latency, power loss, ENOSPC and failing syncs."""

import asyncio
import errno

from runctl.storage.disk import BLOCK_SIZE, DiskFailedError, FileSystemSpace, NoSpaceError


class MemoryDisk:
    """It outlives the daemons that use it. Cancel the daemon before `lose_power` or `restore_snapshot`."""

    def __init__(self, total_bytes=2**30, get_latency=lambda: 0.0):
        self.total_bytes = total_bytes
        # Called for the duration in seconds of each operation.
        self.get_latency = get_latency
        self.is_sync_failing = False
        self.is_read_failing = False
        self.sync_count = 0
        self.files = {}
        self._synced_sizes = {}
        # Preallocated space reads as zeros and is not materialized.
        self._allocated_sizes = {}

    @property
    def used_bytes(self):
        return sum(map(self._get_size, self.files))

    def lose_power(self, random=None):
        """Drop the unsynced writes. With a `random` generator, each unsynced block survives with probability 1/2."""
        for name, data in self.files.items():
            synced_size = self._synced_sizes.get(name, 0)
            if random and synced_size < len(data):
                for offset in range(synced_size, len(data), BLOCK_SIZE):
                    if random.random() < 0.5:
                        data[offset : offset + BLOCK_SIZE] = bytes(min(BLOCK_SIZE, len(data) - offset))
                synced_size = random.choice([len(data), random.randint(synced_size, len(data))])
            del data[synced_size:]
            self._synced_sizes[name] = len(data)

    def take_snapshot(self):
        """Return the synced content."""
        return {name: bytes(data[: self._synced_sizes.get(name, 0)]) for name, data in self.files.items()}

    def restore_snapshot(self, snapshot):
        """An empty `snapshot` wipes the disk."""
        self.files = {name: bytearray(data) for name, data in snapshot.items()}
        self._synced_sizes = {name: len(data) for name, data in snapshot.items()}
        self._allocated_sizes = {}

    def has_synced(self, content):
        return any(data.rfind(content, 0, self._synced_sizes.get(name, 0)) >= 0 for name, data in self.files.items())

    def flip_byte(self, name, offset):
        self.files[name][offset] ^= 0xFF

    async def list_files(self):
        return {name: self._get_size(name) for name in self.files}

    async def get_space(self):
        return FileSystemSpace(self.total_bytes, max(0, self.total_bytes - self.used_bytes))

    async def read_spans(self, name, spans, bypass_cache):
        await asyncio.sleep(self.get_latency())
        if self.is_read_failing:
            raise OSError(errno.EIO, f"injected read failure in file={name}")
        if name not in self.files:
            raise FileNotFoundError(name)
        data, file_size = self.files[name], self._get_size(name)
        return [
            memoryview(bytes(data[offset : offset + size]).ljust(min(size, file_size - offset), b"\0"))
            for offset, size in spans
        ]

    async def append_durably(self, name, offset, buffers):
        await asyncio.sleep(self.get_latency())
        assert offset == len(self.files.setdefault(name, bytearray())), "log files are append-only"
        self._append_bytes(name, b"".join(buffers))
        await self.sync_file(name)

    async def sync_file(self, name):
        await asyncio.sleep(self.get_latency())
        self.sync_count += 1
        if self.is_sync_failing:
            raise DiskFailedError(f"injected sync failure in file={name}")
        self._synced_sizes[name] = len(self.files[name])

    async def write_file(self, name, data):
        self.files[name] = bytearray()
        self._synced_sizes[name] = 0
        self._append_bytes(name, data)
        await self.sync_file(name)

    async def allocate_file(self, name, size):
        if self.used_bytes + size > self.total_bytes:
            raise NoSpaceError(f"no space for file={name}")
        self.files[name] = bytearray()
        self._allocated_sizes[name] = size

    async def rename_file(self, name, new_name):
        for table in (self.files, self._synced_sizes, self._allocated_sizes):
            if name in table:
                table[new_name] = table.pop(name)

    async def delete_file(self, name):
        await asyncio.sleep(self.get_latency())
        for table in (self.files, self._synced_sizes, self._allocated_sizes):
            table.pop(name, None)

    def _get_size(self, name):
        return max(len(self.files[name]), self._allocated_sizes.get(name, 0))

    def _append_bytes(self, name, data):
        available_size = max(0, self.total_bytes - self.used_bytes) + self._get_size(name) - len(self.files[name])
        self.files[name] += data[:available_size]
        if len(data) > available_size:
            raise NoSpaceError(f"no space for {len(data)} bytes in file={name}")
