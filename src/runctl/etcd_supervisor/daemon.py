"""The supervisor of one etcd member.

A member cannot tell whether its disk is older than the writes that it has acknowledged. So while the others have a
quorum, every start discards the disk and the member ID, and joins as a learner. Without a quorum, `cold_start` decides.
The exception is the restart after an offline defragmentation, during which the supervisor has held the disk.
"""

import asyncio
import hashlib
import logging
import secrets
from collections.abc import Iterable, Mapping
from contextlib import closing, suppress

from runctl.etcd.addresses import (
    get_client_url,
    get_peer_address,
    get_peer_url,
    get_supervisor_address,
    list_member_servers,
)
from runctl.etcd.client import TRANSFER_TIMEOUT_S, EtcdStore, open_store
from runctl.etcd.cold_start import (
    Bootstrap,
    StartEmpty,
    StartFromDisk,
    Wait,
    decide_start,
    find_preferred_member,
    is_voting,
    list_unelectable_holders,
)
from runctl.etcd.keys import SPEC
from runctl.etcd.members import (
    are_old_connections_dropped,
    change_membership,
    fetch_member_ids,
    fetch_member_reports,
    find_member,
    is_member_working,
    lacks_running_voters,
    list_members,
)
from runctl.etcd.rpc import EtcdMember, RangeResponse, RpcError, StatusResponse
from runctl.etcd.store import DEFAULT_TIMEOUT_S, StoreUnavailableError, Transaction
from runctl.etcd_supervisor.binary import EtcdBinaryError, describe_version_conflict
from runctl.etcd_supervisor.maintenance import Maintenance
from runctl.etcd_supervisor.peer_sockets import TCP_TABLE_PATH, has_stalled_connection
from runctl.etcd_supervisor.process import EtcdProcess, EtcdSettings
from runctl.etcd_supervisor.scrub import DatabaseScrub
from runctl.etcd_supervisor.wal import has_corrupt_record, read_cluster_id, read_log_position, read_member_id
from runctl.model.formats import UnsupportedFormatError
from runctl.model.health import format_names
from runctl.model.spec import NodeSpec, ServerSpec, compute_quorum
from runctl.node.context import NodeContext
from runctl.node.peer_specs import fetch_peer_specs
from runctl.protocol.store_members import GetMemberReport, MemberReport, MemberState, RaftPosition, SkipAbsentMembers
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

STALLED_CONNECTION_TIMEOUT_S = 15.0
POLL_INTERVAL_S = 0.1
PROBE_INTERVAL_S = 0.5
MAINTENANCE_INTERVAL_S = 1.0
MAX_RESTART_DELAY_S = 5.0
# The time that the running voters of a cold start get to elect a leader before one more member starts.
ELECTION_STALL_TIMEOUT_S = 5.0
# etcd admits one learner at a time. One whose supervisor is absent for this long is removed.
ABSENT_LEARNER_TIMEOUT_S = 3.0
# A learner stops when no voter has had a leader for this long. An election takes under 1 s.
LEADERLESS_LEARNER_TIMEOUT_S = 2.0
FAILING_EXIT_COUNT = 3
# A leader whose syncs take longer hands over to a member whose disk is this many times faster.
SLOW_SYNC_LATENCY_S = 0.04
SLOW_DISK_RATIO = 5
NOT_DECLARED_REASON = "the configuration does not give this server the etcd role"
UNELECTABLE_REASON = (
    "only a disk of a learner, or one whose voters have mostly been replaced, is left, so no member can be elected; "
    "restore a current voter's disk, or start an empty store with `runctl store recover {}`"
)
STORE_ERRORS = (RpcError, StoreUnavailableError, UnsupportedFormatError)


