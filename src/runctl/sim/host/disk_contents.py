"""Wiping, copying and damaging the files of a server or of one daemon."""

import contextlib
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

from runctl.model.identifiers import NodeKind
from runctl.sim.host.programs import OUTPUT_DIRECTORY_NAME
from runctl.storage.offline import iterate_stored_chunks

# Storage only ever appends to these files.
_APPEND_ONLY_SUFFIX = ".log"
_SYNTHETIC_HEADER_BYTES = 16


def iterate_data_files(directory: Path) -> Iterator[tuple[Path, os.stat_result]]:
    """Yield the regular files under `directory`. Faults spare the daemons' output, which explains a failed test."""
    for parent, directory_names, file_names in os.walk(directory):
        if OUTPUT_DIRECTORY_NAME in directory_names:
            directory_names.remove(OUTPUT_DIRECTORY_NAME)
        for path in (Path(parent, name) for name in file_names):
            try:
                status = path.lstat()
            except FileNotFoundError:
                continue
            if stat.S_ISREG(status.st_mode):
                yield path, status


def measure_used_bytes(directory: Path) -> int:
    return sum(status.st_size for _, status in iterate_data_files(directory))


def wipe_directory(directory: Path) -> None:
    for path in directory.glob("*"):
        if path.is_symlink() or not path.is_dir():
            path.unlink()
        elif path.name != OUTPUT_DIRECTORY_NAME:
            wipe_directory(path)
            if not any(path.iterdir()):
                path.rmdir()


def begin_snapshot(directory: Path, snapshot_directory: Path) -> dict[Path, int]:
    """Record the files of `directory`, whose writers are stopped, and return the argument for `finish_snapshot`.

    Append-only files are only linked here, so the writers stop for a time that does not grow with the stored data.
    """
    shutil.rmtree(snapshot_directory, ignore_errors=True)
    snapshot_directory.mkdir(parents=True)
    linked_lengths = {}
    for path, status in iterate_data_files(directory):
        copy_path = snapshot_directory / path.relative_to(directory)
        copy_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        if path.suffix == _APPEND_ONLY_SUFFIX:
            copy_path.hardlink_to(path)
            linked_lengths[copy_path] = status.st_size
        else:
            _copy_sparse_file(path, copy_path, status.st_size)
    return linked_lengths


def finish_snapshot(linked_lengths: dict[Path, int]) -> None:
    for path, length in linked_lengths.items():
        _copy_sparse_file(path, path.with_suffix(".copy"), length)
        path.with_suffix(".copy").replace(path)


def restore_snapshot(snapshot_directory: Path, directory: Path) -> None:
    for path, status in iterate_data_files(snapshot_directory):
        copy_path = directory / path.relative_to(snapshot_directory)
        copy_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        _copy_sparse_file(path, copy_path, status.st_size)


def corrupt_node_data(kind: NodeKind, directory: Path) -> bool:
    """Invert one byte that the daemon depends on. Return False if it has stored nothing."""
    while True:
        # The running daemon can delete a file after it was listed.
        with contextlib.suppress(FileNotFoundError):
            return _corrupt_listed_file(kind, directory)


def _corrupt_listed_file(kind: NodeKind, directory: Path) -> bool:
    locations: list[tuple[Path, int]] = []
    if kind is NodeKind.STORAGE:
        locations = [
            (stored.path, stored.offset + len(stored.chunk.data) // 2)
            for stored in iterate_stored_chunks(directory)
            if stored.is_intact and len(stored.chunk.data) > _SYNTHETIC_HEADER_BYTES
        ]
    elif kind is NodeKind.ETCD:
        locations = [
            (path, len(path.read_bytes().rstrip(b"\0")) // 2) for path in sorted(directory.rglob("*.wal"))[-1:]
        ]
    elif kind is NodeKind.ARCHIVER:
        locations = [(path, path.stat().st_size // 2) for path in sorted(directory.rglob("*.hdf5"))]
    if not locations:
        return False
    path, offset = locations[len(locations) // 2]
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)
        os.fdatasync(file)
    return True


def _copy_sparse_file(source_path: Path, destination_path: Path, length: int) -> None:
    """Skips holes, which are most of a preallocated file."""
    with source_path.open("rb", buffering=0) as source, destination_path.open("wb", buffering=0) as destination:
        offset = 0
        while (offset := _find_data(source.fileno(), offset, length)) < length:
            end_offset = min(length, source.seek(offset, os.SEEK_HOLE))
            destination.seek(offset)
            offset += os.sendfile(destination.fileno(), source.fileno(), offset, end_offset - offset)
        destination.truncate(length)
    shutil.copymode(source_path, destination_path)


def _find_data(fd: int, offset: int, length: int) -> int:
    with contextlib.suppress(OSError):
        return os.lseek(fd, offset, os.SEEK_DATA)
    return length
