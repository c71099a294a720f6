"""The `Store` that daemons use: etcd, with failover between members."""

import asyncio
import itertools
import logging
import secrets
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Sequence
from contextlib import aclosing, asynccontextmanager, closing, suppress
from pathlib import Path

from runctl.etcd.addresses import get_client_url, list_member_servers
from runctl.etcd.discovery import follow_declared_members
from runctl.etcd.format import FORMAT, FORMAT_VERSION
from runctl.etcd.monitor import SPARE_PROBE_INTERVAL_S, EtcdMonitor, Route
from runctl.etcd.requests import (
    DESCENDING_SORT_ORDER,
    RECEIPT_PREFIX,
    MessageFields,
    Receipt,
    build_commit_request,
    build_reads,
    find_damaged_key,
    is_damaged,
    parse_entry,
    parse_reads,
)
from runctl.etcd.rpc import (
    MembersResponse,
    RangeResponse,
    Response,
    ResponseT,
    RpcClient,
    RpcError,
    TxnResponse,
    WatchResponse,
)
from runctl.etcd.store import (
    DEFAULT_TIMEOUT_S,
    Entry,
    KeyRange,
    Outcome,
    RangeChanges,
    Snapshot,
    StoreUnavailableError,
    Transaction,
    TransactionResult,
    validate_transaction,
)
from runctl.model.formats import check_format_version
from runctl.model.spec import ClusterSpec
from runctl.model.timing import MIN_HEARTBEAT_INTERVAL_S, derive_timing
from runctl.node.context import NodeContext

logger = logging.getLogger(__name__)

# A request that is unanswered for this long makes the monitor probe fast.
LATE_REQUEST_TIMEOUT_S = 0.04
# Reads are frequent, so treating them as late too soon adds the load that makes them late.
LATE_READ_TIMEOUT_S = 0.2
# The time for which a read path that has hung is avoided.
READ_PATH_RETRY_INTERVAL_S = 5.0
# A request is resent on an unchanged route after this long, in case its connection is dead. The interval doubles.
RESEND_INTERVAL_S = 1.0
# The delay after an attempt has failed. It doubles up to MAX_RETRY_DELAY_S.
RETRY_DELAY_S = 0.01
MAX_RETRY_DELAY_S = 0.2
PAGE_KEY_COUNT = 2000
# An idle watch is reopened after this long, in case its connection is dead while its member answers probes.
WATCH_IDLE_TIMEOUT_S = 10.0
TRANSFER_TIMEOUT_S = 1.0
# A write in either branch sends a transaction through the Raft log.
UNREACHED_WRITE = {"request_delete_range": {"key": RECEIPT_PREFIX.encode()}}


class DamagedValueError(RpcError):
    """A value in a member's response fails its checksum."""


