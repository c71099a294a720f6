"""Lists the readout processes whose room must not count, for `drain` and `apply`.

A server that is cut off from a front-end or from storage still sends heartbeats. Once its slots have moved away, it
reports no fault either. So a server that is capturing no slot, or has just reported such a fault, checks its links.
"""

import asyncio
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from runctl.model.identifiers import Address, NodeKind
from runctl.protocol.capacity import LINK_CHECK_TIMEOUT_S, CheckLinks
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.transport.errors import TransportError

# One command asks several times, and a waiting drain asks twice a second.
RESULT_LIFETIME_S = 1.0
CALL_TIMEOUT_S = LINK_CHECK_TIMEOUT_S + 0.3


@dataclass(eq=False)
class FailedReadouts:
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable
    _list_blocked_servers: Callable[[], Collection[str]]
    _is_frontend_working: Callable[[Address], bool]

    def __post_init__(self) -> None:
        self._lock = asyncio.Lock()
        self._cut_servers: set[str] = set()
        self._check_time = -math.inf
        # The configuration says which links a server needs, so a result holds for only one generation.
        self._checked_generation = 0

    async def list_nodes(self) -> set[str]:
        membership = self._membership
        async with self._lock:
            while (
                self._checked_generation != membership.spec.generation
                or membership.clock.time - self._check_time > RESULT_LIFETIME_S
            ):
                generation = membership.spec.generation
                suspects = self._list_suspects()
                results = await asyncio.gather(*map(self._is_cut_off, suspects.values()))
                self._cut_servers = {server for server, is_cut in zip(suspects, results, strict=True) if is_cut}
                self._check_time, self._checked_generation = membership.clock.time, generation
        return {
            member.node.name
            for member in membership.list_members(NodeKind.READOUT)
            if not member.is_reachable or member.node.server.name in self._cut_servers
        }

    def _list_suspects(self) -> dict[str, Member]:
        """Return one process of each server."""
        members = [member for member in self._membership.list_members(NodeKind.READOUT) if member.is_reachable]
        confirmed_slots = self._progress.list_confirmed_slots()
        capturing_servers = {
            member.node.server.name
            for member in members
            if not confirmed_slots.isdisjoint(self._table.slots_by_owner.get(member.writer, ()))
        }.difference(self._list_blocked_servers())
        return {
            member.node.server.name: member for member in members if member.node.server.name not in capturing_servers
        }

    async def _is_cut_off(self, member: Member) -> bool:
        membership, spec = self._membership, self._membership.spec
        frontends = list(filter(self._is_frontend_working, spec.list_cabled_frontends(member.node.server.name)))
        storage_nodes = [node for node in membership.list_members(NodeKind.STORAGE) if node.is_serving_storage]
        storage_addresses = list({node.node.server.rack: node.node.address for node in storage_nodes}.values())
        try:
            request = CheckLinks(frontends, storage_addresses)
            unreachable = (await membership.call_member(member.node.name, request, CALL_TIMEOUT_S)).addresses
        except TransportError:
            return True
        rack_count = sum(address not in unreachable for address in storage_addresses)
        lacks_storage = rack_count < min(spec.replica_count, len(storage_addresses))
        return lacks_storage or any(address in unreachable for address in frontends)
