"""Takes the applied spec from other agents, for an agent that has no controller to take it from.

A server that was wiped, off or cut off during an `apply` may know neither the active controller nor its own etcd role.
"""

from runctl.agent.cache import AgentCache
from runctl.model.identifiers import NodeKind
from runctl.model.spec import NodeSpec, select_spread_nodes
from runctl.node.peer_specs import fetch_peer_specs
from runctl.node.spec_codec import pack_spec
from runctl.transport.peers import PeerPool


async def adopt_peer_spec(peers: PeerPool, cache: AgentCache, node: NodeSpec, seed: str, peer_count: int) -> bool:
    """Ask `peer_count` agents, which `seed` selects. Return whether `cache` has got a newer spec."""
    if not cache.record.generation and cache.record.marks.spec_generation:
        # An operator has installed a new bundle, because the addresses in the applied spec do not work.
        return False
    agents = [agent for agent in cache.spec.list_nodes(NodeKind.AGENT) if agent.name != node.name]
    servers = [agent.server for agent in select_spread_nodes(agents, seed, peer_count)]
    _, applied = await fetch_peer_specs(peers, servers, cache.record.generation)
    if applied is None or applied.generation <= cache.record.generation:
        return False
    if applied.applied_time < cache.record.applied_time:
        # It is from an earlier installation.
        return False
    applied_node = applied.nodes_by_name.get(node.name)
    # A server that is being added or moved starts from its bundle, which is newer.
    if not cache.record.generation and (applied_node is None or applied_node.address != node.address):
        return False
    cache.set_spec(pack_spec(applied))
    return True
