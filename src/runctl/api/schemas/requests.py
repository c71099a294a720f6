"""Abandoning a command whose outcome is unknown."""

from pydantic import Field

from runctl.api.schemas.base import RequestModel, ResponseModel
from runctl.model.history import MAX_SUFFIX_LENGTH


class AbandonRequest(RequestModel):
    """`request_id` is that of the command to abandon."""

    request_id: str = Field(min_length=1, max_length=200 + MAX_SUFFIX_LENGTH)


class AbandonResult(ResponseModel):
    """`is_abandoned` is false if the command was decided or begun. Repeating the command then returns its result."""

    is_abandoned: bool
