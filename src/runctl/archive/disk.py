"""Rate-limited file I/O, which keeps an archiver from competing with capture for a disk or a link."""

import asyncio
import hashlib
import os
from pathlib import Path

_HASH_READ_BYTES = 4 * 2**20


class RateLimiter:
    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        self._previous_time = 0.0

    async def consume_bytes(self, byte_count: float) -> None:
        """Wait until `byte_count / bytes_per_s` has passed since the previous call returned."""
        now = asyncio.get_running_loop().time()
        self._previous_time = max(now, self._previous_time + byte_count / self.bytes_per_s)
        await asyncio.sleep(self._previous_time - now)


def sync_and_evict(path: Path) -> None:
    """Sync `path` and drop it from the page cache, so that the next read returns what the disk holds."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def evict_from_page_cache(path: Path) -> None:
    """Like `sync_and_evict`, for a file that has been synced already."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def compute_sha256(path: Path, limiter: RateLimiter | None = None) -> str:
    digest = hashlib.sha256()
    with path.open("rb", buffering=0) as file:
        data = await asyncio.to_thread(file.read, _HASH_READ_BYTES)
        while data:
            if limiter:
                await limiter.consume_bytes(len(data))
            next_read = asyncio.to_thread(file.read, _HASH_READ_BYTES)
            data, _ = await asyncio.gather(next_read, asyncio.to_thread(digest.update, data))
    return digest.hexdigest()
