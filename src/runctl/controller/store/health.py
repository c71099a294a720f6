"""Reports missing etcd members, and looks for late evidence that the store is older than the cluster."""

import asyncio
from collections.abc import Iterator
from dataclasses import dataclass

from runctl.controller.servers.membership import Member, Membership
from runctl.controller.slots.table import SlotTable
from runctl.controller.store.recovery import RECOVERY, find_unrecorded_epoch
from runctl.controller.term_store import TermStore
from runctl.etcd.addresses import list_member_servers
from runctl.etcd.members import WaitReasons
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec, compute_quorum
from runctl.node.signals import Signal
from runctl.transport.network import Network


@dataclass(eq=False)
class StoreHealthReconciler:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _network: Network

    def __post_init__(self) -> None:
        self._returned_members: dict[str, Member] = {}
        self._changed = Signal()
        self._wait_reasons = WaitReasons(self._network, self._list_missing_servers)
        self._membership.change_listeners.append(self._check_member)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._wait_reasons.run())
            group.create_task(self._check_returned_members())

    async def _check_returned_members(self) -> None:
        while True:
            await self._changed.wait()
            members, self._returned_members = self._returned_members.values(), {}
            if evidence := await find_unrecorded_epoch(self._table, members):
                puts = {RECOVERY.prefix: RECOVERY.encode(evidence)}
                await self._store.commit(Transaction({RECOVERY.prefix: ABSENT_REVISION}, puts))
                self._store.is_rolled_back = True

    def _check_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE and member.is_reachable:
            self._returned_members[member.node.name] = member
            self._changed.notify()

    def _list_missing_servers(self) -> list[ServerSpec]:
        names = self._membership.list_live_servers().difference(self._store.etcd.list_voting_servers())
        return [server for server in list_member_servers(self._membership.spec) if server.name in names]

    def list_conditions(self) -> Iterator[Condition]:
        """A server that is down has its own condition, and so has the loss of the quorum."""
        servers = {server.name for server in list_member_servers(self._membership.spec)}
        voting_servers = servers.intersection(self._store.etcd.list_voting_servers())
        if voting_servers == servers or not self._store.is_reachable or not voting_servers:
            return
        if missing := sorted(server.name for server in self._list_missing_servers()):
            reasons = [
                f" ({name}: {reason})" for name, reason in self._wait_reasons.by_server.items() if name in missing
            ]
            yield Condition(
                key="store_members_missing",
                subjects=tuple(missing),
                health=Health.HEALTHY if len(voting_servers) > compute_quorum(len(servers)) else Health.AT_RISK,
                cause=f"the etcd members on {format_names(missing)} do not vote{''.join(reasons)}",
                remedy="`runctl store status` shows whether each is catching up, or what it waits for",
            )
