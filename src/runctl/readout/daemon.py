"""The readout process: it captures the slots that it is assigned until storage or a newer assignment stops it."""

import asyncio
import itertools
import logging

from msgspec.structs import replace

from runctl.frontend.client import FrontendClient
from runctl.frontend.clock import ProcessClock
from runctl.frontend.replies import RingGeometry
from runctl.log.replication import Replicator
from runctl.model.identifiers import Address, Epoch, SlotId
from runctl.model.schedule import Schedule, Window
from runctl.model.ticks import to_ticks
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.memory import retain_freed_memory
from runctl.node.signals import Signal
from runctl.protocol.leases import Assignment, CaptureState, Lease, RebalanceReplicas, ReportProgress, StorageMap
from runctl.protocol.membership import HeldSlots, ScheduleUpdate, SetAlertWindows
from runctl.protocol.storage import WriterStatus
from runctl.readout.capture import CaptureServices, SlotCapture
from runctl.readout.chain_client import ChainClient
from runctl.readout.poller import FrontendPoller
from runctl.readout.trace import SaveTrace
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

# How long one front-end's data waits for the others', so that they share an append.
FLUSH_COALESCING_S = 0.005
REPORT_TIMEOUT_S = 2.0
# A read that takes this many flush intervals is repeated on a new connection.
STALLED_READ_FLUSH_COUNT = 6
# A replaced owner keeps saving until its successor fences it, or for this long, so a slow successor loses nothing.
HANDOVER_TIMEOUT_S = 2.0


