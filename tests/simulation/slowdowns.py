"""Faults for `loaded_dump` in which a link, a disk or a CPU keeps working, but at a lower rate."""

import math
from dataclasses import dataclass

from runctl.model.identifiers import NodeKind
from runctl.sim.bench.slow_server import Resource


@dataclass(frozen=True)
class Slowdown:
    resource: Resource
    servers: tuple[str, ...]
    # What each link carries in both directions together, each disk writes, or each daemon can receive.
    bytes_per_s: float
    # From the alert.
    start_s: float = 0.0
    end_s: float = math.inf


def list_impaired_writers(cluster, slowdowns):
    servers = {name for slowdown in slowdowns if slowdown.resource is not Resource.DISK for name in slowdown.servers}
    return [name for name in cluster.list_names(NodeKind.READOUT) if cluster.nodes[name].server.name in servers]


def apply_slowdown(cluster, slowdown):
    """A generator like those of `faults`."""
    nodes = [name for name, node in cluster.nodes.items() if node.server.name in slowdown.servers]
    if slowdown.resource is Resource.LINK:
        limiters = [cluster.fabric.links[cluster.spec.servers_by_name[name].host] for name in slowdown.servers]
    elif slowdown.resource is Resource.DISK:
        limiters = [cluster.disk_limiters[name] for name in nodes if name in cluster.disks]
    else:
        limiters = [cluster.fabric.cpus[name] for name in nodes]
    original_rates = {limiter: limiter.bytes_per_s for limiter in limiters}
    for limiter in limiters:
        limiter.bytes_per_s = slowdown.bytes_per_s
    yield
    for limiter, original_rate in original_rates.items():
        limiter.bytes_per_s = original_rate
