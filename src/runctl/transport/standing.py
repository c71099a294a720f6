"""Connections that are kept open whether or not they are in use."""

import asyncio
from collections.abc import Callable, Mapping
from operator import attrgetter

from runctl.model.identifiers import Address
from runctl.transport.buffers import BULK_BYTES
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import UnreachableError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

REDIAL_INTERVAL_S = 0.25
MAX_STRIPE_COUNT = 4
# A quicker connection is limited by CPU time, and more threads would only compete for the GIL.
MIN_STRIPING_DELAY_S = 0.025
# But one receiving thread takes only about 3 GB/s, so a real slot's messages do not queue behind each other.
MIN_STRIPING_QUEUE_BYTES = 16 * 2**20


_get_congestion = attrgetter("send_delay_s", "unsent_bytes")


def _is_congested(connection: Connection) -> bool:
    return connection.send_delay_s > MIN_STRIPING_DELAY_S or connection.unsent_bytes >= MIN_STRIPING_QUEUE_BYTES


class StandingConnections:
    def __init__(self, network: Network, on_change: Callable[[str], None], router: Router | None = None) -> None:
        """`on_change` is called with the name of a peer whose connection has opened or closed."""
        self._network = network
        self._on_change = on_change
        self._router = router or Router(tolerates_idle_peers=True)
        self._dialers: dict[tuple[str, Address], asyncio.Task[None]] = {}
        self._connections: dict[str, Connection] = {}
        self._stripes: dict[Connection, tuple[PeerPool, Address]] = {}

    def set_addresses(self, addresses: Mapping[str, Address]) -> None:
        for peer in [peer for peer in self._dialers if peer not in addresses.items()]:
            self._dialers.pop(peer).cancel()
        for peer in addresses.items():
            if peer not in self._dialers:
                self._dialers[peer] = asyncio.create_task(self._maintain_connection(*peer))

    def get_connection(self, name: str) -> Connection | None:
        connection = self._connections.get(name)
        return connection if connection and not connection.is_closed else None

    def select_stripe(self, name: str, byte_count: int) -> Connection | None:
        """Like `get_connection`, but a bulk message avoids a slow connection for a parallel one."""
        selected = self.get_connection(name)
        if selected and byte_count >= BULK_BYTES:
            peers, address = self._stripes[selected]
            for index in range(1, MAX_STRIPE_COUNT):
                if _is_congested(selected) and (stripe := peers.get_parallel_pool(index).get_connection(address)):
                    selected = min(selected, stripe, key=_get_congestion)
        return selected

    async def _maintain_connection(self, name: str, address: Address) -> None:
        while True:
            try:
                connection = self._connections[name] = await self._network.connect(address, self._router)
            except UnreachableError:
                pass
            else:
                self._stripes[connection] = PeerPool(self._network), address
                try:
                    self._on_change(name)
                    await connection.wait_closed()
                finally:
                    connection.close()
                    self._stripes.pop(connection)[0].close()
                    self._on_change(name)
            await asyncio.sleep(REDIAL_INTERVAL_S)
