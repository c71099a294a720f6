"""The hardware that a configuration needs, from its declared rates and the figures in docs/scale.md."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from msgspec import Struct

from runctl.capacity.forecast import find_worst_rack_loss, list_unplaceable_slots
from runctl.model.formatting import format_bytes, format_count
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec, ServerSpec

# For each time that a readout process receives or sends a byte, and that a storage node receives or writes one.
READOUT_CPU_S_PER_BYTE = 1.04e-9 / 2
RECEIVE_CPU_S_PER_BYTE = 0.78e-9
WRITE_CPU_S_PER_BYTE = 0.03e-9
DISK_BYTES_PER_S = 3e9
LINK_BYTES_PER_S = 100e9 / 8
# The load at which a look-back is still caught up after a rack loss.
UTILIZATION = 0.7


class Sizing(Struct, frozen=True, kw_only=True):
    """Totals for the cluster. They include the share of the largest rack as a spare."""

    dump_bytes_per_s: float
    core_count: int
    disk_count: int
    disk_bytes_per_s: float
    link_count: int
    # What all links together must carry, each in its busier direction.
    # `link_count` is at least one per server, however little that is.
    network_bytes_per_s: float
    link_bytes_per_s: float = LINK_BYTES_PER_S
    storage_bytes: int
    # One copy of the trigger records, while every type is at its `max_rate_hz`.
    triggered_bytes_per_s: float = 0.0


def compute_sizing(spec: ClusterSpec) -> Sizing:
    bytes_per_s = sum(slot.dump_bytes_per_s for slot in spec.slots)
    storage_racks = Counter(node.server.rack for node in spec.list_nodes(NodeKind.STORAGE))
    storage_factor = _compute_spare_factor(storage_racks)
    read_bytes_per_s = bytes_per_s * _compute_spare_factor(_sum_rack_capacities(spec.servers)) / UTILIZATION
    stored_bytes_per_s = bytes_per_s * spec.replica_count * storage_factor / UTILIZATION
    local_fraction = _compute_local_fraction(spec.servers)
    remote_copy_count = spec.replica_count - local_fraction
    readout_cores = read_bytes_per_s * (1 + remote_copy_count) * READOUT_CPU_S_PER_BYTE
    storage_cores = stored_bytes_per_s * (
        remote_copy_count / spec.replica_count * RECEIVE_CPU_S_PER_BYTE + WRITE_CPU_S_PER_BYTE
    )
    data_servers = [server for server in spec.servers if server.slot_capacity or NodeKind.STORAGE in server.roles]
    # A server with disks receives each byte that it stores, from a front-end or a writer, and sends less than that.
    network_bytes_per_s = (1 - local_fraction) * read_bytes_per_s * spec.replica_count + stored_bytes_per_s
    link_count = max(len(data_servers), math.ceil(network_bytes_per_s / LINK_BYTES_PER_S))
    return Sizing(
        dump_bytes_per_s=bytes_per_s,
        core_count=max(len(data_servers), math.ceil(readout_cores + storage_cores)),
        disk_count=max(spec.replica_count + 1, math.ceil(stored_bytes_per_s / DISK_BYTES_PER_S)),
        # A writer uses one copyset at a time. It leaves a disk that has too much work, so none needs a second slot.
        disk_bytes_per_s=max(DISK_BYTES_PER_S, *(slot.dump_bytes_per_s / UTILIZATION for slot in spec.slots)),
        link_count=link_count,
        network_bytes_per_s=network_bytes_per_s,
        storage_bytes=sum(size for _, size in _iterate_required_capacities(spec)),
        triggered_bytes_per_s=sum(spec.triggered_bytes_per_s.values()),
    )


def _iterate_required_capacities(spec: ClusterSpec) -> Iterator[tuple[NodeSpec, int]]:
    """A node reserves at most half of its disk."""
    for cell_spec in map(spec.select_cell, spec.cell_ids):
        for node in cell_spec.list_nodes(NodeKind.STORAGE):
            yield node, 2 * cell_spec.dump_reserve_bytes


def iterate_sizing_warnings(spec: ClusterSpec, sizing: Sizing) -> Iterator[str]:
    if any(server.bandwidth_bytes_per_s for server in spec.servers) and (slots := list_unplaceable_slots(spec)):
        yield f"slots {format_slots(slots)} fit the slot_capacity and bandwidth_bytes_per_s of no server"
    if loss := find_worst_rack_loss(spec):
        yield f"losing rack {loss.rack} would leave no capacity for {format_count(len(loss.unplaced_slots), 'slot')}"
    if slots := [slot.slot for slot in spec.slots if spec.triggered_bytes_per_s[slot.slot] > slot.dump_bytes_per_s]:
        yield f"at max_rate_hz, the trigger records of slots {format_slots(slots)} exceed the rate of a dump"
    nodes = spec.list_nodes(NodeKind.STORAGE)
    if len(nodes) < sizing.disk_count:
        yield f"the file has {format_count(len(nodes), 'storage disk')}, and needs {sizing.disk_count}"
    if (capacity_bytes := sum(node.disk_capacity_bytes or math.inf for node in nodes)) < sizing.storage_bytes:
        yield f"the storage disks may use {format_bytes(capacity_bytes)}, and need {format_bytes(sizing.storage_bytes)}"
    elif sizes := {
        node.disk_name: size
        for node, size in _iterate_required_capacities(spec)
        if (node.disk_capacity_bytes or math.inf) < size
    }:
        yield f"the storage disks {format_names(list(sizes))} each need {format_bytes(max(sizes.values()))}"
    servers = [server for server in spec.servers if server.slot_capacity or NodeKind.STORAGE in server.roles]
    if (core_count := sum(server.cpus or math.inf for server in servers)) < sizing.core_count:
        yield f"the readout and storage servers have {core_count:g} cpus, and need {sizing.core_count}"


def _compute_local_fraction(servers: Sequence[ServerSpec]) -> float:
    """Return the share of the slots whose first copy stays on their writer's server."""
    local_capacity = sum(server.slot_capacity for server in servers if NodeKind.STORAGE in server.roles)
    return local_capacity / max(1, sum(server.slot_capacity for server in servers))


def _sum_rack_capacities(servers: Iterable[ServerSpec]) -> Counter[str]:
    capacities: Counter[str] = Counter()
    for server in servers:
        capacities[server.rack] += server.slot_capacity
    return capacities


def _compute_spare_factor(rack_sizes: Counter[str]) -> float:
    remaining_size = rack_sizes.total() - max(rack_sizes.values())
    return rack_sizes.total() / remaining_size if remaining_size else 1.0
