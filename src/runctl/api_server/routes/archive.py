"""Listing and releasing archive files."""

import time

from fastapi import APIRouter
from msgspec.structs import asdict, replace

from runctl.api.errors import BadInputError
from runctl.api.schemas.archive import (
    FileInfo,
    FilesRequest,
    MarkCopiedRequest,
    MarkCopiedResult,
    ReleaseRequest,
    ReleaseResult,
)
from runctl.api.schemas.base import ResponseModel
from runctl.api.schemas.runs import RecordNumber
from runctl.api_server.auth import Expert, Operator, Viewer
from runctl.api_server.commands import (
    SLOW_COMMAND_TIMEOUT_S,
    Decision,
    build_command_key,
    commit_command,
    complete_command,
)
from runctl.api_server.context import Context
from runctl.api_server.search import SearchText, matches_search
from runctl.model.archive import OffsiteCopy, iterate_log_ranges
from runctl.model.health import format_slots
from runctl.model.ticks import to_seconds
from runctl.protocol.archive import (
    FileLocation,
    FilePlan,
    FileSelection,
    GetArchiveFiles,
    MarkFilesCopied,
    ReleaseArchiveFiles,
)

router = APIRouter()

_LIST_TIMEOUT_S = 5.0


class _MarkPlan(ResponseModel):
    names: list[str]
    time: float


class _ReleasePlan(ResponseModel):
    """The files are fixed when the command is committed, so a later attempt releases no others."""

    size_bytes_by_name: dict[str, int]
    kept: dict[str, str]

    def build_result(self, newly_kept: dict[str, str]) -> ReleaseResult:
        sizes = {name: size for name, size in self.size_bytes_by_name.items() if name not in newly_kept}
        return ReleaseResult(released=list(sizes), released_bytes=sum(sizes.values()), kept=self.kept | newly_kept)


def _describe_file(location: FileLocation) -> FileInfo:
    file = location.file
    slots = format_slots(log_range.slot for log_range in iterate_log_ranges(file.stream, file.ranges))
    return FileInfo.model_validate(
        asdict(file) | {"slots": slots, "copies": location.copies, "overlapping_files": location.overlapping_files}
    )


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
    require_archived: bool = False,
) -> list[FileInfo]:
    """List one page of the file catalogue, starting after the name `after`. The last page is empty."""
    run_numbers, dump_numbers = (() if number is None else (number,) for number in (run, dump))
    names = () if name is None else (name,)
    selection = FileSelection(names, run_numbers, dump_numbers) if names or run_numbers or dump_numbers else None
    if selection and require_archived and not after:
        # A dry run changes nothing, and is refused if files will still be added to the run or dump.
        await context.controller.call(
            MarkFilesCopied(selection, OffsiteCopy("", "", 0.0), is_dry_run=True), _LIST_TIMEOUT_S
        )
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
    selection = _build_selection(request)

    def build_message(mark_time: float) -> MarkFilesCopied:
        return MarkFilesCopied(selection, OffsiteCopy(request.location, principal.name, mark_time))

    async def decide_marks() -> Decision[_MarkPlan]:
        message = replace(build_message(time.time()), is_dry_run=True)
        reply = await context.controller.call(message, SLOW_COMMAND_TIMEOUT_S)
        return Decision(_MarkPlan(names=reply.names, time=message.copy.time), is_delegated=True)

    plan = await commit_command(context, principal, "files_copied", request, _MarkPlan, decide_marks)

    async def send_marks() -> MarkCopiedResult:
        message = replace(build_message(plan.time), plan=FilePlan(build_command_key(request), plan.names))
        return MarkCopiedResult(marked=(await context.controller.call(message, SLOW_COMMAND_TIMEOUT_S)).names)

    return await complete_command(context, request, MarkCopiedResult, send_marks)


@router.post("/files/release")
async def release_files(context: Context, principal: Expert, request: ReleaseRequest) -> ReleaseResult:
    """Delete every copy of the selected files. The run, dump and gap records remain."""
    message = ReleaseArchiveFiles(_build_selection(request), principal.name, request.reason, is_forced=request.force)

    async def decide_release() -> Decision[_ReleasePlan]:
        reply = await context.controller.call(replace(message, is_dry_run=True), SLOW_COMMAND_TIMEOUT_S)
        sizes = {file.name: file.size_bytes for file in reply.released}
        return Decision(_ReleasePlan(size_bytes_by_name=sizes, kept=reply.kept), is_delegated=True)

    if request.dry_run:
        return (await decide_release()).response.build_result({})
    plan = await commit_command(context, principal, "files_released", request, _ReleasePlan, decide_release)

    async def send_release() -> ReleaseResult:
        file_plan = FilePlan(build_command_key(request), list(plan.size_bytes_by_name))
        reply = await context.controller.call(replace(message, plan=file_plan), SLOW_COMMAND_TIMEOUT_S)
        return plan.build_result(reply.kept)

    return await complete_command(context, request, ReleaseResult, send_release)
