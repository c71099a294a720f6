"""Relays TCP connections from the caller's loopback interface to one address of the private network."""

import asyncio
import socket
from typing import cast

import uvloop

from runctl.model.identifiers import Address

_CONNECT_TIMEOUT_S = 5.0


class _Relay(asyncio.Protocol):
    """One side of a relayed connection."""

    transport: asyncio.Transport

    def __init__(self, peer: "_Relay | None" = None) -> None:
        self.peer = peer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self.peer:
            self.peer.peer = self

    def data_received(self, data: bytes) -> None:
        if self.peer and not self.peer.transport.is_closing():
            self.peer.transport.write(data)

    def pause_writing(self) -> None:
        if self.peer:
            self.peer.transport.pause_reading()

    def resume_writing(self) -> None:
        if self.peer:
            self.peer.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        if self.peer:
            self.peer.transport.close()


def run_forwarder(listener: socket.socket, destination: Address) -> None:
    uvloop.run(_accept_connections(listener, destination))


async def _accept_connections(listener: socket.socket, destination: Address) -> None:
    listener.setblocking(False)
    async with asyncio.TaskGroup() as tasks:
        while True:
            client_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
            tasks.create_task(_relay_connection(client_socket, destination))


async def _relay_connection(client_socket: socket.socket, destination: Address) -> None:
    """In every protocol of the cluster the client sends first, so nothing arrives before both sides are joined."""
    loop = asyncio.get_running_loop()
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            server_transport, server_side = await loop.create_connection(_Relay, *destination)
    except OSError:
        client_socket.close()
        return
    try:
        client_transport, _ = await loop.connect_accepted_socket(lambda: _Relay(server_side), client_socket)
    except OSError:
        server_transport.close()
        return
    if server_transport.is_closing():
        client_transport.close()
