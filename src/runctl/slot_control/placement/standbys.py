"""The slots that each readout process has in each role, and which one is a slot's standby. There is no I/O here.

A standby is reserved if its process has room for its own slots and for all the standbys that the loss of the owner's
rack would start there. A slot without such a process gets an unreserved standby, which saves if it has room by then.

One rack's standbys are spread over the other racks by rate, in proportion to their capacity, so that all survivors
share a rack's loss. One owner's slots get distinct standby processes, because a slow owner can shed only as much work
as its standbys have room for (journal/leases-by-progress.md).
"""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import combinations, islice
from typing import NamedTuple

from runctl.capacity.placement import Candidate, SlotLoad, list_included_loads
from runctl.model.identifiers import SlotId

# In a nearly full cell, few processes have room for two racks. A standby's search for one visits at most this many.
MAX_TWO_RACK_SEARCH_COUNT = 100

# The kind and the name of a failure domain.
Domain = tuple[str, str]
# Returns the racks of the first copyset of the process with the given node name.
CopysetRacks = Callable[[str], Collection[str]]


class SlotNodes(NamedTuple):
    """The node names of one slot's writers."""

    owner: str | None = None
    standby: str | None = None
    auxiliary: str | None = None


class StandbyRisks(NamedTuple):
    """The drawbacks of one process as a slot's standby, the worst first."""

    shares_rack: bool = False
    is_unreserved: bool = False
    is_too_slow: bool = False
    is_suspected: bool = False
    is_unreserved_for_row: bool = False
    # The loss of two servers with etcd members can cost the quorum, and then neither writer could be replaced.
    shares_etcd_role: bool = False
    is_in_backoff: bool = False
    # The loss of the owner's rack and another could start more slots than it has room for, although the cell has room.
    is_unreserved_for_two_racks: bool = False


def _get_rack_domain(process: Candidate) -> Domain:
    return "rack", process.rack


def _get_widest_domain(process: Candidate) -> Domain:
    return ("row", process.row) if process.row else _get_rack_domain(process)


def _list_domains(process: Candidate) -> set[Domain]:
    return {_get_rack_domain(process), _get_widest_domain(process)}


