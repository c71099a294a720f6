"""The records of alerts that start no dump."""

import logging

from runctl.api.commands import Decision, commit_command
from runctl.api.context import ApiContext
from runctl.api.errors import ApiError
from runctl.api.schemas.base import CommandRequest, ResponseModel
from runctl.api.schemas.tokens import Principal

logger = logging.getLogger(__name__)


async def log_ignored_alert(context: ApiContext, principal: Principal, request_id: str, message: str) -> None:
    """Record one event for `request_id`, however many API servers receive the request."""

    async def decide_event() -> Decision[ResponseModel]:
        return Decision(ResponseModel(), message)

    try:
        request = CommandRequest(request_id=f"alert_ignored/{request_id}")
        await commit_command(context, principal, "alert_ignored", request, ResponseModel, decide_event)
    except ApiError as error:
        logger.warning("%s; the event was not recorded: %s", message, error)
