"""The files of one archiver.

A copy is a data file, whose suffix gives its state, and a manifest. The manifest is written only after the data has
been synced and verified, so a `.writing` file without one is the remainder of a crash. A manifest outlasts a data file
that vanishes, because the file may return with its volume.
"""

import asyncio
import contextlib
import hashlib
import logging
import os
import re
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from runctl.archive.disk import sync_and_evict
from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.manifests import Manifest, correct_from_data_file, decode_manifest, encode_manifest, read_manifest
from runctl.model.archive import WRITING_SUFFIX, ArchiveFile, compress_losses, iterate_log_ranges, rename_by_content
from runctl.model.gap_totals import sum_gaps
from runctl.model.gaps import GapReason, LogGap
from runctl.node.files import list_own_files, sync_directory, write_file_atomically
from runctl.protocol.archive import CopyState, FileCopy

logger = logging.getLogger(__name__)

RELEASE_LOG_NAME = "released.jsonl"
# A released copy's manifest has this suffix until it is in the release log. Unlike an append, a rename needs no space.
_RELEASED_SUFFIX = ".released"
_SUFFIXES = {CopyState.PUBLISHED: "", CopyState.DAMAGED: ".damaged", CopyState.STAGED: WRITING_SUFFIX}
# An archive file's name. Entries with other names belong to other programs, and are neither read nor deleted.
_NAME_PATTERN = r"\w[\w-]*\.hdf5"
# The temporary file of an interrupted `write_file_atomically`.
_TEMPORARY_MANIFEST_PATTERN = rf"\.{_NAME_PATTERN}\.json\.\w{{8}}"
# Left free for the other daemons of the server.
_FILE_SYSTEM_RESERVE_FRACTION = 0.02


def read_released_files(node_directory: Path) -> list[ArchiveFile]:
    return [record.file for record in read_release_records(node_directory)]


def read_release_records(node_directory: Path) -> list[Manifest]:
    # A manifest moves into the log, so this order misses none.
    unlogged = _read_unlogged_releases(node_directory)
    path = node_directory / RELEASE_LOG_NAME
    complete_lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    # The run controller copies a record that is skipped here from another archiver's log.
    logged = filter(None, (decode_manifest(line, path) for line in complete_lines))
    return [*logged, *unlogged.values()]


def _read_unlogged_releases(node_directory: Path) -> dict[Path, Manifest]:
    directory = node_directory / "manifests"
    paths = _list_files(directory, _RELEASED_SUFFIX) if directory.exists() else []
    return {path: manifest for path in paths if (manifest := read_manifest(path))}


def _list_files(directory: Path, suffix: str) -> list[Path]:
    return list_own_files(directory, _NAME_PATTERN + re.escape(suffix))


