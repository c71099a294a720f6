"""Following many slots with one stateless request per batch."""

import asyncio
import contextlib
import time

from fastapi import APIRouter, Response

from runctl.api.errors import UnavailableError
from runctl.api.schemas.data import BINARY_MEDIA_TYPE
from runctl.api.schemas.replicas import FollowRequest
from runctl.api_server.auth import Viewer
from runctl.api_server.blocks_response import BlocksResponse
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.follower_reads import FollowerReads
from runctl.api_server.read_queues import ReadQueues
from runctl.api_server.removed_slots import REMOVED_SLOTS_TIMEOUT_S, resolve_removed_streams
from runctl.followers.following import SavedBatch, has_unlocated_range, iterate_readable_ranges, sort_blocks
from runctl.model.blocks import LogRange, clear_epochs, raise_epochs
from runctl.model.followers import UnreadRanges
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MIN_TICK, to_seconds
from runctl.transport.errors import TransportError

router = APIRouter()
SERVICES = [FollowerReads]

# A live follower that keeps up gets a batch this often.
LIVE_INTERVAL_S = 0.1


@router.post("/follow", response_class=Response, responses={200: {"content": {BINARY_MEDIA_TYPE: {}}}})
async def read_unread_ranges(context: Context, _: Viewer, request: FollowRequest) -> Response:
    """Return parts of many slots' `unread` ranges as blocks: saved ones, or with `live` those in the rings too.

    The body is empty if there is none within `wait_s`.
    """
    spec, stream = context.spec, Stream(request.stream)
    removed = {slot: ranges for slot, ranges in request.unread.items() if slot not in spec.slots_by_id}
    streams = {slot: spec.slots_by_id[slot].resolve_stream(stream) for slot in request.unread.keys() - removed.keys()}
    try:
        if request.live:
            batch = await _read_live_blocks(context, _list_log_ranges(request.unread, streams), removed, request)
        else:
            with contextlib.suppress(TransportError, TimeoutError):
                async with asyncio.timeout(REMOVED_SLOTS_TIMEOUT_S):
                    streams |= await resolve_removed_streams(context, removed, stream)
            batch = await _read_saved_blocks(context, _list_log_ranges(request.unread, streams), request.wait_s)
    except TransportError as error:
        raise UnavailableError(str(error)) from error
    # A server that is cut off from etcd lacks the slots that were added since, or added again.
    may_be_added = any(
        ranges and ranges[-1][1] > spec.departure_ticks.get(slot, MIN_TICK) for slot, ranges in removed.items()
    )
    blocks = [
        raise_epochs(block, request.epochs) if block.slot in request.epochs else clear_epochs(block)
        for block in batch.blocks
    ]
    return BlocksResponse(blocks, batch.is_partial or may_be_added)


def _list_log_ranges(unread: UnreadRanges, streams: dict[SlotId, Stream]) -> list[LogRange]:
    return [LogRange(slot, streams[slot], *part) for slot, parts in unread.items() if slot in streams for part in parts]


async def _read_saved_blocks(context: ApiContext, unread: list[LogRange], wait_s: float) -> SavedBatch:
    reads = context.get_service(FollowerReads)
    if wait_s or not unread:
        logs = await reads.watcher.wait_for_logs(
            unread, lambda logs: any(iterate_readable_ranges(logs, unread)), wait_s
        )
    else:
        logs = await reads.saved.open_logs(unread)
    async with context.get_service(ReadQueues).log_reads.admit_read():
        batch = await reads.batches.read_batch(logs, unread)
    return batch._replace(is_partial=batch.is_partial or has_unlocated_range(logs, unread))


async def _read_live_blocks(
    context: ApiContext, unread: list[LogRange], removed: UnreadRanges, request: FollowRequest
) -> SavedBatch:
    reads = context.get_service(FollowerReads)
    deadline = time.monotonic() + request.wait_s
    newest_tick = max((log_range.start_tick for log_range in unread), default=MIN_TICK)
    lag_s = max(0.0, to_seconds((context.clock.get_present_tick() or newest_tick) - newest_tick))
    delay_s = LIVE_INTERVAL_S - lag_s
    while True:
        await asyncio.sleep(max(0.0, min(delay_s, deadline - time.monotonic())))
        async with context.get_service(ReadQueues).live_reads.admit_read():
            batch = await reads.live.read_batch(unread)
            if removed_blocks := await reads.removed.take_blocks(removed, Stream(request.stream)):
                batch = batch._replace(blocks=sort_blocks([*batch.blocks, *removed_blocks]))
        if batch.blocks or batch.is_partial or time.monotonic() >= deadline:
            return batch
        delay_s = LIVE_INTERVAL_S
