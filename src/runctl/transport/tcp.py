"""The real network: authenticated frames over TCP, and datagrams over UDP."""

import asyncio
import contextlib
import logging
import os
import socket
import weakref
from collections.abc import Iterator, Sequence
from typing import cast

from runctl.model.identifiers import Address
from runctl.protocol.base import MESSAGE_TYPES, Message
from runctl.transport.codec import decode_value, encode_value
from runctl.transport.connection import Connection, Router
from runctl.transport.datagrams import UdpListener, UdpSender, encode_datagram
from runctl.transport.errors import AuthenticationError, FrameError, UnreachableError
from runctl.transport.frames import MAX_FRAME_BYTES, Frame, FrameKind, FrameReader, FrameWriter
from runctl.transport.handshake import HELLO, build_hello, derive_session_key, find_key, negotiate_version

logger = logging.getLogger(__name__)

# Shorter than the kernel's first SYN retransmission, so that callers redial sooner than it would.
CONNECT_TIMEOUT_S = 0.5
MAX_SEND_QUEUE_BYTES = 2 * MAX_FRAME_BYTES
SCRATCH_BYTES = 65536
# The golden ratio spreads the phases of consecutive PIDs evenly.
PHASE_PER_PID = 0.618034
# Larger than an archiver's read of 1 MiB fragments, so the link to the surface keeps the host's congestion control.
BULK_FRAME_BYTES = 7 * 2**19


def replace_bbr(connection: socket.socket) -> None:
    """BBR's pacing timers cost a quarter of a saturated sender's CPU time; journal/throughput.md has the figures."""
    with contextlib.suppress(OSError):
        if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
            # The only algorithm that Linux offers to every user.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


class TcpConnection(Connection, asyncio.BufferedProtocol):
    def __init__(self, keys: Sequence[bytes], router: Router, scratch: memoryview, *, is_client: bool) -> None:
        super().__init__(router)
        self._keys = list(keys[:1] if is_client else keys)
        self._scratch = scratch
        self._is_client = is_client
        self._transport: asyncio.Transport | None = None
        self._own_hello = self._peer_hello = b""
        self._reader: FrameReader | None = None
        self._writer: FrameWriter | None = None
        self._handshake_ended = asyncio.Event()
        self._error_type = UnreachableError
        self._has_sent_bulk_frame = False

    async def wait_authenticated(self, address: Address) -> None:
        await self._handshake_ended.wait()
        if self.is_closed:
            raise self._error_type(f"cannot connect to {address}: {self.close_reason}")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._is_client:
            self._send_hello(self._keys[0])

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(f"the connection was lost: {exc or 'closed by the peer'}")

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._reader.unfilled if self._reader and self._reader.unfilled else self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        try:
            for kind, call_id, type_code, header, body in self._parse_received(nbytes):
                if self.is_closed:
                    return
                self._handshake_ended.set()
                message_type = MESSAGE_TYPES.get(type_code)
                self._receive(kind, call_id, decode_value(message_type, header, body) if message_type else None)
        except FrameError as error:
            if not self._is_client:
                logger.warning("refused a connection: %s", error)
            self._error_type = AuthenticationError
            self.close(str(error))
        if self._handshake_ended.is_set():
            self._silent_intervals = 0

    def _parse_received(self, byte_count: int) -> Iterator[Frame]:
        if self._reader and self._reader.unfilled:
            return self._reader.advance_frame(byte_count)
        received = self._scratch[:byte_count]
        if self._reader is None:
            missing_count = HELLO.size - len(self._peer_hello)
            self._peer_hello += received[:missing_count]
            if byte_count < missing_count:
                return iter(())
            self._reader = self._start_session()
            received = received[missing_count:]
        return self._reader.parse_frames(received)

    def _send_hello(self, key: bytes) -> None:
        assert self._transport
        self._own_hello = build_hello(key)
        self._transport.write(self._own_hello)

    def _start_session(self) -> FrameReader:
        key = find_key(self._keys, self._peer_hello)
        if not self._is_client:
            # A client that is about to be refused gets a hello too, so that it can name the cause.
            self._send_hello(key or self._keys[0])
        negotiate_version(self._peer_hello)
        if key is None:
            raise FrameError("the peer has the credentials of another cluster")
        own, peer = self._own_hello, self._peer_hello
        self._writer = FrameWriter(derive_session_key(key, own, peer, is_from_client=self._is_client))
        self._transmit(FrameKind.PING, 0, None)
        return FrameReader(derive_session_key(key, peer, own, is_from_client=not self._is_client))

    def _transmit(self, kind: FrameKind, call_id: int, message: Message | None) -> None:
        if self._writer is None or self._transport is None or self._transport.is_closing():
            return
        if self._transport.get_write_buffer_size() > MAX_SEND_QUEUE_BYTES:
            self.close(f"the peer left more than {MAX_SEND_QUEUE_BYTES} bytes unread")
            return
        header, buffers = encode_value(message) if message else (b"", [])
        if buffers and not self._has_sent_bulk_frame and sum(map(len, buffers)) >= BULK_FRAME_BYTES:
            self._has_sent_bulk_frame = True
            replace_bbr(self._transport.get_extra_info("socket"))
        type_code = message.type_code if message else 0
        self._transport.writelines(self._writer.build_frame(kind, call_id, type_code, header, buffers))

    def _get_keepalive_delay(self) -> float:
        """The connections that a process has dialled share one wake-up, at a phase that its PID selects."""
        if not self._is_client:
            return self.keepalive_interval_s
        position = self._loop.time() / self.keepalive_interval_s + os.getpid() * PHASE_PER_PID
        return (round(position) + 1 - position) * self.keepalive_interval_s

    def _close_channel(self) -> None:
        if self._transport and self._writer:
            self._transport.abort()
        elif self._transport:
            self._transport.close()
        self._handshake_ended.set()


