"""Single requests to one member, over mutual TLS.

Transactions, probes and watches use gRPC, which costs etcd a quarter of the CPU time. The rest uses its JSON gateway.
The gateway omits fields that have their zero value, and encodes 64-bit integers as strings and bytes as base64.
"""

import asyncio
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Iterator
from contextlib import asynccontextmanager, closing, contextmanager
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec
from grpclib.client import Channel, StreamStreamMethod, UnaryUnaryMethod
from grpclib.exceptions import GRPCError, StreamTerminatedError
from h2.exceptions import H2Error
from msgspec import Struct, field

from runctl.etcd.protobuf_messages import MESSAGE_CLASSES, convert_message
from runctl.node.credentials import CA_BUNDLE_FILE, ETCD_IDENTITY_FILE

ResponseT = TypeVar("ResponseT")

KEEPALIVE_TIMEOUT_S = 300.0
# A member without a leader then refuses at once, and ends its watches.
GRPC_METADATA = {"hasleader": "true"}
# For each method, the gRPC service and the name of the call, which also prefixes the names of its messages.
GRPC_METHODS = {"kv/txn": ("KV", "Txn"), "maintenance/status": ("Maintenance", "Status")}
TOO_LARGE_MESSAGE = b"received message larger than max"
# What a member reports until the leader has learned every member's version.
INITIAL_CLUSTER_VERSIONS = ("not_decided", "3.0.0")


class GatewayError(Exception):
    """The member was unreachable or answered with an error. A write may still have been applied."""


class NoAnswerError(GatewayError):
    """The member was unreachable, or did not answer in time."""


class ResponseTooLargeError(GatewayError):
    """The gateway of etcd 3.4.16 refuses to relay a response of more than 4 MiB."""


class Header(Struct, frozen=True):
    cluster_id: str = ""
    member_id: str = ""
    revision: int = 0


class Response(Struct):
    header: Header = Header()


