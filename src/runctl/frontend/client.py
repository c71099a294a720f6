"""Reads the rings of one front-end. A caller gets only checked replies, and the cause when there is none."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence

from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.frontend.outages import OutageTracker, select_latest_outage
from runctl.frontend.replies import ReplyChecker, RingGeometry
from runctl.frontend.witnesses import FrontendWitnesses
from runctl.model.frontend_faults import FrontendFault
from runctl.model.identifiers import Address, SlotId
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MIN_TICK, Tick, TickRange, floor_to_grid, to_ticks
from runctl.model.timing import JITTER_S
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

# A read fails after this much silence. While its reply keeps arriving, it may take MAX_READ_DURATION_S: on a slow link,
# giving up would discard ticks that may have left the ring since.
READ_TIMEOUT_S = 5.0
MAX_READ_DURATION_S = 30.0
OVERDUE_S = 1.0
# Longer than one TCP retransmission.
QUICK_READ_S = 0.3
# One failure may be the result of a stall of this process.
DOWN_FAILURE_COUNT = 2
# A front-end that is merely saturated can be silent for OVERDUE_S, and miss the witnesses' polls too.
MIN_OUTAGE_SILENCE_S = 2.0


class FrontendClient:
    def __init__(
        self,
        peers: PeerPool,
        address: Address,
        clock: ProcessClock,
        get_geometry: Callable[[], RingGeometry],
        stall_timeout_s: float,
        on_reply: Callable[[float], Awaitable[None]] | None = None,
    ) -> None:
        """`on_reply` is awaited before data is returned, with the time for which the front-end had not answered."""
        self._on_reply = on_reply
        self._stall_timeout_s = stall_timeout_s
        self._was_read_quick = False
        self._peers = peers
        self._address = address
        self._clock = clock
        self._get_geometry = get_geometry
        self._checker = ReplyChecker(address, clock.state)
        self._outage = OutageTracker()
        self._slot_outages: defaultdict[SlotId, OutageTracker] = defaultdict(OutageTracker)
        self._failure_count = 0
        self._request_time: float | None = None
        self._oldest_tick = MIN_TICK
        self.reply_time = -math.inf
        # Of the latest reply without a fault that makes every stream unreadable.
        self._usable_time = -math.inf
        # When the witnesses confirmed the silence, unless they have failed to since, and when that was last conclusive.
        self._confirmation_time = self._verdict_time = -math.inf

    @property
    def is_down(self) -> bool:
        """Whether no stream can be read, for any cause."""
        return self._failure_count >= DOWN_FAILURE_COUNT or self._checker.fault is not None

    @property
    def is_silent(self) -> bool:
        return self._is_unreachable(MIN_OUTAGE_SILENCE_S, get_monotonic_time())

    @property
    def has_recent_reply(self) -> bool:
        return get_monotonic_time() - self.reply_time < MIN_OUTAGE_SILENCE_S

    def is_suspected(self, slot: SlotSpec) -> bool:
        """Return whether further requests must soon confirm a fault of `slot`, or show its end."""
        return self._failure_count > 0 or self._checker.is_suspected(slot)

    def get_slot_fault(self, slot: SlotSpec) -> FrontendFault | None:
        now = get_monotonic_time()
        if self._is_unreachable(OVERDUE_S, now):
            return FrontendFault.UNREACHABLE
        return self._checker.get_slot_fault(slot, now)

    async def confirm_outage(self, slot: SlotSpec, witnesses: FrontendWitnesses) -> None:
        """Record an outage if the `witnesses` of `slot` confirm it. Call this periodically while `is_silent`.

        They must confirm it twice in a row. At the end of a partition, a witness can be reachable again while its own
        attempt to connect to the front-end, which began earlier, is about to time out.
        """
        request_time = get_monotonic_time()
        is_confirmed = await witnesses.confirm_outage(slot)
        is_repeated = is_confirmed and self._confirmation_time > self.reply_time
        self._confirmation_time = request_time if is_confirmed else -math.inf
        if is_repeated:
            self._record_outage(self._outage, request_time, self._usable_time)
        if is_repeated or not is_confirmed:
            self._verdict_time = request_time

    def find_outage_range(self, slot: SlotSpec) -> TickRange | None:
        """Return the ticks of `slot` that leave the ring during its latest outage."""
        outage_range = self._outage.find_range(now := get_monotonic_time())
        if slot_outage := self._slot_outages.get(slot.slot):
            return select_latest_outage([outage_range, slot_outage.find_range(now)])
        return outage_range

    def get_present_tick(self) -> Tick:
        """Return the cluster clock, never this front-end's own. It is MIN_TICK while unknown."""
        return self._clock.get_present_tick() or MIN_TICK

    def get_expired_tick(self) -> Tick:
        """Return the tick before which unread data has left the ring, and may be recorded as lost."""
        # The reason for a loss to silence is unknown until the witnesses have been asked.
        if not self.is_down or (self.is_silent and self._verdict_time <= self.reply_time):
            return self._oldest_tick
        depth_ticks, grid_ticks = self._get_geometry()
        time = self._clock.state.get_time(now := get_monotonic_time())
        margin_ticks = self._checker.latency_ticks + self._clock.state.get_possible_lead_ticks(now)
        newest_tick = time.earliest_tick - margin_ticks if time and time.is_confirmed else MIN_TICK
        return max(MIN_TICK, floor_to_grid(newest_tick - depth_ticks, grid_ticks))

    async def read_rings(
        self, reads: list[RingRead], monitored_slots: Sequence[SlotSpec] = (), connection_index: int = 0
    ) -> RingData | None:
        """Return None if the front-end gives no usable reply. The result of a read that failed is an empty list.

        The streams of `monitored_slots` that are not being read are probed for `get_slot_fault`.
        """
        request_time, geometry = get_monotonic_time(), self._get_geometry()
        first_request_time = self._request_time = self._request_time or request_time
        all_reads = reads + self._checker.plan_probes(monitored_slots, reads, geometry, request_time)
        try:
            if connection_index:
                connection = await self._peers.get_parallel_pool(connection_index).connect(
                    self._address, READ_TIMEOUT_S
                )
                reply = await _call_unless_silent(connection, ReadRings(all_reads), READ_TIMEOUT_S)
            else:
                reply = await self._send_request(ReadRings(all_reads))
        except TransportError:
            self._failure_count += 1
            return None
        self._failure_count, self._request_time, self.reply_time = 0, None, get_monotonic_time()
        data = self._checker.check_reply(all_reads, reply, geometry, request_time, self.reply_time)
        # After a cold start, a front-end can be right again while this process still has its earlier, wrong clock.
        is_own_clock_wrong = (
            self._checker.fault is FrontendFault.CLOCK_OFFSET
            and self._clock.state.is_sample_preferred(reply.present_tick, request_time, self.reply_time)
        )
        if not self._checker.fault:
            self._usable_time = self.reply_time
        elif not is_own_clock_wrong:
            self._record_outage(self._outage, request_time, self._usable_time)
        for slot in filter(self._checker.has_unreadable_stream, monitored_slots):
            self._record_outage(self._slot_outages[slot.slot], request_time, self._checker.find_usable_time(slot))
        if data:
            self._oldest_tick = data.oldest_tick
            del data.results[len(reads) :]
            if self._on_reply:
                await self._on_reply(self.reply_time - first_request_time)
        return data

    def _record_outage(self, outage: OutageTracker, request_time: float, usable_time: float) -> None:
        """The evidence dates from its request, because this process may have been paused before it saw the reply."""
        depth_ticks, grid_ticks = self._get_geometry()
        expiring_tick = self.get_present_tick() - to_ticks(get_monotonic_time() - request_time) - depth_ticks
        if expiring_tick > MIN_TICK:
            outage.record_evidence(Tick(expiring_tick), grid_ticks, request_time, usable_time)

    def _is_unreachable(self, timeout_s: float, now: float) -> bool:
        """A reply that is arriving slowly shows a saturated link, not a failed front-end."""
        if self._failure_count >= DOWN_FAILURE_COUNT:
            return True
        request_time = self._request_time or now
        return now - request_time >= timeout_s and now - self._peers.get_partial_frame_time(self._address) >= timeout_s

    async def _send_request(self, request: ReadRings) -> RingData:
        """A sudden stall is probably TCP's retransmission backoff, which a new connection does not have.

        After a slow read the front-end may be overloaded instead, and repeating a read would add to that.
        """
        loop = asyncio.get_running_loop()
        was_read_quick, self._was_read_quick = self._was_read_quick, False
        start_time = loop.time()
        if was_read_quick and (connection := self._peers.get_connection(self._address)):
            try:
                data = await _call_unless_silent(connection, request, self._stall_timeout_s)
            except UnreachableError:
                return await self._send_request(request)
        else:
            connection = await self._peers.connect(self._address, READ_TIMEOUT_S)
            data = await _call_unless_silent(connection, request, READ_TIMEOUT_S)
        self._was_read_quick = loop.time() - start_time < QUICK_READ_S
        return data


async def _call_unless_silent(connection: Connection, request: ReadRings, timeout_s: float) -> RingData:
    """Close `connection` if no part of the reply arrives for `timeout_s`."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def close_if_silent() -> None:
        nonlocal timer
        if (delay_s := connection.partial_frame_time + timeout_s - loop.time()) > JITTER_S:
            timer = loop.call_later(delay_s, close_if_silent)
        else:
            connection.close("a read stalled")

    timer = loop.call_later(timeout_s, close_if_silent)
    try:
        return await connection.call(request, MAX_READ_DURATION_S)
    finally:
        timer.cancel()
