"""Merges the specs of two histories, so that a recovery drops neither stored data nor a slot that is capturing."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from runctl.model.cells import assign_cells
from runctl.model.control import ControlRecord, RunRecord
from runctl.model.identifiers import NodeKind
from runctl.model.spec import DATA_KINDS, ClusterSpec, DiskSpec, NodeSpec, SpecOrigin
from runctl.model.ticks import MAX_TICK
from runctl.node.spec_codec import compute_spec_digest
from runctl.runs.coverage import get_group_slots
from runctl.runs.exclusions import NOT_IN_CONFIGURATION, collect_slots


def has_same_content(spec: ClusterSpec, other: ClusterSpec) -> bool:
    return compute_spec_digest(spec) == compute_spec_digest(replace(other, origin=spec.origin))


def order_specs(lower: ClusterSpec, higher: ClusterSpec) -> ClusterSpec:
    """Return the content that was applied or restored last, under a generation that every agent accepts.

    Suppose that a new installation has applied generation 2, and a server of the old one returns with generation 5.
    That agent ignores every lower generation, so the content of generation 2 becomes generation 6.
    """
    if lower.generation == higher.generation or lower.applied_time <= higher.applied_time:
        return higher
    if lower.origin is SpecOrigin.APPLIED or has_same_content(lower, higher):
        return replace(lower, generation=higher.generation + 1)
    # No operator has removed what was added after the backup, and those nodes may have the only copies of data.
    base = higher if _extends_detector(higher, lower) else lower
    merged = add_data_nodes(base, list_dropped_nodes(base, [lower, higher]))
    return replace(merged, generation=higher.generation + 1, applied_time=lower.applied_time)


def _extends_detector(spec: ClusterSpec, running: ClusterSpec) -> bool:
    """Return whether `spec` has more slots than `running`, and keeps its slots and its control plane."""
    keeps_control_plane = all(
        node.name in spec.nodes_by_name and spec.nodes_by_name[node.name].address == node.address
        for kind in (NodeKind.ETCD, NodeKind.CONTROLLER, NodeKind.API)
        for node in running.list_nodes(kind)
    )
    return keeps_control_plane and spec.slots_by_id.keys() > running.slots_by_id.keys()


def merge_specs(
    newest: ClusterSpec, others: Iterable[ClusterSpec], control: ControlRecord, data_holders: Collection[NodeSpec]
) -> ClusterSpec:
    """Return `newest`, or a merged spec if it lacks one of `data_holders` or a slot that `control` requests."""
    base = next((spec for spec in (newest, *others) if covers_records(spec, control)), newest)
    if base is newest and not data_holders:
        return newest
    merged = add_data_nodes(base, [*list_dropped_nodes(base, [newest]), *data_holders])
    return replace(merged, generation=newest.generation + 1, applied_time=max(base.applied_time, newest.applied_time))


def covers_records(spec: ClusterSpec, control: ControlRecord) -> bool:
    """Return whether `spec` has every slot of the unsettled runs and dumps, in the same module and partition."""
    removed_slots = collect_slots(
        exclusion
        for exclusion in control.exclusions
        if exclusion.reason == NOT_IN_CONFIGURATION and exclusion.stop_tick == MAX_TICK
    )
    partitions = {module: partition.name for partition in spec.partitions for module in partition.modules}
    for record in control.list_records():
        partition = record.partition if isinstance(record, RunRecord) and record.stop_tick == MAX_TICK else None
        for group in record.slot_groups:
            slots = get_group_slots(group) - removed_slots
            if any(slot not in spec.slots_by_id or spec.slots_by_id[slot].module != group.module for slot in slots):
                return False
            if slots and partition and partitions.get(group.module) != partition:
                return False
    return True


def list_dropped_nodes(spec: ClusterSpec, others: Iterable[ClusterSpec]) -> list[NodeSpec]:
    """Return the storage nodes and archivers of `others` that `spec` lacks."""
    nodes = {node.name: node for other in others for kind in DATA_KINDS for node in other.list_nodes(kind)}
    return [node for name, node in nodes.items() if name not in spec.nodes_by_name]


def add_data_nodes(spec: ClusterSpec, nodes: Iterable[NodeSpec]) -> ClusterSpec:
    """Return `spec` with `nodes`, marked as merged. A server that it lacks gets no other daemon than those."""
    servers, addresses = dict(spec.servers_by_name), {node.address for node in spec.nodes_by_name.values()}
    node_names = set(spec.nodes_by_name)
    for node in nodes:
        # The same address under another name is a renamed server.
        if node.name in node_names or node.address in addresses:
            continue
        node_names.add(node.name)
        addresses.add(node.address)
        server = servers.get(node.server.name) or replace(node.server, roles=(), slot_capacity=0, disks=())
        if node.kind is NodeKind.STORAGE:
            disks = server.disks or ((DiskSpec(),) if NodeKind.STORAGE in server.roles else ())
            server = replace(server, disks=(*disks, node.disk) if disks or node.server.disks else ())
        servers[server.name] = replace(server, roles=tuple(dict.fromkeys((*server.roles, node.kind))))
    merged = replace(spec, servers=tuple(servers.values()), origin=SpecOrigin.MERGED)
    return replace(merged, assigned_cells=assign_cells(merged, spec.cells))
