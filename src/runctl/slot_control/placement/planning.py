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
from runctl.capacity.relocation import list_displaced_slots, plan_relocations
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import SlotRecord, Writer, WriterRole
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.placement.auxiliaries import AuxiliarySelector
from runctl.slot_control.placement.capacity import CapacityTracker
from runctl.slot_control.placement.eviction import Cause, SlotHistory, Statuses
from runctl.slot_control.placement.grants import ACTIVE_ROLES, Grant, assign_writers, list_active_leases
from runctl.slot_control.placement.nodeset_allocator import NodesetAllocator
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.placement.standbys import SlotNodes


class SlotNeeds(NamedTuple):
    statuses: Statuses
    # The writers that should give up their role. A live owner keeps it while no other process can take it.
    causes: Mapping[Writer, Cause]
    needs_auxiliary: bool
    # Capacity has changed, so a better standby than the present one may exist.
    reviews_standby: bool
    # Capacity has changed, and the slot would not survive the loss of any two racks.
    reviews_auxiliary: bool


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
        self.nodesets = NodesetAllocator(selector, self._ledger)
        self.auxiliaries = AuxiliarySelector(self._ledger)
        # The next owner of each slot that has been placed but not committed yet. None means that no process has room.
        self.targets: dict[SlotId, str | None] = {}
        # The slots that wait for `place_owners`.
        self.unplaced_loads: dict[SlotId, SlotLoad] = {}
        # For each slot that waits for room, the slots that were given `targets` to make it.
        self._relocations: dict[SlotId, Collection[SlotId]] = {}
        # When excluded slots last gave up their owners. Until this is None again, no excluded slot takes that room.
        self.displacement_time: float | None = None

    def refresh_processes(self) -> bool:
        """Return whether any process has become available, or has ended its backoff."""
        self.auxiliaries.discard_cache()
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
        self.nodesets.set_leases(slot, list_active_leases(record))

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
        displaced_slots = displacement.excluded_slots
        if not waiting_slots:
            relocation = plan_relocations(unplaced, self._ledger.list_candidates(), {*self.targets, *targets})
            self._relocations |= dict.fromkeys(relocation.waiting_slots, relocation.moves.keys())
            waiting_slots.update(relocation.waiting_slots)
            targets |= relocation.moves
            for slot, node in relocation.moves.items():
                self._ledger.set_slot(self.build_load(slot), SlotNodes(node))
            if relocation.moves and (displaced_slots := list_displaced_slots(self._ledger.list_candidates())):
                self.displacement_time = self._membership.clock.time
        if self.displacement_time is None:
            place_loads([load for load in loads if load.is_excluded])
        targets |= dict.fromkeys(displaced_slots)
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
        """Return the slots of `owners` in the order in which they should choose their standbys.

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
            return assign_writers(record, {}, spec.replica_count)
        evicted_nodes = {writer.node for writer in needs.causes if not self._membership.has_exited(writer)}
        load, nodes = self.build_load(slot, self._list_servers(evicted_nodes)), self.capacity.get_running_nodes(record)
        owner = self._select_owner(load, nodes, evicted_nodes, needs.statuses)
        if owner is None and slot not in self.targets:
            self.unplaced_loads[slot] = load
            return record
        if owner is None and record.owner and needs.causes[record.owner] not in (Cause.EXITED, Cause.SILENT):
            owner = nodes.owner
        if owner is None:
            return assign_writers(record, {}, spec.replica_count)
        standby, auxiliary = (None if node == owner or node in evicted_nodes else node for node in nodes[1:])
        standby = self._select_standby(load, SlotNodes(owner, standby, auxiliary), needs, owner != nodes.owner)
        planned = SlotNodes(owner, standby, None if auxiliary == standby else auxiliary)
        # A new owner saves at once. A new standby does not, because it first waits for a report from the owner.
        if needs.needs_auxiliary and owner in (nodes.owner, nodes.standby):
            auxiliary = self._select_auxiliary(load, planned, needs.statuses)
        elif needs.reviews_auxiliary or planned != tuple(_list_writer_nodes(record)):
            auxiliary = self._select_dormant_auxiliary(load, planned, needs.statuses)
        return self._assign_nodes(record, planned._replace(auxiliary=auxiliary))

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
            # A silent standby's rack seems to have far more than its share. Moving the standby before its eviction
            # would add leases, fences and assignments whenever a cluster is so overloaded that heartbeats are late.
            needs_room = needs.reviews_auxiliary and not self._ledger.has_room_for_two_racks(nodes.standby)
            is_reviewed = (needs.reviews_standby or needs_room) and self._ledger.processes[nodes.standby].is_available
            if not has_moved and (is_saving or not is_reviewed):
                return nodes.standby
            self._ledger.set_slot(load, nodes)
            if self._ledger.is_reserved(load.slot) and not self._ledger.is_concentrated(load.slot) and not needs_room:
                return nodes.standby
        self._ledger.set_slot(load, nodes._replace(standby=None))
        return self._ledger.select_standby(load, nodes.owner, nodes.standby, self.nodesets.list_copyset_racks)

    def _select_auxiliary(self, load: SlotLoad, nodes: SlotNodes, statuses: Statuses) -> str | None:
        """Choose for a slot that needs its auxiliary writer now. The present one stays unless another can help."""
        history = self._histories[load.slot]
        # In a look-back, every process is behind. That is no reason to leave a slot without any writer that works.
        must_keep_up = any(status.is_ready for writer, status in statuses.items() if writer.node != nodes.auxiliary)
        if nodes.auxiliary and not history.is_auxiliary_failing():
            process = self._ledger.processes[nodes.auxiliary]
            is_busy = (must_keep_up and process.is_behind) or not self.auxiliaries.has_spare_capacity(
                process, load.slot
            )
            if not (is_busy and history.is_auxiliary_untried()):
                return nodes.auxiliary
        load = replace(_relax_isolation(load), excluded_servers=self._list_servers(nodes))
        failed_nodes = [*filter(None, nodes), *history.auxiliary_nodes]
        return self.auxiliaries.select_helper(load, failed_nodes, must_keep_up) or nodes.auxiliary

    def _select_dormant_auxiliary(self, load: SlotLoad, nodes: SlotNodes, statuses: Statuses) -> str | None:
        if nodes.standby is None:
            return None
        if any(status.is_saving for writer, status in statuses.items() if writer.node == nodes.auxiliary):
            return nodes.auxiliary
        self._ledger.set_slot(load, nodes._replace(auxiliary=None))
        return self.auxiliaries.select_dormant_writer(load, nodes)

    def _assign_nodes(self, record: SlotRecord, nodes: SlotNodes) -> SlotRecord:
        # A controller that has just started may not have heard from a writer that keeps its role.
        listed_writers = {lease.writer.node: lease.writer for lease in record.list_valid_leases() if lease.writer}
        grants = {
            role: Grant(self._membership.members[node].writer or listed_writers[node], nodeset)
            for role, node in zip(ACTIVE_ROLES, nodes, strict=True)
            if node and (nodeset := self.nodesets.get_nodeset(node))
        }
        if WriterRole.OWNER not in grants:
            return record
        return assign_writers(record, grants, self.capacity.spec.replica_count)


def _list_writer_nodes(record: SlotRecord) -> list[str | None]:
    return [writer.node if writer else None for writer in map(record.find_writer, ACTIVE_ROLES)]


def _relax_isolation(load: SlotLoad) -> SlotLoad:
    return replace(load, is_isolated=load.needs_own_process)
