"""The cluster's status."""

from fastapi import APIRouter, Request, Response
from msgspec.structs import asdict

from runctl.api.schemas.base import PARTIAL_HEADER
from runctl.api.schemas.status import ClusterStatus, StatusSample
from runctl.api_server.auth import Viewer
from runctl.api_server.context import Context
from runctl.api_server.control_commands import fetch_present_tick
from runctl.api_server.history import HistoryQuery, read_history
from runctl.api_server.middleware import READ_COUNT_KEY
from runctl.api_server.status_cache import StatusCache
from runctl.etcd.shift_tables import SAMPLES
from runctl.model.ticks import MIN_TICK, to_seconds

router = APIRouter()
SERVICES = [StatusCache]


@router.get("/status", response_model=ClusterStatus)
async def get_status(context: Context, _: Viewer, request: Request) -> Response:
    """Return health and run state. Without an etcd quorum or a controller it still answers, and says so."""
    snapshot = await context.get_service(StatusCache).get_snapshot(request.scope[READ_COUNT_KEY])
    headers = {PARTIAL_HEADER: "1"} if snapshot.outage else None
    return Response(snapshot.encoded, headers=headers, media_type="application/json")


@router.get("/status/history")
async def list_status_samples(context: Context, _: Viewer, selection: HistoryQuery) -> list[StatusSample]:
    """List the samples of the data rate and the lowest ring headroom, oldest first."""
    samples = await read_history(context.store, SAMPLES, selection)
    present_s = to_seconds(await fetch_present_tick(context) or MIN_TICK) - context.spec.utc_offset_s
    return [StatusSample(age_s=max(0.0, present_s - sample.time), **asdict(sample)) for sample in samples]
