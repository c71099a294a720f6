"""Says what would fail if servers were drained, and what redundancy would be lost."""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from runctl.controller.processes.placement import describe_pinned_replicas, list_pinned_replicas
from runctl.controller.servers.membership import Membership
from runctl.controller.servers.storage_nodes import list_storage_nodes
from runctl.controller.slots.capacity import CapacityTracker, list_owned_slots
from runctl.controller.slots.placement import place_slots
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.controller.storage.replication import count_writable_domains
from runctl.controller.term_store import TermStore
from runctl.etcd.process_tables import REPLICAS
from runctl.model.formatting import format_bytes, format_count
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.processes import ReplicaRecord
from runctl.model.spec import compute_quorum, list_server_nodes


class _Service(NamedTuple):
    kind: NodeKind
    server_count: int
    min_count: int
    # The rack of each server that would still work.
    remaining_racks: list[str]

    def describe_remainder(self) -> str:
        return f"{len(self.remaining_racks)} of {self.server_count} {self.kind} servers would remain"


@dataclass(eq=False)
class DrainHazards:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable

    def list_hazards(self, server_name: str, other_servers: Collection[str]) -> Iterator[str]:
        """Yield what would fail without `server_name`, given that `other_servers` are drained too."""
        removed_servers = {server_name, *other_servers}
        yield from self._list_readout_hazards(server_name, removed_servers)
        nodes = list_server_nodes(self._membership.spec.servers_by_name[server_name], NodeKind.STORAGE)
        if any(self._membership.members[node.name].is_serving_storage for node in nodes):
            yield from self._list_storage_hazards(removed_servers)
        yield from self.list_quorum_hazards(server_name, removed_servers)
        replicas = self.list_live_replicas(server_name)
        for process, names in list_pinned_replicas(self._membership.spec, replicas, removed_servers):
            if process.required:
                yield describe_pinned_replicas(names)

    def list_live_replicas(self, server_name: str) -> list[ReplicaRecord]:
        is_live = server_name in self._membership.list_live_servers()
        replicas = self._store.mirror.get_view(REPLICAS).values.values() if is_live else ()
        return [replica for replica in replicas if replica.server == server_name]

    def list_quorum_hazards(self, server_name: str, removed_servers: Collection[str]) -> Iterator[str]:
        for service in self._list_services(server_name, removed_servers):
            if len(service.remaining_racks) < service.min_count:
                yield f"{service.describe_remainder()}; the minimum is {service.min_count}"

    def list_warnings(self, server_name: str, other_servers: Collection[str]) -> Iterator[str]:
        """Yield each further failure that the cluster would not absorb without `server_name` and `other_servers`."""
        spec, removed_servers = self._membership.spec, {server_name, *other_servers}
        roles = spec.servers_by_name[server_name].roles
        for service in self._list_services(server_name, removed_servers):
            largest_rack_count = max(Counter(service.remaining_racks).values(), default=0)
            if len(service.remaining_racks) - largest_rack_count < service.min_count:
                yield f"{service.describe_remainder()}, so one more failure could stop {service.kind}"
        storage_racks = {
            member.node.server.rack
            for member in self._membership.list_members(NodeKind.STORAGE)
            if member.is_serving_storage and member.node.server.name not in removed_servers
        }
        if NodeKind.STORAGE in roles and len(storage_racks) <= spec.replica_count:
            racks = format_count(len(storage_racks), "rack")
            yield f"storage would remain in {racks}, so losing one would stop capture"
        capacities: Counter[str] = Counter()
        for name in self._membership.list_live_servers() - removed_servers:
            if NodeKind.READOUT in (server := spec.servers_by_name[name]).roles:
                capacities[server.rack] += server.slot_capacity
        for rack, capacity in sorted(capacities.items(), key=lambda item: (-item[1], item[0]))[:1]:
            if NodeKind.READOUT in roles and (excess_count := len(spec.slots) - capacities.total() + capacity) > 0:
                yield f"losing rack {rack} would leave no capacity for {format_count(excess_count, 'slot')}"
        if NodeKind.ARCHIVER in roles:
            archivers = self._membership.list_members(NodeKind.ARCHIVER)
            servers = {member.node.server.name for member in archivers if member.is_alive} - removed_servers
            if len(servers) < spec.replica_count:
                remainder = format_count(len(servers), "archive server")
                yield f"{remainder} would remain, and replica_count is {spec.replica_count}"

    def _list_services(self, server_name: str, removed_servers: Collection[str]) -> Iterator[_Service]:
        """Yield the control plane's services that `server_name` has a role in."""
        roles = self._membership.spec.servers_by_name[server_name].roles
        controllers = self._membership.list_members(NodeKind.CONTROLLER)
        working_servers = {
            NodeKind.ETCD: set(self._store.etcd.list_voting_servers()) if NodeKind.ETCD in roles else set(),
            NodeKind.CONTROLLER: {member.node.server.name for member in controllers if member.is_alive},
            NodeKind.API: self._membership.list_live_servers(),
        }
        for kind, names in working_servers.items():
            if kind in roles:
                servers = [member.node.server for member in self._membership.list_members(kind)]
                remaining_names = names.difference(removed_servers)
                racks = [server.rack for server in servers if server.name in remaining_names]
                yield _Service(kind, len(servers), compute_quorum(len(servers)) if kind is NodeKind.ETCD else 1, racks)

    def _list_readout_hazards(self, server_name: str, removed_servers: set[str]) -> Iterator[str]:
        owners = {
            slot: member.node.server.name
            for member in self._membership.list_members(NodeKind.READOUT)
            if member.node.server.name in removed_servers
            for slot in list_owned_slots(self._table, member)
            if slot in self._membership.spec.slots_by_id
        }
        if server_name in owners.values():
            draining_servers = {*removed_servers, *self._store.directives.draining_servers}
            capacity = CapacityTracker(self._table, self._progress, self._membership, draining_servers)
            candidates = capacity.ledger.list_candidates()
            placement = place_slots([capacity.build_load(slot) for slot in owners], candidates)
            if unplaced := [slot for slot in owners if slot not in placement]:
                yield f"no other server has capacity for slots {format_slots(unplaced)}"

    def _list_storage_hazards(self, removed_servers: set[str]) -> Iterator[str]:
        members = self._membership.list_members(NodeKind.STORAGE)
        removed_nodes = {member.node.name for member in members if member.node.server.name in removed_servers}
        spec, nodes = self._membership.spec, list_storage_nodes(self._membership, self._store.directives)
        domain_count = count_writable_domains(node for node in nodes if node.name not in removed_nodes)
        if domain_count < spec.replica_count:
            racks = format_count(domain_count, "rack")
            yield f"storage would remain in {racks}, and replica_count is {spec.replica_count}"
        moved_bytes = spare_bytes = 0
        for member in members:
            if (report := member.storage_report) and member.node.name in removed_nodes:
                moved_bytes += report.backlog_bytes
            elif report and member.is_serving_storage:
                spare_bytes += max(0, report.free_bytes - report.dump_reserve_bytes)
        if moved_bytes > spare_bytes:
            yield (
                f"{format_bytes(moved_bytes)} must be copied, "
                f"and the other storage nodes have {format_bytes(spare_bytes)} available"
            )
