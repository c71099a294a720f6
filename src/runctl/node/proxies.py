"""Chooses the readout processes that a writer asks to be its proxies."""

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, select_spread_nodes
from runctl.protocol.proxies import GetProxies, ProxyList

MAX_PROXY_COUNT = 16


def select_proxies(spec: ClusterSpec, request: GetProxies) -> ProxyList:
    cabling = spec.cabled_servers.get(request.slots[0])
    nodes = [
        node
        for node in spec.list_nodes(NodeKind.READOUT)
        if node.server.name != request.server and (cabling is None or node.server.name in cabling)
    ]
    selected = select_spread_nodes(nodes, request.node, MAX_PROXY_COUNT)
    slots = [slot for slot in request.slots if spec.cabled_servers.get(slot) == cabling]
    return ProxyList(spec.generation, {node.name: node.address for node in selected}, slots)
