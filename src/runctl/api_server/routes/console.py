"""The parts of the configuration that the shift console needs."""

from fastapi import APIRouter, Response

from runctl.api.schemas.status import ConsoleSettings
from runctl.api_server.auth import Viewer
from runctl.api_server.context import Context

router = APIRouter()


@router.get("/console/settings")
async def get_console_settings(context: Context, _: Viewer, response: Response) -> ConsoleSettings:
    """Return the API servers between which the console fails over, and the settings that its views depend on."""
    context.mark_spec_reply(response)
    spec = context.spec
    return ConsoleSettings(
        endpoints=spec.list_api_endpoints(),
        ring_depth_s=spec.ring_depth_s,
        slot_count=len(spec.slots),
        replica_count=spec.replica_count,
        utc_offset_s=spec.utc_offset_s,
    )
