"""Builds the snapshot that placement decides on."""

import math
from collections import Counter
from collections.abc import Container

from runctl.controller.context import ActiveContext
from runctl.controller.servers.membership import Member
from runctl.controller.slots.placement import Candidate, Demand, find_unabsorbable_rack
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.segments import SlotRecord
from runctl.model.spec import NodeSpec

# The weight that the mean rate adds to a slot's fixed weight of 1.
RATE_WEIGHT = 0.25


def compute_slot_capacity(node: NodeSpec) -> int:
    """Return the readout process's share of its server's `slot_capacity`."""
    process_index = int(node.name.rpartition("-")[2])
    return len(range(process_index, node.server.slot_capacity, node.server.readout_process_count))


def compute_bandwidth(node: NodeSpec) -> float:
    """Return the readout process's share of its server's `bandwidth_bytes_per_s`."""
    return (node.server.bandwidth_bytes_per_s or math.inf) / node.server.readout_process_count


def list_captured_slots(context: ActiveContext, member: Member) -> list[SlotId]:
    """Return the slots that use the capacity of `member`."""
    records = [context.slot_records[slot] for slot in sorted(context.slots_by_node[member.node.name])]
    declared_slots = context.spec.slots_by_id
    return [
        record.slot
        for record in records
        if record.owner
        and record.owner.incarnation == member.incarnation
        and not record.is_gap_only
        and record.slot in declared_slots
    ]


class CapacitySnapshot:
    def __init__(self, context: ActiveContext, isolated_slots: Container[SlotId] = ()) -> None:
        self._context = context
        self._isolated_slots = isolated_slots
        self._slots = context.spec.slots_by_id
        self._rates = {slot: context.progress.get_rate(slot) for slot in self._slots}
        if not any(self._rates.values()):
            self._rates = {slot.slot: slot.dump_bytes_per_s for slot in context.spec.slots}
        self._weight_per_rate = RATE_WEIGHT * len(self._rates) / (sum(self._rates.values()) or 1.0)

    def build_demand(self, slot: SlotId, excluded_server: str | None = None) -> Demand:
        report = self._context.progress.reports.get(slot)
        return Demand(
            slot,
            self._slots[slot].dump_bytes_per_s,
            1.0 + self._rates[slot] * self._weight_per_rate,
            report.ring_headroom_s if report else 0.0,
            slot in self._isolated_slots,
            excluded_server,
        )

    def list_candidates(self) -> list[Candidate]:
        """Return the readout processes that can be given slots."""
        context = self._context
        draining_servers = context.directives.draining_servers
        candidates = []
        for member in context.membership.list_members(NodeKind.READOUT):
            server = member.node.server
            slot_capacity = compute_slot_capacity(member.node)
            if member.is_reachable and slot_capacity and server.name not in draining_servers:
                is_suspected = context.membership.is_suspected(member) or context.membership.has_lagged(server.name)
                candidates.append(
                    Candidate(
                        member.node.name,
                        server.name,
                        server.rack,
                        slot_capacity,
                        compute_bandwidth(member.node),
                        context.membership.is_on_probation(server.name) or is_suspected,
                        [self.build_demand(slot) for slot in list_captured_slots(context, member)],
                        is_suspected,
                    )
                )
        return candidates


def has_ample_capacity(context: ActiveContext) -> bool:
    """Return True only if any rack's slots fit elsewhere. It counts slots, which is far cheaper than placing them."""
    max_bytes_per_s = max([slot.dump_bytes_per_s for slot in context.spec.slots], default=0.0)
    draining_servers = context.directives.draining_servers
    free_count = 0
    # The slots that each rack owns, plus its part of `free_count`.
    rack_counts: Counter[str] = Counter()
    for member in context.membership.list_members(NodeKind.READOUT):
        server = member.node.server
        if member.is_reachable and server.name not in draining_servers:
            owned_count = len(context.slots_by_node[member.node.name])
            capacity = compute_slot_capacity(member.node)
            is_unconstrained = capacity * max_bytes_per_s < compute_bandwidth(member.node)
            spare_count = max(0, capacity - owned_count) if is_unconstrained else 0
            free_count += spare_count
            rack_counts[server.rack] += owned_count + spare_count
    return free_count >= max(rack_counts.values(), default=0)


class SpareCapacityCheck:
    """Repeats the trial placement behind every health query only when its inputs have changed."""

    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._inputs: tuple[object, ...] = ()
        self._shortage: tuple[str, list[SlotId]] | None = None
        context.slots.listeners.append(self._invalidate_on_grant)

    def find_shortage(self) -> tuple[str, list[SlotId]] | None:
        context = self._context
        readouts = [
            item.is_reachable and item.incarnation for item in context.membership.list_members(NodeKind.READOUT)
        ]
        inputs = (context.spec, context.directives, readouts)
        if inputs != self._inputs:
            self._inputs, self._shortage = inputs, None
            if not has_ample_capacity(context):
                self._shortage = find_unabsorbable_rack(CapacitySnapshot(context).list_candidates())
        return self._shortage

    def _invalidate_on_grant(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        if not (old and new and old.epoch == new.epoch):
            self._inputs = ()
