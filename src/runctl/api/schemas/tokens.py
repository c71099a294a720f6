"""Roles and API tokens."""

from datetime import datetime
from enum import StrEnum

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, Name, NormalizedName, ResponseModel


class Role(StrEnum):
    VIEWER = "viewer"
    OPERATOR = "operator"
    EXPERT = "expert"
    # For an alert source, which can send alerts and nothing else.
    ALERT = "alert"

    def includes_role(self, required: "Role") -> bool:
        return self in (required, Role.EXPERT) or (self is Role.OPERATOR and required is not Role.EXPERT)


class Principal(ResponseModel):
    """The caller. `name` is the token's name, which events and run records show as the operator."""

    name: str
    role: Role


class Identity(Principal):
    """`history_position` is what a client appends to a new request ID, after an `@`."""

    history_position: str | None = None


class ReplicaPrincipal(Principal):
    """A replica of a declared process."""

    replica: str
    epoch: int
    # As in `ReplicaClaims`.
    partition: str = Field(default="", exclude=True)


class TokenInfo(Principal):
    created_by: str
    created_time: datetime | None
    revoked_by: str | None
    revoked_time: datetime | None


class CreatedToken(Principal):
    token: str


class CreateTokenRequest(CommandRequest):
    name: Name
    role: Role


class RevokeTokenRequest(CommandRequest):
    name: NormalizedName
