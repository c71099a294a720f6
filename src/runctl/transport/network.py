"""The interface through which daemons reach each other. Seeded simulation substitutes its own."""

import socket
from typing import Protocol

from runctl.model.identifiers import Address
from runctl.protocol.base import Message
from runctl.transport.connection import Connection, Router


class Listener(Protocol):
    def close(self) -> None:
        """Stop accepting, and close the accepted connections."""


class DatagramListener(Listener, Protocol):
    def receive_datagrams(self) -> list[Message]:
        """Return the queued datagrams without waiting."""

    def receive_aged_datagrams(self) -> list[tuple[Message, float]]:
        """Like `receive_datagrams`, each with the time since it reached this host."""


class Network(Protocol):
    async def connect(self, address: Address, router: Router | None = None) -> Connection:
        """Return an authenticated connection, or raise UnreachableError."""

    async def listen(self, address: Address, router: Router) -> Listener:
        """Raise OSError if `address` is in use."""

    def listen_datagrams(self, address: Address) -> DatagramListener: ...

    def send_datagram(self, addresses: list[Address], message: Message) -> None:
        """Send without waiting or retrying."""


def get_address_family(address: Address) -> socket.AddressFamily:
    """A host name resolves to IPv4."""
    return socket.AF_INET6 if ":" in address.host else socket.AF_INET
