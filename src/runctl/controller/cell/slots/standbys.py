"""Which readout process is a slot's standby or auxiliary writer. There is no I/O here.

A standby is reserved if its process has room for its own slots and for all the standbys that the loss of the owner's
rack would start there. A slot without such a process gets an unreserved standby, which saves if it has room by then.

One rack's standbys are spread over the other racks by rate, in proportion to their capacity, so that all survivors
share a rack's loss. One owner's slots get distinct standby processes, because a slow owner can shed only as much work
as its standbys have room for (journal/leases-by-progress.md).
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from statistics import fmean
from typing import NamedTuple

from runctl.capacity.placement import Candidate, SlotLoad, list_included_loads
from runctl.model.identifiers import SlotId

# Smaller differences in how often processes are behind are noise, and then the least loaded one is preferred.
BEHIND_FRACTION_STEP = 0.15

# The kind and the name of a failure domain.
Domain = tuple[str, str]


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
        self._excluded_slots: set[SlotId] = set()
        self._rack_processes: defaultdict[str, list[Candidate]] = defaultdict(list)
        # The `slot_capacity` of the available processes.
        self._capacities: Counter[Domain] = Counter()
        self._total_capacity = 0
        # By a standby's node, and then by a rack or row: the slots that the loss of that domain would start there.
        self._started_loads: defaultdict[str, defaultdict[Domain, list[SlotLoad]]] = defaultdict(
            lambda: defaultdict(list)
        )
        self._auxiliary_loads: defaultdict[str, list[SlotLoad]] = defaultdict(list)
        # By an owner's node: the number of its slots that each standby's node has.
        self._shared_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # By an owner's rack: the rate of its slots whose standbys are in each other rack.
        self._spread_rates: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # By rack, the rates of its owners and of its standbys; by node, the sum of both.
        self._owner_rates: Counter[str] = Counter()
        self._standby_rates: Counter[str] = Counter()
        self._node_rates: Counter[str] = Counter()
        self._rack_behind_fractions: defaultdict[str, float] = defaultdict(float)
        for process in self.processes.values():
            self._rack_processes[process.rack].append(process)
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
                self._excluded_slots.add(load.slot)
            for loads in self._list_load_lists(nodes):
                loads.append(load)
            self._add_rate(nodes, load.rate, 1)

    def remove_slot(self, slot: SlotId) -> None:
        if slot in self._entries:
            load, nodes = self._entries.pop(slot)
            self._excluded_slots.discard(slot)
            for loads in self._list_load_lists(nodes):
                loads.remove(load)
            self._add_rate(nodes, -load.rate, -1)

    def list_candidates(self) -> list[Candidate]:
        return [process for process in self.processes.values() if process.is_available]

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

    def is_concentrated(self, slot: SlotId) -> bool:
        """Return whether the rack of the slot's standby has more than its share of the standbys of the owner's rack."""
        _, nodes = self._entries[slot]
        if nodes.owner is None or nodes.standby is None:
            return False
        return self._exceeds_share(self.processes[nodes.owner], self.processes[nodes.standby].rack)

    def list_concentrated_slots(self, owner_rack: str) -> list[SlotId]:
        slots = [load.slot for process in self._rack_processes[owner_rack] for load in process.slot_loads]
        return list(filter(self.is_concentrated, slots))

    def select_standby(self, load: SlotLoad, owner_node: str, current_node: str | None = None) -> str | None:
        """Return the best standby, which is `current_node` unless another is strictly better.

        The slot must be in the ledger without a standby.
        """
        owner = self.processes[owner_node]
        best = self._find_best_standby(load, owner)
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
            is_better = risks <= current_risks and new_fill < current_fill
        return process.node if is_better else current_node

    def list_spare_processes(self) -> list[Candidate]:
        """Return the candidates for `select_auxiliary`. Call this again after the processes have been refreshed."""
        for rack, processes in self._rack_processes.items():
            self._rack_behind_fractions[rack] = fmean([process.behind_fraction for process in processes] or [0.0])
        return list(filter(self.has_spare_capacity, self.processes.values()))

    def has_spare_capacity(self, process: Candidate) -> bool:
        """Return whether `process` could save one more slot than it does now."""
        if not process.is_available:
            return False
        leased_slots = [load.slot for load in (*process.slot_loads, *self._auxiliary_loads[process.node])]
        return len({*leased_slots, *process.saving_slots} - self._excluded_slots) < process.slot_capacity

    def select_auxiliary(
        self, load: SlotLoad, candidates: Iterable[Candidate], failed_nodes: Collection[str]
    ) -> str | None:
        """Prefer a process that has kept up, in a rack that has, and not in the racks of the slot's `failed_nodes`.

        Behind a lossy switch, a process keeps up for a moment now and then, and always once it has lost its own slots.
        Only the recent past of its whole rack shows that it would not help.
        """
        failed_racks = {self.processes[node].rack for node in failed_nodes if node in self.processes}

        def rank_process(process: Candidate) -> tuple[float, ...]:
            behind_fraction = max(process.behind_fraction, self._rack_behind_fractions[process.rack])
            return (
                process.node in failed_nodes,
                process.is_suspected,
                process.is_behind,
                behind_fraction // BEHIND_FRACTION_STEP + (process.rack in failed_racks),
                process.is_in_backoff,
                process.compute_utilization(len(self._auxiliary_loads[process.node])),
            )

        for process in sorted(candidates, key=rank_process):
            sibling_loads = [other for sibling in process.siblings for other in self._auxiliary_loads[sibling.node]]
            if self.has_spare_capacity(process) and process.can_save(
                load, self._auxiliary_loads[process.node], sibling_loads
            ):
                return process.node
        return None

    def _find_best_standby(self, load: SlotLoad, owner: Candidate) -> tuple[StandbyRisks, Candidate] | None:
        """Search among the processes with room for the owner's row, then for its rack, and then among all."""
        best: tuple[StandbyRisks, Candidate] | None = None
        for domain, unavoidable_risks in (
            (_get_widest_domain(owner), StandbyRisks()),
            (_get_rack_domain(owner), StandbyRisks(is_unreserved_for_row=True)),
            (None, StandbyRisks(is_unreserved=True, is_unreserved_for_row=True)),
        ):
            for process in self._iterate_standby_candidates(load, owner, domain):
                if process.is_available and process.server != owner.server and load.allows_server(process.server):
                    risks = self._assess_standby(load, owner, process)
                    if best is None or risks < best[0]:
                        best = risks, process
                if best and best[0] <= unavoidable_risks:
                    return best
        return best

    def _iterate_standby_candidates(
        self, load: SlotLoad, owner: Candidate, domain: Domain | None
    ) -> Iterator[Candidate]:
        """Yield, in order of preference, the processes that the loss of `domain` would leave with a free slot."""
        shared_counts = self._shared_counts[owner.node]

        def has_room(process: Candidate) -> bool:
            if domain is None:
                return True
            loads = [*process.slot_loads, *self._started_loads[process.node].get(domain, ())]
            slot_count = len(list_included_loads(loads) if self._excluded_slots else loads)
            return slot_count < process.slot_capacity and domain not in _list_domains(process)

        def rank_rack(rack: str) -> tuple[float, float]:
            total_fill = self._standby_rates[rack] / self._capacities["rack", rack]
            return self._compute_fill(owner, rack, load.rate), total_fill

        def rank_process(process: Candidate) -> tuple[int, ...]:
            started_count = len(self._started_loads[process.node].get(_get_rack_domain(owner), ()))
            return shared_counts[process.node], started_count, self._node_rates[process.node]

        for rack in sorted((rack for rack in self._rack_processes if self._capacities["rack", rack]), key=rank_rack):
            yield from sorted(filter(has_room, self._rack_processes[rack]), key=rank_process)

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

    def _list_load_lists(self, nodes: SlotNodes) -> Iterator[list[SlotLoad]]:
        """Yield each list that has the load of a slot with these writers."""
        if nodes.owner:
            yield self.processes[nodes.owner].slot_loads
        if nodes.owner and nodes.standby:
            for domain in _list_domains(self.processes[nodes.owner]):
                yield self._started_loads[nodes.standby][domain]
        if nodes.auxiliary:
            yield self._auxiliary_loads[nodes.auxiliary]

    def _add_rate(self, nodes: SlotNodes, rate: int, slot_count: int) -> None:
        if nodes.owner is None:
            return
        owner_rack = self.processes[nodes.owner].rack
        self._owner_rates[owner_rack] += rate
        self._node_rates[nodes.owner] += rate
        if nodes.standby:
            standby_rack = self.processes[nodes.standby].rack
            self._spread_rates[owner_rack][standby_rack] += rate
            self._standby_rates[standby_rack] += rate
            self._node_rates[nodes.standby] += rate
            self._shared_counts[nodes.owner][nodes.standby] += slot_count
