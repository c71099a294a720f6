"""Reading saved data: verification, export and following.

Every read is one bounded, stateless request. The server holds no queue for a slow client, and a client can continue
at another API server.
"""

import asyncio
from typing import Annotated

from fastapi import APIRouter, Query, Response

from runctl.api.auth import Viewer
from runctl.api.context import ApiContext, Context
from runctl.api.errors import BadInputError, CommandRefusedError, NotFoundError, UnavailableError
from runctl.api.read_plans import build_read_plan
from runctl.api.read_queues import ReadQueues
from runctl.api.schemas.data import DataSelection, LogPosition, PlannedLog, ReadPlan, VerificationReport
from runctl.archive.following import SavedTickWatcher
from runctl.archive.source import DataSource, LostRangeError, ReleasedRangeError, SavedLog
from runctl.archive.verification import LogVerification, verify_log
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import Block, LogRange, build_gap_block, encode_blocks
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, Stream, StreamName
from runctl.model.names import MAX_SLOT_ID
from runctl.model.ticks import MAX_TICK, Tick, clip_ranges, floor_to_grid

router = APIRouter()

_PAGE_BYTES = 4 * 2**20
_VERIFIED_LOG_CONCURRENCY = 12
_BINARY_MEDIA_TYPE = "application/octet-stream"

SelectionQuery = Annotated[DataSelection, Query()]
_TICK_QUERY = Query(ge=0, le=MAX_TICK)


class DataService(SavedTickWatcher):
    def __init__(self, context: ApiContext) -> None:
        super().__init__(DataSource(context.controller, context.peers))


SERVICES = [DataService]


@router.get("/export")
async def plan_export(context: Context, _: Viewer, selection: SelectionQuery) -> ReadPlan:
    """List the logs and ranges of a run or dump. Read them with `GET /slots/{slot}/log`."""
    plan, _logs = await build_read_plan(context, context.get_service(DataService).source, selection)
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
    log_stream = slot_spec.resolve_stream(Stream(stream)) if slot_spec else Stream(stream)
    log = await _open_log(context, LogRange(slot, log_stream, MAX_TICK, MAX_TICK))
    start_tick = log.layout.saved_tick if tick is None else floor_to_grid(tick, context.spec.grid_ticks)
    return LogPosition(stream=log_stream, tick=start_tick)


@router.get("/slots/{slot}/log", response_class=Response, responses={200: {"content": {_BINARY_MEDIA_TYPE: {}}}})
async def read_log(
    context: Context,
    _: Viewer,
    slot: SlotId,
    start_tick: Annotated[Tick, _TICK_QUERY],
    end_tick: Annotated[Tick, _TICK_QUERY] = MAX_TICK,
    stream: StreamName = "reduced",
    wait_s: Annotated[float, Query(ge=0, le=30)] = 0,
    include_pending: bool = False,
) -> Response:
    """Return a saved prefix of the range as blocks. The body is empty if nothing is saved within `wait_s`.

    `start_tick` must be on the grid, or the end of a block that an earlier request returned. With
    `include_pending`, a pending range at `start_tick` that has saved data after it is returned as one `pending` block.
    """
    if end_tick != MAX_TICK and end_tick % context.spec.grid_ticks:
        raise BadInputError(f"end_tick={end_tick} is not a multiple of grid_ticks={context.spec.grid_ticks}")
    log_range = LogRange(slot, Stream(stream), start_tick, end_tick)
    if wait_s and slot in context.spec.slots_by_id:
        log = await context.get_service(DataService).wait_for_data(log_range, wait_s, include_pending)
    else:
        log = await _open_log(context, log_range)
    blocks = []
    if log:
        async with context.get_service(ReadQueues).log_reads.admit_read():
            blocks = await _read_page(log, start_tick, min(end_tick, log.layout.find_readable_end(start_tick)))
    if log and include_pending and not blocks:
        pending = clip_ranges(log.layout.pending, start_tick, end_tick)[:1]
        blocks = [build_gap_block(slot, log_range.stream, Gap(*ticks, GapReason.PENDING)) for ticks in pending]
    return Response(b"".join(encode_blocks(blocks)), media_type=_BINARY_MEDIA_TYPE)


async def _verify_selection(context: ApiContext, selection: DataSelection) -> VerificationReport:
    plan, logs = await build_read_plan(context, context.get_service(DataService).source, selection)
    semaphore = asyncio.Semaphore(_VERIFIED_LOG_CONCURRENCY)

    async def verify_planned_log(planned: PlannedLog) -> LogVerification:
        saved_ranges = plan.list_saved_ranges(planned)
        if not saved_ranges:
            return LogVerification()
        async with semaphore:
            await context.get_service(ReadQueues).priority.wait_for_alerts()
            return await verify_log(logs[planned.slot, planned.stream], saved_ranges, context.spec.grid_ticks)

    # Neighbouring logs are in one archive file, so concurrent reads are taken far apart, from different archivers.
    stride = max(1, len(plan.logs) // _VERIFIED_LOG_CONCURRENCY)
    interleaved_logs = [planned for offset in range(stride) for planned in plan.logs[offset::stride]]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(verify_planned_log(planned)) for planned in interleaved_logs]
    report = VerificationReport(pending_ticks=plan.count_pending_ticks())
    for task in tasks:
        report.add_report(VerificationReport.model_validate(task.result()))
    return report


async def _open_log(context: ApiContext, log_range: LogRange) -> SavedLog:
    slot, stream, _, _ = log_range
    logs = await context.get_service(DataService).source.open_logs([log_range]) if 0 <= slot <= MAX_SLOT_ID else {}
    if (slot, stream) not in logs:
        raise NotFoundError(f"slot {slot} has no {stream} log; `runctl get slots` lists the slots")
    return logs[slot, stream]


async def _read_page(log: SavedLog, start_tick: Tick, end_tick: Tick) -> list[Block]:
    blocks: list[Block] = []
    try:
        while start_tick < end_tick and sum(block.size_bytes for block in blocks) < _PAGE_BYTES:
            try:
                blocks += await log.read_blocks(start_tick, end_tick)
            except LostRangeError as error:
                blocks.append(error.block)
            start_tick = blocks[-1].end_tick
    except UnreadableRangeError as error:
        if blocks:
            return blocks
        if isinstance(error, ReleasedRangeError):
            raise CommandRefusedError(f"{error}; use the off-site copies, or select another range") from error
        raise UnavailableError(f"{error}; check `runctl get storage`, and try again") from error
    return blocks
