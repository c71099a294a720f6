"""The endpoint that Prometheus scrapes."""

import asyncio
import contextlib

from fastapi import APIRouter, Response
from fastapi.responses import PlainTextResponse

from runctl.api.auth import Viewer
from runctl.api.context import Context
from runctl.api.metrics import MetricSet
from runctl.api.status_cache import StatusCache
from runctl.protocol.maintenance import GetDisks
from runctl.protocol.queries import GetServers, GetSlots
from runctl.transport.errors import TransportError

router = APIRouter()

_MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@router.get("/metrics", response_class=PlainTextResponse)
async def get_metrics(context: Context, _: Viewer) -> Response:
    """Return the whole cluster's metrics. Those that need the active controller are absent without one."""
    metrics = MetricSet()
    status = (await context.get_service(StatusCache).get_snapshot()).status
    metrics.add_status(status)
    if status.active_controller:
        with contextlib.suppress(TransportError):
            metrics.add_servers((await context.controller.call(GetServers())).servers)
            metrics.add_disks((await context.controller.call(GetDisks())).disks)
            metrics.add_slots((await context.controller.call(GetSlots())).slots)
    return Response(await asyncio.to_thread(metrics.encode), media_type=_MEDIA_TYPE)
