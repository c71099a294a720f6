"""Single requests to one member's JSON gateway, over mutual TLS.

The gateway omits fields that have their zero value, and encodes 64-bit integers as strings and bytes as base64.
"""

import asyncio
import ssl
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TypeVar

import aiohttp
import msgspec
from msgspec import Struct, field

from runctl.node.credentials import CA_BUNDLE_FILE, ETCD_IDENTITY_FILE

ResponseT = TypeVar("ResponseT")

KEEPALIVE_TIMEOUT_S = 300.0
TOO_LARGE_MESSAGE = b"received message larger than max"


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
    type: str = "PUT"


class WatchResponse(Response):
    canceled: bool = False
    compact_revision: int = 0
    events: list[WatchEvent] = []


class WatchLine(Struct):
    # None if the line reports an error.
    result: WatchResponse | None = None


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


class Gateway:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session

    async def call(
        self, url: str, method: str, request: object, response_type: type[ResponseT], timeout_s: float | None
    ) -> ResponseT:
        """Call `method`, for example "kv/txn", on the member with the client URL `url`."""
        return await self._fetch("POST", f"{url}/v3/{method}", msgspec.json.encode(request), response_type, timeout_s)

    async def list_peer_members(self, peer_url: str, timeout_s: float) -> list[Member]:
        """Return the members, without IDs. Unlike the client port, the peer port answers before there is a quorum."""
        return await self._fetch("GET", f"{peer_url}/members", None, list[Member], timeout_s)

    async def watch(self, url: str, request: object, idle_timeout_s: float) -> AsyncGenerator[WatchResponse]:
        """Yield responses until the stream fails or is idle for `idle_timeout_s`, then raise GatewayError."""
        body = msgspec.json.encode({"create_request": request})
        timeout = aiohttp.ClientTimeout(connect=idle_timeout_s, sock_read=idle_timeout_s)
        try:
            async with self._session.post(f"{url}/v3/watch", data=body, timeout=timeout) as response:
                # aiohttp's own line reader has a size limit that one batch of events can exceed.
                buffer = bytearray()
                async for data in response.content.iter_any():
                    buffer += data
                    if b"\n" in data:
                        *lines, buffer = buffer.split(b"\n")
                        for line in lines:
                            result = msgspec.json.decode(line, type=WatchLine, strict=False).result
                            if result is None:
                                raise _build_error(url, line)
                            yield result
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise GatewayError(f"the watch on {url} failed: {error!r}") from error
        # The gateway of etcd 3.4 writes a final error without a newline.
        raise _build_error(url, buffer)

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


def _build_error(url: str, content: bytes | bytearray) -> GatewayError:
    error_type = ResponseTooLargeError if TOO_LARGE_MESSAGE in content else GatewayError
    return error_type(f"{url} answered {content[:300].decode(errors='replace')}")


@asynccontextmanager
async def open_gateway(credentials_directory: Path) -> AsyncIterator[Gateway]:
    tls_context = ssl.create_default_context(cafile=credentials_directory / CA_BUNDLE_FILE)
    tls_context.load_cert_chain(credentials_directory / ETCD_IDENTITY_FILE)
    # With a connection limit, requests that hang on a frozen member would block the requests to the others.
    connector = aiohttp.TCPConnector(ssl=tls_context, limit=0, keepalive_timeout=KEEPALIVE_TIMEOUT_S)
    # A member without a leader then refuses at once, and ends its watches.
    headers = {"Grpc-Metadata-hasleader": "true"}
    async with aiohttp.ClientSession(
        connector=connector, headers=headers, timeout=aiohttp.ClientTimeout(), cookie_jar=aiohttp.DummyCookieJar()
    ) as session:
        yield Gateway(session)
