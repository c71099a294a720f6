import asyncio

import pytest

from runctl.protocol.base import Done
from runctl.protocol.queries import GetHealth
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import UnreachableError
from runctl.transport.frames import FrameKind
from tests.simulation.virtual_loop import VirtualLoop


class UnansweredConnection(Connection):
    def _transmit(self, kind, call_id, message):
        pass

    def _close_channel(self):
        pass


@pytest.mark.parametrize(
    ("tolerates_idle_peers", "is_used", "expected_s"), [(False, False, 4), (True, False, 10), (True, True, 4)]
)
def test_only_an_unused_connection_notices_a_dead_peer_later(tolerates_idle_peers, is_used, expected_s):
    async def measure_time_until_closed():
        loop = asyncio.get_running_loop()
        start_time, connection = loop.time(), UnansweredConnection(Router(tolerates_idle_peers=tolerates_idle_peers))
        connection._receive(FrameKind.PONG, 0, None)
        if is_used:
            connection.send(Done())
        await connection.wait_closed()
        return loop.time() - start_time

    assert VirtualLoop().run_until_complete(measure_time_until_closed()) == pytest.approx(expected_s, abs=0.01)


@pytest.mark.parametrize("timeout_s", [0.2, 1.0, 2.5])
def test_call_expires_at_its_deadline_between_silence_checks(timeout_s):
    async def measure_time_until_expired():
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        with pytest.raises(UnreachableError, match="no reply to GetHealth"):
            await UnansweredConnection(Router()).call(GetHealth(), timeout_s)
        return loop.time() - start_time

    assert VirtualLoop().run_until_complete(measure_time_until_expired()) == pytest.approx(timeout_s)
