"""Probes the etcd members, and chooses the route that requests take.

A late request or probe makes the monitor probe faster. The request itself is resent only when the route changes, so
a failover is noticed within one probe interval while a store that is merely slow receives no duplicate proposals.
"""

import asyncio
import math
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from typing import NamedTuple

from runctl.etcd.rpc import MembersResponse, NoAnswerError, RpcClient, RpcError, StatusResponse
from runctl.node.signals import Broadcast

PROBE_INTERVAL_S = 0.5
# While there is no route, or requests stay late.
OUTAGE_PROBE_INTERVAL_S = 0.25
# For a voting member that requests do not use. Health must show its failure within 3 s.
SPARE_PROBE_INTERVAL_S = 1.5
# The same, in a process that only keeps its connection open for a failover.
KEEPALIVE_PROBE_INTERVAL_S = 5.0
# A probe of the route's member that is unanswered for this long counts as a late request.
LATE_PROBE_TIMEOUT_S = 0.15
FAST_PROBE_INTERVAL_S = 0.03
# An outage that lasts longer than this is not an election, and is not probed fast.
FAST_PROBE_DURATION_S = 3.0
PROBE_TIMEOUT_S = 1.0
# A member is silent when another has answered a probe that was sent this much later. A local stall delays both.
SILENCE_TIMEOUT_S = 0.08
# Every member may have restarted from an older disk while no leader was observed for this long.
CONTINUITY_TIMEOUT_S = 1.5
REFRESH_INTERVAL_S = 5.0


class Route(NamedTuple):
    server: str
    url: str
    raft_term: int


@dataclass
class ProbedMember:
    server: str
    url: str
    # None if the last probe failed, which it also does when the member has no leader.
    status: StatusResponse | None = None
    is_reachable: bool = False
    # From the last probe that succeeded.
    member_id: str = ""
    # When the unanswered probe was sent.
    probe_time: float = math.inf


