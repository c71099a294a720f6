"""The readout process: it is the owner or standby of the slots that it is assigned, with or without a controller."""

import asyncio
import itertools
from collections.abc import Awaitable

from runctl.capacity.probes import add_probe_handlers
from runctl.frontend.client import FrontendClient
from runctl.frontend.clock import POLL_TIMEOUT_S, ProcessClock
from runctl.frontend.replies import RingGeometry
from runctl.frontend.witnesses import RECENTLY_ANSWERED, FrontendWitnesses
from runctl.model.control import Alert
from runctl.model.identifiers import Address
from runctl.model.schedule import Schedule, Window
from runctl.model.ticks import MAX_TICK, Tick
from runctl.node.alert_forwarder import AlertForwarder
from runctl.node.cell_links import CellLinks
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.memory import retain_freed_memory
from runctl.protocol.clock import GetClusterTime, PollFrontend
from runctl.protocol.frontend import ReadRings, RingData
from runctl.protocol.leases import Assignment, CaptureState, GetPeerReport, PeerReport, ReportProgress, WakePeer
from runctl.protocol.membership import GetRunStateCache, JoinCell, RunStateCacheReport, ScheduleUpdate
from runctl.protocol.proxies import TransferTicks
from runctl.protocol.windows import HeldSlots, SetWindows, ShareWindows
from runctl.readout.cache import AssignmentCache, CacheFile
from runctl.readout.cells import CellMultiplexer
from runctl.readout.confirmation import confirm_leases
from runctl.readout.following import FollowerService
from runctl.readout.proxy_client import ProxyClient
from runctl.readout.proxy_service import ProxyService
from runctl.readout.shared_alerts import SharedAlerts
from runctl.readout.slots import CaptureSet
from runctl.readout.succession import LeaseSuccession
from runctl.runs.exclusions import add_alert_windows
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

# A read that takes this many flush intervals is repeated on a new connection.
STALLED_READ_FLUSH_COUNT = 6


