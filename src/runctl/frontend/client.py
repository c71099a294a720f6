"""Reads the rings of one front-end, and tracks its clock and whether it answers."""

import asyncio

from runctl.frontend.clock import ClockEstimate
from runctl.model.identifiers import Address
from runctl.model.ticks import MIN_TICK, Tick
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

READ_TIMEOUT_S = 5.0
OVERDUE_S = 1.0
# Longer than one TCP retransmission.
QUICK_READ_S = 0.3
# One failure may be the result of a stall of this process.
DOWN_FAILURE_COUNT = 2


class FrontendClient:
    def __init__(self, peers: PeerPool, address: Address, cluster_clock: ClockEstimate, stall_timeout_s: float) -> None:
        self._stall_timeout_s = stall_timeout_s
        self._was_read_quick = False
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
            data = await self._send_request(ReadRings(reads))
        except TransportError:
            data = None
        if not isinstance(data, RingData) or len(data.results) != len(reads):
            self._failure_count += 1
            return None
        self._failure_count, self._request_time = 0, None
        self._clock.add_sample(data.present_tick)
        self.oldest_tick, self.reply_time = data.oldest_tick, asyncio.get_running_loop().time()
        return data

    async def _send_request(self, request: ReadRings) -> RingData:
        """A sudden stall is probably TCP's retransmission backoff, which a new connection does not have.

        After a slow read the front-end may be overloaded instead, and repeating a read would add to that.
        """
        loop = asyncio.get_running_loop()
        was_read_quick, self._was_read_quick = self._was_read_quick, False
        start_time = loop.time()
        if was_read_quick and (connection := self._peers.get_connection(self._address)):
            try:
                data = await connection.call(request, self._stall_timeout_s)
            except UnreachableError:
                connection.close("a read stalled")
                return await self._send_request(request)
        else:
            data = await self._peers.call(self._address, request, READ_TIMEOUT_S)
        self._was_read_quick = loop.time() - start_time < QUICK_READ_S
        return data
