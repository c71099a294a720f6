"""The rate that a dump requires of each resource after the worst loss of one rack: pure functions of the leases."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from runctl.model.capacity import Resource
from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.spec import ClusterSpec
from runctl.model.timing import derive_timing

# The resource, and the name of its node or server.
ResourceId = tuple[Resource, str]


class Requirement(NamedTuple):
    bytes_per_s: float
    lost_rack: str | None = None


class DataPath(NamedTuple):
    """Node names in order of preference."""

    writers: tuple[str, ...]
    nodeset: tuple[str, ...]


def compute_rate_factor(spec: ClusterSpec) -> float:
    """Return the least fraction of the declared rate that saves a dump's last tick before it leaves the ring."""
    timing, duration_s = derive_timing(spec), spec.dump.duration_s
    available_s = duration_s + spec.ring_depth_s - timing.standby_delay_s - timing.flush_interval_s
    return (duration_s + min(spec.dump.pretrigger_s, spec.ring_depth_s)) / available_s


def compute_requirements(spec: ClusterSpec, records: Iterable[SlotRecord]) -> dict[ResourceId, Requirement]:
    # By resource and direction: the load with every rack up (None), and what the loss of each rack adds to it.
    loads: defaultdict[tuple[ResourceId, bool], defaultdict[str | None, float]]
    loads = defaultdict(lambda: defaultdict(float))
    for path, bytes_per_s in _sum_path_rates(spec, records).items():
        racks = sorted({spec.nodes_by_name[name].server.rack for name in (*path.writers, *path.nodeset)})
        for use in _iterate_uses(spec, path, None):
            loads[use][None] += bytes_per_s
            for rack in racks:
                loads[use][rack] -= bytes_per_s
        for rack in racks:
            for use in _iterate_uses(spec, path, rack):
                loads[use][rack] += bytes_per_s
    requirements: dict[ResourceId, Requirement] = {}
    for (resource, _), changes in loads.items():
        normal_bytes_per_s = changes.pop(None, 0.0)
        lost_rack, added_bytes_per_s = max([(None, 0.0), *changes.items()], key=lambda change: round(change[1]))
        if normal_bytes_per_s + added_bytes_per_s > requirements.get(resource, Requirement(0)).bytes_per_s:
            requirements[resource] = Requirement(normal_bytes_per_s + added_bytes_per_s, lost_rack)
    return requirements


def _sum_path_rates(spec: ClusterSpec, records: Iterable[SlotRecord]) -> dict[DataPath, float]:
    rates: defaultdict[DataPath, float] = defaultdict(float)
    factor, nodes = compute_rate_factor(spec), spec.nodes_by_name
    for record in records:
        slot, lease = spec.slots_by_id.get(record.slot), record.find_lease(WriterRole.OWNER)
        if slot and lease and slot.dump_bytes_per_s:
            writers = (lease.writer, record.find_writer(WriterRole.STANDBY))
            path = DataPath(
                tuple(writer.node for writer in writers if writer and writer.node in nodes),
                tuple(replica.node for replica in lease.nodeset if replica.node in nodes),
            )
            rates[path] += factor * slot.dump_bytes_per_s
    return rates


def _iterate_uses(spec: ClusterSpec, path: DataPath, lost_rack: str | None) -> Iterator[tuple[ResourceId, bool]]:
    """Yield a resource for each time that a byte passes it, and whether that is a link's outbound direction."""
    writers, nodeset = (
        [node for name in names if (node := spec.nodes_by_name[name]).server.rack != lost_rack] for names in path
    )
    for writer in writers[:1]:
        yield (Resource.LINK, writer.server.name), False
        yield (Resource.CPU, writer.server.name), False
        for replica in nodeset[: spec.replica_count]:
            yield (Resource.DISK, replica.name), False
            for node in (writer, replica):
                yield (Resource.NETWORK, node.name), False
                yield (Resource.CPU, node.server.name), False
                if replica.server.name != writer.server.name:
                    yield (Resource.LINK, node.server.name), node is writer
