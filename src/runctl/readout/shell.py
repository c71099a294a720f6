"""Runs a `WriterCore` on asyncio: it reads the clocks, keeps the core's one timer, and performs its actions."""

import asyncio
import math
from collections.abc import Callable, Iterable, Mapping
from typing import assert_never

from runctl.frontend.client import FrontendClient
from runctl.frontend.clock import ProcessClock
from runctl.frontend.witnesses import FrontendWitnesses
from runctl.log.storage_client import StorageClient
from runctl.log.storage_messages import ConnectNodes, SendAppend, SendProbe
from runctl.model.identifiers import Address
from runctl.model.leases import Writer
from runctl.model.schedule import Schedule
from runctl.model.spec import FIRST_CELL, SlotSpec, iterate_server_nodes
from runctl.model.ticks import MIN_TICK
from runctl.model.timing import IDLE_INTERVAL_S, JITTER_S
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.node.spans import SpanKind, record_span
from runctl.protocol.history import GetHistory, History
from runctl.protocol.leases import Assignment, GetPeerReport, PeerReport, ReportProgress
from runctl.readout.core import actions
from runctl.readout.core.events import (
    DesiredStateChanged,
    Event,
    FrontendsObserved,
    Instant,
    ProgressDue,
    ReadFinished,
    TimerDelayed,
    TimerExpired,
)
from runctl.readout.core.phase import FlushPhase
from runctl.readout.core.writer import WriterCore
from runctl.readout.peer_links import PeerLinks
from runctl.readout.trace import SaveTrace
from runctl.transport.connection import Connection, Router
from runctl.transport.peers import PeerPool
from runctl.transport.timers import derive_timer_phase

# A read that takes this many flush intervals is repeated on a new connection.
STALLED_READ_FLUSH_COUNT = 6
# A timer that is this late shows a stall of the process.
MIN_STALL_S = 0.03

_TIMER_EXPIRED = TimerExpired()


