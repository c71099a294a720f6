"""The endpoint that Prometheus scrapes."""

import asyncio
import contextlib

from fastapi import APIRouter, Response
from fastapi.responses import PlainTextResponse
from msgspec.structs import replace

from runctl.api_server.auth import Viewer
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import fetch_present_tick, get_mirrored_control
from runctl.api_server.live_time import read_recent_segments
from runctl.api_server.loss_cache import LossCache
from runctl.api_server.loss_counters import LossCounters
from runctl.api_server.loss_totals import LossTotals
from runctl.api_server.metrics import MetricSet
from runctl.api_server.run_registry import RunRegistry
from runctl.api_server.slot_statuses import SlotStatusCache
from runctl.api_server.status_cache import StatusCache
from runctl.api_server.triggers.dispatcher import TriggerDispatcher
from runctl.etcd.replica_tables import REPLICA_ALARMS, parse_replica_key
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import CaptureRecord
from runctl.model.processes import format_replica_name
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.protocol.maintenance import GetDisks
from runctl.protocol.processes import GetProcesses
from runctl.protocol.queries import GetServers
from runctl.transport.errors import TransportError

router = APIRouter()
SERVICES = [LossCache]

_MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@router.get("/metrics", response_class=PlainTextResponse)
async def get_metrics(context: Context, _: Viewer) -> Response:
    """Return the whole cluster's metrics. Those that need the active controller or etcd are absent without it."""
    metrics = MetricSet()
    status = (await context.get_service(StatusCache).get_snapshot()).status
    metrics.add_status(status)
    metrics.add_followers(context.spec, status)
    metrics.add_triggers(context.spec, status, context.get_service(TriggerDispatcher).result_counts)
    processes = None
    if status.active_controller:
        with contextlib.suppress(TransportError, StoreUnavailableError):
            metrics.add_servers((await context.controller.call(GetServers())).servers)
            metrics.add_disks((await context.controller.call(GetDisks())).disks)
            processes = (await context.controller.call(GetProcesses())).processes
            metrics.add_processes(context.spec, processes)
            metrics.add_slots(await context.get_service(SlotStatusCache).list_statuses())
    if status.is_store_available:
        with contextlib.suppress(StoreUnavailableError):
            registry = context.get_service(RunRegistry)
            # A settled record has only the losses in the index, so the counter does not fall without a controller.
            runs = [run if run.is_settled else replace(run, is_settled=True) for run in await registry.list_runs()]
            dumps = [replace(dump, is_settled=True) for dump in await registry.list_dumps()]
            records: list[CaptureRecord] = [*runs, *dumps]
            record_totals = zip(records, await context.get_service(LossTotals).count_lost_ticks(records), strict=True)
            metrics.add_losses(await context.get_service(LossCounters).update_counters(record_totals))
            present_tick = await fetch_present_tick(context) or get_mirrored_control(context).last_tick
            metrics.add_live_time(await read_recent_segments(context, present_tick))
            if processes is not None:
                metrics.add_feeds(context.spec, processes, await _read_replica_alarms(context))
    return Response(await asyncio.to_thread(metrics.encode), media_type=_MEDIA_TYPE)


async def _read_replica_alarms(context: ApiContext) -> dict[str, ReplicaAlarm]:
    entries = (await context.store.get_range(REPLICA_ALARMS.prefix, REPLICA_ALARMS.prefix_end)).entries
    return {
        format_replica_name(*parse_replica_key(REPLICA_ALARMS, key)): REPLICA_ALARMS.decode(value)
        for key, value, _ in entries
        if value
    }
