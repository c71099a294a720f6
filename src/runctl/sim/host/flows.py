"""The traffic that a network fault selects."""

from collections import defaultdict

from runctl.api.errors import BadInputError, NotFoundError
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ETCD_PEER_PORT_OFFSET, PORT_OFFSETS
from runctl.sim.addresses import HUB_HOST
from runctl.sim.faults import FRONTEND_KIND, Direction, Fault, FaultKind
from runctl.sim.host.firewall import Endpoint, Flow
from runctl.sim.host.machines import Machines

DATA_NETWORK = "network/data"


def list_hosts(machines: Machines) -> set[str]:
    return {HUB_HOST, *(host for machine in machines.list_machines() for host in machine.hosts)}


def list_uncabled_flows(machines: Machines) -> list[Flow]:
    """Return the traffic to each front-end from the servers that are not cabled to it."""
    spec = machines.spec
    sources: defaultdict[Address, set[Endpoint]] = defaultdict(set)
    frontends = {slot.frontend for slot in spec.slots}
    if spec.cabled_servers:
        for server in spec.servers:
            for frontend in frontends.difference(spec.list_cabled_frontends(server.name)):
                sources[frontend].update(map(Endpoint, server.hosts))
    return [Flow(sources[frontend], {Endpoint(*frontend)}) for frontend in sources]


def select_flows(machines: Machines, fault: Fault, target_hosts: set[str]) -> list[Flow]:
    """Return disjoint flows. A partition leaves `target_hosts` connected to each other, except on the data network."""
    inside = {Endpoint(host) for host in target_hosts}
    if DATA_NETWORK in fault.peers:
        return _select_data_flows(machines, fault, inside)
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


def _select_data_flows(machines: Machines, fault: Fault, inside: set[Endpoint]) -> list[Flow]:
    """A packet is on the data network if either of its addresses is a `data_host` or a front-end's."""
    if len(fault.peers) > 1:
        raise BadInputError(f"the peer {DATA_NETWORK} cannot be combined with other peers")
    endpoints = set(map(Endpoint, list_hosts(machines)))
    control = {Endpoint(HUB_HOST), *(Endpoint(server.host) for server in machines.servers.values())}
    link_flows = {
        Direction.OUTBOUND: [Flow(inside, endpoints)],
        Direction.INBOUND: [Flow(endpoints, inside)],
        Direction.BOTH: [Flow(inside, endpoints), Flow(endpoints - inside, inside)],
    }
    return [
        flow
        for sources, destinations in link_flows[fault.direction]
        for flow in (Flow(sources - control, destinations), Flow(sources & control, destinations - control))
    ]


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
