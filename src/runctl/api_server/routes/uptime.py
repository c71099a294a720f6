"""The report of uptime and supernova live time."""

import asyncio
from functools import partial

from fastapi import APIRouter

from runctl.api.errors import BadInputError
from runctl.api.schemas.base import QueryTick
from runctl.api.schemas.runs import UptimeReport
from runctl.api_server.auth import Viewer
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.live_time import find_pending_tick, read_first_tick, read_segments
from runctl.api_server.run_registry import RunRegistry, read_snapshot
from runctl.api_server.threads import consume_in_thread
from runctl.etcd.shift_tables import CONFIGS, SlotCountChange
from runctl.etcd.store import LIST_TIMEOUT_S
from runctl.model.formatting import format_tick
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

    Before any run, it starts with the first record of live time. No period starts before the earlier of the two.
    """
    runs = await context.get_service(RunRegistry).list_runs()
    snapshot = await read_snapshot(context, runs)
    end_tick = min(end_tick, snapshot.present_tick)
    first_run_tick = min((run.start_tick for run in runs), default=None)
    first_tick = min(filter(None, (first_run_tick, await read_first_tick(context))), default=None)
    if start_tick is None:
        start_tick = min(end_tick, first_run_tick or first_tick or end_tick)
    elif first_tick is not None and start_tick < min(first_tick, end_tick):
        if end_tick < first_tick:
            first_time = format_tick(first_tick, context.spec.utc_offset_s)
            raise BadInputError(f"the cluster's records begin at {first_time}, after end_tick={end_tick}")
        start_tick = first_tick
    if start_tick > end_tick:
        raise BadInputError(f"start_tick={start_tick} is after end_tick={end_tick}")
    changes = await _read_slot_count_changes(context)
    detector, modules = await consume_in_thread(
        partial(
            compute_uptime,
            snapshot=snapshot,
            spec=context.spec,
            start_tick=start_tick,
            end_tick=end_tick,
            changes=changes,
        ),
        runs,
    )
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


async def _read_slot_count_changes(context: ApiContext) -> list[SlotCountChange]:
    entries, _ = await context.store.get_range(CONFIGS.prefix, CONFIGS.prefix_end, timeout_s=LIST_TIMEOUT_S)
    return [change for entry in entries if entry.value and (change := CONFIGS.decode(entry.value).slot_count_change)]
