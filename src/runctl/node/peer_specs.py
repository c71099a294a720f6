"""Asks other servers' agents for the applied spec. Unlike the controllers, they answer without etcd."""

import asyncio
from collections.abc import Iterable
from typing import NamedTuple

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec, list_server_nodes
from runctl.node.spec_codec import unpack_spec
from runctl.protocol.processes import GetCachedSpec
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

QUERY_TIMEOUT_S = 1.0


class PeerSpecs(NamedTuple):
    answer_count: int
    newer_spec: ClusterSpec | None


async def fetch_peer_specs(peers: PeerPool, servers: Iterable[ServerSpec], known_generation: int) -> PeerSpecs:
    """Return how many agents of `servers` have answered, and their newest spec above `known_generation`."""

    async def fetch_packed_spec(server: ServerSpec) -> bytes | None:
        [agent] = list_server_nodes(server, NodeKind.AGENT)
        try:
            return (await peers.call(agent.address, GetCachedSpec(known_generation), QUERY_TIMEOUT_S)).data
        except TransportError:
            return None

    replies = await asyncio.gather(*map(fetch_packed_spec, {server.name: server for server in servers}.values()))
    newest = max(map(unpack_spec, set(filter(None, replies))), key=lambda spec: spec.generation, default=None)
    return PeerSpecs(sum(reply is not None for reply in replies), newest)
