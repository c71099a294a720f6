"""The two ways in which an archiver stages a file: writing it from logs or other files, and copying it from a peer.

Both sync the file, evict it from the page cache and read it back before they report it.
"""

import asyncio
import errno
import hashlib
import math
import os
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

from runctl.archive.disk import RateLimiter, compute_sha256, sync_and_evict
from runctl.archive.hdf5_reader import DamagedFileError, Hdf5Reader
from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.repository import FileRepository
from runctl.archive.source import READ_BYTES, DataSource
from runctl.archive.source_files import SourceFiles
from runctl.archive.tables import get_fragment_table
from runctl.log.reader import READ_TIMEOUT_S, UnreadableRangeError
from runctl.model.archive import ArchiveFile, build_file_ranges, iterate_log_ranges
from runctl.model.blocks import Block, LogRange, mark_archived
from runctl.model.checksums import compute_crc32c
from runctl.model.gaps import Gap, list_skipped_ranges, merge_gaps
from runctl.model.ticks import Tick, TickRange, subtract_ranges
from runctl.protocol.archive import CopyTask, ReadArchiveFile, ScrubArchiveFile, WriteTask

# One large sync at the end of a file would stall every other sync on the same file system.
_SYNC_INTERVAL_BYTES = 8 * 2**20
_COPY_READ_BYTES = 4 * 2**20
# The logs, or the byte ranges of a copy, that are in progress at once, so that reads, writes and syncs overlap.
_CONCURRENCY = 6

_BlockReader = Callable[[Tick, Tick], Awaitable[list[Block]]]


@dataclass
class LogDigest:
    """A summary of consecutive blocks that does not depend on where one block ends and the next starts."""

    range: LogRange
    table_checksum: int = 0
    payload_checksum: int = 0
    gaps: list[Gap] = field(default_factory=list)

    @classmethod
    def create_empty(cls, log_range: LogRange) -> "LogDigest":
        return cls(log_range._replace(end_tick=log_range.start_tick))

    @property
    def is_empty(self) -> bool:
        return self.range.start_tick == self.range.end_tick

    def add_block(self, block: Block) -> None:
        self.range = self.range._replace(end_tick=block.end_tick)
        if block.gap_reason is not None:
            self.gaps[-1:] = merge_gaps([*self.gaps[-1:], Gap(block.start_tick, block.end_tick, block.gap_reason)])
        table = get_fragment_table(block).copy()
        table["offset"] = 0
        self.table_checksum = compute_crc32c(table.tobytes(), self.table_checksum)
        self.payload_checksum = compute_crc32c(block.payload.view, self.payload_checksum)

    def list_requested_ranges(self) -> list[TickRange]:
        return subtract_ranges([(self.range.start_tick, self.range.end_tick)], list_skipped_ranges(self.gaps))


