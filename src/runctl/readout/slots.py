"""Connects the captures of one process to the front-ends, to storage and to the slots' other writers."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from operator import attrgetter

from runctl.frontend.client import FrontendClient
from runctl.log.replication import Replicator
from runctl.log.writer import Batch
from runctl.model.extents import Extent
from runctl.model.identifiers import Address, Epoch, SlotId, Stream
from runctl.model.leases import Lease, Writer, WriterRole
from runctl.model.schedule import Schedule
from runctl.model.spec import iterate_server_nodes
from runctl.model.ticks import MAX_TICK
from runctl.model.timing import JITTER_S, STALL_TIMEOUT_S
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.protocol.leases import AssignedSlot, Assignment, CaptureState, PeerReport, ReportProgress, SlotProgress
from runctl.protocol.proxies import TransferResult
from runctl.protocol.storage import Priority
from runctl.readout.capture import SlotCapture
from runctl.readout.peers import PeerExchange
from runctl.readout.scheduler import ReadScheduler
from runctl.readout.trace import SaveTrace
from runctl.transport.connection import Connection

logger = logging.getLogger(__name__)

# How long one front-end's data waits for the others', so that they share an append.
FLUSH_COALESCING_S = 0.005

_get_queue = attrgetter("queue")


class CaptureSet:
    def __init__(
        self,
        context: NodeContext,
        link: ControllerLink,
        create_frontend: Callable[[Address], FrontendClient],
    ) -> None:
        self._link = link
        self._loop = asyncio.get_running_loop()
        self._trace = SaveTrace(f"{context.node.name}-{context.incarnation}")
        local_nodes = {node.name for node in iterate_server_nodes(context.node.server)}
        self.rows_by_rack: dict[str, str] = {}
        self._replicator = Replicator(
            context.network,
            self._handle_save,
            self._handle_stale_epoch,
            self.refresh_states,
            local_nodes,
            self.rows_by_rack,
        )
        self._addresses: dict[str, Address] = {}
        self._captures_by_peer: dict[str, list[SlotCapture]] = {}
        self._flush_timer: asyncio.TimerHandle | None = None
        # When each slot that the latest assignment omits was first omitted.
        self._omission_times: dict[SlotId, float] = {}
        self.writer = Writer(context.node.name, context.incarnation)
        self.captures: dict[SlotId, SlotCapture] = {}
        self.peers = PeerExchange(
            context.node.name,
            context.network,
            lambda: link.timing,
            self._replicator.jitter,
            self._list_peer_progress,
            self._apply_peer_report,
        )
        self.scheduler = ReadScheduler(
            link, self._replicator, create_frontend, self._request_flush, self.refresh_states, self.peers
        )
        # Notified when the controller should hear of a change at once.
        self.changed = Signal()

    def close(self) -> None:
        self.captures = {}
        self._index_captures()

    def get_storage_connection(self, name: str) -> Connection | None:
        return self._replicator.get_connection(name)

    def get_nodeset_addresses(self, lease: Lease) -> dict[str, Address]:
        names = [replica.node for replica in lease.nodeset]
        return {name: self._addresses[name] for name in names if name in self._addresses}

    def record_transfer(self, capture: SlotCapture, stream: Stream, result: TransferResult) -> None:
        """Count what a proxy has appended as saved. Like help, it is not part of this writer's `saved_share`."""
        for extent in result.extents:
            self._trace.record_save(capture.spec.slot, stream.code, extent.epoch, extent.start_tick, extent.end_tick)
        capture.writers[stream].add_peer_progress(result.extents, result.losses)
        capture.has_unreported_extent = True

    def set_desired_state(self, assignment: Assignment, schedule: Schedule) -> None:
        self._addresses |= assignment.addresses
        self.rows_by_rack.clear()
        self.rows_by_rack.update(assignment.rows_by_rack)
        self._replicator.jitter.min_allowance_s = self._link.timing.jitter_s
        self.scheduler.slot_capacity, self.scheduler.grid_ticks = assignment.slot_capacity, assignment.grid_ticks
        for slot in assignment.slots:
            self._take_slot(slot)
        omitted_slots = self.captures.keys() - {slot.spec.slot for slot in assignment.slots}
        self._omission_times = {slot: self._omission_times.get(slot, self._loop.time()) for slot in omitted_slots}
        for capture in self.captures.values():
            stop_ticks = capture.list_saved_stop_ticks()
            capture.set_schedule(schedule, assignment.ring_depth_ticks, assignment.grid_ticks)
            # A flush can pass a run's stop tick while that schedule is on its way. No later save would report it.
            if not capture.is_preceded and capture.list_saved_stop_ticks() - stop_ticks:
                self.changed.notify()
        self._release_omitted_slots()
        self.refresh_states()
        self.scheduler.check_all_slots()

    def build_report(self, sequence: int, schedule_version: int, elapsed_s: float) -> ReportProgress:
        """Report the progress of the slots that this process saves or could not save, and the epochs of the others."""
        if self._omission_times:
            self._release_omitted_slots()
        self._replicator.refresh_nodes()
        self.refresh_states()
        slots, idle_epochs = [], {}
        for slot, capture in self.captures.items():
            if (
                capture.is_saving
                or capture.has_new_statistics
                or capture.state is not CaptureState.CAPTURING
                or capture.is_recently_read(self._loop.time())
            ):
                present_tick = self.scheduler.get_frontend(capture).get_present_tick()
                lag = capture.update_statistics(elapsed_s, present_tick)
                slots.append(capture.build_progress(self._loop.time(), lag, present_tick or MAX_TICK))
            else:
                idle_epochs[slot] = capture.lease.epoch
        own = [capture for capture in self.captures.values() if capture.is_leading and not capture.is_blocked]
        return ReportProgress(
            self.writer,
            sequence,
            schedule_version,
            slots,
            idle_epochs,
            late_nodes=self._replicator.list_late_nodes(),
            unreachable_nodes=self._replicator.list_unreachable_nodes(),
            backlog_s=max([capture.backlog_s for capture in own], default=0.0),
            bottleneck=self.scheduler.find_bottleneck(),
        )

    def refresh_states(self) -> None:
        nodeset_states = self._replicator.assess_nodesets()
        for capture in self.captures.values():
            storage = nodeset_states[capture.lease.nodeset]
            capture.min_priority = storage.min_priority
            frontend = self.scheduler.get_frontend(capture)
            capture.frontend_fault = frontend.get_slot_fault(capture.spec)
            if capture.frontend_fault and capture.frontend_fault.blocks_reading:
                state = CaptureState.FRONTEND_UNREACHABLE
            elif not storage.has_copyset:
                state = CaptureState.STORAGE_UNREACHABLE
            elif capture.lacks_capacity:
                state = CaptureState.NO_CAPACITY
            else:
                state = CaptureState.CAPTURING if capture.min_priority is Priority.RUN else CaptureState.STORAGE_FULL
            if state is not capture.state:
                was_blocked, capture.state = capture.is_blocked, state
                # Its standby stops once it reports that it is saving, so it must not leave its reads to proxies.
                if was_blocked and not capture.is_blocked:
                    capture.read_resume_time = -math.inf
                # Between runs, a standby would otherwise go on for up to two seconds without testing the front-end.
                self.peers.request_report()
                self.changed.notify()
            capture.set_outage_range(frontend.find_outage_range(capture.spec), frontend.get_present_tick())

    def _take_slot(self, slot: AssignedSlot) -> None:
        lease = next(lease for lease in slot.leases if lease.writer == self.writer)
        capture = self.captures.get(slot.spec.slot)
        if capture and capture.lease.epoch > lease.epoch:
            return
        if capture is None or capture.lease != lease:
            logger.info("slot=%d has role=%s with epoch=%d", slot.spec.slot, lease.role, lease.epoch)
            self.changed.notify()
        if capture is None or capture.spec.streams != slot.spec.streams:
            capture = self.captures[slot.spec.slot] = SlotCapture(slot, lease)
            self._await_owner(capture, slot)
        capture.set_assignment(slot, lease)

    def _await_owner(self, capture: SlotCapture, slot: AssignedSlot) -> None:
        """Leave a new slot to its owner, which gets its assignment at about the same time and has yet to connect.

        An auxiliary lease is granted because the owner is silent or behind, so it waits only for the standby delay.
        """
        is_auxiliary = capture.lease.role is WriterRole.AUXILIARY
        timeout_s = self._link.timing.standby_delay_s if is_auxiliary else STALL_TIMEOUT_S
        for lease in slot.leases:
            if lease.role is WriterRole.OWNER and lease is not capture.lease and lease.writer:
                report = SlotProgress(slot.spec.slot, lease.epoch, CaptureState.CAPTURING, 0, 0, [])
                capture.set_peer_report(lease.writer.node, report)
                if not self.peers.is_expected(lease.writer.node):
                    self.peers.expect_report(lease.writer.node, timeout_s)

    def _release_omitted_slots(self) -> None:
        """An assignment can be outdated, so a writer that is saving waits for a newer one or for storage's refusal.

        A slot also stays until its claims are saved, because they occupy the process's capacity.
        """
        for slot, time in list(self._omission_times.items()):
            if (
                slot not in self.captures
                or (self.captures[slot].is_preceded and not self.captures[slot].has_claims)
                or self._loop.time() - time > STALL_TIMEOUT_S
            ):
                self.captures.pop(slot, None)
                del self._omission_times[slot]
        self._index_captures()

    def _index_captures(self) -> None:
        self._captures_by_peer = defaultdict(list)
        self.scheduler.set_captures(self.captures.values())
        for capture in self.captures.values():
            for name in capture.peers:
                self._captures_by_peer[name].append(capture)
        writers = [writer for capture in self.captures.values() for writer in capture.writers.values()]
        self._replicator.set_writers(writers, self._addresses)
        self.peers.set_addresses({name: self._addresses[name] for name in self._captures_by_peer})

    def _request_flush(self) -> None:
        if not self.scheduler.is_reading:
            self._flush_now()
        elif self._flush_timer is None:
            self._flush_timer = self._loop.call_later(FLUSH_COALESCING_S, self._flush_now)

    def _flush_now(self) -> None:
        if self._flush_timer:
            self._flush_timer.cancel()
            self._flush_timer = None
        if capture := next(iter(self.captures.values()), None):
            present_tick = self.scheduler.get_frontend(capture).get_present_tick()
            self._replicator.urgent_tick = capture.get_urgent_tick(present_tick)
        self._replicator.schedule_flush()
        # Writers that share a backlog must know what the other has taken: at once, unless CPU time is short.
        if any(capture.is_shared for capture in self.captures.values()):
            self.peers.request_report(self._replicator.jitter.get_allowance(self._loop.time()) - JITTER_S)

    def _handle_save(self, batch: Batch, extent: Extent) -> None:
        if batch.is_duplicate:
            return
        slot, stream = batch.writer.slot, batch.writer.stream
        self._trace.record_save(slot, stream.code, extent.epoch, extent.start_tick, extent.end_tick)
        capture = self.captures.get(slot)
        if capture and capture.writers.get(stream) is batch.writer:
            self.scheduler.record_save(batch)
            if capture.record_save(batch, self.scheduler.get_frontend(capture).get_present_tick()):
                self.changed.notify()
            if not any(map(_get_queue, self._replicator.writers)):
                self.peers.request_report(min_interval_s=self._link.timing.flush_interval_s / 2)

    def _handle_stale_epoch(self, batch: Batch) -> None:
        self.drop_stale_lease(batch.writer.slot, batch.lease.epoch)

    def drop_stale_lease(self, slot: SlotId, epoch: Epoch) -> None:
        if slot in self.captures and self.captures[slot].lease.epoch == epoch:
            logger.warning(
                "slot=%d epoch=%d stands down: storage rejected a write because of its stale epoch", slot, epoch
            )
            del self.captures[slot]
            self._index_captures()

    def _list_peer_progress(self) -> Iterator[tuple[Iterable[str], SlotProgress]]:
        now, present_tick = self._loop.time(), None
        for capture in self.captures.values():
            if capture.is_saving:
                capture.has_unreported_extent = False
                present_tick = present_tick or self.scheduler.get_frontend(capture).get_present_tick()
                yield capture.peers, capture.build_progress(now, report_tick=present_tick)

    def _apply_peer_report(self, report: PeerReport) -> None:
        slots = {progress.slot: progress for progress in report.slots}
        for capture in self._captures_by_peer.get(report.node, ()):
            was_preceded = capture.is_preceded
            capture.set_peer_report(report.node, slots.get(capture.spec.slot))
            if was_preceded and not capture.is_preceded:
                self.scheduler.request_poll()
