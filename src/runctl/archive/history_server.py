"""Tells a run controller that recovers an older store which files were released, and which losses a file lists."""

import asyncio
import hashlib
from pathlib import Path

from runctl.archive.manifests import Manifest
from runctl.archive.repository import FileRepository, read_release_records
from runctl.archive.scrub import Scrubber
from runctl.protocol.archive_history import ExtendReleaseLog, FileLosses, ReadFileLosses, ReadReleaseLog, ReleaseLogPage
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

_PAGE_SIZE = 500


class HistoryServer:
    def __init__(self, repository: FileRepository, scrubber: Scrubber) -> None:
        self._repository = repository
        self._scrubber = scrubber
        # The log as it was at the request for its first page.
        self._released_files: list[Manifest] | None = None

    def add_handlers(self, router: Router) -> None:
        router.add(ReadReleaseLog, self._read_release_log)
        router.add(ExtendReleaseLog, self._extend_release_log)
        router.add(ReadFileLosses, self._read_file_losses)

    async def _read_release_log(self, _: Connection, request: ReadReleaseLog) -> ReleaseLogPage:
        files = self._released_files
        try:
            if request.start_index == 0 or files is None:
                files = await asyncio.to_thread(read_release_records, self._repository.directory.parent)
            page = files[request.start_index : request.start_index + _PAGE_SIZE]
            vanished_files = () if page else await self._repository.list_vanished_files()
        except OSError as error:
            raise RefusedError(f"cannot read the release log or the manifests: {error}") from error
        self._released_files = files if page else None
        return ReleaseLogPage(
            files=[record.file for record in page],
            vanished_files=vanished_files,
            unchecked_indexes=frozenset(index for index, record in enumerate(page) if not record.has_checksum),
        )

    async def _extend_release_log(self, _: Connection, request: ExtendReleaseLog) -> None:
        try:
            await self._repository.extend_release_log(request.files)
        except OSError as error:
            raise RefusedError(f"cannot append to the release log: {error}") from error

    async def _read_file_losses(self, _: Connection, request: ReadFileLosses) -> FileLosses:
        file = self._repository.get_published_file(request.name)
        if file is None:
            raise RefusedError(f"this archiver has no intact copy of {request.name}")
        try:
            path = self._repository.get_path(file.name)
            if request.needs_check and await asyncio.to_thread(_compute_sha256, path) != file.sha256:
                raise ValueError(f"its content does not match sha256={file.sha256}")
            return FileLosses(await asyncio.to_thread(self._repository.read_losses, file))
        except Exception as error:
            # h5py reports damaged metadata with many exception types.
            self._scrubber.start_check(file.name)
            raise RefusedError(f"cannot read {file.name}: {error}") from error


def _compute_sha256(path: Path) -> str:
    with path.open("rb") as data_file:
        return hashlib.file_digest(data_file, "sha256").hexdigest()