class Transfer:
    """One task of an archiver."""

    def __init__(self, repository: FileRepository, source: DataSource, limiter: RateLimiter) -> None:
        self._repository = repository
        self._source = source
        self._limiter = limiter
        self._written_bytes = 0
        self._synced_bytes = 0
        # The size of the file, which exceeds that of its blocks by metadata and by partly filled HDF5 chunks.
        self._file_bytes = 0
        # It serializes the calls of the Hdf5Writer, so `close` follows any write whose caller was cancelled.
        self._writer_thread = ThreadPoolExecutor(1)
        # The cause for which the file lacks a part of its task's ranges, unless that cause is `max_bytes`.
        self.read_error: Exception | None = None

    async def stage_file(self, task: WriteTask | CopyTask, free_bytes: float = math.inf) -> None:
        async with self._repository.reserve_staged_path(task.name) as path:
            try:
                file = await (
                    self._write_file(task, path) if isinstance(task, WriteTask) else self._copy_file(task, path)
                )
                if file.size_bytes > free_bytes:
                    cause = f"size_bytes={file.size_bytes} exceeds the disk's free_bytes={free_bytes}"
                    raise OSError(errno.ENOSPC, cause)
                await self._repository.stage_copy(file)
            except Exception:
                path.unlink(missing_ok=True)
                raise

    async def _write_file(self, task: WriteTask, path: Path) -> ArchiveFile:
        writer = await asyncio.to_thread(Hdf5Writer, path)
        try:
            digests = await self._write_logs(task, path, writer)
            if not digests:
                raise self.read_error or UnreadableRangeError(f"the controller knows none of the logs of {task.name}")
            ranges = [ticks for digest in digests for ticks in digest.list_requested_ranges()]
            ranges = ranges or [(digests[0].range.end_tick, digests[0].range.end_tick)]
            start_tick, stop_tick = min(start for start, _ in ranges), max(end for _, end in ranges)
            writer.set_attributes(
                {
                    "start_tick": start_tick,
                    "stop_tick": stop_tick,
                    "run_numbers": np.array(task.run_numbers, np.int64),
                    "dump_numbers": np.array(task.dump_numbers, np.int64),
                }
            )
        finally:
            closed = self._writer_thread.submit(writer.close)
            self._writer_thread.shutdown(wait=False)
            await asyncio.wrap_future(closed)
        await asyncio.to_thread(sync_and_evict, path)
        _, sha256 = await asyncio.gather(asyncio.to_thread(_verify_digests, path, digests), compute_sha256(path))
        return ArchiveFile(
            name=task.name,
            stream=task.stream,
            ranges=build_file_ranges(digest.range for digest in digests),
            start_tick=start_tick,
            stop_tick=stop_tick,
            size_bytes=path.stat().st_size,
            sha256=sha256,
            run_numbers=task.run_numbers,
            dump_numbers=task.dump_numbers,
        )

    async def _write_logs(self, task: WriteTask, path: Path, writer: Hdf5Writer) -> list[LogDigest]:
        ranges = sorted(iterate_log_ranges(task.stream, task.ranges))
        logs = {} if task.sources else await self._source.open_logs(ranges)
        source_files = SourceFiles(task, self._source.peers) if task.sources else None
        digests = list(map(LogDigest.create_empty, ranges))
        remaining = deque(zip(ranges, digests, strict=True))

        async def write_remaining_logs() -> None:
            while remaining and self._file_bytes < task.max_bytes:
                log_range, digest = remaining.popleft()
                log = logs.get((log_range.slot, log_range.stream))
                start_tick, end_tick = log_range.start_tick, log_range.end_tick
                if source_files:
                    read_blocks: _BlockReader = partial(source_files.read_blocks, log_range.slot)
                # A log whose replicas are all down would cost a timeout each, and it must not hold up the others.
                elif log and log.has_available_replica(start_tick):
                    read_blocks, end_tick = log.read_blocks, min(end_tick, log.layout.find_readable_end(start_tick))
                else:
                    self.read_error = UnreadableRangeError(f"no storage node that holds {log_range} is available")
                    continue
                async for block in self._iterate_blocks(read_blocks, start_tick, end_tick, task.max_bytes):
                    digest.add_block(block)
                    await asyncio.wrap_future(self._writer_thread.submit(writer.append_block, block))
                    await self._pace_writes(path, block.size_bytes)
                if not digest.is_empty:
                    file_bytes = await asyncio.wrap_future(self._writer_thread.submit(finish_log, log_range))
                    self._file_bytes = max(self._file_bytes, file_bytes)

        def finish_log(log_range: LogRange) -> int:
            writer.finish_log(log_range.slot, log_range.stream)
            return writer.get_file_size()

        workers = [asyncio.create_task(write_remaining_logs()) for _ in range(_CONCURRENCY)]
        try:
            await asyncio.gather(*workers)
        finally:
            for worker in workers:
                worker.cancel()
        return [digest for digest in digests if not digest.is_empty]

    async def _iterate_blocks(
        self, read_blocks: _BlockReader, position: Tick, end_tick: Tick, max_file_bytes: int
    ) -> AsyncIterator[Block]:
        """Yield the prefix of the range that is readable and fits in the file. A file's first block always fits."""
        try:
            while position < end_tick and self._file_bytes < max_file_bytes:
                for block in await read_blocks(position, end_tick):
                    self._file_bytes += block.size_bytes
                    if self._file_bytes > max(max_file_bytes, block.size_bytes):
                        return
                    position = block.end_tick
                    yield mark_archived(block)
        except UnreadableRangeError as error:
            self.read_error = error

    async def _copy_file(self, task: CopyTask, path: Path) -> ArchiveFile:
        async def copy_range(offset: int) -> bytes:
            request = ReadArchiveFile(task.name, offset, _COPY_READ_BYTES)
            reply = await self._source.peers.call(task.source, request, READ_TIMEOUT_S)
            return await asyncio.to_thread(_write_and_read_back, path, offset, reply.data.view)

        await asyncio.to_thread(path.write_bytes, b"")
        digest = hashlib.sha256()
        pending: deque[asyncio.Task[bytes]] = deque()
        try:
            for offset in range(0, task.file.size_bytes, _COPY_READ_BYTES):
                pending.append(asyncio.create_task(copy_range(offset)))
                await self._limiter.consume_bytes(min(_COPY_READ_BYTES, task.file.size_bytes - offset))
                if len(pending) == _CONCURRENCY:
                    await asyncio.to_thread(digest.update, await pending.popleft())
            while pending:
                await asyncio.to_thread(digest.update, await pending.popleft())
        finally:
            # A thread cannot be cancelled, and must not write to the file of a later attempt.
            await asyncio.gather(*pending, return_exceptions=True)
        if digest.hexdigest() != task.file.sha256:
            await self._source.peers.call(task.source, ScrubArchiveFile(task.name), READ_TIMEOUT_S)
            raise DamagedFileError(f"the copy of {task.name} from {task.source} does not match its SHA-256")
        return task.file

    async def _pace_writes(self, path: Path, byte_count: int) -> None:
        self._written_bytes += byte_count
        if self._written_bytes - self._synced_bytes >= _SYNC_INTERVAL_BYTES:
            self._synced_bytes = self._written_bytes
            await asyncio.to_thread(sync_and_evict, path)
        await self._limiter.consume_bytes(byte_count)


def _write_and_read_back(path: Path, offset: int, data: memoryview) -> bytes:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)
        file.flush()
        sync_and_evict(path)
        return os.pread(file.fileno(), len(data), offset)


def _verify_digests(path: Path, expected_digests: list[LogDigest]) -> None:
    reader = Hdf5Reader(path)
    try:
        for expected in expected_digests:
            actual = LogDigest.create_empty(expected.range)
            while actual.range.end_tick < expected.range.end_tick:
                actual.add_block(
                    reader.read_block(expected.range._replace(start_tick=actual.range.end_tick), READ_BYTES)
                )
            if actual != expected:
                raise DamagedFileError(f"{expected.range} read back from {path} differs from what was written")
    finally:
        reader.close()
