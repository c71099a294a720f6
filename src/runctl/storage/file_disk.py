"""The real disk. Every system call runs in a worker thread, because the event loop sends the heartbeats.

Log writes use O_DIRECT and fdatasync; journal/storage-write-path.md has the measurements.
"""

import errno
import os
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from io import FileIO
from itertools import islice
from pathlib import Path

from runctl.node.files import list_own_files, sync_directory
from runctl.storage.disk import (
    BLOCK_SIZE,
    MAX_CONCURRENT_COMMITS,
    MIN_ALIGNED_BYTES,
    Buffer,
    DiskFailedError,
    DiskSpan,
    FileSystemSpace,
    NoSpaceError,
    find_misalignment,
    round_up_to_block,
)
from runctl.transport.buffers import BULK_BYTES, MAX_BUFFERS_PER_CALL, acquire_buffer, allocate_aligned, discard_prefix
from runctl.transport.threads import ThreadPool

STAGING_BYTES = 8 * 2**20
SMALL_COMMIT_BYTES = 2**20
# More than the metadata and padding between the chunks of two commits.
MAX_SKIPPED_BYTES = 4 * BLOCK_SIZE
# Log files, their indexes and the reserve files. Entries with other names belong to other programs.
_NAME_PATTERN = r"[0-9]{12}\.(log|index)|[0-9]\.reserve"
# Threads that read short spans concurrently would exchange the GIL at each one.
_read_lock = threading.Lock()


def open_direct(path: Path, flags: int) -> FileIO:
    mode = "w" if flags & os.O_WRONLY else "r"
    try:
        return FileIO(os.open(path, flags | os.O_DIRECT, 0o600), mode)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        # The file system has no O_DIRECT. Durability comes from the sync, so only speed differs.
        return FileIO(os.open(path, flags, 0o600), mode)


def sync_data(file: FileIO) -> None:
    try:
        os.fdatasync(file)
    except OSError as error:
        # ENOSPC is a failure too: the kernel may have dropped the data, and would report success on a retry.
        raise DiskFailedError(f"fdatasync failed: {error}") from error


def write_fully(file: FileIO, parts: Sequence[memoryview], offset: int) -> int:
    """Return the offset after `parts`."""
    remaining = deque(filter(None, parts))
    while remaining:
        written_size = os.pwritev(file.fileno(), list(islice(remaining, MAX_BUFFERS_PER_CALL)), offset)
        offset += written_size
        discard_prefix(remaining, written_size)
    return offset


def split_aligned_blocks(buffers: Sequence[Buffer], offset: int) -> Iterator[tuple[memoryview, bool]]:
    """Yield the pieces of `buffers`, and whether each is whole blocks both in memory and from file `offset`."""
    for buffer in [memoryview(buffer) for buffer in buffers]:
        if find_misalignment(buffer, offset) == 0:
            start, end = -offset % BLOCK_SIZE, len(buffer) - (offset + len(buffer)) % BLOCK_SIZE
            yield from ((buffer[:start], False), (buffer[start:end], True), (buffer[end:], False))
        else:
            yield buffer, False
        offset += len(buffer)


def group_spans(spans: Sequence[DiskSpan]) -> list[list[DiskSpan]]:
    """Return the runs of `spans` in which each starts at most MAX_SKIPPED_BYTES after the previous one's end."""
    groups: list[list[DiskSpan]] = []
    for span in spans:
        if groups and 0 <= span.offset - sum(groups[-1][-1]) <= MAX_SKIPPED_BYTES:
            groups[-1].append(span)
        else:
            groups.append([span])
    return groups


def read_direct(
    path: Path, spans: Sequence[DiskSpan], allocate: Callable[[int], memoryview] = allocate_aligned
) -> list[memoryview]:
    results = []
    with open_direct(path, os.O_RDONLY) as file:
        for group in group_spans(spans):
            start_offset = group[0].offset - group[0].offset % BLOCK_SIZE
            buffer = allocate(round_up_to_block(sum(group[-1]) - start_offset) or BLOCK_SIZE)
            data = buffer[: os.preadv(file.fileno(), [buffer], start_offset)]
            results += [data[offset - start_offset :][:size] for offset, size in group]
    return results


def read_bulk(path: Path, spans: Sequence[DiskSpan]) -> list[memoryview]:
    """Large chunks are read once and sent on, so the disk writes them into memory that leaves without a copy."""
    return read_direct(path, spans, partial(acquire_buffer, is_memory_file=True))


def read_cached(path: Path, spans: Sequence[DiskSpan]) -> list[memoryview]:
    with _read_lock, FileIO(path) as file:
        # The disk then fetches the spans concurrently.
        for offset, size in spans[1:]:
            os.posix_fadvise(file.fileno(), offset, max(1, size), os.POSIX_FADV_WILLNEED)
        return [memoryview(os.pread(file.fileno(), size, offset)) for offset, size in spans]


