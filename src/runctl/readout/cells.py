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
from runctl.readout.core.differences import subtract_progress
from runctl.readout.peer_links import PeerLinks
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError

# A saturated controller answers late, and still grants auxiliary leases.
RECEIPT_LIFETIME_S = 2.0


class CellMultiplexer:
    def __init__(self, cells: CellLinks, peers: PeerLinks, on_assignment: Callable[[Assignment], None]) -> None:
        self._cells = cells
        self._peers = peers
        self._on_assignment = on_assignment
        self.assignments: dict[CellId, Assignment] = {}
        # The cells whose controllers have sent this incarnation an assignment.
        self._assigned_cells: set[CellId] = set()
        # A slot is still reported for a moment after its assignment has ended, so entries are not removed.
        self._cells_by_slot: dict[SlotId, CellId] = {}
        # The latest report to each cell.
        self._calls: dict[CellId, asyncio.Task[bool]] = {}
        # The cells whose controllers answer this process's reports.
        self.answering_cells: set[CellId] = set()
        # When the controller of each cell last said that it can grant leases.
        self._receipt_times: dict[CellId, float] = {}
        self._served_slots: dict[CellId, list[SlotId]] = {}
        self._max_deferrals_s: dict[CellId, float] = {}
        # By cell: the latest report that its controller has applied, unless a later one has failed.
        self._base_reports: dict[CellId, ReportProgress] = {}
        cells.on_leave = self._remove_assignment

    def set_assignment(self, connection: Connection, assignment: Assignment) -> None:
        if (cell := self._cells.find_cell(connection)) is not None:
            self._assigned_cells.add(cell)
            self._add_assignments({cell: assignment})

    def restore_assignments(self, assignments: Mapping[CellId, Assignment]) -> None:
        """Use those of a predecessor's `assignments` that no controller has replaced."""
        changed_cells = [cell for cell in assignments if assignments[cell] != self.assignments.get(cell)]
        self._add_assignments({cell: assignments[cell] for cell in changed_cells if cell not in self._assigned_cells})

    def _add_assignments(self, assignments: Mapping[CellId, Assignment]) -> None:
        """Each replaces that of its cell. They go last, so that their addresses replace those of older ones."""
        self.assignments = {cell: old for cell, old in self.assignments.items() if cell not in assignments}
        for cell, assignment in assignments.items():
            self.assignments[cell] = assignment
            self._cells_by_slot |= {slot.spec.slot: cell for slot in assignment.slots}
        if assignments:
            self._merge_assignments(assignment)

    def remove_unlinked_assignments(self) -> None:
        """Forget the restored assignments of the cells that have not invited this incarnation."""
        for cell in [cell for cell in self.assignments if cell not in self._cells.links]:
            self._remove_assignment(cell)

    def has_controller(self, slot: SlotId) -> bool:
        """Return whether a controller could grant `slot` another lease."""
        receipt_time = self._receipt_times.get(self._cells_by_slot[slot], -math.inf)
        return asyncio.get_running_loop().time() - receipt_time < RECEIPT_LIFETIME_S

    def get_max_deferral(self) -> float:
        """Return how much every cell allows the next report to be deferred. One that does not answer allows nothing."""
        return min(self._max_deferrals_s[cell] if cell in self.answering_cells else 0.0 for cell in self._cells.links)

    def collect_served_slots(self) -> frozenset[SlotId]:
        """Return the slots whose owners were saving them at each controller's latest answer, however old that is."""
        return frozenset().union(*self._served_slots.values())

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
                self._peers.relay_report(self._subtract_base(part), self.assignments[cell].addresses)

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

    def _subtract_base(self, report: ReportProgress) -> ReportProgress:
        if (base := self._base_reports.get(report.cell)) is None:
            return report
        known_slots = {progress.slot: progress for progress in base.slots}
        slots = [subtract_progress(progress, known_slots.get(progress.slot)) for progress in report.slots]
        is_partial = any(progress.is_partial for progress in slots)
        return replace(report, slots=slots, base_sequence=base.sequence) if is_partial else report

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
                receipt = await link.call(self._subtract_base(report), link.timing.eviction_timeout_s)
                if not receipt.has_base:
                    del self._base_reports[report.cell]
                    receipt = await link.call(report, link.timing.eviction_timeout_s)
                self._base_reports[report.cell] = report
                self._served_slots[report.cell] = receipt.served_slots
                self._max_deferrals_s[report.cell] = receipt.max_deferral_s
                if receipt.can_grant_leases:
                    self._receipt_times[report.cell] = asyncio.get_running_loop().time()
                return True
        # A peer may relay the next report to another controller.
        self._base_reports.pop(report.cell, None)
        return False
