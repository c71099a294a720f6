"""Roles of routes. Every route has one parameter with one of the annotations that this module defines."""

from dataclasses import dataclass
from typing import Annotated

from fastapi import Depends, Request
from fastapi.routing import APIRoute

from runctl.api.errors import ForbiddenError
from runctl.api.schemas.tokens import Principal, Role
from runctl.api_server.error_translation import translate_exception
from runctl.api_server.token_registry import TokenRegistry
from runctl.etcd.store import StoreUnavailableError


@dataclass(frozen=True)
class RoleCheck:
    """The middleware has already authenticated the caller."""

    required_role: Role | None
    confirms_token: bool = False

    async def __call__(self, request: Request) -> Principal:
        principal: Principal = request.user
        if self.required_role:
            check_role(principal, self.required_role)
        if self.confirms_token:
            try:
                await request.app.state.context.get_service(TokenRegistry).confirm_principal(principal)
            except StoreUnavailableError as error:
                raise translate_exception(error, is_command=False) from error
        return principal


def check_role(principal: Principal, required_role: Role) -> None:
    if not principal.role.includes_role(required_role):
        raise ForbiddenError(
            f"token {principal.name!r} has the role '{principal.role}', but this request requires '{required_role}'"
        )


def get_required_role(route: APIRoute) -> Role | None:
    checks = [dependency.call for dependency in route.dependant.dependencies if isinstance(dependency.call, RoleCheck)]
    if len(checks) != 1:
        raise TypeError(f"route {route.path} declares {len(checks)} roles; expected exactly one")
    return checks[0].required_role


AnyRole = Annotated[Principal, Depends(RoleCheck(None))]
Viewer = Annotated[Principal, Depends(RoleCheck(Role.VIEWER))]
Operator = Annotated[Principal, Depends(RoleCheck(Role.OPERATOR))]
Expert = Annotated[Principal, Depends(RoleCheck(Role.EXPERT))]
# An alert source, an operator or an expert.
AlertSource = Annotated[Principal, Depends(RoleCheck(Role.ALERT))]
# For a route that reads secrets from etcd, or writes to it without `commit_command`. etcd must confirm the token.
ConfirmedOperator = Annotated[Principal, Depends(RoleCheck(Role.OPERATOR, confirms_token=True))]
ConfirmedExpert = Annotated[Principal, Depends(RoleCheck(Role.EXPERT, confirms_token=True))]
