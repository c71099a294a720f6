"""Divides a cluster into cells. A cell is some front-ends' slots and the servers that save them.

Each cell has its own controller, so the work of one controller does not grow with the cluster. Servers are dealt to the
cells in turn, in order of power row and rack. A failed row therefore costs each cell the same small share.

Invariant: a slot or server that has a cell keeps it, even after it has left the configuration. Otherwise adding one
server could hand hundreds of healthy slots to a controller that knows neither their writers nor their disks.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass, field
from functools import partial, reduce
from itertools import chain, repeat
from operator import attrgetter
from typing import Protocol

from msgspec import Struct

from runctl.model.identifiers import Address, SlotId
from runctl.model.slot_ranges import SlotRanges, compress_slots, expand_slots

MAX_CELL_SLOT_COUNT = 750
# Readout processes and storage nodes.
MAX_CELL_DAEMON_COUNT = 300
# Each cell's controller has its own port. Beyond this count, the cells exceed the limits above.
MAX_CELL_COUNT = 36


class CellSpec(Struct, frozen=True):
    slot_ranges: SlotRanges
    servers: tuple[str, ...]


class Slot(Protocol):
    """What the division reads of a `SlotSpec`."""

    @property
    def slot(self) -> SlotId: ...
    @property
    def frontend(self) -> Address: ...


class Server(Protocol):
    """What the division reads of a `ServerSpec`."""

    @property
    def name(self) -> str: ...
    @property
    def rack(self) -> str: ...
    @property
    def row(self) -> str | None: ...
    @property
    def slot_capacity(self) -> int: ...
    @property
    def readout_process_count(self) -> int: ...
    @property
    def storage_node_count(self) -> int: ...


class Cluster(Protocol):
    """What the division reads of a `ClusterSpec`, which derives its cells with this module."""

    @property
    def replica_count(self) -> int: ...
    @property
    def servers(self) -> Sequence[Server]: ...
    @property
    def slots(self) -> Sequence[Slot]: ...
    def is_cabled(self, slot: SlotId, server_name: str, /) -> bool: ...


@dataclass
class _Group:
    """A cell that is being built, or the hardware that will be divided into several."""

    # The slots of each front-end.
    frontends: list[list[SlotId]] = field(default_factory=list)
    servers: list[Server] = field(default_factory=list)

    @property
    def slot_count(self) -> int:
        return sum(map(len, self.frontends))

    @property
    def slot_capacity(self) -> int:
        return sum(server.slot_capacity for server in self.servers)

    @property
    def disk_count(self) -> int:
        return sum(server.storage_node_count for server in self.servers)

    def join_group(self, other: "_Group") -> "_Group":
        return _Group(self.frontends + other.frontends, self.servers + other.servers)

    def count_required_cells(self) -> int:
        daemon_count = self.disk_count + sum(
            server.readout_process_count for server in self.servers if server.slot_capacity
        )
        return max(1, math.ceil(self.slot_count / MAX_CELL_SLOT_COUNT), math.ceil(daemon_count / MAX_CELL_DAEMON_COUNT))

    def is_self_sufficient(self, spec: Cluster) -> bool:
        """Return whether its own servers could save all its slots after the loss of any one rack."""
        capacities: Counter[str] = Counter()
        for server in self.servers:
            capacities[server.rack] += server.slot_capacity
        storage_racks = {server.rack for server in self.servers if server.storage_node_count}
        return (
            len(storage_racks) > spec.replica_count
            and capacities.total() - max(capacities.values()) >= self.slot_count > 0
            and all(
                len({server.rack for server in _list_readers(spec, slots, self.servers)}) > 1
                for slots in self.frontends
            )
        )


def assign_cells(spec: Cluster, previous_cells: Sequence[CellSpec] = ()) -> tuple[CellSpec, ...]:
    """Return `previous_cells` with the slots and servers of `spec` that they lack, in new cells where needed."""
    assigned_slots = {slot for cell in previous_cells for slot in expand_slots(cell.slot_ranges)}
    assigned_servers = {name for cell in previous_cells for name in cell.servers}
    groups = [_select_hardware(spec, set(expand_slots(cell.slot_ranges)), set(cell.servers)) for cell in previous_cells]
    added = _select_hardware(
        spec,
        {slot.slot for slot in spec.slots} - assigned_slots,
        {server.name for server in spec.servers} - assigned_servers,
    )
    is_outgrown = reduce(_Group.join_group, groups, added).count_required_cells() > len(groups)
    if not groups or (is_outgrown and len(groups) < MAX_CELL_COUNT and added.is_self_sufficient(spec)):
        groups += _divide_hardware(spec, added, MAX_CELL_COUNT - len(groups))
    else:
        _deal_hardware(spec, added, groups)
    return tuple(
        CellSpec(
            compress_slots({*expand_slots(cell.slot_ranges), *chain.from_iterable(group.frontends)}),
            tuple(sorted({*cell.servers, *(server.name for server in group.servers)})),
        )
        for group, cell in zip(groups, chain(previous_cells, repeat(CellSpec((), ()))), strict=False)
    )


def _select_hardware(spec: Cluster, slots: Set[SlotId], server_names: Set[str]) -> _Group:
    frontends: defaultdict[Address, list[SlotId]] = defaultdict(list)
    for slot in spec.slots:
        if slot.slot in slots:
            frontends[slot.frontend].append(slot.slot)
    servers = [server for server in spec.servers if server.name in server_names]
    return _Group(
        sorted(frontends.values()), [server for server in servers if server.slot_capacity or server.storage_node_count]
    )


def _list_readers(spec: Cluster, slots: list[SlotId], servers: Iterable[Server]) -> list[Server]:
    """Return those of `servers` that can read the front-end of `slots`."""
    return [server for server in servers if server.slot_capacity and spec.is_cabled(slots[0], server.name)]


def _divide_hardware(spec: Cluster, hardware: _Group, max_count: int) -> list[_Group]:
    if hardware.count_required_cells() == 1:
        return [hardware]
    fabrics = _list_fabrics(spec, hardware)
    fabric_servers = {server.name for fabric in fabrics for server in fabric.servers}
    _deal_servers(spec, [server for server in hardware.servers if server.name not in fabric_servers], fabrics)
    cells: list[_Group] = []
    for part in chain.from_iterable(_split_fabric(spec, fabric, max_count) for fabric in fabrics):
        if cells and (len(cells) == max_count or _should_join(spec, cells[-1], part)):
            part = cells.pop().join_group(part)
        cells.append(part)
    return cells


def _should_join(spec: Cluster, first: _Group, second: _Group) -> bool:
    fits_one_cell = first.join_group(second).count_required_cells() == 1
    return fits_one_cell or not (first.is_self_sufficient(spec) and second.is_self_sufficient(spec))


def _list_fabrics(spec: Cluster, hardware: _Group) -> list[_Group]:
    """Return the sets of front-ends and readout servers between which no cable runs."""
    fabrics: dict[frozenset[str], list[list[SlotId]]] = {}
    for slots in hardware.frontends:
        names, frontends = frozenset(server.name for server in _list_readers(spec, slots, hardware.servers)), [slots]
        for other_names in [other_names for other_names in fabrics if other_names & names or other_names == names]:
            names, frontends = names | other_names, fabrics.pop(other_names) + frontends
        fabrics[names] = frontends
    return [
        _Group(frontends, [server for server in hardware.servers if server.name in names])
        for names, frontends in fabrics.items()
    ] or [_Group()]


def _split_fabric(spec: Cluster, fabric: _Group, max_count: int) -> list[_Group]:
    """Return as many parts as the limits require, or fewer if a part could not survive the loss of a rack."""
    for count in range(min(fabric.count_required_cells(), len(fabric.frontends), max_count), 1, -1):
        parts, offset = [_Group() for _ in range(count)], 0
        # Consecutive slots stay together, so that a cell without a controller affects few modules.
        for slots in fabric.frontends:
            parts[(2 * offset + len(slots)) * count // (2 * fabric.slot_count)].frontends.append(slots)
            offset += len(slots)
        _deal_servers(spec, fabric.servers, parts)
        if all(part.is_self_sufficient(spec) for part in parts):
            return parts
    return [fabric]


def _deal_hardware(spec: Cluster, hardware: _Group, groups: list[_Group]) -> None:
    def rank_group(slots: list[SlotId], group: _Group) -> tuple[bool, int]:
        return bool(_list_readers(spec, slots, group.servers)), group.slot_capacity - group.slot_count

    # Front-ends that only added servers can read must stay in one cell with those servers.
    old_servers = [server for group in groups for server in group.servers]
    unreadable_frontends = [slots for slots in hardware.frontends if not _list_readers(spec, slots, old_servers)]
    remaining_servers = hardware.servers
    for fabric in _list_fabrics(spec, _Group(unreadable_frontends, hardware.servers)):
        group = min(groups, key=attrgetter("slot_count"))
        group.frontends += fabric.frontends
        group.servers += fabric.servers
        remaining_servers = [server for server in remaining_servers if server not in fabric.servers]
    for slots in hardware.frontends:
        if slots not in unreadable_frontends:
            max(groups, key=partial(rank_group, slots)).frontends.append(slots)
    _deal_servers(spec, remaining_servers, groups)


def _deal_servers(spec: Cluster, servers: Iterable[Server], groups: list[_Group]) -> None:
    """Give each server to the cabled group that has the least of what it offers per slot."""
    disk_counts, capacities = [group.disk_count for group in groups], [group.slot_capacity for group in groups]
    slot_counts = [max(1, group.slot_count) for group in groups]
    for server in sorted(servers, key=lambda server: (not server.storage_node_count, server.row or "", server.rack)):
        supplies = disk_counts if server.storage_node_count else capacities
        ranks = [
            (
                not any(_list_readers(spec, slots, [server]) for slots in group.frontends),
                supplies[index] / slot_counts[index],
            )
            for index, group in enumerate(groups)
        ]
        index = ranks.index(min(ranks))
        groups[index].servers.append(server)
        disk_counts[index] += server.storage_node_count
        capacities[index] += server.slot_capacity
