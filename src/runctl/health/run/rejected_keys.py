"""Names the servers and front-ends that seem to be down only because they have other credentials."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from runctl.frontend.clock import DetectorClock
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import NodeSpec
from runctl.process_control.agents import AgentTable
from runctl.protocol.credentials import CheckCredentials
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.transport.errors import AuthenticationError, TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

CHECK_INTERVAL_S = 2.0
MAX_AGENTS_PER_CHECK = 8
# A finding lasts this long unless it is repeated. Agents take turns, and in a rotation only some have the new key.
FINDING_LIFETIME_S = 30.0


@dataclass(eq=False)
class RejectedKeyMonitor:
    _membership: Membership
    _agents: AgentTable
    _cells: CellMonitor
    _clock: DetectorClock
    _network: Network

    def __post_init__(self) -> None:
        self._peers = PeerPool(self._network)
        # When each last rejected a key.
        self._server_times: dict[str, float] = {}
        self._frontend_times: dict[str, float] = {}

    async def run(self) -> None:
        with contextlib.closing(self._peers):
            for check_index in itertools.count():
                await asyncio.sleep(CHECK_INTERVAL_S)
                await self._check_silent_peers(check_index)

    def list_conditions(self) -> Iterator[Condition]:
        for key, key_name, names, remedy in (
            ("cluster_key_rejected", "cluster", self._server_times, "stop and start them with their current bundles"),
            ("frontend_key_rejected", "front-end", self._frontend_times, "give them the current frontend.key"),
        ):
            if subjects := tuple(sorted(names)):
                cause = f"the {key_name} key or the protocol version is rejected by {format_names(subjects)}"
                yield Condition(key=key, health=Health.AT_RISK, cause=cause, remedy=remedy, subjects=subjects)

    async def _check_silent_peers(self, check_index: int) -> None:
        spec = self._membership.spec
        agents = spec.list_nodes(NodeKind.AGENT)
        silent_agents = [agent for agent in agents if not self._agents.is_reachable(agent.server.name)]
        summaries = self._cells.list_current_summaries().values()
        silent_frontends = self._clock.unreachable.union(*(summary.unreachable_frontends for summary in summaries))
        self._server_times = _keep_findings(self._server_times, {agent.server.name for agent in silent_agents})
        self._frontend_times = _keep_findings(self._frontend_times, set(map(str, silent_frontends)))
        selected = _select_agents(silent_agents, check_index)
        if silent_frontends:
            selected += _select_agents([agent for agent in agents if agent.server.slot_capacity], check_index)
        await asyncio.gather(*(self._ask_agent(agent, silent_frontends) for agent in selected))

    async def _ask_agent(self, agent: NodeSpec, silent_frontends: set[Address]) -> None:
        cabled = self._membership.spec.list_cabled_frontends(agent.server.name)
        request = CheckCredentials(sorted(silent_frontends.intersection(cabled)), uses_newest_key=False)
        now = asyncio.get_running_loop().time()
        try:
            report = await self._peers.call(agent.address, request, CHECK_INTERVAL_S)
        except AuthenticationError:
            self._server_times[agent.server.name] = now
        except TransportError:
            pass
        else:
            self._frontend_times |= {str(address): now for address in report.rejecting_frontends}


def _select_agents(agents: Sequence[NodeSpec], check_index: int) -> list[NodeSpec]:
    first_index = check_index * MAX_AGENTS_PER_CHECK
    return [agents[(first_index + offset) % len(agents)] for offset in range(min(len(agents), MAX_AGENTS_PER_CHECK))]


def _keep_findings(times: dict[str, float], silent_names: set[str]) -> dict[str, float]:
    min_time = asyncio.get_running_loop().time() - FINDING_LIFETIME_S
    return {name: time for name, time in times.items() if name in silent_names and time > min_time}
