"""Bodies of the file catalogue's endpoints."""

from pydantic import Field

from runctl.api.schemas.base import JsonTick, NonBlankText, RequestModel, ResponseModel
from runctl.api.schemas.runs import RecordNumber
from runctl.model.identifiers import Stream

MAX_RELEASE_TARGETS = 5000


class FileCopyInfo(ResponseModel):
    server: str
    path: str
    is_reachable: bool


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


class ReleaseRequest(RequestModel):
    names: list[str] = Field([], max_length=MAX_RELEASE_TARGETS)
    runs: list[RecordNumber] = Field([], max_length=MAX_RELEASE_TARGETS)
    dumps: list[RecordNumber] = Field([], max_length=MAX_RELEASE_TARGETS)
    reason: NonBlankText
    dry_run: bool = False


class ReleaseResult(ResponseModel):
    released: list[str]
    released_bytes: int
    # The selected files that were not released, each with the reason.
    kept: dict[str, str]
