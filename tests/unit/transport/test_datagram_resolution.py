"""Heartbeats to a host name whose IP address changes. The sockets are on loopback, and the time is virtual."""

import asyncio
import socket
from contextlib import closing

import pytest

from runctl.model.identifiers import Address
from runctl.protocol.membership import Heartbeat
from runctl.transport.tcp import TcpNetwork
from tests.simulation.virtual_loop import VirtualLoop
from tests.support.loopback import reserve_loopback_host

ADDRESS = Address("controller.invalid", 7400)
RESOLUTION_TIMEOUT_S = 60


class ResolvingLoop(VirtualLoop):
    """Resolves names without a thread, and connects datagram sockets."""

    async def getaddrinfo(self, host, port, **options):
        return socket.getaddrinfo(host, port, **options)

    async def sock_connect(self, sock, address):
        sock.connect((await self.getaddrinfo(*address))[0][-1])


@pytest.mark.xfail(
    reason="`UdpSender` resolves its address once",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^no heartbeat reached the new IP address"),
)
def test_heartbeats_follow_a_host_name_to_its_new_ip_address(monkeypatch):
    async def count_heartbeats(network, host):
        """Point the name to `host`, and return how many heartbeats arrive there."""
        address = Address(host, ADDRESS.port)
        records = [(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_UDP, "", tuple(address))]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: records)
        heartbeat_count = 0
        with closing(network.listen_datagrams(address)) as listener:
            for sequence in range(10 * RESOLUTION_TIMEOUT_S):
                network.send_datagram([ADDRESS], Heartbeat("readout-a-0", 1, sequence))
                await asyncio.sleep(0.1)
                heartbeat_count += len(listener.receive_datagrams())
        return heartbeat_count

    async def change_ip_address():
        network = TcpNetwork([bytes(32)])
        assert await count_heartbeats(network, reserve_loopback_host())
        assert await count_heartbeats(network, reserve_loopback_host()), "no heartbeat reached the new IP address"

    with closing(ResolvingLoop()) as loop:
        loop.run_until_complete(change_ip_address())