class EtcdStore:
    def __init__(self, rpc: RpcClient, monitor: EtcdMonitor, late_timeout_s: float = LATE_REQUEST_TIMEOUT_S) -> None:
        self._late_timeout_s = late_timeout_s
        self.rpc = rpc
        self.monitor = monitor
        self._idle_receipts: list[Receipt] = []
        self._is_format_checked = False
        self._read_path_retry_time = 0.0
        self._logged_damage: set[tuple[str, bytes]] = set()

    async def get_keys(self, keys: Sequence[str], timeout_s: float = DEFAULT_TIMEOUT_S) -> Snapshot:
        all_keys = [FORMAT.build_key(), *keys]
        entries: list[Entry] = []
        revision = 0
        while page := all_keys[len(entries) : len(entries) + PAGE_KEY_COUNT]:
            response = await self._read_linearizably(build_reads(page, revision), timeout_s)
            entries += parse_reads(page, response)
            revision = revision or response.header.revision
        if entries[0].value is not None:
            check_format_version(FORMAT.decode(entries[0].value), FORMAT_VERSION, "the store")
        self._is_format_checked = True
        return Snapshot(entries[1:], revision)

    async def get_range(
        self,
        start_key: str,
        end_key: str,
        *,
        limit: int = 0,
        descending: bool = False,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Snapshot:
        """`timeout_s` applies to each page."""
        revision = (await self.get_keys([], timeout_s)).revision
        return await self._read_range(KeyRange(start_key, end_key), revision, timeout_s, limit, descending)

    async def get_ranges(self, key_ranges: Sequence[KeyRange], timeout_s: float = DEFAULT_TIMEOUT_S) -> Snapshot:
        revision = (await self.get_keys([], timeout_s)).revision
        entries = []
        for key_range in key_ranges:
            entries += (await self._read_range(key_range, revision, timeout_s)).entries
        return Snapshot(entries, revision)

    async def get_changes(
        self, key_range: KeyRange, after_revision: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> RangeChanges:
        revision = (await self.get_keys([], timeout_s)).revision
        request: MessageFields = {"key": key_range.start_key.encode(), "range_end": key_range.end_key.encode()}
        request |= {"revision": revision, "serializable": True}
        request |= {"min_mod_revision": after_revision + 1, "limit": PAGE_KEY_COUNT}
        response = await self.call("KV/Range", request, RangeResponse, timeout_s)
        return RangeChanges(None if response.more else list(map(parse_entry, response.kvs)), response.count, revision)

    async def _read_range(
        self, key_range: KeyRange, revision: int, timeout_s: float, limit: int = 0, descending: bool = False
    ) -> Snapshot:
        start_key, end_key = key_range
        # etcd loads the whole range for each descending page, so an unlimited listing is reversed here instead.
        is_reversed = descending and not limit
        request: MessageFields = {"key": start_key.encode(), "range_end": end_key.encode()}
        request |= {"revision": revision, "serializable": True}
        if descending and limit:
            request["sort_order"] = DESCENDING_SORT_ORDER
        entries: list[Entry] = []
        while True:
            request["limit"] = min(PAGE_KEY_COUNT, limit - len(entries)) if limit else PAGE_KEY_COUNT
            response = await self.call("KV/Range", request, RangeResponse, timeout_s)
            entries += map(parse_entry, response.kvs)
            if not response.more or len(entries) == limit:
                return Snapshot(entries[::-1] if is_reversed else entries, revision)
            last_key = response.kvs[-1].key
            request |= {"range_end": last_key} if "sort_order" in request else {"key": last_key + b"\0"}

    async def commit(self, transaction: Transaction, timeout_s: float = DEFAULT_TIMEOUT_S) -> TransactionResult:
        validate_transaction(transaction)
        receipt = self._idle_receipts.pop() if self._idle_receipts else Receipt(RECEIPT_PREFIX + secrets.token_hex(8))
        receipt.sequence += 1
        try:
            async with asyncio.timeout(timeout_s):
                await self._check_format(timeout_s)
                return await self._decide_commit(transaction, receipt, timeout_s)
        except (TimeoutError, StoreUnavailableError):
            return TransactionResult(Outcome.UNKNOWN, 0)
        finally:
            self._idle_receipts.append(receipt)

    async def watch_range(self, key_range: KeyRange, after_revision: int) -> AsyncIterator[Snapshot]:
        monitor = self.monitor
        discontinuity_count = monitor.discontinuity_count
        request: MessageFields = {"key": key_range.start_key.encode(), "range_end": key_range.end_key.encode()}
        while True:
            await monitor.changed.wait_until(lambda: monitor.route)
            if monitor.discontinuity_count != discontinuity_count:
                raise StoreUnavailableError("the store was unreachable, and its history may have been replaced")
            # The watch starts one revision early: at exactly the compacted revision, etcd would omit deletions.
            request["start_revision"] = max(after_revision, 1)
            async with aclosing(self._watch_route(request)) as responses:
                async for response in responses:
                    if response.canceled or response.compact_revision:
                        raise StoreUnavailableError(f"the history after revision {after_revision} is compacted")
                    events = [event for event in response.events if event.kv.mod_revision > after_revision]
                    if any(not event.is_deletion and is_damaged(event.kv) for event in events):
                        raise StoreUnavailableError(f"the history after revision {after_revision} has a damaged value")
                    if entries := [parse_entry(event.kv, is_deleted=event.is_deletion) for event in events]:
                        after_revision = entries[-1].revision
                        yield Snapshot(entries, after_revision)

    def get_leader_server(self) -> str | None:
        leader = self.monitor.get_leader()
        return leader.server if leader else None

    def list_voting_servers(self) -> list[str]:
        return sorted(server for server, status in self.monitor.get_statuses().items() if not status.is_learner)

    async def probe_members(self) -> None:
        await self.monitor.probe_members()

    async def count_voters(self) -> int:
        response = await self.call("Cluster/MemberList", {}, MembersResponse)
        return sum(not member.is_learner for member in response.members)

    def count_discontinuities(self) -> int:
        return self.monitor.discontinuity_count + (not self.monitor.is_continuous())

    def list_receipt_keys(self) -> list[str]:
        return [receipt.key for receipt in self._idle_receipts]

    async def transfer_leadership(
        self, excluded_servers: Collection[str], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        with suppress(TimeoutError), self.monitor.probe_fast():
            async with asyncio.timeout(timeout_s):
                while (leader := self.monitor.get_leader()) is None or leader.server in excluded_servers:
                    statuses = self.monitor.get_statuses()
                    targets = [statuses[name] for name in self.list_voting_servers() if name not in excluded_servers]
                    if leader and targets:
                        target = max(targets, key=lambda status: status.raft_applied_index)
                        url, request = leader.url, {"targetID": int(target.header.member_id)}
                        with suppress(RpcError):
                            await self.rpc.call(url, "Maintenance/MoveLeader", request, Response, TRANSFER_TIMEOUT_S)
                    await asyncio.sleep(LATE_REQUEST_TIMEOUT_S)
                return
        raise StoreUnavailableError(
            f"no etcd member outside {', '.join(sorted(excluded_servers))} became leader within {timeout_s:.3g} s"
        )

    async def call(
        self, method: str, request: MessageFields, response_type: type[ResponseT], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> ResponseT:
        """Return the first intact answer to an idempotent `request`, which is sent once on each new route."""
        answer: asyncio.Future[ResponseT] = asyncio.get_running_loop().create_future()
        tasks: list[asyncio.Task[None]] = []
        errors: list[str] = []
        late_timeout_s = self._late_timeout_s if "compare" in request else LATE_READ_TIMEOUT_S

        async def send_until_answered(route: Route) -> None:
            for failure_count in itertools.count():
                try:
                    response = await self._fetch_intact_response(route.url, method, request, response_type)
                except RpcError as error:
                    errors.append(str(error))
                    await asyncio.sleep(min(RETRY_DELAY_S * 2 ** min(failure_count, 10), MAX_RETRY_DELAY_S))
                    await self.monitor.changed.wait_until(lambda: self.monitor.route == route)
                else:
                    if not answer.done():
                        answer.set_result(response)
                    return

        async def follow_routes() -> None:
            used_routes: set[Route | None] = {None}
            interval_s = RESEND_INTERVAL_S + 2 * self.monitor.loop_delay_s
            while True:
                if not await self.monitor.changed.wait_until(lambda: self.monitor.route not in used_routes, interval_s):
                    interval_s *= 2
                if route := self.monitor.route:
                    used_routes.add(route)
                    tasks.append(asyncio.create_task(send_until_answered(route)))

        tasks.append(asyncio.create_task(follow_routes()))
        try:
            await asyncio.wait([answer], timeout=min(late_timeout_s, timeout_s))
            if not answer.done():
                with self.monitor.probe_fast():
                    await asyncio.wait([answer], timeout=timeout_s - late_timeout_s)
        finally:
            for task in tasks:
                task.cancel()
            # A cancelled task's traceback refers to this list, and the cycle would keep the response in memory.
            tasks.clear()
        if answer.done():
            return answer.result()
        if self.monitor.route is None:
            raise StoreUnavailableError(f"etcd has no reachable quorum ({self.monitor.last_error})")
        raise StoreUnavailableError(errors[-1] if errors else f"etcd did not answer within {timeout_s:.3g} s")

    async def _fetch_intact_response(
        self, url: str, method: str, request: MessageFields, response_type: type[ResponseT]
    ) -> ResponseT:
        """Call the member at `url`, and if its response has a damaged value, all other voters. Raise RpcError."""

        async def call_member(member_url: str) -> ResponseT:
            response = await self.rpc.call(member_url, method, request, response_type, None)
            if (key := find_damaged_key(response)) is None:
                return response
            error = DamagedValueError(f"the etcd member at {member_url} has a damaged value of key={key!r}")
            if (member_url, key) not in self._logged_damage:
                self._logged_damage.add((member_url, key))
                logger.error("%s", error)
            raise error

        try:
            return await call_member(url)
        except DamagedValueError:
            tasks = [
                asyncio.create_task(call_member(other)) for other in self.monitor.list_voter_urls() if other != url
            ]
            try:
                for next_response in asyncio.as_completed(tasks):
                    with suppress(RpcError):
                        return await next_response
            finally:
                # This also marks the exception of a finished task as retrieved.
                for task in tasks:
                    task.cancel()
            raise

    async def _read_linearizably(self, reads: list[MessageFields], timeout_s: float) -> TxnResponse:
        """Use etcd's read path, which needs no sync, only while it answers at once.

        In 3.4 it can hang for 5 s after an election, and its own retry after 0.5 s can return stale data.
        """
        loop = asyncio.get_running_loop()
        if loop.time() >= self._read_path_retry_time:
            deadline = loop.time() + LATE_READ_TIMEOUT_S
            with suppress(StoreUnavailableError, TimeoutError):
                async with asyncio.timeout_at(deadline):
                    response = await self.call("KV/Txn", {"success": reads}, TxnResponse, timeout_s)
                # After a pause of this process, a late response can be handled before the timer.
                if loop.time() < deadline:
                    return response
            self._read_path_retry_time = loop.time() + READ_PATH_RETRY_INTERVAL_S
        return await self.call("KV/Txn", {"success": reads, "failure": [UNREACHED_WRITE]}, TxnResponse, timeout_s)

    async def _check_format(self, timeout_s: float) -> None:
        if not self._is_format_checked:
            await self.get_keys([], timeout_s)

    async def _decide_commit(self, transaction: Transaction, receipt: Receipt, timeout_s: float) -> TransactionResult:
        while True:
            response = await self.call("KV/Txn", build_commit_request(transaction, receipt), TxnResponse, timeout_s)
            if guarded := response.responses[0].response_txn:
                receipt.revision = response.header.revision
                if guarded.succeeded:
                    return TransactionResult(Outcome.APPLIED, receipt.revision)
                return TransactionResult(Outcome.REFUSED, receipt.revision, parse_reads(transaction.compares, guarded))
            [(_, recorded_outcome, receipt.revision)] = parse_reads([receipt.key], response)
            if recorded_outcome == receipt.encode_outcome(Outcome.APPLIED):
                return TransactionResult(Outcome.APPLIED, receipt.revision)
            if recorded_outcome == receipt.encode_outcome(Outcome.REFUSED):
                current, revision = await self.get_keys(list(transaction.compares), timeout_s)
                return TransactionResult(Outcome.REFUSED, revision, current)
            # An earlier commit with an unknown outcome changed the receipt, or it expired. No copy so far can apply.

    async def _watch_route(self, request: MessageFields) -> AsyncGenerator[WatchResponse]:
        """Yield the responses of the current route's member, until the stream fails or the monitor leaves it."""
        monitor = self.monitor
        route, discontinuity_count = monitor.route, monitor.discontinuity_count
        assert route
        responses: asyncio.Queue[WatchResponse | None] = asyncio.Queue(maxsize=1)

        async def read_stream() -> None:
            with suppress(RpcError):
                async with aclosing(self.rpc.watch(route.url, request, WATCH_IDLE_TIMEOUT_S)) as stream:
                    async for response in stream:
                        await responses.put(response)
            with monitor.probe_fast():
                await asyncio.sleep(RETRY_DELAY_S)
            await responses.put(None)

        async def detect_route_change() -> None:
            await monitor.changed.wait_until(
                lambda: (monitor.route, monitor.discontinuity_count) != (route, discontinuity_count)
            )
            await responses.put(None)

        tasks = [asyncio.create_task(read_stream()), asyncio.create_task(detect_route_change())]
        try:
            while response := await responses.get():
                yield response
        finally:
            for task in tasks:
                task.cancel()


@asynccontextmanager
async def open_store(
    context: NodeContext, spare_probe_interval_s: float = SPARE_PROBE_INTERVAL_S
) -> AsyncIterator[EtcdStore]:
    async with connect_store(context.spec, context.credentials_directory, spare_probe_interval_s) as store:
        task = asyncio.create_task(follow_declared_members(context, store.monitor))
        try:
            yield store
        finally:
            task.cancel()
            await asyncio.wait([task])


@asynccontextmanager
async def connect_store(
    spec: ClusterSpec, credentials_directory: Path, spare_probe_interval_s: float = SPARE_PROBE_INTERVAL_S
) -> AsyncIterator[EtcdStore]:
    """Return at once, whether or not etcd is reachable."""
    urls = {server.name: get_client_url(server) for server in list_member_servers(spec)}
    # In a large cluster, a request is usually late because of the caller's own event loop.
    interval_s = derive_timing(spec).heartbeat_interval_s
    late_timeout_s = LATE_REQUEST_TIMEOUT_S * interval_s / MIN_HEARTBEAT_INTERVAL_S
    with closing(RpcClient(credentials_directory)) as rpc:
        monitor = EtcdMonitor(rpc, urls, spare_probe_interval_s, loop_delay_s=interval_s - MIN_HEARTBEAT_INTERVAL_S)
        task = asyncio.create_task(monitor.run())
        try:
            yield EtcdStore(rpc, monitor, late_timeout_s)
        finally:
            task.cancel()
            await asyncio.wait([task])
