"""Reads the rings of one front-end. A caller gets only checked replies, and the cause when there is none."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence

from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.frontend.outages import OutageTracker, RingObservation
from runctl.frontend.replies import ReplyChecker, RingGeometry
from runctl.frontend.status import READ_TIMEOUT_S as READ_TIMEOUT_S
from runctl.frontend.status import FrontendStatus
from runctl.frontend.trigger_reads import TriggerReadFilter
from runctl.frontend.witnesses import FrontendWitnesses, Verdict
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, SlotId
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MIN_TICK, Tick, floor_to_grid, to_ticks
from runctl.model.timing import JITTER_S
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError, UnreachableError
from runctl.transport.peers import PeerPool

# While its reply keeps arriving, a read may take this long. On a slow link, giving up would discard ticks that may have
# left the ring since.
MAX_READ_DURATION_S = 30.0
OVERDUE_S = 1.0
# Longer than one TCP retransmission.
QUICK_READ_S = 0.3
# One failure may be the result of a stall of this process.
DOWN_FAILURE_COUNT = 2
# A front-end that is merely saturated can be silent for OVERDUE_S, and miss the witnesses' polls too.
MIN_OUTAGE_SILENCE_S = 2.0
# A process that has not looked at an outage for this long was paused, and has not seen whether the outage has ended.
MIN_PAUSE_S = 1.0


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
        self._trigger_filter = TriggerReadFilter()
        self._outage = OutageTracker(GapReason.FRONTEND_DOWN)
        self._unconfirmed_outage = OutageTracker(GapReason.CAUSE_UNKNOWN)
        self._slot_outages: dict[SlotId, OutageTracker] = {}
        self._has_had_outage = False
        # When `observe_status` was last called, and when the latest pause of this process ended.
        self._update_time = self._running_time = -math.inf
        self._failure_count = 0
        self._request_time: float | None = None
        self._oldest_tick = MIN_TICK
        self.reply_time = -math.inf
        # Of the latest reply without a fault that makes every stream unreadable.
        self._usable_time = -math.inf
        # The witnesses' latest verdict, when they were asked for it, and when one was last conclusive.
        self._verdict, self._poll_time, self._verdict_time = Verdict.REFUTED, -math.inf, -math.inf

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

    def observe_status(self, slots: Sequence[SlotSpec]) -> FrontendStatus:
        """Call this with each flush or report, because a longer interval counts as a pause of this process."""
        now = get_monotonic_time()
        if now - self._update_time > max(MIN_PAUSE_S, self._stall_timeout_s):
            self._running_time = now
        self._update_time = now
        suspects = slots if self._checker.has_anomaly(now) else ()
        if self._is_unreachable(OVERDUE_S, now):
            faults = {slot.slot: FrontendFault.UNREACHABLE for slot in slots}
        else:
            faults = {slot.slot: fault for slot in suspects if (fault := self._checker.get_slot_fault(slot, now))}
        outages = {slot.slot: self._update_outages(slot, now) for slot in slots} if self._has_had_outage else {}
        is_suspected = self._failure_count > 0 or any(map(self._checker.is_suspected, suspects))
        return FrontendStatus(self._get_expired_tick(), self.reply_time, self.is_down, is_suspected, faults, outages)

    async def confirm_outage(self, slot: SlotSpec, witnesses: FrontendWitnesses) -> None:
        """Record an outage if the `witnesses` of `slot` confirm it. Call this periodically while `is_silent`.

        They must confirm it twice in a row. At the end of a partition, a witness can be reachable again while its own
        attempt to connect to the front-end, which began earlier, is about to time out.
        """
        request_time = get_monotonic_time()
        verdict = await witnesses.assess_silence(slot)
        repeated = min(verdict, self._verdict) if self._poll_time > self.reply_time else Verdict.REFUTED
        self._verdict, self._poll_time = verdict, request_time
        if repeated is not Verdict.REFUTED:
            outage = self._outage if repeated is Verdict.CONFIRMED else self._unconfirmed_outage
            self._record_outage(outage, request_time, self._usable_time)
        if repeated is not Verdict.REFUTED or verdict is Verdict.REFUTED:
            self._verdict_time = request_time

    def _update_outages(self, slot: SlotSpec, now: float) -> list[Gap]:
        """Return the ticks of `slot` that leave the ring in its latest outages."""
        gaps = []
        for outage in (self._slot_outages.get(slot.slot), self._outage, self._unconfirmed_outage):
            if outage and outage.is_open:
                has_recovered = self._usable_time > outage.evidence_time
                if outage is self._slot_outages.get(slot.slot):
                    has_recovered = not self._checker.has_unreadable_stream(slot)
                outage.update_end(self._observe_ring(now), has_recovered, self._running_time)
            gaps += outage.list_gaps() if outage else []
        return gaps

    def get_present_tick(self) -> Tick:
        """Return the cluster clock, never this front-end's own. It is MIN_TICK while unknown."""
        return self._clock.get_present_tick() or MIN_TICK

    def _get_expired_tick(self) -> Tick:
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

        The streams of `monitored_slots` that are not being read are probed for `observe_status`.
        """
        request_time, geometry = get_monotonic_time(), self._get_geometry()
        first_request_time = self._request_time = self._request_time or request_time
        all_reads = reads + self._checker.plan_probes(monitored_slots, reads, geometry, request_time)
        sent_reads = self._trigger_filter.select_reads(all_reads)
        try:
            if connection_index:
                connection = await self._peers.get_parallel_pool(connection_index).connect(
                    self._address, READ_TIMEOUT_S
                )
                reply = await _call_unless_silent(connection, ReadRings(sent_reads), READ_TIMEOUT_S)
            else:
                reply = await self._send_request(ReadRings(sent_reads))
        except TransportError:
            self._failure_count += 1
            self._trigger_filter.record_failure()
            return None
        reply = self._trigger_filter.complete_reply(all_reads, sent_reads, reply, geometry.grid_ticks)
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
        for slot in filter(
            self._checker.has_unreadable_stream, monitored_slots if self._checker.suspected_streams else ()
        ):
            outage = self._slot_outages.setdefault(slot.slot, OutageTracker(GapReason.FRONTEND_DOWN))
            self._record_outage(outage, request_time, self._checker.find_usable_time(slot))
        if data:
            self._oldest_tick = data.oldest_tick
            del data.results[len(reads) :]
            if self._on_reply:
                await self._on_reply(self.reply_time - first_request_time)
        return data

    def _record_outage(self, outage: OutageTracker, request_time: float, usable_time: float) -> None:
        """The evidence dates from its request, because this process may have been paused before it saw the reply."""
        if (observation := self._observe_ring(request_time)).expiring_tick > MIN_TICK:
            outage.record_evidence(observation, usable_time)
            self._has_had_outage = True

    def _observe_ring(self, time: float) -> RingObservation:
        depth_ticks, grid_ticks = self._get_geometry()
        expiring_tick = self.get_present_tick() - to_ticks(get_monotonic_time() - time) - depth_ticks
        return RingObservation(time, Tick(expiring_tick), grid_ticks)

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
