"""Tells each readout process its leases, and which of its saved ticks it must save again.

When every node of a copyset is down, the only other copy of its newest ticks is in the ring, for a few more seconds.
The slot's leases need not change then, because its nodeset may have enough other nodes. So the failure of a storage
node checks the slots that may have data on it.
"""

from collections import defaultdict
from collections.abc import Callable

from runctl.capacity.placement import compute_slot_capacity
from runctl.model.directives import Directives
from runctl.model.extents import Extent, list_extent_ranges
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.leases import Lease, SlotRecord, WriterRole
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK, TickRange, subtract_ranges, to_ticks
from runctl.model.timing import STALL_TIMEOUT_S
from runctl.protocol.leases import WORKING_STATES, AssignedSlot, Assignment, ReportProgress
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

# A new final tick only lets a writer forget extents, so it is sent up to this many progress intervals later.
REFRESH_INTERVAL_COUNT = 20


class AssignmentPublisher:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        membership: Membership,
        work: WorkQueue,
        get_directives: Callable[[], Directives],
    ) -> None:
        self._table = table
        self._progress = progress
        self._membership = membership
        self._get_directives = get_directives
        self._work = work
        # The storage nodes of each slot's extents and leases at its latest assignment, and the same by node.
        self._nodes_by_slot: dict[SlotId, set[str]] = {}
        self._slots_by_node: defaultdict[str, set[SlotId]] = defaultdict(set)
        # For each slot of whose nodes `replica_count` are down: the ranges that `_check_slot` has announced.
        self._unavailable_ranges: dict[SlotId, dict[Stream, list[TickRange]]] = {}
        # The slots whose auxiliary writers were last told that they are stalled.
        self._stalled_slots: set[SlotId] = set()
        membership.change_listeners.append(self._handle_member_change)
        table.record_listeners.append(self._mark_writers)
        progress.listeners.append(self._check_report)

    def mark_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.READOUT:
            for node in (member.node.name, *sorted(self._list_predecessor_peers(member.node.name))):
                self._work.add_item(self._send_assignment, node, WorkPriority.LEASES)

    def _list_predecessor_peers(self, node: str) -> set[str]:
        """Return the writers of the slots that `node` may resume. Their assignments omit its lease while it is down."""
        peers: set[str] = set()
        for slot in self._table.slots_by_node[node]:
            writers = [lease.writer for lease in self._table.get_record(slot).list_valid_leases() if lease.writer]
            if any(writer.node == node and self._membership.has_exited(writer) for writer in writers):
                peers.update(writer.node for writer in writers)
        return peers

    def _send_assignment(self, node: str) -> None:
        # A process without a connection is marked again when it registers. A silent one gets nothing until it returns,
        # because the assignment would wait in its socket and be outdated by then.
        member = self._membership.members.get(node)
        if member is None or member.connection is None:
            return
        if member.is_alive:
            member.connection.send(self._build_assignment(member))
        else:
            delay_s = self._membership.timing.progress_interval_s
            self._work.add_delayed_item(self._send_assignment, node, WorkPriority.LEASES, delay_s)

    def _mark_writers(self, old: SlotRecord, new: SlotRecord) -> None:
        old_leases, new_leases = (
            {lease.writer: lease for lease in record.list_valid_leases()} for record in (old, new)
        )
        delay_s = REFRESH_INTERVAL_COUNT * self._membership.timing.progress_interval_s
        changed_leases = set(old_leases.values()) ^ set(new_leases.values())
        # A review changes hundreds of dormant leases. Behind its other items, each writer gets one assignment for all.
        is_routine = all(
            lease.role is WriterRole.AUXILIARY and not self._is_needed_at_once(new.slot, lease)
            for lease in changed_leases
        )
        priority = WorkPriority.NODESETS if is_routine else WorkPriority.LEASES
        for writer in filter(None, new_leases | old_leases):
            if old_leases == new_leases:
                self._work.add_delayed_item(self._send_assignment, writer.node, WorkPriority.PERIODIC_COMMITS, delay_s)
            elif writer not in old_leases and self._is_needed_at_once(new.slot, new_leases[writer]):
                self._work.add_item(self._send_assignment, writer.node, WorkPriority.REPORTS)
            else:
                self._work.add_item(self._send_assignment, writer.node, priority)

    def _is_needed_at_once(self, slot: SlotId, lease: Lease) -> bool:
        """Return whether ticks wait for the new `lease`, whose assignment must then overtake the routine ones."""
        progress = self._progress.find_slot_progress(slot)
        if progress is None or progress.state not in WORKING_STATES:
            return True
        return lease.role is WriterRole.AUXILIARY and (progress.backlog_s > STALL_TIMEOUT_S or self._is_stalled(slot))

    def _is_stalled(self, slot: SlotId) -> bool:
        writers = map(self._table.get_record(slot).find_writer, (WriterRole.OWNER, WriterRole.STANDBY))
        return not any(writer.node in self._membership.alive_nodes for writer in writers if writer)

    def _handle_member_change(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE and not member.is_alive:
            self._work.add_item(self._check_failed_node, member.node.name, WorkPriority.LEASES)
        if member.node.kind is NodeKind.READOUT:
            # No tick waits for a writer to become dormant again, so that must not delay the slots that have no owner.
            priority = WorkPriority.NODESETS if member.is_alive else WorkPriority.REPORTS
            self._work.add_item(self._check_stalls, member.node.name, priority)

    def _check_stalls(self, node: str) -> None:
        """Tell the auxiliary writers of the slots of `node` when both other writers are down, or one has returned."""
        for slot in sorted(self._table.slots_by_node[node]):
            auxiliary = self._table.get_record(slot).find_writer(WriterRole.AUXILIARY)
            if auxiliary and self._is_stalled(slot) != (slot in self._stalled_slots):
                priority = WorkPriority.NODESETS if slot in self._stalled_slots else WorkPriority.REPORTS
                self._work.add_item(self._send_assignment, auxiliary.node, priority)

    def _check_failed_node(self, node: str) -> None:
        for slot in sorted(filter(self._may_lack_copyset, self._slots_by_node[node])):
            self._unavailable_ranges[slot] = {}
            self._work.add_item(self._check_slot, slot, WorkPriority.FENCES)

    def _check_report(self, report: ReportProgress) -> None:
        """A standby can report its dead owner's last extents after their nodes are known to be down."""
        for progress in report.slots:
            if progress.slot in self._unavailable_ranges:
                self._work.add_item(self._check_slot, progress.slot, WorkPriority.FENCES)

    def _check_slot(self, slot: SlotId) -> None:
        """Send all the slot's writers an assignment if ticks have become unavailable since the previous check.

        Other assignments do not count. One may have listed the ticks to the standby, which leaves them to the owner.
        """
        record, announced = self._table.get_record(slot), self._unavailable_ranges.get(slot)
        if announced is None:
            return
        ranges = {stream: self._list_unavailable_ranges(slot, stream) for stream in record.logs}
        self._unavailable_ranges[slot] = ranges
        if any(subtract_ranges(ranges[stream], announced.get(stream, [])) for stream in ranges):
            for lease in record.list_valid_leases():
                if lease.writer:
                    self._work.add_item(self._send_assignment, lease.writer.node, WorkPriority.LEASES)

    def _build_assignment(self, member: Member) -> Assignment:
        spec = self._membership.spec
        specs = filter(None, map(spec.slots_by_id.get, sorted(self._table.slots_by_node[member.node.name])))
        slots = [
            slot
            for slot in map(self._describe_slot, specs)
            if any(lease.writer and lease.writer.node == member.node.name for lease in slot.leases)
        ]
        for slot in slots:
            slot.is_served = not self._is_stalled(slot.spec.slot)
            auxiliary = self._table.get_record(slot.spec.slot).find_writer(WriterRole.AUXILIARY)
            if auxiliary and auxiliary.node == member.node.name:
                (self._stalled_slots.discard if slot.is_served else self._stalled_slots.add)(slot.spec.slot)
        leases = [lease for slot in slots for lease in slot.leases]
        names = [item.node for lease in leases for item in (lease.writer, *lease.nodeset) if item]
        addresses = {name: spec.nodes_by_name[name].address for name in names if name in spec.nodes_by_name}
        slot_capacity = compute_slot_capacity(member.node)
        rows = self._membership.cluster_spec.rows_by_rack
        return Assignment(slots, addresses, to_ticks(spec.ring_depth_s), spec.grid_ticks, slot_capacity, rows)

    def _describe_slot(self, spec: SlotSpec) -> AssignedSlot:
        slot, valid_leases = spec.slot, self._table.get_record(spec.slot).list_valid_leases()
        # A restarted process resumes its predecessor's lease if that stays valid, as it does while etcd is down.
        leases = {
            member.node.name: lease
            for lease in valid_leases
            if (member := self._membership.find_writer_member(lease.writer)) and not member.has_exited
        }
        first_ticks = {stream: self._table.get_log_state(slot, stream).final_tick for stream in spec.streams}
        saved_ranges = {
            stream: subtract_ranges([(MIN_TICK, MAX_TICK)], self._progress.list_unsaved_ranges(slot, stream))
            for stream in spec.streams
        }
        self._index_nodes(spec)
        # An overload multiplies both the extents and the assignments, while all nodes are available.
        streams = () if all(map(self._is_available, self._nodes_by_slot[slot])) else spec.streams
        unavailable_ranges = {stream: self._list_unavailable_ranges(slot, stream) for stream in streams}
        if any(unavailable_ranges.values()) or self._may_lack_copyset(slot):
            self._unavailable_ranges.setdefault(slot, {})
        else:
            self._unavailable_ranges.pop(slot, None)
        losses = {stream: self._progress.losses[slot, stream] for stream in spec.streams}
        return AssignedSlot(
            spec,
            list(leases.values()),
            first_ticks,
            saved_ranges,
            unavailable_ranges,
            losses,
            is_rebuilding=self._table.get_record(slot).is_rebuilding,
        )

    def _index_nodes(self, spec: SlotSpec) -> None:
        """The writers save only to their leases' nodes, so the index is complete until the next assignment."""
        slot = spec.slot
        replica_sets = {lease.nodeset for lease in self._table.get_record(slot).leases}
        replica_sets |= {extent.replicas for stream in spec.streams for extent in self._list_extents(slot, stream)}
        for node in self._nodes_by_slot.get(slot, ()):
            self._slots_by_node[node].discard(slot)
        self._nodes_by_slot[slot] = {replica.node for replicas in replica_sets for replica in replicas}
        for node in self._nodes_by_slot[slot]:
            self._slots_by_node[node].add(slot)

    def _may_lack_copyset(self, slot: SlotId) -> bool:
        unavailable_count = sum(not self._is_available(node) for node in self._nodes_by_slot[slot])
        return unavailable_count >= self._membership.spec.replica_count

    def _is_available(self, node: str) -> bool:
        return node in self._membership.alive_nodes and node not in self._get_directives().lost_nodes

    def _list_extents(self, slot: SlotId, stream: Stream) -> list[Extent]:
        return [*self._table.extents.list_values(slot, stream), *self._progress.extents[slot, stream]]

    def _list_unavailable_ranges(self, slot: SlotId, stream: Stream) -> list[TickRange]:
        return list_extent_ranges(
            extent
            for extent in self._list_extents(slot, stream)
            if not any(self._is_available(replica.node) for replica in extent.replicas)
        )
