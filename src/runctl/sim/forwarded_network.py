"""Connections from the caller to the daemons of a simulated cluster."""

from collections.abc import Sequence

from runctl.model.identifiers import Address
from runctl.sim.cluster import SimulatedCluster
from runctl.transport.connection import Router
from runctl.transport.tcp import TcpConnection, TcpNetwork


class ForwardedNetwork(TcpNetwork):
    """Dials the addresses of the cluster's spec through forwarders."""

    def __init__(self, cluster: SimulatedCluster, keys: Sequence[bytes]) -> None:
        super().__init__(keys)
        self._cluster = cluster

    async def connect(self, address: Address, router: Router | None = None) -> TcpConnection:
        return await super().connect(self._cluster.forward_address(address), router)