class CapacityLedger:
    """The slots that each process has in each role. An update or a selection never visits the other slots."""

    def __init__(self, processes: Iterable[Candidate]) -> None:
        """The ledger maintains the `slot_loads` of `processes`, which must be empty."""
        self.processes = {process.node: process for process in processes}
        self._entries: dict[SlotId, tuple[SlotLoad, SlotNodes]] = {}
        self.excluded_slots: set[SlotId] = set()
        self.rack_processes: defaultdict[str, list[Candidate]] = defaultdict(list)
        # The `slot_capacity` of the available processes.
        self._capacities: Counter[Domain] = Counter()
        self._total_capacity = 0
        # What the loss of the two largest racks would leave of it.
        self._two_rack_capacity = 0
        # By a standby's node, and then by a rack or row: the slots that the loss of that domain would start there.
        self._started_loads: defaultdict[str, defaultdict[Domain, list[SlotLoad]]] = defaultdict(
            lambda: defaultdict(list)
        )
        self.auxiliary_loads: defaultdict[str, list[SlotLoad]] = defaultdict(list)
        # The same, and then by the racks of the owner and the standby.
        self._dormant_loads: defaultdict[str, defaultdict[frozenset[str], list[SlotLoad]]] = defaultdict(
            lambda: defaultdict(list)
        )
        # By an owner's node: the number of its slots that each auxiliary writer's node has.
        self.auxiliary_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # The results of `has_room_for_two_racks`, until the loads of the process or of a sibling change.
        self._two_rack_results: dict[str, bool] = {}
        # By an owner's node: the number of its slots that each standby's node has.
        self._shared_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # By an owner's rack: the rate of its slots whose standbys are in each other rack.
        self._spread_rates: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # By rack, the rates of its owners and of its standbys; by node, the sum of both.
        self._owner_rates: Counter[str] = Counter()
        self._standby_rates: Counter[str] = Counter()
        self.node_rates: Counter[str] = Counter()
        for process in self.processes.values():
            self.rack_processes[process.rack].append(process)
            self._add_capacity(process, process.slot_capacity * process.is_available)

    def set_availability(self, node: str, is_available: bool) -> None:
        process = self.processes[node]
        if is_available != process.is_available:
            process.is_available = is_available
            self._add_capacity(process, process.slot_capacity if is_available else -process.slot_capacity)

    def set_slot(self, load: SlotLoad, nodes: SlotNodes) -> None:
        if self._entries.get(load.slot) != (load, nodes):
            self.remove_slot(load.slot)
            self._entries[load.slot] = load, nodes
            if load.is_excluded:
                self.excluded_slots.add(load.slot)
            for loads in self._list_load_lists(nodes):
                loads.append(load)
            self._add_rate(nodes, load.rate, 1)

    def remove_slot(self, slot: SlotId) -> None:
        if slot in self._entries:
            load, nodes = self._entries.pop(slot)
            self.excluded_slots.discard(slot)
            for loads in self._list_load_lists(nodes):
                loads.remove(load)
            self._add_rate(nodes, -load.rate, -1)

    def discard_results(self, node: str) -> None:
        """Call this after a change of what the process `node` can save."""
        for process in (self.processes[node], *self.processes[node].siblings):
            self._two_rack_results.pop(process.node, None)

    def list_candidates(self) -> list[Candidate]:
        return [process for process in self.processes.values() if process.is_available]

    def sum_saved_rates(self) -> Counter[str]:
        """Return, by node, the rate of the slots whose first available writer is there."""
        rates: Counter[str] = Counter()
        for load, nodes in self._entries.values():
            if node := next((node for node in nodes if node and self.processes[node].is_available), None):
                rates[node] += load.rate
        return rates

    def is_reserved(self, slot: SlotId) -> bool:
        """Where too many standbys share a process, those with the lowest slot IDs count as reserved."""
        load, nodes = self._entries[slot]
        if nodes.owner is None or nodes.standby is None:
            return False
        owner, standby = self.processes[nodes.owner], self.processes[nodes.standby]
        earlier = [other for other in self._started_loads[standby.node][_get_rack_domain(owner)] if other.slot < slot]
        sibling_loads = self._list_sibling_loads(standby, _get_rack_domain(owner))
        earlier_sibling_loads = [other for other in sibling_loads if other.slot < slot]
        return (
            standby.rack != owner.rack
            and standby.can_save(load, earlier, earlier_sibling_loads)
            and not standby.is_too_slow([*earlier, load])
        )

    def list_unreserved_slots(self, standby_node: str) -> set[SlotId]:
        process = self.processes.get(standby_node)
        nodes = [other.node for other in (process, *process.siblings)] if process else []
        slots = {load.slot for node in nodes for loads in self._started_loads[node].values() for load in loads}
        return {slot for slot in slots if not self.is_reserved(slot)}

    def list_exposed_slots(self) -> list[SlotId]:
        """Return the included slots that lack three writers in distinct racks, or room on the second or the third."""

        def is_exposed(nodes: SlotNodes) -> bool:
            racks = {self.processes[node].rack for node in nodes if node}
            return len(racks) < len(nodes) or not all(map(self.has_room_for_two_racks, filter(None, nodes[1:])))

        return [slot for slot, (load, nodes) in self._entries.items() if not load.is_excluded and is_exposed(nodes)]

    def is_concentrated(self, slot: SlotId) -> bool:
        """Return whether the rack of the slot's standby has more than its share of the standbys of the owner's rack."""
        _, nodes = self._entries[slot]
        if nodes.owner is None or nodes.standby is None:
            return False
        return self._exceeds_share(self.processes[nodes.owner], self.processes[nodes.standby].rack)

    def list_concentrated_slots(self, owner_rack: str) -> list[SlotId]:
        slots = [load.slot for process in self.rack_processes[owner_rack] for load in process.slot_loads]
        return list(filter(self.is_concentrated, slots))

    def select_standby(
        self,
        load: SlotLoad,
        owner_node: str,
        current_node: str | None = None,
        list_copyset_racks: CopysetRacks = lambda _: (),
    ) -> str | None:
        """Return the best standby, which is `current_node` unless another is strictly better.

        The slot must be in the ledger without a standby.
        """
        owner = self.processes[owner_node]
        best = self._find_best_standby(load, owner, list_copyset_racks)
        if best is None:
            return current_node
        risks, process = best
        if current_node is None:
            return process.node
        current = self.processes[current_node]
        current_risks = self._assess_standby(load, owner, current)
        if current_risks.is_unreserved:
            is_better = not risks.is_unreserved or (risks.shares_rack, risks.is_too_slow) < (
                current_risks.shares_rack,
                current_risks.is_too_slow,
            )
        else:
            new_fill, current_fill = (self._compute_fill(owner, other.rack, load.rate) for other in (process, current))
            gains_room = risks.is_unreserved_for_two_racks < current_risks.is_unreserved_for_two_racks
            is_better = risks <= current_risks and (new_fill < current_fill or gains_room)
        return process.node if is_better else current_node

    def has_room_for_two_racks(self, node: str) -> bool:
        """Return whether the process `node` could save all that the loss of any two other racks would start there."""
        if node not in self._two_rack_results:
            process = self.processes[node]
            members = [other.node for other in (process, *process.siblings)]
            racks = {
                name
                for member in members
                for (kind, name), loads in self._started_loads[member].items()
                if loads and kind == "rack"
            }
            pairs = {pair for member in members for pair, loads in self._dormant_loads[member].items() if loads}
            pairs.update(map(frozenset, combinations(racks, 2)))
            self._two_rack_results[node] = all(
                self.can_save_without_racks(process, load, pair)
                for pair in pairs
                if process.rack not in pair
                for load in list_included_loads(self._list_orphaned_loads(process, pair))[:1]
            )
        return self._two_rack_results[node]

    def get_writer_racks(self, nodes: SlotNodes) -> frozenset[str]:
        return frozenset(self.processes[node].rack for node in nodes[:2] if node)

    def _list_orphaned_loads(self, process: Candidate, racks: frozenset[str]) -> list[SlotLoad]:
        """Return the loads that the loss of `racks` would start on `process`."""
        started_loads = self._started_loads[process.node]
        loads = [load for rack in sorted(racks) for load in started_loads.get(("rack", rack), ())]
        return [*loads, *self._dormant_loads[process.node].get(racks, ())]

    def can_save_without_racks(self, process: Candidate, load: SlotLoad, racks: frozenset[str]) -> bool:
        """Return whether `process` could save `load` beside all that the loss of `racks` would start there."""
        others = [other for other in self._list_orphaned_loads(process, racks) if other.slot != load.slot]
        sibling_loads = [other for sibling in process.siblings for other in self._list_orphaned_loads(sibling, racks)]
        return process.can_save(load, others, sibling_loads) and not process.is_too_slow([*others, load])

    def _find_best_standby(
        self, load: SlotLoad, owner: Candidate, list_copyset_racks: CopysetRacks
    ) -> tuple[StandbyRisks, Candidate] | None:
        """Search among the processes with room for the owner's row, then for its rack, and then among all."""
        best: tuple[StandbyRisks, Candidate] | None = None
        for domain, unavoidable_risks in (
            (_get_widest_domain(owner), StandbyRisks()),
            (_get_rack_domain(owner), StandbyRisks(is_unreserved_for_row=True)),
            (None, StandbyRisks(is_unreserved=True, is_unreserved_for_row=True)),
        ):
            candidates = (
                process
                for process in self._iterate_standby_candidates(load, owner, domain, list_copyset_racks)
                if process.is_available and process.server != owner.server and load.allows_server(process.server)
            )
            for process in candidates:
                risks = self._assess_standby(load, owner, process)
                if best is None or risks < best[0]:
                    best = risks, process
                if best[0] <= unavoidable_risks._replace(is_unreserved_for_two_racks=True):
                    break
            else:
                continue
            for process in islice(candidates, MAX_TWO_RACK_SEARCH_COUNT * best[0].is_unreserved_for_two_racks):
                has_room = not self._lacks_two_rack_room(process, owner.rack, {})
                if has_room and (risks := self._assess_standby(load, owner, process)) < best[0]:
                    return risks, process
            break
        return best

    def _iterate_standby_candidates(
        self, load: SlotLoad, owner: Candidate, domain: Domain | None, list_copyset_racks: CopysetRacks
    ) -> Iterator[Candidate]:
        """Yield, in order of preference, the processes that the loss of `domain` would leave with a free slot."""
        shared_counts = self._shared_counts[owner.node]

        def has_room(process: Candidate) -> bool:
            if domain is None:
                return True
            loads = [*process.slot_loads, *self._started_loads[process.node].get(domain, ())]
            slot_count = len(list_included_loads(loads) if self.excluded_slots else loads)
            return slot_count < process.slot_capacity and domain not in _list_domains(process)

        def rank_rack(rack: str) -> tuple[float, float]:
            total_fill = self._standby_rates[rack] / self._capacities["rack", rack]
            return self._compute_fill(owner, rack, load.rate), total_fill

        def rank_process(process: Candidate) -> tuple[int, ...]:
            started_loads = self._started_loads[process.node].get(_get_rack_domain(owner), ())
            started_rate = sum([started.rate for started in started_loads])
            # Such a standby would first have to notice that a node of its copyset has failed with the owner.
            uses_owner_rack = process.is_available and owner.rack in list_copyset_racks(process.node)
            lacks_room = self._lacks_two_rack_room(process, owner.rack, self._dormant_loads[process.node])
            return (
                shared_counts[process.node],
                lacks_room,
                started_rate,
                uses_owner_rack,
                self.node_rates[process.node],
            )

        for rack in sorted((rack for rack in self.rack_processes if self._capacities["rack", rack]), key=rank_rack):
            yield from sorted(filter(has_room, self.rack_processes[rack]), key=rank_process)

    def could_lose_two_racks(self) -> bool:
        return len(self._entries) - len(self.excluded_slots) <= self._two_rack_capacity

    def _lacks_two_rack_room(
        self, process: Candidate, rack: str, dormant_loads: Mapping[frozenset[str], list[SlotLoad]]
    ) -> bool:
        """Return whether one more standby of `rack` could overfill `process` when a second rack fails too.

        Auxiliary writers give way to the spread of standbys, so `dormant_loads` count only among equal processes.
        """
        if not self.could_lose_two_racks():
            return False
        started_loads = self._started_loads[process.node]
        counts = {name: len(loads) for (kind, name), loads in started_loads.items() if kind == "rack" and name != rack}
        for racks, loads in dormant_loads.items():
            if rack in racks:
                counts |= {other: counts.get(other, 0) + len(loads) for other in racks - {rack}}
        started_count = len(started_loads.get(("rack", rack), ())) + max(counts.values(), default=0)
        return len(process.slot_loads) + started_count >= process.slot_capacity

    def _assess_standby(self, load: SlotLoad, owner: Candidate, standby: Candidate) -> StandbyRisks:
        def can_reserve(domain: Domain) -> bool:
            started_loads = self._started_loads[standby.node].get(domain, ())
            return domain not in _list_domains(standby) and standby.can_save(
                load, started_loads, self._list_sibling_loads(standby, domain)
            )

        is_too_slow = standby.is_too_slow([*self._started_loads[standby.node].get(_get_rack_domain(owner), ()), load])
        is_reserved = can_reserve(_get_rack_domain(owner)) and not is_too_slow
        return StandbyRisks(
            shares_rack=standby.rack == owner.rack,
            is_unreserved=not is_reserved,
            is_too_slow=is_too_slow,
            is_suspected=standby.is_suspected,
            is_unreserved_for_row=not (is_reserved and can_reserve(_get_widest_domain(owner))),
            shares_etcd_role=owner.has_etcd_member and standby.has_etcd_member,
            is_in_backoff=standby.is_in_backoff,
            is_unreserved_for_two_racks=self._lacks_two_rack_room(standby, owner.rack, {}),
        )

    def _list_sibling_loads(self, standby: Candidate, domain: Domain) -> list[SlotLoad]:
        return [load for sibling in standby.siblings for load in self._started_loads[sibling.node].get(domain, ())]

    def _compute_fill(self, owner: Candidate, rack: str, extra_rate: float) -> float:
        """Return the rate that the loss of the rack of `owner` would add to `rack`, per slot of its capacity."""
        return (self._spread_rates[owner.rack][rack] + extra_rate) / max(1, self._capacities["rack", rack])

    def _exceeds_share(self, owner: Candidate, rack: str) -> bool:
        other_capacity = self._total_capacity - self._capacities[_get_widest_domain(owner)]
        if other_capacity == 0:
            other_capacity = self._total_capacity - self._capacities[_get_rack_domain(owner)]
        return self._compute_fill(owner, rack, 0) > self._owner_rates[owner.rack] / max(1, other_capacity)

    def _add_capacity(self, process: Candidate, slot_count: int) -> None:
        self._total_capacity += slot_count
        for domain in _list_domains(process):
            self._capacities[domain] += slot_count
        largest = heapq.nlargest(2, (self._capacities["rack", rack] for rack in self.rack_processes))
        self._two_rack_capacity = self._total_capacity - sum(largest)

    def _list_load_lists(self, nodes: SlotNodes) -> Iterator[list[SlotLoad]]:
        """Yield each list that has the load of a slot with these writers."""
        if nodes.owner:
            yield self.processes[nodes.owner].slot_loads
        if nodes.owner and nodes.standby:
            for domain in _list_domains(self.processes[nodes.owner]):
                yield self._started_loads[nodes.standby][domain]
        if nodes.auxiliary:
            yield self.auxiliary_loads[nodes.auxiliary]
            yield self._dormant_loads[nodes.auxiliary][self.get_writer_racks(nodes)]

    def _add_rate(self, nodes: SlotNodes, rate: int, slot_count: int) -> None:
        for node in filter(None, nodes):
            self.discard_results(node)
        if nodes.owner is None:
            return
        if nodes.auxiliary:
            self.auxiliary_counts[nodes.owner][nodes.auxiliary] += slot_count
        owner_rack = self.processes[nodes.owner].rack
        self._owner_rates[owner_rack] += rate
        self.node_rates[nodes.owner] += rate
        if nodes.standby:
            standby_rack = self.processes[nodes.standby].rack
            self._spread_rates[owner_rack][standby_rack] += rate
            self._standby_rates[standby_rack] += rate
            self.node_rates[nodes.standby] += rate
            self._shared_counts[nodes.owner][nodes.standby] += slot_count
