"""The real network: authenticated frames over TCP or a local socket, and datagrams over UDP."""

import asyncio
import contextlib
import logging
import random
import socket
import weakref
from collections import deque
from collections.abc import Callable, Container, Iterator, Sequence
from functools import partial

from runctl.model.identifiers import Address
from runctl.protocol.base import MESSAGE_TYPES, Message
from runctl.transport.buffers import get_memory_file
from runctl.transport.bulk import BulkReceiver
from runctl.transport.channel import SocketChannel
from runctl.transport.codec import SharedBlobs, decode_value, encode_value
from runctl.transport.connection import Connection, Router
from runctl.transport.datagrams import UdpListener, UdpSender, encode_datagram
from runctl.transport.errors import AuthenticationError, FrameError, UnreachableError
from runctl.transport.frames import MAX_FRAME_BYTES, Frame, FrameKind, FrameReader, FrameWriter
from runctl.transport.handshake import (
    DAEMON_PROTOCOL_VERSION,
    FRONTEND_PROTOCOL_VERSION,
    HELLO,
    build_hello,
    check_version,
    derive_session_key,
    find_key,
)
from runctl.transport.local import LocalChannel, build_local_name, connect_locally, is_same_user
from runctl.transport.network import get_address_family
from runctl.transport.threads import ThreadPool
from runctl.transport.timers import SharedTimers

logger = logging.getLogger(__name__)

# Shorter than the kernel's first SYN retransmission, so that callers redial sooner than it would.
CONNECT_TIMEOUT_S = 0.5
# A connection closes if it has more to send than this, and is too slow for it. A fast slot's window can be larger.
MAX_SEND_QUEUE_BYTES = 2 * MAX_FRAME_BYTES
MAX_FULL_QUEUE_DELAY_S = 1.0
SCRATCH_BYTES = 2**17
# A polled connection wakes its process once this much is unread, so the sender never waits for a poll.
MAX_POLLED_BYTES = 2**14
LISTEN_BACKLOG = 4096
MAX_THREAD_COUNT = 64
# This many connections share a wake-up for their silence checks. A controller must not ping thousands at once.
KEEPALIVE_GROUP_SIZE = 128
# Larger than an archiver's read of 1 MiB fragments, so the link to the surface keeps the host's congestion control.
BULK_FRAME_BYTES = 7 * 2**19


def replace_bbr(connection: socket.socket) -> None:
    """BBR's pacing timers cost a quarter of a saturated sender's CPU time; journal/throughput.md has the figures.

    A socket that has connected with BBR keeps some of them.
    """
    with contextlib.suppress(OSError):
        if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
            # The only algorithm that Linux offers to every user.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


async def connect_socket(address: Address) -> socket.socket:
    """Try each address of the host."""
    loop, failure = asyncio.get_running_loop(), OSError()
    for family, *_, endpoint in await loop.getaddrinfo(*address, type=socket.SOCK_STREAM):
        try:
            with socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as candidate:
                replace_bbr(candidate)
                await loop.sock_connect(candidate, endpoint)
                return socket.socket(fileno=candidate.detach())
        except OSError as error:
            failure = error
    raise failure


