"""The runs by which an API server judges decisions: from etcd, or from the agents while etcd is unavailable.

A run saves the trigger streams for `ring_depth_s` after its stop or pause. So a decision that is accepted by a state
which is at most MAX_AGE_RING_FRACTION of that old still gets its record.
"""

import asyncio
import contextlib
import math

from runctl.api.errors import UnavailableError
from runctl.api_server.context import ApiContext
from runctl.api_server.store_guard import StoreGuard
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import ControlRecord
from runctl.model.identifiers import NodeKind
from runctl.model.spec import compute_quorum, select_spread_nodes
from runctl.node.held_alerts import call_agent, query_agents
from runctl.node.shared_fetch import SharedFetch
from runctl.protocol.membership import GetMarks, GetRunStateCache
from runctl.runs.tables import CONTROL

MAX_AGE_RING_FRACTION = 0.25
POLL_INTERVAL_S = 0.25
STORE_TIMEOUT_S = 0.25
# The longest that a request waits for a newer state.
REFRESH_TIMEOUT_S = 0.05
# A flood of refusals causes at most one read in this time.
MIN_FETCH_INTERVAL_S = 0.01
POLLED_AGENT_COUNT = 9


class RunStateSource:
    """Call `run` in a task."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._control = ControlRecord()
        self._confirmed_time = -math.inf
        self._fetch = SharedFetch(self._fetch_control, MIN_FETCH_INTERVAL_S)

    async def run(self) -> None:
        while True:
            if self._context.spec.trigger_types:
                await self._fetch.join_fetch()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def read_control(self, needs_refresh: bool = False) -> ControlRecord:
        """Raise UnavailableError if a run may have stopped long ago without this server's knowledge."""
        max_age_s = MAX_AGE_RING_FRACTION * self._context.spec.ring_depth_s
        if needs_refresh or self._get_age_s() > max_age_s:
            await asyncio.wait([self._fetch.request_fetch()], timeout=REFRESH_TIMEOUT_S)
        if self._get_age_s() > max_age_s:
            server = self._context.node_context.node.server.name
            raise UnavailableError(f"the API on {server} has the run state from neither etcd nor most agents")
        self._add_control(self._context.mirror.get_view(CONTROL).get())
        return self._control

    def _get_age_s(self) -> float:
        return asyncio.get_running_loop().time() - self._confirmed_time

    def _add_control(self, control: ControlRecord | None) -> None:
        if control and control.schedule_version >= self._control.schedule_version:
            self._control = control

    async def _fetch_control(self) -> None:
        request_time = asyncio.get_running_loop().time()
        if await self._read_store() or await self._query_agents():
            self._confirmed_time = request_time

    async def _read_store(self) -> bool:
        """Return whether etcd has answered, and is known not to be older than the cluster."""
        context = self._context
        with contextlib.suppress(StoreUnavailableError):
            self._add_control((await context.read_record(CONTROL, timeout_s=STORE_TIMEOUT_S))[0])
            return context.get_service(StoreGuard).get_verified_count() is not None
        return False

    async def _query_agents(self) -> bool:
        """Return whether most of a sample of the agents have answered, and none has a newer state than this server."""
        context = self._context
        agents = (agent for agent in context.spec.list_nodes(NodeKind.AGENT) if agent.server.slot_capacity)
        sample = select_spread_nodes(agents, context.node_context.node.name, POLLED_AGENT_COUNT)
        replies = await query_agents(context.peers, [agent.address for agent in sample], GetMarks())
        if len(replies) < compute_quorum(len(sample)):
            return False
        versions = {address: reply.marks.schedule_version for address, reply in replies.items()}
        newest_address = max(versions, key=versions.__getitem__)
        if versions[newest_address] > self._control.schedule_version:
            report = await call_agent(context.peers, newest_address, GetRunStateCache())
            self._add_control(report.cache.control if report else None)
        return versions[newest_address] <= self._control.schedule_version
