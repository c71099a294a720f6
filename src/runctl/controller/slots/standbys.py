"""Which readout process is each slot's standby: pure functions of a snapshot.

A standby is reserved if its process has room for its own slots and for all the standbys that the loss of the owner's
rack would start there. An unreserved standby still saves until the slot has been placed, so every slot gets one.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

from runctl.controller.slots.placement import Candidate, SlotLoad
from runctl.model.identifiers import SlotId

# The kind and the name of a failure domain.
Domain = tuple[str, str]


def _get_domain(candidate: Candidate, covers_row: bool) -> Domain:
    return ("row", candidate.row) if covers_row and candidate.row else ("rack", candidate.rack)


def _list_domains(candidate: Candidate) -> set[Domain]:
    return {_get_domain(candidate, covers_row) for covers_row in (False, True)}


class StandbyPlan:
    def __init__(self, candidates: Sequence[Candidate]) -> None:
        self._candidates = candidates
        self._spare_candidates = [
            other for other in candidates if not other.is_suspected and len(other.slot_loads) < other.slot_capacity
        ]
        self._standby_counts: Counter[str] = Counter()
        # By a rack or row, and a standby's node: the slots that the loss of that domain would start on the node.
        self._started_loads: defaultdict[tuple[Domain, str], list[SlotLoad]] = defaultdict(list)
        # By a rack or row: its own nodes, and those that its loss would fill to their `slot_capacity`.
        self._excluded_nodes: defaultdict[Domain, set[str]] = defaultdict(set)
        for other in self._spare_candidates:
            for domain in _list_domains(other):
                self._excluded_nodes[domain].add(other.node)
        self._partners: defaultdict[str, set[str]] = defaultdict(set)

    def add_standby(self, load: SlotLoad, owner: Candidate, standby: Candidate) -> None:
        for domain in _list_domains(owner):
            started = self._started_loads[domain, standby.node]
            started.append(load)
            if len(standby.slot_loads) + len(started) >= standby.slot_capacity:
                self._excluded_nodes[domain].add(standby.node)
        self._standby_counts[standby.node] += 1
        self._partners[owner.node].add(standby.node)

    def can_reserve(self, load: SlotLoad, owner: Candidate, standby: Candidate, covers_row: bool = False) -> bool:
        domain = _get_domain(owner, covers_row)
        started_loads = self._started_loads[domain, standby.node]
        return _get_domain(standby, covers_row) != domain and standby.can_accept(load, started_loads)

    def reserve_standbys(self, loads: Sequence[SlotLoad], owner: Candidate) -> dict[SlotId, str]:
        """The slots of one owner share few standbys, because the owner sends each a report per flush."""
        placement, remaining = {}, list(loads)
        for covers_row in (True, False) if owner.row else (False,):
            for candidate in self._rank_candidates(owner, covers_row):
                for load in list(remaining):
                    if load.allows_server(candidate.server) and self.can_reserve(load, owner, candidate, covers_row):
                        self.add_standby(load, owner, candidate)
                        placement[load.slot] = candidate.node
                        remaining.remove(load)
                if not remaining:
                    return placement
        return placement

    def add_unreserved_standby(self, load: SlotLoad, owner: Candidate) -> str | None:
        counts, partners = self._standby_counts, self._partners[owner.node]

        def rank_standby(other: Candidate) -> tuple[int, ...]:
            is_partner_with_room = other.node in partners and counts[other.node] < other.slot_capacity
            return other.rack == owner.rack, other.is_suspected, not is_partner_with_room, counts[other.node]

        standby = min(
            (other for other in self._candidates if other.server != owner.server and load.allows_server(other.server)),
            key=rank_standby,
            default=None,
        )
        if standby:
            self.add_standby(load, owner, standby)
        return standby.node if standby else None

    def _rank_candidates(self, owner: Candidate, covers_row: bool) -> list[Candidate]:
        partners, counts = self._partners[owner.node], self._standby_counts
        excluded_nodes = self._excluded_nodes[_get_domain(owner, covers_row)]
        return sorted(
            (candidate for candidate in self._spare_candidates if candidate.node not in excluded_nodes),
            key=lambda other: (
                # The loss of two such servers can cost the quorum, and then neither writer could be replaced.
                owner.has_etcd_member and other.has_etcd_member,
                other.is_in_backoff,
                other.node not in partners,
                counts[other.node],
            ),
        )
