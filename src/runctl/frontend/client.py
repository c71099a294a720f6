"""Reads the rings of one front-end, and tracks its clock and whether it answers."""

import asyncio

from runctl.frontend.clock import ClockEstimate
from runctl.model.identifiers import Address
from runctl.model.ticks import MIN_TICK, Tick
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

READ_TIMEOUT_S = 5.0
OVERDUE_S = 1.0
# One failure may be the result of a stall of this process.
DOWN_FAILURE_COUNT = 2


class FrontendClient:
    def __init__(self, peers: PeerPool, address: Address, cluster_clock: ClockEstimate) -> None:
        self._peers = peers
        self._address = address
        self._clock = ClockEstimate()
        self._cluster_clock = cluster_clock
        self._failure_count = 0
        self._request_time: float | None = None
        # The ring's oldest tick in the latest reply.
        self.oldest_tick = MIN_TICK
        self.reply_time = float("-inf")

    @property
    def is_down(self) -> bool:
        return self._failure_count >= DOWN_FAILURE_COUNT

    @property
    def is_overdue(self) -> bool:
        return self._request_time is not None and asyncio.get_running_loop().time() - self._request_time > OVERDUE_S

    def get_present_tick(self) -> Tick:
        """Use the cluster's clock until the front-end has answered. Return MIN_TICK if neither is known."""
        return self._clock.get_present_tick() or self._cluster_clock.get_present_tick() or MIN_TICK

    async def read_rings(self, reads: list[RingRead]) -> RingData | None:
        """Return None if the front-end gives no usable reply."""
        self._request_time = self._request_time or asyncio.get_running_loop().time()
        try:
            data = await self._peers.call(self._address, ReadRings(reads), READ_TIMEOUT_S)
        except TransportError:
            data = None
        if not isinstance(data, RingData) or len(data.results) != len(reads):
            self._failure_count += 1
            return None
        self._failure_count, self._request_time = 0, None
        self._clock.add_sample(data.present_tick)
        self.oldest_tick, self.reply_time = data.oldest_tick, asyncio.get_running_loop().time()
        return data
