"""The loan reconciler: requests the capacity that the cell lacks, lends what it can spare, and returns what is unused.

Each of these is one compare-and-swap of the record in model/loans.py. A loan only changes which daemons are members and
how much capacity they have, and the lease reconciler then places slots as it always does.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from runctl.capacity.placement import Candidate, SlotLoad, copy_candidates, list_included_loads, place_slots
from runctl.etcd.keys import CELL_RECOVERIES, LOANS, SPEC
from runctl.etcd.store import STORE_RETRY_INTERVAL_S, Outcome, Transaction
from runctl.model.health import format_names
from runctl.model.identifiers import CellId, NodeKind, SlotId
from runctl.model.loans import Borrower, CapacityShare, Loans, set_borrower
from runctl.model.spec import ClusterSpec
from runctl.node.signals import Signal
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import (
    LatencyClass,
    StorageNode,
    can_receive_copies,
    count_writable_domains,
    list_storage_nodes,
)
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.foreign_members import ForeignMembers
from runctl.slot_control.placement.eviction import DurationTracker
from runctl.slot_control.placement.leases import LeaseReconciler
from runctl.slot_control.state.progress import ProgressTable

# Each cell answers a request this much later than the previous one, so that they seldom race for it.
LENDING_STAGGER_S = 0.1
# After a storage loan, its data is copied to the cell's own disks. If that stalls them, the cell borrows again. So a
# loan that follows a return within this time is kept this many times longer than the previous one, up to the limit.
REPEATED_LOAN_WINDOW_S = 60.0
STORAGE_BACKOFF_FACTOR = 4
MAX_STORAGE_BACKOFF = 64


def _sum_loads(loads: Collection[SlotLoad]) -> CapacityShare:
    """Rates are rounded up, so that `loads` fit the result in whatever order placement adds them."""
    return CapacityShare(len(loads), sum(math.ceil(load.dump_bytes_per_s) for load in loads))


def _fill_processes(processes: Mapping[str, Candidate], loads: Sequence[SlotLoad]) -> dict[SlotId, str]:
    """Add those of `loads` that fit to `processes`, and return their nodes."""
    placement = place_slots(loads, [process for process in processes.values() if process.is_available])
    for load in loads:
        if load.slot in placement:
            processes[placement[load.slot]].slot_loads.append(load)
    return placement


def _divide_spare_bandwidth(processes: Mapping[str, Candidate], placement: Mapping[SlotId, str]) -> dict[str, float]:
    """Return, by node, the unused bandwidth of `processes` for each slot that `placement` has put there."""
    slot_counts, spare_rates = Counter(placement.values()), {}
    for node in slot_counts:
        pool = [processes[node], *processes[node].siblings]
        spare_rate = sum(process.bandwidth_bytes_per_s - _sum_loads(process.slot_loads).bytes_per_s for process in pool)
        # Rounding up adds less than 1 to each slot's rate.
        spare_rates[node] = max(0.0, spare_rate / sum(slot_counts[process.node] for process in pool) - 1)
    return spare_rates


def _list_storage_rows(spec: ClusterSpec) -> set[str]:
    return {node.server.row or node.server.rack for node in spec.list_nodes(NodeKind.STORAGE)}


def _list_nodes_with_room(nodes: Iterable[StorageNode]) -> list[StorageNode]:
    return [node for node in nodes if node.has_room_for_dump]


class Forecast(NamedTuple):
    """The cell after each slot whose owner has failed or must leave has been placed again."""

    # By node. These are copies, which the caller may change.
    processes: dict[str, Candidate]
    unplaced_slots: tuple[SlotId, ...]


def _list_granted_nodes(old: Borrower, new: Borrower) -> list[str]:
    nodes = set(new.storage_nodes).difference(old.storage_nodes)
    for node, share in new.shares.items():
        if share.slot_count > old.shares.get(node, CapacityShare()).slot_count:
            nodes.add(node)
    return sorted(nodes)


@dataclass(eq=False)
class LoanReconciler:
    _cell: CellId
    _store: TermStore
    _membership: Membership
    _leases: LeaseReconciler
    _progress: ProgressTable
    _foreign_members: ForeignMembers

    def __post_init__(self) -> None:
        self._view = self._store.mirror.get_view(LOANS)
        self._clock = self._membership.clock
        self._changed = Signal()
        self._grant_time = self._storage_return_time = -math.inf
        # The multiple of the eviction timeout for which unneeded storage is kept.
        self._storage_backoff = 1
        # The other cells that request something, and the borrowed nodes of which this cell has more than it needs.
        self._requests = DurationTracker()
        self._surpluses = DurationTracker()
        self._view.listeners.append(self._observe_loans)
        self._store.mirror.get_view(SPEC).listeners.append(self._changed.notify)
        # The lease reconciler must not place this term's first owners in the room of a forgotten loan.
        self._foreign_members.set_proposed_loans(self._restore_shares(self._view.get() or {}))

    async def run(self) -> None:
        if (loans := self._restore_shares(stored := self._view.get() or {})) != stored:
            await self._commit_loans(loans)
        self._foreign_members.set_proposed_loans(None)
        while True:
            if len(self._membership.cluster_spec.cells) == 1:
                await self._changed.wait()
                continue
            await self._changed.wait(self._membership.timing.progress_interval_s / 2)
            if self._leases.is_booting() or self._store.mirror.get_view(SPEC).get() is None:
                continue
            stored = self._view.get() or {}
            loans = set_borrower(stored, self._cell, self._plan_borrowing(stored.get(self._cell, Borrower())))
            if (loans := self._plan_lending(self._restore_shares(loans))) != stored:
                await self._commit_loans(loans)

    def _observe_loans(self, _key: str, old_loans: Loans | None, new_loans: Loans | None) -> None:
        old, new = ((loans or {}).get(self._cell, Borrower()) for loans in (old_loans, new_loans))
        if _list_granted_nodes(old, new):
            self._grant_time = self._clock.time
        if old.storage_nodes and not new.storage_nodes:
            self._storage_return_time = self._clock.time
        elif new.storage_nodes and not old.storage_nodes:
            is_repeat = self._clock.time - self._storage_return_time < REPEATED_LOAN_WINDOW_S
            backoff = STORAGE_BACKOFF_FACTOR * self._storage_backoff if is_repeat else 1
            self._storage_backoff = min(backoff, MAX_STORAGE_BACKOFF)
        self._leases.queue_refresh()
        self._changed.notify()

    def _build_event_puts(self, old_loans: Loans, new_loans: Loans) -> dict[str, bytes]:
        puts: dict[str, bytes] = {}
        for cell in sorted({*old_loans, *new_loans}):
            old, new = old_loans.get(cell, Borrower()), new_loans.get(cell, Borrower())
            if granted_nodes := _list_granted_nodes(old, new):
                message = f"cell {cell} lacks capacity, and borrows {format_names(granted_nodes)}"
                puts |= self._store.build_event_put("capacity_borrowed", message)
            if returned_nodes := {*old.shares, *old.storage_nodes}.difference(new.shares, new.storage_nodes):
                message = f"cell {cell} no longer borrows {format_names(sorted(returned_nodes))}"
                puts |= self._store.build_event_put("capacity_returned", message)
        return puts

    async def _commit_loans(self, loans: Loans) -> None:
        puts = {LOANS.prefix: LOANS.encode(loans)} | self._build_event_puts(self._view.get() or {}, loans)
        transaction = Transaction({LOANS.prefix: self._view.get_revision()}, puts)
        self._foreign_members.set_proposed_loans(loans)
        # A commit without an answer can still apply, until a repetition has been applied or refused.
        while (await self._store.commit(transaction)).outcome is Outcome.UNKNOWN:
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)
        self._foreign_members.set_proposed_loans(None)

    def _forecast_placement(self, removed_nodes: Collection[str] = (), counts_excluded_slots: bool = False) -> Forecast:
        """An owner counts as failed once it is down, so that a loan is ready long before its eviction."""
        planner = self._leases.get_planner()
        capacity = planner.capacity
        loads = {
            slot: capacity.build_load(slot)
            for slot in self._leases.unserved_slots
            if slot in capacity.spec.slots_by_id and not planner.targets.get(slot)
        }
        copies = copy_candidates(capacity.ledger.processes.values(), omits_excluded_slots=not counts_excluded_slots)
        processes = {process.node: process for process in copies}
        blocked_slots, blocked_servers = self._get_blocked_slots(), self._leases.list_blocked_servers()
        for node, process in processes.items():
            process.is_available &= node not in removed_nodes
            for load in list_included_loads(process.slot_loads):
                if load.slot in self._leases.moving_slots:
                    loads[load.slot] = capacity.build_load(load.slot, self._leases.moving_slots[load.slot])
                elif load.slot in blocked_slots and process.server in blocked_servers:
                    loads[load.slot] = capacity.build_load(load.slot, excluded_servers=blocked_servers)
                elif not process.is_available or load.slot in loads:
                    loads[load.slot] = capacity.build_load(load.slot, excluded_servers=(process.server,))
        # Any other isolated slot joins ordinary ones if no process is empty.
        for slot in filter(self._needs_own_process, list(loads)):
            loads[slot] = planner.build_load(slot, loads[slot].excluded_servers)
        placement = _fill_processes(processes, list(loads.values()))
        return Forecast(processes, tuple(sorted(loads.keys() - placement.keys())))

    def _needs_own_process(self, slot: SlotId) -> bool:
        return self._leases.get_planner().build_load(slot).needs_own_process

    def _get_blocked_slots(self) -> set[SlotId]:
        """Return the slots for which other blocked servers, which probably share the owner's fault, have no room.

        When a front-end fails, all its writers seem to be blocked until the controller notices. So these slots count
        only once a fault has lasted long enough to leave some slot unserved.
        """
        return self._leases.blocked_owner_slots if self._leases.unserved_slots else set()

    def _has_displaced_slots(self) -> bool:
        processes = self._leases.get_planner().capacity.ledger.processes.values()
        has_failed_owner = any(process.slot_loads and not process.is_available for process in processes)
        return has_failed_owner or bool(self._leases.unserved_slots or self._leases.moving_slots)

    def _needs_storage(self) -> bool:
        """A controller that hears no writer may be the one that is cut off, which borrowed disks would only hide."""
        has_writer = any(member.is_alive for member in self._membership.list_members(NodeKind.READOUT))
        return has_writer and bool(self._membership.spec.slots)

    def _list_writable_nodes(self, includes_slow_disks: bool = False) -> list[StorageNode]:
        """A disk whose syncs stall may save nothing in time, so it prevents no loan."""
        nodes = filter(can_receive_copies, list_storage_nodes(self._membership, self._store.directives))
        return [node for node in nodes if includes_slow_disks or node.latency_class < LatencyClass.STALLING]

    def _build_storage_request(self, nodes: list[StorageNode]) -> tuple[str, ...] | None:
        """Return `Borrower.storage_racks` for the case that the cell can write only to `nodes`."""
        if not self._needs_storage():
            return None
        cluster_spec, home_spec = self._membership.cluster_spec, self._membership.home_spec
        racks, rows = {node.rack for node in nodes}, {node.row for node in nodes}
        # With one rack to spare, the writers bypass the next failure without waiting for a loan.
        if len(racks) <= cluster_spec.replica_count:
            return tuple(sorted(racks))
        # If a row of the cell's own has lost power, the other cells' nodes in it have too.
        lacks_row = count_writable_domains(nodes, separates_rows=True) < cluster_spec.replica_count
        if lacks_row and _list_storage_rows(home_spec) != _list_storage_rows(cluster_spec):
            return tuple(sorted(racks.union(rack for rack, row in cluster_spec.rows_by_rack.items() if row in rows)))
        return None

    def _plan_borrowing(self, borrower: Borrower) -> Borrower:
        """Return the cell's entry with its present request, and without what it has not needed for a while."""
        membership, timing = self._membership, self._membership.timing
        # Daemons that have just been lent are still connecting, and must not be requested a second time.
        if self._clock.time - self._grant_time < timing.failure_timeout_s:
            return borrower
        forecast = self._forecast_placement() if borrower.shares or self._has_displaced_slots() else Forecast({}, ())
        used_shares = {
            node: self._measure_use(forecast.processes.get(node)).limit_to_share(share)
            for node, share in borrower.shares.items()
        }
        surplus_nodes = [node for node, share in borrower.shares.items() if used_shares[node] != share]
        storage_nodes = self._list_writable_nodes()
        home_nodes = [node for node in storage_nodes if node.name in membership.home_spec.nodes_by_name]
        # A disk that is too slow for a dump seems fast as soon as the loan has relieved it.
        if self._build_storage_request(home_nodes) is None and not self._store.control.is_dump_in_progress:
            lacks_room = self._build_storage_request(_list_nodes_with_room(home_nodes)) is not None
            needed_nodes = {node.name for node in _list_nodes_with_room(storage_nodes) if lacks_room}
            surplus_nodes += [node for node in borrower.storage_nodes if node not in needed_nodes]
        self._surpluses.observe_keys(surplus_nodes, self._clock.time)
        backoffs = dict.fromkeys(borrower.storage_nodes, self._storage_backoff)
        returned = {
            node
            for node in surplus_nodes
            if self._surpluses.get_duration(node) > backoffs.get(node, 1) * timing.eviction_timeout_s
        }
        shares = borrower.shares | {node: share for node, share in used_shares.items() if node in returned}
        excluded_servers = dict.fromkeys(self._get_blocked_slots(), self._leases.list_blocked_servers())
        excluded_servers |= self._leases.moving_slots
        blocked_slots = tuple(slot for slot in forecast.unplaced_slots if slot in excluded_servers)
        # Using a loan takes new leases for every slot, which must not have to wait until the disks are full.
        storage_racks = self._build_storage_request(storage_nodes)
        racks_with_room = self._build_storage_request(_list_nodes_with_room(storage_nodes))
        needs_room = storage_racks is None and racks_with_room is not None
        return Borrower(
            unplaced_slots=forecast.unplaced_slots,
            storage_racks=racks_with_room if needs_room else storage_racks,
            needs_room=needs_room,
            shares={node: share for node, share in shares.items() if share.slot_count},
            storage_nodes=tuple(node for node in borrower.storage_nodes if node not in returned),
            blocked_slots=blocked_slots,
            blocked_servers=tuple(sorted({server for slot in blocked_slots for server in excluded_servers[slot]})),
            accepts_slow_disks=self._build_storage_request(self._list_writable_nodes(includes_slow_disks=True))
            is not None,
            exclusive_slots=tuple(filter(self._needs_own_process, forecast.unplaced_slots)),
        )

    def _measure_use(self, process: Candidate | None) -> CapacityShare:
        """`process` is None if it has left the configuration."""
        if process is None:
            return CapacityShare()
        capacity = self._leases.get_planner().capacity
        slots = {load.slot for load in process.slot_loads}.union(process.saving_slots)
        return _sum_loads([capacity.build_load(slot) for slot in slots if slot in capacity.spec.slots_by_id])

    def _restore_shares(self, loans: Loans) -> Loans:
        """Add the shares that an older store has forgotten. The borrower's leases use them until it is recovered."""
        spec, orders = self._membership.cluster_spec, self._store.mirror.get_view(CELL_RECOVERIES)
        if orders.values:
            for member in self._membership.list_home_members(NodeKind.READOUT):
                report, node = self._progress.find_report(member.writer), member.node.name
                slots = list(filter(None, map(spec.slots_by_id.get, report.message.foreign_slots if report else ())))
                for cell in filter(orders.get, {spec.cells_by_slot[slot.slot] for slot in slots}):
                    borrower = loans.get(cell, Borrower())
                    loads = [
                        SlotLoad(slot.slot, slot.dump_bytes_per_s)
                        for slot in slots
                        if spec.cells_by_slot[slot.slot] == cell
                    ]
                    if len(loads) > borrower.shares.get(node, CapacityShare()).slot_count:
                        shares = borrower.shares | {node: _sum_loads(loads)}
                        loans = set_borrower(loans, cell, replace(borrower, shares=shares))
        return loans

    def _plan_lending(self, loans: Loans) -> Loans:
        """Return `loans` with a grant to at most one other cell."""
        cells = [
            cell
            for cell, borrower in loans.items()
            if cell != self._cell and (borrower.unplaced_slots or borrower.storage_racks is not None)
        ]
        self._requests.observe_keys(cells, self._clock.time)
        for cell in cells:
            rank = (self._cell - cell - 1) % len(self._membership.cluster_spec.cells)
            if self._requests.get_duration(cell) >= rank * LENDING_STAGGER_S:
                borrower = self._grant_storage(self._grant_shares(loans[cell]))
                if borrower != loans[cell]:
                    return set_borrower(loans, cell, borrower)
                if self.get_excluded_slots():
                    processes = [
                        process for process in self._forecast_home_processes().values() if process.is_available
                    ]
                    self._leases.displace_excluded_slots(self._list_requested_loads(borrower), processes)
        return loans

    def _list_requested_loads(self, borrower: Borrower) -> list[SlotLoad]:
        spec = self._membership.cluster_spec
        blocked_servers = tuple(sorted({*borrower.blocked_servers, *self._leases.list_blocked_servers()}))
        excluded_servers = dict.fromkeys(borrower.blocked_slots, blocked_servers)
        # A process with a share may have the borrower's slots, which this cell does not see.
        shared_servers = [
            spec.nodes_by_name[node].server.name for node in borrower.shares if node in spec.nodes_by_name
        ]
        for slot in borrower.exclusive_slots:
            excluded_servers[slot] = (*excluded_servers.get(slot, ()), *shared_servers)
        return [
            SlotLoad(
                slot,
                spec.slots_by_id[slot].dump_bytes_per_s,
                is_isolated=slot in borrower.exclusive_slots,
                needs_own_process=slot in borrower.exclusive_slots,
                excluded_servers=excluded_servers.get(slot, ()),
                cabled_servers=spec.cabled_servers.get(slot),
            )
            for slot in borrower.unplaced_slots
            if slot in spec.slots_by_id
        ]

    def _forecast_home_processes(
        self, removed_servers: Collection[str] = (), counts_excluded_slots: bool = True
    ) -> dict[str, Candidate]:
        # A failed rack has servers of every cell, and the borrower may have been the first to count them as down.
        members = [
            member
            for member in self._membership.list_members(NodeKind.READOUT)
            if self._membership.is_suspected(member) or member.node.server.name in removed_servers
        ]
        processes = self._forecast_placement({member.node.name for member in members}, counts_excluded_slots).processes
        return {node: processes[node] for node in processes if node in self._membership.home_spec.nodes_by_name}

    def _grant_shares(
        self, borrower: Borrower, removed_servers: Collection[str] = (), counts_excluded_slots: bool = True
    ) -> Borrower:
        """Room that is only reserved for standbys is lent too, just as one of this cell's own slots would get it."""
        if not (loads := self._list_requested_loads(borrower)):
            return borrower
        processes = self._forecast_home_processes(removed_servers, counts_excluded_slots)
        placement, max_bytes_per_s = _fill_processes(processes, loads), max(load.dump_bytes_per_s for load in loads)
        shares, spare_rates = dict(borrower.shares), _divide_spare_bandwidth(processes, placement)
        for load in loads:
            if node := placement.get(load.slot):
                # The borrower may choose another slot for this room. It returns the bandwidth that it does not use.
                bytes_per_s = min(max_bytes_per_s, load.dump_bytes_per_s + spare_rates[node])
                shares[node] = shares.get(node, CapacityShare()).add_share(CapacityShare(1, math.ceil(bytes_per_s)))
        unplaced_slots = tuple(slot for slot in borrower.unplaced_slots if slot not in placement)
        return replace(borrower, unplaced_slots=unplaced_slots, shares=shares)

    def get_excluded_slots(self) -> frozenset[SlotId]:
        """Return the slots for which the cell neither keeps nor borrows capacity."""
        return self._leases.get_planner().capacity.excluded_slots

    def list_unplaceable_slots(self, slots: Iterable[SlotId], removed_servers: Collection[str]) -> list[SlotId]:
        """Return those of other cells' `slots` for which this cell could lend nothing without `removed_servers`."""
        borrower = Borrower(unplaced_slots=tuple(slots))
        return list(self._grant_shares(borrower, removed_servers, counts_excluded_slots=False).unplaced_slots)

    def _grant_storage(self, borrower: Borrower) -> Borrower:
        """All suitable nodes are lent, because a few could not take the data rate of a whole cell."""
        if borrower.storage_racks is None:
            return borrower
        home_nodes = self._membership.home_spec.nodes_by_name
        added_nodes = [
            node.name
            for node in self._list_writable_nodes(borrower.accepts_slow_disks)
            if node.name in home_nodes and node.name not in borrower.storage_nodes
            if node.rack not in borrower.storage_racks and (node.has_room_for_dump or not borrower.needs_room)
        ]
        if not added_nodes:
            return borrower
        return replace(
            borrower,
            storage_racks=None,
            accepts_slow_disks=False,
            needs_room=False,
            storage_nodes=(*borrower.storage_nodes, *added_nodes),
        )
