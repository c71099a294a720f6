"""Which readout process gets which slot: pure functions of a snapshot."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from msgspec import Struct

from runctl.model.identifiers import SlotId


class SlotLoad(Struct, frozen=True, gc=False):
    slot: SlotId
    dump_bytes_per_s: float = 0.0
    # The slot's share of the load. It grows with the measured rate.
    weight: float = 1.0
    ring_headroom_s: float = 0.0
    # The slot crashes its owners, so it needs a process of its own.
    is_isolated: bool = False
    excluded_servers: tuple[str, ...] = ()
    # None means every server.
    cabled_servers: frozenset[str] | None = None

    def allows_server(self, server: str) -> bool:
        return server not in self.excluded_servers and (self.cabled_servers is None or server in self.cabled_servers)

    def count_cabled_servers(self) -> float:
        return float("inf") if self.cabled_servers is None else len(self.cabled_servers)


@dataclass(slots=True)
class Candidate:
    node: str
    server: str
    rack: str
    slot_capacity: int
    bandwidth_bytes_per_s: float = float("inf")
    is_on_probation: bool = False
    demands: list[SlotLoad] = field(default_factory=list)
    # It is probably failing now, unlike a process on probation, which has failed and returned.
    is_suspected: bool = False
    row: str | None = None
    has_etcd_member: bool = False

    def compute_load(self, extra_weight: float = 0.0) -> float:
        return (sum([demand.weight for demand in self.demands]) + extra_weight) / self.slot_capacity

    def can_accept(self, demand: SlotLoad) -> bool:
        used_bytes_per_s = sum([other.dump_bytes_per_s for other in self.demands])
        return (
            len(self.demands) < (1 if demand.is_isolated else self.slot_capacity)
            and used_bytes_per_s + demand.dump_bytes_per_s <= self.bandwidth_bytes_per_s
            and demand.allows_server(self.server)
        )


def place_slots(demands: Sequence[SlotLoad], candidates: Sequence[Candidate]) -> dict[SlotId, str]:
    """Return a node for each slot that fits. When not all fit, those with the least ring headroom are placed."""
    by_urgency = sorted(demands, key=lambda item: (item.is_isolated, item.ring_headroom_s, -item.weight, item.slot))
    placement = _place_in_order(by_urgency, candidates)
    if len(placement) == len(demands):
        return placement
    # Small slots may have fragmented the bandwidth that a large one needs.
    by_size = sorted(by_urgency, key=lambda item: (item.is_isolated, -item.dump_bytes_per_s))
    return max(placement, _place_in_order(by_size, candidates), key=len)


def _place_in_order(demands: Sequence[SlotLoad], candidates: Sequence[Candidate]) -> dict[SlotId, str]:
    candidates = [candidate for candidate in candidates if len(candidate.demands) < candidate.slot_capacity]
    # Equally loaded processes are taken from each rack in turn.
    rack_sizes: Counter[str] = Counter()
    rack_positions = []
    for candidate in candidates:
        rack_sizes[candidate.rack] += 1
        rack_positions.append(rack_sizes[candidate.rack])

    def rank_candidate(index: int) -> tuple[bool, tuple[bool, bool], float, int, int]:
        candidate = candidates[index]
        has_isolated_slot = any(demand.is_isolated for demand in candidate.demands)
        risk = candidate.is_suspected, candidate.is_on_probation
        return has_isolated_slot, risk, candidate.compute_load(), rack_positions[index], index

    heap = sorted(map(rank_candidate, range(len(candidates))))
    placement = {}
    for demand in sorted(demands, key=SlotLoad.count_cabled_servers):
        unsuitable = []
        while heap and not candidates[heap[0][-1]].can_accept(demand):
            unsuitable.append(heapq.heappop(heap))
        if heap:
            index = heapq.heappop(heap)[-1]
            chosen = candidates[index] = replace(candidates[index], demands=[*candidates[index].demands, demand])
            placement[demand.slot] = chosen.node
            if len(chosen.demands) < chosen.slot_capacity:
                heapq.heappush(heap, rank_candidate(index))
        for rank in unsuitable:
            heapq.heappush(heap, rank)
    return _gather_neighbours(placement, demands)


def _gather_neighbours(placement: dict[SlotId, str], demands: Sequence[SlotLoad]) -> dict[SlotId, str]:
    """Exchange equivalent slots so that a process gets consecutive ones, which usually share one front-end request."""
    equivalent_slots: defaultdict[object, list[SlotId]] = defaultdict(list)
    for item in demands:
        if item.slot in placement:
            constraints = item.is_isolated, item.excluded_servers, item.cabled_servers
            equivalent_slots[item.dump_bytes_per_s, round(item.weight), constraints].append(item.slot)
    return {
        slot: node
        for slots in equivalent_slots.values()
        for slot, node in zip(sorted(slots), sorted(placement[slot] for slot in slots), strict=True)
    }


def plan_rebalance(candidates: Sequence[Candidate]) -> dict[SlotId, str]:
    """Return moves to the least loaded processes, each of which lowers the higher load of the two involved."""
    candidates = [
        replace(candidate, demands=list(candidate.demands))
        for candidate in candidates
        if not any(demand.is_isolated for demand in candidate.demands)
    ]
    targets = [candidate for candidate in candidates if not candidate.is_on_probation]
    moves: dict[SlotId, str] = {}
    loads = {candidate.node: candidate.compute_load() for candidate in candidates}
    cablings = {
        demand.cabled_servers for candidate in candidates for demand in candidate.demands if demand.cabled_servers
    }
    cables = {target.node: {servers for servers in cablings if target.server in servers} for target in targets}
    while targets := [target for target in targets if len(target.demands) < target.slot_capacity]:
        target = min(targets, key=lambda candidate: loads[candidate.node])
        # The margin of a fifth of the slot's weight keeps noise in the measured rates from causing moves.
        useful_moves = (
            (source, demand)
            for source in sorted(candidates, key=lambda candidate: -loads[candidate.node])
            for demand in source.demands
            if demand.allows_server(target.server)
            and target.compute_load(1.2 * demand.weight) < loads[source.node]
            and demand.slot not in moves
            and target.can_accept(demand)
        )
        move = next(useful_moves, None)
        if move is None:
            targets = [other for other in targets if cables[other.node] != cables[target.node]]
            continue
        source, demand = move
        source.demands.remove(demand)
        target.demands.append(demand)
        loads.update({changed.node: changed.compute_load() for changed in (source, target)})
        moves[demand.slot] = target.node
    return moves
