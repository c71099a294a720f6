"""Lets one readout process serve several cells: their assignments become one, and its report is divided among them."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from runctl.model.identifiers import CellId, SlotId
from runctl.model.leases import WriterRole
from runctl.node.cell_links import CellLinks
from runctl.node.link import ControllerLink
from runctl.protocol.leases import Assignment, ReportProgress
from runctl.readout.peers import PeerExchange
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError

# A saturated controller answers late, and still grants auxiliary leases.
RECEIPT_LIFETIME_S = 2.0


class CellMultiplexer:
    def __init__(self, cells: CellLinks, peers: PeerExchange, on_assignment: Callable[[Assignment], None]) -> None:
        self._cells = cells
        self._peers = peers
        self._on_assignment = on_assignment
        self.assignments: dict[CellId, Assignment] = {}
        # A slot is still reported for a moment after its assignment has ended, so entries are not removed.
        self._cells_by_slot: dict[SlotId, CellId] = {}
        # The latest report to each cell.
        self._calls: dict[CellId, asyncio.Task[bool]] = {}
        # The cells whose controllers answer this process's reports.
        self.answering_cells: set[CellId] = set()
        # When the controller of each cell last said that it can grant leases.
        self._receipt_times: dict[CellId, float] = {}
        self._served_slots: dict[CellId, list[SlotId]] = {}
        cells.on_leave = self._remove_assignment

    def set_assignment(self, connection: Connection, assignment: Assignment) -> None:
        if (cell := self._cells.find_cell(connection)) is not None:
            self.add_assignments({cell: assignment})

    def add_assignments(self, assignments: Mapping[CellId, Assignment]) -> None:
        """Each replaces that of its cell. They go last, so that their addresses replace those of older ones."""
        self.assignments = {cell: old for cell, old in self.assignments.items() if cell not in assignments}
        for cell, assignment in assignments.items():
            self.assignments[cell] = assignment
            self._cells_by_slot |= {slot.spec.slot: cell for slot in assignment.slots}
        if assignments:
            self._merge_assignments(assignment)

    def remove_unlinked_assignments(self) -> None:
        """Forget the cached assignments of the cells that have not invited this incarnation."""
        for cell in [cell for cell in self.assignments if cell not in self._cells.links]:
            self._remove_assignment(cell)

    def has_controller(self, slot: SlotId) -> bool:
        """Return whether a controller could grant `slot` another lease."""
        receipt_time = self._receipt_times.get(self._cells_by_slot[slot], -math.inf)
        return asyncio.get_running_loop().time() - receipt_time < RECEIPT_LIFETIME_S

    def collect_served_slots(self) -> set[SlotId]:
        """Return the slots whose owners were saving them at each controller's latest answer, however old that is."""
        return {slot for slots in self._served_slots.values() for slot in slots}

    def forward_report(self, _: Connection, report: ReportProgress) -> None:
        """Pass on the report of a peer that its controller does not answer."""
        if report.cell in self.answering_cells and report.cell in self._cells.links:
            self._cells.links[report.cell].send(report)

    async def send_report(self, report: ReportProgress) -> None:
        """Send each cell its part of `report`. Return when all have answered, or after a progress interval."""
        links = self._cells.links
        parts = {cell: self._select_part(report, cell) for cell in links}
        # With one report in flight, a slow controller gets fewer reports instead of a backlog.
        new_calls = {
            cell: asyncio.create_task(self._call_controller(links[cell], part))
            for cell, part in parts.items()
            if cell not in self._calls or self._calls[cell].done()
        }
        if new_calls:
            self._calls |= new_calls
            await asyncio.wait(new_calls.values(), timeout=links[self._cells.home_cell].timing.progress_interval_s)
        self.answering_cells = {cell for cell in parts if self._calls[cell].done() and self._calls[cell].result()}
        for cell, part in parts.items():
            if cell not in self.answering_cells and cell in self.assignments:
                self._peers.relay_report(part, self.assignments[cell].addresses)

    def _select_part(self, report: ReportProgress, cell: CellId) -> ReportProgress:
        slots = [progress for progress in report.slots if self._cells_by_slot[progress.slot] == cell]
        idle_epochs = {slot: epoch for slot, epoch in report.idle_epochs.items() if self._cells_by_slot[slot] == cell}
        foreign_slots = [
            slot.spec.slot
            for other_cell, assignment in self.assignments.items()
            if other_cell != cell
            for slot in assignment.slots
            if any(lease.role is WriterRole.OWNER and lease.writer == report.writer for lease in slot.leases)
        ]
        return replace(report, slots=slots, idle_epochs=idle_epochs, foreign_slots=foreign_slots, cell=cell)

    def _remove_assignment(self, cell: CellId) -> None:
        if assignment := self.assignments.pop(cell, None):
            self._merge_assignments(self.assignments.get(self._cells.home_cell, assignment))

    def _merge_assignments(self, latest: Assignment) -> None:
        """Every cell states the whole capacity of the process and the same ring, so those are taken from `latest`."""
        slots = [slot for assignment in self.assignments.values() for slot in assignment.slots]
        addresses = dict(item for assignment in self.assignments.values() for item in assignment.addresses.items())
        self._on_assignment(replace(latest, slots=slots, addresses=addresses))

    async def _call_controller(self, link: ControllerLink, report: ReportProgress) -> bool:
        if link.is_connected:
            with contextlib.suppress(TransportError):
                receipt = await link.call(report, link.timing.eviction_timeout_s)
                self._served_slots[report.cell] = receipt.served_slots
                if receipt.can_grant_leases:
                    self._receipt_times[report.cell] = asyncio.get_running_loop().time()
                return True
        return False
