import asyncio
from types import SimpleNamespace

import pytest

from runctl.model.identifiers import Address
from runctl.node.controller_client import ControllerClient
from runctl.protocol.queries import GetHealth
from runctl.transport.errors import UnreachableError
from tests.support.storage_node import run_in_loop


@run_in_loop
async def test_calls_share_the_unanswered_probe_of_each_controller():
    addresses, probed_addresses = [Address("a", 1), Address("b", 1)], []

    async def call_silent_controller(address, *_):
        probed_addresses.append(address)
        await asyncio.Event().wait()

    async def expect_timeout():
        with pytest.raises(UnreachableError):
            await client.call(GetHealth(), timeout_s=0.5)

    client = ControllerClient(SimpleNamespace(call=call_silent_controller), addresses)
    await asyncio.gather(*(expect_timeout() for _ in range(5)))
    assert probed_addresses == addresses
