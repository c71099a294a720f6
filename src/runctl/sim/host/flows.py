"""The traffic that a network fault selects."""

from runctl.api.errors import NotFoundError
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ETCD_PEER_PORT_OFFSET, PORT_OFFSETS
from runctl.sim.addresses import HUB_HOST
from runctl.sim.faults import FRONTEND_KIND, Direction, Fault, FaultKind
from runctl.sim.host.firewall import Endpoint, Flow
from runctl.sim.host.machines import Machines


def list_hosts(machines: Machines) -> set[str]:
    return {HUB_HOST, *(machine.host for machine in machines.list_machines())}


def select_flows(machines: Machines, fault: Fault, target_hosts: set[str]) -> list[Flow]:
    """Return disjoint flows. A partition leaves `target_hosts` connected to each other."""
    inside = {Endpoint(host) for host in target_hosts}
    if fault.peers:
        outside = {endpoint for peer in fault.peers for endpoint in _select_endpoints(machines, peer)}
    else:
        outside = {Endpoint(host) for host in list_hosts(machines)}
    if fault.kind is FaultKind.NETWORK_PARTITION:
        outside -= inside
        if all(target.startswith("site/") for target in fault.targets) and not fault.peers:
            # This is the link between the sites. The front-ends and the crew are not behind it.
            outside &= {Endpoint(server.host) for server in machines.servers.values()}
    if fault.direction is Direction.BOTH:
        return [Flow(inside, outside), Flow(outside - inside, inside)]
    return [Flow(inside, outside) if fault.direction is Direction.OUTBOUND else Flow(outside, inside)]


def _select_endpoints(machines: Machines, target: str) -> set[Endpoint]:
    scope, _, name = target.partition("/")
    if scope != "role":
        return {Endpoint(machine.host) for machine, _ in machines.resolve_target(target)}
    if name == FRONTEND_KIND:
        return {Endpoint(frontend.host) for frontend in machines.frontends.values()}
    if name not in PORT_OFFSETS:
        raise NotFoundError.from_name(scope, name, [FRONTEND_KIND, *PORT_OFFSETS])
    nodes = machines.spec.list_nodes(NodeKind(name))
    endpoints = {Endpoint(*node.address) for node in nodes}
    if name == NodeKind.ETCD:
        endpoints |= {Endpoint(node.server.host, node.server.base_port + ETCD_PEER_PORT_OFFSET) for node in nodes}
    return endpoints
