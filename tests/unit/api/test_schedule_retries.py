"""The rate at which an API server repeats a schedule to agents that do not answer."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from runctl.api_server.window_delivery import WindowDelivery
from runctl.model.identifiers import Address
from runctl.protocol.windows import DeliverWindows
from tests.support.storage_node import run_in_loop


@run_in_loop
async def test_many_silent_agents_share_a_limited_rate_of_retries():
    delivery, addresses = WindowDelivery(MagicMock()), [Address("agent.invalid", port) for port in range(1200)]
    delivery._send_windows = AsyncMock(return_value=None)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(delivery._retry_delivery(DeliverWindows(), addresses), 2)
    assert delivery._send_windows.await_count <= len(addresses)
