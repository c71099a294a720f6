"""Fetches the applied spec from the agents, for a run controller whose own is older, such as that of its bundle."""

import asyncio
import logging
from collections.abc import Callable

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.node.signals import Signal
from runctl.node.spec_codec import pack_spec, unpack_spec
from runctl.protocol.membership import Register
from runctl.protocol.processes import GetCachedSpec, PackedSpec
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.recovery.run.spec_merge import order_specs
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError

logger = logging.getLogger(__name__)

QUERY_TIMEOUT_S = 2.0
# These agents are asked before all others, which then have no newer spec to send.
FIRST_SOURCE_COUNT = 3


class AgentSpecs:
    """Call `run` in a task."""

    def __init__(self, membership: Membership, on_newer_spec: Callable[[ClusterSpec], None]) -> None:
        self._membership = membership
        self._on_newer_spec = on_newer_spec
        self._fetched_spec = membership.cluster_spec
        # The latest spec of another history that has lost against a lower generation.
        self.displaced_spec: ClusterSpec | None = None
        # By node name: the generation with which an agent that is no member has registered, and its connection.
        self._unknown_agents: dict[str, tuple[int, Connection]] = {}
        self._agent_registered = Signal()

    def get_newest_spec(self) -> ClusterSpec:
        return max(self._membership.cluster_spec, self._fetched_spec, key=lambda spec: spec.generation)

    def add_spec(self, spec: ClusterSpec) -> None:
        newest = self.get_newest_spec()
        lower, higher = sorted((spec, newest), key=lambda candidate: candidate.generation)
        ordered = order_specs(lower, higher)
        if ordered is not higher:
            self.displaced_spec = higher
        if ordered.generation > newest.generation:
            self._fetched_spec = ordered
            self._on_newer_spec(ordered)

    def get_cached_spec(self, _: Connection, request: GetCachedSpec) -> PackedSpec:
        spec = self.get_newest_spec()
        return PackedSpec(pack_spec(spec) if spec.generation > request.known_generation else b"")

    def accept_unknown_agent(self, connection: Connection, registration: Register) -> bool:
        """Return whether a newer spec may list the sender. If so, `run` asks it for that and closes `connection`."""
        name, generation = registration.node, registration.marks.spec_generation
        is_unknown_agent = name.startswith(f"{NodeKind.AGENT}-") and name not in self._membership.members
        if not is_unknown_agent or name in self._unknown_agents or generation <= self.get_newest_spec().generation:
            return False
        self._unknown_agents[name] = generation, connection
        self._agent_registered.notify()
        return True

    async def run(self) -> None:
        while True:
            await self._agent_registered.wait()
            for name, (generation, connection) in list(self._unknown_agents.items()):
                if generation > self.get_newest_spec().generation:
                    await self._fetch_spec(connection)
                del self._unknown_agents[name]
                connection.close(f"node={name} is not in the spec")

    async def fetch_newest_spec(self, seen_generation: int) -> set[str]:
        """Ask all agents. If `seen_generation` is still missing, return the servers of those that did not answer."""
        agents = self._membership.list_members(NodeKind.AGENT)
        reachable = [agent for agent in agents if agent.is_reachable]
        reachable.sort(key=lambda agent: -agent.marks.spec_generation)
        answered_names = set()

        async def ask_agent(agent: Member) -> None:
            if agent.connection and await self._fetch_spec(agent.connection):
                answered_names.add(agent.node.name)

        for batch in (reachable[:FIRST_SOURCE_COUNT], reachable[FIRST_SOURCE_COUNT:]):
            await asyncio.gather(*map(ask_agent, batch))
        if self.get_newest_spec().generation >= seen_generation:
            return set()
        # A spec that was fetched meanwhile can list more agents.
        names = {agent.node.name for agent in self._membership.list_members(NodeKind.AGENT)} - answered_names
        return {name.removeprefix(f"{NodeKind.AGENT}-") for name in (*names, *self._unknown_agents)}

    async def _fetch_spec(self, connection: Connection) -> bool:
        """Return whether the agent has answered."""
        try:
            reply = await connection.call(GetCachedSpec(self.get_newest_spec().generation), QUERY_TIMEOUT_S)
        except TransportError:
            return False
        if reply.data and (spec := unpack_spec(reply.data)).generation > self.get_newest_spec().generation:
            logger.info("an agent has provided generation=%d of the spec", spec.generation)
            self.add_spec(spec)
        return True
