"""While the first name server is down, each lookup succeeds only after the resolver's timeout."""

import contextlib
import socket
import time

import pytest

from runctl.model.identifiers import Address
from runctl.protocol.base import Done
from runctl.protocol.queries import GetHealth
from runctl.transport.errors import UnreachableError
from runctl.transport.peers import PeerPool
from runctl.transport.tcp import TcpNetwork
from tests.support.storage_node import run_in_loop
from tests.unit.transport.test_tcp import KEY, start_server

# The lowest timeout that resolv.conf accepts.
LOOKUP_DELAY_S = 1.0


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(UnreachableError, match=r"^cannot connect to peer\.invalid:[0-9]+: timed out"),
    reason="CONNECT_TIMEOUT_S includes the lookup",
)
@run_in_loop
async def test_call_succeeds_after_a_slow_name_lookup(monkeypatch):
    def resolve_slowly(_host, port, *_arguments, **_options):
        time.sleep(LOOKUP_DELAY_S)
        return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", ("127.0.0.1", port))]

    listener = await start_server(Done)
    monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
    with contextlib.closing(listener), contextlib.closing(PeerPool(TcpNetwork([KEY]))) as peers:
        assert await peers.call(Address("peer.invalid", listener.address.port), GetHealth(), 20) == Done()
