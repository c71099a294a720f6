"""The checks that make a misconfigured agent fail at once."""

import asyncio
import ipaddress
import os
import socket
from collections.abc import Iterable

from runctl.etcd.addresses import get_peer_address, get_supervisor_address
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.node.context import NodeContext
from runctl.transport.connection import Connection
from runctl.transport.errors import AuthenticationError
from runctl.transport.network import get_address_family

# The name, among those of the monitors, of the socket that locks a server directory. No process can have it.
AGENT_LOCK_NAME = "/agent"


class StartupError(Exception):
    """The agent cannot run as configured. It has started no process."""


def list_node_addresses(node: NodeSpec) -> list[Address]:
    if node.kind is not NodeKind.ETCD:
        return [node.address]
    return [node.address, get_peer_address(node.server), get_supervisor_address(node.server)]


def find_port_conflicts(nodes: Iterable[NodeSpec]) -> list[str]:
    conflicts = []
    for node in nodes:
        for address in list_node_addresses(node):
            try:
                socket.create_server(address, family=get_address_family(address)).close()
            except OSError as error:
                cause = os.strerror(error.errno) if error.errno and error.errno > 0 else error
                conflicts.append(f"{node.name} cannot listen on {address}: {cause}")
    return conflicts


def describe_loopback_hosts(spec: ClusterSpec, nodes: Iterable[NodeSpec]) -> str:
    """Say which host names of `nodes` resolve to loopback although other servers must connect to them."""
    names = {node.address.host for node in nodes} - {"localhost"}
    addresses = {name: address for name in sorted(names) if (address := _resolve_loopback(name)) not in (None, name)}
    if not addresses or all(_resolve_loopback(server.host) for server in spec.servers):
        return ""
    causes = " and ".join(f"{name} resolves to the loopback address {address}" for name, address in addresses.items())
    return f"on this server, {causes}, which other servers cannot reach; put its network address in /etc/hosts"


def _resolve_loopback(host: str) -> str | None:
    """Return the loopback address of `host`, if it has one."""
    try:
        addresses = [str(entry[4][0]) for entry in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
    except OSError:
        return None
    # etcd listens on the first address, and the other daemons on the first of IPv4.
    used = [*addresses[:1], *[address for address in addresses if ":" not in address][:1]]
    return next((address for address in used if ipaddress.ip_address(address).is_loopback), None)


async def check_cluster_identity(context: NodeContext) -> None:
    """Raise StartupError if controllers answer and all of them reject this server's credentials."""
    attempts = (context.network.connect(node.address) for node in context.spec.list_controllers())
    results = await asyncio.gather(*attempts, return_exceptions=True)
    connections = [result for result in results if isinstance(result, Connection)]
    for connection in connections:
        connection.close()
    rejections = [result for result in results if isinstance(result, AuthenticationError)]
    if rejections and not connections:
        raise StartupError(f"{rejections[0]}; check the controllers' hosts and {context.credentials_directory}")
