"""Reports missing etcd members, and looks for late evidence that the store is older than the cluster."""

import asyncio
from collections.abc import Iterator

from runctl.controller.context import ActiveContext
from runctl.controller.health import list_live_servers
from runctl.controller.servers.membership import Member
from runctl.controller.store.recovery import RECOVERY, find_unrecorded_epoch
from runctl.etcd.addresses import list_member_servers
from runctl.etcd.members import WaitReasons
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec, compute_quorum
from runctl.node.signals import Signal


class StoreHealthReconciler:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._returned_members: dict[str, Member] = {}
        self._changed = Signal()
        self._wait_reasons = WaitReasons(context.node.network, self._list_missing_servers)
        context.membership.change_listeners.append(self._check_member)
        context.condition_sources.append(self._list_conditions)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._wait_reasons.run())
            group.create_task(self._check_returned_members())

    async def _check_returned_members(self) -> None:
        while True:
            await self._changed.wait()
            members, self._returned_members = self._returned_members.values(), {}
            if evidence := await find_unrecorded_epoch(self._context, members):
                puts = {RECOVERY.prefix: RECOVERY.encode(evidence)}
                await self._context.commit(Transaction({RECOVERY.prefix: ABSENT_REVISION}, puts))
                self._context.is_store_rolled_back = True

    def _check_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE and member.is_reachable:
            self._returned_members[member.node.name] = member
            self._changed.notify()

    def _list_missing_servers(self) -> list[ServerSpec]:
        names = list_live_servers(self._context).difference(self._context.store.list_voting_servers())
        return [server for server in list_member_servers(self._context.spec) if server.name in names]

    def _list_conditions(self) -> Iterator[Condition]:
        """A server that is down has its own condition, and so has the loss of the quorum."""
        context = self._context
        servers = {server.name for server in list_member_servers(context.spec)}
        voting_servers = servers.intersection(context.store.list_voting_servers())
        if voting_servers == servers or not context.is_store_reachable or not voting_servers:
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
