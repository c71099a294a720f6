"""Failovers, delays and losses, explained without etcd or a controller."""

import asyncio
import math
import time

from fastapi import APIRouter

from runctl.api.errors import BadInputError
from runctl.api.schemas.base import RequestTime
from runctl.api.schemas.incidents import IncidentReport
from runctl.api_server.auth import Viewer
from runctl.api_server.context import Context
from runctl.api_server.incidents.histories import fetch_histories
from runctl.api_server.incidents.timeline import list_incidents

router = APIRouter()

# An incident that reaches into the range needs the episodes at its start too.
EARLIER_EPISODES_S = 600.0


@router.get("/incidents")
async def report_incidents(
    context: Context, _: Viewer, since: RequestTime | None = None, until: RequestTime | None = None
) -> IncidentReport:
    """Explain the failovers, delays and losses that the running writers remember, and that overlap the range."""
    if since and until and since > until:
        raise BadInputError(f"since={since.isoformat()} is after until={until.isoformat()}")
    spec = context.spec
    max_age_s = time.time() - since.timestamp() + EARLIER_EPISODES_S if since else math.inf
    histories = await fetch_histories(spec, context.peers, max_age_s)
    incidents = await asyncio.to_thread(list_incidents, histories, spec)
    silent_servers = {spec.nodes_by_name[name].server.name for name, history in histories.items() if history is None}
    return IncidentReport(
        incidents=[
            incident
            for incident in incidents
            if (not since or incident.end_time >= since) and (not until or incident.fault_time <= until)
        ],
        unreachable_servers=sorted(silent_servers),
    )
