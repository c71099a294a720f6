"""Abandoning a command whose outcome is unknown."""

from fastapi import APIRouter

from runctl.api.auth import Operator
from runctl.api.commands import abandon_command
from runctl.api.context import Context
from runctl.api.schemas.requests import AbandonRequest, AbandonResult

router = APIRouter()


@router.post("/requests/abandon")
async def abandon_request(context: Context, _: Operator, request: AbandonRequest) -> AbandonResult:
    """Refuse the command with this request ID from now on, unless it has a result already."""
    return AbandonResult(is_abandoned=await abandon_command(context, request.request_id))
