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
from runctl.readout.core.claims import ProxyClaim
from runctl.readout.core.events import ProxyAnswered, ProxyAsked, ReadsPaused
from runctl.readout.core.proxies import find_proxy_claim, is_process_slow
from runctl.readout.core.slot import CapturedSlot
from runctl.readout.proxy_service import TRANSFER_TIMEOUT_S
from runctl.readout.shell import WriterShell
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

# The backlog at which a controller would grant an auxiliary lease.
MIN_BACKLOG_S = 1.5
# A backlog must have been seen for this long. A process that resumes after a pause has one, and no recent answer of a
# controller, only until it has read its peers' reports. Low headroom cannot wait: a starved process's next call can be
# seconds later.
MIN_BACKLOG_DURATION_S = 0.2
# It is seen from this size on, so a backlog that grows gradually gets its proxy at MIN_BACKLOG_S.
MIN_OBSERVED_BACKLOG_S = 1.0
# After a change of the configuration, one list of proxies is fetched in each such interval, to spare the controller.
REFRESH_INTERVAL_S = 2.0
# A process that has refused or saved nothing is not asked again for this long.
RETRY_DELAY_S = 0.5
# After a transfer, a slow writer reads nothing for this long. Its reads would save little, and
# would delay its next requests by seconds.
READ_PAUSE_S = 2.0


@dataclass(eq=False)
class ProxyState:
    name: str
    address: Address
    # It is infinite while a request is in flight.
    retry_time: float = 0.0
    # Of the latest transfer. The quickest proxy gets the oldest ticks, and one that has refused gets the newest.
    duration_s: float = STALL_TIMEOUT_S


