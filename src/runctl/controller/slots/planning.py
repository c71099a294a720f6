"""Chooses every slot's owner and standby from a snapshot and the evictions. It does no I/O."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from runctl.controller.slots.capacity import CapacitySnapshot
from runctl.controller.slots.placement import SlotLoad, place_slots
from runctl.controller.slots.standbys import StandbyPlan
from runctl.model.identifiers import SlotId


@dataclass(slots=True)
class WriterPair:
    """The node names of one slot's writers. None stands for a writer that is gone."""

    owner: str | None = None
    standby: str | None = None
    # The nodes that should give up the slot. They keep their role while no other process can take it.
    evicted_nodes: set[str] = field(default_factory=set)


def place_owners(pairs: Mapping[SlotId, WriterPair], snapshot: CapacitySnapshot, moves: Mapping[SlotId, str]) -> None:
    """Apply `moves`, and replace missing and evicted owners: by the standby if it has room, so that no data waits."""

    def set_owner(slot: SlotId, node: str) -> None:
        pair = pairs[slot]
        if pair.owner:
            source = snapshot.processes[pair.owner]
            source.slot_loads = [load for load in source.slot_loads if load.slot != slot]
        snapshot.processes[node].slot_loads.append(snapshot.build_load(slot))
        pair.owner, pair.standby = node, None if pair.standby == node else pair.standby

    unplaced = []
    for slot, pair in pairs.items():
        if slot in moves:
            set_owner(slot, moves[slot])
        elif pair.owner is None or pair.owner in pair.evicted_nodes:
            load, standby = _build_load(slot, pair, snapshot), snapshot.candidates.get(pair.standby or "")
            if standby and standby.can_accept(load):
                set_owner(slot, standby.node)
            else:
                unplaced.append(load)
    # Without an empty process, a slot that has not crashed its owners in isolation too joins ordinary slots.
    for loads in (unplaced, [replace(load, is_isolated=load.needs_own_process) for load in unplaced]):
        if loads := [load for load in loads if pairs[load.slot].owner in (None, *pairs[load.slot].evicted_nodes)]:
            for slot, node in place_slots(loads, list(snapshot.candidates.values())).items():
                set_owner(slot, node)


def place_standbys(pairs: Mapping[SlotId, WriterPair], snapshot: CapacitySnapshot) -> Collection[SlotId]:
    """Replace missing, evicted and unreserved standbys where possible. Return the slots without a reserved one."""
    plan = StandbyPlan(list(snapshot.candidates.values()))
    loads_by_owner: defaultdict[tuple[float, str], list[SlotLoad]] = defaultdict(list)
    for slot, pair in pairs.items():
        load, standby = _build_load(slot, pair, snapshot), snapshot.processes.get(pair.standby or "")
        # A slot that crashes its owners would crash its standby too.
        if pair.owner is None or load.is_isolated:
            pair.standby = None
        elif standby and plan.can_reserve(load, snapshot.processes[pair.owner], standby):
            plan.add_standby(load, snapshot.processes[pair.owner], standby)
        else:
            loads_by_owner[load.count_cabled_servers(), pair.owner].append(load)
    unreserved = {}
    for (_, node), loads in sorted(loads_by_owner.items(), key=lambda entry: entry[0][0]):
        reserved = plan.reserve_standbys(loads, snapshot.processes[node])
        for load in loads:
            if load.slot in reserved:
                pairs[load.slot].standby = reserved[load.slot]
            else:
                unreserved[load.slot] = load, snapshot.processes[node]
    for slot, (load, owner) in unreserved.items():
        pair = pairs[slot]
        if pair.standby is None or pair.standby in pair.evicted_nodes:
            pair.standby = plan.add_unreserved_standby(load, owner)
    return unreserved.keys()


def _build_load(slot: SlotId, pair: WriterPair, snapshot: CapacitySnapshot) -> SlotLoad:
    return snapshot.build_load(slot, tuple(sorted(snapshot.processes[node].server for node in pair.evicted_nodes)))