class EtcdMonitor:
    """Call `run` in a task."""

    def __init__(
        self, rpc: RpcClient, urls_by_server: Mapping[str, str], spare_interval_s: float, loop_delay_s: float = 0.0
    ) -> None:
        """`loop_delay_s` is the time that the caller's own event loop may add to a round trip."""
        self.loop_delay_s = loop_delay_s
        self._probe_timeout_s = PROBE_TIMEOUT_S + 2 * loop_delay_s
        self._rpc = rpc
        self._spare_interval_s = spare_interval_s
        self._initial_servers = {url: server for server, url in urls_by_server.items()}
        self._members = {url: ProbedMember(server, url) for url, server in self._initial_servers.items()}
        self._loop = asyncio.get_running_loop()
        self._answered_probe_time = -math.inf
        self._leader_time = self._loop.time()
        self._route_time = self._loop.time()
        self._leader_status: StatusResponse | None = None
        self._late_request_count = 0
        # Since when there has been a late request at all times.
        self._late_time = math.inf
        self.route: Route | None = None
        # Increases whenever the store's history may have been replaced, so that its revisions may be reused.
        self.discontinuity_count = 0
        self.last_error = "no member has answered yet"
        self.changed = Broadcast()

    def add_members(self, urls_by_server: Mapping[str, str]) -> None:
        """Probe these members too. Without a route, the monitor cannot discover them."""
        for server, url in urls_by_server.items():
            self._members.setdefault(url, ProbedMember(server, url))

    def get_statuses(self) -> dict[str, StatusResponse]:
        """Return, by server, the status of each member that answers and has a leader."""
        return {member.server: status for member, status in self._list_responsive()}

    def list_voter_urls(self) -> list[str]:
        """Return the client URLs of the voters that answer and belong to the cluster of the route's member."""
        statuses = {member.url: status for member, status in self._list_responsive() if not status.is_learner}
        if not (route_status := statuses.get(self.route.url) if self.route else None):
            return []
        return [url for url, status in statuses.items() if status.header.cluster_id == route_status.header.cluster_id]

    def get_leader(self) -> ProbedMember | None:
        """Return the member that the route's member follows, even if it is silent itself."""
        status = self.get_statuses().get(self.route.server) if self.route else None
        return next((member for member in self._members.values() if status and member.member_id == status.leader), None)

    def is_continuous(self) -> bool:
        """Return False if `discontinuity_count` will increase when a member next answers."""
        return self._loop.time() < self._route_time + PROBE_INTERVAL_S + CONTINUITY_TIMEOUT_S

    @contextmanager
    def probe_fast(self) -> Iterator[None]:
        self._late_request_count += 1
        if self._late_request_count == 1:
            self._late_time = self._loop.time()
            self.changed.notify()
        try:
            yield
        finally:
            self._late_request_count -= 1

    async def probe_members(self) -> None:
        """Return when `get_statuses` no longer lists a member that had failed before this call."""
        with self.probe_fast():
            await asyncio.sleep(2 * OUTAGE_PROBE_INTERVAL_S + self.loop_delay_s)

    async def run(self) -> None:
        tasks: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for url in tasks.keys() - self._members.keys():
                    tasks.pop(url).cancel()
                for url in self._members.keys() - tasks.keys():
                    tasks[url] = group.create_task(self._probe_repeatedly(self._members[url]))
                await asyncio.sleep(REFRESH_INTERVAL_S)
                with suppress(RpcError):
                    await self._discover_members()

    async def _discover_members(self) -> None:
        if self.route:
            reply = await self._rpc.call(
                self.route.url, "Cluster/MemberList", {}, MembersResponse, self._probe_timeout_s
            )
            servers = self._initial_servers | {
                url: member.name for member in reply.members for url in member.client_urls
            }
            self._members = {
                url: self._members.get(url) or ProbedMember(server, url) for url, server in servers.items()
            }

    async def _probe_repeatedly(self, member: ProbedMember) -> None:
        """Probes share their connection with transactions, so a failover needs no TLS handshake."""
        while True:
            member.probe_time = self._loop.time()
            member.status = await self._probe_member(member)
            if member.status:
                self._answered_probe_time = max(self._answered_probe_time, member.probe_time)
            round_trip_s = self._loop.time() - member.probe_time
            member.probe_time = math.inf
            self._update_route()
            if self.route and self.route.url == member.url and member.status:
                self._check_continuity(member.status)
            # Slow answers mean that the processors are busy, and more probes would keep them so.
            await asyncio.sleep(max(self._get_min_probe_interval(), min(4 * round_trip_s, OUTAGE_PROBE_INTERVAL_S)))
            await self._wait_for_next_probe(member)

    async def _wait_for_next_probe(self, member: ProbedMember) -> None:
        def is_spare() -> bool:
            status = member.status
            return bool(self.route and self.route.url != member.url and status and not status.is_learner)

        interval_s = PROBE_INTERVAL_S if self.route else OUTAGE_PROBE_INTERVAL_S
        await self.changed.wait_until(self._should_probe_fast, interval_s)
        remaining_s = self._spare_interval_s - interval_s
        await self.changed.wait_until(lambda: self._should_probe_fast() or not is_spare(), remaining_s)

    async def _probe_member(self, member: ProbedMember) -> StatusResponse | None:
        """Only the answers of other members show that the route's member is silent, so its lateness requests them."""
        with ExitStack() as stack:
            if self.route and self.route.url == member.url:
                delay_s = LATE_PROBE_TIMEOUT_S + self.loop_delay_s
                stack.callback(self._loop.call_later(delay_s, lambda: stack.enter_context(self.probe_fast())).cancel)
            return await self._fetch_status(member)

    async def _fetch_status(self, member: ProbedMember) -> StatusResponse | None:
        try:
            status = await self._rpc.call(member.url, "Maintenance/Status", {}, StatusResponse, self._probe_timeout_s)
        except RpcError as error:
            self.last_error, member.is_reachable = str(error), not isinstance(error, NoAnswerError)
            if not any(other.is_reachable for other in self._members.values()):
                self._route_time = -math.inf
            return None
        member.is_reachable, member.member_id = True, status.header.member_id
        return status

    def _get_min_probe_interval(self) -> float:
        """Requests that stay late while the leader answers mean overload, which fast probes would make worse."""
        slow_duration_s = self._leader_time - self._late_time if self._late_request_count else 0.0
        return min(OUTAGE_PROBE_INTERVAL_S, max(FAST_PROBE_INTERVAL_S, slow_duration_s / 2))

    def _should_probe_fast(self) -> bool:
        leader = self.get_leader()
        is_waiting = self._late_request_count > 0 or not (leader and self.route and leader.url == self.route.url)
        return is_waiting and self._loop.time() < self._leader_time + FAST_PROBE_DURATION_S

    def _list_responsive(self) -> list[tuple[ProbedMember, StatusResponse]]:
        return [
            (member, member.status)
            for member in self._members.values()
            if member.status and member.probe_time > self._answered_probe_time - SILENCE_TIMEOUT_S - self.loop_delay_s
        ]

    def _update_route(self) -> None:
        """Prefer the highest term, then its leader, then the member in use."""
        current_url = self.route and self.route.url
        candidates = [
            (status.raft_term, status.is_leader, member.url == current_url, member.server, member.url)
            for member, status in self._list_responsive()
            if status.leader and not status.is_learner
        ]
        route = None
        if candidates:
            raft_term, _, _, server, url = max(candidates)
            route = Route(server, url, raft_term)
        if route != self.route:
            self.route = route
            self.changed.notify()

    def _check_continuity(self, status: StatusResponse) -> None:
        now = self._loop.time()
        is_continuous = self.is_continuous()
        self._route_time = now
        if status.is_leader:
            previous = self._leader_status or status
            self._leader_status, self._leader_time = status, now
            is_continuous &= (
                status.header.cluster_id == previous.header.cluster_id
                and status.raft_term >= previous.raft_term
                and status.header.revision >= previous.header.revision
            )
        if not is_continuous:
            self.discontinuity_count += 1
            self.changed.notify()
