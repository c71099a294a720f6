"""Reads and changes etcd's membership."""

import asyncio
from collections.abc import Callable, Collection, Iterable
from contextlib import closing, suppress

from runctl.etcd.addresses import get_peer_url, get_supervisor_address, list_member_servers
from runctl.etcd.client import EtcdStore
from runctl.etcd.requests import MessageFields
from runctl.etcd.rpc import EtcdMember, MembersResponse, RpcError, StatusResponse
from runctl.etcd.store import DEFAULT_TIMEOUT_S
from runctl.model.formatting import format_count
from runctl.model.spec import ClusterSpec, ServerSpec, compute_quorum
from runctl.protocol.store_members import GetMemberReport, MemberReport, MemberState
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

REPORT_TIMEOUT_S = 1.0


async def list_members(store: EtcdStore) -> list[EtcdMember]:
    return (await store.call("Cluster/MemberList", {}, MembersResponse)).members


async def change_membership(store: EtcdStore, action: str, request: MessageFields) -> list[EtcdMember]:
    """Send one "add", "remove" or "promote" request, which is not idempotent, and return the new members."""
    route = store.monitor.route
    if route is None:
        raise RpcError(f"cannot {action} a member, because etcd has no leader")
    method = f"Cluster/Member{action.title()}"
    return (await store.rpc.call(route.url, method, request, MembersResponse, DEFAULT_TIMEOUT_S)).members


def find_member(members: Iterable[EtcdMember], server: ServerSpec) -> EtcdMember | None:
    return next((member for member in members if get_peer_url(server) in member.peer_urls), None)


async def is_member_working(store: EtcdStore, member: EtcdMember) -> bool:
    """Return whether `member` answers and has a leader. The store's monitor may not have discovered it yet."""
    for url in member.client_urls:
        with suppress(RpcError):
            await store.rpc.call(url, "Maintenance/Status", {}, StatusResponse, REPORT_TIMEOUT_S)
            return True
    return False


async def lacks_running_voters(store: EtcdStore, running_peer_urls: Collection[str]) -> bool:
    """Return whether the running members are no quorum in the Raft configuration that one of them has.

    Raise RpcError if one does not answer, because a frozen member may hold the only copy of a write.
    """
    views = [await store.rpc.list_peer_members(url, DEFAULT_TIMEOUT_S) for url in running_peer_urls]
    voter_urls = [{member.peer_urls[0] for member in view if not member.is_learner} for view in views]
    return any(len(urls.intersection(running_peer_urls)) < compute_quorum(len(urls)) for urls in voter_urls)


async def fetch_member_ids(store: EtcdStore, peer_url: str) -> dict[int, list[str]]:
    """Return the peer URLs by member ID, according to the log that the member at `peer_url` has applied."""
    return {member.id: member.peer_urls for member in await store.rpc.list_peer_members(peer_url, DEFAULT_TIMEOUT_S)}


async def fetch_member_reports(
    peers: PeerPool, servers: Iterable[ServerSpec], checks_connections: bool = True, sender: MemberReport | None = None
) -> list[MemberReport]:
    """Return the reports of the supervisors on `servers` that answer. Each adopts a newer list of `sender`."""
    request = GetMemberReport(checks_connections)
    if sender:
        request.spec_generation, request.member_servers = sender.spec_generation, sender.member_servers

    async def fetch_report(server: ServerSpec) -> MemberReport | None:
        try:
            return await peers.call(get_supervisor_address(server), request, REPORT_TIMEOUT_S)
        except TransportError:
            return None

    return [report for report in await asyncio.gather(*map(fetch_report, servers)) if report]


def are_old_connections_dropped(
    reports: Collection[MemberReport], members: Iterable[EtcdMember], working_servers: Collection[str]
) -> bool:
    """Return whether `reports` prove that no running voter has a stalled connection to a peer.

    A report that has timed out proves nothing, and a supervisor checks its connections only while it sees a leader.
    `working_servers` can omit a voter whose probe is late, but a quorum of `members` is known to be running.
    """
    if any(report.has_stalled_peer_connection for report in reports):
        return False
    checked_servers = {report.server for report in reports if report.state is MemberState.VOTER and report.has_leader}
    voter_count = sum(not member.is_learner for member in members)
    return checked_servers.issuperset(working_servers) and len(checked_servers) >= compute_quorum(voter_count)


class WaitReasons:
    """What the supervisors of the members that do not vote are waiting for. Call `run` in a task."""

    def __init__(self, network: Network, list_servers: Callable[[], list[ServerSpec]]) -> None:
        self._peers = PeerPool(network)
        self._list_servers = list_servers
        self.by_server: dict[str, str] = {}

    async def run(self) -> None:
        with closing(self._peers):
            while True:
                await asyncio.sleep(REPORT_TIMEOUT_S)
                reports = await fetch_member_reports(self._peers, self._list_servers())
                self.by_server = {report.server: report.reason for report in reports if report.reason}


def explain_unsafe_member_change(
    old: ClusterSpec, new: ClusterSpec, voting_servers: Collection[str], voter_count: int
) -> str | None:
    """Return why applying `new` would cost etcd its quorum, or None. Agents stop all removed members at once."""
    old_members, new_members = (
        {(server.name, get_peer_url(server)) for server in list_member_servers(spec)} for spec in (old, new)
    )
    removed = sorted(name for name, _ in old_members - new_members)
    remaining_count = sum(name in voting_servers for name, _ in old_members & new_members)
    # A member that an earlier change removed counts toward the quorum until it has left etcd's membership.
    member_count = max(len(old_members), voter_count)
    quorum = compute_quorum(member_count)
    if not removed or remaining_count >= quorum:
        return None
    return (
        f"removing the etcd members on {', '.join(removed)} would leave "
        f"{format_count(remaining_count, 'working member')} of {member_count}, "
        f"and etcd needs {quorum}; add the new members first, then remove one member at a time"
    )
