"""The interface to a storage node's directory. Seeded simulation substitutes its own."""

import errno
from collections.abc import Sequence
from typing import NamedTuple, Protocol

from runctl.transport.buffers import get_address

# The alignment of every log write.
BLOCK_SIZE = 4096
# A smaller buffer is not worth aligning, and is copied.
MIN_ALIGNED_BYTES = 2**18
# A file system serializes the writes that extend one file, so each concurrent commit has its own.
MAX_CONCURRENT_COMMITS = 4

Buffer = bytes | memoryview


class NoSpaceError(Exception):
    """A write ran out of space. A prefix of it may be in the file, and earlier writes are unaffected."""


class DiskFailedError(Exception):
    """A write or a sync failed. The disk must not be written again."""


def is_resource_shortage(error: OSError) -> bool:
    """Return whether the process lacked descriptors or memory, which says nothing about the file."""
    return error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class DiskSpan(NamedTuple):
    offset: int
    size: int


class FileSystemSpace(NamedTuple):
    total_bytes: int
    free_bytes: int


class Disk(Protocol):
    """Methods that change the disk raise NoSpaceError or DiskFailedError. The others raise OSError."""

    async def list_files(self) -> dict[str, int]:
        """Return the size of each of the node's own files by name."""

    async def get_space(self) -> FileSystemSpace: ...

    async def read_spans(self, name: str, spans: Sequence[DiskSpan], bypass_cache: bool) -> list[memoryview]:
        """A span that passes the end of the file is returned short."""

    async def append_durably(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write and sync whole blocks, to a new file if `offset` is 0. One file's calls must not overlap."""

    async def sync_file(self, name: str) -> None: ...

    async def write_file(self, name: str, data: bytes) -> None:
        """Replace the file's content, not atomically."""

    async def allocate_file(self, name: str, size: int) -> None:
        """Create a file of zeros whose blocks are allocated."""

    async def rename_file(self, name: str, new_name: str) -> None: ...

    async def delete_file(self, name: str) -> None:
        """Do nothing if the file does not exist."""


def find_misalignment(buffer: memoryview, offset: int) -> int | None:
    """Return the padding after file `offset` with which `buffer` is written without a copy, if there is any."""
    if len(buffer) < MIN_ALIGNED_BYTES or buffer.readonly:
        return None
    return (get_address(buffer) - offset) % BLOCK_SIZE


def round_up_to_block(size: int) -> int:
    return size + -size % BLOCK_SIZE