class FileRepository:
    def __init__(self, node_directory: Path) -> None:
        self.directory = node_directory / "files"
        self._manifest_directory = node_directory / "manifests"
        self._release_log_path = node_directory / RELEASE_LOG_NAME
        self._lock = asyncio.Lock()
        self._unlogged_releases: dict[Path, ArchiveFile] = {}
        # The names that tasks are writing, and those of the other unlisted `.writing` files at the latest listing.
        self._writing_names: list[str] = []
        self._unfinished_names: set[str] = set()
        self.copies: dict[str, FileCopy] = {}
        # The copies that were added, changed or removed since the controller was last told.
        self.changed_names: set[str] = set()
        # For each copy that is not staged, its modification time when its state was last established. The entry of a
        # vanished copy stays if it was intact.
        self.verified_modification_times: dict[str, int | None] = {}
        # Why each of these copies could not be checked. Such a copy is neither relied on nor renamed as damaged.
        self.read_errors: dict[str, str] = {}
        self.used_bytes = 0

    def load_copies(self) -> None:
        for directory in (self.directory, self._manifest_directory):
            directory.mkdir(parents=True, exist_ok=True)
        # This start may have created the node's directory too.
        for directory in self.directory.parents[:2]:
            sync_directory(directory)
        unfinished_paths = set(_list_files(self.directory, WRITING_SUFFIX))
        for path in list_own_files(self._manifest_directory, _TEMPORARY_MANIFEST_PATTERN):
            path.unlink()
        for manifest_path in _list_files(self._manifest_directory, ".json"):
            if not self._load_initial_copy(manifest_path):
                unfinished_paths.discard(self.get_path(manifest_path.stem, CopyState.STAGED))
        for path in unfinished_paths - {self.get_path(name, copy.state) for name, copy in self.copies.items()}:
            path.unlink()
        unlogged = _read_unlogged_releases(self.directory.parent)
        self._unlogged_releases = {path: manifest.file for path, manifest in unlogged.items()}
        for file in self._unlogged_releases.values():
            if file.name not in self.copies and (copy := self._find_copy(file)):
                self.get_path(file.name, copy.state).unlink()
        sync_directory(self.directory)
        self._log_releases()

    def get_path(self, name: str, state: CopyState = CopyState.PUBLISHED) -> Path:
        return self.directory / (name + _SUFFIXES[state])

    def get_published_file(self, name: str) -> ArchiveFile | None:
        copy = self.copies.get(name)
        return copy.file if copy and copy.state is CopyState.PUBLISHED else None

    def describe_copy(self, name: str) -> FileCopy | None:
        """Return the copy as it is reported to the controller."""
        copy, read_error = self.copies.get(name), self.read_errors.get(name)
        return FileCopy(copy.file, CopyState.DAMAGED, read_error) if copy and read_error else copy

    def set_read_error(self, name: str, read_error: str) -> None:
        if self.read_errors.get(name) != read_error:
            logger.warning("the copy of %s is not confirmed: %s", name, read_error)
            self.read_errors[name] = read_error
            self.changed_names.add(name)

    def read_modification_time(self, name: str, state: CopyState) -> int | None:
        try:
            return self.get_path(name, state).stat().st_mtime_ns
        except OSError:
            return None

    def read_losses(self, file: ArchiveFile) -> list[LogGap]:
        """The result includes `not_requested` ranges, which are lost if a run or dump turns out to request them.

        It has one total for each log's `packet_loss` records.
        """
        losses = []
        with contextlib.closing(Hdf5Reader(self.get_path(file.name))) as reader:
            for slot, stream, _, _ in iterate_log_ranges(file.stream, file.ranges):
                gaps = reader.list_gaps(slot, stream)
                totals = sum_gaps(gap for gap in gaps if gap.reason is GapReason.PACKET_LOSS)
                losses += [
                    LogGap(slot, stream, gap)
                    for gap in gaps + totals
                    if gap.reason.is_loss or gap.reason is GapReason.NOT_REQUESTED
                    if gap.lost_ticks or gap.reason is not GapReason.PACKET_LOSS
                ]
        return losses

    def measure_space(self, limit_bytes: int | None) -> tuple[int, int]:
        """Return the capacity and the free bytes, within `limit_bytes` and what the file system has left."""
        # Without this directory, no copy can be staged or released.
        self._manifest_directory.stat()
        usage = shutil.disk_usage(self.directory)
        capacity_bytes = self.used_bytes + max(0, usage.free - int(usage.total * _FILE_SYSTEM_RESERVE_FRACTION))
        capacity_bytes = min(capacity_bytes, limit_bytes or capacity_bytes)
        return capacity_bytes, max(0, capacity_bytes - self.used_bytes)

    def check_release_log(self) -> None:
        """Raise OSError if the log cannot be read."""
        with contextlib.suppress(FileNotFoundError):
            self._release_log_path.read_bytes()

    @contextlib.asynccontextmanager
    async def reserve_staged_path(self, name: str) -> AsyncIterator[Path]:
        """Keep `load_returned_copies` from taking the file for the remainder of a crash."""
        async with self._lock:
            self._writing_names.append(name)
        try:
            yield self.get_path(name, CopyState.STAGED)
        finally:
            self._writing_names.remove(name)

    async def stage_copy(self, file: ArchiveFile) -> None:
        """Record the synced and verified data file at the STAGED path."""
        async with self._lock:
            await asyncio.to_thread(self._write_manifest, file)
            # The copy that it replaces is deleted only once nothing can fail that would discard the new one.
            await asyncio.to_thread(sync_directory, self.directory)
            for state in (CopyState.DAMAGED, CopyState.PUBLISHED):
                await asyncio.to_thread(self.get_path(file.name, state).unlink, missing_ok=True)
            self._set_copy(file.name, FileCopy(file, CopyState.STAGED))

    async def change_state(self, name: str, old_state: CopyState, new_state: CopyState) -> None:
        """Rename a copy that is in `old_state`. A copy whose data file has vanished is forgotten."""
        async with self._lock:
            copy = self.copies.get(name)
            if copy is None or copy.state is not old_state:
                return
            try:
                await asyncio.to_thread(os.replace, self.get_path(name, old_state), self.get_path(name, new_state))
            except FileNotFoundError:
                self.forget_vanished_copy(name)
            else:
                # The file has its new name even if the sync fails.
                self._set_copy(name, FileCopy(copy.file, new_state))
                await asyncio.to_thread(sync_directory, self.directory)

    async def rename_copy(self, name: str) -> None:
        """Free `name` for another file. The data file has a manifest at every step."""
        async with self._lock:
            copy = self.copies.get(name)
            if copy is None or copy.state is CopyState.STAGED:
                return
            file = rename_by_content(copy.file)
            while await asyncio.to_thread(self._find_copy, file):
                file = rename_by_content(file)
            await asyncio.to_thread(self._write_manifest, file)
            await asyncio.to_thread(os.rename, self.get_path(name, copy.state), self.get_path(file.name, copy.state))
            logger.warning("renamed %s to %s, because another file has its name", name, file.name)
            read_error = self.read_errors.get(name)
            self._set_copy(name, None)
            self.verified_modification_times.pop(name, None)
            self._set_copy(file.name, FileCopy(file, copy.state))
            if read_error:
                self.set_read_error(file.name, read_error)
            await asyncio.to_thread(sync_directory, self.directory)
            await asyncio.to_thread(self._get_manifest_path(name).unlink, missing_ok=True)

    async def record_check(self, copy: FileCopy, is_intact: bool, modification_time: int | None) -> None:
        """Record the result of a complete read of `copy`, which had `modification_time` before it."""
        name, state = copy.file.name, CopyState.PUBLISHED if is_intact else CopyState.DAMAGED
        if state is not copy.state:
            await self.change_state(name, copy.state, state)
        elif self.read_errors.pop(name, None):
            self.changed_names.add(name)
        self.verified_modification_times[name] = modification_time
        # This only orders the scrub, so its failure says nothing about the copy.
        with contextlib.suppress(OSError):
            await asyncio.to_thread(os.utime, self._get_manifest_path(name))

    def read_check_time(self, name: str) -> int:
        """Return when the copy was last checked, which is its manifest's modification time, or 0."""
        try:
            return self._get_manifest_path(name).stat().st_mtime_ns
        except OSError:
            return 0

    def forget_vanished_copy(self, name: str) -> None:
        if self.get_published_file(name) is None or name in self.read_errors:
            self.verified_modification_times.pop(name, None)
        self._set_copy(name, None)

    async def list_vanished_files(self) -> tuple[ArchiveFile, ...]:
        """Return the files that have a manifest, but are not in `copies`."""

        def read_manifests(listed_names: set[str]) -> tuple[ArchiveFile, ...]:
            paths = (path for path in _list_files(self._manifest_directory, ".json") if path.stem not in listed_names)
            return tuple(manifest.file for manifest in map(read_manifest, paths) if manifest)

        async with self._lock:
            return await asyncio.to_thread(read_manifests, set(self.copies))

    async def load_returned_copies(self) -> None:
        """Add the copies whose data file or manifest has appeared. Unless it is unchanged, each needs a check."""
        async with self._lock:
            unlisted_copies = await asyncio.to_thread(self._find_unlisted_copies, set(self.copies))
            for copy, modification_time, has_recorded_size in unlisted_copies:
                name = copy.file.name
                is_unchanged = has_recorded_size and modification_time == self.verified_modification_times.get(name, 0)
                self._set_copy(name, copy)
                if not is_unchanged:
                    self.set_read_error(name, "it has returned, and has not been checked yet")
            await self._load_returned_staged_copies()

    async def _load_returned_staged_copies(self) -> None:
        """Treat a `.writing` file that returns as a start does. Its manifest gets one more listing to return too."""
        own_names = {
            *self._writing_names,
            *(name for name, copy in self.copies.items() if copy.state is CopyState.STAGED),
        }
        paths = await asyncio.to_thread(_list_files, self.directory, WRITING_SUFFIX)
        previous_names = self._unfinished_names
        self._unfinished_names = {path.name.removesuffix(WRITING_SUFFIX) for path in paths} - own_names
        for name in sorted(previous_names & self._unfinished_names):
            if copy := await asyncio.to_thread(self._load_or_delete_staged_file, name):
                self._set_copy(name, copy)

    def _load_or_delete_staged_file(self, name: str) -> FileCopy | None:
        if (manifest_path := self._get_manifest_path(name)).exists():
            copy = self._load_copy(manifest_path)
            if copy is None or (copy.state is CopyState.STAGED and self._is_complete(copy)):
                return copy
        self.get_path(name, CopyState.STAGED).unlink(missing_ok=True)
        return None

    async def restore_manifest(self, file: ArchiveFile) -> None:
        """Describe a data file by its catalogue entry, `file`, if its manifest is missing, malformed or disproved."""
        async with self._lock:
            listed = self.copies.get(file.name)
            if listed and listed.state is CopyState.DAMAGED and listed.file.sha256 != file.sha256:
                await asyncio.to_thread(self._write_manifest, file)
                # `load_returned_copies` adds it again, and has it checked.
                self.forget_vanished_copy(file.name)
            elif listed is None:
                copy = await asyncio.to_thread(self._find_copy, file)
                if copy and copy.state is not CopyState.STAGED:
                    await asyncio.to_thread(self._write_manifest, file)

    async def delete_copy(self, name: str, *, is_released: bool, was_duplicate: bool = False) -> None:
        async with self._lock:
            if copy := self.copies.get(name):
                if is_released:
                    await asyncio.to_thread(self._mark_released, copy.file, was_duplicate)
                await asyncio.to_thread(self.get_path(name, copy.state).unlink, missing_ok=True)
                self._set_copy(name, None)
                self.verified_modification_times.pop(name, None)
                # A data file that outlasted its manifest in a power loss would never be deleted.
                await asyncio.to_thread(sync_directory, self.directory)
                await asyncio.to_thread(self._get_manifest_path(name).unlink, missing_ok=True)
                await asyncio.to_thread(self._log_releases)

    async def extend_release_log(self, files: list[ArchiveFile]) -> None:
        """Append those of `files` that the log lacks. No copy is deleted."""
        logged_names = {file.name for file in await asyncio.to_thread(read_released_files, self.directory.parent)}
        if missing := [file for file in files if file.name not in logged_names]:
            async with self._lock:
                await asyncio.to_thread(self._log_release, *missing)

    def _write_manifest(self, file: ArchiveFile) -> None:
        write_file_atomically(self._get_manifest_path(file.name), encode_manifest(file))

    def _find_unlisted_copies(self, listed_names: set[str]) -> list[tuple[FileCopy, int | None, bool]]:
        """Return each with its modification time, and whether it has its manifest's size."""
        suffix = _SUFFIXES[CopyState.DAMAGED]
        paths = list_own_files(self.directory, f"{_NAME_PATTERN}({re.escape(suffix)})?")
        names = sorted({path.name.removesuffix(suffix) for path in paths} - listed_names)
        copies = map(self._load_copy, filter(Path.exists, map(self._get_manifest_path, names)))
        return [
            (copy, self.read_modification_time(copy.file.name, copy.state), self.has_recorded_size(copy))
            for copy in copies
            if copy and copy.state is not CopyState.STAGED
        ]

    def _load_initial_copy(self, manifest_path: Path) -> bool:
        """Return False if the manifest or its data file cannot be read, so that a staged file may be complete."""
        try:
            check_time = manifest_path.stat().st_mtime_ns
            copy = self._load_copy(manifest_path)
            if copy and self._is_complete(copy):
                self._set_copy(copy.file.name, copy)
                if copy.state is CopyState.PUBLISHED:
                    self._detect_offline_change(copy, check_time)
        except OSError as error:
            logger.warning("ignoring the unreadable data file of %s: %s", manifest_path, error)
            return False
        return copy is not None

    def _detect_offline_change(self, copy: FileCopy, check_time: int) -> None:
        """Have the scrubber check `copy` at once if it has changed since `check_time`, when it was last verified."""
        name = copy.file.name
        if not self.has_recorded_size(copy):
            self.set_read_error(name, f"its size is not the manifest's size_bytes={copy.file.size_bytes}")
        elif (self.verified_modification_times[name] or 0) > check_time:
            self.verified_modification_times[name] = check_time

    def has_recorded_size(self, copy: FileCopy) -> bool:
        try:
            return self.get_path(copy.file.name, copy.state).stat().st_size == copy.file.size_bytes
        except OSError:
            return False

    def _is_complete(self, copy: FileCopy) -> bool:
        """A crash during the replacement of a vanished copy leaves a partial file beside the earlier manifest."""
        if copy.state is not CopyState.STAGED:
            return True
        path = self.get_path(copy.file.name, copy.state)
        # After a failed sync, the page cache has bytes that the disk lacks, and the next sync succeeds.
        sync_and_evict(path)
        with path.open("rb") as data_file:
            return hashlib.file_digest(data_file, "sha256").hexdigest() == copy.file.sha256

    def _mark_released(self, file: ArchiveFile, was_duplicate: bool) -> None:
        path = self._get_manifest_path(file.name)
        if not path.exists():
            self._write_manifest(file)
        try:
            if was_duplicate:
                file = msgspec.structs.replace(file, was_duplicate=True)
                self._write_manifest(file)
            if losses := compress_losses(self.read_losses(file)):
                file = msgspec.structs.replace(file, losses=losses)
                self._write_manifest(file)
        except Exception as error:
            # Neither a damaged copy, for which h5py has many exception types, nor a full disk may prevent a release.
            logger.warning("cannot record the losses of %s in its manifest: %s", file.name, error)
        self._unlogged_releases[path.replace(path.with_suffix(_RELEASED_SUFFIX))] = file
        sync_directory(self._manifest_directory)

    def _log_releases(self) -> None:
        """What a full disk keeps out of the log is appended after the next deletion or start."""
        for path, file in list(self._unlogged_releases.items()):
            # The data file of an interrupted release is deleted first, when the controller repeats its order.
            if file.name in self.copies:
                continue
            try:
                self._log_release(file)
            except OSError as error:
                logger.warning("cannot append %s to %s: %s", file.name, self._release_log_path, error)
                return
            del self._unlogged_releases[path]
            path.unlink(missing_ok=True)

    def _log_release(self, *files: ArchiveFile) -> None:
        with self._release_log_path.open("a+b") as log:
            # A crash or a full disk can leave an incomplete last line, which would make the next one unreadable.
            if (size := log.tell()) and os.pread(log.fileno(), 1, size - 1) != b"\n":
                size = log.truncate(self._release_log_path.read_bytes().rfind(b"\n") + 1)
            log.writelines(encode_manifest(file) + b"\n" for file in files)
            log.flush()
            try:
                os.fsync(log.fileno())
                sync_directory(self._release_log_path.parent)
            except OSError:
                # The lines would be read from the page cache and count as logged, although the disk may lack them.
                log.truncate(size)
                raise

    def _get_manifest_path(self, name: str) -> Path:
        return self._manifest_directory / f"{name}.json"

    def _load_copy(self, manifest_path: Path) -> FileCopy | None:
        manifest = read_manifest(manifest_path)
        if manifest is None or manifest_path != self._get_manifest_path(manifest.file.name):
            return None
        copy = self._find_copy(manifest.file)
        return copy if copy is None or manifest.has_checksum else self._upgrade_manifest(copy)

    def _upgrade_manifest(self, copy: FileCopy) -> FileCopy:
        """Give the manifest of an earlier release a checksum, if the data file can confirm its ranges."""
        file = correct_from_data_file(copy.file, self.get_path(copy.file.name, copy.state))
        if file is None:
            return copy
        # On a full disk, the next start repeats this.
        with contextlib.suppress(OSError):
            self._write_manifest(file)
        return FileCopy(file, copy.state)

    def _find_copy(self, file: ArchiveFile) -> FileCopy | None:
        return next((FileCopy(file, state) for state in _SUFFIXES if self.get_path(file.name, state).exists()), None)

    def _set_copy(self, name: str, copy: FileCopy | None) -> None:
        if old_copy := self.copies.pop(name, None):
            self.used_bytes -= old_copy.file.size_bytes
        if copy:
            self.copies[name] = copy
            self.used_bytes += copy.file.size_bytes
        if copy and copy.state is not CopyState.STAGED:
            self.verified_modification_times[name] = self.read_modification_time(name, copy.state) or 0
        self.read_errors.pop(name, None)
        self.changed_names.add(name)