class Readout:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._group = asyncio.TaskGroup()
        self._router = Router()
        self._link = ControllerLink(context, self._router)
        self._storage_peers = PeerPool(context.network)
        self._frontend_peers = PeerPool(context.frontend_network)
        self._replicator = Replicator(self._storage_peers, lambda: self._link.timing)
        self._replicator.get_writer_status = self._build_writer_status
        # The version of the schedule that all slots kept up with at the latest report, if they did.
        self._followed_version: int | None = None
        self._chain_client = ChainClient(self._link)
        self._report_requested = Signal()
        self._relay_counter = itertools.count()
        self._clock = ProcessClock(context)
        self._schedule: Schedule | None = None
        self._alert_windows: list[Window] = []
        self._assignment: Assignment | None = None
        self._pollers: dict[Address, FrontendPoller] = {}
        self._flush_timer: asyncio.TimerHandle | None = None
        self._tasks: dict[SlotId, asyncio.Task[None]] = {}
        self._release_timers: dict[SlotId, asyncio.TimerHandle] = {}
        # A lease is taken up only once, because a second takeover in the same epoch would reuse segment IDs.
        self._used_epochs: dict[SlotId, Epoch] = {}
        self.captures: dict[SlotId, SlotCapture] = {}
        self.services = CaptureServices(
            replicator=self._replicator,
            chain_store=self._chain_client,
            trace=SaveTrace(f"{context.node.name}-{context.incarnation}"),
            request_report=self._report_requested.notify,
            schedule=Schedule(),
            ring_depth_ticks=to_ticks(context.spec.ring_depth_s),
            grid_ticks=context.spec.grid_ticks,
        )
        self._link.on_leadership = self._report_requested.notify
        self._router.add(Assignment, self._set_assignment)
        self._router.add(ScheduleUpdate, self._set_schedule)
        self._router.add(StorageMap, lambda _, storage_map: self._replicator.set_storage_map(storage_map))
        self._router.add(RebalanceReplicas, self._rebalance_replicas)

    async def run(self) -> None:
        agent_router = Router()
        agent_router.add(SetAlertWindows, self._set_alert_windows)
        listener = await self._context.network.listen(self._context.node.address, agent_router)
        try:
            async with self._group:
                self._group.create_task(self._link.run())
                self._group.create_task(self._chain_client.run())
                self._group.create_task(self._clock.follow_controller(self._link.call))
                await self._report_progress()
        finally:
            listener.close()
            self._storage_peers.close()
            self._frontend_peers.close()

    def _set_assignment(self, _: Connection, assignment: Assignment) -> None:
        self._assignment = assignment
        self.services.ring_depth_ticks, self.services.grid_ticks = assignment.ring_depth_ticks, assignment.grid_ticks
        self._replicator.selector.set_process_index(assignment.process_index)
        self._reconcile_slots()

    def _set_schedule(self, _: Connection, update: ScheduleUpdate) -> None:
        self._schedule = update.schedule
        self._reconcile_slots()

    def _set_alert_windows(self, _: Connection, request: SetAlertWindows) -> HeldSlots:
        # The agent repeats the windows every second, and reconciling causes an extra read and flush.
        if request.windows != self._alert_windows:
            self._alert_windows = request.windows
            self._reconcile_slots()
        failed_states = {CaptureState.NO_CAPACITY, CaptureState.STORAGE_UNREACHABLE}
        # A front-end's failure is recorded as a loss. If this process is cut off instead, its slots have moved.
        if self._link.is_isolated:
            failed_states.add(CaptureState.FRONTEND_UNREACHABLE)
        return HeldSlots([slot for slot, capture in self.captures.items() if capture.get_state() not in failed_states])

    def _rebalance_replicas(self, _connection: Connection, _message: RebalanceReplicas) -> None:
        for capture in self.captures.values():
            capture.log.request_rebalance()

    def _reconcile_slots(self) -> None:
        # Without the schedule, requested ticks would be recorded as `not_requested`.
        if self._assignment is None or self._schedule is None:
            return
        self.services.schedule = replace(self._schedule, windows=(*self._schedule.windows, *self._alert_windows))
        leases = {lease.record.slot: lease for lease in self._assignment.leases}
        for slot, capture in self.captures.items():
            if slot not in leases and slot not in self._release_timers:
                self._release_timers[slot] = self._loop.call_later(HANDOVER_TIMEOUT_S, self._release_slot, capture)
        for slot, lease in leases.items():
            if lease.record.epoch > self._used_epochs.get(slot, 0):
                self._start_capture(lease)
            elif slot in self.captures:
                self.captures[slot].spec = lease.spec
                # A new controller's first assignment can be older than its predecessor's last, and omit a lease.
                self._cancel_release(slot)
        for poller in self._pollers.values():
            poller.captures.clear()
        for capture in self.captures.values():
            capture.apply_schedule()
            self._get_poller(capture.spec.frontend).add_capture(capture)

    def _get_poller(self, address: Address) -> FrontendPoller:
        if address not in self._pollers:
            stall_timeout_s = STALLED_READ_FLUSH_COUNT * self._link.timing.flush_interval_s
            frontend = FrontendClient(self._frontend_peers, address, self._clock, self._get_geometry, stall_timeout_s)
            self._pollers[address] = FrontendPoller(frontend, self._get_flush_delay, self._request_flush)
            self._group.create_task(self._pollers[address].run())
        return self._pollers[address]

    def _get_geometry(self) -> RingGeometry:
        return RingGeometry(self.services.ring_depth_ticks, self.services.grid_ticks)

    def _start_capture(self, lease: Lease) -> None:
        slot = lease.record.slot
        if slot in self.captures:
            self._release_slot(self.captures[slot])
        self._used_epochs[slot] = lease.record.epoch
        capture = self.captures[slot] = SlotCapture(
            lease, self._get_poller(lease.spec.frontend).frontend, self.services
        )
        self._tasks[slot] = self._group.create_task(capture.log.run())
        self._tasks[slot].add_done_callback(lambda _: self._release_slot(capture))

    def _release_slot(self, capture: SlotCapture) -> None:
        slot = capture.spec.slot
        if self.captures.get(slot) is capture:
            del self.captures[slot]
            self._tasks.pop(slot).cancel()
            self._pollers[capture.spec.frontend].captures.remove(capture)
            self._cancel_release(slot)

    def _cancel_release(self, slot: SlotId) -> None:
        if timer := self._release_timers.pop(slot, None):
            timer.cancel()

    def _get_flush_delay(self) -> float:
        return self._link.get_phase_delay(self._link.timing.flush_interval_s)

    def _request_flush(self) -> None:
        if not any(poller.is_reading for poller in self._pollers.values()):
            self._flush_now()
        elif self._flush_timer is None:
            self._flush_timer = self._loop.call_later(FLUSH_COALESCING_S, self._flush_now)

    def _flush_now(self) -> None:
        if self._flush_timer:
            self._flush_timer.cancel()
            self._flush_timer = None
        self._replicator.schedule_flush()

    def _build_writer_status(self) -> WriterStatus | None:
        if self._followed_version is None:
            return None
        return WriterStatus(self._context.incarnation, self._followed_version, self._link.heartbeat_sequence)

    def _check_reception(self) -> None:
        recent_time = self._loop.time() - self._link.timing.progress_interval_s
        if any(poller.frontend.reply_time > recent_time for poller in self._pollers.values()):
            self._link.record_reception()
        else:
            self._link.probe_reception()

    async def _report_progress(self) -> None:
        report_time = self._loop.time()
        while True:
            await self._report_requested.wait(self._link.timing.progress_interval_s)
            self._replicator.refresh_nodes()
            self._check_reception()
            elapsed_s, report_time = self._loop.time() - report_time, self._loop.time()
            captures = list(self.captures.values())
            report = ReportProgress(
                [capture.build_progress(elapsed_s) for capture in captures], self.services.schedule.version
            )
            self._followed_version = None
            if self._schedule and all(
                slot.state is CaptureState.CAPTURING and slot.unsaved_age_s < self._link.timing.lag_timeout_s
                for slot in report.slots
            ):
                self._followed_version = self._schedule.version
            if captures:
                self._group.create_task(self._send_report(captures, report))

    async def _send_report(self, captures: list[SlotCapture], report: ReportProgress) -> None:
        try:
            if self._link.is_connected:
                await self._link.call(report, REPORT_TIMEOUT_S)
            elif replicas := self._replicator.selector.selection:
                await self._replicator.call_node(replicas[next(self._relay_counter) % len(replicas)].node, report)
            else:
                return
        except TransportError:
            return
        for capture, slot in zip(captures, report.slots, strict=True):
            for stream in slot.streams:
                capture.log.confirm_losses(stream.stream, stream.saved_tick)


async def run_daemon(context: NodeContext) -> None:
    retain_freed_memory()
    await Readout(context).run()
