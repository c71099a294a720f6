"""The start and the end of `declare-lost`. A disk can hold data of any cell, so both need the answers of all cells."""

import asyncio
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import Transaction
from runctl.model.health import format_names
from runctl.model.identifiers import CellId, NodeKind
from runctl.model.spec import FIRST_CELL, parse_storage_node
from runctl.node.signals import Signal
from runctl.protocol.archive import CheckArchiveVolume
from runctl.protocol.cells import CellSummary
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.protocol.membership import NOT_ACTIVE
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.connection import INTERNAL_ERROR, Connection
from runctl.transport.errors import RefusedError, TransportError

_VOLUME_CHECK_TIMEOUT_S = 2.0


@dataclass(eq=False)
class DeclarationReconciler:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor

    def __post_init__(self) -> None:
        self._readmission_offered = Signal()
        self._cells.listeners.append(self._observe_summary)

    async def check_declaration(self, _: Connection, request: CheckDeclareLost) -> LossEstimate:
        """A cell refuses if the declaration would change nothing for it. One that does not answer fails the check."""
        spec, refusals = self._membership.spec, dict[CellId, RefusedError]()

        async def check_cell(cell: CellId) -> LossEstimate:
            try:
                return await self._cells.call_cell(cell, request)
            except RefusedError as error:
                if error.code in ("unavailable", INTERNAL_ERROR):
                    raise
                refusals[cell] = error
                return LossEstimate([], [])

        estimates = await asyncio.gather(*map(check_cell, spec.cell_ids))
        archivers = self._membership.list_members(NodeKind.ARCHIVER)
        archivers = [member for member in archivers if member.node.server.name == request.server]
        nodes = {member.node.name for member in archivers if not member.is_alive}
        if nodes and not self._membership.is_silence_conclusive():
            raise RefusedError(f"the state of the archiver on {request.server} is not known; try again", "unavailable")
        for name in [member.node.name for member in archivers if member.is_alive]:
            if await self._check_archive_volume(name) is False:
                nodes.add(name)
        if len(refusals) == len(estimates) and not nodes:
            if archivers:
                raise RefusedError(
                    f"the archiver on {request.server} works; to retire it, use `runctl drain {request.server}`"
                )
            server, _disk = parse_storage_node(request.server)
            raise refusals[spec.cells_by_server.get(server, FIRST_CELL)]
        nodes.update(node for estimate in estimates for node in estimate.nodes)
        return LossEstimate(sorted(nodes), sorted(slot for estimate in estimates for slot in estimate.slots))

    async def run(self) -> None:
        while True:
            await self._readmission_offered.wait()
            if nodes := self._list_readmissible_nodes():
                await self._readmit_nodes(nodes)

    async def _check_archive_volume(self, name: str) -> bool | None:
        """Return whether the archiver `name` can access its volume, or None if that is unknown."""
        try:
            await self._membership.call_member(name, CheckArchiveVolume(), _VOLUME_CHECK_TIMEOUT_S)
        except TransportError as error:
            return False if isinstance(error, RefusedError) and error.code != NOT_ACTIVE else None
        return True

    def _observe_summary(self, _cell: CellId, summary: CellSummary) -> None:
        if summary.readmissible_nodes:
            self._readmission_offered.notify()

    def _list_readmissible_nodes(self) -> list[str]:
        summaries, nodes = self._cells.list_current_summaries(), set(self._store.directives.lost_nodes)
        revision = self._store.mirror.get_view(DIRECTIVES).get_revision()
        for cell in self._cells.cell_ids:
            if cell not in summaries or summaries[cell].directives_revision != revision:
                return []
            nodes.intersection_update(summaries[cell].readmissible_nodes)
        archivers = self._membership.list_members(NodeKind.ARCHIVER)
        return sorted(nodes.difference(member.node.name for member in archivers if not member.is_alive))

    async def _readmit_nodes(self, nodes: list[str]) -> None:
        """A declaration ends when its node works again, so that it never applies to a later, ordinary outage."""
        key, revision = DIRECTIVES.build_key(), self._store.mirror.get_view(DIRECTIVES).get_revision()
        archivers = {node.name: node.server.name for node in self._membership.spec.list_nodes(NodeKind.ARCHIVER)}
        nodes = [node for node in nodes if node not in archivers or await self._check_archive_volume(node)]
        if not nodes:
            return
        remaining = tuple(node for node in self._store.directives.lost_nodes if node not in nodes)
        puts = {key: DIRECTIVES.encode(replace(self._store.directives, lost_nodes=remaining))}
        for name in filter(archivers.__contains__, nodes):
            message = f"{name} works and is no longer declared lost"
            puts |= self._store.build_event_put("archiver_readmitted", message, servers=(archivers[name],))
        if nodes := [node for node in nodes if node not in archivers]:
            servers = tuple(sorted({name for node in nodes for name in parse_storage_node(node)}))
            message = f"{format_names(nodes)} works and is no longer declared lost"
            puts |= self._store.build_event_put("storage_readmitted", message, servers=servers)
        await self._store.commit(Transaction({key: revision}, puts))
