"""Abandoning a command whose outcome is unknown."""

from fastapi import APIRouter

from runctl.api.schemas.requests import AbandonRequest, AbandonResult
from runctl.api_server.auth import Operator
from runctl.api_server.commands import abandon_command
from runctl.api_server.context import Context

router = APIRouter()


@router.post("/requests/abandon")
async def abandon_request(context: Context, principal: Operator, request: AbandonRequest) -> AbandonResult:
    """Refuse the command with this request ID from now on. This undoes nothing that it has done."""
    return AbandonResult(is_abandoned=await abandon_command(context, principal, request.request_id))
