"""How a controller or API server polls a front-end: directly, or through a readout process that is cabled to it."""

from collections import defaultdict

from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec, select_spread_nodes
from runctl.protocol.base import Request
from runctl.protocol.clock import PollFrontend
from runctl.protocol.frontend import ReadRings, RingData

# The request that polls one front-end, by the address to send it to.
Routes = dict[Address, Request[RingData]]


def build_routes(spec: ClusterSpec, server_name: str, *, always_relay: bool = False) -> dict[Address, Routes]:
    """Return the routes from `server_name` to each front-end, the direct one first.

    A front-end that all servers reach over the main network has relays only with `always_relay`.
    """
    cablings: defaultdict[Address, set[frozenset[str]]] = defaultdict(set)
    data_servers = frozenset(server.name for server in spec.servers if server.data_host)
    if always_relay and not data_servers:
        data_servers = frozenset(spec.servers_by_name)
    for slot in spec.slots:
        cablings[slot.frontend].add(spec.cabled_servers.get(slot.slot, data_servers))
    readouts = {node.server.name: node for node in spec.list_nodes(NodeKind.READOUT)}
    routes: dict[Address, Routes] = {frontend: {} for frontend in cablings}
    for frontend in spec.list_cabled_frontends(server_name):
        routes[frontend][frontend] = ReadRings()
    for frontend, server_sets in cablings.items():
        relays = [readouts[name] for name in sorted(frozenset().union(*server_sets)) if name in readouts]
        for relay in select_spread_nodes(relays, f"{server_name} {frontend}"):
            routes[frontend][relay.address] = PollFrontend(frontend)
    return routes
