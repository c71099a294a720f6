"""Keeps a `CapacityLedger` in step with the membership, the writers' reports and the slots' records."""

import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from runctl.capacity.placement import Candidate, SlotLoad, build_candidates, compute_full_share, copy_candidates
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import SlotRecord
from runctl.model.loans import CapacityShare
from runctl.model.spec import NodeSpec
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.slot_control.placement.grants import ACTIVE_ROLES
from runctl.slot_control.placement.standbys import CapacityLedger, SlotNodes
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

# The weight that the mean rate adds to a slot's fixed weight of 1.
RATE_WEIGHT = 0.25
# Beyond the flush interval. A process with a longer backlog of its own would not help another slot.
MAX_BACKLOG_S = 0.5
# The time constant of a process's `behind_fraction`.
BEHIND_SMOOTHING_S = 5.0


def get_share(membership: Membership, node: NodeSpec) -> CapacityShare:
    """Return the part of the readout process `node` that the cell of `membership` may fill with owners."""
    return membership.shares.get(node.name) or compute_full_share(node)


def list_owned_slots(table: SlotTable, member: Member) -> list[SlotId]:
    """Return the slots that the running incarnation of `member` owns."""
    return sorted(table.slots_by_owner.get(member.writer, ()))


def _compute_weights(rates: Mapping[SlotId, float]) -> dict[SlotId, float]:
    weight_per_rate = RATE_WEIGHT * len(rates) / (sum(rates.values()) or 1.0)
    return {slot: 1.0 + rate * weight_per_rate for slot, rate in rates.items()}


class CapacityTracker:
    """It is valid for one configuration and one set of `draining_servers`."""

    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        membership: Membership,
        draining_servers: Collection[str],
        excluded_slots: frozenset[SlotId] = frozenset(),
    ) -> None:
        self._progress = progress
        self._membership = membership
        self.spec = membership.spec
        self.draining_servers = draining_servers
        # The lease reconciler keeps this current.
        self.excluded_slots = excluded_slots
        self._weights = _compute_weights({slot.slot: slot.dump_bytes_per_s for slot in self.spec.slots})
        members = membership.list_members(NodeKind.READOUT)
        self._refresh_times = {member.node.name: membership.clock.time for member in members}
        self.ledger = CapacityLedger(
            build_candidates((member.node, get_share(membership, member.node)) for member in members)
        )
        for member in members:
            self.refresh_process(member)
        self.refresh_rates()
        for slot in self.spec.slots_by_id:
            self.ledger.set_slot(self.build_load(slot), self.get_running_nodes(table.get_record(slot)))

    def refresh_process(self, member: Member) -> bool:
        """Return whether the process has become available, or has ended its backoff."""
        membership, process = self._membership, self.ledger.processes[member.node.name]
        was_available, was_in_backoff = process.is_available, process.is_in_backoff
        is_available = member.is_reachable and process.slot_capacity > 0 and process.server not in self.draining_servers
        self.ledger.set_availability(process.node, is_available)
        process.is_suspected = membership.is_unreliable(member)
        process.is_in_backoff = (
            membership.is_in_backoff(process.server)
            or membership.has_lagged(process.server)
            or membership.writer_rates.is_suspect(process.node)
        )
        report = self._progress.find_current_report(member.writer)
        max_backlog_s = MAX_BACKLOG_S + membership.timing.flush_interval_s
        process.is_behind = report is None or report.message.backlog_s > max_backlog_s
        elapsed_s = membership.clock.time - self._refresh_times[process.node]
        self._refresh_times[process.node] = membership.clock.time
        weight = 1 - math.exp(-elapsed_s / BEHIND_SMOOTHING_S)
        process.behind_fraction += weight * ((is_available and process.is_behind) - process.behind_fraction)
        process.saving_slots = report.slots if report else ()
        return is_available and (not was_available or (was_in_backoff and not process.is_in_backoff))

    def refresh_rates(self) -> list[str]:
        """Return the nodes whose measured rate has changed."""
        get_limit, processes = self._membership.writer_rates.get_limit, self.ledger.processes
        nodes = [node for node, process in processes.items() if process.measured_bytes_per_s != get_limit(node)]
        for node in nodes:
            processes[node].measured_bytes_per_s = get_limit(node)
            self.ledger.discard_results(node)
        return nodes

    def get_running_nodes(self, record: SlotRecord) -> SlotNodes:
        """Return the nodes of the writers of `record` that have not exited."""
        writers = map(record.find_writer, ACTIVE_ROLES)
        return SlotNodes(
            *[writer.node if writer and not self._membership.has_exited(writer) else None for writer in writers]
        )

    def build_load(self, slot: SlotId, excluded_servers: tuple[str, ...] = ()) -> SlotLoad:
        return SlotLoad(
            slot,
            self.spec.slots_by_id[slot].dump_bytes_per_s,
            self._weights[slot],
            excluded_servers=excluded_servers,
            cabled_servers=self.spec.cabled_servers.get(slot),
            is_excluded=slot in self.excluded_slots,
        )

    def list_measured_candidates(self) -> list[Candidate]:
        """Return the available processes, with their slots weighted by measured rates if there are any."""
        rates = {slot: self._progress.get_rate(slot) for slot in self.spec.slots_by_id}
        weights = _compute_weights(rates) if any(rates.values()) else self._weights
        processes = copy_candidates(self.ledger.list_candidates())
        for process in processes:
            process.slot_loads = [replace(load, weight=weights[load.slot]) for load in process.slot_loads]
        return processes