class TcpConnection(Connection):
    def __init__(
        self,
        connected_socket: socket.socket,
        keys: Sequence[bytes],
        router: Router,
        scratch: memoryview,
        threads: ThreadPool,
        timers: SharedTimers,
        *,
        is_client: bool,
        is_relay: bool,
        protocol_version: int,
    ) -> None:
        super().__init__(router)
        self._keys = list(keys[:1] if is_client else keys)
        self._scratch = scratch
        self._timers = timers
        self._timer_group_index = connected_socket.fileno() // KEEPALIVE_GROUP_SIZE
        self._is_client = is_client
        self._is_relay = is_relay
        self._protocol_version = protocol_version
        self._own_hello = self._peer_hello = b""
        self._reader: FrameReader | None = None
        self._writer: FrameWriter | None = None
        # The frames that were received after the one that `_bulk_receiver` has, and wait for it.
        self._frames: Iterator[Frame] = iter(())
        self._bulk_receiver: BulkReceiver | None = None
        self._next_file_count = 0
        self._handshake_ended = asyncio.Event()
        self._error_type = UnreachableError
        self._has_sent_bulk_frame = False
        # The kernel reads what was sent without a copy until the peer has it. A request's reply proves that, and for
        # any other frame the PONG of a PING that follows it. A local peer reads a request's files until it replies.
        self._pinned_by_call: dict[int, list[memoryview]] = {}
        self._pinned_by_ping: deque[list[memoryview]] = deque()
        channel_type = LocalChannel if connected_socket.family == socket.AF_UNIX else SocketChannel
        self._channel = channel_type(connected_socket, threads, self._handle_readable, self._handle_error)
        if is_client:
            self._send_hello(self._keys[0])

    async def wait_authenticated(self, address: Address) -> None:
        await self._handshake_ended.wait()
        if self.is_closed:
            raise self._error_type(f"cannot connect to {address}: {self.close_reason}")

    @property
    def unsent_bytes(self) -> int:
        return self._channel.queued_bytes

    @property
    def send_delay_s(self) -> float:
        return self._loop.time() - self._channel.send_start_time if self._channel.queued_bytes else 0.0

    def set_polling(self, is_polled: bool) -> None:
        if is_polled != self.is_polled and not self.is_closed:
            self.is_polled = is_polled
            self._channel.set_low_water_mark(MAX_POLLED_BYTES if is_polled else 1)

    def poll_frames(self) -> None:
        if not self.is_closed and not self._channel.is_receiving_in_thread and self._channel.has_unread_bytes():
            self._handle_readable()

    def measure_receive_age(self) -> float:
        return 0.0 if self.is_closed else self._channel.measure_receive_age()

    def _handle_readable(self) -> None:
        reader, channel = self._reader, self._channel
        try:
            if reader is None:
                self._receive_hello()
            elif self._bulk_receiver:
                channel.receive_in_thread(self._bulk_receiver.receive_segments, self._handle_bulk_progress)
            elif reader.unfilled:
                self._frames = reader.advance_frame(channel.receive_bytes(reader.unfilled))
                self._handle_frames()
                if reader.unfilled and self._handshake_ended.is_set():
                    self._record_partial_frame()
            else:
                self._frames = reader.parse_frames(self._scratch[: channel.receive_bytes(self._scratch)])
                self._handle_frames()
            if not self.is_closed:
                channel.check_error()
        except (OSError, FrameError) as error:
            self._handle_error(error)

    def _handle_frames(self) -> None:
        """Stop at a frame that needs a thread, so that handlers are still called in arrival order."""
        channel = self._channel
        for frame in self._frames:
            if self.is_closed:
                return
            if frame.missing_size or self._next_file_count:
                file_count, self._next_file_count = self._next_file_count, 0
                descriptors = channel.take_descriptors(file_count) if isinstance(channel, LocalChannel) else []
                self._bulk_receiver = BulkReceiver(frame, descriptors, channel, self._is_relay)
                channel.receive_in_thread(self._bulk_receiver.receive_segments, self._handle_bulk_progress)
                return
            if message_type := MESSAGE_TYPES.get(frame.type_code):
                self._handle_message(frame, decode_value(message_type, frame.header, frame.body))
            elif frame.kind == FrameKind.FILES:
                self._next_file_count = frame.call_id
            else:
                self._handle_message(frame, None)

    def _handle_bulk_progress(self, is_complete: bool) -> None:
        assert self._bulk_receiver
        if is_complete:
            receiver, self._bulk_receiver = self._bulk_receiver, None
            self._handle_message(receiver.frame, receiver.message)
            self._handle_frames()
        else:
            self._record_partial_frame()

    def _handle_message(self, frame: Frame, message: Message | None) -> None:
        if message is None:
            self._handshake_ended.set()
            if frame.kind == FrameKind.PONG and self._pinned_by_ping:
                self._pinned_by_ping.popleft()
        if self._pinned_by_call and frame.kind == FrameKind.REPLY:
            self._pinned_by_call.pop(frame.call_id, None)
        self._receive(frame.kind, frame.call_id, message)

    def _handle_error(self, error: OSError | FrameError) -> None:
        if isinstance(error, OSError):
            self.close(f"the connection was lost: {error}")
            return
        if not self._is_client:
            logger.warning("refused a connection: %s", error)
        self._error_type = AuthenticationError
        self.close(str(error))

    def _receive_hello(self) -> None:
        buffer = self._scratch[: HELLO.size - len(self._peer_hello)]
        self._peer_hello += buffer[: self._channel.receive_bytes(buffer)]
        if len(self._peer_hello) == HELLO.size:
            self._reader = self._start_session()

    def _send_hello(self, key: bytes) -> None:
        self._own_hello = build_hello(key, self._protocol_version)
        self._channel.send_buffers([self._own_hello])

    def _start_session(self) -> FrameReader:
        key = find_key(self._keys, self._peer_hello)
        if not self._is_client:
            # A client that is about to be refused gets a hello too, so that it can name the cause.
            self._send_hello(key or self._keys[0])
        check_version(self._peer_hello, self._protocol_version)
        if key is None:
            raise FrameError("the peer has the credentials of another cluster")
        own, peer = self._own_hello, self._peer_hello
        self._writer = FrameWriter(derive_session_key(key, own, peer, is_from_client=self._is_client))
        self._transmit(FrameKind.PING, 0, None)
        return FrameReader(derive_session_key(key, peer, own, is_from_client=not self._is_client))

    def _transmit(self, kind: FrameKind, call_id: int, message: Message | None) -> None:
        if self._writer is None or self.is_closed:
            return
        if self._channel.queued_bytes > MAX_SEND_QUEUE_BYTES and self.send_delay_s > MAX_FULL_QUEUE_DELAY_S:
            self.close(f"the peer left more than {MAX_SEND_QUEUE_BYTES} bytes unread")
            return
        channel = self._channel
        shared = SharedBlobs() if kind is FrameKind.REQUEST and isinstance(channel, LocalChannel) else None
        header, buffers = encode_value(message, shared) if message else (b"", [])
        body_size = sum(map(len, buffers)) if buffers else 0
        if len(header) + body_size > MAX_FRAME_BYTES:
            raise FrameError(f"frame size={len(header) + body_size} exceeds the limit of {MAX_FRAME_BYTES} bytes")
        frames: list[bytes | memoryview] = []
        pinned = buffers if buffers and any(map(get_memory_file, buffers)) else []
        if shared and shared.files and isinstance(channel, LocalChannel):
            channel.send_files(shared.files)
            frames += self._writer.build_frame(FrameKind.FILES, len(shared.files), 0, b"", [])
            pinned = pinned + shared.views
        frames += self._writer.build_frame(kind, call_id, message.type_code if message else 0, header, buffers)
        if body_size >= BULK_FRAME_BYTES and not self._has_sent_bulk_frame:
            self._has_sent_bulk_frame = True
            replace_bbr(channel.socket)
        if pinned and kind is FrameKind.REQUEST:
            self._pinned_by_call[call_id] = pinned
        elif pinned:
            frames += self._writer.build_frame(FrameKind.PING, 0, 0, b"", [])
            self._pinned_by_ping.append(pinned)
        elif kind is FrameKind.PING:
            self._pinned_by_ping.append([])
        channel.send_buffers(frames)

    def _schedule_silence_check(self) -> float:
        return self._timers.schedule_callback(self._check_silence, self.keepalive_interval_s, self._timer_group_index)

    def _close_channel(self) -> None:
        self._channel.close()
        for buffers in (*self._pinned_by_call.values(), *self._pinned_by_ping):
            for file in filter(None, map(get_memory_file, buffers)):
                file.is_reusable = False
        self._pinned_by_call.clear()
        self._pinned_by_ping.clear()
        self._bulk_receiver = None
        self._handshake_ended.set()


