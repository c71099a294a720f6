"""The steps of a rolling reboot: select a batch of one rack's servers, drain it, run the command, wait, undrain.

The incarnations of a batch are recorded before the command runs, and only those agents are asked to run it. So no
server reboots twice, whichever controller is active.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.maintenance.run.hazards import DrainHazards
from runctl.model.health import format_names
from runctl.model.identifiers import NodeKind
from runctl.model.processes import RestartRecord
from runctl.process_control.agents import AgentTable
from runctl.protocol.processes import ProcessStatus, RunRebootCommand
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.errors import TransportError

CALL_TIMEOUT_S = 1.0


@dataclass(eq=False)
class RebootSteps:
    _store: TermStore
    _membership: Membership
    _hazards: DrainHazards
    _cells: CellMonitor
    _list_drain_blockers: Callable[[str], list[str]]
    _agents: AgentTable
    _is_serving: Callable[[ProcessStatus], Awaitable[bool]]
    _may_have_dump: Callable[[], Awaitable[bool]]

    async def advance_reboot(self, record: RestartRecord) -> RestartRecord:
        """The caller commits the result together with the drains that `drained_servers` implies."""
        if record.old_instances is not None:
            return await self._reboot_batch(record, record.old_instances)
        if blocker := await self._find_blocker(record):
            return replace(record, waiting_for=blocker)
        if not record.batch:
            return await self._select_batch(record)
        members = self._list_members(record)
        instances: dict[str, int] = {member.node.name: member.incarnation for member in members if member.incarnation}
        daemons = [member for member in members if member.node.kind is not NodeKind.AGENT]
        broken = tuple([member.node.name for member in daemons if not await self._has_returned(member)])
        return replace(record, old_instances=instances, broken_processes=broken)

    def _list_members(self, record: RestartRecord) -> list[Member]:
        members = self._membership.members.values()
        return [member for member in members if member.node.server.name in record.batch]

    async def _find_blocker(self, record: RestartRecord) -> str | None:
        if await self._may_have_dump():
            return "the end of the dump in progress"
        draining_servers = self._store.directives.draining_servers
        for server in filter(self._membership.spec.servers_by_name.__contains__, record.batch):
            if server in draining_servers:
                causes = self._list_drain_blockers(server)
            else:
                causes = await self._hazards.list_hazards(server, draining_servers) or ["it is not draining"]
            if causes:
                return f"the drain of server {server}: {'; '.join(causes)}"
            if record.old_instances is None and not self._agents.has_reported(server):
                return f"the agent of server {server}"
        return await self._cells.find_missing_redundancy()

    async def _select_batch(self, record: RestartRecord) -> RestartRecord:
        done = {*record.rebooted_servers, *record.skipped_servers}
        rack = record.remaining_racks[0]
        servers = [
            server.name for server in self._membership.spec.servers if server.rack == rack and server.name not in done
        ]
        if not servers:
            return replace(record, remaining_racks=record.remaining_racks[1:], rebooted_servers=(), waiting_for="")
        if down := [name for name in servers if not ((agent := self._agents.find_agent(name)) and agent.is_alive)]:
            return replace(record, skipped_servers=(*record.skipped_servers, *down))
        requested = {*self._store.directives.draining_servers, *self._store.directives.pending_drains}
        batch: list[str] = []
        for server in servers:
            if hazards := await self._list_batch_hazards(server, batch, requested):
                record = replace(record, waiting_for=f"a safe drain of server {server}: {hazards[0]}")
            else:
                batch.append(server)
        return replace(record, batch=tuple(batch), drained_servers=tuple(sorted(set(batch) - requested)))

    async def _list_batch_hazards(self, server: str, batch: list[str], requested: set[str]) -> list[str]:
        spec, removed = self._membership.spec, {server, *batch, *requested}
        if server not in spec.servers_by_name:
            return ["it has left the configuration"]
        hazards = await self._hazards.list_hazards(server, removed)
        remaining = [other for other in spec.servers if other.name not in removed]
        candidate = spec.servers_by_name[server]
        members = [spec.servers_by_name[name] for name in batch]
        if NodeKind.ARCHIVER in candidate.roles and any(NodeKind.ARCHIVER in other.roles for other in members):
            hazards.append("another archiver is rebooting")
        for process in spec.processes:
            matches = process.placement.matches_server
            if matches(candidate) and any(map(matches, members)) and not any(map(matches, remaining)):
                hazards.append(f"process {process.name} would have no server")
        return hazards

    async def _reboot_batch(self, record: RestartRecord, old_instances: dict[str, int]) -> RestartRecord:
        members = [member for member in self._list_members(record) if member.node.name not in record.broken_processes]
        old = [member for member in members if member.incarnation == old_instances.get(member.node.name, -1)]
        agents = [member for member in old if member.node.kind is NodeKind.AGENT and member.is_reachable]
        if agents and (blocker := await self._find_blocker(record)):
            return replace(record, waiting_for=blocker)
        failures = await asyncio.gather(
            *(self._run_command(agent, record.start_time, old_instances[agent.node.name]) for agent in agents)
        )
        finished = replace(record, batch=(), drained_servers=(), old_instances=None)
        if failure := next(filter(None, failures), None):
            return replace(finished, failure=failure)
        if awaited := [member for member in members if member in old or not await self._has_returned(member)]:
            if servers := sorted(member.node.server.name for member in awaited if member.node.kind is NodeKind.AGENT):
                return replace(record, waiting_for=f"servers {format_names(servers)} to reboot")
            names = format_names([member.node.name for member in awaited])
            return replace(record, waiting_for=f"{names} to work again after the reboot")
        return replace(finished, rebooted_servers=record.rebooted_servers + record.batch)

    async def _run_command(self, agent: Member, start_time: float, incarnation: int) -> str | None:
        """Return the cause if the command has failed."""
        with contextlib.suppress(TransportError):
            request = RunRebootCommand(start_time, incarnation)
            status = await self._membership.call_member(agent.node.name, request, CALL_TIMEOUT_S)
            if status.failure:
                return f"on server {agent.node.server.name}, reboot_command {status.failure}"
        return None

    async def _has_returned(self, member: Member) -> bool:
        if member.node.kind is NodeKind.AGENT:
            return member.is_reachable
        return await self._is_serving(self._agents.get_daemon_status(member.node))
