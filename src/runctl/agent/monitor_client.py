"""The agent's connection to one monitor."""

import asyncio
import socket
from typing import Self

from runctl.agent.fork_server import ForkServer
from runctl.agent.monitor_protocol import (
    STATUS_DECODER,
    Launch,
    MonitorCommand,
    MonitorStatus,
    encode_line,
    is_peer_trusted,
)

# A status holds its process's declaration, which can be as large as a configuration file.
MAX_LINE_BYTES = 2**26


class MonitorClient:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    @classmethod
    async def connect(cls, address: str) -> Self:
        """Raise ConnectionRefusedError if no monitor listens at `address`."""
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
            connection.connect(address)
            if not is_peer_trusted(connection):
                raise PermissionError(f"another user holds the Unix socket @{address[1:]}")
            return cls(*await asyncio.open_unix_connection(sock=connection.dup(), limit=MAX_LINE_BYTES))

    @classmethod
    async def start(cls, address: str, fork_server: ForkServer, launch: Launch) -> Self:
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(address)
            listener.listen()
            client = await cls.connect(address)
            fork_server.start_monitor(listener)
        client.send_command(launch)
        return client

    def send_command(self, command: MonitorCommand) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_line(command))

    async def receive_status(self) -> MonitorStatus | None:
        """Return None when the monitor has exited."""
        try:
            return STATUS_DECODER.decode(await self._reader.readuntil())
        except (ConnectionError, asyncio.IncompleteReadError):
            return None

    def close(self) -> None:
        self._writer.close()
