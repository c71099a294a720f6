"""Performs replication's actions on the network, and turns their results into events. It decides nothing."""

import asyncio
from collections.abc import Callable
from functools import partial

from runctl.log.batches import PendingAppend
from runctl.log.storage_messages import (
    AppendFinished,
    ConnectNodes,
    NodeConnectionChanged,
    ProbeFinished,
    SendAppend,
    SendProbe,
    StorageAction,
    StorageEvent,
)
from runctl.node.spans import SpanKind, record_span
from runctl.protocol.storage import Append, AppendReply
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.network import Network
from runctl.transport.standing import StandingConnections

# A dead node's connection closes much sooner. A slow node's reply is awaited, because there may be no other node.
CALL_TIMEOUT_S = 60.0


class StorageClient:
    def __init__(self, network: Network, dispatch_event: Callable[[StorageEvent], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._dispatch_event = dispatch_event
        self._connections = StandingConnections(network, self._handle_connection_change)

    def get_connection(self, node: str) -> Connection | None:
        return self._connections.get_connection(node)

    def perform_action(self, action: StorageAction) -> None:
        match action:
            case SendAppend(append, request):
                connection = self._connections.select_stripe(append.replica.node, append.byte_count)
                self._call_node(connection, request).add_done_callback(partial(self._finish_append, append))
            case SendProbe(node, request):
                self._call_node(self.get_connection(node), request).add_done_callback(partial(self._finish_probe, node))
            case ConnectNodes(addresses):
                self._connections.set_addresses(addresses)

    def _call_node(self, connection: Connection | None, request: Append) -> asyncio.Future[AppendReply]:
        """`connection` is None if it has just closed, and the event for that is still to come."""
        if connection:
            return connection.call(request, CALL_TIMEOUT_S)
        call: asyncio.Future[AppendReply] = self._loop.create_future()
        call.set_exception(UnreachableError("the connection to the storage node has closed"))
        return call

    def _finish_append(self, append: PendingAppend, call: asyncio.Future[AppendReply]) -> None:
        if error := call.exception():
            self._dispatch_event(AppendFinished(append, None, isinstance(error, RefusedError)))
        else:
            record_span(SpanKind.APPEND, append.send_time, self._loop.time())
            self._dispatch_event(AppendFinished(append, call.result()))

    def _finish_probe(self, node: str, call: asyncio.Future[AppendReply]) -> None:
        self._dispatch_event(ProbeFinished(node, None if call.exception() else call.result()))

    def _handle_connection_change(self, node: str) -> None:
        self._dispatch_event(NodeConnectionChanged(node, self.get_connection(node) is not None))
