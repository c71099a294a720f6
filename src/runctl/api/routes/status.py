"""The cluster's status."""

from fastapi import APIRouter, Response

from runctl.api.auth import Viewer
from runctl.api.context import Context
from runctl.api.schemas.base import PARTIAL_HEADER
from runctl.api.schemas.status import ClusterStatus, StatusSample
from runctl.api.status_cache import StatusCache

router = APIRouter()
SERVICES = [StatusCache]


@router.get("/status", response_model=ClusterStatus)
async def get_status(context: Context, _: Viewer) -> Response:
    """Return health and run state. Without an etcd quorum or a controller it still answers, and says so."""
    snapshot = await context.get_service(StatusCache).get_snapshot()
    headers = {PARTIAL_HEADER: "1"} if snapshot.outage else None
    return Response(snapshot.encoded, headers=headers, media_type="application/json")


@router.get("/status/history")
async def list_status_samples(context: Context, _: Viewer) -> list[StatusSample]:
    """List this API server's samples of data rate and ring headroom from the last few minutes, oldest first."""
    return context.get_service(StatusCache).list_samples()
