"""Reading saved data: verification, export and following.

Every read is one bounded, stateless request. The server holds no queue for a slow client, and a client can continue
at another API server.
"""

import asyncio
import math
from collections.abc import Mapping, Sequence
from typing import Annotated

from fastapi import APIRouter, Query, Response

from runctl.api.errors import BadInputError, CommandRefusedError, NotFoundError, UnavailableError
from runctl.api.schemas.data import (
    BINARY_MEDIA_TYPE,
    DataSelection,
    LogPosition,
    PlannedLog,
    ReadPlan,
    VerificationReport,
)
from runctl.api.schemas.replicas import MAX_EPOCH
from runctl.api.targets import parse_slots_argument
from runctl.api_server.auth import Viewer
from runctl.api_server.blocks_response import BlocksResponse
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.follower_reads import FollowerReads
from runctl.api_server.read_cache import ReadCache
from runctl.api_server.read_plans import build_read_plan
from runctl.api_server.read_queues import ReadQueues
from runctl.api_server.removed_slots import resolve_removed_streams
from runctl.api_server.store_guard import StoreGuard
from runctl.archive.source import (
    MAX_LOGS_PER_READ,
    DataSource,
    FileLocations,
    LostRangeError,
    ReadAhead,
    ReleasedRangeError,
    SavedLog,
)
from runctl.archive.verification import LogVerification, verify_log
from runctl.followers.following import has_unlocated_range
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import Block, LogId, LogRange, build_gap_block, clear_epochs, iterate_records, raise_epochs
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, Stream, StreamName
from runctl.model.names import MAX_SLOT_ID
from runctl.model.ticks import MAX_TICK, Tick, ceil_to_grid, clip_ranges, floor_to_grid, subtract_ranges

router = APIRouter()

_PAGE_BYTES = 4 * 2**20
_VERIFIED_LOG_CONCURRENCY = 12

SelectionQuery = Annotated[DataSelection, Query()]
_TICK_QUERY = Query(ge=0, le=MAX_TICK)


class DataService:
    def __init__(self, context: ApiContext) -> None:
        self.source = DataSource(context.controller, context.peers)
        self.read_cache = ReadCache()


@router.get("/export")
async def plan_export(context: Context, _: Viewer, selection: SelectionQuery) -> ReadPlan:
    """List the logs and ranges of a run or dump. Read them with `GET /slots/{slot}/log`."""
    service = context.get_service(DataService)
    service.read_cache.clear()
    plan, _logs = await build_read_plan(context, service.source, selection)
    return plan


@router.get("/verify")
async def verify_data(context: Context, _: Viewer, selection: SelectionQuery) -> VerificationReport:
    """Read every stored byte of a run or dump, and check its order, completeness and checksums."""
    async with context.get_service(ReadQueues).verifications.admit_read():
        return await _verify_selection(context, selection)


@router.get("/slots/{slot}/position")
async def get_log_position(
    context: Context,
    _: Viewer,
    slot: SlotId,
    stream: StreamName = "reduced",
    tick: Annotated[Tick | None, _TICK_QUERY] = None,
) -> LogPosition:
    """Return a valid `start_tick` for reading the log: the grid point at or before `tick`, or else the saved tick."""
    slot_spec = context.spec.slots_by_id.get(slot)
    removed_streams = await resolve_removed_streams(context, [slot], Stream(stream))
    log_stream = slot_spec.resolve_stream(Stream(stream)) if slot_spec else removed_streams.get(slot, Stream(stream))
    log = await _open_log(context, LogRange(slot, log_stream, MAX_TICK, MAX_TICK))
    start_tick = log.layout.saved_tick if tick is None else floor_to_grid(tick, context.spec.grid_ticks)
    return LogPosition(stream=log_stream, tick=start_tick)


