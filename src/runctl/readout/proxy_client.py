"""Has other readout processes transfer the ticks that a slot's writers do not save in time.

Only a controller can grant an auxiliary lease. Without one, a slot whose working writers are all slow would overrun its
ring beside idle servers. So its leading writer sends ranges to proxies, and counts them as saved when they reply.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from runctl.model.identifiers import Address, SlotId
from runctl.model.ticks import Tick, to_ticks
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.proxies import select_proxies
from runctl.protocol.proxies import GetProxies, ProxyList, TransferResult, TransferTicks
from runctl.readout.capture import SlotCapture
from runctl.readout.claims import Demand, ProxyClaim
from runctl.readout.proxy_service import TRANSFER_TIMEOUT_S
from runctl.readout.slots import CaptureSet
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

# The backlog at which a controller would grant an auxiliary lease.
MIN_BACKLOG_S = 1.5
# After a change of the configuration, one slot's proxies are fetched in each such interval, to spare the controller.
REFRESH_INTERVAL_S = 2.0
# A process that has refused or saved nothing is not asked again for this long.
RETRY_DELAY_S = 0.5
# After a transfer, a slow writer reads nothing for this long. Its reads would save little, and
# would delay its next requests by seconds.
READ_PAUSE_S = 2.0
# Of the rate of its slots.
MAX_SLOW_FRACTION = 0.25


@dataclass(eq=False)
class ProxyState:
    name: str
    address: Address
    # It is infinite while a request is in flight.
    retry_time: float = 0.0
    # Of the latest transfer. The quickest proxy gets the oldest ticks, and one that has refused gets the newest.
    duration_s: float = STALL_TIMEOUT_S


class ProxyClient:
    def __init__(self, context: NodeContext, slots: CaptureSet, has_controller: Callable[[SlotId], bool]) -> None:
        self._context = context
        self._slots = slots
        self._has_controller = has_controller
        self._loop = asyncio.get_running_loop()
        self._peers = PeerPool(context.network, Router(tolerates_idle_peers=True))
        self._proxies: dict[tuple[str, Address], ProxyState] = {}
        self._proxy_lists: dict[SlotId, ProxyList] = {}
        # Since when no other writer has preceded this one, by slot.
        self._leading_times: dict[SlotId, float] = {}
        # What the latest refusal took, or any quicker reply since. It is seconds if this process's link is saturated.
        self._round_trip_s = 0.0

    def close(self) -> None:
        self._peers.close()

    async def follow_controller(self, link: ControllerLink) -> None:
        """Keep the proxies current after `apply`. When they are needed, no controller can name them."""
        while True:
            await asyncio.sleep(link.get_phase_delay(REFRESH_INTERVAL_S))
            outdated_slots = (
                slot
                for slot in self._slots.captures
                if self._proxy_lists.get(slot, self._context.spec).generation < link.marks.spec_generation
            )
            if link.is_connected and (slot := next(outdated_slots, None)) is not None:
                with contextlib.suppress(TransportError):
                    self._proxy_lists[slot] = await link.call(self._build_list_request(slot), REFRESH_INTERVAL_S)

    def _build_list_request(self, slot: SlotId) -> GetProxies:
        return GetProxies(slot, self._context.node.name, self._context.node.server.name)

    def request_transfers(self) -> None:
        """Call this periodically. The oldest range of any slot goes first.

        If one slot took the best proxies for all its ranges, another's oldest ticks would go to proxies that refuse.
        Over a slow link, each refusal costs seconds of ring headroom.
        """
        now, captures = self._loop.time(), self._slots.captures
        self._leading_times = {
            slot: self._leading_times.get(slot, now) for slot, capture in captures.items() if not capture.is_preceded
        }
        late_captures = [captures[slot] for slot in self._leading_times if self._needs_proxy(captures[slot], now)]
        demands = {capture: demand for capture in late_captures if (demand := self._find_demand(capture, now))}
        while demands:
            capture = min(demands, key=lambda capture: demands[capture].start_tick)
            demand = demands.pop(capture)
            if (free_proxy := next(self._iterate_free_proxies(capture.spec.slot, now), None)) is None:
                continue
            proxy, connection = free_proxy
            claim = capture.add_proxy_claim(demand, now)
            proxy.retry_time = math.inf
            reply = connection.call(self._build_request(capture, demand), TRANSFER_TIMEOUT_S)
            reply.add_done_callback(partial(self._finish_transfer, proxy, capture, claim, now))
            if next_demand := self._find_demand(capture, now):
                demands[capture] = next_demand

    def _find_demand(self, capture: SlotCapture, now: float) -> Demand | None:
        return capture.find_proxy_demand(self._get_present_tick(capture), to_ticks(self._round_trip_s), now)

    def _get_present_tick(self, capture: SlotCapture) -> Tick:
        return self._slots.scheduler.get_frontend(capture).get_present_tick()

    def _needs_proxy(self, capture: SlotCapture, now: float) -> bool:
        """Data that crashes its writers must not reach the proxies.

        Such a slot has no standby once it is isolated, and until then no writer leads in it for long.
        """
        return (
            capture.backlog_s > MIN_BACKLOG_S
            and not self._has_controller(capture.spec.slot)
            and bool(capture.peers)
            and now - self._leading_times[capture.spec.slot] > STALL_TIMEOUT_S
        )

    def _is_process_slow(self, now: float) -> bool:
        """In an overload, claims are slow too, but the proxies could not replace what this process saves."""
        captures = self._slots.captures.values()
        saved_bytes_per_s = sum(sum(capture.statistics.bytes_per_s.values()) for capture in captures)
        required_bytes_per_s = sum(capture.estimate_rate() for capture in captures if capture.is_leading)
        has_slow_claims = self._slots.scheduler.measure_claim_duration(now) > STALL_TIMEOUT_S
        return has_slow_claims and saved_bytes_per_s < MAX_SLOW_FRACTION * required_bytes_per_s

    def _iterate_free_proxies(self, slot: SlotId, now: float) -> Iterator[tuple[ProxyState, Connection]]:
        """No range waits for a handshake, which takes seconds in a slow process, and longer if the proxy is down."""
        if slot not in self._proxy_lists:
            self._proxy_lists[slot] = select_proxies(self._context.spec, self._build_list_request(slot))
        proxies = [
            self._proxies.setdefault((name, address), ProxyState(name, address))
            for name, address in self._proxy_lists[slot].addresses.items()
        ]
        for proxy in sorted(proxies, key=lambda proxy: proxy.duration_s):
            connection = self._slots.peers.get_connection(proxy.name) or self._peers.get_connection(proxy.address)
            if connection and proxy.retry_time <= now:
                yield proxy, connection

    def _pause_reads(self, served: SlotCapture, now: float) -> None:
        """A proxy has saved ticks of `served`. All slots share a slow process's link, so all the late ones pause."""
        captures = [served] if served.is_blocked else []
        if self._is_process_slow(now):
            leading = filter(None, map(self._slots.captures.get, self._leading_times))
            captures = [served, *(capture for capture in leading if self._needs_proxy(capture, now))]
        for capture in captures:
            capture.read_resume_time = now + READ_PAUSE_S + self._round_trip_s

    def _build_request(self, capture: SlotCapture, demand: Demand) -> TransferTicks:
        # A refusal can be answered only after a round trip, so the headroom at that time decides.
        urgent_tick = capture.get_urgent_tick(Tick(self._get_present_tick(capture) + to_ticks(self._round_trip_s)))
        return TransferTicks(
            *demand[:4],
            priority=capture.get_priority(demand),
            frontend=capture.spec.frontend,
            lease=capture.lease,
            addresses=self._slots.get_nodeset_addresses(capture.lease),
            has_low_headroom=capture.oldest_unsaved_tick <= urgent_tick,
        )

    def _finish_transfer(
        self,
        proxy: ProxyState,
        capture: SlotCapture,
        claim: ProxyClaim,
        start_time: float,
        reply: asyncio.Future[TransferResult],
    ) -> None:
        now = self._loop.time()
        capture.proxy_claims.remove(claim)
        result = None if reply.exception() else reply.result()
        if isinstance(reply.exception(), RefusedError) or (result and now - start_time < self._round_trip_s):
            self._round_trip_s = now - start_time
        if result and result.is_epoch_stale:
            self._slots.drop_stale_lease(capture.spec.slot, claim.epoch)
        if result and (result.extents or result.losses):
            self._slots.record_transfer(capture, claim.stream, result)
            proxy.retry_time, proxy.duration_s = now, now - start_time
            self._pause_reads(capture, now)
        else:
            proxy.retry_time, proxy.duration_s = now + RETRY_DELAY_S, 2 * STALL_TIMEOUT_S + now - start_time
        self.request_transfers()
