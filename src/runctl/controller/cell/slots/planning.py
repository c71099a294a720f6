"""Chooses one slot's writers and nodeset, given the evictions. It does no I/O."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.capacity.placement import (
    Candidate,
    Displacement,
    SlotLoad,
    list_included_loads,
    place_slots,
    plan_displacement,
)
from runctl.capacity.relocation import plan_relocations
from runctl.controller.cell.slots.capacity import CapacityTracker
from runctl.controller.cell.slots.eviction import Cause, SlotHistory, Statuses
from runctl.controller.cell.slots.grants import ACTIVE_ROLES, assign_writers
from runctl.controller.cell.slots.nodesets import Nodeset, NodesetAllocator, NodesetSelector
from runctl.controller.cell.slots.standbys import SlotNodes
from runctl.controller.servers.membership import Membership
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import SlotRecord, Writer, WriterRole


class SlotNeeds(NamedTuple):
    statuses: Statuses
    # The writers that should give up their role. A live owner keeps it while no other process can take it.
    causes: Mapping[Writer, Cause]
    needs_auxiliary: bool
    # The present auxiliary writer is replaced if another process has room.
    is_auxiliary_too_slow: bool
    # Capacity has changed, so a better standby than the present one may exist.
    reviews_standby: bool


class SlotPlanner:
    def __init__(
        self,
        membership: Membership,
        capacity: CapacityTracker,
        selector: NodesetSelector,
        histories: Mapping[SlotId, SlotHistory],
    ) -> None:
        self._membership = membership
        self._histories = histories
        self._ledger = capacity.ledger
        self.capacity = capacity
        self.nodesets = NodesetAllocator(selector)
        # The next owner of each slot that has been placed but not committed yet. None means that no process has room.
        self.targets: dict[SlotId, str | None] = {}
        # The slots that wait for `place_owners`.
        self.unplaced_loads: dict[SlotId, SlotLoad] = {}
        # For each slot that waits for room, the slots that were given `targets` to make it.
        self._relocations: dict[SlotId, Collection[SlotId]] = {}
        # When excluded slots last gave up their owners. Until this is None again, no excluded slot takes that room.
        self.displacement_time: float | None = None
        # The processes with room for an auxiliary lease, and those of them that keep up. They are cached between two
        # refreshes, because in an overloaded cluster every slot asks and no process qualifies.
        self._spare_processes: list[Candidate] | None = None
        self._current_processes: list[Candidate] = []

    def refresh_processes(self) -> bool:
        """Return whether any process has become available, or has ended its backoff."""
        self._spare_processes = None
        changes = [self.capacity.refresh_process(member) for member in self._membership.list_members(NodeKind.READOUT)]
        return any(changes)

    def build_load(self, slot: SlotId, excluded_servers: tuple[str, ...] = ()) -> SlotLoad:
        load, history = self.capacity.build_load(slot, excluded_servers), self._histories.get(slot)
        now = self._membership.clock.time
        if history and history.is_isolated(now):
            return replace(load, is_isolated=True, needs_own_process=history.needs_own_process(now))
        return load

    def account_record(self, record: SlotRecord) -> None:
        """Charge the slot to its writers and storage nodes, or to its target, so that no capacity is granted twice."""
        slot = record.slot
        if slot not in self.capacity.spec.slots_by_id:
            return
        load, target = self.build_load(slot), self.targets.get(slot)
        self._ledger.set_slot(load, SlotNodes(target) if target else self.capacity.get_running_nodes(record))
        lease = record.find_lease(WriterRole.OWNER)
        if lease and lease.writer and not target:
            self.nodesets.set_slot(slot, lease.writer.node, lease.nodeset, load.rate)
        else:
            self.nodesets.remove_slot(slot)

    def place_owners(self, headrooms_s: Mapping[SlotId, float]) -> dict[SlotId, str | None]:
        """Return a target for each of `unplaced_loads`. They compete for capacity, so they are placed together.

        A slot that displaces another one gets no target yet, so that no process ever has too many owners. The result
        also has the targets of the displaced slots.
        """
        self._relocations = {slot: moved for slot, moved in self._relocations.items() if self.targets.keys() & moved}
        loads = [
            replace(load, ring_headroom_s=headrooms_s.get(slot, 0.0))
            for slot, load in self.unplaced_loads.items()
            if slot not in self._relocations
        ]
        self.unplaced_loads = {}
        targets: dict[SlotId, str | None] = dict.fromkeys(load.slot for load in loads)

        def place_loads(selected: list[SlotLoad]) -> None:
            remaining = [load for load in selected if targets[load.slot] is None]
            placement = place_slots(remaining, self._ledger.list_candidates()) if remaining else {}
            targets.update(placement)
            for load in remaining:
                if load.slot in placement:
                    self._ledger.set_slot(load, SlotNodes(placement[load.slot]))

        included = list_included_loads(loads)
        place_loads(included)
        # Without an empty process, a slot that has not crashed its owners in isolation too joins ordinary slots.
        place_loads([_relax_isolation(load) for load in included if load.is_isolated])
        unplaced = [_relax_isolation(load) for load in included if targets[load.slot] is None]
        displacement = self.displace_excluded_slots(unplaced, self._ledger.list_candidates())
        waiting_slots = set(displacement.waiting_slots)
        if not waiting_slots:
            relocations = plan_relocations(unplaced, self._ledger.list_candidates(), {*self.targets, *targets})
            moves = {slot: node for plan in relocations.values() for slot, node in plan.items()}
            self._relocations |= dict.fromkeys(relocations, moves.keys())
            waiting_slots.update(relocations)
            targets |= moves
            for slot, node in moves.items():
                self._ledger.set_slot(self.build_load(slot), SlotNodes(node))
        if self.displacement_time is None:
            place_loads([load for load in loads if load.is_excluded])
        targets |= dict.fromkeys(displacement.excluded_slots)
        return {slot: node for slot, node in targets.items() if slot not in waiting_slots}

    def is_relocated(self, slot: SlotId) -> bool:
        """Return whether the latest target of `slot` was chosen to make room for another slot."""
        return any(slot in moved for moved in self._relocations.values())

    def displace_excluded_slots(self, loads: Sequence[SlotLoad], processes: Sequence[Candidate]) -> Displacement:
        """Choose the excluded slots that must leave `processes` for `loads`. The caller sets their targets to None."""
        displacement = plan_displacement(loads if self.capacity.excluded_slots else [], processes)
        if displacement.excluded_slots:
            self.displacement_time = self._membership.clock.time
        return displacement

    def sort_slots(self, owners: Mapping[SlotId, str | None]) -> list[SlotId]:
        """Return the slots of `owners` in the order in which they should choose their standbys and nodesets.

        Those with few cabled servers have the least choice. Then come the busiest owners, so that the others can even
        out the loads.
        """
        loads = [self.capacity.build_load(slot) for slot in owners]
        rates: Counter[str | None] = Counter()
        for load in loads:
            rates[owners[load.slot]] += load.rate

        def rank_load(load: SlotLoad) -> tuple[float, int, str, int]:
            return load.count_cabled_servers(), -rates[owners[load.slot]], owners[load.slot] or "", load.slot

        return [load.slot for load in sorted(loads, key=rank_load)]

    def plan_leases(self, record: SlotRecord, needs: SlotNeeds) -> SlotRecord:
        """Return `record` with the leases that it should have. The caller must then call `account_record`.

        A slot that needs an owner, and has no writer to promote, is left unchanged and added to `unplaced_loads`.
        """
        slot, spec = record.slot, self.capacity.spec
        if slot not in spec.slots_by_id or self._is_displaced(slot):
            return assign_writers(record, None, None, (), spec.replica_count)
        evicted_nodes = {writer.node for writer in needs.causes if not self._membership.has_exited(writer)}
        load, nodes = self.build_load(slot, self._list_servers(evicted_nodes)), self.capacity.get_running_nodes(record)
        owner = self._select_owner(load, nodes, evicted_nodes, needs.statuses)
        if owner is None and slot not in self.targets:
            self.unplaced_loads[slot] = load
            return record
        if owner is None and record.owner and needs.causes[record.owner] not in (Cause.EXITED, Cause.SILENT):
            owner = nodes.owner
        if owner is None:
            return assign_writers(record, None, None, (), spec.replica_count)
        standby, auxiliary = (None if node == owner or node in evicted_nodes else node for node in nodes[1:])
        standby = self._select_standby(load, SlotNodes(owner, standby, auxiliary), needs, owner != nodes.owner)
        if auxiliary == standby:
            auxiliary = None
        # A new owner saves at once. A new standby does not, because it first waits for a report from the owner.
        has_new_owner = owner not in (nodes.owner, nodes.standby)
        if not has_new_owner and needs.needs_auxiliary and (auxiliary is None or needs.is_auxiliary_too_slow):
            auxiliary = self._select_auxiliary(load, SlotNodes(owner, standby, auxiliary), needs.statuses) or auxiliary
        return self._assign_nodes(record, SlotNodes(owner, standby, auxiliary))

    def _is_displaced(self, slot: SlotId) -> bool:
        """Unlike other slots, an excluded one gives up a live owner although no process has room for it."""
        return slot in self.capacity.excluded_slots and slot in self.targets and self.targets[slot] is None

    def _list_servers(self, nodes: Iterable[str | None]) -> tuple[str, ...]:
        return tuple(sorted(self._ledger.processes[node].server for node in nodes if node))

    def _select_owner(
        self, load: SlotLoad, nodes: SlotNodes, evicted_nodes: Collection[str], statuses: Statuses
    ) -> str | None:
        """Return the slot's target, its present owner, or else its most productive other writer that has room."""
        processes = self._ledger.processes
        if target := self.targets.get(load.slot):
            if processes[target].is_available:
                return target
            del self.targets[load.slot]
        if nodes.owner and nodes.owner not in evicted_nodes:
            return nodes.owner
        successors = [writer for writer in statuses if writer.node in (nodes.standby, nodes.auxiliary)]
        successors.sort(key=lambda writer: (not statuses[writer].is_ready, -statuses[writer].saved_share))
        for writer in successors:
            if processes[writer.node].is_available and processes[writer.node].can_accept(load):
                return writer.node
        return None

    def _select_standby(self, load: SlotLoad, nodes: SlotNodes, needs: SlotNeeds, has_moved: bool) -> str | None:
        assert nodes.owner
        # A slot that crashes its owners would crash its standby too.
        if load.is_isolated:
            return None
        if nodes.standby:
            is_saving = any(
                writer.node == nodes.standby and status.is_saving for writer, status in needs.statuses.items()
            )
            if not has_moved and (is_saving or not needs.reviews_standby):
                return nodes.standby
            self._ledger.set_slot(load, nodes)
            if self._ledger.is_reserved(load.slot) and not self._ledger.is_concentrated(load.slot):
                return nodes.standby
        self._ledger.set_slot(load, nodes._replace(standby=None))
        return self._ledger.select_standby(load, nodes.owner, nodes.standby)

    def _select_auxiliary(self, load: SlotLoad, nodes: SlotNodes, statuses: Statuses) -> str | None:
        if self._spare_processes is None:
            self._spare_processes = self._ledger.list_spare_processes()
            self._current_processes = [process for process in self._spare_processes if not process.is_behind]
        # In a look-back, every process is behind. That is no reason to leave a slot without any writer that works.
        has_working_writer = any(status.is_ready for status in statuses.values())
        candidates = self._current_processes if has_working_writer else self._spare_processes
        candidates[:] = filter(self._ledger.has_spare_capacity, candidates)
        load = replace(_relax_isolation(load), excluded_servers=self._list_servers(nodes))
        failed_nodes = [*filter(None, nodes), *self._histories[load.slot].auxiliary_nodes]
        return self._ledger.select_auxiliary(load, candidates, failed_nodes)

    def _assign_nodes(self, record: SlotRecord, nodes: SlotNodes) -> SlotRecord:
        assert nodes.owner
        leases = filter(None, map(record.find_lease, ACTIVE_ROLES))
        nodesets = {lease.writer.node: lease.nodeset for lease in leases if lease.writer}
        nodeset = nodesets.get(nodes.owner) or (nodesets[record.owner.node] if record.owner else ())
        if not nodeset or self.targets.get(record.slot) or self.nodesets.selector.can_improve(nodeset):
            self.nodesets.remove_slot(record.slot)
            nodeset = self._select_nodeset(nodes.owner) or nodeset
        if not nodeset:
            return record
        # The slot may be behind because of its storage nodes. So an auxiliary writer gets the nodeset with which it
        # keeps up with its own slots, and to which it is connected already.
        auxiliary_nodeset = nodesets.get(nodes.auxiliary or "", ())
        if nodes.auxiliary and (not auxiliary_nodeset or self.nodesets.selector.can_improve(auxiliary_nodeset)):
            auxiliary_nodeset = self._select_nodeset(nodes.auxiliary) or auxiliary_nodeset
        # A controller that has just started may not have heard from a writer that keeps its role.
        listed_writers = {lease.writer.node: lease.writer for lease in record.list_valid_leases() if lease.writer}
        owner, standby, auxiliary = (
            self._membership.members[node].writer or listed_writers[node] if node else None for node in nodes
        )
        replica_count = self.capacity.spec.replica_count
        return assign_writers(record, owner, standby, nodeset, replica_count, auxiliary, auxiliary_nodeset)

    def _select_nodeset(self, writer_node: str) -> Nodeset:
        process = self._ledger.processes[writer_node]
        return self.nodesets.select_nodeset(writer_node, process.row or process.rack, process.server)


def _relax_isolation(load: SlotLoad) -> SlotLoad:
    return replace(load, is_isolated=load.needs_own_process)
