"""The connections between a readout process and the other writers of its slots. It decides nothing."""

import asyncio
import contextlib
from collections.abc import Callable, Container, Mapping

from runctl.model.identifiers import Address
from runctl.protocol.base import Message
from runctl.protocol.leases import (
    ConfirmHeartbeats,
    GetPeerReport,
    PeerHeartbeat,
    PeerReport,
    RepeatProgress,
    ReportProgress,
    WakePeer,
)
from runctl.readout.core.events import (
    Event,
    HeartbeatsConfirmed,
    HeartbeatsReceived,
    PeerConnectionChanged,
    PeerExited,
    PeerReported,
    PeerReportFetched,
    RepetitionRequested,
    WakeRequested,
)
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import TransportError
from runctl.transport.network import DatagramListener, Network
from runctl.transport.standing import StandingConnections

# Heartbeats show whether a peer is alive, and a report finds a broken connection. So pings only free its resources.
IDLE_INTERVAL_COUNT = 64


def create_peer_router() -> Router:
    """For both ends of the connections between writers."""
    return Router(tolerates_idle_peers=True, idle_interval_count=IDLE_INTERVAL_COUNT)


class PeerLinks:
    def __init__(
        self,
        node: str,
        network: Network,
        dispatch_event: Callable[[Event], None],
        greet_peer: Callable[[Connection], None],
    ) -> None:
        """`greet_peer` is called with each new connection to a peer."""
        self._node = node
        self._network = network
        self._dispatch_event = dispatch_event
        self._greet_peer = greet_peer
        self._connections = StandingConnections(network, self._handle_connection_change, create_peer_router())
        self._addresses: Mapping[str, Address] = {}
        # For each peer, the connection of its latest report and the task that waits for it to close.
        self._incoming: dict[str, tuple[Connection, asyncio.Task[None]]] = {}
        self._polled_peers: set[str] = set()
        self._datagrams: DatagramListener | None = None

    def add_handlers(self, router: Router) -> None:
        router.add(PeerReport, self._handle_report)
        router.add(ConfirmHeartbeats, lambda _, message: self._dispatch_event(HeartbeatsConfirmed(message.node)))
        router.add(WakePeer, lambda _, message: self._dispatch_event(WakeRequested(message.node)))
        router.add(RepeatProgress, lambda _, message: self._request_repetition(message))

    def listen_heartbeats(self, address: Address) -> None:
        """Heartbeats never wake this process. They wait for `poll_reports`."""
        self._datagrams = self._network.listen_datagrams(address)

    def close(self) -> None:
        self.set_addresses({})
        if self._datagrams:
            self._datagrams.close()

    def set_addresses(self, addresses: Mapping[str, Address]) -> None:
        self._addresses = addresses
        self._connections.set_addresses(addresses)

    def set_polling(self, node: str, is_polled: bool) -> None:
        (self._polled_peers.add if is_polled else self._polled_peers.discard)(node)
        self._incoming[node][0].set_polling(is_polled)

    def poll_reports(self) -> None:
        """Dispatch the reports and heartbeats that have arrived without waking this process."""
        for node in sorted(self._polled_peers):
            self._incoming[node][0].poll_frames()
        datagrams = self._datagrams.receive_aged_datagrams() if self._datagrams else []
        if heartbeats := [(message, age_s) for message, age_s in datagrams if isinstance(message, PeerHeartbeat)]:
            self._dispatch_event(HeartbeatsReceived(heartbeats))

    def get_connection(self, node: str) -> Connection | None:
        return self._connections.get_connection(node)

    def list_connections(self) -> list[Connection]:
        return list(filter(None, map(self._connections.get_connection, self._addresses)))

    def send_message(self, node: str, message: Message) -> None:
        if connection := self._connections.get_connection(node):
            connection.send(message)

    def send_heartbeat(self, addresses: list[Address], heartbeat: PeerHeartbeat) -> None:
        self._network.send_datagram(addresses, heartbeat)

    def broadcast_message(self, message: Message) -> None:
        for connection in self.list_connections():
            connection.send(message)

    def relay_report(self, report: ReportProgress, nodes: Container[str]) -> None:
        """Ask one peer among `nodes`, each in turn, to pass `report` on to the controller."""
        names = [name for name in self._addresses if name in nodes]
        if connections := list(filter(None, map(self._connections.get_connection, names))):
            connections[report.sequence % len(connections)].send(report)

    async def fetch_reports(self, timeout_s: float) -> None:
        """This dials, because after a partition TCP takes as long again to retransmit on the old connections."""
        await asyncio.gather(*(self._fetch_report(address, timeout_s) for address in self._addresses.values()))

    async def _fetch_report(self, address: Address, timeout_s: float) -> None:
        with contextlib.suppress(TransportError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                with contextlib.closing(await self._network.connect(address)) as connection:
                    report = await connection.call(GetPeerReport(self._node), timeout_s)
            self._dispatch_event(PeerReportFetched(report))

    def _request_repetition(self, message: RepeatProgress) -> None:
        self._dispatch_event(RepetitionRequested(message.node, message.slots))

    def _handle_report(self, connection: Connection, report: PeerReport) -> None:
        age_s = connection.measure_receive_age() if connection.is_polled else 0.0
        previous = self._incoming.get(report.node)
        if previous is None or previous[0] is not connection:
            if previous:
                previous[0].set_polling(False)
                previous[1].cancel()
            self._incoming[report.node] = connection, asyncio.create_task(self._watch_exit(report.node, connection))
            connection.set_polling(report.node in self._polled_peers)
        self._dispatch_event(PeerReported(report, age_s))

    async def _watch_exit(self, node: str, connection: Connection) -> None:
        await connection.wait_closed()
        # Its last heartbeat has ticks that need not be saved again.
        self.poll_reports()
        self._dispatch_event(PeerExited(node))

    def _handle_connection_change(self, node: str) -> None:
        if connection := self._connections.get_connection(node):
            self._greet_peer(connection)
        self._dispatch_event(PeerConnectionChanged(node, connection is not None))