class WriterShell:
    """Call `run` in a task."""

    def __init__(
        self,
        context: NodeContext,
        link: ControllerLink,
        clock: ProcessClock,
        frontend_peers: PeerPool,
        greet_peer: Callable[[Connection], None],
    ) -> None:
        """`greet_peer` is called with each new connection to another writer."""
        self._address = context.node.address
        self._link = link
        self._clock = clock
        self._frontend_peers = frontend_peers
        self._loop = asyncio.get_running_loop()
        self.core = WriterCore(
            Writer(context.node.name, context.incarnation),
            link.timing,
            {node.name for node in iterate_server_nodes(context.node.server)},
            FlushPhase(
                context.spec.find_node_cell(context.node) or FIRST_CELL, derive_timer_phase(context.incarnation)
            ),
            self._loop.time(),
        )
        link.get_heartbeat_phase = lambda: self.core.planner.phase_s
        self.storage = StorageClient(context.network, self.dispatch_event)
        self.peers = PeerLinks(context.node.name, context.network, self.dispatch_event, greet_peer)
        self.trace = SaveTrace(f"{context.node.name}-{context.incarnation}")
        # Notified when the controller should hear of a change at once.
        self.changed = Signal()
        self._frontends: dict[Address, FrontendClient] = {}
        self._slots_by_frontend: Mapping[Address, list[SlotSpec]] = {}
        self._reads: set[asyncio.Task[None]] = set()
        self._timer: asyncio.Handle | None = None
        self._timer_deadline = self._due_time = math.inf
        self._report: ReportProgress | None = None
        # It gets the first exception of the core or of a read, which ends the process. After that, events are ignored.
        self._failure: asyncio.Future[None] = self._loop.create_future()

    def add_handlers(self, router: Router) -> None:
        self.peers.add_handlers(router)
        router.add(GetPeerReport, self._build_peer_report)
        router.add(GetHistory, self._get_history)

    async def run(self, witnesses: FrontendWitnesses) -> None:
        self.peers.listen_heartbeats(self._address)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._monitor_outages(witnesses))
            await self._failure

    def close(self) -> None:
        self._failure.cancel()
        for task in self._reads:
            task.cancel()
        self.storage.perform_action(ConnectNodes({}))
        self.peers.close()

    def read_clocks(self, min_time: float = -math.inf) -> Instant:
        time = max(self._loop.time(), min_time)
        return Instant(time, self._clock.state.get_present_tick(time) or MIN_TICK)

    def create_frontend(self, address: Address) -> FrontendClient:
        stall_timeout_s = STALLED_READ_FLUSH_COUNT * self._link.timing.flush_interval_s
        return FrontendClient(
            self._frontend_peers,
            address,
            self._clock,
            lambda: self.core.slots.ring,
            stall_timeout_s,
            self._fetch_missed_reports,
        )

    def has_recent_reply(self, frontend: Address) -> bool:
        return frontend in self._frontends and self._frontends[frontend].has_recent_reply

    def set_desired_state(self, assignment: Assignment, schedule: Schedule) -> None:
        self._observe_frontends(self._slots_by_frontend)
        self.dispatch_event(DesiredStateChanged(assignment, schedule, self._link.timing))

    def build_report(self, sequence: int, schedule_version: int, max_deferral_s: float) -> ReportProgress | None:
        """Return None if the process is ending."""
        self._observe_frontends(self._slots_by_frontend)
        self.dispatch_event(ProgressDue(sequence, schedule_version, self._link.timing, max_deferral_s))
        report, self._report = self._report, None
        return report

    def dispatch_event(self, event: Event, min_time: float = -math.inf) -> None:
        if self._failure.done():
            return
        now = self.read_clocks(min_time)
        if now.time - self._due_time > MIN_STALL_S:
            delay_s, self._due_time = now.time - self._due_time, now.time
            self.dispatch_event(TimerDelayed(delay_s), min_time)
        try:
            for action in self.core.handle_event(event, now):
                self._perform_action(action)
        except Exception as error:
            self._fail(error)
        self._set_timer(now.time)

    def _fail(self, error: BaseException) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    def _set_timer(self, now: float) -> None:
        if self._timer_deadline == -math.inf:
            return
        deadline = self.core.deadline
        self._due_time = max(deadline, now)
        if deadline == self._timer_deadline:
            return
        if self._timer:
            self._timer.cancel()
        if deadline <= now:
            self._timer, self._timer_deadline = self._loop.call_soon(self._handle_timer), -math.inf
        else:
            self._timer = self._loop.call_at(deadline, self._handle_timer) if deadline < math.inf else None
            self._timer_deadline = deadline

    def _handle_timer(self) -> None:
        # A timer can fire up to a millisecond early. The events of the inputs must not set it again.
        now, self._timer_deadline = max(self._loop.time(), self._timer_deadline), -math.inf
        if self.core.needs_inputs(now):
            self.peers.poll_reports()
            self._observe_frontends([address for address, client in self._frontends.items() if client.is_down])
        self._timer, self._timer_deadline = None, math.inf
        self.dispatch_event(_TIMER_EXPIRED, now)

    def _perform_action(self, action: actions.Action) -> None:
        match action:
            case SendAppend() | SendProbe() | ConnectNodes():
                self.storage.perform_action(action)
            case actions.SendToPeer(node, message):
                self.peers.send_message(node, message)
            case actions.SendHeartbeat(addresses, heartbeat):
                self.peers.send_heartbeat(addresses, heartbeat)
            case actions.RingRequest():
                self._reads.add(task := self._loop.create_task(self._read_rings(action)))
                task.add_done_callback(self._finish_read)
            case actions.TraceSave(batch):
                self.trace.record_batch(batch)
            case actions.SendProgress(report):
                self._report = report
            case actions.ExpediteProgress():
                self.changed.notify()
            case actions.SetPeerPolling(node, is_polled):
                self.peers.set_polling(node, is_polled)
            case actions.ConnectPeers(addresses_by_node):
                self.peers.set_addresses(addresses_by_node)
            case actions.MonitorFrontends(slots_by_frontend):
                self._slots_by_frontend = slots_by_frontend
                for address in slots_by_frontend:
                    if address not in self._frontends:
                        self._frontends[address] = self.create_frontend(address)
            case _:
                assert_never(action)

    def _observe_frontends(self, addresses: Iterable[Address]) -> None:
        if statuses := {
            address: self._frontends[address].observe_status(self._slots_by_frontend.get(address, []))
            for address in addresses
        }:
            self.dispatch_event(FrontendsObserved(statuses))

    async def _read_rings(self, request: actions.RingRequest) -> None:
        client, start_time = self._frontends[request.frontend], self._loop.time()
        slots = self._slots_by_frontend.get(request.frontend, [])
        data = await client.read_rings(request.reads, slots, request.connection_index)
        if request.reads:
            record_span(SpanKind.RING_READ, start_time, self._loop.time())
        # Another writer may have saved these ticks while a late reply was on its way.
        if request.reads and self._loop.time() - start_time > JITTER_S:
            self.peers.poll_reports()
        status = client.observe_status(self._slots_by_frontend.get(request.frontend, []))
        self.dispatch_event(ReadFinished(request, data, status))

    def _finish_read(self, task: asyncio.Task[None]) -> None:
        self._reads.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self._fail(error)

    async def _fetch_missed_reports(self, read_duration_s: float) -> None:
        """After a read so slow that a standby has started, learn what the peers have saved."""
        if read_duration_s > 2 * self.core.peers.get_standby_delay(self._loop.time()):
            await self.peers.fetch_reports(self._link.timing.flush_interval_s)

    def _build_peer_report(self, _: Connection, request: GetPeerReport) -> PeerReport:
        return self.core.reporter.build_complete_report(request.node, self.read_clocks())

    def _get_history(self, _: Connection, request: GetHistory) -> History:
        now, episodes = self._loop.time(), self.core.episodes
        return History(now, episodes.start_time, episodes.list_episodes(now - request.max_age_s))

    async def _monitor_outages(self, witnesses: FrontendWitnesses) -> None:
        while True:
            await asyncio.sleep(self._link.get_phase_delay(IDLE_INTERVAL_S, self.core.planner.phase_s))
            await asyncio.gather(
                *(
                    self._frontends[address].confirm_outage(slots[0], witnesses)
                    for address, slots in self._slots_by_frontend.items()
                    if self._frontends[address].is_silent
                )
            )
