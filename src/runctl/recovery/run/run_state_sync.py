"""Has an agent sync the run state before a transition finishes.

etcd and the run controllers often share servers, whose disks can go back together. If all power fails just then, only
the disk of another server shows the transition, and agents otherwise write theirs up to a second later.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from runctl.model.identifiers import NodeKind
from runctl.protocol.membership import SyncRunState
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.recovery.run.detector import SAVE_TIMEOUT_S, RunRollbackDetector
from runctl.transport.errors import TransportError

# The first answer suffices, so that one slow disk delays no transition.
ASKED_AGENT_COUNT = 3


def _select_agents(agents: Iterable[Member]) -> list[Member]:
    """Return the first of `agents` that are in distinct racks, on servers with neither etcd nor a controller."""
    agents_by_rack: dict[str, Member] = {}
    for agent in agents:
        if {NodeKind.ETCD, NodeKind.CONTROLLER}.isdisjoint(agent.node.server.roles):
            agents_by_rack.setdefault(agent.node.server.rack, agent)
            if len(agents_by_rack) == ASKED_AGENT_COUNT:
                break
    return list(agents_by_rack.values())


@dataclass(eq=False)
class RunStateSync:
    _membership: Membership
    _detector: RunRollbackDetector
    _send_deferred_messages: Callable[[Member], None]

    def __post_init__(self) -> None:
        self._requested_version = 0

    async def wait_until_synced(self) -> None:
        """Return when this controller and one agent have the mirrored run state on disk, or after SAVE_TIMEOUT_S."""
        await asyncio.gather(self._detector.wait_until_saved(), self._wait_for_agent())

    async def _wait_for_agent(self) -> None:
        if (version := self._detector.state.control.schedule_version) <= self._requested_version:
            return
        self._requested_version = version
        agents = _select_agents(agent for agent in self._membership.list_members(NodeKind.AGENT) if agent.is_reachable)
        for agent in agents:
            self._send_deferred_messages(agent)
        calls = [asyncio.create_task(self._call_agent(agent, SyncRunState(version))) for agent in agents]
        try:
            for call in asyncio.as_completed(calls):
                if await call:
                    return
        finally:
            for task in calls:
                task.cancel()

    async def _call_agent(self, agent: Member, request: SyncRunState) -> bool:
        with contextlib.suppress(TransportError):
            await self._membership.call_member(agent.node.name, request, SAVE_TIMEOUT_S)
            return True
        return False
