import asyncio
import socket
import time
from contextlib import closing

import pytest

from runctl.model.identifiers import Address
from runctl.protocol.membership import Heartbeat
from runctl.transport.tcp import TcpNetwork
from tests.support.loopback import reserve_loopback_host
from tests.support.storage_node import run_in_loop


@pytest.mark.parametrize(("family", "host"), [(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")])
@run_in_loop
async def test_heartbeat_arrives(family, host):
    try:
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.bind((host, 0))
    except OSError as error:
        pytest.skip(f"host={host} is not available: {error}")
    network, heartbeat = TcpNetwork([bytes(32)]), Heartbeat("readout-a-0", 1, 1)
    with closing(network.listen_datagrams(Address(host, 0))) as listener:
        address = Address(host, listener._socket.getsockname()[1])
        async with asyncio.timeout(30):
            while not (messages := listener.receive_datagrams()):
                network.send_datagram([address], heartbeat)
                await asyncio.sleep(0.01)
    assert messages[0] == heartbeat


@pytest.mark.parametrize("clock_step_s", [0, -3600, 3600])
@run_in_loop
async def test_age_of_a_datagram_is_bounded_after_a_step_of_the_wall_clock(clock_step_s, monkeypatch):
    address = Address(reserve_loopback_host(), 7400)
    network, start_time, read_wall_clock = TcpNetwork([bytes(32)]), time.monotonic(), time.time
    monkeypatch.setattr(time, "time", lambda: read_wall_clock() + clock_step_s)
    with closing(network.listen_datagrams(address)) as listener:
        async with asyncio.timeout(30):
            while not (messages := listener.receive_aged_datagrams()):
                network.send_datagram([address], Heartbeat("readout-a-0", 1, 1))
                await asyncio.sleep(0.05)
    assert 0 <= messages[0][1] <= time.monotonic() - start_time
