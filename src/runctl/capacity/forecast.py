"""The slots that a configuration would leave without an owner, on the readout processes that work. There is no I/O."""

from collections import Counter, defaultdict
from collections.abc import Container, Sequence
from typing import NamedTuple

from runctl.capacity.placement import Candidate, SlotLoad, build_candidates, compute_full_share, copy_candidates
from runctl.capacity.relocation import add_slots, use_free_room
from runctl.model.identifiers import CellId, NodeKind, SlotId
from runctl.model.spec import ClusterSpec


class RackLoss(NamedTuple):
    rack: str
    unplaced_slots: list[SlotId]


def list_unplaceable_slots(
    spec: ClusterSpec, unavailable: Container[str] = (), excluded_slots: Container[SlotId] = ()
) -> list[SlotId]:
    """`unavailable` has the names of servers and of readout processes."""
    unplaced = _add_to_cells(spec, _build_loads(spec, excluded_slots), _build_processes(spec, unavailable))
    return sorted(load.slot for load in unplaced)


def find_worst_rack_loss(
    spec: ClusterSpec, unavailable: Container[str] = (), excluded_slots: Container[SlotId] = ()
) -> RackLoss | None:
    """Return the rack without which most slots would have no owner, or None if all fit after the loss of any rack."""
    processes = _build_processes(spec, unavailable)
    unplaced = _add_to_cells(spec, _build_loads(spec, excluded_slots), processes)
    capacities: Counter[str] = Counter()
    for process in processes:
        capacities[process.rack] += process.slot_capacity
    # Unless cabling or bandwidth distinguishes the servers, the largest rack is the worst.
    is_uniform = not spec.cabled_servers and not any(server.bandwidth_bytes_per_s for server in spec.servers)
    losses = []
    for rack, _ in capacities.most_common(1 if is_uniform else None):
        loads = [*unplaced, *(load for process in processes if process.rack == rack for load in process.slot_loads)]
        remaining = copy_candidates([process for process in processes if process.rack != rack])
        if slots := sorted(load.slot for load in _add_to_cells(spec, loads, remaining)):
            losses.append(RackLoss(rack, slots))
    return min(losses, key=lambda loss: (-len(loss.unplaced_slots), loss.rack), default=None)


def _build_loads(spec: ClusterSpec, excluded_slots: Container[SlotId]) -> list[SlotLoad]:
    return [
        SlotLoad(slot.slot, slot.dump_bytes_per_s, cabled_servers=spec.cabled_servers.get(slot.slot))
        for slot in spec.slots
        if slot.slot not in excluded_slots
    ]


def _build_processes(spec: ClusterSpec, unavailable: Container[str]) -> list[Candidate]:
    processes = build_candidates((node, compute_full_share(node)) for node in spec.list_nodes(NodeKind.READOUT))
    return [process for process in processes if process.node not in unavailable and process.server not in unavailable]


def _add_to_cells(spec: ClusterSpec, loads: Sequence[SlotLoad], processes: Sequence[Candidate]) -> list[SlotLoad]:
    """Each cell places its own slots. It then lends the room that is free."""
    loads_by_cell: defaultdict[CellId | None, list[SlotLoad]] = defaultdict(list)
    processes_by_cell: defaultdict[CellId | None, list[Candidate]] = defaultdict(list)
    for load in loads:
        loads_by_cell[spec.cells_by_slot.get(load.slot)].append(load)
    for process in processes:
        processes_by_cell[spec.cells_by_server.get(process.server)].append(process)
    unplaced = [load for cell, group in loads_by_cell.items() for load in add_slots(group, processes_by_cell[cell])]
    return use_free_room(unplaced, processes) if len(spec.cells) > 1 else unplaced