class FileDisk:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        # Commits have their own threads, so they never queue behind reads or deletions.
        self._commit_threads = ThreadPool(MAX_CONCURRENT_COMMITS, "commit")
        self._threads = ThreadPool(4, "disk")
        # The log files that are open and are not being written, by name.
        self._idle_files: dict[str, FileIO] = {}
        self._are_parents_synced = False
        # Small commits seldom overlap, so one buffer is kept.
        self._small_stagings: deque[memoryview] = deque(maxlen=1)

    def close(self) -> None:
        self._commit_threads.close()
        self._threads.close()
        self._close_idle_files()

    async def list_files(self) -> dict[str, int]:
        return await self._threads.submit_call(
            lambda: {path.name: path.stat().st_size for path in list_own_files(self._directory, _NAME_PATTERN)}
        )

    async def get_space(self) -> FileSystemSpace:
        status = await self._threads.submit_call(partial(os.statvfs, self._directory))
        return FileSystemSpace(status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize)

    async def read_spans(self, name: str, spans: Sequence[DiskSpan], bypass_cache: bool) -> list[memoryview]:
        is_bulk = sum([span.size for span in spans]) >= max(BULK_BYTES, len(spans) * MIN_ALIGNED_BYTES)
        read_file = read_direct if bypass_cache else read_bulk if is_bulk else read_cached
        return await self._threads.submit_call(partial(read_file, self._directory / name, spans))

    async def append_durably(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        await self._run_change(partial(self._append_buffers, name, offset, buffers), self._commit_threads)

    async def sync_file(self, name: str) -> None:
        await self._change_file(name, "r", lambda file: None)

    async def write_file(self, name: str, data: bytes) -> None:
        await self._change_file(name, "w", lambda file: write_fully(file, [memoryview(data)], 0))

    async def allocate_file(self, name: str, size: int) -> None:
        await self._change_file(name, "w", lambda file: os.posix_fallocate(file.fileno(), 0, size))

    async def rename_file(self, name: str, new_name: str) -> None:
        rename = partial(os.rename, self._directory / name, self._directory / new_name)
        await self._run_change(rename, self._commit_threads)

    async def delete_file(self, name: str) -> None:
        def close_and_unlink() -> None:
            self._close_idle_files()
            (self._directory / name).unlink(missing_ok=True)

        await self._run_change(close_and_unlink, self._threads)

    async def _change_file(self, name: str, mode: str, change: Callable[[FileIO], object]) -> None:
        def change_and_sync() -> None:
            with FileIO(self._directory / name, mode) as file:
                change(file)
                sync_data(file)

        await self._run_change(change_and_sync, self._threads)

    async def _run_change(self, change: Callable[[], None], threads: ThreadPool) -> None:
        try:
            await threads.submit_call(change)
        except OSError as error:
            error_type = NoSpaceError if error.errno in (errno.ENOSPC, errno.EDQUOT) else DiskFailedError
            raise error_type(f"a write in directory={self._directory} failed: {error}") from error

    def _close_idle_files(self) -> None:
        for name in list(self._idle_files):
            if file := self._idle_files.pop(name, None):
                file.close()

    def _append_buffers(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        flags = os.O_WRONLY if offset else os.O_WRONLY | os.O_CREAT
        file = self._idle_files.pop(name, None) or open_direct(self._directory / name, flags)
        try:
            if offset == 0:
                self._close_idle_files()
                # This start may have created the log directory and the node's directory.
                for directory in (self._directory, *self._directory.parents[: 0 if self._are_parents_synced else 2]):
                    sync_directory(directory)
                self._are_parents_synced = True
            if sum(map(len, buffers)) <= SMALL_COMMIT_BYTES:
                self._write_joined(file, offset, buffers)
            else:
                self._write_staged(file, offset, buffers)
            sync_data(file)
            if os.fstat(file.fileno()).st_nlink == 0:
                raise DiskFailedError(f"log file={self._directory / name} was deleted while it was being written")
        finally:
            self._idle_files[name] = file

    def _write_joined(self, file: FileIO, offset: int, buffers: Sequence[Buffer]) -> None:
        try:
            staging = self._small_stagings.pop()
        except IndexError:
            staging = allocate_aligned(SMALL_COMMIT_BYTES)
        data = b"".join(buffers)
        staging[: len(data)] = data
        write_fully(file, [staging[: len(data)]], offset)
        self._small_stagings.append(staging)

    def _write_staged(self, file: FileIO, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write the aligned blocks of `buffers` in place, and the rest through aligned memory, as O_DIRECT requires."""
        parts: list[memoryview] = []
        # It is pooled, and not kept by each commit thread, so that one backlog does not enlarge the process for good.
        staging, listed_size, filled_size = acquire_buffer(STAGING_BYTES), 0, 0
        for piece, is_aligned in split_aligned_blocks(buffers, offset):
            if is_aligned:
                parts += staging[listed_size:filled_size], piece
                listed_size = filled_size
                continue
            while piece:
                size = min(len(piece), STAGING_BYTES - filled_size)
                staging[filled_size : filled_size + size] = piece[:size]
                filled_size += size
                piece = piece[size:]
                if filled_size == STAGING_BYTES:
                    offset = write_fully(file, [*parts, staging[listed_size:]], offset)
                    parts, listed_size, filled_size = [], 0, 0
        write_fully(file, [*parts, staging[listed_size:filled_size]], offset)
