"""Refuses a query parameter that the route would ignore, because a misspelt filter would select everything."""

from collections.abc import Iterator

from fastapi import Request
from fastapi.dependencies.models import Dependant
from pydantic import BaseModel

from runctl.api.errors import BadInputError
from runctl.api.schemas.base import API_PREFIX
from runctl.model.names import describe_unknown_name


async def check_query_parameters(request: Request) -> None:
    if not request.query_params or not request.scope["path"].startswith(API_PREFIX):
        return
    known_names = set(_iterate_parameter_names(request.scope["route"].dependant))
    for name in request.query_params:
        if name not in known_names:
            raise BadInputError(describe_unknown_name("query parameter", name, known_names))
        if len(request.query_params.getlist(name)) > 1:
            raise BadInputError(f"query parameter {name!r} is repeated; give it once")


def _iterate_parameter_names(dependant: Dependant) -> Iterator[str]:
    for parameter in dependant.query_params:
        annotation = parameter.field_info.annotation
        if isinstance(annotation, type) and issubclass(annotation, BaseModel):
            yield from annotation.model_fields
        else:
            yield parameter.alias
    for dependency in dependant.dependencies:
        yield from _iterate_parameter_names(dependency)
