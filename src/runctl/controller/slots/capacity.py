"""Builds the snapshot that placement decides on."""

import math
from collections.abc import Collection, Container

from runctl.controller.servers.membership import Member, Membership
from runctl.controller.slots.placement import Candidate, SlotLoad
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.model.identifiers import NodeKind, SlotId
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


def list_owned_slots(table: SlotTable, member: Member) -> list[SlotId]:
    """Return the slots that the running incarnation of `member` owns."""
    return sorted(table.slots_by_owner.get(member.writer, ()))


class CapacitySnapshot:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        membership: Membership,
        draining_servers: Collection[str],
        isolated_slots: Container[SlotId] = (),
        exclusive_slots: Container[SlotId] = (),
    ) -> None:
        self._progress = progress
        self._isolated_slots = isolated_slots
        self._exclusive_slots = exclusive_slots
        self._slots = membership.spec.slots_by_id
        self._cabled_servers = membership.spec.cabled_servers
        self._rates = {slot: progress.get_rate(slot) for slot in self._slots}
        if not any(self._rates.values()):
            self._rates = {slot.slot: slot.dump_bytes_per_s for slot in membership.spec.slots}
        self._weight_per_rate = RATE_WEIGHT * len(self._rates) / (sum(self._rates.values()) or 1.0)
        # Every readout process by node name, and those that can be given slots.
        self.processes: dict[str, Candidate] = {}
        self.candidates: dict[str, Candidate] = {}
        for member in membership.list_members(NodeKind.READOUT):
            node, server = member.node, member.node.server
            is_suspected = membership.is_unreliable(member)
            process = self.processes[node.name] = Candidate(
                node.name,
                server.name,
                server.rack,
                compute_slot_capacity(node),
                compute_bandwidth(node),
                membership.is_in_backoff(server.name) or is_suspected,
                [self.build_load(slot) for slot in list_owned_slots(table, member) if slot in self._slots],
                is_suspected,
                server.row,
                NodeKind.ETCD in server.roles,
            )
            if member.is_reachable and process.slot_capacity and server.name not in draining_servers:
                self.candidates[node.name] = process

    def build_load(self, slot: SlotId, excluded_servers: tuple[str, ...] = ()) -> SlotLoad:
        report = self._progress.reports.get(slot)
        return SlotLoad(
            slot,
            self._slots[slot].dump_bytes_per_s,
            1.0 + self._rates[slot] * self._weight_per_rate,
            report.ring_headroom_s if report else 0.0,
            slot in self._isolated_slots,
            excluded_servers,
            self._cabled_servers.get(slot),
            slot in self._exclusive_slots,
        )
