"""The one answer to "do these slots fit?", for the controller, `apply`, `drain` and `config check`. It does no I/O.

A slot may be cabled only to servers that are full of slots which could run anywhere. Or it may need more bandwidth than
any one server has left. So `add_slots` has three steps, each for the slots that the previous one has left:

1. Use the room that is free.
2. Search depth-first for a chain of moves. If only slot counts and cabling limit the processes, this finds any room.
3. Place all slots anew on empty processes: packed by bandwidth, or else by steps 1 and 2. The result does not depend
   on the present owners, so the controller finds whatever `apply` has found. Slots then return where they still fit.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.capacity.placement import Candidate, SlotLoad, copy_candidates, place_slots
from runctl.model.identifiers import SlotId

# A search ends after it has checked this many processes for room, plus a few scans for each slot that it has placed.
MAX_CHECK_COUNT = 20_000
SCANS_PER_PLACED_SLOT = 4
# This keeps the recursion within Python's limit.
MAX_CHAIN_LENGTH = 300

# Slots that must stay, each with its node.
_FixedSlots = Container[tuple[SlotId, str]]
# It adds the loads to the processes, and returns whether all fit.
_Method = Callable[[Sequence[SlotLoad], Sequence[Candidate], _FixedSlots], bool]
# The servers to which a slot is cabled, those that it must avoid, and whether it may displace a faster slot.
_Constraints = tuple[frozenset[str] | None, tuple[str, ...], bool]


class Relocation(NamedTuple):
    # The slots that fit once `moves` have happened.
    waiting_slots: list[SlotId]
    # The new node of each slot that must move.
    moves: dict[SlotId, str]


class _Move(NamedTuple):
    load: SlotLoad
    source: Candidate
    target: Candidate


def add_slots(
    slot_loads: Sequence[SlotLoad], processes: Collection[Candidate], fixed_slots: _FixedSlots = ()
) -> list[SlotLoad]:
    """Add `slot_loads` to `processes`, moving their other slots if necessary. Return the loads that do not fit."""
    ordered = sorted(processes, key=lambda process: process.node)
    search = _RoomSearch(ordered, fixed_slots)
    unplaced = search.add_loads(slot_loads)
    if not unplaced or search.is_conclusive():
        return unplaced
    loads = _select_feasible_loads(unplaced, ordered)
    # `apply` accepts the result of either method. In a shortage, the first and cheaper one is tried with fewer slots.
    attempts: list[tuple[list[SlotLoad], _Method]] = [(loads, _pack_by_bandwidth), (loads, _fill_and_search)]
    attempts += [(loads[: len(loads) >> shift], _pack_by_bandwidth) for shift in range(1, len(loads).bit_length())]
    for subset, method in attempts:
        if subset and _place_anew(subset, ordered, fixed_slots, method):
            return [load for load in unplaced if load not in subset]
    return unplaced


def use_free_room(slot_loads: Sequence[SlotLoad], processes: Sequence[Candidate]) -> list[SlotLoad]:
    """Like `add_slots`, but move no slot."""
    placement = place_slots(slot_loads, processes) if slot_loads else {}
    by_node = {process.node: process for process in processes}
    for load in slot_loads:
        if load.slot in placement:
            by_node[placement[load.slot]].slot_loads.append(load)
    return [load for load in slot_loads if load.slot not in placement]


def plan_relocations(
    slot_loads: Sequence[SlotLoad], candidates: Sequence[Candidate], fixed_slots: Collection[SlotId] = ()
) -> Relocation:
    """Make room among `candidates` for `slot_loads`, none of which fits now. Excluded slots count as free room."""
    loads = {load.slot: load for load in slot_loads if not load.is_isolated}
    if not loads:
        return Relocation([], {})
    processes = copy_candidates(candidates, omits_excluded_slots=True)
    old_nodes = _get_nodes(processes)
    for process in processes:
        # When a capacity is lowered, the slots that must leave are chosen by ID. Others may leave instead.
        if len(process.slot_loads) > process.slot_capacity:
            for load in [load for load in process.slot_loads if load.slot in loads]:
                process.slot_loads.remove(load)
                loads[load.slot] = load
    fixed = {(slot, node) for slot, node in _get_nodes(processes).items() if slot in fixed_slots or slot in loads}
    unplaced_slots = {load.slot for load in add_slots(list(loads.values()), processes, fixed)}
    moves = {
        slot: node
        for slot, node in _get_nodes(processes).items()
        if old_nodes.get(slot, node) != node and (slot, old_nodes[slot]) not in fixed
    }
    return Relocation(sorted(loads.keys() - unplaced_slots - moves.keys()), moves)


def list_displaced_slots(candidates: Sequence[Candidate]) -> list[SlotId]:
    """Return the excluded slots of `candidates` whose room the other slots need."""
    displaced_slots = []
    for candidate, copy in zip(candidates, copy_candidates(candidates, omits_excluded_slots=True), strict=True):
        for load in (load for load in candidate.slot_loads if load.is_excluded):
            if copy.can_accept(load):
                copy.slot_loads.append(load)
            else:
                displaced_slots.append(load.slot)
    return displaced_slots


def _get_nodes(processes: Sequence[Candidate]) -> dict[SlotId, str]:
    return {load.slot: process.node for process in processes for load in process.slot_loads}


def _can_move(load: SlotLoad, source: Candidate, fixed_slots: _FixedSlots) -> bool:
    return not load.is_isolated and (load.slot, source.node) not in fixed_slots


def _select_feasible_loads(loads: Sequence[SlotLoad], processes: Sequence[Candidate]) -> list[SlotLoad]:
    """Return as many of `loads` as the totals of `processes` allow, the slowest first."""
    free_count = sum(process.slot_capacity - len(process.slot_loads) for process in processes)
    pools = {other.node: other for process in processes for other in (process, *process.siblings)}.values()
    free_rate = sum(
        pool.bandwidth_bytes_per_s - sum(load.dump_bytes_per_s for load in pool.slot_loads) for pool in pools
    )
    subset: list[SlotLoad] = []
    for load in sorted(loads, key=lambda load: load.rate):
        # The margin covers rounding errors.
        is_within_totals = len(subset) < free_count and load.dump_bytes_per_s < free_rate + 1
        if is_within_totals and not load.is_isolated and any(process.can_accept_alone(load) for process in processes):
            subset.append(load)
            free_rate -= load.dump_bytes_per_s
    return subset


def _fill_and_search(loads: Sequence[SlotLoad], processes: Sequence[Candidate], fixed_slots: _FixedSlots) -> bool:
    return not _RoomSearch(processes, fixed_slots).add_loads(loads)


def _pack_by_bandwidth(loads: Sequence[SlotLoad], processes: Sequence[Candidate], _: _FixedSlots) -> bool:
    """Give each slot, the fastest first, to the process that has the most bandwidth left for each of its free slots."""

    def rank_process(index: int) -> tuple[float, float, int]:
        process = processes[index]
        free_rate = process.bandwidth_bytes_per_s - sum(load.dump_bytes_per_s for load in process.slot_loads)
        return -free_rate / (process.slot_capacity - len(process.slot_loads)), process.compute_utilization(), index

    ranks = sorted(
        rank_process(index) for index, item in enumerate(processes) if len(item.slot_loads) < item.slot_capacity
    )
    for load in sorted(loads, key=lambda load: (load.count_cabled_servers(), -load.rate, load.slot)):
        if (rank := next((rank for rank in ranks if processes[rank[-1]].can_accept(load)), None)) is None:
            return False
        ranks.remove(rank)
        process = processes[rank[-1]]
        process.slot_loads.append(load)
        if len(process.slot_loads) < process.slot_capacity:
            bisect.insort(ranks, rank_process(rank[-1]))
    return True


def _place_anew(
    added_loads: Sequence[SlotLoad], processes: Sequence[Candidate], fixed_slots: _FixedSlots, method: _Method
) -> bool:
    """Return whether `added_loads` and the slots of `processes` all fit. If not, `processes` stay as they are."""
    failing_servers = {server for load in added_loads for server in load.excluded_servers}
    copies, loads, old_nodes = copy_candidates(processes), list(added_loads), {}
    for copy in copies:
        copy.is_suspected = copy.is_in_backoff = False
        for load in [load for load in copy.slot_loads if _can_move(load, copy, fixed_slots)]:
            copy.slot_loads.remove(load)
            old_nodes[load.slot] = copy.node
            excluded_servers = failing_servers.union(load.excluded_servers) - {copy.server}
            loads.append(replace(load, excluded_servers=tuple(sorted(excluded_servers))))
    # `apply` knows neither weights nor headrooms.
    loads = [replace(load, weight=1.0, ring_headroom_s=0.0) for load in loads]
    if not method(loads, copies, fixed_slots):
        return False
    _return_slots(copies, old_nodes, fixed_slots)
    for process, copy in zip(processes, copies, strict=True):
        process.slot_loads = copy.slot_loads
    return True


def _return_slots(processes: Sequence[Candidate], old_nodes: dict[SlotId, str], fixed_slots: _FixedSlots) -> None:
    """Put slots back on their `old_nodes`, into free room or in exchange for a slot that is new there."""
    by_node = {process.node: process for process in processes}

    def is_displaced(load: SlotLoad, process: Candidate) -> bool:
        return _can_move(load, process, fixed_slots) and old_nodes.get(load.slot) != process.node

    def return_slot(load: SlotLoad, source: Candidate, target: Candidate) -> bool:
        source.slot_loads.remove(load)
        if target.can_accept(load):
            target.slot_loads.append(load)
            return True
        for other in [other for other in target.slot_loads if is_displaced(other, target)]:
            target.slot_loads.remove(other)
            if target.can_accept(load):
                target.slot_loads.append(load)
                if source.can_accept(other):
                    source.slot_loads.append(other)
                    return True
                target.slot_loads.remove(load)
            target.slot_loads.append(other)
        source.slot_loads.append(load)
        return False

    has_changed = True
    while has_changed:
        has_changed = False
        for source in processes:
            for load in list(source.slot_loads):
                if load.slot in old_nodes and is_displaced(load, source):
                    has_changed |= return_slot(load, source, by_node[old_nodes[load.slot]])


class _RoomSearch:
    """For each slot, it tries to vacate each process once in each of two passes.

    In the first pass, no slot displaces one with a higher rate. A search for a faster slot can fail at every process,
    and would leave none unvisited for the slower slots that could move.
    """

    def __init__(self, processes: Sequence[Candidate], fixed_slots: _FixedSlots) -> None:
        self._processes = processes
        self._nodes = {process.node for process in processes}
        self._fixed_slots = fixed_slots
        self._remaining_check_count = MAX_CHECK_COUNT
        self._moves: list[_Move] = []
        self._visited_nodes: set[str] = set()
        # The visited nodes for which `_vacate_process` has not returned yet. No slot moves to them.
        self._vacating_nodes: set[str] = set()
        # The servers that the slot which is being placed must avoid. No other slot moves to them either.
        self._failing_servers: tuple[str, ...] = ()
        self._displaces_faster_slots = False
        # The lowest rate for which a search has failed since the last success. This bounds the cost of a failure.
        self._failed_rates: defaultdict[_Constraints, float] = defaultdict(lambda: math.inf)

    def add_loads(self, loads: Sequence[SlotLoad]) -> list[SlotLoad]:
        """Return the loads for which no room was found."""
        unplaced = use_free_room(loads, self._processes)
        unplaced.sort(key=lambda load: (load.count_cabled_servers(), load.slot))
        free_count = sum(max(0, process.slot_capacity - len(process.slot_loads)) for process in self._processes)
        remaining = []
        for load in unplaced:
            if free_count and not load.is_isolated and self._add_load(load):
                free_count -= 1
            else:
                remaining.append(load)
        return remaining

    def is_conclusive(self) -> bool:
        """Return whether a slot that `add_loads` has left fits no placement at all."""
        has_bandwidth_limit = any(process.bandwidth_bytes_per_s < math.inf for process in self._processes)
        return not has_bandwidth_limit and self._remaining_check_count > 0

    def _add_load(self, load: SlotLoad) -> bool:
        self._failing_servers = load.excluded_servers
        for displaces_faster_slots in (False, True):
            self._moves, self._visited_nodes, self._displaces_faster_slots = [], set(), displaces_faster_slots
            if process := self._find_room(load):
                process.slot_loads.append(load)
                self._failed_rates.clear()
                self._remaining_check_count += SCANS_PER_PLACED_SLOT * len(self._processes)
                return True
        return False

    def _find_room(self, load: SlotLoad) -> Candidate | None:
        """Return a process that accepts `load` after the moves that this call adds."""
        load = replace(load, excluded_servers=tuple(sorted({*load.excluded_servers, *self._failing_servers})))
        constraints = load.cabled_servers, load.excluded_servers, self._displaces_faster_slots
        if self._remaining_check_count <= 0 or load.dump_bytes_per_s >= self._failed_rates[constraints]:
            return None
        processes = {
            process.node: process
            for process in self._processes
            if load.allows_server(process.server) and process.node not in self._vacating_nodes
        }
        self._remaining_check_count -= len(processes)
        if placement := place_slots([load], [process for process in processes.values() if process.can_accept(load)]):
            return processes[placement[load.slot]]
        if len(self._vacating_nodes) < MAX_CHAIN_LENGTH:
            for process in processes.values():
                is_eligible = process.node not in self._visited_nodes and process.can_accept_alone(load)
                if is_eligible and self._vacate_process(process, load):
                    return process
        self._failed_rates[constraints] = load.dump_bytes_per_s
        return None

    def _vacate_process(self, process: Candidate, load: SlotLoad) -> bool:
        """Move slots away until `process` accepts `load`. If that fails, nothing is moved."""
        # The processes of a server with limited bandwidth share it, so the slots of each may be in the way.
        sources = [process, *(other for other in process.siblings if other.node in self._nodes)]
        move_count = len(self._moves)
        source_nodes, failed_rates = {source.node for source in sources}, self._failed_rates.copy()
        self._visited_nodes |= source_nodes
        self._vacating_nodes |= source_nodes
        for source in sources:
            for other in sorted(source.slot_loads, key=lambda other: (-other.count_cabled_servers(), -other.rate)):
                if self._can_displace(load, other, source) and (target := self._find_room(other)):
                    self._moves.append(_Move(other, source, target))
                    source.slot_loads.remove(other)
                    target.slot_loads.append(other)
                    if process.can_accept(load):
                        self._vacating_nodes -= source_nodes
                        return True
        self._vacating_nodes -= source_nodes
        if len(self._moves) > move_count:
            # The searches that failed after these moves may succeed with the room that the rollback frees.
            self._failed_rates = failed_rates
        while len(self._moves) > move_count:
            move = self._moves.pop()
            move.target.slot_loads.remove(move.load)
            move.source.slot_loads.append(move.load)
        return False

    def _can_displace(self, load: SlotLoad, other: SlotLoad, source: Candidate) -> bool:
        return (
            (self._displaces_faster_slots or other.rate <= load.rate)
            and _can_move(other, source, self._fixed_slots)
            and not any(move.load is other for move in self._moves)
        )
