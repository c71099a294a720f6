"""Bodies of the file catalogue's endpoints."""

from datetime import datetime

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, JsonTick, NonBlankText, ResponseModel
from runctl.api.schemas.runs import MAX_COMMENT_LENGTH, RecordNumber
from runctl.model.identifiers import Stream

MAX_RELEASE_TARGETS = 5000


class FileCopyInfo(ResponseModel):
    server: str
    path: str
    is_reachable: bool


class OffsiteCopyInfo(ResponseModel):
    location: str
    operator: str
    time: datetime


class FileInfo(ResponseModel):
    name: str
    stream: Stream
    slots: str
    start_tick: JsonTick
    stop_tick: JsonTick
    run_numbers: list[int]
    dump_numbers: list[int]
    size_bytes: int
    sha256: str
    copies: list[FileCopyInfo]
    offsite_copy: OffsiteCopyInfo | None = None
    # The files with which it shares ticks. They are about to be rewritten under new names.
    overlapping_files: list[str] = []


class FilesRequest(CommandRequest):
    """Selects the named files, and all files of the runs and dumps."""

    names: list[str] = Field([], max_length=MAX_RELEASE_TARGETS)
    runs: list[RecordNumber] = Field([], max_length=MAX_RELEASE_TARGETS)
    dumps: list[RecordNumber] = Field([], max_length=MAX_RELEASE_TARGETS)


class MarkCopiedRequest(FilesRequest):
    location: NonBlankText = Field(max_length=MAX_COMMENT_LENGTH)


class MarkCopiedResult(ResponseModel):
    marked: list[str]


class ReleaseRequest(FilesRequest):
    """Without `force`, it is refused if a file lacks a required off-site mark, or a check cannot be made."""

    reason: NonBlankText
    dry_run: bool = False
    force: bool = False


class ReleaseResult(ResponseModel):
    released: list[str]
    released_bytes: int
    # The selected files that were not released, each with the reason.
    kept: dict[str, str]


class DownloadReport(ResponseModel):
    files: list[str]
    size_bytes: int
    # It is less than `size_bytes` by what the output directory already held.
    transferred_bytes: int