class TcpListener:
    def __init__(
        self, servers: list[socket.socket], create_connection: Callable[[socket.socket], TcpConnection]
    ) -> None:
        """The first of `servers` is the TCP socket."""
        self._servers = servers
        self._create_connection = create_connection
        self._connections: weakref.WeakSet[TcpConnection] = weakref.WeakSet()
        self._loop = asyncio.get_running_loop()
        self.address = Address(*servers[0].getsockname()[:2])
        for server in servers:
            server.setblocking(False)
            self._start_accepting(server)

    def _start_accepting(self, server: socket.socket) -> None:
        if server.fileno() >= 0:
            self._loop.add_reader(server.fileno(), self._accept_connections, server)

    def _accept_connections(self, server: socket.socket) -> None:
        try:
            for _ in range(LISTEN_BACKLOG):
                accepted = server.accept()[0]
                if accepted.family != socket.AF_UNIX or is_same_user(accepted):
                    self._connections.add(self._create_connection(accepted))
                else:
                    accepted.close()
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:
            logger.warning("cannot accept a connection on %s: %s", self.address, error)
            self._loop.remove_reader(server.fileno())
            self._loop.call_later(CONNECT_TIMEOUT_S, self._start_accepting, server)

    def close(self) -> None:
        for server in self._servers:
            if server.fileno() >= 0:
                self._loop.remove_reader(server.fileno())
                server.close()
        for connection in list(self._connections):
            connection.close()


