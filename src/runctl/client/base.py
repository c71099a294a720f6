"""HTTPS requests with failover between the API servers.

A server that has lost power does not close its connections, and a command may legitimately take minutes. So a slow
response is not judged by a timeout: while it waits, the client probes that server, and leaves when a probe fails.
"""

import contextlib
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, wait
from functools import cache, partial
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote

import httpx
from pydantic import TypeAdapter

from runctl.api.errors import (
    ERRORS_BY_KIND,
    ApiError,
    BadInputError,
    CommandFailedError,
    CommandRefusedError,
    InternalError,
    NotFoundError,
    OutcomeUnknownError,
    RequestExpiredError,
    UnauthenticatedError,
    UnavailableError,
)
from runctl.api.schemas.base import API_PREFIX, PARTIAL_HEADER, TRY_NEXT_HEADER, CommandRequest, RequestModel
from runctl.api.schemas.tokens import Identity
from runctl.client.probes import SharedProbe
from runctl.client.settings import ClientSettings, load_client_settings, resolve_settings_path
from runctl.client.tls_socket import BatchingTlsSocket
from runctl.model.history import join_request_id, split_request_id

CommandT = TypeVar("CommandT", bound=CommandRequest)
ResponseT = TypeVar("ResponseT")
QueryParameters = Mapping[str, object]

DEFAULT_TIMEOUT_S = 60.0
# For a request whose duration depends on the data or on a dump. Probes detect a failed server meanwhile.
LONG_OPERATION_TIMEOUT_S = 86_400.0
# No further pass over the endpoints starts later than this after the first failure.
DEFAULT_FAILOVER_TIMEOUT_S = 4.0
# The timeout of a connection attempt or a probe. It doubles with each pass, so an overloaded server is still usable.
INITIAL_PROBE_TIMEOUT_S = 0.5
MAX_PROBE_TIMEOUT_S = 4.0
_PROBE_INTERVAL_S = 0.25
RETRY_INTERVAL_S = 0.2
# Any other refusal follows from the request alone, so every attempt gets it.
_STATE_DEPENDENT_ERRORS = (UnauthenticatedError, CommandRefusedError, NotFoundError)
# The refusals that a server does not store under the request ID.
_UNRECORDED_ERRORS = (UnauthenticatedError, RequestExpiredError)


def build_command(request_type: type[CommandT], request_id: str | None, **fields: Any) -> CommandT:
    """`request_id=None` generates an ID."""
    return request_type(**fields) if request_id is None else request_type(request_id=request_id, **fields)


