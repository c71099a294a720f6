"""The FastAPI application."""

import contextlib
from collections.abc import Callable
from typing import Protocol

from fastapi import Depends, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse
from fastapi.security import HTTPBearer
from starlette.exceptions import HTTPException
from starlette.middleware.cors import CORSMiddleware

from runctl.api.errors import (
    ApiError,
    BadInputError,
    NotFoundError,
    TooLargeError,
    UnavailableError,
    describe_validation_errors,
)
from runctl.api.schemas.base import API_PREFIX, PARTIAL_HEADER, ErrorBody
from runctl.api_server import console_files
from runctl.api_server.alert_log import RefusedAlertMiddleware
from runctl.api_server.context import ApiContext
from runctl.api_server.middleware import RequestGuard, RequestNormalizer, build_error_response
from runctl.api_server.query_check import check_query_parameters
from runctl.api_server.read_queues import ReadQueueMiddleware, ReadQueues
from runctl.api_server.routes import load_route_modules, metrics
from runctl.api_server.token_registry import TokenRegistry
from runctl.etcd.store import StoreUnavailableError

# First path segments that need no token. Only static files that hold no cluster data belong here.
PUBLIC_ROOTS = frozenset({"", "console"})

_ROUTE_MODULES = load_route_modules()


class Service(Protocol):
    async def run(self) -> None: ...


def list_service_types() -> list[Callable[[ApiContext], Service]]:
    return [service_type for module in _ROUTE_MODULES for service_type in getattr(module, "SERVICES", ())]


def create_app(context: ApiContext) -> FastAPI:
    app = FastAPI(
        title="runctl",
        version="1",
        description="Run control. Ticks are decimal strings. Every request needs a bearer token.",
        # In every version of FastAPI, this also omits the HTML documentation, which loads scripts from another host.
        openapi_url=None,
        redirect_slashes=False,
        # HTTPBearer only documents the scheme. RequestGuard enforces it.
        dependencies=[Depends(HTTPBearer(auto_error=False)), Depends(check_query_parameters)],
        responses={"4XX": {"model": ErrorBody}, "5XX": {"model": ErrorBody}},
        exception_handlers={
            RequestValidationError: _handle_invalid_request,
            HTTPException: _handle_http_exception,
            NotFoundError: _handle_not_found,
        },
    )
    app.state.context = context
    app.add_route(f"{API_PREFIX}/openapi.json", _get_openapi_document, include_in_schema=False)
    for module in _ROUTE_MODULES:
        app.include_router(module.router, prefix=API_PREFIX, tags=[module.__name__.rpartition(".")[2]])
    # Prometheus scrapes this path by default.
    app.include_router(metrics.router, include_in_schema=False)
    app.include_router(console_files.router)
    app.add_middleware(ReadQueueMiddleware, queues=context.get_service(ReadQueues))
    app.add_middleware(RequestGuard, tokens=context.get_service(TokenRegistry), public_roots=PUBLIC_ROOTS)
    app.add_middleware(RefusedAlertMiddleware, context=context)
    app.add_middleware(RequestNormalizer)
    # Any origin is safe: there are no cookies, so a page can use only a token that it was given.
    app.add_middleware(
        CORSMiddleware,
        allow_origins=["*"],
        allow_methods=["GET", "HEAD", "POST"],
        allow_headers=["Authorization"],
        expose_headers=[PARTIAL_HEADER],
    )
    return app


async def _get_openapi_document(request: Request) -> Response:
    return JSONResponse(request.app.openapi())


async def _handle_invalid_request(_request: Request, error: RequestValidationError) -> Response:
    # A location starts with "body", "query" or "path".
    causes = [{**cause, "loc": cause["loc"][1:] or cause["loc"]} for cause in error.errors()]
    return build_error_response(BadInputError(describe_validation_errors(causes)))


async def _handle_http_exception(request: Request, exception: HTTPException) -> Response:
    error: ApiError = BadInputError(exception.detail)
    if exception.status_code in (404, 405):
        error = NotFoundError(f"there is no endpoint {request.method} {request.url.path[:200]}")
    elif exception.status_code == TooLargeError.status_code:
        error = TooLargeError(exception.detail)
    return build_error_response(error)


async def _handle_not_found(request: Request, error: NotFoundError) -> Response:
    """Routes look names up in this server's copy of the spec. A client takes status 404 as final."""
    context: ApiContext = request.app.state.context
    generation = context.spec.generation
    with contextlib.suppress(StoreUnavailableError):
        # A command that needs etcd has read it already, and `store recover` must work without it.
        if request.method != "GET" or await context.is_spec_current():
            return build_error_response(error)
    message = f"etcd has not confirmed that generation {generation} is the newest configuration; by that one: {error}"
    return build_error_response(UnavailableError(message))
