"""Receives an export worker's pages in child processes.

The `ssl` module takes the GIL for each 16 KiB record, so a process cannot decrypt while it writes HDF5. A fetcher
decrypts a page, and the worker receives it from a socket in one call. A fetcher ends when that socket is closed.
"""

import os
import socket
from collections.abc import Sequence
from multiprocessing.connection import Connection
from queue import SimpleQueue
from ssl import SSLContext
from typing import NoReturn

from msgspec.structs import replace

from runctl.client.bulk_transport import BulkTransport
from runctl.client.log_reads import LogReadMethods
from runctl.client.settings import ClientSettings
from runctl.model.blocks import Block, LogRange, decode_blocks, encode_blocks


class BulkClient(LogReadMethods):
    def _create_transport(self, tls_context: SSLContext) -> BulkTransport:
        return BulkTransport(tls_context)


class _Channel:
    """Carries pickled messages, and pages between them."""

    def __init__(self, connected_socket: socket.socket) -> None:
        self.socket = connected_socket
        self.messages: Connection = Connection(os.dup(connected_socket.fileno()))

    def close(self) -> None:
        self.socket.close()
        self.messages.close()


class FetcherPool:
    """Create it before any thread, because it forks. `read_logs` is safe to call from several threads."""

    def __init__(self, settings: ClientSettings, endpoint_indexes: range, private_connection: Connection) -> None:
        """Start one fetcher for each of `endpoint_indexes`. The fetchers close `private_connection`."""
        self._idle_channels: SimpleQueue[_Channel] = SimpleQueue()
        self._pids: list[int] = []
        inherited: list[Connection | _Channel] = [private_connection]
        for index in endpoint_indexes:
            worker_end, fetcher_end = map(_Channel, socket.socketpair())
            inherited.append(worker_end)
            if (pid := os.fork()) == 0:
                _run_fetcher(settings, index % len(settings.endpoints), fetcher_end, inherited)
            self._pids.append(pid)
            fetcher_end.close()
            self._idle_channels.put(worker_end)

    def close(self) -> None:
        """Wait for the reads in progress, and then for the fetchers to end."""
        for _ in self._pids:
            self._idle_channels.get().close()
        for pid in self._pids:
            os.waitpid(pid, 0)

    def read_logs(self, ranges: Sequence[LogRange]) -> list[Block]:
        channel = self._idle_channels.get()
        try:
            channel.messages.send(ranges)
            if isinstance(reply := channel.messages.recv(), Exception):
                raise reply
            return list(decode_blocks(_receive_exactly(channel.socket, reply)))
        except (EOFError, ConnectionError) as error:
            raise ChildProcessError("a process that receives the export's data has ended") from error
        finally:
            self._idle_channels.put(channel)


def _receive_exactly(connected_socket: socket.socket, byte_count: int) -> bytes:
    data = b""
    while len(data) < byte_count:
        if not (part := connected_socket.recv(byte_count - len(data), socket.MSG_WAITALL)):
            raise EOFError
        data += part
    return data


def _run_fetcher(
    settings: ClientSettings, endpoint_index: int, channel: _Channel, inherited: Sequence[Connection | _Channel]
) -> NoReturn:
    try:
        for connection in inherited:
            connection.close()
        # The fetchers prefer different API servers, each of which is limited by one core too.
        endpoints = settings.endpoints[endpoint_index:] + settings.endpoints[:endpoint_index]
        client = BulkClient(replace(settings, endpoints=endpoints))
        while ranges := channel.messages.recv():
            try:
                blocks = client.read_logs(ranges)
            except Exception as error:
                channel.messages.send(error)
                continue
            channel.messages.send(sum(block.size_bytes for block in blocks))
            for buffer in encode_blocks(blocks):
                channel.socket.sendall(buffer)
    finally:
        os._exit(0)
