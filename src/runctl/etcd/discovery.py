"""Finds etcd for a daemon whose server has missed a change of the members.

etcd lists its own members, but only to a daemon that reaches one of them. The server's agent learns the applied spec
without etcd, from a controller or from other agents.
"""

import asyncio
from contextlib import closing

from runctl.etcd.addresses import get_client_url, list_member_servers
from runctl.etcd.monitor import EtcdMonitor
from runctl.node.context import NodeContext
from runctl.node.peer_specs import fetch_peer_specs
from runctl.transport.peers import PeerPool

AGENT_POLL_INTERVAL_S = 2.0


async def follow_declared_members(context: NodeContext, monitor: EtcdMonitor) -> None:
    """While `monitor` has no route, give it the members of the agent's spec."""
    spec = context.spec
    with closing(PeerPool(context.network)) as peers:
        while True:
            await asyncio.sleep(AGENT_POLL_INTERVAL_S)
            if not monitor.route:
                spec = (await fetch_peer_specs(peers, [context.node.server], spec.generation)).newer_spec or spec
                monitor.add_members({server.name: get_client_url(server) for server in list_member_servers(spec)})
