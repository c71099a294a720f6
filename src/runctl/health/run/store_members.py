"""Reports the etcd members that do not vote."""

from collections import Counter
from collections.abc import Iterator

from runctl.etcd.addresses import list_member_servers
from runctl.etcd.members import WaitReasons
from runctl.model.health import Condition, Health, format_names
from runctl.model.spec import ServerSpec, compute_quorum
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.network import Network


class StoreHealth:
    def __init__(self, store: TermStore, membership: Membership, network: Network) -> None:
        self._store = store
        self._membership = membership
        self.wait_reasons = WaitReasons(network, self._list_missing_servers)

    def _list_missing_servers(self) -> list[ServerSpec]:
        names = self._membership.list_live_servers().difference(self._store.etcd.list_voting_servers())
        return [server for server in list_member_servers(self._membership.spec) if server.name in names]

    def list_conditions(self) -> Iterator[Condition]:
        """A server that is down has its own condition, and so has the loss of the quorum."""
        servers = {server.name for server in list_member_servers(self._membership.spec)}
        voting_servers = servers.intersection(self._store.etcd.list_voting_servers())
        if voting_servers == servers or not self._store.is_reachable or not voting_servers:
            return
        if missing := sorted(server.name for server in self._list_missing_servers()):
            reasons = [
                f" ({name}: {reason})" for name, reason in self.wait_reasons.by_server.items() if name in missing
            ]
            racks = Counter(self._membership.spec.servers_by_name[name].rack for name in voting_servers)
            survives_rack_loss = len(voting_servers) - max(racks.values()) >= compute_quorum(len(servers))
            yield Condition(
                key="store_members_missing",
                subjects=tuple(missing),
                health=Health.HEALTHY if survives_rack_loss else Health.AT_RISK,
                cause=f"the etcd members on {format_names(missing)} do not vote{''.join(reasons)}",
                remedy="`runctl store status` shows whether each is catching up, or what it waits for",
            )
