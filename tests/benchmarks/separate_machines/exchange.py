"""A barrier at which the machines exchange their measurements. It has no authentication: use a private network."""

import socket
import time
from multiprocessing.connection import Connection
from typing import Any

import msgspec

PORT = 7200
CONNECT_TIMEOUT_S = 120.0


def connect_when_listening(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Exchange:
    """The last host is the hub. If a machine exits, every other one raises at its next call."""

    def __init__(self, hosts: list[str], index: int) -> None:
        self._index, self._is_hub = index, index == len(hosts) - 1
        if self._is_hub:
            with socket.create_server((hosts[-1], PORT), backlog=len(hosts)) as listener:
                listener.settimeout(CONNECT_TIMEOUT_S)
                self._peers = [Connection(listener.accept()[0].detach()) for _ in hosts[1:]]
        else:
            self._peers = [Connection(connect_when_listening(hosts[-1], PORT).detach())]

    def gather_values(self, value: Any = None) -> list[Any]:
        """Return all machines' values by index on the hub, and an empty list elsewhere."""
        if not self._is_hub:
            self._peers[0].send_bytes(msgspec.msgpack.encode([self._index, value]))
            return []
        values = dict(msgspec.msgpack.decode(peer.recv_bytes()) for peer in self._peers)
        return [*(values[index] for index in sorted(values)), value]

    def broadcast_value(self, value: Any = None) -> Any:
        """Return the hub's `value`."""
        if not self._is_hub:
            return msgspec.msgpack.decode(self._peers[0].recv_bytes())
        for peer in self._peers:
            peer.send_bytes(msgspec.msgpack.encode(value))
        return value

    def share_values(self, value: Any = None) -> list[Any]:
        return self.broadcast_value(self.gather_values(value))
