"""Makes room for slots that fit no process, by moving other slots to processes that have room. It does no I/O.

A slot may be cabled only to servers that are full of slots which could run anywhere. Or it may need more bandwidth than
any one server has left. The search is depth-first, and tries to vacate each process once for each such slot.
"""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from runctl.capacity.placement import Candidate, SlotLoad, copy_candidates, place_slots
from runctl.model.identifiers import SlotId

# The servers to which a slot is cabled, and those that it must avoid.
_Constraints = tuple[frozenset[str] | None, tuple[str, ...]]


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
        if not load.is_isolated and (moves := search.add_load(load)) is not None:
            plans[load.slot] = {move.load.slot: move.target.node for move in moves}
    return plans


class _RoomSearch:
    def __init__(self, processes: list[Candidate], fixed_slots: set[SlotId]) -> None:
        self._processes = {process.node: process for process in processes}
        self._fixed_slots = fixed_slots
        self._moves: list[_Move] = []
        self._visited_nodes: set[str] = set()
        # The lowest rate for which a search has failed since the last success. This bounds the cost of a failure.
        self._failed_rates: dict[_Constraints, float] = {}

    def add_load(self, load: SlotLoad) -> list[_Move] | None:
        """Charge `load` to a process, and return the moves that this needs. None means that no way was found."""
        self._moves, self._visited_nodes = [], set()
        if (process := self._find_room(load, load.excluded_servers)) is None:
            return None
        process.slot_loads.append(load)
        self._fixed_slots |= {load.slot, *(move.load.slot for move in self._moves)}
        self._failed_rates.clear()
        return self._moves

    def _find_room(self, load: SlotLoad, failing_servers: tuple[str, ...]) -> Candidate | None:
        """Return a process that accepts `load` after the moves that this call adds. None goes to `failing_servers`."""
        load = replace(load, excluded_servers=failing_servers)
        constraints = load.cabled_servers, failing_servers
        if load.dump_bytes_per_s >= self._failed_rates.get(constraints, math.inf):
            return None
        processes = [
            process
            for process in self._processes.values()
            if load.allows_server(process.server) and process.node not in self._visited_nodes
        ]
        if placement := place_slots([load], [process for process in processes if process.can_accept(load)]):
            return self._processes[placement[load.slot]]
        for process in processes:
            if process.node not in self._visited_nodes and self._vacate_process(process, load):
                return process
        self._failed_rates[constraints] = load.dump_bytes_per_s
        return None

    def _vacate_process(self, process: Candidate, load: SlotLoad) -> bool:
        """Move slots away until `process` accepts `load`. If that fails, nothing is moved."""
        # The processes of a server with limited bandwidth share it, so the slots of each may be in the way.
        sources, move_count = [process, *process.siblings], len(self._moves)
        self._visited_nodes.update(source.node for source in sources)
        for source in sources:
            for other in sorted(source.slot_loads, key=lambda other: (-other.count_cabled_servers(), -other.rate)):
                is_moved = any(move.load is other for move in self._moves)
                if is_moved or other.is_isolated or other.slot in self._fixed_slots:
                    continue
                if target := self._find_room(other, load.excluded_servers):
                    self._moves.append(_Move(other, source, target))
                    source.slot_loads.remove(other)
                    target.slot_loads.append(other)
                    if process.can_accept(load):
                        return True
        while len(self._moves) > move_count:
            move = self._moves.pop()
            move.target.slot_loads.remove(move.load)
            move.source.slot_loads.append(move.load)
        return False
