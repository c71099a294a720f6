"""Reports etcd members with slow disks. A slow follower delays nothing until a failure makes the quorum need it."""

import asyncio
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

from runctl.etcd.addresses import list_member_servers
from runctl.etcd.members import fetch_member_reports
from runctl.model.health import Condition, Health, format_names
from runctl.model.spec import compute_quorum
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

POLL_INTERVAL_S = 1.0
# A member syncs its vote before it sends it, so one that is slower than this misses etcd's 0.25 s election timeout.
MAX_SYNC_LATENCY_S = 0.2


@dataclass(eq=False)
class StoreLatencyMonitor:
    _store: TermStore
    _membership: Membership
    _network: Network

    def __post_init__(self) -> None:
        self._sync_latencies_s: dict[str, float] = {}

    async def run(self) -> None:
        with closing(PeerPool(self._network)) as peers:
            while True:
                reports = await fetch_member_reports(
                    peers, list_member_servers(self._membership.spec), checks_connections=False
                )
                self._sync_latencies_s = {report.server: report.sync_latency_s for report in reports}
                await asyncio.sleep(POLL_INTERVAL_S)

    def list_conditions(self) -> Iterator[Condition]:
        latencies_s = self._sync_latencies_s
        slow_servers = sorted(server for server in latencies_s if latencies_s[server] > MAX_SYNC_LATENCY_S)
        if not slow_servers:
            return
        servers = list_member_servers(self._membership.spec)
        fast_servers = set(self._store.etcd.list_voting_servers()).difference(slow_servers)
        rack_counts = Counter(server.rack for server in servers if server.name in fast_servers)
        is_redundant = rack_counts.total() - max(rack_counts.values(), default=0) >= compute_quorum(len(servers))
        cause = f"the etcd members on {format_names(slow_servers)} take up to {max(latencies_s.values()):.1f} s to sync"
        yield Condition(
            key="store_members_slow",
            health=Health.HEALTHY if is_redundant else Health.AT_RISK,
            cause=cause if is_redundant else f"{cause}, so the loss of a rack might not heal",
            remedy="check each disk and what else writes to it, or give the etcd role to another server",
            subjects=tuple(slow_servers),
        )
