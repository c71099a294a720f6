"""Derives what eviction decides on from the writers' reports and the membership."""

from collections.abc import Callable, Collection

from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.leases import Lease, SlotRecord, Writer
from runctl.model.schedule import Schedule
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, clip_ranges, intersect_ranges, to_ticks
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import WORKING_STATES, CaptureState, ReportProgress, SlotProgress
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.runs.exclusions import collect_fully_excluded_slots
from runctl.slot_control.placement.capacity import MAX_BACKLOG_S, get_share
from runctl.slot_control.placement.eviction import ControllerView, WriterStatus
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.state.progress import REPORT_LIFETIME_INTERVALS, ProgressTable, WriterReport
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable

# Beyond the flush interval and the front-end's latency. A slot whose standby helps a slow owner in time stays below
# this unsaved age.
MAX_UNSAVED_AGE_S = 1.5


def holds_expiring_ticks(progress: SlotProgress, ring_depth_s: float) -> bool:
    """The headroom alone misses held ticks that another writer has reported as lost, because they are not unsaved."""
    held_ranges = [ticks for log in progress.streams for ticks in (*log.queued, log.reading) if ticks]
    if not held_ranges or progress.ring_headroom_s < STALL_TIMEOUT_S:
        return bool(held_ranges)
    expiring_tick = progress.report_tick - to_ticks(ring_depth_s - STALL_TIMEOUT_S)
    return progress.report_tick != MAX_TICK and min(held_ranges)[0] < expiring_tick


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
        self._excluded_slots: frozenset[SlotId] = frozenset()
        self._excluded_schedule: Schedule | None = None

    def refresh_excluded_slots(self, present_tick: Tick | None) -> frozenset[SlotId]:
        """Return the slots that are excluded from runs and dumps, and have no requested, unsaved tick in the ring.

        Older ticks can stay pending for as long as storage nodes are down.
        """
        oldest_tick = Tick((present_tick or MIN_TICK) - to_ticks(self._membership.spec.ring_depth_s))
        schedule, specs = self._requests.schedule, self._membership.spec.slots_by_id
        known_slots = self._excluded_slots if schedule is self._excluded_schedule else ()

        def has_unsaved_ticks(slot: SlotId) -> bool:
            for stream in specs[slot].streams:
                readable = clip_ranges(self._requests.list_ranges(slot, stream), oldest_tick, MAX_TICK)
                if intersect_ranges(self._progress.list_unsaved_ranges(slot, stream), readable):
                    return True
            return False

        slots = [slot for slot in collect_fully_excluded_slots(schedule.exclusions) if slot in specs]
        self._excluded_slots = frozenset(slot for slot in slots if slot in known_slots or not has_unsaved_ticks(slot))
        self._excluded_schedule = schedule
        return self._excluded_slots

    def list_unusual_slots(self, message: ReportProgress, selector: NodesetSelector) -> set[SlotId]:
        """Return the slots for which `message` shows anything but an owner that keeps up, or an idle standby."""
        report, leased_slots = (
            self._progress.find_report(message.writer),
            self._table.slots_by_node[message.writer.node],
        )
        if report is None or not self._has_schedule(report) or self._lacks_spare_node(message, selector):
            return set(leased_slots)
        owned_slots = self._table.slots_by_owner.get(message.writer, ())
        return leased_slots.difference(report.slots, message.idle_epochs).union(
            progress.slot
            for progress in message.slots
            if progress.slot not in owned_slots or progress.state not in WORKING_STATES or self._is_behind(progress)
        )

    def list_endangered_slots(self) -> tuple[list[SlotId], list[SlotId]]:
        """Return the slots that no writer saves although another might, and the slots that are behind."""
        stalled, behind, expiry_time = [], [], self._progress.get_expiry_time()
        for slots in self._table.slots_by_owner.values():
            for slot in slots:
                progress = self._progress.reports.get(slot)
                if progress is None or self._progress.report_times[slot] < expiry_time or self._is_blocked(progress):
                    stalled.append(slot)
                elif self._is_behind(progress):
                    behind.append(slot)
        return stalled + self._list_placeable_slots(), behind

    def _list_placeable_slots(self) -> list[SlotId]:
        """Return the slots without an owner for which a process that has just returned has capacity.

        Restarted processes register one after another, so most slots first find no capacity. A process that has had
        the time of a ring is ignored, because something else, such as a drain, keeps slots from it.
        """
        membership, owned_slots = self._membership, self._table.slots_by_owner
        spec = membership.spec
        if sum(map(len, owned_slots.values())) >= len(spec.slots):
            return []
        servers = {
            member.node.server.name
            for member in membership.list_members(NodeKind.READOUT)
            if member.is_reachable and membership.clock.time - member.return_time < spec.ring_depth_s
            if len(owned_slots.get(member.writer, ())) < get_share(membership, member.node).slot_count
        }
        slots = [
            slot for slot, record in self._table.records.items() if record.owner is None and slot in spec.slots_by_id
        ]
        return [slot for slot in slots if any(spec.is_cabled(slot, server) for server in servers)]

    def list_overdue_nodes(self) -> list[str]:
        """Return the readout nodes that have a lease and no current report."""
        reports, expiry_time = self._progress.writer_reports, self._progress.get_expiry_time()
        return [
            node
            for node, slots in self._table.slots_by_node.items()
            if slots and (node not in reports or reports[node].renewal_time < expiry_time)
        ]

    def assess_view(self) -> ControllerView:
        """Return how recent the reports are of at least half of the writers that send heartbeats."""
        membership, now = self._membership, self._membership.clock.time
        if membership.is_isolated() or now - membership.isolation_end_time < membership.timing.failure_timeout_s:
            return ControllerView.INCOMPLETE
        members = [member for member in membership.list_members(NodeKind.READOUT) if member.is_alive]
        reports = list(filter(None, (self._progress.writer_reports.get(member.node.name) for member in members)))
        min_time = now - REPORT_LIFETIME_INTERVALS * membership.timing.progress_interval_s
        if 2 * sum(report.time + report.deferral_s >= min_time for report in reports) >= len(members):
            return ControllerView.CURRENT
        expiry_time = self._progress.get_expiry_time()
        if 2 * sum(report.renewal_time >= expiry_time for report in reports) >= len(members):
            return ControllerView.DELAYED
        return ControllerView.INCOMPLETE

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
        if self._membership.has_exited(writer):
            return WriterStatus(has_exited=True)
        member, report = self._membership.members[writer.node], self._progress.find_current_report(writer)
        must_leave = member.node.server.name in draining_servers or not self._can_hold_slot(member, writer, slot)
        silence_s = self._measure_silence(member, writer)
        if silence_s or report is None or not report.get_epoch(slot):
            return WriterStatus(must_leave=must_leave, silence_s=silence_s, is_at_fault=True)
        progress = report.slots.get(slot)
        is_current = report.get_epoch(slot) >= lease.epoch and self._has_schedule(report)
        is_working = progress is None or progress.state in WORKING_STATES
        return WriterStatus(
            must_leave=must_leave,
            is_current=is_current,
            is_working=is_working,
            is_saving=is_current and is_working and progress is not None,
            is_behind=progress is not None and self._is_behind(progress),
            unsaved_age_s=progress.backlog_s if progress else 0.0,
            saved_share=progress.saved_share if progress else 0.0,
            process_share=self._compute_process_share(slot, report),
            has_backlog=report.message.backlog_s > MAX_BACKLOG_S + self._membership.timing.flush_interval_s,
            is_at_fault=not is_current or (not is_working and self._is_resource_working(progress, lease, selector)),
            lacks_capacity=progress is not None and progress.state is CaptureState.NO_CAPACITY,
            has_only_copy=progress is not None and self._has_only_copy(progress, lease),
            has_spare_node=selector.has_spare_node(lease.nodeset, report.message.unreachable_nodes),
        )

    def _compute_process_share(self, slot: SlotId, report: WriterReport) -> float:
        owned_slots = self._table.slots_by_owner.get(report.message.writer, ())
        if slot not in owned_slots:
            return 0.0
        return sum(report.slots[owned].saved_share for owned in owned_slots if owned in report.slots) / len(owned_slots)

    def _can_hold_slot(self, member: Member, writer: Writer, slot: SlotId) -> bool:
        owned_slots = self._table.slots_by_owner.get(writer, ())
        capacity = get_share(self._membership, member.node).slot_count
        if len(owned_slots) > capacity:
            ranked_slots = sorted(owned_slots, key=lambda owned: (owned in self._excluded_slots, owned))
            if slot in ranked_slots[capacity:]:
                return False
        return capacity > 0 and self._membership.spec.is_cabled(slot, member.node.server.name)

    def _measure_silence(self, member: Member, writer: Writer) -> float:
        """Every controller receives the heartbeats, so a new term does not start counting again."""
        if member.is_alive:
            return 0.0
        membership, timing = self._membership, self._membership.timing
        heard_time, report = member.last_heartbeat_time, self._progress.find_report(writer)
        # A writer that is cut off only from the controllers goes on reporting through its peers.
        if report and report.time > heard_time + timing.failure_timeout_s / 2:
            if self._progress.find_current_report(writer):
                return 0.0
            heard_time = report.time
        # A controller that heard nobody gives every writer one failure timeout to return.
        return_deadline = membership.isolation_end_time + timing.failure_timeout_s
        return membership.clock.time - max(heard_time, return_deadline - timing.eviction_timeout_s)

    def _has_schedule(self, report: WriterReport) -> bool:
        """A report that was sent before the latest schedule arrived does not show that the writer misses it."""
        delay_s = report.renewal_time - report.time
        expected_version = self._requests.find_version(self._progress.get_expiry_time() - delay_s)
        return report.message.schedule_version >= expected_version

    def _is_behind(self, progress: SlotProgress) -> bool:
        """With a faulty front-end or full disks, ticks stay unsaved whoever the writer is."""
        return (
            progress.backlog_s > MAX_UNSAVED_AGE_S + self._membership.timing.flush_interval_s
            and progress.state is CaptureState.CAPTURING
            and not progress.frontend_fault
        )

    def _is_blocked(self, progress: SlotProgress) -> bool:
        """Return whether the writer saves nothing, for a cause that another writer need not share."""
        if progress.state is CaptureState.FRONTEND_UNREACHABLE:
            return self._can_others_read(progress)
        return progress.state not in WORKING_STATES

    def _can_others_read(self, progress: SlotProgress) -> bool:
        spec, fault = self._membership.spec.slots_by_id.get(progress.slot), progress.frontend_fault
        return bool(spec and fault and fault.may_depend_on_reader and self._is_frontend_working(spec.frontend))

    def _lacks_spare_node(self, message: ReportProgress, selector: NodesetSelector) -> bool:
        """After a rack fails, nearly every writer reports an unreachable node. That alone must not queue its slots."""
        if not message.unreachable_nodes:
            return False
        records = map(self._table.get_record, self._table.slots_by_node[message.writer.node])
        leases = [lease for record in records for lease in record.list_valid_leases()]
        nodesets = {lease.nodeset for lease in leases if lease.writer == message.writer}
        return not all(selector.has_spare_node(nodeset, message.unreachable_nodes) for nodeset in nodesets)

    def _has_only_copy(self, progress: SlotProgress, lease: Lease) -> bool:
        if not holds_expiring_ticks(progress, self._membership.spec.ring_depth_s):
            return False
        # A lease can never save again once too many of its nodes have restarted.
        members = [(replica, self._membership.members.get(replica.node)) for replica in lease.nodeset]
        valid_count = sum(node is not None and node.incarnation in (None, replica.boot_id) for replica, node in members)
        return valid_count >= lease.replica_count

    def _is_resource_working(self, progress: SlotProgress | None, lease: Lease, selector: NodesetSelector) -> bool:
        membership = self._membership
        if progress and progress.state is CaptureState.FRONTEND_UNREACHABLE and progress.frontend_fault:
            return self._can_others_read(progress)
        reports = [membership.members[node.name].storage_report for node in selector.list_working_nodes(lease.nodeset)]
        quick_count = sum(report is not None and report.sync_latency_s < STALL_TIMEOUT_S / 2 for report in reports)
        return quick_count >= lease.replica_count
