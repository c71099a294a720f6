"""The report of uptime and supernova live time."""

import asyncio

from fastapi import APIRouter

from runctl.api.errors import BadInputError
from runctl.api.schemas.base import QueryTick
from runctl.api.schemas.runs import UptimeReport
from runctl.api_server.auth import Viewer
from runctl.api_server.context import Context
from runctl.api_server.live_time import find_pending_tick, read_first_tick, read_segments
from runctl.api_server.run_registry import RunRegistry, read_snapshot
from runctl.model.ticks import MAX_TICK, to_seconds
from runctl.runs.live_time_records import compute_live_time, fill_period
from runctl.runs.uptime import UPTIME_GOAL, compute_uptime

router = APIRouter()

MAX_DEAD_INTERVAL_COUNT = 1000


@router.get("/reports/uptime")
async def report_uptime(
    context: Context, _: Viewer, start_tick: QueryTick | None = None, end_tick: QueryTick = MAX_TICK
) -> UptimeReport:
    """Report uptime and supernova live time, with their causes. The default range is from the first run to the present.

    Before any run, it starts with the first record of live time.
    """
    runs = await context.get_service(RunRegistry).list_runs()
    snapshot = await read_snapshot(context, runs)
    end_tick = min(end_tick, snapshot.present_tick)
    if start_tick is None:
        first_tick = min(run.start_tick for run in runs) if runs else await read_first_tick(context)
        start_tick = min(end_tick, first_tick or end_tick)
    if start_tick > end_tick:
        raise BadInputError(f"start_tick={start_tick} is after end_tick={end_tick}")
    detector, modules = await asyncio.to_thread(compute_uptime, runs, snapshot, context.spec, start_tick, end_tick)
    segments = await read_segments(context, start_tick, end_tick)
    pending_tick = max(start_tick, min(end_tick, find_pending_tick(context, segments, snapshot.present_tick)))
    live_time = await asyncio.to_thread(lambda: compute_live_time(fill_period(segments, start_tick, pending_tick)))
    return UptimeReport.model_validate(
        {
            "start_tick": start_tick,
            "end_tick": end_tick,
            "goal": UPTIME_GOAL,
            "detector": detector,
            "modules": modules,
            "supernova_live_fraction": live_time.live_fraction,
            "supernova_live_s": live_time.live_s,
            "supernova_unwatched_s": live_time.unwatched_s,
            "supernova_pending_s": to_seconds(end_tick - pending_tick),
            "supernova_dead_s": live_time.dead_s,
            "supernova_dead_intervals": live_time.dead_intervals[-MAX_DEAD_INTERVAL_COUNT:],
        }
    )
