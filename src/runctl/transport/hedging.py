"""Calls that any one of several peers can answer."""

import asyncio
from collections.abc import Callable, Mapping

from runctl.model.identifiers import Address
from runctl.protocol.base import ReplyT, Request
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

# The fraction of the timeout for which only the preferred peer is asked.
HEDGE_FRACTION = 0.25


class HedgedCaller:
    """Asks the peer that answered last time, and all others only if it fails or is late."""

    def __init__(self, select_peers: Callable[[Address], PeerPool]) -> None:
        self._select_peers = select_peers
        self._preferred_address: Address | None = None

    async def call_any(self, requests: Mapping[Address, Request[ReplyT]], timeout_s: float) -> tuple[ReplyT, float]:
        """Return the first reply and the loop time at which its request was sent, or raise UnreachableError."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s

        async def call_peer(address: Address) -> tuple[Address, ReplyT, float] | None:
            send_time = loop.time()
            try:
                reply = await self._select_peers(address).call(address, requests[address], max(0, deadline - send_time))
            except TransportError:
                return None
            return address, reply, send_time

        addresses = sorted(requests, key=lambda address: address != self._preferred_address)
        calls = [asyncio.create_task(call_peer(address)) for address in addresses[:1]]
        try:
            if len(addresses) > 1:
                await asyncio.wait(calls, timeout=HEDGE_FRACTION * timeout_s)
                if not (calls[0].done() and calls[0].result()):
                    calls += [asyncio.create_task(call_peer(address)) for address in addresses[1:]]
            for call in asyncio.as_completed(calls):
                if result := await call:
                    self._preferred_address, reply, send_time = result
                    return reply, send_time
        finally:
            for task in calls:
                task.cancel()
        raise UnreachableError(f"none of {len(addresses)} peers answered within {timeout_s:.3g} s")
