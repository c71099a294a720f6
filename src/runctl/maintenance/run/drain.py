"""The drain reconciler: starts requested drains when it is safe, and says when a server can be rebooted.

Once a server is in `Directives.draining_servers`, each other reconciler moves its own work away.
"""

import logging
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import StoreUnavailableError, Transaction
from runctl.maintenance.run.hazards import DrainHazards
from runctl.model.identifiers import NodeKind
from runctl.model.spec import NodeSpec
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.node.signals import Signal
from runctl.protocol.maintenance import (
    CheckDrain,
    DrainState,
    DrainStatus,
    GetDrainStatus,
    GetWorkingDaemons,
    WorkingDaemons,
)
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.tables import CONTROL
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

MIRROR_TIMEOUT_S = 1.0


@dataclass(eq=False)
class DrainReconciler:
    _store: TermStore
    _membership: Membership
    _router: Router
    _node: NodeSpec
    _hazards: DrainHazards
    _list_drain_blockers: Callable[[str], list[str]]
    _may_have_dump: Callable[[], Awaitable[bool]]

    def __post_init__(self) -> None:
        self._control = self._store.mirror.get_view(CONTROL)
        self._directives = self._store.mirror.get_view(DIRECTIVES)
        self._changed = Signal()
        self._directives.listeners.append(self._changed.notify)
        self._router.add(CheckDrain, self._check_drain)
        self._router.add(GetDrainStatus, self._get_status)
        self._router.add(GetWorkingDaemons, self._list_working_daemons)

    async def run(self) -> None:
        while True:
            await self._changed.wait(SCAN_INTERVAL_S)
            for server in self._store.directives.pending_drains:
                is_requested = (
                    server in self._store.directives.pending_drains and server in self._membership.spec.servers_by_name
                )
                if is_requested:
                    await self._start_drain_if_safe(server)
            draining_servers = self._store.directives.draining_servers
            if self._store.etcd.get_leader_server() in draining_servers:
                try:
                    await self._store.etcd.transfer_leadership(draining_servers)
                except StoreUnavailableError as error:
                    logger.warning("cannot move the etcd leader away from servers=%s: %s", draining_servers, error)

    async def _start_drain_if_safe(self, server: str) -> None:
        old = self._store.directives
        pending_drains = tuple(name for name in old.pending_drains if name != server)
        new = replace(old, pending_drains=pending_drains, draining_servers=(*old.draining_servers, server))
        # Comparing the control record makes a drain lose a race with an alert.
        key = DIRECTIVES.build_key()
        compares = {key: self._directives.get_revision(), CONTROL.build_key(): self._control.get_revision()}
        if await self._list_start_blockers(server) or await self._may_have_dump():
            return
        puts = self._store.build_event_put("drain_started", f"server {server} is giving up its work", servers=(server,))
        await self._store.commit(Transaction(compares, puts | {key: DIRECTIVES.encode(new)}))

    async def _list_start_blockers(self, server: str) -> list[str]:
        if self._store.control.is_dump_in_progress:
            return ["a dump is in progress"]
        return await self._hazards.list_hazards(server, self._store.directives.draining_servers)

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        if self._node.server.name == server:
            yield "it runs the active controller"
        if self._store.etcd.get_leader_server() == server:
            yield "it runs the etcd leader"
        # Another server may have failed since the drain began.
        yield from self._hazards.list_quorum_hazards(server, self._store.directives.draining_servers)

    def _list_working_daemons(self, _: Connection, _request: GetWorkingDaemons) -> WorkingDaemons:
        controllers = [member.node for member in self._membership.list_members(NodeKind.CONTROLLER) if member.is_alive]
        return WorkingDaemons([node.name for node in (*controllers, *self._hazards.list_working_api_nodes())])

    def _require_server(self, server: str) -> None:
        if server not in self._membership.spec.servers_by_name:
            raise RefusedError(f"server {server!r} is not in the configuration", "not_found")

    async def _check_drain(self, _: Connection, request: CheckDrain) -> None:
        self._require_server(request.server)
        if hazards := await self._hazards.list_hazards(request.server, request.other_servers):
            raise RefusedError(
                f"draining server {request.server} is unsafe: {'; '.join(hazards)}; restore or undrain other servers"
            )

    async def _get_status(self, _: Connection, request: GetDrainStatus) -> DrainStatus:
        if not await self._store.mirror.wait_for_revision(request.directives_revision, MIRROR_TIMEOUT_S):
            raise RefusedError("the controller has not caught up with etcd; try again", "unavailable")
        server, directives = request.server, self._store.directives
        self._require_server(server)
        other_servers = [*directives.draining_servers, *directives.pending_drains]
        warnings = [warning async for warning in self._hazards.list_warnings(server, other_servers)]
        directives = self._store.directives
        if server in directives.pending_drains:
            return DrainStatus(server, DrainState.PENDING, await self._list_start_blockers(server), warnings=warnings)
        if server not in directives.draining_servers:
            return DrainStatus(server, DrainState.IN_SERVICE, [], warnings=warnings)
        blockers = self._list_drain_blockers(server)
        names = sorted(replica.name for replica in self._hazards.list_live_replicas(server))
        return DrainStatus(server, DrainState.DRAINING if blockers else DrainState.DRAINED, blockers, names, warnings)