@router.get("/slots/{slot}/log", response_class=Response, responses={200: {"content": {BINARY_MEDIA_TYPE: {}}}})
async def read_log(
    context: Context,
    _: Viewer,
    slot: SlotId,
    start_tick: Annotated[Tick, _TICK_QUERY],
    end_tick: Annotated[Tick, _TICK_QUERY] = MAX_TICK,
    stream: StreamName = "reduced",
    wait_s: Annotated[float, Query(ge=0, le=30)] = 0,
    include_pending: bool = False,
    min_epoch: Annotated[int | None, Query(ge=0, le=MAX_EPOCH)] = None,
) -> Response:
    """Return a saved prefix of the range as blocks. The body is empty if nothing is saved within `wait_s`.

    `start_tick` must be on the grid, or the end of a block that an earlier request returned. With
    `include_pending`, a pending range at `start_tick` that has saved data after it is returned as one `pending` block.
    A follower gives the last epoch that it has received as `min_epoch`, and gets no lower one. Without it,
    a read with `wait_s` or without `end_tick` has epoch 0.
    """
    _check_end_tick(context, end_tick)
    log_range = LogRange(slot, Stream(stream), start_tick, end_tick)
    log = None
    # A slot outside the configuration is refused at once, unless it was removed and has left a log.
    if not wait_s or slot not in context.spec.slots_by_id:
        log = await _open_log(context, log_range)
    if wait_s:
        log = await context.get_service(FollowerReads).watcher.wait_for_data(log_range, wait_s, include_pending)
    blocks = []
    if log:
        async with context.get_service(ReadQueues).log_reads.admit_read():
            blocks = await _read_page({(slot, log_range.stream): log}, [log_range], {}, context.spec.grid_ticks)
    if log and include_pending and not blocks:
        pending = subtract_ranges(clip_ranges(log.layout.pending, start_tick, end_tick), log.unlocated_ranges)
        if pending and pending[0][0] == start_tick:
            blocks = [build_gap_block(slot, log_range.stream, Gap(*pending[0], GapReason.PENDING))]
    is_partial = not blocks and has_unlocated_range({(slot, log_range.stream): log} if log else {}, [log_range])
    if min_epoch is None and (wait_s or end_tick == MAX_TICK):
        return BlocksResponse(list(map(clear_epochs, blocks)), is_partial)
    epochs = {slot: min_epoch or 0}
    return BlocksResponse([raise_epochs(block, epochs) for block in blocks], is_partial)


@router.get("/data", response_class=Response, responses={200: {"content": {BINARY_MEDIA_TYPE: {}}}})
async def read_logs(
    context: Context,
    _: Viewer,
    slots: str,
    start_tick: Annotated[Tick, _TICK_QUERY],
    end_tick: Annotated[Tick, _TICK_QUERY],
    stream: StreamName = "reduced",
    resume_tick: Annotated[Tick | None, _TICK_QUERY] = None,
) -> Response:
    """Return the same range of several slots' logs as blocks, in slot order, up to a page or the first unsaved tick.

    `slots` is in range notation. `resume_tick` replaces `start_tick` for the first slot.
    """
    _check_end_tick(context, end_tick)
    slot_ids = sorted(set(parse_slots_argument(slots)))[:MAX_LOGS_PER_READ]
    ranges = [LogRange(slot, Stream(stream), start_tick, end_tick) for slot in slot_ids]
    if resume_tick is not None:
        ranges[0] = ranges[0]._replace(start_tick=resume_tick)
    async with context.get_service(ReadQueues).log_reads.admit_read():
        blocks = await _read_page_through_cache(context, ranges)
    return BlocksResponse(blocks)


def _check_end_tick(context: ApiContext, end_tick: Tick) -> None:
    if end_tick != MAX_TICK and end_tick % context.spec.grid_ticks:
        raise BadInputError(f"end_tick={end_tick} is not a multiple of grid_ticks={context.spec.grid_ticks}")


async def _verify_selection(context: ApiContext, selection: DataSelection) -> VerificationReport:
    guard = context.get_service(StoreGuard)
    recovery_state = await guard.read_recovery_state()
    plan, logs = await build_read_plan(
        context, context.get_service(DataService).source, selection, has_trigger_streams=True
    )
    locations: FileLocations = {}

    async def verify_logs(planned_logs: list[PlannedLog]) -> list[LogVerification]:
        saved_ranges = {(planned.slot, planned.stream): plan.list_saved_ranges(planned) for planned in planned_logs}
        log_ranges = [LogRange(*log, *ticks) for log in saved_ranges for ticks in saved_ranges[log]]
        read_ahead = ReadAhead(logs, log_ranges, locations)
        results = []
        for log, ranges in saved_ranges.items():
            if ranges:
                # A log that has been read ahead is verified without suspending the task.
                await asyncio.sleep(0)
                await context.get_service(ReadQueues).priority.wait_for_alerts()
                results.append(await verify_log(logs[log], ranges, context.spec.grid_ticks, read_ahead))
        return results

    # An archive file holds consecutive slots of one stream.
    ordered_logs = sorted(plan.logs, key=lambda planned: (planned.stream, planned.slot))
    batch_size = max(1, math.ceil(len(ordered_logs) / _VERIFIED_LOG_CONCURRENCY))
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(verify_logs(ordered_logs[index : index + batch_size]))
            for index in range(0, len(ordered_logs), batch_size)
        ]
    results = [result for task in tasks for result in task.result()]
    # A recovery restores the files and the loss index one after the other, so until it ends they can disagree.
    violations = [violation for result in results for violation in result.violations]
    if violations and (recovery_state.is_in_progress or await guard.read_recovery_state() != recovery_state):
        raise UnavailableError(f"etcd is being recovered, and {violations[0]}; see `runctl status`")
    # A returned file is catalogued before its losses leave the index, and the plan's copy of the index is older still.
    if violations and len(violations) == sum(result.outdated_loss_count for result in results):
        raise UnavailableError(f"a returned archive file is cancelling a loss, and {violations[0]}; try again")
    report = VerificationReport(pending_ticks=plan.count_pending_ticks(), is_final=plan.is_final)
    for result in results:
        report.add_report(VerificationReport.model_validate(result))
    return report


