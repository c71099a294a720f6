"""The readout process: it is the owner or standby of the slots that it is assigned, with or without a controller."""

import asyncio
import itertools
from collections.abc import Awaitable

from runctl.capacity.probes import add_probe_handlers
from runctl.frontend.clock import POLL_TIMEOUT_S, ProcessClock
from runctl.frontend.witnesses import RECENTLY_ANSWERED, FrontendWitnesses
from runctl.log.rejoin import merge_records
from runctl.model.control import Alert
from runctl.model.schedule import Proposal, Schedule, Window
from runctl.model.ticks import MAX_TICK, Tick
from runctl.node.alert_forwarder import AlertForwarder
from runctl.node.cell_links import CellLinks
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.memory import retain_freed_memory
from runctl.node.signals import Signal
from runctl.protocol.clock import GetClusterTime, PollFrontend, RelayDecisions
from runctl.protocol.frontend import ReadRings, RingData, SubmissionResults
from runctl.protocol.leases import Assignment, CaptureState, ReportProgress
from runctl.protocol.membership import GetRunStateCache, JoinCell, NodeStop, RunStateCacheReport, ScheduleUpdate
from runctl.protocol.proxies import TransferTicks
from runctl.protocol.rejoin import RestoreLeases
from runctl.protocol.windows import HeldSlots, SetWindows, ShareWindows
from runctl.readout.cache import CacheFile, LossCache
from runctl.readout.cached_losses import CachedLosses
from runctl.readout.cells import CellMultiplexer
from runctl.readout.confirmation import confirm_leases, select_leases
from runctl.readout.core.events import ControllersAnswered, LossesRestored
from runctl.readout.following import FollowerService
from runctl.readout.lease_backup import LeaseBackup
from runctl.readout.peer_links import create_peer_router
from runctl.readout.proposal_timeout import withdraw_overdue_proposals
from runctl.readout.proxy_client import ProxyClient
from runctl.readout.proxy_service import ProxyService
from runctl.readout.schedule_sharing import ScheduleSharing
from runctl.readout.shared_alerts import SharedAlerts
from runctl.readout.shell import WriterShell
from runctl.readout.succession import LeaseSuccession
from runctl.runs.covering import select_covering
from runctl.runs.exclusions import add_alert_windows
from runctl.runs.proposals import HeldProposals, add_proposals
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool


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
        self._proposals, self._proposal_added = HeldProposals(), Signal()
        # What the core was last told to capture: the schedule with the proposals and alerts.
        self._applied_schedule: Schedule | None = None
        self._assignment: Assignment | None = None
        self.shell = WriterShell(context, self._link, self._clock, self._frontend_peers, self._send_shared_windows)
        self._sharing = ScheduleSharing(self._proposals, self.shell.peers.send_message)
        # Only the core changes it.
        self.slots = self.shell.core.slots
        self._cache = LossCache(cache_file)
        self._cached_losses = CachedLosses(self._cache.record.losses)
        self._backup = LeaseBackup(context.node.name, self.shell.storage.get_connection, self._reconcile_slots)
        self._succession = LeaseSuccession(self.slots.writer, context.network, self._clock, self._handle_succession)
        self._followers = FollowerService(context.frontend_network, self._clock, lambda: self.slots.captures)
        self._link.on_leadership = self.shell.changed.notify
        self._link.on_schedule = self._set_schedule
        self._cells = CellLinks(context, self._link, router)
        self._multiplexer = CellMultiplexer(self._cells, self.shell.peers, self._set_assignment)
        self._proxy_client = ProxyClient(context, self.shell, self._multiplexer.has_controller)
        self._proxy_service = ProxyService(context.network, self.shell)
        router.add(Assignment, self._multiplexer.set_assignment)
        add_probe_handlers(router, context)

    async def run(self) -> None:
        router = create_peer_router()
        router.add(SetWindows, self._set_windows)
        router.add(ShareWindows, self._accept_shared_windows)
        router.add(TransferTicks, self._proxy_service.transfer_ticks)
        router.add(GetRunStateCache, lambda *_: RunStateCacheReport(self._link.run_state_cache))
        router.add(ReportProgress, self._multiplexer.forward_report)
        router.add(JoinCell, self._cells.join_cell)
        router.add(RestoreLeases, self._restore_leases)
        router.add(PollFrontend, self._poll_frontend)
        router.add(RelayDecisions, self._relay_decisions)
        router.add(GetClusterTime, lambda *_: self._clock.report_agreed_time())
        self.shell.add_handlers(router)
        self._followers.add_handlers(router)
        listener = await self._context.network.listen(self._context.node.address, router)
        try:
            async with self._group:
                self._group.create_task(self._cells.run())
                self._group.create_task(self.shell.run(self._witnesses))
                self._group.create_task(self._witnesses.follow_controller(self._link.call))
                self._group.create_task(self._clock.follow_controller(self._link.call))
                self._group.create_task(self._clock.follow_peers(self.shell.peers.list_connections))
                self._group.create_task(self._proxy_client.follow_controller(self._link))
                self._group.create_task(self._alert_forwarder.run())
                self._group.create_task(
                    withdraw_overdue_proposals(self._context, self._proposals, self._proposal_added)
                )
                self._group.create_task(self._proxy_service.run())
                self._group.create_task(self._succession.run())
                self._group.create_task(self._cache.run())
                await self._report_progress()
        finally:
            listener.close()
            self.shell.close()
            self._followers.close()
            self._frontend_peers.close()
            self._witnesses.close()
            self._proxy_client.close()

    def announce_stop(self) -> None:
        self._cells.broadcast(NodeStop())

    async def _poll_frontend(self, _: Connection, poll: PollFrontend) -> RingData:
        try:
            return await self._frontend_peers.call(poll.address, ReadRings(), POLL_TIMEOUT_S)
        except TransportError as error:
            reason = f"front-end {poll.address} did not answer: {error}"
            if self.shell.has_recent_reply(poll.address):
                raise RefusedError(reason, RECENTLY_ANSWERED) from error
            raise RefusedError(reason) from error

    async def _relay_decisions(self, _: Connection, relay: RelayDecisions) -> SubmissionResults:
        try:
            return await self._frontend_peers.call(relay.address, relay.request, POLL_TIMEOUT_S)
        except TransportError as error:
            raise RefusedError(f"front-end {relay.address} did not answer: {error}") from error

    def _set_assignment(self, assignment: Assignment) -> None:
        self._assignment = assignment
        self._backup.update_record(self._multiplexer.assignments, self._link.schedule_update)
        self._reconcile_slots()

    def _restore_leases(self, _: Connection, request: RestoreLeases) -> None:
        record = merge_records(self._backup.record, request.record)
        if self._schedule is None:
            self._backup.update_record(self._multiplexer.assignments, record.schedule_update)
        self._multiplexer.restore_assignments(record.assignments)

    def _handle_succession(self) -> None:
        # The predecessor's schedule is a last resort, for a server that has restarted as a whole.
        if self._schedule is None and self._succession.has_resumed and self._backup.record.schedule_update:
            self._set_schedule(self._backup.record.schedule_update)
        if not self._succession.is_active:
            self._multiplexer.remove_unlinked_assignments()
        self._reconcile_slots()

    def _set_schedule(self, update: ScheduleUpdate) -> None:
        if update.schedule != self._schedule:
            self._schedule = update.schedule
            self._shared_alerts.set_control(update.control)
            self._proposals.set_schedule_version(update.schedule.version)
            self._backup.set_schedule(update)
            self._refresh_requests()

    def _set_windows(self, _: Connection, request: SetWindows) -> HeldSlots | Awaitable[HeldSlots]:
        if request.update:
            self._link.accept_direct_schedule(request.update)
        self._add_proposals(request.proposals)
        self._agent_windows = request.alert_windows
        self._share_windows([request.alert] if request.alert else [])
        return self._confirm_slots(request) if request.needs_confirmation else HeldSlots([])

    def _accept_shared_windows(self, _: Connection, message: ShareWindows) -> None:
        if message.update:
            self._link.accept_direct_schedule(message.update)
        self._add_proposals(message.proposals)
        for alert in self._share_windows(message.alerts):
            self._alert_forwarder.add_alert(alert)

    def _add_proposals(self, proposals: list[Proposal]) -> None:
        if self._proposals.add_proposals(proposals):
            self._sharing.record_proposal(asyncio.get_running_loop().time())
            self._proposal_added.notify()
            self._refresh_requests()

    def _share_windows(self, alerts: list[Alert]) -> list[Alert]:
        """Capture those of `alerts` that are new, send them to the peers, and return them."""
        if new_alerts := self._shared_alerts.add_alerts(alerts):
            self.shell.peers.broadcast_message(ShareWindows(new_alerts))
        self._refresh_alert_windows()
        return new_alerts

    def _send_shared_windows(self, connection: Connection) -> None:
        """Without a controller, the peer's server may have restarted and missed the latest schedule."""
        has_controller = self._cells.home_cell in self._multiplexer.answering_cells
        update = None if has_controller else self._link.schedule_update
        message = ShareWindows(self._shared_alerts.list_alerts(), update, self._proposals.proposals)
        if message.alerts or message.update or message.proposals:
            connection.send(message)

    def _list_alert_windows(self) -> list[Window]:
        shared_windows = [alert.build_window() for alert in self._shared_alerts.list_alerts()]
        return select_covering([*self._agent_windows, *shared_windows])

    def _refresh_alert_windows(self) -> None:
        # Each window arrives from every peer, and the agent repeats it every second.
        if set(self._list_alert_windows()) != set(self._alert_windows):
            self._reconcile_slots()

    async def _confirm_slots(self, request: SetWindows) -> HeldSlots:
        failed_states = {CaptureState.STORAGE_UNREACHABLE}
        # A front-end's failure is recorded as a loss. If this process is cut off instead, the other writers must know.
        if self._cells.home_cell not in self._multiplexer.answering_cells:
            failed_states.add(CaptureState.FRONTEND_UNREACHABLE)
        captures = self.slots.captures
        leases = {slot: capture.lease for slot, capture in captures.items() if capture.state not in failed_states}
        selected_leases = select_leases(leases, request.slots)
        if request.update and not request.alert:
            peers = (peer for slot in selected_leases for peer in captures[slot].others.precedence)
            self._sharing.share_schedule(request.update, peers)
        slots = await confirm_leases(selected_leases, self.shell.storage.get_connection, request.alert)
        return HeldSlots(slots, list(leases))

    def _combine_requests(self, schedule: Schedule, assignment: Assignment) -> Schedule:
        schedule = add_proposals(schedule, self._proposals.proposals)
        return add_alert_windows(schedule, self._list_alert_windows(), assignment.grid_ticks)

    def _refresh_requests(self) -> None:
        """Reconciling causes an extra read and flush. Most versions change no window, or only confirm a proposal."""
        if self._assignment and self._schedule:
            schedule = self._combine_requests(self._schedule, self._assignment)
            if self._applied_schedule is None or not schedule.has_same_requests(self._applied_schedule):
                self._reconcile_slots()

    def _reconcile_slots(self) -> None:
        assignment = self._assignment and self._succession.resolve_assignment(self._assignment)
        if assignment and self._schedule:
            assignment = self._backup.resolve_boot_ids(assignment)
            self._alert_windows = self._list_alert_windows()
            self._applied_schedule = schedule = self._combine_requests(self._schedule, assignment)
            self._followers.prepare_assignment(assignment, schedule)
            self.shell.set_desired_state(assignment, schedule)

    async def _report_progress(self) -> None:
        deferral_s = 0.0
        for sequence in itertools.count():
            interval_s, deferral_s = self._link.timing.progress_interval_s + deferral_s, 0.0
            await self.shell.changed.wait(self._link.get_phase_delay(interval_s))
            if self._assignment and (passed_tick := self._clock.get_passed_tick()):
                self._shared_alerts.expire_alerts(Tick(passed_tick - self._assignment.ring_depth_ticks))
                self._refresh_alert_windows()
            self._exchange_cached_losses()
            self._proxy_client.request_transfers()
            max_deferral_s = 0.0 if self._sharing.has_pending_proposal else self._multiplexer.get_max_deferral()
            self._backup.refresh_nodes(max_deferral_s)
            if self._schedule and (report := self.shell.build_report(sequence, self._schedule.version, max_deferral_s)):
                report.held_alert_tick = min((window.start_tick for window in self._alert_windows), default=MAX_TICK)
                report.proposed_version = self._proposals.proposed_version
                published_version = self._link.published_version
                await self._multiplexer.send_report(report)
                self._share_overdue_proposals(published_version)
                deferral_s = min(report.deferral_s, self._multiplexer.get_max_deferral())
                controlled_slots = frozenset(filter(self._multiplexer.has_controller, self.slots.captures))
                self.shell.dispatch_event(
                    ControllersAnswered(self._multiplexer.collect_served_slots(), controlled_slots)
                )

    def _share_overdue_proposals(self, published_version: int) -> None:
        is_answered = self._cells.home_cell in self._multiplexer.answering_cells
        self._sharing.share_overdue_proposals(
            self._link.schedule_update,
            published_version if is_answered else 0,
            self.slots.captures_by_peer,
            asyncio.get_running_loop().time(),
        )

    def _exchange_cached_losses(self) -> None:
        now = self.shell.read_clocks()
        if self._assignment and now.tick:
            if losses := self._cached_losses.list_unrestored_losses(self.slots.captures, now.tick):
                self.shell.dispatch_event(LossesRestored(losses))
            self._cache.update_losses(
                self._cached_losses.collect_losses(self._assignment, self.slots.captures), now.time
            )


async def run_daemon(context: NodeContext) -> None:
    retain_freed_memory()
    readout = Readout(context, CacheFile(context.directory))
    task = asyncio.create_task(readout.run())
    try:
        # SIGTERM cancels this coroutine. The shield keeps the connections open for the announcement.
        await asyncio.shield(task)
    except asyncio.CancelledError:
        readout.announce_stop()
        task.cancel()
        await task
