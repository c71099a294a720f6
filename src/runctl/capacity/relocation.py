"""Makes room for slots that fit no process, by moving other slots to processes that have room. It does no I/O.

A slot may be cabled only to servers that are full of slots which could run anywhere. Or it may need more bandwidth than
any one server has left. The search is depth-first, and tries to vacate each process once in each of two passes.

In the first pass, no slot displaces one with a higher rate. A search for a faster slot can fail at every process, and
would leave none unvisited for the slower slots that could move.

If both fail, a fast slot may be using the bandwidth of a process with unused `slot_capacity`. That slot is removed
first and placed on another server, so that the slots which it displaces there can move to its former process.
"""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.capacity.placement import Candidate, SlotLoad, copy_candidates, place_slots
from runctl.model.identifiers import SlotId

# Each attempt to exchange a fast slot costs two searches, so one `plan_relocations` stops after this many have failed.
MAX_FAILED_EXCHANGE_COUNT = 3

# The servers to which a slot is cabled, those that it must avoid, and whether it may displace a faster slot.
_Constraints = tuple[frozenset[str] | None, tuple[str, ...], bool]


class _Move(NamedTuple):
    load: SlotLoad
    source: Candidate
    target: Candidate


def plan_relocations(
    slot_loads: Sequence[SlotLoad], candidates: Sequence[Candidate], fixed_slots: Collection[SlotId] = ()
) -> dict[SlotId, dict[SlotId, str]]:
    """Return, for each of `slot_loads` for which there is a way, the new nodes of the other slots that must move.

    None of `slot_loads` fits `candidates` now. The `fixed_slots` are not moved.
    """
    if not slot_loads or all(len(process.slot_loads) >= process.slot_capacity for process in candidates):
        return {}
    search, plans = _RoomSearch(copy_candidates(candidates), set(fixed_slots)), {}
    for load in sorted(slot_loads, key=lambda load: (load.count_cabled_servers(), load.slot)):
        if load.is_isolated:
            continue
        if (nodes := search.add_load(load) or search.add_load_by_exchange(load)) is not None:
            plans[load.slot] = {slot: node for slot, node in nodes.items() if slot != load.slot}
    return plans


class _RoomSearch:
    def __init__(self, processes: list[Candidate], fixed_slots: set[SlotId]) -> None:
        self._processes = {process.node: process for process in processes}
        self._fixed_slots = fixed_slots
        self._moves: list[_Move] = []
        self._visited_nodes: set[str] = set()
        # The visited nodes for which `_vacate_process` has not returned yet. No slot moves to them.
        self._vacating_nodes: set[str] = set()
        self._displaces_faster_slots = False
        # The lowest rate for which a search has failed since the last success. This bounds the cost of a failure.
        self._failed_rates: dict[_Constraints, float] = {}
        self._failed_exchange_count = 0

    def add_load(self, load: SlotLoad) -> dict[SlotId, str] | None:
        """Charge `load` to a process, and return its node and the moved slots'. None means that no way was found."""
        for displaces_faster_slots in (False, True):
            self._moves, self._visited_nodes, self._displaces_faster_slots = [], set(), displaces_faster_slots
            if process := self._find_room(load, load.excluded_servers):
                process.slot_loads.append(load)
                nodes = {move.load.slot: move.target.node for move in self._moves} | {load.slot: process.node}
                self._fixed_slots.update(nodes)
                self._failed_rates.clear()
                return nodes
        return None

    def add_load_by_exchange(self, load: SlotLoad) -> dict[SlotId, str] | None:
        """Like `add_load`, but first move a faster slot away from a process that has unused `slot_capacity`."""
        processes = list(self._processes.values())
        for source in sorted(processes, key=lambda process: len(process.slot_loads) - process.slot_capacity):
            is_full = len(source.slot_loads) >= source.slot_capacity
            if is_full or self._failed_exchange_count >= MAX_FAILED_EXCHANGE_COUNT:
                break
            fastest = max(filter(self._can_move, source.slot_loads), key=lambda other: other.rate, default=None)
            if fastest is None or fastest.rate <= load.rate or source.server in load.excluded_servers:
                continue
            trial = _RoomSearch(copy_candidates(processes), set(self._fixed_slots))
            trial._processes[source.node].slot_loads.remove(fastest)
            servers = (fastest.cabled_servers or frozenset(process.server for process in processes)) - {source.server}
            removed = replace(fastest, cabled_servers=servers, excluded_servers=load.excluded_servers)
            if (exchanged_nodes := trial.add_load(removed)) and (nodes := trial.add_load(load)):
                self._processes, self._fixed_slots = trial._processes, trial._fixed_slots
                self._failed_rates.clear()
                return exchanged_nodes | nodes
            self._failed_exchange_count += 1
        return None

    def _find_room(self, load: SlotLoad, failing_servers: tuple[str, ...]) -> Candidate | None:
        """Return a process that accepts `load` after the moves that this call adds. None goes to `failing_servers`."""
        load = replace(load, excluded_servers=failing_servers)
        constraints = load.cabled_servers, failing_servers, self._displaces_faster_slots
        if load.dump_bytes_per_s >= self._failed_rates.get(constraints, math.inf):
            return None
        processes = [
            process
            for process in self._processes.values()
            if load.allows_server(process.server) and process.node not in self._vacating_nodes
        ]
        if placement := place_slots([load], [process for process in processes if process.can_accept(load)]):
            return self._processes[placement[load.slot]]
        for process in processes:
            is_eligible = process.node not in self._visited_nodes and process.can_accept_alone(load)
            if is_eligible and self._vacate_process(process, load):
                return process
        self._failed_rates[constraints] = load.dump_bytes_per_s
        return None

    def _vacate_process(self, process: Candidate, load: SlotLoad) -> bool:
        """Move slots away until `process` accepts `load`. If that fails, nothing is moved."""
        # The processes of a server with limited bandwidth share it, so the slots of each may be in the way.
        sources, move_count = [process, *process.siblings], len(self._moves)
        source_nodes, failed_rates = {source.node for source in sources}, dict(self._failed_rates)
        self._visited_nodes |= source_nodes
        self._vacating_nodes |= source_nodes
        for source in sources:
            for other in sorted(source.slot_loads, key=lambda other: (-other.count_cabled_servers(), -other.rate)):
                if self._can_displace(load, other) and (target := self._find_room(other, load.excluded_servers)):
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

    def _can_displace(self, load: SlotLoad, other: SlotLoad) -> bool:
        return (
            (self._displaces_faster_slots or other.rate <= load.rate)
            and self._can_move(other)
            and not any(move.load is other for move in self._moves)
        )

    def _can_move(self, load: SlotLoad) -> bool:
        return not load.is_isolated and load.slot not in self._fixed_slots
