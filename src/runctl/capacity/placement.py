"""Which readout process gets which slot: pure functions of a snapshot."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from msgspec import Struct

from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.loans import CapacityShare
from runctl.model.spec import NodeSpec


class SlotLoad(Struct, frozen=True, gc=False):
    slot: SlotId
    dump_bytes_per_s: float = 0.0
    # The slot's share of the load. It grows with the slot's rate.
    weight: float = 1.0
    ring_headroom_s: float = 0.0
    # The slot may crash its owners, so it joins only other isolated slots, and only if no process is empty.
    is_isolated: bool = False
    excluded_servers: tuple[str, ...] = ()
    # None means every server.
    cabled_servers: frozenset[str] | None = None
    # The slot is isolated, and its owner has crashed in isolation too.
    needs_own_process: bool = False
    # No run or dump requests unsaved ticks of it. It has an owner only while no other slot needs that capacity.
    is_excluded: bool = False

    @property
    def rate(self) -> int:
        """`dump_bytes_per_s` as a positive integer, so that sums of rates can be updated without rounding errors."""
        return max(1, round(self.dump_bytes_per_s))

    def allows_server(self, server: str) -> bool:
        return server not in self.excluded_servers and (self.cabled_servers is None or server in self.cabled_servers)

    def can_share_isolation(self, other: "SlotLoad") -> bool:
        return other.is_isolated and not (self.needs_own_process or other.needs_own_process)

    def count_cabled_servers(self) -> float:
        return float("inf") if self.cabled_servers is None else len(self.cabled_servers)


def list_included_loads(loads: Sequence[SlotLoad]) -> list[SlotLoad]:
    return [load for load in loads if not load.is_excluded]


@dataclass(slots=True)
class Candidate:
    node: str
    server: str
    rack: str
    slot_capacity: int
    bandwidth_bytes_per_s: float = float("inf")
    is_in_backoff: bool = False
    slot_loads: list[SlotLoad] = field(default_factory=list)
    # It is probably failing now, unlike a process in backoff, which has failed and returned.
    is_suspected: bool = False
    row: str | None = None
    has_etcd_member: bool = False
    # It is reachable and not draining, so it can be given slots.
    is_available: bool = True
    # It has no current report, or reports a backlog of its own.
    is_behind: bool = False
    # The fraction of the last several seconds in which it was available and behind.
    behind_fraction: float = 0.0
    # The slots that it last reported as saving, in any role.
    saving_slots: Collection[SlotId] = ()
    # The sum of declared rates that it can save, if it has been found slow. Only standbys are reserved by it.
    measured_bytes_per_s: float = float("inf")
    # The other processes of a server with limited bandwidth. Their shares of it form one pool.
    siblings: list["Candidate"] = field(default_factory=list, compare=False, repr=False)

    def compute_utilization(self, extra_weight: float = 0.0) -> float:
        return (sum([load.weight for load in self.slot_loads]) + extra_weight) / self.slot_capacity

    def can_accept(self, load: SlotLoad) -> bool:
        """Return whether the process can own `load` too."""
        return self._can_add(load, self.slot_loads, self._list_sibling_loads())

    def can_accept_alone(self, load: SlotLoad) -> bool:
        """Return whether the process could own `load` if it and its siblings had no other slots."""
        return self._can_add(load, [], [])

    def can_save(self, load: SlotLoad, other_loads: Sequence[SlotLoad], sibling_loads: Sequence[SlotLoad] = ()) -> bool:
        """Return whether the process can save `load` beside its own slots and `other_loads`, without owning it.

        `sibling_loads` are what the siblings would then save beside their own slots.
        """
        if load.is_excluded:
            return self.can_accept_alone(load)
        loads = list_included_loads([*self.slot_loads, *other_loads])
        return self._can_add(load, loads, list_included_loads([*self._list_sibling_loads(), *sibling_loads]))

    def is_too_slow(self, added_loads: Sequence[SlotLoad]) -> bool:
        if self.measured_bytes_per_s == float("inf"):
            return False
        loads = list_included_loads([*self.slot_loads, *added_loads])
        return sum([load.dump_bytes_per_s for load in loads]) > self.measured_bytes_per_s

    def _list_sibling_loads(self) -> list[SlotLoad]:
        return [load for sibling in self.siblings for load in sibling.slot_loads]

    def _can_add(self, load: SlotLoad, loads: Sequence[SlotLoad], sibling_loads: Sequence[SlotLoad]) -> bool:
        bytes_per_s, max_bytes_per_s = sum([other.dump_bytes_per_s for other in loads]), self.bandwidth_bytes_per_s
        if self.siblings:
            bytes_per_s += sum([other.dump_bytes_per_s for other in sibling_loads if other.slot != load.slot])
            max_bytes_per_s = round(
                max_bytes_per_s + sum([sibling.bandwidth_bytes_per_s for sibling in self.siblings]), 3
            )
        return (
            len(loads) < self.slot_capacity
            and (not load.is_isolated or all(map(load.can_share_isolation, loads)))
            and bytes_per_s + load.dump_bytes_per_s <= max_bytes_per_s
            and load.allows_server(self.server)
        )


def compute_slot_capacity(node: NodeSpec) -> int:
    """Return the readout process's share of its server's `slot_capacity`."""
    process_index = int(node.name.rpartition("-")[2])
    return len(range(process_index, node.server.slot_capacity, node.server.readout_process_count))


def compute_bandwidth(node: NodeSpec) -> float:
    """Return the readout process's share of its server's `bandwidth_bytes_per_s`."""
    return (node.server.bandwidth_bytes_per_s or math.inf) / node.server.readout_process_count


def compute_full_share(node: NodeSpec) -> CapacityShare:
    return CapacityShare(compute_slot_capacity(node), compute_bandwidth(node))


def build_candidates(shares: Iterable[tuple[NodeSpec, CapacityShare]]) -> list[Candidate]:
    candidates = []
    pools: defaultdict[str, list[Candidate]] = defaultdict(list)
    for node, share in shares:
        server = node.server
        candidate = Candidate(
            node.name,
            server.name,
            server.rack,
            share.slot_count,
            share.bytes_per_s,
            row=server.row,
            has_etcd_member=NodeKind.ETCD in server.roles,
        )
        candidates.append(candidate)
        if server.bandwidth_bytes_per_s:
            pools[server.name].append(candidate)
    for candidate in candidates:
        candidate.siblings = [other for other in pools[candidate.server] if other is not candidate]
    return candidates


def copy_candidates(candidates: Collection[Candidate], omits_excluded_slots: bool = False) -> list[Candidate]:
    """Return copies whose `slot_loads` the caller may change. Their siblings are copies too."""
    originals = {process.node: process for candidate in candidates for process in (candidate, *candidate.siblings)}
    copies = {
        node: replace(
            old, slot_loads=list_included_loads(old.slot_loads) if omits_excluded_slots else list(old.slot_loads)
        )
        for node, old in originals.items()
    }
    for copy in copies.values():
        copy.siblings = [copies[sibling.node] for sibling in copy.siblings]
    return [copies[candidate.node] for candidate in candidates]


def place_slots(slot_loads: Sequence[SlotLoad], candidates: Sequence[Candidate]) -> dict[SlotId, str]:
    """Return a node for each slot that fits. When not all fit, those with the least ring headroom are placed."""
    by_urgency = sorted(slot_loads, key=lambda load: (load.is_isolated, load.ring_headroom_s, -load.weight, load.slot))
    placement = _place_in_order(by_urgency, candidates)
    if len(placement) == len(slot_loads):
        return placement
    # Small slots may have fragmented the bandwidth that a large one needs.
    by_size = sorted(by_urgency, key=lambda load: (load.is_isolated, -load.dump_bytes_per_s))
    return max(placement, _place_in_order(by_size, candidates), key=len)


class Displacement(NamedTuple):
    # The slots that fit once `excluded_slots` have no owners.
    waiting_slots: list[SlotId]
    excluded_slots: list[SlotId]


def plan_displacement(slot_loads: Sequence[SlotLoad], candidates: Sequence[Candidate]) -> Displacement:
    """Make room among `candidates` for `slot_loads`, none of which fits now."""
    displacement = Displacement([], [])
    if not slot_loads:
        return displacement
    placement = place_slots(slot_loads, copy_candidates(candidates, omits_excluded_slots=True))
    copies = {candidate.node: candidate for candidate in copy_candidates(candidates)}
    for load in slot_loads:
        if chosen := copies.get(placement.get(load.slot, "")):
            for other in list(chosen.slot_loads):
                if other.is_excluded and not chosen.can_accept(load):
                    chosen.slot_loads.remove(other)
                    displacement.excluded_slots.append(other.slot)
            chosen.slot_loads.append(load)
            displacement.waiting_slots.append(load.slot)
    return displacement


def _place_in_order(slot_loads: Sequence[SlotLoad], candidates: Sequence[Candidate]) -> dict[SlotId, str]:
    candidates = [candidate for candidate in candidates if len(candidate.slot_loads) < candidate.slot_capacity]
    # Without siblings, only the chosen processes need to be copied.
    if has_siblings := any(candidate.siblings for candidate in candidates):
        candidates = copy_candidates(candidates)
    # Equally loaded processes are taken from each rack in turn.
    rack_sizes: Counter[str] = Counter()
    rack_positions = []
    for candidate in candidates:
        rack_sizes[candidate.rack] += 1
        rack_positions.append(rack_sizes[candidate.rack])

    def rank_candidate(index: int) -> tuple[bool, tuple[bool, bool], float, int, int]:
        candidate = candidates[index]
        has_isolated_slot = any(load.is_isolated for load in candidate.slot_loads)
        risk = candidate.is_suspected, candidate.is_in_backoff
        return has_isolated_slot, risk, candidate.compute_utilization(), rack_positions[index], index

    heap = sorted(map(rank_candidate, range(len(candidates))))
    placement = {}
    for load in sorted(slot_loads, key=SlotLoad.count_cabled_servers):
        unsuitable = []
        while heap and not candidates[heap[0][-1]].can_accept(load):
            unsuitable.append(heapq.heappop(heap))
        if heap:
            index = heapq.heappop(heap)[-1]
            chosen = candidates[index] = candidates[index] if has_siblings else replace(candidates[index])
            chosen.slot_loads = [*chosen.slot_loads, load]
            placement[load.slot] = chosen.node
            if len(chosen.slot_loads) < chosen.slot_capacity:
                heapq.heappush(heap, rank_candidate(index))
        for rank in unsuitable:
            heapq.heappush(heap, rank)
    return _gather_neighbours(placement, slot_loads)


def _gather_neighbours(placement: dict[SlotId, str], slot_loads: Sequence[SlotLoad]) -> dict[SlotId, str]:
    """Exchange equivalent slots so that a process gets consecutive ones, which usually share one front-end request."""
    equivalent_slots: defaultdict[object, list[SlotId]] = defaultdict(list)
    for load in slot_loads:
        if load.slot in placement:
            constraints = load.is_isolated, load.needs_own_process, load.excluded_servers, load.cabled_servers
            equivalent_slots[load.dump_bytes_per_s, round(load.weight), constraints].append(load.slot)
    return {
        slot: node
        for slots in equivalent_slots.values()
        for slot, node in zip(sorted(slots), sorted(placement[slot] for slot in slots), strict=True)
    }


def plan_rebalance(candidates: Sequence[Candidate]) -> dict[SlotId, str]:
    """Return moves to the least loaded processes, each of which lowers the higher load of the two involved."""
    candidates = copy_candidates(
        [candidate for candidate in candidates if not any(load.is_isolated for load in candidate.slot_loads)]
    )
    targets = [candidate for candidate in candidates if not candidate.is_in_backoff]
    moves: dict[SlotId, str] = {}
    utilizations = {candidate.node: candidate.compute_utilization() for candidate in candidates}
    cablings = {load.cabled_servers for candidate in candidates for load in candidate.slot_loads if load.cabled_servers}
    cables = {target.node: {servers for servers in cablings if target.server in servers} for target in targets}
    while targets := [target for target in targets if len(target.slot_loads) < target.slot_capacity]:
        target = min(targets, key=lambda candidate: utilizations[candidate.node])
        # The margin of a fifth of the slot's weight keeps noise in the measured rates from causing moves.
        useful_moves = (
            (source, load)
            for source in sorted(candidates, key=lambda candidate: -utilizations[candidate.node])
            for load in source.slot_loads
            if load.allows_server(target.server)
            and target.compute_utilization(1.2 * load.weight) < utilizations[source.node]
            and load.slot not in moves
            and target.can_accept(load)
        )
        move = next(useful_moves, None)
        if move is None:
            targets = [other for other in targets if cables[other.node] != cables[target.node]]
            continue
        source, load = move
        source.slot_loads.remove(load)
        target.slot_loads.append(load)
        utilizations.update({changed.node: changed.compute_utilization() for changed in (source, target)})
        moves[load.slot] = target.node
    return moves
