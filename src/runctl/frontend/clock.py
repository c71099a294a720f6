"""The detector clock: the median over the front-ends, extrapolated with the monotonic clock."""

import asyncio
import statistics

from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick, to_ticks
from runctl.protocol.frontend import ReadRings
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

POLL_INTERVAL_S = 0.5
POLL_TIMEOUT_S = 0.5
# A reply that was delayed makes the clock seem late, so the highest of this many recent offsets is used.
SAMPLE_COUNT = 4


def get_monotonic_ticks() -> int:
    return to_ticks(asyncio.get_running_loop().time())


class ClockEstimate:
    """One front-end's clock, as an offset from the monotonic clock. It never runs ahead of the front-end."""

    def __init__(self) -> None:
        self._offsets: list[int] = []

    def add_sample(self, present_tick: Tick) -> None:
        self._offsets = [*self._offsets[1 - SAMPLE_COUNT :], present_tick - get_monotonic_ticks()]

    def get_present_tick(self) -> Tick | None:
        return Tick(get_monotonic_ticks() + max(self._offsets)) if self._offsets else None


class DetectorClock:
    """Call `run` in a task, and `set_spec` when the spec changes."""

    def __init__(self, frontend_network: Network, spec: ClusterSpec) -> None:
        self._peers = PeerPool(frontend_network)
        self._estimates: dict[Address, ClockEstimate] = {}
        # The front-ends that did not answer their latest poll.
        self.unreachable: set[Address] = set()
        self.set_spec(spec)

    def set_spec(self, spec: ClusterSpec) -> None:
        addresses = dict.fromkeys(slot.frontend for slot in spec.slots)
        self._estimates = {address: self._estimates.get(address) or ClockEstimate() for address in addresses}
        self.unreachable.intersection_update(addresses)

    def get_present_tick(self) -> Tick | None:
        """Return None until a front-end has answered."""
        ticks = {address: tick for address, clock in self._estimates.items() if (tick := clock.get_present_tick())}
        current_ticks = [tick for address, tick in ticks.items() if address not in self.unreachable]
        return statistics.median_high(current_ticks or ticks.values()) if ticks else None

    async def run(self) -> None:
        try:
            while True:
                await asyncio.gather(*(self._poll_frontend(*item) for item in self._estimates.items()))
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._peers.close()

    async def _poll_frontend(self, address: Address, estimate: ClockEstimate) -> None:
        try:
            reply = await self._peers.call(address, ReadRings(), POLL_TIMEOUT_S)
        except TransportError:
            self.unreachable.add(address)
        else:
            self.unreachable.discard(address)
            estimate.add_sample(reply.present_tick)
