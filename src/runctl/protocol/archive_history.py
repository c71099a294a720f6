"""Requests with which the run controller reads from an archiver what an older store has forgotten."""

from runctl.model.archive import ArchiveFile
from runctl.model.gaps import LogGap
from runctl.protocol.base import Done, Message, Request


class ReleaseLogPage(Message):
    files: list[ArchiveFile]
    # Only in the last page: the files of which the archiver has a manifest, but no data file.
    vanished_files: tuple[ArchiveFile, ...] = ()
    # The indexes in `files` of the records that have no checksum.
    unchecked_indexes: frozenset[int] = frozenset()


class ReadReleaseLog(Request[ReleaseLogPage]):
    """The pages must be read in order from 0. The last one is empty."""

    start_index: int


class ExtendReleaseLog(Request[Done]):
    """Durably append those of `files` that the log lacks."""

    files: list[ArchiveFile]


class FileLosses(Message):
    losses: list[LogGap]


class ReadFileLosses(Request[FileLosses]):
    name: str
    # Whether the copy must first pass a check of its SHA-256, which reads all of it.
    needs_check: bool = False
