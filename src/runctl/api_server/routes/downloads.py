"""Downloading archive files, whole or by byte range."""

import re
from collections.abc import AsyncIterator
from http import HTTPStatus
from typing import Annotated

from fastapi import APIRouter, Header, Query, Request, Response
from fastapi.responses import JSONResponse, StreamingResponse

from runctl.api.errors import BadInputError, CommandRefusedError, NotFoundError, UnavailableError
from runctl.api.schemas.base import NormalizedName
from runctl.api.schemas.data import BINARY_MEDIA_TYPE
from runctl.api_server.auth import Viewer
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.preconditions import evaluate_preconditions, is_range_applicable
from runctl.api_server.read_queues import ReadQueues
from runctl.archive.source import QUERY_TIMEOUT_S, READ_BYTES
from runctl.log.reader import CONNECT_TIMEOUT_S, READ_TIMEOUT_S
from runctl.protocol.archive import CopyLocation, FileSelection, GetArchiveFiles, ReadArchiveFile
from runctl.transport.errors import TransportError

router = APIRouter()

_RANGE_PATTERN = re.compile(r"bytes=(?:([0-9]{1,19})-([0-9]{0,19})|-([0-9]{1,19}))")


@router.get("/files/{name}/content", response_class=Response, responses={200: {"content": {BINARY_MEDIA_TYPE: {}}}})
async def download_file(
    context: Context,
    _: Viewer,
    request: Request,
    name: str,
    offset: Annotated[int, Query(ge=0)] = 0,
    length: Annotated[int | None, Query(ge=1)] = None,
    server: NormalizedName | None = None,
    range_header: Annotated[str, Header(alias="Range")] = "",
) -> Response:
    """Return an archive file, or the bytes that `offset` and `length` or a Range header select.

    The ETag is the SHA-256 of the whole file, and If-Match, If-None-Match and If-Range compare it.
    `server` names the copy to try first.
    """
    locations = (await context.controller.call(GetArchiveFiles(FileSelection((name,))), QUERY_TIMEOUT_S)).files
    if not locations:
        raise NotFoundError(f"{name} has been released or withdrawn; see `runctl get files`")
    file = locations[0].file
    copies = sorted(locations[0].copies, key=lambda copy: (not copy.is_reachable, copy.server != server))
    etag = f'"{file.sha256}"'
    headers = {"Accept-Ranges": "bytes", "ETag": etag}
    request_headers = {key: ", ".join(request.headers.getlist(key)) for key in request.headers}
    match evaluate_preconditions(request_headers, etag):
        case HTTPStatus.PRECONDITION_FAILED as status:
            message = f"If-Match does not name the ETag {etag} of {name}; download the whole file again"
            return JSONResponse({"error": CommandRefusedError.kind, "message": message}, status)
        case HTTPStatus.NOT_MODIFIED as status:
            return Response(status_code=status, headers=headers)
    byte_range = _parse_range_header(
        range_header if is_range_applicable(request_headers, etag) else "", file.size_bytes
    )
    start, end = byte_range or (offset, offset + (length or file.size_bytes))
    end = min(end, file.size_bytes)
    if start >= end and byte_range:
        return Response(status_code=416, headers={"Content-Range": f"bytes */{file.size_bytes}"})
    if start >= end:
        raise BadInputError(f"offset={offset} is not below size_bytes={file.size_bytes} of {name}")
    if byte_range:
        headers["Content-Range"] = f"bytes {start}-{end - 1}/{file.size_bytes}"
    headers["Content-Length"] = str(end - start)
    # A failure of this read is still an error response. A later one can only close the connection.
    first_part = await _read_any_copy(context, copies, name, start, end)

    async def iterate_parts() -> AsyncIterator[bytes]:
        yield first_part
        for position in range(start + READ_BYTES, end, READ_BYTES):
            yield await _read_any_copy(context, copies, name, position, end)

    return StreamingResponse(iterate_parts(), 206 if byte_range else 200, headers, BINARY_MEDIA_TYPE)


def _parse_range_header(header: str, size_bytes: int) -> tuple[int, int] | None:
    """Return a half-open byte range. HTTP lets a server ignore any other form, such as a list of ranges."""
    match = _RANGE_PATTERN.fullmatch(header)
    if match is None:
        return None
    first, last, suffix_length = match.groups()
    if suffix_length:
        return max(0, size_bytes - int(suffix_length)), size_bytes
    return int(first), int(last) + 1 if last else size_bytes


async def _read_any_copy(context: ApiContext, copies: list[CopyLocation], name: str, start: int, end: int) -> bytes:
    """Return the first READ_BYTES of [start, end). A copy that fails moves to the end of `copies`."""
    request = ReadArchiveFile(name, start, min(READ_BYTES, end - start))
    failures = []
    async with context.get_service(ReadQueues).log_reads.admit_read():
        for copy in list(copies):
            try:
                connection = await context.peers.connect(copy.address, CONNECT_TIMEOUT_S)
                reply = await connection.call(request, READ_TIMEOUT_S)
                if len(reply.data) == request.max_bytes:
                    return bytes(reply.data.view)
                failures.append(f"{copy.server}: the copy is truncated")
            except TransportError as error:
                failures.append(f"{copy.server}: {error}")
            copies.append(copies.pop(0))
    causes = "; ".join(failures) or "no archiver has reported an intact copy"
    raise UnavailableError(f"no copy of {name} returned offset={start} ({causes}); check `runctl get storage`")
