"""The trigger records of a run."""

import asyncio
import contextlib
from typing import Annotated

from fastapi import APIRouter, Query, Response

from runctl.api.errors import BadInputError, CommandRefusedError, UnavailableError
from runctl.api.schemas.base import QueryTick
from runctl.api.schemas.data import BINARY_MEDIA_TYPE
from runctl.api.schemas.runs import RecordNumber
from runctl.api.schemas.trigger_records import RecordQuery, TriggerRecordPage
from runctl.api.targets import parse_slots_argument
from runctl.api_server.auth import Viewer
from runctl.api_server.blocks_response import BlocksResponse
from runctl.api_server.context import Context
from runctl.api_server.read_queues import ReadQueues
from runctl.api_server.run_registry import read_numbered_record
from runctl.api_server.trigger_index import TriggerIndex
from runctl.api_server.trigger_listing import MAX_PAGE_DURATION_S, read_record_page
from runctl.archive.source import MAX_LOGS_PER_READ, ReleasedRangeError
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import BlockForm, LogRange
from runctl.model.identifiers import Stream
from runctl.runs.tables import RUNS

router = APIRouter()
SERVICES = [TriggerIndex]

_PAGE_BYTES = 4 * 2**20


@router.get("/runs/{number}/triggers", response_model=TriggerRecordPage)
async def list_trigger_records(
    context: Context, _: Viewer, number: RecordNumber, query: Annotated[RecordQuery, Query()]
) -> Response:
    """List one page of a run's trigger records, in the order of their ticks and IDs."""
    run = await read_numbered_record(context, RUNS, number)
    page = await read_record_page(context.get_service(TriggerIndex).get_run_index(run), query)
    return Response(page.model_dump_json(), media_type="application/json")


@router.get("/runs/{number}/cuts", response_class=Response, responses={200: {"content": {BINARY_MEDIA_TYPE: {}}}})
async def read_cuts(
    context: Context,
    _: Viewer,
    number: RecordNumber,
    slots: str,
    start_tick: QueryTick,
    end_tick: QueryTick,
    resume_tick: QueryTick | None = None,
) -> Response:
    """Return a page of the slots' `triggered` logs, as `GET /data` does, but without empty fragments.

    Ticks that the run does not request, and `pending` ones, are gap blocks, so the page is never empty.
    """
    first_tick, grid_ticks = start_tick if resume_tick is None else resume_tick, context.spec.grid_ticks
    if start_tick % grid_ticks or end_tick % grid_ticks or not start_tick <= first_tick < end_tick:
        raise BadInputError(
            f"expected start_tick <= resume_tick < end_tick, with the first and last on grid_ticks={grid_ticks}, "
            f"but they are {start_tick}, {resume_tick} and {end_tick}"
        )
    slot_ids = parse_slots_argument(slots)[:MAX_LOGS_PER_READ]
    ranges = [LogRange(slot, Stream.TRIGGERED, start_tick, end_tick) for slot in slot_ids]
    ranges[0] = ranges[0]._replace(start_tick=first_tick)
    blocks, byte_count = [], 0
    async with context.get_service(ReadQueues).log_reads.admit_read():
        reader = context.get_service(TriggerIndex).create_reader(await read_numbered_record(context, RUNS, number))
        logs, loop = await reader.open_logs(ranges), asyncio.get_running_loop()
        deadline = loop.time() + MAX_PAGE_DURATION_S
        try:
            async with contextlib.aclosing(reader.iterate_blocks(logs, ranges, BlockForm.ENTRIES)) as iterator:
                async for block in iterator:
                    blocks.append(block)
                    if (byte_count := byte_count + block.size_bytes) >= _PAGE_BYTES or loop.time() > deadline:
                        break
        except ReleasedRangeError as error:
            raise CommandRefusedError(f"{error}; use the off-site copies, or select other records") from error
        except UnreadableRangeError as error:
            raise UnavailableError(f"{error}; check `runctl get storage`, and try again") from error
    return BlocksResponse(blocks)
