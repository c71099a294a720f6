"""Requests to archivers, and to the run controller about the file catalogue.

A new file is staged, catalogued in etcd, and only then published under its final name. The run controller catalogues no
staged file that overlaps another file, except a rewrite of such files, so no crash or link cut archives a tick twice.
"""

from collections.abc import Iterable
from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct

from runctl.model.archive import ArchiveFile, FileRange, OffsiteCopy
from runctl.model.blocks import Block, BlockForm, LogRange
from runctl.model.chunks import Blob
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.ticks import MAX_TICK, Tick
from runctl.protocol.base import Done, Message, Request
from runctl.protocol.storage import Trim


class CopyState(StrEnum):
    # Synced, read back and verified, but not known to be catalogued.
    STAGED = "staged"
    PUBLISHED = "published"
    DAMAGED = "damaged"


class FileCopy(Struct, frozen=True, array_like=True):
    file: ArchiveFile
    state: CopyState
    # If it is set, the copy is DAMAGED only in that it could not be checked. Its content may be intact.
    read_error: str = ""


class FileSource(Struct, frozen=True):
    """The ticks that a rewrite reads from one archive file, and the archivers that hold it."""

    name: str
    addresses: tuple[Address, ...]
    ranges: tuple[FileRange, ...]


class WriteTask(Struct, frozen=True, kw_only=True, tag=True):
    """Write `ranges` to a new file. The archiver leaves out what is unreadable or exceeds `max_bytes`."""

    name: str
    stream: Stream
    ranges: tuple[FileRange, ...]
    run_numbers: tuple[int, ...]
    dump_numbers: tuple[int, ...]
    max_bytes: int
    # If there are any, their ranges tile `ranges`, and the logs are not read.
    sources: tuple[FileSource, ...] = ()


class CopyTask(Struct, frozen=True, tag=True):
    file: ArchiveFile
    source: Address

    @property
    def name(self) -> str:
        return self.file.name

    @property
    def dump_numbers(self) -> tuple[int, ...]:
        return self.file.dump_numbers


class ArchiverReport(Message, kw_only=True):
    # True if `changes` starts a full inventory. None stands for a removed copy.
    is_reset: bool
    changes: dict[str, FileCopy | None]
    has_more_changes: bool
    running_task: WriteTask | CopyTask | None
    # The failure of the most recent task, or "".
    error: str
    # Why the volume fails a small synced write, or "". Its copies may still be readable.
    volume_error: str = ""
    directory: str
    capacity_bytes: int
    used_bytes: int
    free_bytes: int
    # The copies of `verify_names` that have proved intact since the previous report.
    verified_names: list[str] = []


class CheckArchiveVolume(Request[Done]):
    """Refused if the archiver cannot access `files`, `manifests` or its release log. A recovery needs all three."""


class PollArchiver(Request[ArchiverReport], kw_only=True):
    # A new value asks for the full inventory. The run controller changes it after every failed poll.
    session: str
    max_bytes_per_s: float
    disk_capacity_bytes: int | None
    # The longest that the reply waits for the running task to end.
    task_wait_s: float
    # Ignored while another task runs.
    task: WriteTask | CopyTask | None = None
    publish_names: list[str] = []
    delete_names: list[str] = []
    release_names: list[str] = []
    # Those of `release_names` whose release record gets `was_duplicate`.
    duplicate_names: list[str] = []
    # The copies whose name belongs to another file in the catalogue. Each gets the name of `rename_by_content`.
    rename_names: list[str] = []
    # Files that have no intact copy. The archiver may hold the data file of one without its manifest.
    missing_files: list[ArchiveFile] = []
    # The copies to read and check now. It is ignored while the checks of an earlier poll run.
    verify_names: list[str] = []


class FileBytes(Message):
    data: Blob


class ReadArchiveFile(Request[FileBytes]):
    name: str
    offset: int
    max_bytes: int


class ArchivedBlocks(Message):
    # A non-empty prefix of the concatenation of the requested ranges.
    blocks: list[Block]
    checksum: int


class ReadArchivedBlocks(Request[ArchivedBlocks]):
    name: str
    range: LogRange
    max_bytes: int
    # These are read in order after `range`, while the reply is below `max_bytes`.
    next_ranges: list[LogRange] = []
    # `max_bytes` counts the full size.
    form: BlockForm = BlockForm.FULL


class TriggerTicks(Message):
    ticks: list[Tick]
    # The ranges of `decisions` logs that were searched.
    searched_ranges: list[FileRange]


class FindTriggerTicks(Request[TriggerTicks]):
    """Search the receiver's files of the `decisions` stream that overlap the range, for at most `timeout_s`."""

    trigger_id: str
    start_tick: Tick
    end_tick: Tick
    timeout_s: float


class ScrubArchiveFile(Request[Done]):
    """A reader suspects that the receiver's copy is damaged."""

    name: str


class CopyLocation(Struct, frozen=True):
    server: str
    address: Address
    path: str
    is_reachable: bool