class ProxyClient:
    def __init__(self, context: NodeContext, shell: WriterShell, has_controller: Callable[[SlotId], bool]) -> None:
        self._context = context
        self._shell = shell
        self._slots = shell.core.slots
        self._has_controller = has_controller
        self._loop = asyncio.get_running_loop()
        self._peers = PeerPool(context.network, Router(tolerates_idle_peers=True))
        self._proxies: dict[tuple[str, Address], ProxyState] = {}
        self._proxy_lists: dict[SlotId, ProxyList] = {}
        # By slot: since when no other writer has preceded this one, or this one has helped at low headroom.
        self._leading_times: dict[SlotId, float] = {}
        # Since when each of those slots has been seen with MIN_OBSERVED_BACKLOG_S.
        self._backlog_times: dict[SlotId, float] = {}
        # What the latest refusal took, or any quicker reply since. It is seconds if this process's link is saturated.
        self._round_trip_s = 0.0

    def close(self) -> None:
        self._peers.close()

    async def follow_controller(self, link: ControllerLink) -> None:
        """Keep the proxies current after `apply`. When they are needed, no controller can name them."""
        while True:
            await asyncio.sleep(link.get_phase_delay(REFRESH_INTERVAL_S))
            outdated_slots = [
                slot
                for slot in self._slots.captures
                if self._proxy_lists.get(slot, self._context.spec).generation < link.marks.spec_generation
            ]
            if link.is_connected and outdated_slots:
                with contextlib.suppress(TransportError):
                    proxy_list = await link.call(self._build_list_request(outdated_slots), REFRESH_INTERVAL_S)
                    self._proxy_lists |= dict.fromkeys(proxy_list.slots, proxy_list)

    def _build_list_request(self, slots: list[SlotId]) -> GetProxies:
        return GetProxies(slots, self._context.node.name, self._context.node.server.name)

    def request_transfers(self) -> None:
        """Call this periodically. The oldest range of any slot goes first.

        If one slot took the best proxies for all its ranges, another's oldest ticks would go to proxies that refuse.
        Over a slow link, each refusal costs seconds of ring headroom.
        """
        now, captures = self._loop.time(), self._slots.captures
        self._leading_times = {
            slot: self._leading_times.get(slot, now)
            for slot, capture in captures.items()
            if not capture.others.is_preceded or (capture.has_low_headroom and capture.is_saving)
        }
        self._backlog_times = {
            slot: self._backlog_times.get(slot, now)
            for slot in self._leading_times
            if captures[slot].backlog_s > MIN_OBSERVED_BACKLOG_S
        }
        self._assign_proxies([captures[slot] for slot in self._leading_times], now)

    def _assign_proxies(self, captures: list[CapturedSlot], now: float) -> None:
        late_captures = [capture for capture in captures if self._needs_proxy(capture, now)]
        claims = {capture: claim for capture in late_captures if (claim := self._find_claim(capture))}
        while claims:
            capture = min(claims, key=lambda capture: claims[capture].tick_range[0])
            claim = claims.pop(capture)
            if (free_proxy := next(self._iterate_free_proxies(capture.spec.slot, now), None)) is None:
                continue
            proxy, connection = free_proxy
            self._shell.dispatch_event(ProxyAsked(claim))
            proxy.retry_time = math.inf
            reply = connection.call(self._build_request(capture, claim), TRANSFER_TIMEOUT_S)
            reply.add_done_callback(partial(self._finish_transfer, proxy, capture, claim, now))
            if next_claim := self._find_claim(capture):
                claims[capture] = next_claim

    def _find_claim(self, capture: CapturedSlot) -> ProxyClaim | None:
        return find_proxy_claim(capture, self._slots, to_ticks(self._round_trip_s), self._shell.read_clocks())

    def _needs_proxy(self, capture: CapturedSlot, now: float) -> bool:
        """Data that crashes its writers must not reach the proxies.

        Such a slot has no standby once it is isolated, and until then no writer leads in it for long.
        """
        is_lasting = now - self._backlog_times.get(capture.spec.slot, now) > MIN_BACKLOG_DURATION_S
        return (
            capture.backlog_s > MIN_BACKLOG_S
            and (is_lasting or capture.has_low_headroom)
            and not self._has_controller(capture.spec.slot)
            and bool(capture.others.precedence)
            and now - self._leading_times[capture.spec.slot] > STALL_TIMEOUT_S
        )

    def _iterate_free_proxies(self, slot: SlotId, now: float) -> Iterator[tuple[ProxyState, Connection]]:
        """No range waits for a handshake, which takes seconds in a slow process, and longer if the proxy is down."""
        if slot not in self._proxy_lists:
            self._proxy_lists[slot] = select_proxies(self._context.spec, self._build_list_request([slot]))
        proxies = [
            self._proxies.setdefault((name, address), ProxyState(name, address))
            for name, address in self._proxy_lists[slot].addresses.items()
        ]
        for proxy in sorted(proxies, key=lambda proxy: proxy.duration_s):
            connection = self._shell.peers.get_connection(proxy.name) or self._peers.get_connection(proxy.address)
            if connection and proxy.retry_time <= now:
                yield proxy, connection

    def _pause_reads(self, served: CapturedSlot, now: float) -> None:
        """A proxy has saved ticks of `served`. All slots share a slow process's link, so all the late ones pause."""
        captures = [served] if served.is_blocked else []
        if is_process_slow(self._slots, self._shell.core.planner.flow, now):
            leading = filter(None, map(self._slots.captures.get, self._leading_times))
            captures = [served, *(capture for capture in leading if self._needs_proxy(capture, now))]
        resume_time = now + READ_PAUSE_S + self._round_trip_s
        self._shell.dispatch_event(ReadsPaused([capture.spec.slot for capture in captures], resume_time))

    def _build_request(self, capture: CapturedSlot, claim: ProxyClaim) -> TransferTicks:
        # A refusal can be answered only after a round trip, so the headroom at that time decides.
        urgent_tick = self._slots.get_urgent_tick(Tick(self._shell.read_clocks().tick + to_ticks(self._round_trip_s)))
        addresses = self._slots.addresses
        return TransferTicks(
            claim.slot,
            claim.stream,
            *claim.tick_range,
            priority=capture.logs[claim.stream].request.get_priority(*claim.tick_range),
            frontend=capture.spec.frontend,
            lease=capture.lease,
            addresses={each.node: addresses[each.node] for each in capture.lease.nodeset if each.node in addresses},
            has_low_headroom=any(log.lag.oldest_tick <= urgent_tick for log in capture.logs.values()),
        )

    def _finish_transfer(
        self,
        proxy: ProxyState,
        capture: CapturedSlot,
        claim: ProxyClaim,
        start_time: float,
        reply: asyncio.Future[TransferResult],
    ) -> None:
        now = self._loop.time()
        result = None if reply.exception() else reply.result()
        if isinstance(reply.exception(), RefusedError) or (result and now - start_time < self._round_trip_s):
            self._round_trip_s = now - start_time
        self._shell.dispatch_event(ProxyAnswered(claim, result))
        if result and (result.extents or result.losses):
            proxy.retry_time, proxy.duration_s = now, now - start_time
            self._pause_reads(capture, now)
            self.request_transfers()
            return
        proxy.retry_time, proxy.duration_s = now + RETRY_DELAY_S, 2 * STALL_TIMEOUT_S + now - start_time
        # A refusal frees no proxy for the other slots. In an overload all proxies refuse, and all slots are late.
        slot = capture.spec.slot
        if self._slots.captures.get(slot) is capture and slot in self._leading_times and not capture.others.is_preceded:
            self._assign_proxies([capture], now)