async def _open_log(context: ApiContext, log_range: LogRange) -> SavedLog:
    return (await _open_logs(context, [log_range]))[log_range.slot, log_range.stream]


async def _open_logs(context: ApiContext, ranges: Sequence[LogRange]) -> dict[LogId, SavedLog]:
    is_valid = all(0 <= log_range.slot <= MAX_SLOT_ID for log_range in ranges)
    # Only a follower reads without an end.
    is_followed = all(log_range.end_tick == MAX_TICK for log_range in ranges)
    source = context.get_service(FollowerReads).saved if is_followed else context.get_service(DataService).source
    logs = await source.open_logs(ranges) if is_valid else {}
    for slot, stream, _, _ in ranges:
        if (slot, stream) not in logs:
            raise NotFoundError(f"slot {slot} has no {stream} log; `runctl get slots` lists the slots")
    return logs


async def _read_page_through_cache(context: ApiContext, ranges: Sequence[LogRange]) -> list[Block]:
    cache = context.get_service(DataService).read_cache
    if cached_ranges := cache.list_archived_prefix(ranges):
        logs = {(slot, stream): cache.logs[slot, stream] for slot, stream, _, _ in cached_ranges}
        blocks = await _read_page(logs, cached_ranges, cache.locations, context.spec.grid_ticks)
        # The reason of a gap depends on the loss index, which can change after a trim.
        if all(block.gap_reason is None for block in blocks):
            return blocks
    logs = await _open_logs(context, ranges)
    cache.add_logs(logs)
    return await _read_page(logs, ranges, cache.locations, context.spec.grid_ticks)


async def _read_page(
    logs: Mapping[LogId, SavedLog], ranges: Sequence[LogRange], locations: FileLocations, grid_ticks: int
) -> list[Block]:
    """Return a saved prefix of the concatenation of `ranges`."""
    blocks: list[Block] = []
    byte_count = 0
    read_ahead = ReadAhead(logs, ranges, locations)
    try:
        for slot, stream, start_tick, end_tick in ranges:
            log = logs[slot, stream]
            readable_tick = min(end_tick, log.layout.find_readable_end(start_tick))
            while start_tick < readable_tick:
                if byte_count >= _PAGE_BYTES and (slot, stream, start_tick, readable_tick) not in read_ahead.blocks:
                    return blocks
                try:
                    new_blocks = await log.read_blocks(start_tick, readable_tick, read_ahead)
                except LostRangeError as error:
                    new_blocks = [error.block]
                blocks += new_blocks
                byte_count += sum(block.size_bytes for block in new_blocks)
                start_tick = blocks[-1].end_tick
            if start_tick < end_tick:
                break
    except UnreadableRangeError as error:
        if blocks:
            return blocks
        if isinstance(error, ReleasedRangeError):
            raise CommandRefusedError(f"{error}; use the off-site copies, or select another range") from error
        await _check_fragment_boundary(logs, LogRange(slot, stream, start_tick, end_tick), grid_ticks)
        raise UnavailableError(f"{error}; check `runctl get storage`, and try again") from error
    return blocks


async def _check_fragment_boundary(logs: Mapping[LogId, SavedLog], log_range: LogRange, grid_ticks: int) -> None:
    """Raise BadInputError if `log_range` is unreadable because it starts inside a fragment."""
    tick, position = log_range.start_tick, floor_to_grid(log_range.start_tick, grid_ticks)
    interval = log_range._replace(end_tick=ceil_to_grid(tick, grid_ticks))
    # With a grid of one tick, a failure of these reads is not examined again.
    while position < tick and (blocks := await _read_page(logs, [interval._replace(start_tick=position)], {}, 1)):
        for record in (record for block in blocks if not block.gap_reason for record in iterate_records(block)):
            if record.start_tick < tick < record.end_tick:
                raise BadInputError(
                    f"start_tick={tick} is inside the fragment that starts at tick {record.start_tick}; "
                    f"use a multiple of grid_ticks={grid_ticks}, or the end of a block"
                )
        position = blocks[-1].end_tick
