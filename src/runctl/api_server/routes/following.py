"""Following many slots with one stateless request per batch."""

from fastapi import APIRouter, Response

from runctl.api.errors import UnavailableError
from runctl.api.schemas.replicas import FollowRequest
from runctl.api_server.auth import Viewer
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.read_queues import ReadQueues
from runctl.archive.following import REPLICA_TIMEOUT_S, SavedTickWatcher, iterate_readable_ranges, read_batch
from runctl.archive.source import DataSource
from runctl.model.blocks import LogRange, encode_blocks
from runctl.model.identifiers import Stream
from runctl.transport.errors import TransportError

router = APIRouter()

_MEDIA_TYPE = "application/octet-stream"


class BatchWatcher(SavedTickWatcher):
    def __init__(self, context: ApiContext) -> None:
        super().__init__(DataSource(context.controller, context.peers))
        self.source.log_reader.failover_timeout_s = REPLICA_TIMEOUT_S


SERVICES = [BatchWatcher]


@router.post("/follow", response_class=Response, responses={200: {"content": {_MEDIA_TYPE: {}}}})
async def read_unread_ranges(context: Context, _: Viewer, request: FollowRequest) -> Response:
    """Return saved parts of many slots' `unread` ranges as blocks. The body is empty if none is within `wait_s`."""
    watcher, slots = context.get_service(BatchWatcher), context.spec.slots_by_id
    unread = [
        LogRange(slot, slots[slot].resolve_stream(Stream(request.stream)), *tick_range)
        for slot in request.unread.keys() & slots.keys()
        for tick_range in request.unread[slot]
    ]
    if request.wait_s or not unread:
        logs = await watcher.wait_for_logs(
            unread, lambda logs: any(iterate_readable_ranges(logs, unread)), request.wait_s
        )
    else:
        try:
            logs = await watcher.source.open_logs(unread)
        except TransportError as error:
            raise UnavailableError(str(error)) from error
    async with context.get_service(ReadQueues).log_reads.admit_read():
        blocks = await read_batch(logs, iterate_readable_ranges(logs, unread))
    return Response(b"".join(encode_blocks(blocks)), media_type=_MEDIA_TYPE)