class FileLocation(Struct):
    file: ArchiveFile
    copies: list[CopyLocation]
    # Only in a FileLocationList: the files with which it shares ticks, until it has been rewritten.
    overlapping_files: list[str] = []


class FileLocationList(Message):
    files: list[FileLocation]


class TickLocation(Message):
    # None if no stored file holds the tick.
    location: FileLocation | None
    # The first tick of the log, from the requested one on, that a stored file holds; or MAX_TICK.
    next_stored_tick: Tick
    # The first range of the log that ends after the requested tick and was lost with its archive file.
    next_loss: Gap | None = None
    # From this tick on, a trimmed tick without a file or a loss is not known to have been released.
    undecided_tick: Tick = MAX_TICK


class LocateArchivedTick(Request[TickLocation]):
    slot: SlotId
    stream: Stream
    tick: Tick


class FileSelection(Struct, frozen=True):
    """The union of the named files and those of the runs and dumps."""

    names: tuple[str, ...] = ()
    run_numbers: tuple[int, ...] = ()
    dump_numbers: tuple[int, ...] = ()


class GetArchiveFiles(Request[FileLocationList]):
    """One page of stored files in name order. The last page is empty."""

    selection: FileSelection | None = None
    after_name: str = ""


class FilePlan(Struct):
    """The files that a committed command has selected. They replace the request's `selection`."""

    # The request is refused once the command at this etcd key has finished.
    command_key: str
    names: list[str]


class ReleasedFiles(Message):
    released: list[ArchiveFile]
    # Files that were kept, each with the reason.
    kept: dict[str, str]


class ReleaseArchiveFiles(Request[ReleasedFiles]):
    selection: FileSelection
    operator: str
    reason: str
    is_dry_run: bool = False
    # Also release the files that lack a required off-site mark, and those whose loss is not proven.
    is_forced: bool = False
    plan: FilePlan | None = None


class MarkedFiles(Message):
    names: list[str]


class MarkFilesCopied(Request[MarkedFiles]):
    selection: FileSelection
    copy: OffsiteCopy
    is_dry_run: bool = False
    plan: FilePlan | None = None


class FileKey(NamedTuple):
    """The ranges of different logs share a file if they have the same key."""

    stream: Stream
    stop_tick: Tick
    run_numbers: tuple[int, ...]
    dump_numbers: tuple[int, ...]


class PlannedFile(NamedTuple):
    key: FileKey
    ranges: tuple[FileRange, ...]
    estimated_bytes: float


class StreamRanges(Struct, frozen=True, array_like=True, gc=False):
    """The ticks of one file or task."""

    stream: Stream
    ranges: tuple[FileRange, ...]


def list_stream_ranges(holders: Iterable[ArchiveFile | WriteTask]) -> list[StreamRanges]:
    return [StreamRanges(holder.stream, holder.ranges) for holder in holders]


class ArchivePlan(Message, kw_only=True):
    # The files that are due, and whose ranges are final.
    files: list[PlannedFile] = []
    # The logs' new trimmed ticks.
    trims: list[Trim] = []
    backlog_bytes: float = 0.0
    backlog_age_ticks: int = 0
    # The trimmed ticks for which the cell needs a ReportArchivedSkips.
    skip_questions: list[LogRange] = []


class ReportArchivedSkips(Request[Done]):
    """Of the `examined` ticks, the archive has `skipped` as `not_requested` records."""

    examined: list[LogRange]
    skipped: list[LogRange]


class PlanArchive(Request[ArchivePlan], kw_only=True):
    """From the run controller, which holds the catalogue, to the controller of a cell, which holds the logs.

    The lists omit the files that are trimmed as of `trims_revision`.
    """

    trims_revision: int
    directives_revision: int
    # The revision of ARCHIVE_REBUILD, once the lists have the files that an older store had forgotten.
    rebuild_revision: int = 0
    catalogued: list[StreamRanges]
    # Those catalogued files whose ticks may be trimmed.
    protected: list[StreamRanges]
    # In a recovery, the ranges of all release records, verified or not. They explain holes, but replace no data.
    claimed_releases: list[StreamRanges] = []
    # The files that are being written, or that await the catalogue.
    unfinished: list[StreamRanges]
    file_bytes: float
    archiver_count: int


class CheckArchived(Request[Done], kw_only=True):
    """The controller of a cell refuses it if one of its `slots` has saved ticks in the range that no file holds."""

    # For example "run 7".
    label: str
    slots: frozenset[SlotId]
    stream: Stream
    start_tick: Tick
    stop_tick: Tick
    trims_revision: int
    catalogued: list[StreamRanges]


class RestoredLogs(Message):
    trims_revision: int


class RestoreRemovedLogs(Request[RestoredLogs]):
    """Recreate those of the logs of which only the archive knows, such as the ones of removed slots.

    Each is final and trimmed up to its tick. It is sent during a recovery, once the other logs are rebuilt.
    """

    trims: list[Trim]


class UndergroundStatus(Message):
    has_records: bool


class GetUndergroundStatus(Request[UndergroundStatus]):
    """Asks whether the logs have the records from which `file` was written. Those of a new installation do not."""

    file: ArchiveFile
