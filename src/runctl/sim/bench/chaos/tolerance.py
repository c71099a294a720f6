"""Which combinations of failures the design tolerates without a loss. It does no I/O."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec, compute_quorum

# Their disks hold the only copies of the data. An etcd member gets a new copy from the quorum at every start.
DATA_KINDS = (NodeKind.STORAGE, NodeKind.ARCHIVER)


@dataclass(frozen=True)
class Impact:
    """What is out of service. Nodes are given by name."""

    unavailable_nodes: frozenset[str] = frozenset()
    # Their copies are destroyed or damaged, and not repaired yet.
    damaged_nodes: frozenset[str] = frozenset()
    affects_frontend: bool = False
    # No controller can change a lease.
    stops_control: bool = False
    # They may work again, but a lease may still name an incarnation or a boot ID of theirs that has ended.
    unreplaced_nodes: frozenset[str] = frozenset()
    # Their servers are down, so only a change of their disks' contents has any effect on them.
    halted_nodes: frozenset[str] = frozenset()
    # Status says that the cluster would not survive two racks.
    needs_rebalance: bool = False


def combine_impacts(*impacts: Impact) -> Impact:
    return Impact(
        frozenset(name for impact in impacts for name in impact.unavailable_nodes),
        frozenset(name for impact in impacts for name in impact.damaged_nodes),
        any(impact.affects_frontend for impact in impacts),
        any(impact.stops_control for impact in impacts),
        frozenset(name for impact in impacts for name in impact.unreplaced_nodes),
        frozenset(name for impact in impacts for name in impact.halted_nodes),
        any(impact.needs_rebalance for impact in impacts),
    )


def iterate_exceeded_limits(spec: ClusterSpec, current: Impact, added: Impact) -> Iterator[str]:
    """Yield the name of each limit that `added` contributes to, and that it would exceed together with `current`."""
    total = combine_impacts(current, added)
    for kind in {spec.nodes_by_name[name].kind for name in added.unavailable_nodes}:
        available = [node for node in spec.list_nodes(kind) if node.name not in total.unavailable_nodes]
        if not _are_sufficient(spec, kind, available):
            yield f"{kind} availability"
    for kind in {spec.nodes_by_name[name].kind for name in added.damaged_nodes}:
        damaged = (node for node in spec.list_nodes(kind) if node.name in total.damaged_nodes)
        if _count_copy_domains(damaged) >= spec.replica_count:
            yield f"{kind} copies"
    # Consecutive outages of a front-end could add up to more than its ring holds.
    if current.affects_frontend and added.affects_frontend:
        yield "ring depth"
    # The standbys and spare storage nodes that were leased in advance cover one rack in every cluster.
    if (
        total.stops_control
        and (added.stops_control or _list_failed_racks(spec, added))
        and len(_list_failed_racks(spec, total)) > 1
    ):
        yield "standbys"


def _list_failed_racks(spec: ClusterSpec, impact: Impact) -> set[str]:
    """The agent of a readout server counts, because it delivers alerts."""
    nodes = (spec.nodes_by_name[name] for name in impact.unavailable_nodes | impact.unreplaced_nodes)
    return {
        node.server.rack
        for node in nodes
        if node.kind is NodeKind.STORAGE
        or (node.kind in (NodeKind.READOUT, NodeKind.AGENT) and node.server.slot_capacity)
    }


def _are_sufficient(spec: ClusterSpec, kind: NodeKind, nodes: list[NodeSpec]) -> bool:
    match kind:
        case NodeKind.ETCD:
            return len(nodes) >= compute_quorum(len(spec.list_nodes(kind)))
        case NodeKind.CONTROLLER:
            return {node.controlled_cell for node in nodes} == {None, *spec.cell_ids}
        case NodeKind.API:
            return bool(nodes)
        # A cell that has too few of these borrows them. Loans need controllers, which the limit "standbys" ensures.
        case NodeKind.STORAGE:
            return _count_copy_domains(nodes) >= spec.replica_count
        case NodeKind.READOUT:
            capacity = sum(node.server.slot_capacity // node.server.readout_process_count for node in nodes)
            return capacity >= len(spec.slots)
        case _:
            return True


def _count_copy_domains(nodes: Iterable[NodeSpec]) -> int:
    """The copies of an extent are in distinct racks, and those of an archive file are on distinct servers."""
    return len({node.server.rack if node.kind is NodeKind.STORAGE else node.server.name for node in nodes})
