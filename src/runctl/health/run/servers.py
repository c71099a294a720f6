"""The conditions that follow from the state of servers, and from the redundancy of the control plane."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from runctl.health.controllers import describe_shortages
from runctl.model.formatting import format_count
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.spec import CELL_KINDS
from runctl.process_control.agents import AgentTable
from runctl.protocol.processes import ProcessState
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore

MONITORED_KINDS = (NodeKind.AGENT, NodeKind.CONTROLLER, NodeKind.STORAGE, NodeKind.READOUT)


@dataclass(eq=False)
class ServerHealth:
    _store: TermStore
    _membership: Membership
    _agents: AgentTable
    _list_drain_blockers: Callable[[str], list[str]]

    def list_conditions(self) -> Iterator[Condition]:
        live_servers = self._membership.list_live_servers()
        if self._membership.is_silence_conclusive():
            yield from self._list_server_conditions(live_servers)
        yield from describe_shortages(dict(self._list_redundancy_shortages(live_servers)))

    def _list_server_conditions(self, live_servers: set[str]) -> Iterator[Condition]:
        """Yield at most one notice per rack, so that a lost rack raises one alarm. A drained server may be off."""
        drained_servers = {
            server
            for server in self._store.directives.draining_servers
            if server in self._membership.spec.servers_by_name and not self._list_drain_blockers(server)
        }
        controllers = self._membership.list_members(NodeKind.CONTROLLER)
        controlled_cells = {None, *(member.node.controlled_cell for member in controllers if member.is_alive)}
        failed_nodes: defaultdict[str, list[str]] = defaultdict(list)
        for kind in MONITORED_KINDS:
            for member in self._membership.list_members(kind):
                # No rack is at fault if all controllers of a cell fail on live servers. `cell_unavailable` names them.
                if member.node.controlled_cell not in controlled_cells and member.node.server.name in live_servers:
                    continue
                has_failed = not member.is_alive and self._membership.is_state_known(member)
                if has_failed and member.node.server.name not in drained_servers:
                    failed_nodes[member.node.server.rack].append(member.node.name)
        for node in self._membership.spec.list_nodes(NodeKind.API):
            if self._agents.get_daemon_status(node).is_unresponsive and node.server.name not in drained_servers:
                failed_nodes[node.server.rack].append(node.name)
        servers_by_rack: defaultdict[str, list[str]] = defaultdict(list)
        if failed_nodes:
            for spec in self._membership.spec.servers:
                servers_by_rack[spec.rack].append(spec.name)
        unobserved_servers = self._list_unobserved_servers() if failed_nodes else set()
        for rack, nodes in failed_nodes.items():
            servers = servers_by_rack[rack]
            down_servers = [name for name in servers if name not in live_servers and name not in drained_servers]
            site = self._membership.spec.servers_by_name[servers[0]].site
            remedy = f"check the power and network of rack {rack}; when it is back, `runctl rebalance`"
            if unconfirmed_servers := [name for name in down_servers if name in unobserved_servers]:
                cause = (
                    f"in rack {rack}, the agents of servers {format_names(down_servers)} do not respond, and no "
                    f"controller of a cell can tell whether {format_names(unconfirmed_servers)} are down"
                )
            elif all(self._membership.spec.servers_by_name[server].site != site for server in live_servers):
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

    def _list_unobserved_servers(self) -> set[str]:
        """An agent can fail alone, and only a cell's controller hears the other daemons of its server."""
        members = (member for kind in CELL_KINDS for member in self._membership.list_members(kind))
        return {member.node.server.name for member in members if member.cell_state is None}

    def _list_redundancy_shortages(self, live_servers: set[str]) -> Iterator[tuple[NodeKind, str]]:
        membership = self._membership
        etcd_nodes = [member.node for member in membership.list_members(NodeKind.ETCD)]
        etcd_racks = Counter(node.server.rack for node in etcd_nodes if node.server.name in live_servers)
        if etcd_racks and etcd_racks.total() - max(etcd_racks.values()) <= len(etcd_nodes) // 2:
            yield (
                NodeKind.ETCD,
                f"only {etcd_racks.total()} of {len(etcd_nodes)} etcd servers are up, "
                "so losing one would end the quorum",
            )

        controllers = membership.list_members(NodeKind.CONTROLLER)
        alive_counts = Counter(member.node.controlled_cell for member in controllers if member.is_alive)
        # A cell without any controller has the condition `cell_unavailable`.
        if alive_counts[None] < 2 or any(alive_counts[cell] == 1 for cell in membership.spec.cell_ids):
            yield NodeKind.CONTROLLER, "no standby controller is up"

        statuses = list(map(self._agents.get_daemon_status, membership.spec.list_nodes(NodeKind.API)))
        working_count = sum(
            status.server in live_servers and status.state is not ProcessState.BACKOFF and not status.is_unresponsive
            for status in statuses
        )
        if working_count < min(2, len(statuses)):
            yield NodeKind.API, f"only {working_count} of {len(statuses)} API servers are up"
