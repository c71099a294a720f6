"""The cluster's status."""

from fastapi import APIRouter, Response

from runctl.api.auth import Viewer
from runctl.api.context import Context
from runctl.api.schemas.base import PARTIAL_HEADER
from runctl.api.schemas.status import ClusterStatus
from runctl.api.status_cache import StatusCache

router = APIRouter()
SERVICES = [StatusCache]


@router.get("/status", response_model=ClusterStatus)
async def get_status(context: Context, _: Viewer) -> Response:
    """Return health and run state. Without an etcd quorum or a controller it still answers, and says so."""
    snapshot = await context.get_service(StatusCache).get_snapshot()
    headers = {PARTIAL_HEADER: "1"} if snapshot.outage else None
    return Response(snapshot.encoded, headers=headers, media_type="application/json")
