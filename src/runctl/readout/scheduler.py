"""Reads the rings for all the slots of one process: one request per front-end per flush, and more for a backlog.

Each pass collects what the captures could read, lets `claims` choose among it, and sends the requests.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from operator import attrgetter

from runctl.frontend.client import FrontendClient
from runctl.frontend.witnesses import FrontendWitnesses
from runctl.log.replication import MAX_MESSAGE_BYTES, PROBE_INTERVAL_S, Replicator
from runctl.log.writer import Batch
from runctl.model.chunks import split_chunks
from runctl.model.frontend_faults import FrontendFault
from runctl.model.identifiers import Address, SlotId
from runctl.model.leases import WriterRole
from runctl.model.ticks import MAX_TICK, to_seconds
from runctl.model.timing import IDLE_INTERVAL_S, JITTER_S, MIN_TIMER_DELAY_S, STALL_TIMEOUT_S
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.protocol.frontend import MAX_LATENCY_TICKS, RingData, RingRead
from runctl.protocol.leases import Bottleneck
from runctl.readout.capture import MAX_READ_STEP_BYTES, MIN_READ_STEP_BYTES, READ_STEP_S, SlotCapture
from runctl.readout.claims import HELP_DELAY_S, BacklogHistory, Demand, Pace, grant_demands, limit_slots, select_help
from runctl.readout.peers import PeerExchange

MAX_REPLY_BYTES = MAX_READ_STEP_BYTES
# While a request in flight to a front-end is at least this large, a backlog gets one more connection.
MIN_STRIPED_REPLY_BYTES = MAX_REPLY_BYTES // 4
MAX_CONNECTION_COUNT = 6
# A read allows this multiple of its expected size, so that an uneven rate seldom cuts it short.
READ_SIZE_MARGIN = 1.5
# An idle standby checks this often that its owner misses nothing.
STANDBY_CHECK_INTERVAL_S = 0.5
# A process counts as helped for this long after another writer has saved a part of one of its slots.
HELP_MEMORY_S = 5.0
# A writer takes over a claim only if that is this many times as old as its own claims become.
CLAIM_TAKEOVER_FACTOR = 2
# A slot is stalled while its oldest claim is older than this multiple of the time in which the window should be saved.
# Saturated links and disks often reach three times that, and the slot that is furthest behind must not then go last.
STALLED_CLAIM_FACTOR = 5
# For this long, the duration of the last saved claim is evidence of the process's speed.
CLAIM_SAMPLE_LIFETIME_S = 2.0
# Beyond the flush interval. A process whose own backlog or claims are older is no proxy.
MAX_PROXY_BACKLOG_S = 0.5
# After a partition, a writer's peers have reconnected within this time.
RECONNECTION_S = 2.0
# For a slot that no other writer is saving, there is nobody to compare with.
UNSHARED_PACE = Pace(0.0, 0.0)

_get_is_preceded = attrgetter("is_preceded")
_get_reads = attrgetter("reads")
_get_backlog_ticks = attrgetter("backlog_ticks")


@dataclass(eq=False)
class FrontendSource:
    client: FrontendClient
    captures: list[SlotCapture] = field(default_factory=list)
    # The expected size of the reply on each connection that has a request in flight, by connection index.
    reply_sizes: dict[int, float] = field(default_factory=dict)
    # How far the ring's newest tick was behind the present in the latest reply.
    lag_s: float = 0.0
    # Before this time, none of its slots is saved beyond the capacity.
    rescue_time: float = 0.0

    def find_free_connection(self) -> int | None:
        if self.reply_sizes and max(self.reply_sizes.values()) < MIN_STRIPED_REPLY_BYTES:
            return None
        return next((index for index in range(MAX_CONNECTION_COUNT) if index not in self.reply_sizes), None)


class ReadScheduler:
    def __init__(
        self,
        link: ControllerLink,
        replicator: Replicator,
        create_frontend: Callable[[Address], FrontendClient],
        request_flush: Callable[[], None],
        refresh_states: Callable[[], None],
        peers: PeerExchange,
    ) -> None:
        self._link = link
        self._replicator = replicator
        self._create_frontend = create_frontend
        self._request_flush = request_flush
        self._refresh_states = refresh_states
        self._peers = peers
        self._loop = asyncio.get_running_loop()
        self._group = asyncio.TaskGroup()
        self._pass_requested = Signal()
        self._captures: dict[SlotId, SlotCapture] = {}
        self._sources: dict[Address, FrontendSource] = {}
        # Until the next poll, only backlogs are read, so that the other logs keep one batch per flush.
        self._poll_time = self._standby_check_time = 0.0
        # The duration of the latest saved claim, and when that was saved.
        self._claim_s = self._save_time = 0.0
        self._backlog_history = BacklogHistory()
        # The slots of the transfers that this process is making as a proxy.
        self.proxied_slots: set[SlotId] = set()
        # The slots that a controller last knew their owners to be saving.
        self.served_slots: set[SlotId] = set()
        self.slot_capacity = 0
        self.grid_ticks = 1

    @property
    def is_reading(self) -> bool:
        return any(map(_get_reads, self._captures.values()))

    def get_frontend(self, capture: SlotCapture) -> FrontendClient:
        return self._sources[capture.spec.frontend].client

    def has_recent_reply(self, frontend: Address) -> bool:
        return frontend in self._sources and self._sources[frontend].client.has_recent_reply

    def set_captures(self, captures: Iterable[SlotCapture]) -> None:
        self._captures = {capture.spec.slot: capture for capture in captures}
        for source in self._sources.values():
            source.captures = []
        for capture in self._captures.values():
            address = capture.spec.frontend
            if address not in self._sources:
                self._sources[address] = FrontendSource(self._create_frontend(address))
            self._sources[address].captures.append(capture)

    def check_all_slots(self) -> None:
        self._standby_check_time = 0.0
        self.request_poll()

    def request_poll(self, delay_s: float = 0.0) -> None:
        if self._loop.time() + delay_s < self._poll_time:
            self._poll_time = self._loop.time() + delay_s
            self._pass_requested.notify()

    def record_save(self, batch: Batch) -> None:
        self._save_time = self._loop.time()
        self._claim_s = self._save_time - batch.claim_time
        self._continue_backlogs()

    def can_proxy(self, slot: SlotId, has_low_headroom: bool) -> bool:
        """A proxy's own slots must keep up. Like a standby, it exceeds its capacity only for low headroom."""
        now, captures = self._loop.time(), self._captures.values()
        backlogs_s = [capture.backlog_s for capture in captures if capture.is_leading and not capture.is_blocked]
        if (
            max([self.measure_claim_duration(now), *backlogs_s])
            > MAX_PROXY_BACKLOG_S + self._link.timing.flush_interval_s
        ):
            return False
        slots = {
            capture.spec.slot
            for capture in captures
            if capture.is_leading or capture.has_claims or capture.is_recently_read(now)
        }
        has_room = len({*slots, *self.proxied_slots, slot}) <= self.slot_capacity
        return has_room or (has_low_headroom and self.slot_capacity > 0)

    def find_bottleneck(self) -> Bottleneck | None:
        """Return what limits this process, if its claims take clearly longer than their latency."""
        now = self._loop.time()
        claim_s = self.measure_claim_duration(now)
        if claim_s < self._replicator.window.duration_s / 2:
            return None
        # A claim is a read and then an append, so the read takes the rest of its duration.
        append_s = self._replicator.estimate_append_duration()
        return Bottleneck.APPENDS if append_s > claim_s - append_s else Bottleneck.READS

    async def run(self) -> None:
        async with self._group:
            while True:
                self._peers.poll_reports()
                now = self._loop.time()
                is_poll = now + MIN_TIMER_DELAY_S >= self._poll_time
                if not self._captures:
                    self._poll_time = math.inf
                elif is_poll:
                    is_idle = self._is_idle()
                    self._peers.set_idle(is_idle)
                    interval_s = IDLE_INTERVAL_S if is_idle else self._link.timing.flush_interval_s
                    self._poll_time = now + self._link.get_phase_delay(interval_s)
                self._run_pass(is_poll, now)
                await self._pass_requested.wait(self._poll_time - self._loop.time() if self._captures else None)

    async def monitor_outages(self, witnesses: FrontendWitnesses) -> None:
        while True:
            await asyncio.sleep(self._link.get_phase_delay(IDLE_INTERVAL_S))
            await asyncio.gather(
                *(
                    source.client.confirm_outage(source.captures[0].spec, witnesses)
                    for source in self._sources.values()
                    if source.captures and source.client.is_silent
                )
            )

    def _is_idle(self) -> bool:
        return all(
            capture.is_idle and not self.get_frontend(capture).is_suspected(capture.spec)
            for capture in self._captures.values()
        )

    def _continue_backlogs(self) -> None:
        if any(map(_get_backlog_ticks, self._captures.values())):
            self._pass_requested.notify()

    def _run_pass(self, is_poll: bool, now: float) -> None:
        spare_slot_count = max(0, self._admit_leading_slots(now) - len(self.proxied_slots))
        demands = self._collect_demands(is_poll, now)
        if others := [demand for demand in demands if demand.is_help]:
            own = [demand for demand in demands if not demand.is_help]
            own_ticks = [demand.start_tick for demand in own if not self._captures[demand.slot].is_blocked]
            helped_slots = [
                slot
                for slot, capture in self._captures.items()
                if (capture.is_recently_read(now) or capture.has_claims) and capture.is_preceded
            ]
            passed_tick = self._backlog_history.find_oldest_tick(now)
            others = [demand for demand in others if demand.start_tick < passed_tick]
            demands = own + select_help(others, min(own_ticks, default=MAX_TICK), helped_slots, spare_slot_count)
        for demand in demands:
            self._captures[demand.slot].backlog_ticks[demand.stream] = demand.start_tick
        grants = self._grant_demands(demands, now)
        for address, source in self._sources.items():
            if grants[address] or (is_poll and self._needs_probe(source, now)):
                self._start_read(source, grants[address], now)

    def _admit_leading_slots(self, now: float) -> int:
        """Divide the capacity among the slots that no working writer precedes in, and return what is left for helping.

        The controller has counted the owned slots. Among the others, one that is being saved is given up only for one
        that is about to lose data, and only while the process keeps up. A standby cannot tell a dead owner from one
        that it merely does not hear, so its last capacity could otherwise go to duplicates while an orphan overruns.
        So the `served_slots` come last.

        A controller gives an orphan that does not fit to another process, or retires its leases, within seconds. If
        servers in several racks fail while the control plane is down, neither happens. So ticks that are about to
        leave the ring are saved even beyond the capacity, as long as the owned slots keep up.
        """
        leading = []
        for capture in self._captures.values():
            if capture.is_preceded or not capture.needs_capacity:
                capture.is_leading = capture.lacks_capacity = False
            else:
                leading.append(capture)
        max_age_s = STALL_TIMEOUT_S + self._link.timing.flush_interval_s + self._replicator.window.latency_s
        late_roles = {
            capture.lease.role
            for capture in leading
            if capture.is_leading and not capture.is_blocked and capture.backlog_s >= max_age_s
        }
        leading.sort(
            key=lambda capture: (
                capture.lease.role is not WriterRole.OWNER,
                capture.is_blocked,
                capture.spec.slot in self.served_slots,
                not (capture.has_low_headroom and (capture.is_leading or not late_roles)),
                not capture.is_leading,
            )
        )
        for index, capture in enumerate(leading):
            # A process that is cut off hears no owner, and would read all its slots at the moment when it returns.
            source = self._sources[capture.spec.frontend]
            if capture.frontend_fault is FrontendFault.UNREACHABLE:
                source.rescue_time = now + RECONNECTION_S
            is_rescued = capture.has_low_headroom and now >= source.rescue_time and WriterRole.OWNER not in late_roles
            capture.is_leading = index < self.slot_capacity or capture.lease.role is WriterRole.OWNER or is_rescued
            capture.lacks_capacity = not capture.is_leading
        return max(
            0,
            self.slot_capacity
            - sum([capture.lease.role is WriterRole.OWNER or not capture.is_blocked for capture in leading]),
        )

    def _collect_demands(self, is_poll: bool, now: float) -> list[Demand]:
        checks_standbys = is_poll and now - self._standby_check_time > STANDBY_CHECK_INTERVAL_S - JITTER_S
        if checks_standbys:
            self._standby_check_time = now
        pace, demands = None, []
        for source in self._sources.values():
            ticks = None
            for capture in source.captures:
                backlog_ticks = capture.backlog_ticks
                is_polled = checks_standbys or (is_poll and (capture.is_saving or capture.has_late_peer(HELP_DELAY_S)))
                if not is_polled and not backlog_ticks:
                    continue
                ticks = ticks or (source.client.get_present_tick(), source.client.get_expired_tick())
                slot_pace = UNSHARED_PACE
                if capture.has_saving_peer:
                    pace = pace or self._measure_pace(now)
                    slot_pace = Pace(pace.help_delay_s + source.lag_s, pace.claim_timeout_s)
                for demand in capture.list_demands(*ticks, slot_pace, now):
                    if is_poll or demand.stream in backlog_ticks:
                        demands.append(demand)
        return demands

    def _measure_pace(self, now: float) -> Pace:
        """A process that is short of CPU time has slow claims itself, so it does not repeat the work of another.

        The delays ignore the measured jitter. A lossy peer inflates that, and is the very writer that needs help.
        """
        window = self._replicator.window
        delay_s = HELP_DELAY_S + self._link.timing.jitter_s - JITTER_S
        own_claim_s = max(self.measure_claim_duration(now), self._replicator.estimate_append_duration())
        return Pace(
            help_delay_s=delay_s + self._link.timing.flush_interval_s + window.latency_s,
            claim_timeout_s=delay_s + max(window.duration_s, CLAIM_TAKEOVER_FACTOR * own_claim_s),
        )

    def measure_claim_duration(self, now: float) -> float:
        ages_s = [capture.measure_claim_age(now) for capture in self._captures.values() if not capture.is_blocked]
        return max([*ages_s, self._claim_s if now - self._save_time < CLAIM_SAMPLE_LIFETIME_S else 0.0])

    def _grant_demands(self, demands: list[Demand], now: float) -> defaultdict[Address, list[Demand]]:
        """Return the reads to start, by front-end.

        A stalled slot gets only what the others leave of the window, and its claims do not count against theirs. Its
        ticks are the oldest, so one slot with slow storage nodes would otherwise hold back all slots of the process.

        A read that only waits for a connection keeps its part of the window. Otherwise that would go to later ticks of
        another front-end, whose slot would get seconds ahead while this one overruns.
        """
        grants: defaultdict[Address, list[Demand]] = defaultdict(list)
        if not demands:
            return grants
        window_bytes, stalled_slots = self._measure_window(now), self._find_stalled_slots(now)
        free = {address for address, source in self._sources.items() if source.find_free_connection() is not None}
        hung = {self._captures[slot].spec.frontend for slot in stalled_slots} - free
        readable = [demand for demand in demands if self._captures[demand.slot].spec.frontend not in hung]
        claims = {slot: capture.count_claimed_bytes() for slot, capture in self._captures.items() if capture.has_claims}
        busy_slots = [slot for slot in claims if slot not in stalled_slots]
        flowing = self._limit_to_capacity(
            [demand for demand in readable if demand.slot not in stalled_slots], busy_slots
        )
        superseded_bytes = self._replicator.count_superseded_bytes()
        claimed_bytes = superseded_bytes + sum([claims[slot] for slot in busy_slots])
        granted = grant_demands(flowing, window_bytes, claimed_bytes, self.grid_ticks)
        if stalled := [demand for demand in readable if demand.slot in stalled_slots]:
            claimed_bytes = superseded_bytes + sum(claims.values()) + sum([grant.byte_count for grant in granted])
            granted += grant_demands(stalled, window_bytes, claimed_bytes, self.grid_ticks)
        for grant in granted:
            if (address := self._captures[grant.slot].spec.frontend) in free:
                grants[address].append(grant)
        return grants

    def _limit_to_capacity(self, demands: list[Demand], busy_slots: list[SlotId]) -> list[Demand]:
        """A slot that this process has given up occupies its capacity until its claims are saved.

        A stalled claim can take very long. So owned slots and forced reads wait only for the `busy_slots`, whose
        claims are not stalled.
        """
        captures = self._captures
        owned_slots = [slot for slot, capture in captures.items() if capture.lease.role is WriterRole.OWNER]
        if {*busy_slots, *[demand.slot for demand in demands]}.issubset(owned_slots):
            return demands
        owned_slots = [slot for slot in owned_slots if captures[slot].needs_capacity]
        slot_count = max(self.slot_capacity, sum([capture.is_leading for capture in captures.values()]))
        claimed_slots = [slot for slot, capture in captures.items() if capture.has_claims and not capture.is_blocked]
        first = [demand for demand in demands if demand.slot in owned_slots or demand.is_forced]
        others = [demand for demand in demands if demand not in first]
        others = limit_slots(others, [*owned_slots, *claimed_slots], slot_count)
        return limit_slots(first + others, busy_slots, slot_count)

    def _measure_window(self, now: float) -> float:
        leading = [capture for capture in self._captures.values() if capture.is_leading and not capture.is_blocked]
        bytes_per_s = sum([capture.estimate_rate() for capture in leading])
        self._replicator.window.set_minimum(
            bytes_per_s,
            self._link.timing.flush_interval_s,
            is_helped=any(now - capture.help_time < HELP_MEMORY_S for capture in leading),
        )
        window_bytes = self._replicator.window.get_size(now)
        # One step of all slots fills half of the window. Shorter steps would make a look-back wait for round trips.
        dump_bytes_per_s = max(1.0, bytes_per_s, sum([capture.spec.dump_bytes_per_s for capture in leading]))
        step_s = max(READ_STEP_S, window_bytes / 2 / dump_bytes_per_s)
        for capture in leading:
            capture.read_step_s = step_s
        return window_bytes

    def _find_stalled_slots(self, now: float) -> set[SlotId]:
        max_age_s = STALLED_CLAIM_FACTOR * self._replicator.window.duration_s
        return {
            slot
            for slot, capture in self._captures.items()
            if capture.is_blocked or (capture.has_claims and capture.measure_claim_age(now) > max_age_s)
        }

    def _needs_probe(self, source: FrontendSource, now: float) -> bool:
        """A request without reads still shows the front-end's clock and faults."""
        if source.reply_sizes or not source.captures:
            return False
        is_standby = all(map(_get_is_preceded, source.captures))
        return not is_standby or now - source.client.reply_time >= PROBE_INTERVAL_S

    def _start_read(self, source: FrontendSource, grants: list[Demand], now: float) -> None:
        """Send the first of `grants` that fit one reply. The others stay backlogs."""
        reads: list[tuple[SlotCapture, Demand]] = []
        reply_bytes, present_tick = 0.0, source.client.get_present_tick()
        for grant in grants:
            if not reads or reply_bytes + grant.byte_count <= MAX_REPLY_BYTES:
                reply_bytes += grant.byte_count
                capture = self._captures[grant.slot]
                reads.append((capture, grant))
                capture.start_read(grant, present_tick, now)
                if grant.end_tick < present_tick and not grant.is_help and not capture.is_blocked:
                    self._backlog_history.record_backlog(grant.start_tick, now)
        connection_index = source.find_free_connection()
        assert connection_index is not None
        source.reply_sizes[connection_index] = reply_bytes
        self._group.create_task(self._read_rings(source, reads, connection_index))
        if reply_bytes >= MIN_STRIPED_REPLY_BYTES:
            self._continue_backlogs()
        # The flush tells the other writers which ticks this one has taken.
        if any(capture.is_shared for capture, _ in reads):
            self._request_flush()

    async def _read_rings(
        self, source: FrontendSource, reads: list[tuple[SlotCapture, Demand]], connection_index: int
    ) -> None:
        client = source.client
        request_tick = client.get_present_tick()
        # No tick before the reads may lack its reason when the front-end's return is reported.
        if client.is_down:
            self._record_overruns(source)
        min_bytes = min(MIN_READ_STEP_BYTES, MAX_REPLY_BYTES // max(1, len(reads)))
        requests = [
            RingRead(*read[:4], max_bytes=max(min_bytes, math.ceil(READ_SIZE_MARGIN * read.byte_count)))
            for _, read in reads
        ]
        data = await client.read_rings(requests, [capture.spec for capture in source.captures], connection_index)
        del source.reply_sizes[connection_index]
        for index, (capture, read) in enumerate(reads):
            chunks = (data.results[index] if data else None) or []
            capture.finish_read(read, split_chunks(chunks, MAX_MESSAGE_BYTES), data)
            if data and read.end_tick > data.newest_tick:
                self._await_window_end(read, data)
        if data:
            source.lag_s = to_seconds(max(data.max_latency_ticks or 0, request_tick - data.newest_tick))
            # A front-end need not state its latency.
            latency_ticks = max(data.max_latency_ticks or 0, data.present_tick - data.newest_tick - self.grid_ticks)
            for capture in source.captures:
                capture.frontend_latency_s = to_seconds(min(latency_ticks, MAX_LATENCY_TICKS))
        self._record_overruns(source)
        if not reads and any(client.is_suspected(capture.spec) for capture in source.captures):
            self._refresh_states()
        self._request_flush()
        if data:
            self._continue_backlogs()

    def _await_window_end(self, read: Demand, data: RingData) -> None:
        """The end of a window is read as soon as it exists, because `run stop` waits for it."""
        remaining_s = to_seconds(read.end_tick + (data.max_latency_ticks or 0) - data.present_tick)
        self.request_poll(max(0.0, remaining_s) + 2 * MIN_TIMER_DELAY_S)

    def _record_overruns(self, source: FrontendSource) -> None:
        expired_tick = source.client.get_expired_tick()
        for capture in source.captures:
            capture.set_outage_range(source.client.find_outage_range(capture.spec), source.client.get_present_tick())
            capture.record_overruns(expired_tick)
