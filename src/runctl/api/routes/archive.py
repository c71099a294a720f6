"""Listing and releasing archive files."""

from fastapi import APIRouter
from msgspec.structs import asdict

from runctl.api.auth import Expert, Viewer
from runctl.api.context import Context
from runctl.api.errors import BadInputError
from runctl.api.schemas.archive import FileInfo, ReleaseRequest, ReleaseResult
from runctl.api.schemas.runs import RecordNumber
from runctl.api.search import SearchText, matches_search
from runctl.model.archive import iterate_log_ranges
from runctl.model.health import format_slots
from runctl.model.ticks import to_seconds
from runctl.protocol.archive import FileLocation, FileSelection, GetArchiveFiles, ReleaseArchiveFiles

router = APIRouter()

_LIST_TIMEOUT_S = 5.0
_RELEASE_TIMEOUT_S = 30.0


def _describe_file(location: FileLocation) -> FileInfo:
    file = location.file
    slots = format_slots(item.slot for item in iterate_log_ranges(file.stream, file.ranges))
    return FileInfo.model_validate(asdict(file) | {"slots": slots, "copies": location.copies})


def _matches_file(search: str, file: FileInfo, utc_offset_s: float) -> bool:
    words = [file.name, file.stream, file.sha256, *(copy.server for copy in file.copies)]
    return matches_search(search, to_seconds(file.start_tick) - utc_offset_s, " ".join(words))


@router.get("/files")
async def list_files(
    context: Context,
    _: Viewer,
    run: RecordNumber | None = None,
    dump: RecordNumber | None = None,
    after: str = "",
    limit: RecordNumber | None = None,
    search: SearchText = "",
) -> list[FileInfo]:
    """List one page of the file catalogue, starting after the name `after`. The last page is empty."""
    run_numbers, dump_numbers = (() if number is None else (number,) for number in (run, dump))
    selection = FileSelection((), run_numbers, dump_numbers) if run_numbers or dump_numbers else None
    files: list[FileInfo] = []
    while len(files) < (limit or 1):
        page = await context.controller.call(GetArchiveFiles(selection, after), _LIST_TIMEOUT_S)
        if not page.files:
            break
        files += (
            file for file in map(_describe_file, page.files) if _matches_file(search, file, context.spec.utc_offset_s)
        )
        after = page.files[-1].file.name
    return files[:limit]


@router.post("/files/release")
async def release_files(context: Context, principal: Expert, request: ReleaseRequest) -> ReleaseResult:
    """Delete every copy of the selected files. The run, dump and gap records remain."""
    if not (request.names or request.runs or request.dumps):
        raise BadInputError("give file names, --run N or --dump N")
    selection = FileSelection(tuple(request.names), tuple(request.runs), tuple(request.dumps))
    command = ReleaseArchiveFiles(selection, principal.name, request.reason, request.dry_run)
    reply = await context.controller.call(command, _RELEASE_TIMEOUT_S)
    released_bytes = sum(file.size_bytes for file in reply.released)
    return ReleaseResult(
        released=[file.name for file in reply.released], released_bytes=released_bytes, kept=reply.kept
    )