class TcpNetwork:
    """Dials with the first of `keys` and accepts any of them, which allows a rotation without downtime."""

    protocol_version = DAEMON_PROTOCOL_VERSION

    def __init__(
        self,
        keys: Sequence[bytes],
        *,
        is_relay: bool = False,
        local_hosts: Container[str] = (),
        listens_locally: bool = False,
        timer_phase_s: float | None = None,
    ) -> None:
        """A relay passes bulk data on: it receives into memory files, which it sends without a copy or pacing.

        A connection to one of `local_hosts` uses a local socket if the listener's network has `listens_locally`. That
        listener's handlers must not read a request's Blobs after their reply, because the sender then reuses them.
        """
        self._keys = list(keys)
        self._is_relay = is_relay
        self._local_hosts = local_hosts
        self._listens_locally = listens_locally
        self._scratch = memoryview(bytearray(SCRATCH_BYTES))
        self._threads = ThreadPool(MAX_THREAD_COUNT, "transport")
        self._timers = SharedTimers(random.random() if timer_phase_s is None else timer_phase_s)
        self._senders: dict[Address, UdpSender] = {}

    async def connect(self, address: Address, router: Router | None = None) -> TcpConnection:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                local_socket = connect_locally(address) if address.host in self._local_hosts else None
                connected_socket = local_socket or await connect_socket(address)
        except OSError as error:
            raise UnreachableError(f"cannot connect to {address}: {str(error) or 'timed out'}") from error
        connection = self._create_connection(connected_socket, router or Router(), is_client=True)
        try:
            await connection.wait_authenticated(address)
        except asyncio.CancelledError:
            connection.close()
            raise
        return connection

    async def listen(self, address: Address, router: Router) -> TcpListener:
        server = socket.create_server(address, family=get_address_family(address), backlog=LISTEN_BACKLOG)
        if self._is_relay:
            replace_bbr(server)
        servers = [server]
        if self._listens_locally:
            name = build_local_name(Address(address.host, server.getsockname()[1]))
            try:
                servers.append(socket.create_server(name, family=socket.AF_UNIX, backlog=LISTEN_BACKLOG))
            except OSError as error:
                logger.warning("this server's writers will reach address=%s over TCP: %s", address, error)
        return TcpListener(servers, partial(self._create_connection, router=router, is_client=False))

    def _create_connection(self, connected_socket: socket.socket, router: Router, is_client: bool) -> TcpConnection:
        connection = TcpConnection(
            connected_socket,
            self._keys,
            router,
            self._scratch,
            self._threads,
            self._timers,
            is_client=is_client,
            is_relay=self._is_relay,
            protocol_version=self.protocol_version,
        )
        # The peer may have reset the connection already.
        with contextlib.suppress(OSError):
            if connected_socket.family != socket.AF_UNIX:
                connection.peer_host = connected_socket.getpeername()[0]
        return connection

    def listen_datagrams(self, address: Address) -> UdpListener:
        return UdpListener(self._keys, address)

    def send_datagram(self, addresses: list[Address], message: Message) -> None:
        datagram = encode_datagram(self._keys[0], message)
        for address in addresses:
            if address not in self._senders:
                self._senders[address] = UdpSender(address)
            self._senders[address].send_datagram(datagram)


class FrontendNetwork(TcpNetwork):
    """For the connections to and of front-ends."""

    protocol_version = FRONTEND_PROTOCOL_VERSION
