"""The conditions that follow from the state of servers and spare capacity."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.table import SlotTable
from runctl.controller.term_store import TermStore
from runctl.model.alarms import ISOLATION_KEY, OUTAGE_KEYS, STARVATION_KEY
from runctl.model.formatting import format_count
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId

MONITORED_KINDS = (NodeKind.AGENT, NodeKind.CONTROLLER, NodeKind.STORAGE, NodeKind.READOUT)


def select_known_conditions(conditions: list[Condition]) -> list[Condition]:
    """To a controller that is cut off, slots have no owner and data has no copy. It reports none of that."""
    if not any(condition.key == ISOLATION_KEY for condition in conditions):
        return conditions
    return [condition for condition in conditions if condition.key in (ISOLATION_KEY, *OUTAGE_KEYS)]


@dataclass(eq=False)
class ClusterHealth:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _list_drain_blockers: Callable[[str], list[str]]

    def list_conditions(self, unreserved_slots: Collection[SlotId]) -> Iterator[Condition]:
        live_servers = self._membership.list_live_servers()
        if not self._store.is_reachable:
            yield Condition(
                key="store_unavailable",
                health=Health.AT_RISK,
                cause="the controller cannot reach a quorum of etcd: "
                "capture goes on, and survives the loss of one rack",
                remedy="restore the servers that have the etcd role",
            )
        if self._membership.visibility.is_cut_off:
            yield self._describe_isolation(live_servers)
            return
        if self._membership.is_silence_conclusive():
            yield from self._list_server_conditions(live_servers)
        elif self._membership.visibility.is_overloaded(self._membership.clock.time):
            yield Condition(
                key=STARVATION_KEY,
                health=Health.HEALTHY,
                cause=f"{self._store.controller_name} is starved of CPU time, so it cannot tell whether servers fail",
                remedy="check the load and the CPU limits of the servers that have the controller role",
            )
        if shortages := dict(self._list_redundancy_shortages(live_servers, unreserved_slots)):
            cause = "; ".join(shortages.values())
            remedy = "restore or undrain servers, or add capacity in another rack"
            yield Condition(
                key="no_spare_capacity", health=Health.AT_RISK, cause=cause, remedy=remedy, subjects=tuple(shortages)
            )

    def _describe_isolation(self, live_servers: set[str]) -> Condition:
        servers = self._membership.spec.servers
        cause = f"most servers do not answer {self._store.controller_name}, so their state is unknown"
        remedy = "check the network of the controllers, and then the power and network that the racks share"
        live_sites = {server.site for server in servers if server.name in live_servers}
        if silent_sites := sorted({server.site for server in servers if server.slot_capacity} - live_sites):
            cause = f"site {format_names(silent_sites)} is unreachable: {cause}"
            remedy = f"check the network link to site {format_names(silent_sites)}, and its power"
        return Condition(key=ISOLATION_KEY, health=Health.DEGRADED, cause=cause, remedy=remedy)

    def _list_server_conditions(self, live_servers: set[str]) -> Iterator[Condition]:
        """Yield at most one notice per rack, so that a lost rack raises one alarm. A drained server may be off."""
        drained_servers = {
            server
            for server in self._store.directives.draining_servers
            if server in self._membership.spec.servers_by_name and not self._list_drain_blockers(server)
        }
        failed_nodes: defaultdict[str, list[str]] = defaultdict(list)
        for kind in MONITORED_KINDS:
            for member in self._membership.list_members(kind):
                if not member.is_alive and member.node.server.name not in drained_servers:
                    failed_nodes[member.node.server.rack].append(member.node.name)
        servers_by_rack: defaultdict[str, list[str]] = defaultdict(list)
        for spec in self._membership.spec.servers if failed_nodes else ():
            servers_by_rack[spec.rack].append(spec.name)
        for rack, nodes in failed_nodes.items():
            servers = servers_by_rack[rack]
            down_servers = [name for name in servers if name not in live_servers and name not in drained_servers]
            site = self._membership.spec.servers_by_name[servers[0]].site
            remedy = f"check the power and network of rack {rack}; when it is back, `runctl rebalance`"
            if all(self._membership.spec.servers_by_name[server].site != site for server in live_servers):
                cause = (
                    f"site {site} is unreachable: "
                    f"no server answers in rack {rack} ({format_count(len(servers), 'server')}) or any other"
                )
                remedy = f"check the network link to site {site}, and its power"
            elif live_servers.isdisjoint(servers):
                cause = f"rack {rack} is down ({format_count(len(servers), 'server')})"
            elif down_servers:
                cause = f"in rack {rack}, servers {format_names(down_servers)} are down"
            else:
                cause = f"in rack {rack}, processes {format_names(nodes)} do not respond"
                remedy = "if they do not restart by themselves, read their logs with `runctl logs`"
            yield Condition(
                key=f"rack_down/{rack}", health=Health.HEALTHY, cause=cause, remedy=remedy, subjects=tuple(nodes)
            )

    def _list_redundancy_shortages(
        self, live_servers: set[str], unreserved_slots: Collection[SlotId]
    ) -> Iterator[tuple[NodeKind, str]]:
        spec, membership = self._membership.spec, self._membership
        racks = {
            slot: member.node.server.rack
            for slot in unreserved_slots
            if (member := self._membership.find_writer_member(self._table.get_record(slot).owner))
        }
        for rack, _ in Counter(racks.values()).most_common(1):
            slots = [slot for slot in racks if racks[slot] == rack]
            yield NodeKind.READOUT, f"losing rack {rack} would leave no capacity for slots {format_slots(slots)}"
        storage_racks = {
            member.node.server.rack for member in membership.list_members(NodeKind.STORAGE) if member.is_serving_storage
        }
        if len(storage_racks) <= spec.replica_count:
            yield (
                NodeKind.STORAGE,
                f"storage works in only {format_count(len(storage_racks), 'rack')}, "
                f"and replica_count is {spec.replica_count}",
            )
        etcd_nodes = [member.node for member in membership.list_members(NodeKind.ETCD)]
        etcd_racks = Counter(node.server.rack for node in etcd_nodes if node.server.name in live_servers)
        if etcd_racks and etcd_racks.total() - max(etcd_racks.values()) <= len(etcd_nodes) // 2:
            yield (
                NodeKind.ETCD,
                f"only {etcd_racks.total()} of {len(etcd_nodes)} etcd servers are up, "
                "so losing one would end the quorum",
            )
        if sum(member.is_alive for member in membership.list_members(NodeKind.CONTROLLER)) < 2:
            yield NodeKind.CONTROLLER, "no standby controller is up"
