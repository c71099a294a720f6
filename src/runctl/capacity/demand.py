"""The rate that a dump requires of each resource after the worst loss of one rack: pure functions of the leases."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from runctl.model.capacity import Resource
from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.model.timing import derive_timing

# The resource, and the name of its node or server.
ResourceId = tuple[Resource, str]


class Requirement(NamedTuple):
    bytes_per_s: float
    lost_rack: str | None = None


class DataPath(NamedTuple):
    """The node names of one lease. The nodeset is in order of preference."""

    writer: str
    nodeset: tuple[str, ...]


# Those of a slot's owner and standby, in that order.
DataPaths = tuple[DataPath, ...]


class ResourceUse(NamedTuple):
    resource: ResourceId
    # Only a link has two directions.
    is_outbound: bool
    # The fraction of the path's bytes that pass.
    share: float


def compute_rate_factor(spec: ClusterSpec) -> float:
    """Return the least fraction of the declared rate that saves a dump's last tick before it leaves the ring."""
    timing, duration_s = derive_timing(spec), spec.dump.duration_s
    available_s = duration_s + spec.ring_depth_s - timing.standby_delay_s - timing.flush_interval_s
    return (duration_s + min(spec.dump.pretrigger_s, spec.ring_depth_s)) / available_s


def compute_requirements(spec: ClusterSpec, records: Iterable[SlotRecord]) -> dict[ResourceId, Requirement]:
    # By resource and direction: the load with every rack up (None), and what the loss of each rack adds to it.
    loads: defaultdict[tuple[ResourceId, bool], defaultdict[str | None, float]]
    loads = defaultdict(lambda: defaultdict(float))
    for paths, bytes_per_s in _sum_path_rates(spec, records).items():
        racks = sorted(
            {spec.nodes_by_name[name].server.rack for path in paths for name in (path.writer, *path.nodeset)}
        )
        for resource, is_outbound, share in _iterate_uses(spec, paths, None):
            loads[resource, is_outbound][None] += share * bytes_per_s
            for rack in racks:
                loads[resource, is_outbound][rack] -= share * bytes_per_s
        for rack in racks:
            for resource, is_outbound, share in _iterate_uses(spec, paths, rack):
                loads[resource, is_outbound][rack] += share * bytes_per_s
    requirements: dict[ResourceId, Requirement] = {}
    for (resource, _), changes in loads.items():
        normal_bytes_per_s = changes.pop(None, 0.0)
        lost_rack, added_bytes_per_s = max([(None, 0.0), *changes.items()], key=lambda change: round(change[1]))
        if normal_bytes_per_s + added_bytes_per_s > requirements.get(resource, Requirement(0)).bytes_per_s:
            requirements[resource] = Requirement(normal_bytes_per_s + added_bytes_per_s, lost_rack)
    return requirements


def _sum_path_rates(spec: ClusterSpec, records: Iterable[SlotRecord]) -> dict[DataPaths, float]:
    rates: defaultdict[DataPaths, float] = defaultdict(float)
    factor, nodes = compute_rate_factor(spec), spec.nodes_by_name
    for record in records:
        if (slot := spec.slots_by_id.get(record.slot)) and record.owner and slot.dump_bytes_per_s:
            paths = tuple(
                DataPath(lease.writer.node, tuple(replica.node for replica in lease.nodeset if replica.node in nodes))
                for lease in map(record.find_lease, (WriterRole.OWNER, WriterRole.STANDBY))
                if lease and lease.writer and lease.writer.node in nodes
            )
            rates[paths] += factor * slot.dump_bytes_per_s
    return rates


def _iterate_uses(spec: ClusterSpec, paths: DataPaths, lost_rack: str | None) -> Iterator[ResourceUse]:
    """Yield a resource for each time that the bytes of the first surviving writer of `paths` pass it."""
    path = next((path for path in paths if spec.nodes_by_name[path.writer].server.rack != lost_rack), None)
    if path is None:
        return
    writer = spec.nodes_by_name[path.writer]
    yield ResourceUse((Resource.LINK, writer.server.name), False, 1.0)
    yield ResourceUse((Resource.CPU, writer.server.name), False, 1.0)
    for replica, share in _list_replica_shares(spec, path.nodeset, lost_rack):
        yield ResourceUse((Resource.DISK, replica.name), False, share)
        for node in (writer, replica):
            yield ResourceUse((Resource.NETWORK, node.name), False, share)
            yield ResourceUse((Resource.CPU, node.server.name), False, share)
            if replica.server.name != writer.server.name:
                yield ResourceUse((Resource.LINK, node.server.name), node is writer, share)


def _list_replica_shares(
    spec: ClusterSpec, nodeset: tuple[str, ...], lost_rack: str | None
) -> list[tuple[NodeSpec, float]]:
    """A writer leaves a spare node that has too much work, so all spare nodes share the copy of a failed node."""
    copyset = _list_surviving_nodes(spec, nodeset[: spec.replica_count], lost_rack)
    spare_nodes = _list_surviving_nodes(spec, nodeset[spec.replica_count :], lost_rack)
    shares = [(node, 1.0) for node in copyset]
    if len(copyset) < spec.replica_count:
        shares += [(node, 1 / len(spare_nodes)) for node in spare_nodes]
    return shares


def _list_surviving_nodes(spec: ClusterSpec, names: tuple[str, ...], lost_rack: str | None) -> list[NodeSpec]:
    return [spec.nodes_by_name[name] for name in names if spec.nodes_by_name[name].server.rack != lost_rack]