class Readout:
    def __init__(self, context: NodeContext, cache_file: CacheFile) -> None:
        self._context = context
        self._group = asyncio.TaskGroup()
        router = Router()
        self._link = ControllerLink(context, router)
        self._frontend_peers = PeerPool(context.frontend_network, Router(tolerates_idle_peers=True))
        self._witnesses = FrontendWitnesses(context)
        self._clock = ProcessClock(context)
        self._schedule: Schedule | None = None
        self._agent_windows: list[Window] = []
        self._shared_alerts = SharedAlerts()
        self._alert_forwarder = AlertForwarder(context)
        # The union of the agent's windows and those of the shared alerts.
        self._alert_windows: list[Window] = []
        # The highest schedule version that this process has sent to its peers.
        self._shared_version = 0
        self._assignment: Assignment | None = None
        self.slots = CaptureSet(context, self._link, self._create_frontend)
        self._cache = AssignmentCache(cache_file)
        self._clock.state.cached_offset_ticks = self._cache.record.clock_offset_ticks
        self._succession = LeaseSuccession(self.slots.writer, context.network, self._handle_succession)
        self._followers = FollowerService(context.frontend_network, self._clock, lambda: self.slots.captures)
        self.slots.peers.on_connect = self._send_shared_windows
        self._link.on_leadership = self.slots.changed.notify
        self._link.on_schedule = self._set_schedule
        self._cells = CellLinks(context, self._link, router)
        self._multiplexer = CellMultiplexer(self._cells, self.slots.peers, self._set_assignment)
        self._proxy_client = ProxyClient(context, self.slots, self._multiplexer.has_controller)
        self._proxy_service = ProxyService(
            context.network, self.slots.scheduler, self._create_frontend, self.slots.rows_by_rack
        )
        router.add(Assignment, self._multiplexer.set_assignment)
        add_probe_handlers(router, context)

    async def run(self) -> None:
        router = Router(tolerates_idle_peers=True)
        router.add(SetWindows, self._set_windows)
        router.add(ShareWindows, self._accept_shared_windows)
        router.add(TransferTicks, self._proxy_service.transfer_ticks)
        router.add(GetPeerReport, self.slots.peers.build_report)
        router.add(PeerReport, self.slots.peers.handle_report)
        router.add(GetRunStateCache, lambda *_: RunStateCacheReport(self._link.run_state_cache))
        router.add(WakePeer, self.slots.peers.handle_wake)
        router.add(ReportProgress, self._multiplexer.forward_report)
        router.add(JoinCell, self._cells.join_cell)
        router.add(PollFrontend, self._poll_frontend)
        router.add(GetClusterTime, lambda *_: self._clock.report_agreed_time())
        self._followers.add_handlers(router)
        self._multiplexer.add_assignments(self._cache.record.assignments)
        listener = await self._context.network.listen(self._context.node.address, router)
        try:
            async with self._group:
                self._group.create_task(self._cells.run())
                self._group.create_task(self.slots.scheduler.run())
                self._group.create_task(self.slots.scheduler.monitor_outages(self._witnesses))
                self._group.create_task(self._witnesses.follow_controller(self._link.call))
                self._group.create_task(self._clock.follow_controller(self._link.call))
                self._group.create_task(self._clock.follow_peers(self.slots.peers.list_connections))
                self._group.create_task(self._proxy_client.follow_controller(self._link))
                self._group.create_task(self._alert_forwarder.run())
                self._group.create_task(self._proxy_service.run())
                self._group.create_task(self._succession.run())
                self._group.create_task(self._cache.run())
                await self._report_progress()
        finally:
            listener.close()
            self.slots.close()
            self._followers.close()
            self._frontend_peers.close()
            self._witnesses.close()
            self._proxy_client.close()

    async def _poll_frontend(self, _: Connection, poll: PollFrontend) -> RingData:
        try:
            return await self._frontend_peers.call(poll.address, ReadRings(), POLL_TIMEOUT_S)
        except TransportError as error:
            reason = f"front-end {poll.address} did not answer: {error}"
            if self.slots.scheduler.has_recent_reply(poll.address):
                raise RefusedError(reason, RECENTLY_ANSWERED) from error
            raise RefusedError(reason) from error

    def _set_assignment(self, assignment: Assignment) -> None:
        self._assignment = assignment
        self._cache.update_record(self._multiplexer.assignments, self._link.schedule_update)
        self._reconcile_slots()

    def _handle_succession(self) -> None:
        # The cached schedule is a last resort, for a server that has restarted as a whole.
        if self._schedule is None and self._succession.has_resumed and self._cache.record.schedule_update:
            self._set_schedule(self._cache.record.schedule_update)
        if not self._succession.is_active:
            self._multiplexer.remove_unlinked_assignments()
        self._reconcile_slots()

    def _set_schedule(self, update: ScheduleUpdate) -> None:
        # A schedule normally arrives by both paths, and reconciling causes an extra read and flush.
        if update.schedule != self._schedule:
            self._schedule = update.schedule
            self._shared_alerts.set_control(update.control)
            self._cache.update_record(self._multiplexer.assignments, update)
            self._reconcile_slots()

    def _set_windows(self, _: Connection, request: SetWindows) -> HeldSlots | Awaitable[HeldSlots]:
        if request.update:
            self._link.accept_direct_schedule(request.update)
        self._agent_windows = request.alert_windows
        self._share_windows([request.alert] if request.alert else [])
        if not request.needs_confirmation:
            return HeldSlots([])
        # A controller that fails while it publishes a transition may have reached a standby and not its owner.
        if request.update and request.update.schedule.version > self._shared_version and not request.alert:
            self._shared_version = request.update.schedule.version
            self.slots.peers.broadcast_message(ShareWindows([], request.update))
        return self._confirm_slots(request.alert)

    def _accept_shared_windows(self, _: Connection, message: ShareWindows) -> None:
        if message.update:
            self._link.accept_direct_schedule(message.update)
        for alert in self._share_windows(message.alerts):
            self._alert_forwarder.add_alert(alert)

    def _share_windows(self, alerts: list[Alert]) -> list[Alert]:
        """Capture those of `alerts` that are new, send them to the peers, and return them."""
        if new_alerts := self._shared_alerts.add_alerts(alerts):
            self.slots.peers.broadcast_message(ShareWindows(new_alerts))
        self._refresh_alert_windows()
        return new_alerts

    def _send_shared_windows(self, connection: Connection) -> None:
        """Without a controller, the peer's server may have restarted and missed the latest schedule."""
        has_controller = self._cells.home_cell in self._multiplexer.answering_cells
        message = ShareWindows(
            self._shared_alerts.list_alerts(), None if has_controller else self._link.schedule_update
        )
        if message.alerts or message.update:
            connection.send(message)

    def _list_alert_windows(self) -> list[Window]:
        shared_windows = [alert.build_window() for alert in self._shared_alerts.list_alerts()]
        return list(dict.fromkeys([*self._agent_windows, *shared_windows]))

    def _refresh_alert_windows(self) -> None:
        # Each window arrives from every peer, and the agent repeats it every second.
        if set(self._list_alert_windows()) != set(self._alert_windows):
            self._reconcile_slots()

    async def _confirm_slots(self, alert: Alert | None) -> HeldSlots:
        failed_states = {CaptureState.STORAGE_UNREACHABLE}
        # A front-end's failure is recorded as a loss. If this process is cut off instead, the other writers must know.
        if self._cells.home_cell not in self._multiplexer.answering_cells:
            failed_states.add(CaptureState.FRONTEND_UNREACHABLE)
        captures = self.slots.captures
        leases = {slot: capture.lease for slot, capture in captures.items() if capture.state not in failed_states}
        return HeldSlots(await confirm_leases(leases, self.slots.get_storage_connection, alert))

    def _reconcile_slots(self) -> None:
        assignment = self._assignment and self._succession.resolve_assignment(self._assignment)
        if assignment and self._schedule:
            self._alert_windows = self._list_alert_windows()
            schedule = add_alert_windows(self._schedule, self._alert_windows, assignment.grid_ticks)
            self._followers.prepare_assignment(assignment, schedule)
            self.slots.set_desired_state(assignment, schedule)

    def _create_frontend(self, address: Address) -> FrontendClient:
        stall_timeout_s = STALLED_READ_FLUSH_COUNT * self._link.timing.flush_interval_s
        return FrontendClient(
            self._frontend_peers,
            address,
            self._clock,
            self._get_geometry,
            stall_timeout_s,
            self.slots.peers.fetch_missed_reports,
        )

    def _get_geometry(self) -> RingGeometry:
        assert self._assignment
        return RingGeometry(self._assignment.ring_depth_ticks, self._assignment.grid_ticks)

    async def _report_progress(self) -> None:
        loop, link = asyncio.get_running_loop(), self._link
        report_time = loop.time()
        for sequence in itertools.count():
            await self.slots.changed.wait(link.get_phase_delay(link.timing.progress_interval_s))
            elapsed_s, report_time = loop.time() - report_time, loop.time()
            if self._assignment and (passed_tick := self._clock.get_passed_tick()):
                self._shared_alerts.expire_alerts(Tick(passed_tick - self._assignment.ring_depth_ticks))
                self._refresh_alert_windows()
            if (offset_ticks := self._clock.state.get_agreed_offset()) is not None:
                self._cache.update_clock_offset(offset_ticks)
            self._proxy_client.request_transfers()
            if self._schedule:
                report = self.slots.build_report(sequence, self._schedule.version, elapsed_s)
                report.held_alert_tick = min((window.start_tick for window in self._alert_windows), default=MAX_TICK)
                await self._multiplexer.send_report(report)
                self.slots.scheduler.served_slots = self._multiplexer.collect_served_slots()


async def run_daemon(context: NodeContext) -> None:
    retain_freed_memory()
    await Readout(context, CacheFile(context.directory)).run()
