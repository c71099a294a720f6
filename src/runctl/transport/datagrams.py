"""Authenticated UDP messages: MAC, type code, MessagePack. Unlike on TCP, a lost one does not delay the next."""

import asyncio
import contextlib
import hmac
import socket
import struct
import time
from collections.abc import Sequence

import msgspec

from runctl.model.identifiers import Address
from runctl.protocol.base import MESSAGE_TYPES, Message
from runctl.transport.frames import MAC_SIZE, compute_mac
from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION
from runctl.transport.network import get_address_family

MAX_DATAGRAM_BYTES = 16384
RECEIVE_BUFFER_BYTES = 4 * 2**20
MAX_BATCH_SIZE = 10_000
# Linux's option, which Python does not name, and the `struct timespec` that it adds to each datagram.
SO_TIMESTAMPNS = 35
TIMESTAMP = struct.Struct("ll")
_TIMESTAMP_SPACE = socket.CMSG_SPACE(TIMESTAMP.size)
# It enters each MAC, so that a daemon with another protocol, to which no connection is possible, counts as down.
_VERSION_PREFIX = bytes([DAEMON_PROTOCOL_VERSION])


def encode_datagram(key: bytes, message: Message) -> bytes:
    content = message.type_code.to_bytes(4, "little") + msgspec.msgpack.encode(message)
    return compute_mac(key, _VERSION_PREFIX + content) + content


def decode_datagram(keys: Sequence[bytes], datagram: bytes) -> Message | None:
    """Return None for a datagram that is malformed or not authentic."""
    content = datagram[MAC_SIZE:]
    for key in keys:
        if hmac.compare_digest(compute_mac(key, _VERSION_PREFIX + content), datagram[:MAC_SIZE]):
            try:
                return msgspec.msgpack.decode(content[4:], type=MESSAGE_TYPES[int.from_bytes(content[:4], "little")])
            except (KeyError, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                break
    return None


class UdpListener:
    def __init__(self, keys: Sequence[bytes], address: Address) -> None:
        self._keys = keys
        self._socket = socket.socket(get_address_family(address), socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._socket.bind(address)
        # When the queue was last found empty.
        self._empty_time = time.monotonic()

    def receive_datagrams(self) -> list[Message]:
        messages = []
        with contextlib.suppress(BlockingIOError):
            for _ in range(MAX_BATCH_SIZE):
                if message := decode_datagram(self._keys, self._socket.recv(MAX_DATAGRAM_BYTES)):
                    messages.append(message)
        return messages

    def receive_aged_datagrams(self) -> list[tuple[Message, float]]:
        """The timestamps are of the wall clock. A step of that cannot put an arrival before the previous call."""
        messages, call_time = [], time.monotonic()
        try:
            for _ in range(MAX_BATCH_SIZE):
                datagram, [(_, _, stamp)], _, _ = self._socket.recvmsg(MAX_DATAGRAM_BYTES, _TIMESTAMP_SPACE)
                if message := decode_datagram(self._keys, datagram):
                    seconds, nanoseconds = TIMESTAMP.unpack(stamp)
                    age_s = time.time() - seconds - nanoseconds / 1e9
                    messages.append((message, max(0.0, min(age_s, time.monotonic() - self._empty_time))))
        except BlockingIOError:
            self._empty_time = call_time
        return messages

    def close(self) -> None:
        self._socket.close()


class UdpSender:
    """One socket per destination, so that datagrams queued for a dead host cannot fill another's send buffer."""

    def __init__(self, address: Address) -> None:
        self._address = address
        self._socket = socket.socket(get_address_family(address), socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._resolution = asyncio.create_task(self._resolve_address())

    async def _resolve_address(self) -> None:
        while True:
            try:
                return await asyncio.get_running_loop().sock_connect(self._socket, tuple(self._address))
            except OSError:
                await asyncio.sleep(0.2)

    def send_datagram(self, datagram: bytes) -> None:
        with contextlib.suppress(OSError):
            self._socket.send(datagram)
