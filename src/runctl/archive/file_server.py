"""Answers reads of an archiver's published files."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.repository import FileRepository
from runctl.archive.scrub import Scrubber
from runctl.archive.tables import reduce_block
from runctl.archive.trigger_search import search_trigger_files
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import BlockForm, compute_blocks_checksum, find_corrupt_fragment
from runctl.model.chunks import Blob
from runctl.model.formats import UnsupportedFormatError
from runctl.model.identifiers import Stream
from runctl.protocol.archive import (
    ArchivedBlocks,
    FileBytes,
    FindTriggerTicks,
    ReadArchivedBlocks,
    ReadArchiveFile,
    ScrubArchiveFile,
    TriggerTicks,
)
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

_MAX_READ_BYTES = 16 * 2**20
# h5py's calls are serialized, so more threads only compete for its lock.
_READER_THREAD_COUNT = 2
_READER_IDLE_TIMEOUT_S = 1.0


class _CachedReader(NamedTuple):
    # Its identity distinguishes a damaged copy from the one that has replaced it.
    file: ArchiveFile
    reader: Hdf5Reader
    timer: asyncio.TimerHandle


class FileServer(Router):
    def __init__(self, repository: FileRepository, scrubber: Scrubber) -> None:
        super().__init__()
        self._repository = repository
        self._scrubber = scrubber
        self._executor = ThreadPoolExecutor(_READER_THREAD_COUNT)
        self._readers: dict[str, _CachedReader] = {}
        self.add(ReadArchiveFile, self._read_bytes)
        self.add(ReadArchivedBlocks, self._read_blocks)
        self.add(FindTriggerTicks, self._find_trigger_ticks)
        self.add(ScrubArchiveFile, self._start_scrub)

    def _get_file(self, name: str) -> ArchiveFile:
        if file := self._repository.get_published_file(name):
            return file
        raise RefusedError(f"this archiver has no intact copy of {name}")

    def _start_scrub(self, _: Connection, request: ScrubArchiveFile) -> None:
        self._scrubber.start_check(request.name)

    async def _read_bytes(self, _: Connection, request: ReadArchiveFile) -> FileBytes:
        path = self._repository.get_path(self._get_file(request.name).name)

        def read_bytes() -> bytes:
            with path.open("rb", buffering=0) as file:
                return os.pread(file.fileno(), min(request.max_bytes, _MAX_READ_BYTES), request.offset)

        try:
            return FileBytes(Blob(await asyncio.to_thread(read_bytes)))
        except OSError as error:
            self._scrubber.start_check(request.name)
            raise RefusedError(f"cannot read {request.name}: {error}") from error

    async def _read_blocks(self, _: Connection, request: ReadArchivedBlocks) -> ArchivedBlocks:
        file = self._get_file(request.name)
        cached = self._readers.get(file.name)

        def read_blocks() -> tuple[Hdf5Reader, ArchivedBlocks, bool]:
            path = self._repository.get_path(file.name)
            reader = cached.reader if cached and cached.file is file else Hdf5Reader(path)
            blocks = reader.read_blocks([request.range, *request.next_ranges], min(request.max_bytes, _MAX_READ_BYTES))
            if request.form is not BlockForm.FULL:
                blocks = [reduce_block(block, BlockForm.ENTRIES) for block in blocks]
            has_valid_checksums = all(find_corrupt_fragment(block) is None for block in blocks)
            if request.form is BlockForm.CUT_HEADERS:
                blocks = [reduce_block(block, request.form) for block in blocks]
            return reader, ArchivedBlocks(blocks, compute_blocks_checksum(blocks)), has_valid_checksums

        try:
            reader, reply, has_valid_checksums = await asyncio.wrap_future(self._executor.submit(read_blocks))
        except (IndexError, UnsupportedFormatError) as error:
            raise RefusedError(str(error)) from error
        except Exception as error:
            # h5py reports damaged metadata with many exception types.
            self._scrubber.start_check(request.name)
            raise RefusedError(f"cannot read {request.name}: {error}") from error
        self._cache_reader(file, reader)
        # If the file is intact, the front-end sent the wrong CRC-32C. That is for `verify` to report.
        if not has_valid_checksums and not await self._is_copy_intact(file):
            raise RefusedError(f"this copy of {request.name} is damaged")
        return reply

    async def _find_trigger_ticks(self, _: Connection, request: FindTriggerTicks) -> TriggerTicks:
        repository = self._repository
        files = (copy.file for copy in repository.copies.values() if copy.file.stream is Stream.DECISIONS)
        paths = [(repository.get_path(file.name), file) for file in files if repository.get_published_file(file.name)]
        return await asyncio.wrap_future(self._executor.submit(search_trigger_files, paths, request))

    async def _is_copy_intact(self, file: ArchiveFile) -> bool:
        return await self._scrubber.start_check(file.name) and self._repository.get_published_file(file.name) is file

    def _cache_reader(self, file: ArchiveFile, reader: Hdf5Reader) -> None:
        if previous := self._readers.get(file.name):
            previous.timer.cancel()
        timer = asyncio.get_running_loop().call_later(_READER_IDLE_TIMEOUT_S, self._readers.pop, file.name)
        self._readers[file.name] = _CachedReader(file, reader, timer)