class ClientBase:
    """Safe to share between threads."""

    def __init__(
        self,
        settings: ClientSettings,
        *,
        failover_timeout_s: float = DEFAULT_FAILOVER_TIMEOUT_S,
        settings_path: Path | None = None,
    ) -> None:
        """When endpoints fail, the client also tries those that have since been added to `settings_path`."""
        self._settings_path = settings_path
        # Called before each request that may change the cluster.
        self.on_command: Callable[[], None] = lambda: None
        self.settings = settings
        self.failover_timeout_s = failover_timeout_s
        try:
            tls_context = ssl.create_default_context(cadata=settings.ca_certificate)
        except (ssl.SSLError, TypeError) as error:
            raise BadInputError(f"ca_certificate is not a PEM certificate: {error}") from error
        # The authority signs only this cluster's certificates, and an endpoint may be a tunnel or an alias.
        tls_context.check_hostname = False
        tls_context.sslsocket_class = BatchingTlsSocket
        headers = {"Authorization": f"Bearer {settings.token}", "Content-Type": "application/json"}
        self._http = httpx.Client(transport=self._create_transport(tls_context), headers=headers, trust_env=False)
        self._endpoints = [endpoint.rstrip("/") for endpoint in settings.endpoints]
        self._preferred_index = 0
        # By endpoint and probe timeout.
        self._probes: dict[tuple[str, float], SharedProbe] = {}

    def _create_transport(self, tls_context: ssl.SSLContext) -> httpx.BaseTransport:
        # With a limit on connections, long polls could hold them all, and an alert would wait for one.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=None)
        return httpx.HTTPTransport(verify=tls_context, trust_env=False, limits=limits)

    @classmethod
    def from_file(cls, path: Path | str | None = None) -> Self:
        """Use the client configuration `path`, or else the one that RUNCTL_CONFIG names."""
        return cls(load_client_settings(path), settings_path=resolve_settings_path(path))

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def get(
        self,
        path: str,
        response_type: type[ResponseT],
        parameters: QueryParameters | None = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> ResponseT:
        """Read `path`, which is relative to /api/v1. Parameters that are None are omitted."""
        return _decode_response(self.get_bytes(path, parameters, timeout_s=timeout_s), response_type)

    def get_bytes(
        self, path: str, parameters: QueryParameters | None = None, *, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> bytes:
        return self._send_with_failover("GET", build_target(path, parameters or {}), None, timeout_s)

    def post(
        self,
        path: str,
        response_type: type[ResponseT],
        body: RequestModel | bytes,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        is_idempotent: bool = False,
    ) -> ResponseT:
        """Send a command. After an unknown outcome it is resent only if it is a CommandRequest or `is_idempotent`."""
        if isinstance(body, CommandRequest):
            return _decode_response(self._send_command(path, body, timeout_s), response_type)
        request_content = body if isinstance(body, bytes) else body.model_dump_json().encode()
        remedy = "It is safe to repeat the command" if is_idempotent else "Check its effect before repeating it"
        with _explain_unknown_outcome(remedy):
            content = self._send_with_failover(
                "POST", path, request_content, timeout_s, is_idempotent, _STATE_DEPENDENT_ERRORS
            )
        return _decode_response(content, response_type)

    def _send_command(self, path: str, body: CommandRequest, timeout_s: float) -> bytes:
        """Give `body` the present history position, unless it has that of an earlier attempt."""
        is_new = body.history_position is None
        deadline = time.monotonic() + self.failover_timeout_s
        while True:
            if is_new:
                position = self.get("/identity", Identity).history_position
                _, body.history_position = split_request_id(join_request_id(body.request_id, position))
            content = body.model_copy(update={"request_id": body.full_request_id}).model_dump_json().encode()
            try:
                with _explain_unknown_outcome(f"Repeat the command with --request-id {body.full_request_id}"):
                    return self._send_with_failover("POST", path, content, timeout_s, True, _UNRECORDED_ERRORS)
            except RequestExpiredError as error:
                if not is_new:
                    raise
                # The store was recovered after the position was read, and no attempt has been applied.
                body.history_position = None
                if time.monotonic() > deadline:
                    raise UnavailableError("etcd has just been recovered; repeat the command") from error
                time.sleep(RETRY_INTERVAL_S)

    def _send_with_failover(
        self,
        method: str,
        target: str,
        content: bytes | None,
        timeout_s: float,
        can_resend: bool = True,
        inconclusive_errors: tuple[type[ApiError], ...] = (),
    ) -> bytes:
        """`inconclusive_errors` are the refusals of a retry that say nothing about an earlier attempt."""
        failures: dict[str, str] = {}
        may_have_applied = False
        partial_content = b""
        probe_timeout_s = INITIAL_PROBE_TIMEOUT_S
        deadline = float("inf")
        while time.monotonic() < deadline:
            for endpoint in self._iterate_endpoints():
                try:
                    response = self._send_request(endpoint, method, target, content, probe_timeout_s, timeout_s)
                except httpx.TransportError as error:
                    failures[endpoint] = f"API server {endpoint} did not respond ({error})"
                    is_unknown = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout)
                else:
                    self._preferred_index = self._endpoints.index(endpoint)
                    if TRY_NEXT_HEADER in response.headers:
                        self._preferred_index = (self._preferred_index + 1) % len(self._endpoints)
                    if response.is_success and PARTIAL_HEADER in response.headers:
                        partial_content = partial_content or response.content
                        continue
                    if response.is_success:
                        return response.content
                    api_error = decode_error(response)
                    if may_have_applied and isinstance(api_error, inconclusive_errors):
                        raise OutcomeUnknownError(f"an attempt got no result, and its retry was refused: {api_error}")
                    if response.is_client_error or isinstance(api_error, CommandFailedError):
                        raise api_error
                    failures[endpoint] = str(api_error)
                    is_unknown = not isinstance(api_error, UnavailableError)
                may_have_applied |= is_unknown and method != "GET"
                if may_have_applied and not can_resend:
                    raise OutcomeUnknownError(failures[endpoint])
                deadline = min(deadline, time.monotonic() + self.failover_timeout_s)
            if partial_content:
                return partial_content
            probe_timeout_s = min(2 * probe_timeout_s, MAX_PROBE_TIMEOUT_S)
            time.sleep(RETRY_INTERVAL_S)
        message = "; ".join(dict.fromkeys(failures.values()))
        raise OutcomeUnknownError(message) if may_have_applied else UnavailableError(message)

    def _iterate_endpoints(self) -> Iterator[str]:
        first_index = self._preferred_index
        known = self._endpoints[first_index:] + self._endpoints[:first_index]
        yield from known
        yield from (endpoint for endpoint in self._reload_endpoints() if endpoint not in known)

    def _reload_endpoints(self) -> list[str]:
        """Return all endpoints. None is removed, because other threads may be using it."""
        if self._settings_path and self._settings_path.is_file():
            with contextlib.suppress(BadInputError):
                listed = [endpoint.rstrip("/") for endpoint in load_client_settings(self._settings_path).endpoints]
                self._endpoints += [endpoint for endpoint in listed if endpoint not in self._endpoints]
        return list(self._endpoints)

    def _send_request(
        self,
        endpoint: str,
        method: str,
        target: str,
        content: bytes | None,
        probe_timeout_s: float,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> httpx.Response:
        """Send one request, and wait for as long as `endpoint` answers probes."""
        if method != "GET":
            self.on_command()
        timeout = httpx.Timeout(timeout_s, connect=probe_timeout_s)
        request = self._http.build_request(method, endpoint + API_PREFIX + target, content=content, timeout=timeout)
        future: Future[httpx.Response] = Future()

        def send_request() -> None:
            try:
                response = self._http.send(request)
                # The consumed stream refers back to `response`. That cycle would keep the body until a full garbage
                # collection, and a follower receives hundreds of batches between two of those.
                response.stream = httpx.ByteStream(response.content)
                future.set_result(response)
            except Exception as error:
                future.set_exception(error)

        # A daemon thread, unlike an executor's, does not delay the interpreter's exit when it is abandoned.
        threading.Thread(target=send_request, daemon=True).start()
        request_time = time.monotonic()
        probe = self._probes.setdefault((endpoint, probe_timeout_s), SharedProbe())
        send_probe = partial(self._http.get, f"{endpoint}{API_PREFIX}/identity", timeout=probe_timeout_s)
        while not wait([future], _PROBE_INTERVAL_S).done:
            error = probe.find_error(send_probe, request_time, time.monotonic() - _PROBE_INTERVAL_S)
            if error and not future.done():
                raise httpx.ReadTimeout(f"probe failed: {error}") from error
        return future.result()


@contextlib.contextmanager
def _explain_unknown_outcome(remedy: str) -> Iterator[None]:
    try:
        yield
    except RequestExpiredError:
        raise
    except OutcomeUnknownError as error:
        raise OutcomeUnknownError(f"the outcome of the command is unknown: {error}. {remedy}") from error


def build_target(path: str, parameters: QueryParameters) -> str:
    """Parameters that are None are omitted."""
    query = httpx.QueryParams({name: str(value) for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def quote_segment(name: object) -> str:
    """Return `name` as one segment of a URL path."""
    if str(name) in ("", ".", "..") or "/" in str(name):
        raise BadInputError(f"invalid name {str(name)!r}: expected a non-empty name without '/'")
    return quote(str(name), safe="")


@cache
def _build_adapter(response_type: Any) -> TypeAdapter[Any]:
    return TypeAdapter(response_type)


def _decode_response(content: bytes, response_type: type[ResponseT]) -> ResponseT:
    hashable_type: Any = response_type
    response: ResponseT = _build_adapter(hashable_type).validate_json(content)
    return response


def decode_error(response: httpx.Response) -> ApiError:
    try:
        body = response.json()
        return ERRORS_BY_KIND[body["error"]](body["message"])
    except (ValueError, KeyError, TypeError):
        return InternalError(f"unexpected HTTP {response.status_code} response from {response.url}")
