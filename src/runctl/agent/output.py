"""The rotated files that hold each process's standard output and standard error."""

import codecs
import contextlib
import itertools
import os
from pathlib import Path
from typing import NamedTuple

from runctl.protocol.processes import OutputPage

OUTPUT_DIRECTORY_NAME = "logs"
MAX_FILE_BYTES = 4 * 2**20
BACKUP_COUNT = 2
MAX_PAGE_BYTES = 2**20
UTF8_CONTINUATION_BYTES = bytes(range(0x80, 0xC0))


class OutputFile(NamedTuple):
    """`start` and `end` are offsets in the concatenation of a process's files."""

    descriptor: int
    start: int
    end: int

    def read_range(self, start: int, end: int) -> bytes:
        start, end = max(start, self.start), min(end, self.end)
        return os.pread(self.descriptor, max(0, end - start), start - self.start)


def get_output_path(server_directory: Path, process_name: str) -> Path:
    return server_directory / OUTPUT_DIRECTORY_NAME / f"{process_name}.log"


def list_rotated_paths(path: Path) -> list[Path]:
    """Return the backups of `path`, oldest first, and then `path`."""
    return [*(path.with_name(f"{path.name}.{index}") for index in range(BACKUP_COUNT, 0, -1)), path]


def append_output(path: Path, data: bytes) -> None:
    """Output that a full or failed disk refuses is dropped, so that the process keeps running."""
    with contextlib.suppress(OSError):
        path.parent.mkdir(mode=0o700, exist_ok=True)
        with path.open("ab") as file:
            file.write(data)
            size = file.tell()
        if size >= MAX_FILE_BYTES:
            paths = list_rotated_paths(path)
            for older, newer in itertools.pairwise(paths):
                with contextlib.suppress(FileNotFoundError):
                    newer.replace(older)


def read_output(path: Path, cursor: str | None, line_count: int) -> OutputPage:
    """A cursor is `inode:offset`, so it survives a rotation. An unknown one starts at the oldest retained byte.

    A page never ends inside a UTF-8 character, whether the rest is unwritten, in the next file or beyond the limit.
    """
    with contextlib.ExitStack() as stack:
        files: dict[str, OutputFile] = {}
        size = 0
        for rotated_path in list_rotated_paths(path):
            with contextlib.suppress(FileNotFoundError):
                descriptor = stack.enter_context(rotated_path.open("rb")).fileno()
                status = os.fstat(descriptor)
                if (inode := str(status.st_ino)) not in files:
                    files[inode] = OutputFile(descriptor, size, size := size + status.st_size)
        if not files:
            return OutputPage(b"", "0:0")
        start = max(0, size - MAX_PAGE_BYTES) if cursor is None else _resolve_cursor(files, cursor)
        data = b"".join(file.read_range(start, start + MAX_PAGE_BYTES) for file in files.values())
    if start + len(data) < size:
        data = data[: data.rfind(b"\n") + 1 or None]
    data = data[: codecs.utf_8_decode(data, "replace", False)[1]]
    end = start + len(data)
    inode, file = next(entry for entry in reversed(files.items()) if entry[1].start <= end)
    if cursor is None:
        lines = (data.lstrip(UTF8_CONTINUATION_BYTES) if start else data).splitlines(keepends=True)
        data = b"".join(lines[max(0, len(lines) - line_count) :])
    return OutputPage(data, f"{inode}:{end - file.start}")


def _resolve_cursor(files: dict[str, OutputFile], cursor: str) -> int:
    inode, _, offset = cursor.partition(":")
    if (file := files.get(inode)) is None:
        return 0
    # An offset past the end means that a newer file has reused the inode.
    return file.start + int(offset) if file.start + int(offset) <= file.end else file.start
