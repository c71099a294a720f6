"""Listing and releasing archive files."""

import time

from fastapi import APIRouter
from msgspec.structs import asdict

from runctl.api.errors import BadInputError
from runctl.api.schemas.archive import (
    FileInfo,
    FilesRequest,
    MarkCopiedRequest,
    MarkCopiedResult,
    ReleaseRequest,
    ReleaseResult,
)
from runctl.api.schemas.runs import RecordNumber
from runctl.api_server.auth import Expert, Operator, Viewer
from runctl.api_server.commands import SLOW_COMMAND_TIMEOUT_S
from runctl.api_server.context import Context
from runctl.api_server.search import SearchText, matches_search
from runctl.model.archive import OffsiteCopy, iterate_log_ranges
from runctl.model.health import format_slots
from runctl.model.ticks import to_seconds
from runctl.protocol.archive import FileLocation, FileSelection, GetArchiveFiles, MarkFilesCopied, ReleaseArchiveFiles

router = APIRouter()

_LIST_TIMEOUT_S = 5.0


def _describe_file(location: FileLocation) -> FileInfo:
    file = location.file
    slots = format_slots(log_range.slot for log_range in iterate_log_ranges(file.stream, file.ranges))
    return FileInfo.model_validate(asdict(file) | {"slots": slots, "copies": location.copies})


def _matches_file(search: str, file: FileInfo, utc_offset_s: float) -> bool:
    words = [file.name, file.stream, file.sha256, *(copy.server for copy in file.copies)]
    words += [file.offsite_copy.location] if file.offsite_copy else []
    return matches_search(search, to_seconds(file.start_tick) - utc_offset_s, " ".join(words))


def _build_selection(request: FilesRequest) -> FileSelection:
    if not (request.names or request.runs or request.dumps):
        raise BadInputError("give file names, --run N or --dump N")
    return FileSelection(tuple(request.names), tuple(request.runs), tuple(request.dumps))


@router.get("/files")
async def list_files(
    context: Context,
    _: Viewer,
    run: RecordNumber | None = None,
    dump: RecordNumber | None = None,
    name: str | None = None,
    after: str = "",
    limit: RecordNumber | None = None,
    search: SearchText = "",
) -> list[FileInfo]:
    """List one page of the file catalogue, starting after the name `after`. The last page is empty."""
    run_numbers, dump_numbers = (() if number is None else (number,) for number in (run, dump))
    names = () if name is None else (name,)
    selection = FileSelection(names, run_numbers, dump_numbers) if names or run_numbers or dump_numbers else None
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


@router.post("/files/mark-copied")
async def mark_files_copied(context: Context, principal: Operator, request: MarkCopiedRequest) -> MarkCopiedResult:
    """Record that the selected files have been copied off site. It replaces an earlier record."""
    command = MarkFilesCopied(_build_selection(request), OffsiteCopy(request.location, principal.name, time.time()))
    return MarkCopiedResult(marked=(await context.controller.call(command, SLOW_COMMAND_TIMEOUT_S)).names)


@router.post("/files/release")
async def release_files(context: Context, principal: Expert, request: ReleaseRequest) -> ReleaseResult:
    """Delete every copy of the selected files. The run, dump and gap records remain."""
    command = ReleaseArchiveFiles(
        _build_selection(request), principal.name, request.reason, request.dry_run, request.force
    )
    reply = await context.controller.call(command, SLOW_COMMAND_TIMEOUT_S)
    released_bytes = sum(file.size_bytes for file in reply.released)
    return ReleaseResult(
        released=[file.name for file in reply.released], released_bytes=released_bytes, kept=reply.kept
    )
