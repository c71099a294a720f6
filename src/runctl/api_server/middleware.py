"""What every request passes: authentication, the body size limit, and the translation of exceptions."""

import asyncio
from collections.abc import Collection

from starlette.datastructures import Headers, MutableHeaders
from starlette.exceptions import HTTPException
from starlette.responses import JSONResponse
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from runctl.api import errors
from runctl.api.schemas.base import API_PREFIX
from runctl.api.schemas.store import MAX_RESTORED_BYTES
from runctl.api_server.error_translation import translate_exception
from runctl.api_server.read_queues import ALERT_PATHS
from runctl.api_server.token_registry import TokenRegistry
from runctl.config.errors import MAX_CONFIG_BYTES

MAX_BODY_BYTES = 2**20
# In the scope of a request: `RevocationCheck.started_count` at its arrival.
READ_COUNT_KEY = "runctl.read_count"
# JSON escaping at most doubles an ordinary file.
_MAX_BODY_BYTES_BY_PATH = {
    f"{API_PREFIX}/config": 2 * MAX_CONFIG_BYTES,
    f"{API_PREFIX}/store/restore": 2 * MAX_RESTORED_BYTES,
}
_TRIGGER_PATH = f"{API_PREFIX}/triggers"
# The longest that a replica's trigger waits for etcd to confirm its epoch.
_TRIGGER_LOOKUP_WAIT_S = 0.03
# An alert or a trigger waits for these, or for the client's probe. They return nothing that was recorded.
_UNDELAYED_PATHS = ALERT_PATHS | {_TRIGGER_PATH, f"{API_PREFIX}/clock", f"{API_PREFIX}/identity"}


class RequestNormalizer:
    """Makes HEAD and Content-Type work alike on every route, and with every release of FastAPI."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_head(message: Message) -> None:
            if message["type"] == "http.response.start":
                await send(message)
                # A complete response cancels the route, so a file is not read to its end.
                await send({"type": "http.response.body"})
            await asyncio.sleep(0)

        if scope["method"] == "HEAD":
            await self._app({**scope, "method": "GET"}, receive, send_head)
            return
        # `curl -d` labels JSON as a form. There are no cookies, so the label protects against no forged request.
        MutableHeaders(scope=scope)["content-type"] = "application/json"
        await self._app(scope, receive, send)


class RequestGuard:
    """Authenticates before any of the body is read, so a route cannot be public by omission."""

    def __init__(self, app: ASGIApp, tokens: TokenRegistry, public_roots: Collection[str]) -> None:
        self._app = app
        self._tokens = tokens
        self._public_roots = public_roots

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        max_body_bytes = _MAX_BODY_BYTES_BY_PATH.get(scope["path"], MAX_BODY_BYTES)
        too_large_message = f"the request body exceeds the limit of {max_body_bytes} bytes"
        received_byte_count = 0
        has_responded = False
        unconfirmed_token = None

        async def receive_within_limit() -> Message:
            nonlocal received_byte_count
            message = await receive()
            received_byte_count += len(message.get("body", b""))
            if received_byte_count > max_body_bytes:
                # FastAPI replaces any other exception that is raised while it reads a body.
                raise HTTPException(errors.TooLargeError.status_code, too_large_message)
            return message

        async def send_message(message: Message) -> None:
            nonlocal has_responded
            # etcd may have returned in time to answer the route.
            if unconfirmed_token and not has_responded and await self._tokens.wait_for_revocations(unconfirmed_token):
                await self._tokens.authenticate_token(unconfirmed_token)
            has_responded = True
            await send(message)

        try:
            headers = Headers(scope=scope)
            if scope["path"].removeprefix("/").partition("/")[0] not in self._public_roots:
                scheme, _, token = headers.get("authorization", "").partition(" ")
                if scheme.lower() != "bearer":
                    raise errors.UnauthenticatedError("the request has no 'Authorization: Bearer TOKEN' header")
                token, scope[READ_COUNT_KEY] = token.strip(), self._tokens.revocations.started_count
                if scope["path"] not in _UNDELAYED_PATHS and not await self._tokens.wait_for_revocations(token):
                    unconfirmed_token = token if scope["method"] == "GET" else None
                max_wait_s = _TRIGGER_LOOKUP_WAIT_S if scope["path"] == _TRIGGER_PATH else None
                scope["user"] = await self._tokens.authenticate_token(token, max_wait_s)
            if int(headers.get("content-length", "0")) > max_body_bytes:
                raise errors.TooLargeError(too_large_message)
            await self._app(scope, receive_within_limit, send_message)
        except Exception as error:
            if has_responded:
                raise
            await build_error_response(translate_exception(error, scope["method"] != "GET"))(scope, receive, send)


def build_error_response(error: errors.ApiError) -> JSONResponse:
    headers = {"WWW-Authenticate": "Bearer"} if isinstance(error, errors.UnauthenticatedError) else None
    message = str(error).encode(errors="backslashreplace").decode()
    return JSONResponse({"error": error.kind, "message": message}, error.status_code, headers)
