"""Which readout process is each slot's standby: pure functions of a snapshot.

A standby is reserved if its process has room for its own slots and for all the standbys that the loss of the owner's
rack would start there. An unreserved standby still saves until the slot has been placed, so every slot gets one.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import replace

from runctl.controller.slots.placement import Candidate, SlotLoad
from runctl.model.identifiers import SlotId


class StandbyPlan:
    def __init__(self, candidates: Sequence[Candidate]) -> None:
        self._candidates = candidates
        self._standby_counts: Counter[str] = Counter()
        # By the standby's node: the slots that it stands by for, each with its owner.
        self._slots: defaultdict[str, list[tuple[SlotLoad, Candidate]]] = defaultdict(list)
        self._partners: defaultdict[str, set[str]] = defaultdict(set)

    def add_standby(self, load: SlotLoad, owner: Candidate, standby: Candidate) -> None:
        self._slots[standby.node].append((load, owner))
        self._standby_counts[standby.node] += 1
        self._partners[owner.node].add(standby.node)

    def can_reserve(self, load: SlotLoad, owner: Candidate, standby: Candidate, covers_row: bool = False) -> bool:
        def get_domain(candidate: Candidate) -> str:
            return (covers_row and candidate.row) or candidate.rack

        if get_domain(standby) == get_domain(owner) or len(standby.demands) >= standby.slot_capacity:
            return False
        started = [other for other, source in self._slots[standby.node] if get_domain(source) == get_domain(owner)]
        return replace(standby, demands=standby.demands + started).can_accept(load)

    def reserve_standbys(self, loads: Sequence[SlotLoad], owner: Candidate) -> dict[SlotId, str]:
        """The slots of one owner share few standbys, because the owner sends each a report per flush."""
        placement, remaining, ranked = {}, list(loads), self._rank_candidates(owner)
        for covers_row in (True, False) if owner.row else (False,):
            for candidate in ranked:
                for load in list(remaining):
                    if load.allows_server(candidate.server) and self.can_reserve(load, owner, candidate, covers_row):
                        self.add_standby(load, owner, candidate)
                        placement[load.slot] = candidate.node
                        remaining.remove(load)
                if not remaining:
                    return placement
        return placement

    def add_unreserved_standby(self, load: SlotLoad, owner: Candidate) -> str | None:
        standby = min(
            (other for other in self._candidates if other.server != owner.server and load.allows_server(other.server)),
            key=lambda other: (other.rack == owner.rack, other.is_suspected, self._standby_counts[other.node]),
            default=None,
        )
        if standby:
            self.add_standby(load, owner, standby)
        return standby.node if standby else None

    def _rank_candidates(self, owner: Candidate) -> list[Candidate]:
        partners, counts = self._partners[owner.node], self._standby_counts
        return sorted(
            (candidate for candidate in self._candidates if not candidate.is_suspected),
            key=lambda other: (
                # The loss of two such servers can cost the quorum, and then neither writer could be replaced.
                owner.has_etcd_member and other.has_etcd_member,
                other.is_on_probation,
                other.node not in partners,
                counts[other.node],
            ),
        )
