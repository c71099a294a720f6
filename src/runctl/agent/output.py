"""The rotated files that hold each process's standard output and standard error."""

import contextlib
import itertools
import os
from pathlib import Path
from typing import BinaryIO

from runctl.protocol.processes import OutputPage

OUTPUT_DIRECTORY_NAME = "logs"
MAX_FILE_BYTES = 4 * 2**20
BACKUP_COUNT = 2
MAX_PAGE_BYTES = 2**20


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
    """A cursor is `inode:offset`, so it survives a rotation. An unknown one starts at the oldest retained byte."""
    with contextlib.ExitStack() as stack:
        files: dict[str, BinaryIO] = {}
        for rotated_path in list_rotated_paths(path):
            with contextlib.suppress(FileNotFoundError):
                file = stack.enter_context(rotated_path.open("rb"))
                files[str(os.fstat(file.fileno()).st_ino)] = file
        if not files:
            return OutputPage(b"", "0:0")
        return _read_last_lines(files, line_count) if cursor is None else _read_after_cursor(files, cursor)


def _read_last_lines(files: dict[str, BinaryIO], line_count: int) -> OutputPage:
    data = b""
    for inode, file in files.items():
        file.seek(max(0, file.seek(0, os.SEEK_END) - MAX_PAGE_BYTES))
        data += file.read(MAX_PAGE_BYTES)
        cursor = f"{inode}:{file.tell()}"
    lines = data[-MAX_PAGE_BYTES:].splitlines(keepends=True)
    return OutputPage(b"".join(lines[max(0, len(lines) - line_count) :]), cursor)


def _read_after_cursor(files: dict[str, BinaryIO], cursor: str) -> OutputPage:
    cursor_inode, _, offset = cursor.partition(":")
    inodes = list(files)
    if cursor_inode in files:
        inodes = inodes[inodes.index(cursor_inode) :]
        file = files[cursor_inode]
        # An offset past the end means that a newer file has reused the inode.
        file.seek(int(offset) if int(offset) <= file.seek(0, os.SEEK_END) else 0)
    for inode in inodes:
        if data := files[inode].read(MAX_PAGE_BYTES):
            break
    if len(data) == MAX_PAGE_BYTES and (line_end := data.rfind(b"\n") + 1):
        files[inode].seek(line_end - len(data), os.SEEK_CUR)
        data = data[:line_end]
    return OutputPage(data, f"{inode}:{files[inode].tell()}")