class EtcdSupervisor:
    def __init__(self, context: NodeContext, store: EtcdStore, settings: EtcdSettings) -> None:
        self._context = context
        self._server = context.node.server
        self._store = store
        self._loop = asyncio.get_running_loop()
        self._peers = PeerPool(context.network)
        self._process = EtcdProcess(context, settings)
        self._maintenance = Maintenance(store, self._server, settings, self._process)
        self._scrub = DatabaseScrub(store, self._server)
        self._report = MemberReport(server=self._server.name, state=MemberState.WAITING, nonce="")
        self._adopt_members(context.spec.generation, list_member_servers(context.spec))
        self._newest_spec = context.spec
        self._spec_revision = 0
        self._skipped_servers: list[str] = []
        self._running_nonces: dict[str, str] = {}
        self._failure_count = 0
        self._commit_index = 0
        self._next_connection_check_time = 0.0
        # What the member is waiting for, and since when.
        self._blocker: object = None
        self._blocker_time = 0.0

    async def run(self) -> None:
        await self._wait_for_readable_disk()
        router = Router()
        router.add(GetMemberReport, self._get_report)
        router.add(SkipAbsentMembers, self._skip_absent_members)
        listener = await self._context.network.listen(get_supervisor_address(self._server), router)
        with closing(listener), closing(self._peers):
            while True:
                # A port that is taken ends the supervisor before it changes the membership.
                self._process.resolve_listen_urls()
                try:
                    if tool := self._maintenance.requested_offline_tool:
                        self._maintenance.requested_offline_tool = None
                        await self._defragment_and_restart(tool)
                        continue
                    await self._store.monitor.changed.wait_until(lambda: self._store.monitor.route, POLL_INTERVAL_S)
                    if route := self._store.monitor.route:
                        await self._check_version(route.url)
                        await self._join_as_learner()
                    else:
                        await self._try_cold_start()
                except STORE_ERRORS as error:
                    await self._wait_with_reason(str(error))
                except EtcdBinaryError as error:
                    await self._wait_with_reason(str(error))
                    await asyncio.sleep(MAINTENANCE_INTERVAL_S)
                    await asyncio.to_thread(self._process.resolve_binary)

    async def _wait_for_readable_disk(self) -> None:
        """Meanwhile the other members take this one for absent. Its log is discarded only if they have a quorum."""
        while True:
            try:
                return self._inspect_disk()
            except OSError as error:
                await self._wait_with_reason(f"cannot read the log of etcd: {error}")
            with suppress(*STORE_ERRORS):
                await self._read_declared_members()
                self._discard_data()

    async def follow_agents(self) -> None:
        """An agent stops a removed member at once. If the quorum fails just then, only agents know the new members.

        The agents of servers that this server's bundle lacks register with the run controllers, which relay their spec.
        """
        with closing(PeerPool(self._context.network)) as peers:
            while True:
                await asyncio.sleep(MAINTENANCE_INTERVAL_S)
                if self._report.state is MemberState.WAITING and not self._store.monitor.route:
                    controllers = self._newest_spec.list_controllers()
                    servers = [*(node.server for node in controllers), *self._report.member_servers]
                    await self._ask_agents(peers, servers, controllers)

    async def _ask_agents(
        self, peers: PeerPool, servers: list[ServerSpec], controllers: Iterable[NodeSpec] = ()
    ) -> list[str]:
        """Adopt the members of a newer spec, and return those of `servers` whose agents have not answered."""
        silent_servers, spec = await fetch_peer_specs(peers, servers, self._newest_spec.generation, controllers)
        if spec and spec.generation > self._newest_spec.generation:
            self._newest_spec = spec
            self._adopt_members(spec.generation, list_member_servers(spec))
        return silent_servers

    async def _confirm_members(self) -> bool:
        """Wiped servers know only their bundles' members, and would found a second store beside later members.

        So does a server that has missed an `apply`. A majority of the servers without etcd must know no other members.
        """
        peer_urls = self._get_declared_peer_urls()
        others = [server for server in self._newest_spec.servers if server.name not in peer_urls]
        with closing(PeerPool(self._context.network)) as peers:
            silent_servers = await self._ask_agents(peers, others)
        has_majority = len(others) - len(silent_servers) >= compute_quorum(len(others))
        is_confirmed = has_majority or set(silent_servers) <= set(self._skipped_servers)
        self._report.awaited_servers = [] if is_confirmed else silent_servers
        return is_confirmed and peer_urls == self._get_declared_peer_urls()

    async def _check_version(self, url: str) -> None:
        """Call this before a member or its data is removed: an etcd that cannot join would not replace them."""
        cluster_version = await self._store.rpc.fetch_cluster_version(url, DEFAULT_TIMEOUT_S)
        if conflict := describe_version_conflict(self._process.version, cluster_version):
            raise EtcdBinaryError(conflict)

    def _get_report(self, connection: Connection, request: GetMemberReport) -> MemberReport:
        self._adopt_members(request.spec_generation, request.member_servers)
        try:
            self._report.cluster_id = read_cluster_id(self._process.data_directory)
        except OSError as error:
            raise RefusedError(f"cannot read the log of etcd: {error}") from error
        self._report.has_leader = self._server.name in self._store.monitor.get_statuses()
        # Only a rejoin needs the result. A cold start polls for reports, and the check could make them time out.
        is_in_quorum = self._report.state is MemberState.VOTER and self._store.monitor.route
        if request.checks_connections and is_in_quorum and self._loop.time() >= self._next_connection_check_time:
            self._check_peer_connections()
        return self._report

    def _check_peer_connections(self) -> None:
        """Reading the table takes about 20 ms, and a member that waits for the result asks for it repeatedly."""
        is_stalled = has_stalled_connection(TCP_TABLE_PATH.read_text(), get_peer_address(self._server).port)
        self._report.has_stalled_peer_connection = is_stalled
        self._next_connection_check_time = self._loop.time() + (PROBE_INTERVAL_S if is_stalled else 0)

    def _skip_absent_members(self, connection: Connection, request: SkipAbsentMembers) -> None:
        if self._report.state is MemberState.WAITING:
            logger.warning("an operator chose to start without the members on %s", request.servers)
            self._skipped_servers = request.servers
        elif self._report.is_unelectable and self._server.name in request.servers:
            logger.warning("an operator chose to give up the store, in which no member can be elected")
            self._report.abandoned_cluster_id = read_cluster_id(self._process.data_directory)

    def _adopt_members(self, spec_generation: int, servers: list[ServerSpec]) -> None:
        if spec_generation > self._report.spec_generation or not self._report.member_servers:
            self._report.spec_generation, self._report.member_servers = spec_generation, servers

    def _inspect_disk(self) -> None:
        report = self._report
        if self._is_abandoned():
            self._discard_data()
            self._failure_count = 0
        report.is_unelectable = False
        report.state, report.nonce = MemberState.WAITING, secrets.token_hex(8)
        report.has_stalled_peer_connection = False
        report.cluster_id = read_cluster_id(self._process.data_directory)
        report.position = read_log_position(self._process.data_directory)
        report.is_verified &= self._process.is_data_directory_pinned() and report.position.index >= self._commit_index
        report.is_failing = self._failure_count >= FAILING_EXIT_COUNT
        report.is_damaged = report.is_failing and has_corrupt_record(self._process.data_directory)

    def _is_abandoned(self) -> bool:
        cluster_id = self._report.abandoned_cluster_id
        return cluster_id is not None and cluster_id == read_cluster_id(self._process.data_directory)

    async def _wait_with_reason(self, reason: str) -> None:
        if reason != self._report.reason:
            logger.info("%s", reason)
        self._report.reason = reason
        await asyncio.sleep(POLL_INTERVAL_S)

    def _measure_wait(self, blocker: object) -> float:
        """Return for how many seconds consecutive calls have named `blocker`."""
        if blocker != self._blocker:
            self._blocker, self._blocker_time = blocker, self._loop.time()
        return self._loop.time() - self._blocker_time

    async def _fetch_other_reports(self) -> list[MemberReport]:
        servers = [server for server in self._report.member_servers if server.name != self._server.name]
        reports = await fetch_member_reports(self._peers, servers, sender=self._report)
        for report in reports:
            self._adopt_members(report.spec_generation, report.member_servers)
            if report.abandoned_cluster_id and report.abandoned_cluster_id == self._report.cluster_id:
                self._report.abandoned_cluster_id = report.abandoned_cluster_id
        return [report for report in reports if report.server in self._get_declared_peer_urls()]

    def _get_declared_peer_urls(self) -> dict[str, str]:
        return {server.name: get_peer_url(server) for server in self._report.member_servers}

    async def _read_declared_members(self) -> None:
        """The read is linearizable, so it also proves that there is a quorum. It returns the spec only if changed."""
        request = {"key": SPEC.build_key().encode(), "min_mod_revision": self._spec_revision + 1}
        for key_value in (await self._store.call("KV/Range", request, RangeResponse)).kvs:
            spec = SPEC.decode(key_value.value)
            self._spec_revision = key_value.mod_revision
            self._adopt_members(spec.generation, list_member_servers(spec))

    async def _remove_undeclared_members(self) -> None:
        """A member is removed only once it has stopped, so a removal never reduces the working voters."""
        members = await list_members(self._store)
        # In the opposite order, a member that was declared and added between the two reads would be removed.
        await self._read_declared_members()
        declared_urls = set(self._get_declared_peer_urls().values())
        for member in members:
            if declared_urls.isdisjoint(member.peer_urls) and not await is_member_working(self._store, member):
                logger.info("removing the member at %s, which the configuration does not declare", member.peer_urls)
                await change_membership(self._store, "remove", {"ID": int(member.id)})

    async def _defragment_and_restart(self, tool: str) -> None:
        """A rejoin would copy the leader's fragmented database. A verified disk is not older, so it may vote again."""
        if self._report.is_verified:
            self._report.reason = "defragmenting the database"
            await self._process.defragment_data(tool)
            self._inspect_disk()
        if self._report.is_verified:
            await self._run_etcd(MemberState.STARTING, self._get_declared_peer_urls())

    async def _join_as_learner(self) -> None:
        await self._read_declared_members()
        if self._server.name not in self._get_declared_peer_urls():
            return await self._wait_with_reason(NOT_DECLARED_REASON)
        members = await list_members(self._store)
        own_member = find_member(members, self._server)
        if learner := next((member for member in members if member.is_learner and member is not own_member), None):
            return await self._wait_for_learner(learner)
        if own_member:
            # etcd applies nothing after a removal until its writes to the removed member have ended.
            reports = await self._fetch_other_reports()
            are_dropped = are_old_connections_dropped(reports, members, self._list_other_working_servers())
            if not are_dropped and self._measure_wait(own_member.id) < STALLED_CONNECTION_TIMEOUT_S:
                return await self._wait_with_reason(
                    "waiting until the other members have dropped their old connections"
                )
            await change_membership(self._store, "remove", {"ID": int(own_member.id)})
        self._discard_data()
        request = {"peerURLs": [get_peer_url(self._server)], "isLearner": True}
        members = await change_membership(self._store, "add", request)
        return await self._run_etcd(MemberState.LEARNER, self._build_peer_urls(member.peer_urls for member in members))

    def _list_other_working_servers(self) -> list[str]:
        return [server for server in self._store.monitor.get_statuses() if server != self._server.name]

    async def _wait_for_learner(self, learner: EtcdMember) -> None:
        servers = [server for server in self._report.member_servers if get_peer_url(server) in learner.peer_urls]
        is_running = any(
            report.state is not MemberState.WAITING for report in await fetch_member_reports(self._peers, servers)
        )
        if self._measure_wait((learner.id, is_running)) > ABSENT_LEARNER_TIMEOUT_S and not is_running:
            await change_membership(self._store, "remove", {"ID": int(learner.id)})
        await self._wait_with_reason(f"waiting for the learner at {learner.peer_urls[0]} to catch up")

    async def _try_cold_start(self) -> None:
        others = await self._fetch_other_reports()
        peer_urls = self._get_declared_peer_urls()
        if self._server.name not in peer_urls:
            return await self._wait_with_reason(NOT_DECLARED_REASON)
        self._store.monitor.add_members({server.name: get_client_url(server) for server in self._report.member_servers})
        if self._is_abandoned():
            return self._inspect_disk()
        abandoned_ids = {report.abandoned_cluster_id for report in (self._report, *others)} - {None}
        if any(report.cluster_id in abandoned_ids for report in others):
            return await self._wait_with_reason("waiting for the other members to discard the abandoned store")
        # A newly started member restarts the election's timeout. A report that is merely late does not.
        self._running_nonces |= {report.server: report.nonce for report in others if is_voting(report)}
        has_leader = any(report.has_leader for report in others)
        is_stalled = self._measure_wait((dict(self._running_nonces), has_leader)) > ELECTION_STALL_TIMEOUT_S
        is_stalled = is_stalled and await lacks_running_voters(
            self._store, [peer_urls[report.server] for report in others if is_voting(report)]
        )
        decision = decide_start(self._report, others, peer_urls, self._skipped_servers, is_stalled)
        self._report.sees_membership_conflict &= isinstance(decision, StartEmpty)
        if not isinstance(decision, Bootstrap):
            self._report.awaited_servers = []
        match decision:
            case Wait(reason):
                await self._wait_with_reason(reason)
            case Bootstrap(nonces):
                is_founded = any(report.bootstrap_nonces == nonces for report in others)
                if not is_founded and not await self._confirm_members():
                    return await self._wait_with_reason(
                        "waiting for a majority of the servers without etcd to confirm the members; "
                        f"no answer from {format_names(self._report.awaited_servers)}"
                    )
                self._report.bootstrap_nonces = nonces
                self._discard_data()
                await self._run_etcd(
                    MemberState.STARTING, peer_urls, hashlib.sha256("".join(nonces).encode()).hexdigest()
                )
            case StartFromDisk():
                await self._run_etcd(MemberState.STARTING, peer_urls)
            case StartEmpty(source_server):
                await self._try_empty_start(source_server, others, peer_urls)
        return None

    async def _try_empty_start(
        self, source_server: str, others: list[MemberReport], peer_urls: Mapping[str, str]
    ) -> None:
        """etcd takes its member ID from any running member, and exits if that ID has since been removed."""
        ids_by_server = {
            report.server: await fetch_member_ids(self._store, peer_urls[report.server])
            for report in others
            if report.state is not MemberState.WAITING
        }
        member_ids = ids_by_server[source_server]
        self._report.sees_membership_conflict = any(ids != member_ids for ids in ids_by_server.values())
        if self._report.sees_membership_conflict:
            return await self._wait_with_reason(f"waiting for {', '.join(ids_by_server)} to agree on the member IDs")
        if not any(get_peer_url(self._server) in urls for urls in member_ids.values()):
            # This member was removed for a rejoin. The quorum that can add it again needs another member's vote.
            self._report.is_deferred = True
            return await self._wait_with_reason(f"waiting for {source_server} to admit new members")
        await self._check_version(peer_urls[source_server])
        logger.warning("a majority of the etcd disks is lost; recovering from the one on %s", source_server)
        self._discard_data()
        return await self._run_etcd(MemberState.STARTING, self._build_peer_urls(member_ids.values()))

    def _discard_data(self) -> None:
        self._process.discard_data()
        self._report.cluster_id, self._report.position, self._report.is_verified = None, RaftPosition(), False

    def _build_peer_urls(self, urls_per_member: Iterable[list[str]]) -> dict[str, str]:
        """etcd matches the other members by URL, so their names need only be distinct."""
        own_url = get_peer_url(self._server)
        urls = [url for member_urls in urls_per_member for url in member_urls if url != own_url]
        return {self._server.name: own_url} | {
            f"{self._server.name}-peer-{index}": url for index, url in enumerate(urls)
        }

    async def _run_etcd(
        self, state: MemberState, peer_urls: Mapping[str, str], bootstrap_token: str | None = None
    ) -> None:
        """Return when etcd has exited, or has to rejoin."""
        logger.info("starting etcd in state=%s at %s", state, self._report.position)
        self._report.state, self._report.reason, self._report.awaited_servers = state, "", []
        self._report.sees_membership_conflict = self._report.is_deferred = False
        self._skipped_servers, self._blocker, self._spec_revision = [], None, 0
        async with self._process.start_etcd(peer_urls, bootstrap_token) as process:
            tasks = [
                asyncio.create_task(process.wait()),
                asyncio.create_task(self._supervise_member()),
                asyncio.create_task(self._monitor_disk()),
                asyncio.create_task(self._wait_until_learner_is_leaderless()),
                asyncio.create_task(self._wait_until_outdated()),
                asyncio.create_task(self._wait_until_abandoned()),
            ]
            try:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                done.pop().result()
            except asyncio.CancelledError:
                if self._store.get_leader_server() == self._server.name:
                    with suppress(StoreUnavailableError):
                        await self._store.transfer_leadership([self._server.name], TRANSFER_TIMEOUT_S)
                raise
            finally:
                for task in tasks:
                    task.cancel()
        logger.warning("etcd exited with status=%s in state=%s", process.returncode, self._report.state)
        if process.returncode is not None and process.returncode >= 0:
            self._failure_count += 1
            self._report.reason = (
                f"etcd exited with code {process.returncode}; see `runctl logs {self._context.node.name}`"
            )
        self._inspect_disk()
        # The executable may have been replaced while etcd ran.
        await asyncio.to_thread(self._process.resolve_binary)
        await asyncio.sleep(min(POLL_INTERVAL_S * self._failure_count**2, MAX_RESTART_DELAY_S))

    async def _supervise_member(self) -> None:
        """Return if the data is replaced, damaged or due for defragmentation, or the quorum is another cluster's."""
        while not self._is_superseded():
            try:
                if self._report.state is not MemberState.VOTER:
                    await self._complete_start()
                elif status := self._store.monitor.get_statuses().get(self._server.name):
                    self._commit_index = status.raft_index
                    await self._read_declared_members()
                    await self._maintenance.run_once(len(self._report.member_servers))
                    if self._maintenance.requested_offline_tool:
                        return
                    if status.is_leader:
                        await self._remove_undeclared_members()
                    if await self._scrub.prepare_rejoin(self._report.member_servers):
                        return
            except STORE_ERRORS as error:
                logger.debug("will retry: %s", error)
            await asyncio.sleep(MAINTENANCE_INTERVAL_S if self._report.state is MemberState.VOTER else POLL_INTERVAL_S)

    async def _wait_until_learner_is_leaderless(self) -> None:
        """A learner never campaigns, so it keeps reporting a dead leader, for which every restarted voter would wait.

        Once it has stopped, it keeps its disk and takes part in the cold start, as after a blackout.
        """
        leader_time = self._loop.time()
        while self._loop.time() - leader_time < LEADERLESS_LEARNER_TIMEOUT_S:
            await asyncio.sleep(PROBE_INTERVAL_S)
            status = self._store.monitor.get_statuses().get(self._server.name)
            if self._store.monitor.route or not (status and status.is_learner):
                leader_time = self._loop.time()
        logger.warning("stopping the learner: no voter has had a leader for %.0f s", LEADERLESS_LEARNER_TIMEOUT_S)

    async def _wait_until_outdated(self) -> None:
        """Return when this member's outdated member IDs keep another member from starting without data."""
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            with suppress(RpcError, OSError):
                if not self._store.monitor.route and await self._has_outdated_member_ids():
                    # A member without log entries restarts empty, and then has the IDs of the longer log.
                    self._report.is_deferred = self._report.position.index > 0
                    return

    async def _wait_until_abandoned(self) -> None:
        """Report if this member cannot be elected. A log that is still being replayed shows that only briefly."""
        report, electable_time = self._report, self._loop.time()
        while not self._is_abandoned():
            await asyncio.sleep(PROBE_INTERVAL_S)
            if self._store.monitor.route or await self._may_be_elected():
                electable_time = self._loop.time()
                if report.is_unelectable:
                    report.is_unelectable, report.reason = False, ""
            elif self._loop.time() - electable_time > ELECTION_STALL_TIMEOUT_S:
                if not report.is_unelectable:
                    report.position = await asyncio.to_thread(read_log_position, self._process.data_directory)
                report.is_unelectable = True
                reports = [report, *await self._fetch_other_reports()]
                holders = list_unelectable_holders(reports) if len(reports) == len(report.member_servers) else []
                report.reason = UNELECTABLE_REASON.format(" ".join(holders)) if holders else ""

    async def _may_be_elected(self) -> bool:
        # A member that started without data lists itself as a voter, but does not campaign until it has a log.
        has_started_empty = self._report.state is MemberState.STARTING and not self._report.position.index
        directory = self._process.data_directory
        try:
            if has_started_empty and not (await asyncio.to_thread(read_log_position, directory)).index:
                return False
            members = await self._store.rpc.list_peer_members(get_peer_url(self._server), DEFAULT_TIMEOUT_S)
            own_id = read_member_id(directory)
        except (RpcError, OSError):
            return True
        voters, declared_urls = [member for member in members if not member.is_learner], self._get_declared_peer_urls()
        # An old disk can list voters that have since been replaced, and no supervisor starts those again.
        declared_count = sum(member.peer_urls[0] in declared_urls.values() for member in voters)
        return any(member.id == own_id for member in voters) and declared_count >= compute_quorum(len(voters))

    async def _has_outdated_member_ids(self) -> bool:
        others = await self._fetch_other_reports()
        peer_urls = self._get_declared_peer_urls()
        has_conflict = any(report.sees_membership_conflict for report in others)
        # A failing member compares its log with this one's too.
        is_position_needed = has_conflict or any(report.is_failing for report in others)
        if any(report.has_leader for report in others) or not is_position_needed:
            return False
        self._report.position = await asyncio.to_thread(read_log_position, self._process.data_directory)
        preferred = find_preferred_member(self._report, others)
        if preferred is None or not has_conflict:
            return False
        own_ids = await fetch_member_ids(self._store, get_peer_url(self._server))
        if own_ids == await fetch_member_ids(self._store, peer_urls[preferred.server]):
            return False
        logger.warning("stopping etcd at %s: %s has other member IDs", self._report.position, preferred.server)
        return True

    async def _monitor_disk(self) -> None:
        """etcd keeps a leader whose disk is slow, although every commit then waits for that disk."""
        previous_latency_s = 0.0
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            latency_s = await asyncio.to_thread(self._process.measure_sync_latency)
            self._report.sync_latency_s, previous_latency_s = min(latency_s, previous_latency_s), latency_s
            if (
                self._report.sync_latency_s > SLOW_SYNC_LATENCY_S
                and self._store.get_leader_server() == self._server.name
            ):
                max_latency_s = self._report.sync_latency_s / SLOW_DISK_RATIO
                faster_servers = {
                    report.server
                    for report in await self._fetch_other_reports()
                    if report.sync_latency_s < max_latency_s
                }
                if faster_servers:
                    with suppress(StoreUnavailableError):
                        await self._store.transfer_leadership(self._get_declared_peer_urls().keys() - faster_servers)

    def _is_superseded(self) -> bool:
        if self._report.state is MemberState.VOTER and not self._process.is_data_directory_pinned():
            return True
        try:
            own_id = read_cluster_id(self._process.data_directory)
        except OSError:
            return False
        cluster_ids = {status.header.cluster_id for status in self._store.monitor.get_statuses().values()}
        return bool(own_id and cluster_ids and str(own_id) not in cluster_ids)

    async def _complete_start(self) -> None:
        """Become a voter once the member has applied all that the leader had committed before this call."""
        leader_status = await self._store.call("Maintenance/Status", {}, StatusResponse)
        url = get_client_url(self._server)
        # The delay lets a learner pass the test while writes go on.
        await asyncio.sleep(POLL_INTERVAL_S)
        status = await self._store.rpc.call(url, "Maintenance/Status", {}, StatusResponse, DEFAULT_TIMEOUT_S)
        if status.raft_applied_index < leader_status.raft_index:
            return
        # With a stopped fourth voter, the quorum would be all three declared members.
        await self._remove_undeclared_members()
        if status.is_learner:
            await change_membership(self._store, "promote", {"ID": int(status.header.member_id)})
            # A member syncs its commit index only with the next entry. Until then it would restart as a learner.
            await self._store.commit(Transaction({}))
        logger.info("the member has caught up to index=%d and votes", status.raft_applied_index)
        self._process.pin_data_directory()
        self._report.state, self._report.is_verified = MemberState.VOTER, True
        self._report.is_failing = self._report.is_damaged = False
        self._failure_count, self._commit_index = 0, status.raft_index


async def run_member(context: NodeContext, settings: EtcdSettings) -> None:
    async with open_store(context) as store:
        supervisor = EtcdSupervisor(context, store, settings)
        agent_follower = asyncio.create_task(supervisor.follow_agents())
        try:
            await supervisor.run()
        finally:
            agent_follower.cancel()


async def run_daemon(context: NodeContext) -> None:
    await run_member(context, EtcdSettings())