class TcpListener:
    def __init__(self, server: asyncio.Server, connections: weakref.WeakSet[TcpConnection]) -> None:
        self._server = server
        self._connections = connections
        self.address = Address(*server.sockets[0].getsockname()[:2])

    def close(self) -> None:
        self._server.close()
        for connection in list(self._connections):
            connection.close()


class TcpNetwork:
    """Dials with the first of `keys` and accepts any of them, which allows a rotation without downtime."""

    def __init__(self, keys: Sequence[bytes]) -> None:
        self._keys = list(keys)
        self._scratch = memoryview(bytearray(SCRATCH_BYTES))
        self._senders: dict[Address, UdpSender] = {}

    async def connect(self, address: Address, router: Router | None = None) -> TcpConnection:
        connection = TcpConnection(self._keys, router or Router(), self._scratch, is_client=True)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(lambda: connection, address.host, address.port)
            await connection.wait_authenticated(address)
        except OSError as error:
            connection.close()
            raise UnreachableError(f"cannot connect to {address}: {str(error) or 'timed out'}") from error
        except asyncio.CancelledError:
            connection.close()
            raise
        return connection

    async def listen(self, address: Address, router: Router) -> TcpListener:
        connections: weakref.WeakSet[TcpConnection] = weakref.WeakSet()

        def accept_connection() -> TcpConnection:
            connection = TcpConnection(self._keys, router, self._scratch, is_client=False)
            connections.add(connection)
            return connection

        loop = asyncio.get_running_loop()
        server = await loop.create_server(accept_connection, address.host, address.port, backlog=4096)
        return TcpListener(server, connections)

    def listen_datagrams(self, address: Address) -> UdpListener:
        return UdpListener(self._keys, address)

    def send_datagram(self, addresses: list[Address], message: Message) -> None:
        datagram = encode_datagram(self._keys[0], message)
        for address in addresses:
            if address not in self._senders:
                self._senders[address] = UdpSender(address)
            self._senders[address].send_datagram(datagram)