class KeyValue(Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""


class RangeResponse(Response):
    kvs: list[KeyValue] = []
    more: bool = False


class OperationResponse(Struct):
    response_range: RangeResponse | None = None
    response_txn: "TxnResponse | None" = None


class TxnResponse(Response):
    succeeded: bool = False
    responses: list[OperationResponse] = []


class WatchEvent(Struct):
    kv: KeyValue
    is_deletion: bool = False


class WatchResponse(Response):
    canceled: bool = False
    compact_revision: int = 0
    events: list[WatchEvent] = []


class StatusResponse(Response, rename="camel"):
    version: str = ""
    # The leader's member ID, or empty.
    leader: str = ""
    raft_term: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    is_learner: bool = False
    errors: list[str] = []

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id


class Member(Struct):
    id: str = field(name="ID", default="")
    # `name` and `client_urls` are empty until the member has started.
    name: str = ""
    peer_urls: list[str] = field(name="peerURLs", default_factory=list)
    client_urls: list[str] = field(name="clientURLs", default_factory=list)
    is_learner: bool = field(name="isLearner", default=False)


class MembersResponse(Response):
    members: list[Member] = []


class VersionResponse(Struct):
    etcdserver: str
    etcdcluster: str


class Gateway:
    def __init__(self, session: aiohttp.ClientSession, grpc_tls_context: ssl.SSLContext) -> None:
        self._session = session
        self._grpc_tls_context = grpc_tls_context
        self._channels: dict[str, Channel] = {}

    async def call(
        self, url: str, method: str, request: dict[str, Any], response_type: type[ResponseT], timeout_s: float | None
    ) -> ResponseT:
        """Call `method`, for example "kv/txn", on the member with the client URL `url`."""
        if method in GRPC_METHODS:
            return msgspec.convert(await self._call_grpc(url, method, request, timeout_s), response_type)
        return await self._fetch("POST", f"{url}/v3/{method}", msgspec.json.encode(request), response_type, timeout_s)

    async def list_peer_members(self, peer_url: str, timeout_s: float) -> list[Member]:
        """Return the members, without IDs. Unlike the client port, the peer port answers before there is a quorum."""
        return await self._fetch("GET", f"{peer_url}/members", None, list[Member], timeout_s)

    async def fetch_cluster_version(self, url: str, timeout_s: float) -> tuple[int, ...]:
        """Return the major and minor version. `url` is a member's client or peer URL."""
        response = await self._fetch("GET", f"{url}/version", None, VersionResponse, timeout_s)
        version = response.etcdserver if response.etcdcluster in INITIAL_CLUSTER_VERSIONS else response.etcdcluster
        return tuple(map(int, version.split(".")[:2]))

    async def watch(self, url: str, request: object, idle_timeout_s: float) -> AsyncGenerator[WatchResponse]:
        """Yield responses until the stream fails or is idle for `idle_timeout_s`, then raise GatewayError."""
        with closing(self._create_channel(url)) as channel, _convert_grpc_errors(url):
            request_type, response_type = MESSAGE_CLASSES["WatchRequest"], MESSAGE_CLASSES["WatchResponse"]
            method = StreamStreamMethod(channel, "/etcdserverpb.Watch/Watch", request_type, response_type)
            async with method.open(metadata=GRPC_METADATA) as stream:
                async with asyncio.timeout(idle_timeout_s):
                    await _run_in_task(stream.send_message(request_type(create_request=request)))
                while True:
                    async with asyncio.timeout(idle_timeout_s):
                        response = await _run_in_task(stream.recv_message())
                    if response is None:
                        raise GatewayError(f"{url} ended the watch")
                    yield msgspec.convert(convert_message(response), WatchResponse)

    def close(self) -> None:
        for channel in self._channels.values():
            channel.close()

    def _create_channel(self, url: str) -> Channel:
        parts = urlsplit(url)
        return Channel(parts.hostname, parts.port, ssl=self._grpc_tls_context)

    async def _call_grpc(
        self, url: str, method: str, request: dict[str, Any], timeout_s: float | None
    ) -> dict[str, Any]:
        channel = self._channels[url] = self._channels.get(url) or self._create_channel(url)
        service, name = GRPC_METHODS[method]
        request_type, response_type = MESSAGE_CLASSES[f"{name}Request"], MESSAGE_CLASSES[f"{name}Response"]
        grpc_method = UnaryUnaryMethod(channel, f"/etcdserverpb.{service}/{name}", request_type, response_type)
        try:
            with _convert_grpc_errors(url):
                async with asyncio.timeout(timeout_s):
                    response = await _run_in_task(grpc_method(request_type(**request), metadata=GRPC_METADATA))
            return convert_message(response)
        except NoAnswerError:
            self._drop_channel(url, channel)
            raise
        finally:
            # A channel that was dropped while this call was connecting it has a new connection.
            if self._channels.get(url) is not channel:
                channel.close()

    def _drop_channel(self, url: str, channel: Channel) -> None:
        """After a cut, TCP can take many seconds to resume the one connection that all commits share."""
        channel.close()
        if self._channels.get(url) is channel:
            del self._channels[url]

    async def _fetch(
        self, verb: str, url: str, body: bytes | None, response_type: type[ResponseT], timeout_s: float | None
    ) -> ResponseT:
        try:
            async with asyncio.timeout(timeout_s), self._session.request(verb, url, data=body) as response:
                content = await response.read()
            if not response.ok:
                raise _build_error(url, content)
            return msgspec.json.decode(content, type=response_type, strict=False)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise NoAnswerError(f"{url} did not answer: {str(error) or type(error).__name__}") from error


async def _run_in_task(operation: Awaitable[ResponseT]) -> ResponseT:
    """Keep grpclib's cancellations out of the caller's task.

    grpclib interrupts `operation` by cancelling its task. It then discards a simultaneous cancellation by the caller,
    and leaves `Task.cancelling()` raised, so that Python 3.11.2 turns the task's next timeout into a cancellation.
    """
    # With `return_exceptions`, the caller's cancellation takes precedence over an exception of `operation`.
    [result] = await asyncio.gather(operation, return_exceptions=True)
    if isinstance(result, BaseException):
        raise result
    return result


@contextmanager
def _convert_grpc_errors(url: str) -> Iterator[None]:
    try:
        yield
    except GRPCError as error:
        raise GatewayError(f"{url} answered {error.message}") from error
    except (OSError, StreamTerminatedError, H2Error) as error:
        raise NoAnswerError(f"{url} did not answer: {str(error) or 'the request timed out'}") from error


def _create_tls_context(credentials_directory: Path, protocol: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=credentials_directory / CA_BUNDLE_FILE)
    context.load_cert_chain(credentials_directory / ETCD_IDENTITY_FILE)
    context.set_alpn_protocols([protocol])
    # The certificates use this curve too. OpenSSL may prefer P-384, which costs etcd 3.4 seven times the CPU time.
    context.set_ecdh_curve("prime256v1")
    return context


def _build_error(url: str, content: bytes) -> GatewayError:
    error_type = ResponseTooLargeError if TOO_LARGE_MESSAGE in content else GatewayError
    return error_type(f"{url} answered {content[:300].decode(errors='replace')}")


@asynccontextmanager
async def open_gateway(credentials_directory: Path) -> AsyncIterator[Gateway]:
    # With a connection limit, requests that hang on a frozen member would block the requests to the others.
    connector = aiohttp.TCPConnector(
        ssl=_create_tls_context(credentials_directory, "http/1.1"), limit=0, keepalive_timeout=KEEPALIVE_TIMEOUT_S
    )
    headers = {f"Grpc-Metadata-{name}": value for name, value in GRPC_METADATA.items()}
    async with aiohttp.ClientSession(
        connector=connector, headers=headers, timeout=aiohttp.ClientTimeout(), cookie_jar=aiohttp.DummyCookieJar()
    ) as session:
        with closing(Gateway(session, _create_tls_context(credentials_directory, "h2"))) as gateway:
            yield gateway
