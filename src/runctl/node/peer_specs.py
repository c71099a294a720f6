"""Asks agents and run controllers for the applied spec that they have cached, which needs no etcd."""

import asyncio
from collections.abc import Iterable
from typing import NamedTuple

from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec, ServerSpec, list_server_nodes
from runctl.node.spec_codec import unpack_spec
from runctl.protocol.processes import GetCachedSpec
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

QUERY_TIMEOUT_S = 1.0


class PeerSpecs(NamedTuple):
    silent_servers: list[str]
    newer_spec: ClusterSpec | None


async def fetch_peer_specs(
    peers: PeerPool, servers: Iterable[ServerSpec], known_generation: int, controllers: Iterable[NodeSpec] = ()
) -> PeerSpecs:
    """Ask `controllers` and the agents of `servers`. Return the servers that are silent, and any newer spec."""

    async def fetch_packed_spec(address: Address) -> bytes | None:
        try:
            return (await peers.call(address, GetCachedSpec(known_generation), QUERY_TIMEOUT_S)).data
        except TransportError:
            return None

    agents = [agent for server in servers for agent in list_server_nodes(server, NodeKind.AGENT)]
    addresses = list(dict.fromkeys(node.address for node in (*agents, *controllers)))
    replies = dict(zip(addresses, await asyncio.gather(*map(fetch_packed_spec, addresses)), strict=True))
    newest = max(map(unpack_spec, set(filter(None, replies.values()))), key=lambda spec: spec.generation, default=None)
    return PeerSpecs([agent.server.name for agent in agents if replies[agent.address] is None], newest)
