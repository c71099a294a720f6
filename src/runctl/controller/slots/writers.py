"""Derives what eviction decides on from the writers' reports and the membership."""

from collections.abc import Callable, Collection

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.capacity import compute_slot_capacity
from runctl.controller.slots.eviction import WriterStatus
from runctl.controller.slots.nodesets import NodesetSelector
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.requests import RequestIndex
from runctl.controller.slots.table import SlotTable
from runctl.model.identifiers import Address, SlotId
from runctl.model.leases import Lease, SlotRecord, Writer, WriterRole
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import WORKING_STATES, CaptureState, SlotProgress

# If more of the live writers than both of these have overdue reports, moves would only worsen the overload.
MAX_OVERDUE_FRACTION = 0.25
MAX_OVERDUE_COUNT = 6


class WriterMonitor:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        requests: RequestIndex,
        membership: Membership,
        is_frontend_working: Callable[[Address], bool],
    ) -> None:
        self._table = table
        self._progress = progress
        self._requests = requests
        self._membership = membership
        self._is_frontend_working = is_frontend_working
        self._overload_time = 0.0

    def list_suspect_slots(self) -> set[SlotId]:
        """Return the slots of the writers whose reports are overdue or show a fault. It costs little per slot."""
        suspects: set[SlotId] = set()
        expiry_time = self._progress.get_expiry_time()
        version = self._requests.find_version(expiry_time)
        overdue_count = 0
        for node, slots in self._table.slots_by_node.items():
            report = self._progress.writer_reports.get(node)
            if report is None or report.applied_time < expiry_time or report.message.schedule_version < version:
                suspects |= slots
                overdue_count += node in self._membership.alive_nodes and bool(
                    report and report.applied_time < expiry_time
                )
            else:
                suspects |= slots.difference(report.slots, report.message.idle_epochs)
                suspects.update(
                    [progress.slot for progress in report.message.slots if progress.state is not CaptureState.CAPTURING]
                )
        if overdue_count > max(MAX_OVERDUE_COUNT, MAX_OVERDUE_FRACTION * len(self._table.slots_by_node)):
            self._overload_time = self._membership.clock.time
        return suspects

    def describe_writers(
        self, record: SlotRecord, selector: NodesetSelector, draining_servers: Collection[str]
    ) -> dict[Writer, WriterStatus]:
        newest_leases = {lease.writer: lease for lease in record.list_valid_leases() if lease.writer}
        return {
            writer: self._describe_writer(record.slot, writer, lease, selector, draining_servers)
            for writer, lease in newest_leases.items()
        }

    def _describe_writer(
        self, slot: SlotId, writer: Writer, lease: Lease, selector: NodesetSelector, draining_servers: Collection[str]
    ) -> WriterStatus:
        membership = self._membership
        if membership.has_exited(writer):
            return WriterStatus(has_exited=True)
        member, report = membership.members[writer.node], self._progress.find_current_report(writer)
        owned_slots, capacity = self._table.slots_by_owner.get(writer, ()), compute_slot_capacity(member.node)
        excess_slots = sorted(owned_slots)[capacity:] if len(owned_slots) > capacity else ()
        server = member.node.server.name
        must_leave = server in draining_servers or slot in excess_slots or not membership.spec.is_cabled(slot, server)
        # A controller that heard no writer gives all of them one failure timeout to return.
        timing = membership.timing
        deadline = membership.isolation_end_time + timing.failure_timeout_s
        failure_time = max(member.return_time, deadline - timing.eviction_timeout_s)
        if member.is_reachable:
            failure_time = max(failure_time, self._overload_time)
            if report and report.get_epoch(slot) < lease.epoch:
                failure_time = max(failure_time, min(member.assignment_time, membership.clock.time))
        # After a partition, TCP can take as long again to deliver the first report.
        if report is None or not report.get_epoch(slot):
            silence_time = float("inf") if member.is_alive or not member.heartbeat else member.last_heartbeat_time
            return WriterStatus(
                must_leave=must_leave, is_at_fault=True, earliest_failure_time=failure_time, silence_time=silence_time
            )
        progress = report.slots.get(slot)
        state = progress.state if progress else CaptureState.CAPTURING
        # A report that was sent before the latest schedule arrived does not show that the writer misses it.
        has_schedule = report.message.schedule_version >= self._requests.find_version(
            self._progress.get_expiry_time() - (report.applied_time - report.time)
        )
        is_current = report.get_epoch(slot) >= lease.epoch and has_schedule
        # A lease can never save again once too many of its nodes have restarted.
        nodes = [(replica, membership.members.get(replica.node)) for replica in lease.nodeset]
        valid_count = sum(node is not None and node.incarnation in (None, replica.boot_id) for replica, node in nodes)
        is_queued = progress is not None and any(log.queued for log in progress.streams)
        is_queued &= valid_count >= lease.replica_count
        is_at_fault = not is_current or self._is_resource_working(progress, lease, selector)
        # Slow storage stalls only the writer that has appends pending, so the other merely seems to do better.
        is_waiting_for_storage = (
            state is CaptureState.STORAGE_UNREACHABLE and not is_at_fault and lease.role is not WriterRole.OUTGOING
        )
        return WriterStatus(
            must_leave=must_leave,
            is_current=is_current,
            is_working=state in WORKING_STATES,
            is_saving=is_current and progress is not None and state in WORKING_STATES,
            is_at_fault=is_at_fault,
            has_only_copy=is_queued and progress is not None and progress.ring_headroom_s < STALL_TIMEOUT_S,
            earliest_failure_time=membership.clock.time if is_waiting_for_storage else failure_time,
        )

    def _is_resource_working(self, progress: SlotProgress | None, lease: Lease, selector: NodesetSelector) -> bool:
        membership = self._membership
        if progress and progress.state is CaptureState.FRONTEND_UNREACHABLE and (fault := progress.frontend_fault):
            spec = membership.spec.slots_by_id.get(progress.slot)
            return spec is not None and fault.may_depend_on_reader and self._is_frontend_working(spec.frontend)
        reports = [membership.members[node.name].storage_report for node in selector.list_working_nodes(lease.nodeset)]
        quick_count = sum(report is not None and report.sync_latency_s < STALL_TIMEOUT_S / 2 for report in reports)
        return quick_count >= lease.replica_count
