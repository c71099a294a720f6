"""Answers reads of an archiver's published files."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.repository import FileRepository
from runctl.archive.scrub import Scrubber
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import Block, compute_blocks_checksum, find_corrupt_fragment
from runctl.model.chunks import Blob
from runctl.model.formats import UnsupportedFormatError
from runctl.model.identifiers import SlotId
from runctl.protocol.archive import ArchivedBlocks, FileBytes, ReadArchivedBlocks, ReadArchiveFile, ScrubArchiveFile
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

_MAX_READ_BYTES = 16 * 2**20
# h5py's calls are serialized, so more threads only compete for its lock.
_READER_THREAD_COUNT = 2
_MAX_IDLE_READERS = 32
_READER_IDLE_TIMEOUT_S = 1.0


class _IdleReader(NamedTuple):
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
        # By file name and slot. Opening a log costs several times as much as reading one block from it.
        self._idle_readers: dict[tuple[str, SlotId], _IdleReader] = {}
        self.add(ReadArchiveFile, self._read_bytes)
        self.add(ReadArchivedBlocks, self._read_blocks)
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
        key = (file.name, request.range.slot)
        self._close_replaced_readers(file)
        reader = self._take_idle_reader(key) or self._take_surplus_reader(file.name)

        def read_block() -> tuple[Block, bool]:
            nonlocal reader
            reader = reader or Hdf5Reader(self._repository.get_path(file.name))
            block = reader.read_block(request.range, min(request.max_bytes, _MAX_READ_BYTES))
            return block, find_corrupt_fragment(block) is None

        try:
            block, has_valid_checksums = await asyncio.get_running_loop().run_in_executor(self._executor, read_block)
        except (IndexError, UnsupportedFormatError) as error:
            raise RefusedError(str(error)) from error
        except Exception as error:
            # h5py reports damaged metadata with many exception types.
            self._scrubber.start_check(request.name)
            raise RefusedError(f"cannot read {request.name}: {error}") from error
        finally:
            if reader:
                self._keep_idle_reader(key, file, reader)
        # If the file is intact, the front-end sent the wrong CRC-32C. That is for `verify` to report.
        if not has_valid_checksums and not await self._is_copy_intact(file):
            raise RefusedError(f"this copy of {request.name} is damaged")
        return ArchivedBlocks([block], compute_blocks_checksum([block]))

    async def _is_copy_intact(self, file: ArchiveFile) -> bool:
        return await self._scrubber.start_check(file.name) and self._repository.get_published_file(file.name) is file

    def _close_replaced_readers(self, file: ArchiveFile) -> None:
        for key, idle in list(self._idle_readers.items()):
            if idle.file.name == file.name and idle.file is not file:
                self._close_idle_reader(key)

    def _keep_idle_reader(self, key: tuple[str, SlotId], file: ArchiveFile, reader: Hdf5Reader) -> None:
        self._close_idle_reader(key)
        if len(self._idle_readers) >= _MAX_IDLE_READERS:
            self._close_idle_reader(next(iter(self._idle_readers)))
        timer = asyncio.get_running_loop().call_later(_READER_IDLE_TIMEOUT_S, self._close_idle_reader, key)
        self._idle_readers[key] = _IdleReader(file, reader, timer)

    def _take_idle_reader(self, key: tuple[str, SlotId]) -> Hdf5Reader | None:
        if key not in self._idle_readers:
            return None
        _, reader, timer = self._idle_readers.pop(key)
        timer.cancel()
        return reader

    def _take_surplus_reader(self, name: str) -> Hdf5Reader | None:
        """While many readers are idle, reuse the oldest one of the file `name` instead of opening the file again."""
        keys = [key for key in self._idle_readers if key[0] == name]
        return self._take_idle_reader(keys[0]) if keys and len(self._idle_readers) > _MAX_IDLE_READERS // 2 else None

    def _close_idle_reader(self, key: tuple[str, SlotId]) -> None:
        if reader := self._take_idle_reader(key):
            reader.close()
