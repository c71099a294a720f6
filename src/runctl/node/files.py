"""Atomic, durable replacement of files, and listings that ignore other programs' entries."""

import errno
import os
import re
import resource
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from runctl.model.value_checksums import add_checksum, is_value_intact


@contextmanager
def open_atomic_file(path: Path) -> Iterator[BinaryIO]:
    """Yield a file of mode 0600 that replaces `path` if the block ends without an exception."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_directory(path.parent)


def write_file_atomically(path: Path, data: bytes) -> None:
    with open_atomic_file(path) as file:
        file.write(data)


def write_json_file(path: Path, content: bytes) -> None:
    """Replace `path` with the JSON text `content` and its checksum."""
    write_file_atomically(path, add_checksum(os.fsencode(path.name), content))


def read_json_file(path: Path) -> bytes:
    """Return the JSON text that `write_json_file` or an earlier release wrote. Raise ValueError if it is damaged."""
    content = path.read_bytes()
    if not is_value_intact(os.fsencode(path.name), content):
        raise ValueError(f"{path} fails its checksum or is not JSON")
    return content


def write_new_file(path: Path, data: bytes) -> None:
    """Like `write_file_atomically`, but an error leaves no file at `path`, unless there was one before."""
    existed = os.path.lexists(path)
    try:
        write_file_atomically(path, data)
    except OSError:
        if not existed:
            with suppress(OSError):
                path.unlink()
        raise


def list_own_files(directory: Path, name_pattern: str) -> list[Path]:
    """Return the entries of `directory`, other than directories, whose whole name matches `name_pattern`.

    File servers, editors and operators leave entries in data directories. Those are not even passed to `stat`.
    """
    with os.scandir(directory) as entries:
        names = [entry.name for entry in entries if re.fullmatch(name_pattern, entry.name) and not entry.is_dir()]
    return [directory / name for name in sorted(names)]


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        sync_if_supported(descriptor)
    finally:
        os.close(descriptor)


def sync_if_supported(descriptor: int) -> None:
    """Some network file systems have no fsync for directories, and read-only ones may have none at all."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):
            raise


def raise_descriptor_limit() -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
